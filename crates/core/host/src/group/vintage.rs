//! The mark in a match's id that says when its group gave it out.
//!
//! A group that is asked to create a match under an id that it does not know must tell a new id from
//! one whose match it has forgotten. The mark lets any of its leaders do so without the archive.

use crate::group::idempotency::KEY_LIFE_S;
use ironfield_protocol::{Digest, MatchId};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;

/// The last bytes of an id.
type Mark = [u8; 3];

/// For how long a group may have gone on after a backup, for its ids to be recognised.
const BACKUP_AGE_HOURS_MAX: u32 = 31 * 24;

/// How far back an id's mark is looked for. Each hour costs a hash, and is a chance to mistake a mark.
const WHOLE_HOURS_MAX: usize = 100 * 24;

/// The id of a group's latest hold, and one hour of the group's age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vintage {
    hold: u64,
    hour: u32,
}

impl Vintage {
    pub fn new(hold: u64, age_s: u32) -> Vintage {
        Vintage { hold, hour: age_s / KEY_LIFE_S }
    }

    /// The id with this vintage's mark in place of its last random bytes.
    pub fn marked(self, mut id: MatchId) -> MatchId {
        *id.0.last_chunk_mut().unwrap() = self.mark();
        id
    }

    fn mark(self) -> Mark {
        cov_mark::hit!(mark_hashed);
        let digest = Digest::of(&[&self.hold.to_be_bytes()[..], &self.hour.to_be_bytes()].concat());
        *digest.0.first_chunk().unwrap()
    }

    /// Whether the id was given out since this hold, and in this hour or the one before. That is less
    /// long ago than released ids are kept.
    pub fn is_recent(self, id: MatchId) -> bool {
        let before = Vintage { hour: self.hour.saturating_sub(1), ..self };
        self.marked(id) == id || before.marked(id) == id
    }

    /// The vintages in which the group has lost no match, newest first, if this is its present one and its holds
    /// have `ended` those. The last two hours before a hold are not among them.
    fn whole_ones(
        self,
        ended: impl DoubleEndedIterator<Item = Vintage> + Clone,
    ) -> impl Iterator<Item = Vintage> {
        let starts = ended.clone().rev().map(|it| it.hour).chain([0]);
        let earlier = ended.rev().map(|it| (it.hold, it.hour.saturating_sub(1)));
        let spans = [(self.hold, self.hour + 1)].into_iter().chain(earlier).zip(starts);
        spans
            .flat_map(|((hold, end), start)| {
                (start..end).rev().map(move |hour| Vintage { hold, hour })
            })
            .take(WHOLE_HOURS_MAX)
    }

    /// Whether the id is recent, or was given out in a later hour, with no hold in between.
    pub fn is_recent_or_later(self, id: MatchId) -> bool {
        let mut hours = self.hour.saturating_sub(1)..=self.hour + BACKUP_AGE_HOURS_MAX;
        hours.any(|hour| Vintage { hour, ..self }.marked(id) == id)
    }
}

/// The marks of a group's [whole](Vintage::whole_ones) vintages. Anybody can ask about unknown ids, so they
/// are hashed only once in each hour and hold.
#[derive(Default)]
pub struct WholeMarks(RefCell<(Vec<Vintage>, Vec<Mark>)>);

impl WholeMarks {
    /// Whether the id has one of them, if the group's holds have `ended` those vintages.
    pub fn include(
        &self,
        id: MatchId,
        present: Vintage,
        ended: impl DoubleEndedIterator<Item = Vintage> + Clone,
    ) -> bool {
        let (made_for, marks) = &mut *self.0.borrow_mut();
        let history = Vec::from_iter(ended.clone().chain([present]));
        if *made_for != history {
            (*made_for, *marks) = (history, present.whole_ones(ended).map(Vintage::mark).collect());
            marks.sort_unstable();
        }
        marks.binary_search(id.0.last_chunk().unwrap()).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const UNMARKED: MatchId = MatchId([0; 16]);

    #[test]
    fn further_unknown_ids_cost_no_hash() {
        let (marks, present) = (WholeMarks::default(), Vintage { hold: 0, hour: 9999 });
        cov_mark::check_count!(mark_hashed, 2400);
        assert!(!(0..100).any(|_| marks.include(UNMARKED, present, [].into_iter())));
    }

    #[test]
    fn the_whole_marks_follow_the_hours_and_the_holds() {
        let marks = WholeMarks::default();
        let [old, last, next] = [3, 8, 9].map(|hour| Vintage { hold: 0, hour });
        let whole = |present, ended: &[Vintage]| {
            [old, last, next]
                .map(|it| marks.include(it.marked(UNMARKED), present, ended.iter().copied()))
        };
        assert_eq!(whole(last, &[]), [true, true, false]);
        assert_eq!(whole(next, &[]), [true; 3]);
        assert_eq!(whole(Vintage { hold: 1, ..next }, &[next]), [true, false, false]);
    }
}
