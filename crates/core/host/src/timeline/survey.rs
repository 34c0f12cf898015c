//! What the hosts' answers about one match's timeline amount to.

use super::data::Timeline;
use crate::api::call::TimelineCopy;

/// One host's answer.
pub enum Answer {
    Copy(Box<TimelineCopy>),
    /// Its replica has released the match to the archive.
    Released,
    /// It has no copy, which is also so of a replica that is recovering.
    NoCopy,
    Silent,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Survey {
    /// Only the archive counts. A copy that is left is an old one, on a replica that is cut off.
    Released,
    NoCopy,
    Live {
        timeline: Timeline,
        standing_since_ms: Option<u64>,
        /// Whether a timeline in the archive would be the better one.
        may_be_outdated: bool,
    },
}

impl Survey {
    pub fn of(answers: impl IntoIterator<Item = Answer>) -> Survey {
        let (mut copies, mut have_all_answered) = (Vec::new(), true);
        for answer in answers {
            match answer {
                Answer::Copy(copy) => copies.push(copy),
                Answer::Released => return Survey::Released,
                Answer::NoCopy => {}
                Answer::Silent => have_all_answered = false,
            }
        }
        // The other replicas may have forgotten the whole group.
        let is_lone = copies.len() == 1 && have_all_answered;
        // A replica that is only cut off sees no turns either.
        let is_well = copies.iter().any(|copy| copy.is_well);
        let standing_since_ms =
            copies.iter().filter_map(|it| it.standing_since_ms).min().filter(|_| !is_well);
        let merged = copies.into_iter().map(|copy| copy.timeline).reduce(|mut sum, timeline| {
            sum.merge(timeline);
            sum
        });
        merged.map_or(Survey::NoCopy, |timeline| {
            let may_be_outdated = is_lone || timeline.seats.is_empty();
            Survey::Live { timeline, standing_since_ms, may_be_outdated }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn standing_copy() -> Answer {
        let mut timeline = Timeline::default();
        timeline.seats.push(Default::default());
        let copy = TimelineCopy { timeline, standing_since_ms: Some(1), is_well: false };
        Answer::Copy(Box::new(copy))
    }

    #[test]
    fn a_follower_that_is_cut_off_does_not_replace_an_archived_timeline() {
        let beside = |others: [Answer; 2]| Survey::of([standing_copy()].into_iter().chain(others));
        assert_eq!(beside([Answer::Silent, Answer::Released]), Survey::Released);
        let forgotten = beside([Answer::NoCopy, Answer::NoCopy]);
        assert!(matches!(forgotten, Survey::Live { may_be_outdated: true, .. }));
        // The last host of a frozen match answers at once.
        let frozen = beside([Answer::Silent, Answer::Silent]);
        assert!(matches!(frozen, Survey::Live { may_be_outdated: false, .. }));
    }
}
