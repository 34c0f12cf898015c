//! The check for data that is damaged on every disk, which only an operator can settle, and for
//! groups that cannot go on after such a loss.

use super::Evidence;
use std::collections::BTreeSet;

/// A sentence names at most this many matches.
const NAMED_MAX: usize = 5;

pub fn nothing_is_lost(evidence: &Evidence) -> Vec<String> {
    let mut problems = BTreeSet::new();
    for view in evidence.cores().flat_map(|(_, core)| &core.groups) {
        let group = view.id;
        let advice = format!(
            "Bring back a disk that has it, or run `ironfield admin accept-damage {group}`."
        );
        if view.rival.is_some() {
            let views = evidence.cores().flat_map(|(_, core)| &core.groups);
            let kept = views.filter(|it| it.id == group).filter_map(|it| it.rival).min();
            problems.extend(kept.map(|kept| format!("Group {group} stands still: two sets of hosts have each gone on without the other, and no order shows which is to give way. To keep the turns of the set with host {kept}, run `ironfield admin accept-damage {group}`. To keep the others, start each host of that set with an empty disk.")));
        } else if view.log_lost {
            problems.insert(format!("Group {group} stands still: part of its log may be damaged or gone on every disk that saved it. {advice}"));
        }
        if view.waits_for_archive {
            problems.insert(format!("Group {group} has gone on after a loss, and stands still until the archive can be read, since that may have some of its matches. Mend the archive, or start the hosts that are down or accept their loss."));
        }
        if !view.turns_lost.is_empty() {
            let named: Vec<_> =
                view.turns_lost.iter().take(NAMED_MAX).map(ToString::to_string).collect();
            let (count, named) = (view.turns_lost.len(), named.join(", "));
            problems.insert(format!("Matches that cannot be archived, since no running host can read a segment with their turns: {count} ({named}). {advice}"));
        }
    }
    problems.into_iter().collect()
}
