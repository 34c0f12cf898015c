//! Finds out which players went from a match, or never came, while it went on without them.

use super::forgeries::Forgeries;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Exit, MatchResult, Occupant, Seat, SeatSet, StateHash, TurnNumber};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A player, as its seat and its place among that seat's occupants.
type Player = (Seat, usize);

/// Who would be a quitter, if the game was never decided.
#[derive(Default)]
pub(super) struct Absences {
    /// The seats that left, or were dropped and did not come back, while the match went on without
    /// them. The last to go had nobody left to play, and so is no quitter. A seat that left a recorded log
    /// cannot come back, so the match that goes on from that log always goes on without it.
    ///
    /// One that went after a forgery is no quitter either, since its game may have shown the match to be over.
    /// Nor is one that left after liars had outvoted its true hash or tied with it. Its game was told that it was out of
    /// sync, and a majority can have a host make it leave.
    /// Nor is a substitute that has not had its time to come.
    pub quitters: SeatSet,
    /// The former occupants who are excused in these ways.
    pub excused: BTreeSet<Player>,
    /// The players who had gone or were no-shows when they got a substitute, who then never came.
    pub unrelieved: BTreeSet<Player>,
    /// The seats that left without ever being in play.
    pub left_unplayed: SeatSet,
    /// The seats that had left before the match started, in its recorded turns.
    pub left_recording: SeatSet,
}

impl Absences {
    /// `true_hashes` has the true hash of each turn that a flag is about.
    pub fn of(
        replay: &Replay,
        result: &MatchResult,
        forgeries: &Forgeries,
        true_hashes: &BTreeMap<TurnNumber, StateHash>,
    ) -> Absences {
        let spec = &replay.header().spec;
        let grace = spec.start_timeout_s.saturating_mul(spec.turn_hz.into());
        let may_be_misled = |gone| forgeries.precede(gone, gone <= forgeries.start);
        let (mut found, mut replaced) = (Absences::default(), Vec::new());
        let (mut playing, mut gone_at, mut ending) = (SeatSet::EMPTY, BTreeMap::new(), 0);
        let [mut played, mut left, mut left_before_start] = [SeatSet::EMPTY; 3];
        // The seats whose true hash has lost to false ones, and those whose leaving is excused.
        let [mut outvoted, mut driven_out] = [SeatSet::EMPTY; 2];
        let mut tie: Option<Tie> = None;
        // For each seat, the turns from its last drop in a recorded log until that log's end.
        let mut recorded_drops: BTreeMap<Seat, Range<TurnNumber>> = BTreeMap::new();
        // The last turn that shows somebody in each seat.
        let mut seen_at: BTreeMap<Seat, TurnNumber> = BTreeMap::new();
        for turn in replay.turns() {
            let now = turn.number();
            seen_at.extend(turn.inputs().map(|input| (input.seat, now)));
            for event in turn.events() {
                if let Some(Tie { right, .. }) = tie.take_if(|it| it.reporters.covers(playing)) {
                    outvoted = outvoted | right;
                }
                if let Event::Left { seat } = event {
                    left.insert(seat);
                    if (playing & outvoted).contains(seat) {
                        driven_out.insert(seat);
                    }
                }
                match event {
                    Event::Started { present } => {
                        // Whoever was only dropped may come to this match, but not one who had been replaced.
                        for (seat, (gone, _)) in std::mem::take(&mut gone_at) {
                            if !left.contains(seat) {
                                let drop = (!may_be_misled(gone)).then_some((seat, gone..now));
                                recorded_drops.extend(drop);
                            } else if may_be_misled(gone) {
                                driven_out.insert(seat);
                            } else if !driven_out.contains(seat) {
                                left_before_start.insert(seat);
                            }
                        }
                        let misled = replaced.drain(..).filter(|&(gone, _)| may_be_misled(gone));
                        found.excused.extend(misled.map(|(_, player)| player));
                        (playing, found.left_recording) = (present, left);
                        (outvoted, tie) = (SeatSet::EMPTY, None);
                        played = (played & left) | present;
                        seen_at.extend(present.iter().map(|seat| (seat, now)));
                    }
                    Event::Diverged(flag) => {
                        let truth = true_hashes.get(&flag.turn);
                        let [right, wrong] = [true, false].map(|is_true| {
                            let alike =
                                flag.hashes.iter().filter(|it| (Some(&it.1) == truth) == is_true);
                            SeatSet::from_iter(alike.map(|it| it.0))
                        });
                        tie.take_if(|it| it.turn == flag.turn);
                        if flag.minority.is_empty() {
                            let (turn, reporters) = (flag.turn, right | wrong);
                            tie = Some(Tie { turn, right: right - wrong, reporters });
                        } else if flag.minority.covers(right) {
                            outvoted = outvoted | right;
                        }
                    }
                    Event::Joined { seat } => {
                        playing.insert(seat);
                        played.insert(seat);
                        gone_at.remove(&seat);
                        seen_at.insert(seat, now);
                    }
                    Event::Assigned { seat, .. } => {
                        let gone = gone_at.remove(&seat).map(|(gone, _)| gone);
                        if let Some(occupants) = occupants_until(result, seat, now) {
                            let (at, seen) = (occupants.len() - 1, seen_at.get(&seat).copied());
                            let recorded_drop = recorded_drops.remove(&seat);
                            let vacancy = Vacancy { occupants, seen, gone, recorded_drop, grace };
                            if !vacancy.is_own(now, occupants[at].exit == Some(Exit::Left))
                                || driven_out.contains(seat)
                            {
                                found.excused.insert((seat, at));
                            }
                            found.unrelieved.extend(vacancy.absentees().map(|at| (seat, at)));
                            for at in vacancy.absentees().chain([at]) {
                                replaced.extend(gone.map(|gone| (gone, (seat, at))));
                            }
                        }
                        tie.iter_mut().for_each(|it| it.right.remove(seat));
                        for seats in [
                            &mut played,
                            &mut left,
                            &mut left_before_start,
                            &mut found.left_recording,
                            &mut outvoted,
                            &mut driven_out,
                        ] {
                            seats.remove(seat);
                        }
                    }
                    Event::Left { seat } | Event::Dropped { seat } if playing.contains(seat) => {
                        playing.remove(seat);
                        gone_at.insert(seat, (now, matches!(event, Event::Dropped { .. })));
                    }
                    Event::Ending { .. } => ending = now,
                    _ => {}
                }
            }
        }
        let last = gone_at.values().map(|it| it.0).chain(replaced.iter().map(|it| it.0)).max();
        replaced
            .retain(|&(gone, _)| playing.is_empty() && Some(gone) == last || may_be_misled(gone));
        found.excused.extend(replaced.into_iter().map(|(_, player)| player));
        // A drop may itself end the match, if the seats that stay have finished.
        let has_quit = |(turn, was_dropped)| match playing.is_empty() {
            true => Some(turn) < last,
            false => turn < ending || was_dropped,
        };
        gone_at.retain(|_, &mut gone| has_quit(gone) && !may_be_misled(gone.0));
        for (seat, said) in (0..=u8::MAX).map(Seat).zip(&result.seats) {
            let gone = gone_at.get(&seat).map(|&(gone, _)| gone);
            let (seen, recorded_drop) = (seen_at.get(&seat).copied(), recorded_drops.remove(&seat));
            let vacancy = Vacancy { occupants: &said.occupants, seen, gone, recorded_drop, grace };
            found.unrelieved.extend(vacancy.absentees().map(|at| (seat, at)));
            let is_own = vacancy.is_own(ending, left.contains(seat)) && !driven_out.contains(seat);
            // Only a log that named its players has said whom an official removed.
            if gone.is_some() && is_own || left_before_start.contains(seat) && said.player.is_some()
            {
                found.quitters.insert(seat);
            }
        }
        Absences { left_unplayed: left - played, ..found }
    }
}

/// A flag that shows no majority. It is final once no seat in play has yet to report.
struct Tie {
    turn: TurnNumber,
    /// The seats that gave only the true hash.
    right: SeatSet,
    reporters: SeatSet,
}

/// Those who had the seat before it was assigned in `turn`.
fn occupants_until(result: &MatchResult, seat: Seat, turn: TurnNumber) -> Option<&[Occupant]> {
    let all = &result.seats.get(seat.index())?.occupants;
    let is_assignment = |pair: &[Occupant]| {
        pair[0].exit != Some(Exit::Substituted) && pair[1].from_turn == Some(turn)
    };
    Some(&all[..=all.windows(2).position(is_assignment)?])
}

/// Says which of a seat's occupants answer for its being empty.
///
/// `Lagging` has no part in that. It looks the same for a slow game as for one that has gone, and after a
/// pause it may be about either side of a reissue.
struct Vacancy<'a> {
    occupants: &'a [Occupant],
    /// The last turn with an input of the seat, or that put it in play.
    seen: Option<TurnNumber>,
    /// The turn in which it left or was dropped, unless it has come back.
    gone: Option<TurnNumber>,
    /// The turns of a recorded log that followed its drop.
    recorded_drop: Option<Range<TurnNumber>>,
    /// How many turns a substitute has to come.
    grace: TurnNumber,
}

impl Vacancy<'_> {
    fn is_substitute(&self, at: usize) -> bool {
        self.occupants[..at].last().is_some_and(|it| it.exit == Some(Exit::Substituted))
    }

    /// Whether this occupant is a substitute that has not come, and at `turn` still has time to.
    fn is_awaited(&self, at: usize, turn: TurnNumber) -> bool {
        self.is_substitute(at)
            && self.occupants[at].from_turn.is_some_and(|from| {
                self.seen < Some(from) && turn < from.saturating_add(self.grace)
            })
    }

    /// The last occupant's forerunners who were quitters or no-shows already when they were replaced.
    fn absentees(&self) -> impl Iterator<Item = usize> {
        let substitutes = (0..self.occupants.len()).rev().take_while(|&at| self.is_substitute(at));
        substitutes.map(|next| next - 1).filter(|&at| {
            let until = self.occupants[at + 1].from_turn.unwrap_or(0);
            let recorded =
                self.recorded_drop.as_ref().filter(|it| it.start < until && until < it.end);
            let is_unrelieved = self.seen < Some(until);
            match self.gone.or(recorded.filter(|_| is_unrelieved).map(|it| it.start)) {
                Some(gone) => gone < until && !self.is_awaited(at, until),
                None => self.occupants[at].no_show && is_unrelieved,
            }
        })
    }

    /// Whether the last occupant answers for the seat at `turn`. One that leaves a seat for which nobody
    /// else answers has given up its time to come.
    fn is_own(&self, turn: TurnNumber, has_left: bool) -> bool {
        !self.is_awaited(self.occupants.len().saturating_sub(1), turn)
            || has_left && self.absentees().next().is_none()
    }
}
