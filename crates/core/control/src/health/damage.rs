//! The check for data that is damaged on every disk, which only an operator can settle, and for
//! groups that cannot go on after such a loss.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::records;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::GroupStatus;
use std::collections::BTreeSet;

/// A sentence names at most this many matches.
const NAMED_MAX: usize = 5;

pub fn nothing_is_lost(evidence: &Evidence) -> Vec<Problem> {
    let mut problems = BTreeSet::new();
    for GroupStatus { id: group, stopped, .. } in evidence.groups() {
        let stopped = stopped.filter(|_| !records::is_awaited_by(evidence, group));
        problems.extend(stopped.map(|matches| ProblemName::GroupStopped.says(format!("Group {group} stands still: part of its log may be damaged or gone on every disk that saved it. Bring back a disk that has it, or run `ironfield admin accept-damage {group}`, which force-closes the group and aborts its matches: {}.", counted(&matches)))));
    }
    let views = evidence.cores().flat_map(|(id, core)| core.groups.iter().map(move |it| (id, it)));
    for (host, view) in views {
        let group = view.id;
        if view.waits_for_archive {
            problems.insert(ProblemName::GroupAwaitsArchive.says(format!("Group {group} is recovering from a power cut, and is stalled until host {host} can read the store, which shows whether its matches have ended. Make the store reachable from that host.")));
        }
        if !view.turns_lost.is_empty() {
            problems.insert(ProblemName::TurnsLost.says(format!("Matches that cannot be archived, since no running host can read a segment with their turns: {}. Bring back a disk that has it, or run `ironfield admin accept-damage {group}`.", counted(&view.turns_lost))));
        }
    }
    for (host, core) in evidence.cores().filter(|(_, core)| !core.sealed_matches.is_empty()) {
        problems.insert(ProblemName::SealedUnarchived.says(format!("Matches of force-closed (sealed) groups that host {host} has yet to archive: {}. If this lasts, mend the archive, or start the hosts that are down or accept their loss.", counted(&core.sealed_matches))));
    }
    problems.into_iter().collect()
}

/// How many matches these are, with the first few.
fn counted(matches: &[MatchId]) -> String {
    let named = Vec::from_iter(matches.iter().take(NAMED_MAX).map(ToString::to_string));
    match matches.len() {
        0 => "0".into(),
        count => format!("{count} ({})", named.join(", ")),
    }
}
