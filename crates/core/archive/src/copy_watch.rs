//! Decides when to rescue the live copies that a cell has left, and when to delete them.
//!
//! Hosts that were given up may only be cut off, and go on copying. Nothing can show that they have stopped. So their
//! copies are watched, and whatever a rescue does to one can be done again if more of it turns up.

use crate::piece::PieceName;
use ironfield_protocol::{GroupId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A group that plays on stores a piece more often than this.
const STILL_AFTER: Duration = Duration::from_secs(35);

/// A leader that runs relies on the pieces that it has stored, so they stay for well over that.
const DELETED_AFTER: Duration = Duration::from_secs(100);

/// The groups of a living cell that have been sealed or given up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoppedGroups {
    pub groups: BTreeSet<GroupId>,
    /// Whether their running replicas have archived what they have. Those go before the copies, since of two cut-offs
    /// with the same turns the archive keeps the first, and a disk has the later removals.
    pub are_disks_done: bool,
}

/// What is done to one group's copy. Each includes the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Pass {
    /// Rescue the matches that have no event yet. To do the others too would repeat their events twice a minute.
    NewMatches,
    /// Also rescue those that have more turns than their events say, or have a result by now.
    Everything,
    /// Then delete the copy.
    Last,
}

/// One host's watch over the copies of one cell.
#[derive(Default)]
pub struct CopyWatch {
    pieces: BTreeSet<(GroupId, PieceName)>,
    /// Since when every look has succeeded and found no new piece.
    still_since: Option<Time>,
    done: BTreeMap<GroupId, Pass>,
}

impl CopyWatch {
    /// Takes all the pieces that a look has found, and returns what is due. A pass over everything takes requests for
    /// each match, so it is left to the host that `is_first`. If that cannot make it, the last pass does as well.
    pub fn on_look(
        &mut self,
        now: Time,
        pieces: BTreeSet<(GroupId, PieceName)>,
        is_first: bool,
    ) -> Vec<(GroupId, Pass)> {
        let grown = BTreeSet::from_iter(pieces.difference(&self.pieces).map(|it| it.0));
        let groups = BTreeSet::from_iter(pieces.iter().map(|it| it.0));
        self.pieces = pieces;
        self.done.retain(|group, _| groups.contains(group) && !grown.contains(group));
        if !grown.is_empty() {
            self.on_doubt();
        }
        let pass = match now - *self.still_since.get_or_insert(now) {
            still if still >= DELETED_AFTER => Pass::Last,
            still if still >= STILL_AFTER && is_first => Pass::Everything,
            _ => Pass::NewMatches,
        };
        let is_due = |group: &GroupId| self.done.get(group).is_none_or(|&done| done < pass);
        groups.into_iter().filter(is_due).map(|group| (group, pass)).collect()
    }

    /// Begins the wait again. Call it when a look fails, since the copies' writers may be waiting for the store too.
    pub fn on_doubt(&mut self) {
        self.still_since = None;
        self.done.values_mut().for_each(|done| *done = Pass::NewMatches);
    }

    pub fn on_done(&mut self, group: GroupId, pass: Pass) {
        self.done.insert(group, pass);
        if pass == Pass::Last {
            self.pieces.retain(|it| it.0 != group);
        }
    }

    /// The pieces of this group at the last look, in order.
    pub fn pieces_of(&self, group: GroupId) -> Vec<PieceName> {
        let from = self.pieces.range((group, PieceName { list: None, segment: None })..);
        from.take_while(|it| it.0 == group).map(|it| it.1).collect()
    }

    pub fn has_copies(&self) -> bool {
        !self.pieces.is_empty()
    }

    /// Whether the feed has an event for every match that this group's copy listed at the last look.
    pub fn is_rescued(&self, group: GroupId) -> bool {
        self.done.contains_key(&group)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUPS: [GroupId; 2] = [GroupId([1; 6]), GroupId([2; 6])];

    /// Looks at a store in which each group has this many pieces, and does what is due.
    fn look(watch: &mut CopyWatch, second: u64, counts: [u64; 2]) -> [Option<Pass>; 2] {
        let name = |count| PieceName { list: Some((1, count)), segment: None };
        let of_group = |(group, count)| (0..count).map(move |it| (group, name(it)));
        let pieces = GROUPS.into_iter().zip(counts).flat_map(of_group).collect();
        let due = watch.on_look(Time::ZERO + Duration::from_secs(second), pieces, true);
        due.iter().for_each(|&(group, pass)| watch.on_done(group, pass));
        GROUPS.map(|group| due.iter().find(|it| it.0 == group).map(|it| it.1))
    }

    #[test]
    fn no_copy_is_deleted_while_any_of_its_cell_grows() {
        let mut watch = CopyWatch::default();
        assert_eq!(look(&mut watch, 0, [1, 1]), [Some(Pass::NewMatches); 2]);
        for step in 1..10 {
            assert_eq!(look(&mut watch, 32 * step, [1 + step, 1]), [Some(Pass::NewMatches), None]);
        }
        assert_eq!(look(&mut watch, 330, [10, 1]), [Some(Pass::Everything); 2]);
        assert_eq!(look(&mut watch, 380, [10, 1]), [None; 2]);
        // Another host has begun to delete them.
        assert_eq!(look(&mut watch, 390, [4, 1]), [Some(Pass::Last); 2]);
        assert_eq!(look(&mut watch, 392, [0, 1]), [None, Some(Pass::NewMatches)]);
    }

    #[test]
    fn time_in_which_the_store_was_out_of_reach_does_not_count() {
        let mut watch = CopyWatch::default();
        look(&mut watch, 0, [1, 1]);
        watch.on_doubt();
        assert_eq!(look(&mut watch, 500, [1, 1]), [None; 2]);
        assert_eq!(look(&mut watch, 600, [1, 1]), [Some(Pass::Last); 2]);
    }
}
