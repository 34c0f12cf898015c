//! The labels and players' ids of a group's matches, side by side.
//!
//! Nearly all that a listing would cost is the walk over the rooms for their names, and a crowd of spectators lists
//! hundreds of times a second. So a leader keeps the names until a match comes or goes, or an order is saved. Nothing
//! else gives a match a new name.

use crate::group::command::Slot;
use crate::group::state::State;
use ironfield_core_search::{Text, fold};
use ironfield_protocol::MatchId;
use std::ops::Range;

/// The most names of one match, and the longest, that are kept.
const NAMES_MAX: usize = 9;
const NAME_BYTES_MAX: usize = 64;

pub struct Names {
    folded: String,
    /// The matches in the order of their ids, each with its place in `folded` if its names are few, short and ASCII.
    matches: Vec<(MatchId, Slot, Option<Range<usize>>)>,
}

impl Names {
    pub fn of(state: &State) -> Names {
        cov_mark::hit!(names_of_a_group_gathered);
        let (mut folded, mut matches) = (String::new(), Vec::with_capacity(state.len()));
        for (slot, hosted) in state.rooms() {
            let (names, start) =
                ([hosted.label.as_str()].into_iter().chain(hosted.room.players()), folded.len());
            let are_plain = names.zip(0..).all(|(name, at)| {
                let is_plain = at < NAMES_MAX && name.len() <= NAME_BYTES_MAX && name.is_ascii();
                folded.extend(is_plain.then(|| fold(name)));
                is_plain
            });
            matches.push((hosted.id, slot, are_plain.then_some(start..folded.len())));
        }
        matches.sort_unstable_by_key(|it| it.0);
        Names { folded, matches }
    }

    /// The matches that may hold the text, in the order of their ids. It may also span two names of one that does not.
    pub fn candidates(&self, search: &Text) -> impl Iterator<Item = Slot> {
        let is_in_any = search.is_in_folded(&self.folded);
        let may_fit = move |(id, _, place): &&(MatchId, Slot, Option<Range<usize>>)| {
            place.clone().is_none_or(|it| is_in_any && search.is_in_folded(&self.folded[it]))
                || search.is_in_id(*id)
        };
        self.matches.iter().filter(may_fit).map(|it| it.1)
    }
}
