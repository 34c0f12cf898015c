//! Where a match stands: its phase, its newest turn and who is in it. It follows from the records.

use crate::SEATS;
use crate::ballot::Ballots;
use crate::record::{Filing, Note};
use ironfield_protocol::api::{Phase, Presence};
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{InputSeq, Link, MatchSpec, Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

/// Who is here and what they have asked for. It is saved, so nobody has to ask a new leader again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Roll {
    pub seen: SeatSet,
    /// Attached, or gone too briefly to tell it from a failover.
    pub connected: SeatSet,
    pub ready: SeatSet,
    pub want_pause: SeatSet,
    pub finished: SeatSet,
    pub leaving: SeatSet,
}

/// A host touches thousands of these in turn, so what every turn changes is kept together, first.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Life {
    pub phase: Phase,
    /// The turn being added holds `SnapshotDue`, but its link is not known yet.
    ballot_due: bool,
    pub turns: TurnNumber,
    pub link: Link,
    pub last_seq: [Option<InputSeq>; SEATS],
    pub reported: [Option<TurnNumber>; SEATS],
    pub roll: Roll,
    /// The seats that the turns so far show as in the game.
    pub playing: SeatSet,
    pub dropped: SeatSet,
    pub left: SeatSet,
    pub lagging: SeatSet,
    pub pause_asked: SeatSet,
    pub waited_ms: u32,
    pub paused_ms: u32,
    pub ending: Option<(TurnNumber, EndReason)>,
    /// The turn that holds `Left`, for each seat in `left`.
    left_at: Vec<(Seat, TurnNumber)>,
    pub final_hashes: Vec<(Seat, StateHash)>,
    pub ballots: Ballots,
}

impl Life {
    pub fn new(spec: &MatchSpec, phase: Phase) -> Life {
        Life {
            phase,
            ballot_due: false,
            turns: 0,
            link: Link::genesis(spec),
            last_seq: [None; SEATS],
            reported: [None; SEATS],
            roll: Roll::default(),
            playing: SeatSet::EMPTY,
            dropped: SeatSet::EMPTY,
            left: SeatSet::EMPTY,
            lagging: SeatSet::EMPTY,
            pause_asked: SeatSet::EMPTY,
            waited_ms: 0,
            paused_ms: 0,
            ending: None,
            left_at: Vec::new(),
            final_hashes: Vec::new(),
            ballots: Ballots::default(),
        }
    }

    pub fn note(&mut self, note: Note) {
        match note {
            Note::Filed(Filing::Report { turn, seat, hash }) => self.report(turn, seat, hash),
            Note::Vouched(seat, claim) => self.ballots.vouch(seat, claim),
            Note::BallotClosed(turn) => self.ballots.close(turn),
            Note::Roll(roll) => self.roll = roll,
            Note::Idled { ms } if self.phase == Phase::Paused => {
                self.paused_ms = self.paused_ms.saturating_add(ms);
            }
            Note::Idled { ms } => self.waited_ms = self.waited_ms.saturating_add(ms),
            Note::Filed(Filing::Flagged { .. }) | Note::Unjudged(_) => {}
        }
    }

    fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        let Some(newest) = self.reported.get_mut(seat.index()) else { return };
        *newest = Some(turn).max(*newest);
        self.ballots.report(turn, seat, hash);
        if self.ending.is_some_and(|(last, _)| last == turn)
            && let Err(at) = self.final_hashes.binary_search_by_key(&seat, |&(seat, _)| seat)
        {
            self.final_hashes.insert(at, (seat, hash));
        }
    }

    /// An input of the turn that is being added.
    pub fn input(&mut self, seat: Seat, seq: InputSeq) {
        if let Some(last) = self.last_seq.get_mut(seat.index()) {
            *last = Some(seq);
        }
    }

    /// An event of the turn that is being added.
    pub fn event(&mut self, event: &Event) {
        match *event {
            Event::Started { present } => {
                (self.phase, self.playing) = (Phase::Playing, present);
                self.dropped = self.dropped - present;
            }
            Event::Joined { seat } => {
                self.playing.insert(seat);
                self.dropped.remove(seat);
            }
            Event::Left { seat } => {
                self.playing.remove(seat);
                if !self.left.contains(seat) {
                    self.left_at.push((seat, self.turns));
                }
                self.left.insert(seat);
            }
            Event::Dropped { seat } => {
                self.playing.remove(seat);
                self.dropped.insert(seat);
            }
            Event::Lagging { seats } => self.lagging = seats,
            Event::PauseAsked { seats } => self.pause_asked = seats,
            Event::Paused => (self.phase, self.pause_asked) = (Phase::Paused, SeatSet::EMPTY),
            Event::Resumed => self.phase = Phase::Playing,
            Event::SnapshotDue => self.ballot_due = true,
            Event::Diverged(_) => {}
            Event::Ending { reason } => {
                (self.phase, self.ending) = (Phase::Ending, Some((self.turns, reason)));
            }
            Event::Ended { .. } => self.phase = Phase::Ended,
        }
    }

    /// Completes the turn that is being added.
    pub fn advance(&mut self, link: Link, spec: &MatchSpec) {
        if std::mem::take(&mut self.ballot_due) {
            self.ballots.open(self.turns, link, spec);
        }
        self.link = link;
        self.turns += 1;
    }

    pub fn had_left_before(&self, seat: Seat, turn: TurnNumber) -> bool {
        self.left.contains(seat) && self.left_at.iter().any(|&(who, at)| who == seat && at < turn)
    }

    pub fn presence(&self, seat: Seat) -> Presence {
        [
            (self.left, Presence::Left),
            (self.dropped, Presence::Dropped),
            (self.roll.connected, Presence::Connected),
            (self.roll.seen, Presence::Away),
        ]
        .into_iter()
        .find(|(seats, _)| seats.contains(seat))
        .map_or(Presence::Expected, |(_, presence)| presence)
    }
}
