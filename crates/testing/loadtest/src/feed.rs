//! Follows a cell's results feed as a backend does, and checks that every match that ended is in it.

use crate::clock;
use crate::context::{Assignment, ENDS_NOTED_FOR, ShardContext};
use crate::tally::{Tally, Violations};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::FeedEvent;
use serde::Serialize;
use std::collections::BTreeSet;
use std::time::Duration;

/// Each cell has this many readers, so that one of their machines may be lost.
const READERS: usize = 2;
/// How long the last matches get to reach the feed.
const ARCHIVED_WITHIN: Duration = Duration::from_secs(8);
/// How much longer a reader tries to reach the feed's end.
const RETRY_FOR: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_secs(3);

#[derive(Debug, PartialEq, Serialize)]
pub struct Summary {
    /// The matches that a player saw end, or whose end the API confirmed.
    pub ended: usize,
    pub missing: usize,
}

/// Returns the matches that have a result in the feed of the shard's cell, or `None` if other shards read it.
pub fn follow(context: &ShardContext) -> Option<BTreeSet<MatchId>> {
    let Assignment { layout, index, .. } = &context.assignment;
    let cell = layout.members(layout.cell_of(*index), layout.shards);
    cell.filter(|it| !layout.failing.contains(it)).take(READERS).find(|it| it == index)?;
    let api = context.api_of(*index, layout.rank(*index));
    let until = context.window.end() + ENDS_NOTED_FOR + ARCHIVED_WITHIN;
    let (mut results, mut cursor) = (BTreeSet::new(), String::new());
    while clock::now() < until + RETRY_FOR {
        let asked_at = clock::now();
        match api.feed(&cursor) {
            Ok(page) if !page.events.is_empty() => {
                results.extend(page.events.iter().filter_map(|event| match event {
                    FeedEvent::Result { status } => Some(status.id),
                    _ => None,
                }));
                cursor = page.cursor;
                continue;
            }
            Ok(_) if asked_at >= until => break,
            Ok(page) => cursor = page.cursor,
            Err(error) => eprintln!("the feed at {} ms: {error}", context.window.run_ms(asked_at)),
        }
        let next = asked_at + PAUSE;
        clock::sleep_until(if asked_at < until { next.min(until) } else { next });
    }
    Some(results)
}

/// Notes each ended match that no reader found. Returns `None` if no shard read a feed.
pub fn check<'a>(
    tallies: impl Iterator<Item = &'a Tally> + Clone,
    violations: &mut Violations,
) -> Option<Summary> {
    tallies.clone().find(|tally| tally.feed.is_some())?;
    let found = BTreeSet::from_iter(tallies.clone().flat_map(|it| it.feed.iter().flatten()));
    let ended = BTreeSet::from_iter(tallies.flat_map(|tally| &tally.ended));
    let note =
        |id: &&&MatchId| violations.note(format!("match {id} ended, and is not in the feed"));
    Some(Summary { ended: ended.len(), missing: ended.difference(&found).inspect(note).count() })
}

impl Summary {
    pub fn sentence(&self) -> String {
        format!("{} matches ended, and the feed lacks {} of them.", self.ended, self.missing)
    }
}

#[test]
fn a_match_that_ended_and_that_no_reader_found_is_a_violation() {
    use ironfield_protocol::{CellId, GroupId};
    let ids = |numbers: &[u16]| -> BTreeSet<_> {
        numbers.iter().map(|&it| MatchId::new(CellId(0), GroupId([1; 6]), it.into())).collect()
    };
    let tally = |ended, feed: Option<&[u16]>| Tally {
        ended: ids(ended),
        feed: feed.map(ids),
        ..Tally::default()
    };
    let tallies = [tally(&[1, 2, 3], None), tally(&[1], Some(&[1, 9])), tally(&[], Some(&[2]))];
    let mut violations = Violations::default();
    assert_eq!(check(tallies[..1].iter(), &mut violations), None);
    assert_eq!(check(tallies.iter(), &mut violations), Some(Summary { ended: 3, missing: 1 }));
    assert_eq!(violations.count, 1);
}
