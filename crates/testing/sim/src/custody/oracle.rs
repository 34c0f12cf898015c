//! Checks that no archived match is denied, and that the feed claims no end which lacks one, unless an operator
//! has accepted that loss.

use super::disk::Store;
use ironfield_core_archive::Name;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::FeedEvent;
use std::collections::BTreeSet;

/// Something that the archive owes its readers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Debt {
    Replay(MatchId),
    Result(MatchId),
}

pub type Debts = BTreeSet<Debt>;

pub fn results_in(events: &[FeedEvent]) -> impl Iterator<Item = Debt> {
    events.iter().filter_map(|event| match event {
        FeedEvent::Result { status } => Some(Debt::Result(status.id)),
        _ => None,
    })
}

/// The debts that can be paid from this store.
pub fn held_in(store: &Store) -> Debts {
    let mut held = Debts::new();
    for (&name, object) in &store.objects {
        held.extend(if let Name::Replay(id) = name { Some(Debt::Replay(id)) } else { None });
        held.extend(object.iter().flat_map(|batch| results_in(&batch.events)));
    }
    held
}
