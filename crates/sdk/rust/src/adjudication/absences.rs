//! Finds out which players went from a match, or never came, while it went on without them.

use super::former_occupant;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Exit, MatchResult, Seat, SeatSet, TurnNumber};
use std::collections::{BTreeMap, BTreeSet};

/// A player, as its seat and its place among that seat's occupants.
type Player = (Seat, usize);

/// A lagging player whose last input is no older than this when it is replaced was still playing.
const PLAYING_WITHIN_S: TurnNumber = 3;

/// Who would be a quitter, if the game was never decided.
#[derive(Default)]
pub(super) struct Absences {
    /// The seats that left, or were dropped and did not come back, while the match went on without
    /// them. The last to go had nobody left to play, and so is no quitter. A seat that left a recorded log
    /// cannot come back, so the match that goes on from that log always goes on without it.
    ///
    /// One that went after a forgery is no quitter either, since its game may have shown the match to be over.
    /// Nor is a substitute that has not had its time to come.
    pub quitters: SeatSet,
    /// The former occupants who are excused in these ways.
    pub excused: BTreeSet<Player>,
    /// The players who had gone or were no-shows when they got a substitute, who then never came.
    pub unrelieved: BTreeSet<Player>,
    /// The seats that left without ever being in play.
    pub left_unplayed: SeatSet,
}

impl Absences {
    pub fn of(replay: &Replay, result: &MatchResult, forged_at: Option<TurnNumber>) -> Absences {
        let spec = &replay.header().spec;
        let grace = spec.start_timeout_s.saturating_mul(spec.turn_hz.into());
        let may_be_misled = |gone| forged_at.is_some_and(|it| it < gone);
        let (mut found, mut replaced) = (Absences::default(), Vec::new());
        let (mut playing, mut gone_at, mut ending) = (SeatSet::EMPTY, BTreeMap::new(), 0);
        let [mut played, mut left, mut left_before_start] = [SeatSet::EMPTY; 3];
        // For each seat that lags, or did so until it was dropped, two turns. A substitute that comes after the first
        // has its time to come. If it comes after the second, its forerunner had also stopped playing.
        let mut lagging_from: BTreeMap<Seat, [TurnNumber; 2]> = BTreeMap::new();
        let playing_within = PLAYING_WITHIN_S * TurnNumber::from(spec.turn_hz);
        let absentees = |player, gone: Option<TurnNumber>, lag: Option<[TurnNumber; 2]>, played| {
            let since = lag.unwrap_or([TurnNumber::MAX; 2]);
            since.map(|since| absentee(result, player, gone.map(|it| it.min(since)), played))
        };
        for turn in replay.turns() {
            let now = turn.number();
            for input in turn.inputs() {
                lagging_from.entry(input.seat).and_modify(|it| *it = [now, now + playing_within]);
            }
            for event in turn.events() {
                if let Event::Left { seat } = event {
                    left.insert(seat);
                    lagging_from.retain(|&it, _| it != seat || !playing.contains(seat));
                }
                match event {
                    Event::Lagging { seats } => {
                        lagging_from.retain(|&it, _| !(playing - seats).contains(it));
                        // It may have gone before this turn, in a pause in which it was also reissued.
                        let since = [now.saturating_sub(1), now];
                        seats.iter().for_each(|it| _ = lagging_from.entry(it).or_insert(since));
                    }
                    Event::Started { present } => {
                        gone_at.retain(|_, &mut (gone, _)| !may_be_misled(gone));
                        let gone: SeatSet = std::mem::take(&mut gone_at).into_keys().collect();
                        (playing, left_before_start) = (present, left_before_start | (gone & left));
                        played = (played & left) | present;
                        replaced.clear();
                        lagging_from.clear();
                    }
                    Event::Joined { seat } => {
                        playing.insert(seat);
                        played.insert(seat);
                        gone_at.remove(&seat);
                        lagging_from.remove(&seat);
                    }
                    Event::Assigned { seat, .. } => {
                        let gone = gone_at.remove(&seat).map(|(gone, _)| gone);
                        let lag = lagging_from.remove(&seat);
                        if let Some(at) = former_occupant(result, seat, now.saturating_sub(1)) {
                            let [relieved, absentee] = absentees((seat, at), gone, lag, played);
                            if relieved.is_some() && !is_due(result, (seat, at), grace, now) {
                                found.excused.insert((seat, at));
                            }
                            found.unrelieved.extend(absentee);
                            for player in absentee.into_iter().chain([(seat, at)]) {
                                replaced.extend(gone.map(|gone| (gone, player)));
                            }
                        }
                        for seats in [&mut played, &mut left, &mut left_before_start] {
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
            let player = (seat, said.occupants.len().saturating_sub(1));
            let [relieved, absentee] = absentees(player, gone, lagging_from.remove(&seat), played);
            found.unrelieved.extend(absentee);
            let is_own = relieved.is_none() || is_due(result, player, grace, ending);
            // Only a log that named its players has said whom an official removed.
            if gone.is_some() && is_own || left_before_start.contains(seat) && said.player.is_some()
            {
                found.quitters.insert(seat);
            }
        }
        Absences { left_unplayed: left - played, ..found }
    }
}

/// If the seat was already empty when this player took it as a substitute, the one who left it so. It has been empty
/// since the turn `gone`, or all along if it has not `played`.
fn absentee(
    result: &MatchResult,
    (seat, place): Player,
    gone: Option<TurnNumber>,
    played: SeatSet,
) -> Option<Player> {
    let all = &result.seats[seat.index()].occupants;
    let forerunners = (0..place).rev().take_while(|&at| all[at].exit == Some(Exit::Substituted));
    let was_absent = |&at: &usize| match gone {
        Some(_) => gone < all[at + 1].from_turn,
        None => all[at].no_show && !played.contains(seat),
    };
    forerunners.filter(was_absent).last().map(|at| (seat, at))
}

/// Whether a substitute has had its `grace` by `turn`.
fn is_due(result: &MatchResult, (seat, at): Player, grace: TurnNumber, turn: TurnNumber) -> bool {
    result.seats[seat.index()].occupants[at].from_turn.unwrap_or(0).saturating_add(grace) <= turn
}
