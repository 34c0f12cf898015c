//! The oracle's own model of one match. It holds each turn as it was first seen, and everything
//! that the seats sent.

use super::disks::Disks;
use super::orders::Orders;
use super::snapshots::{Served, Vouch};
use super::{Verdict, Violation, require};
use ironfield_demo_game::World as Game;
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{
    InputSeq, Link, MatchId, MatchSpec, PassGeneration, Seat, SeatSet, StateHash, Time, TurnNumber,
};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

/// How far ahead of its rate a match may get in all, under P9 (never faster).
const TIMER_SLACK: Duration = Duration::from_millis(5);

struct SavedTurn {
    bytes: Vec<u8>,
    closed: Time,
    link: Link,
    hash: StateHash,
}

pub struct Sent {
    pub session: u32,
    pub generation: PassGeneration,
    /// Whether the session's pass was known to be revoked when it first sent this.
    pub after_revocation: bool,
    pub payload: Vec<u8>,
}

/// One copy of a hash report, or of a vouch, as it left a client.
#[derive(Clone, Copy)]
pub struct Report {
    pub seat: Seat,
    pub turn: TurnNumber,
    pub hash: StateHash,
    pub sent_at: Time,
    /// The session that sent it, and the highest input number that it had sent by then.
    pub session: u32,
    pub after_seq: Option<InputSeq>,
}

pub struct MatchModel {
    pub id: Option<MatchId>,
    /// Whether its result is safe in the archive.
    pub is_archived: bool,
    /// The most turns that a cut-off which is safe there has kept.
    pub kept: Option<TurnNumber>,
    /// Whether any server has said that it is cut off.
    pub is_cut_off: bool,
    /// Whether its last status said that it is held, and whether a seat has been away at such a time.
    pub is_held: bool,
    pub was_held_for_a_seat: bool,
    /// How long its lobby has waited for such a seat, since the faults and outside holds.
    pub waited_to_start: Duration,
    /// If a second history has been seen, this turn or an earlier one is the first that differs.
    pub changed_by: Option<TurnNumber>,
    pub orders: Orders,
    pub spec: MatchSpec,
    /// The number of the first turn that was not in a recorded log.
    pub fresh: TurnNumber,
    turns: Vec<SavedTurn>,
    game: Game,
    complete: bool,
    /// The earliest that the next turn may close.
    next_slot: Time,
    /// The inputs that were sent under each seat and number.
    pub sent: BTreeMap<(Seat, InputSeq), Vec<Sent>>,
    /// The turn that each input is in, and the session that sent it.
    pub landed: BTreeMap<(Seat, InputSeq), (TurnNumber, u32)>,
    newest_seq: BTreeMap<Seat, InputSeq>,
    /// Each input that a session gave up on, and when.
    pub lost: Vec<(Time, Seat, InputSeq)>,
    pub reports: Vec<Report>,
    pub vouches: Vec<Vouch>,
    /// The seats in play after the newest turn, and after each turn that asked for a snapshot.
    playing: SeatSet,
    pub electorates: BTreeMap<TurnNumber, SeatSet>,
    pub has_dropped_a_seat: bool,
    /// The seat that went out of play last, if it left and nobody has been in play since.
    pub left_last: Option<Seat>,
    /// Each snapshot that a client received.
    pub served: Vec<Served>,
    /// Each turn that was flagged as divergent, and the turn that carried the flag.
    pub flags: Vec<(TurnNumber, TurnNumber)>,
    /// When a spectator got each turn or snapshot.
    pub watched: Vec<(Time, TurnNumber)>,
    /// When each turn first reached a client.
    pub received: BTreeMap<TurnNumber, Time>,
}

impl MatchModel {
    /// Whether this is the match's turn of its number. If no client has had that yet, two disks must.
    pub fn is_saved(&self, turn: Turn, disks: &Disks) -> bool {
        let since = self.turns.last().map_or(Time::ZERO, |saved| saved.closed);
        match self.turns.get(turn.number() as usize) {
            Some(saved) => saved.bytes == turn.bytes(),
            None => disks.saved_since(turn.bytes(), since).is_some(),
        }
    }

    pub fn new(spec: &MatchSpec, recorded: &[Vec<u8>]) -> MatchModel {
        let mut model = MatchModel {
            id: None,
            is_archived: false,
            kept: None,
            is_cut_off: false,
            is_held: false,
            was_held_for_a_seat: false,
            waited_to_start: Duration::ZERO,
            changed_by: None,
            orders: Orders::default(),
            spec: spec.clone(),
            fresh: recorded.len() as TurnNumber,
            turns: Vec::new(),
            game: Game::new(spec),
            complete: false,
            next_slot: Time::ZERO,
            sent: BTreeMap::new(),
            landed: BTreeMap::new(),
            newest_seq: BTreeMap::new(),
            lost: Vec::new(),
            reports: Vec::new(),
            vouches: Vec::new(),
            playing: SeatSet::EMPTY,
            electorates: BTreeMap::new(),
            has_dropped_a_seat: false,
            left_last: None,
            served: Vec::new(),
            flags: Vec::new(),
            watched: Vec::new(),
            received: BTreeMap::new(),
        };
        for bytes in recorded {
            model.add(Turn::parse(bytes).expect("the simulator wrote it"), Time::ZERO);
        }
        model
    }

    pub fn turns(&self) -> TurnNumber {
        self.turns.len() as TurnNumber
    }

    /// Whether its replicas may release it.
    pub fn is_stored(&self) -> bool {
        self.is_archived || self.kept.is_some()
    }

    /// Those of the first turns from which a new match can play on.
    pub fn turns_to_resume(&self, kept: TurnNumber) -> Vec<Vec<u8>> {
        let is_ending = |turn: Turn| turn.events().any(|it| matches!(it, Event::Ending { .. }));
        let turns = self.turns[..kept as usize].iter().map(|saved| saved.bytes.clone());
        turns.take_while(|bytes| !Turn::parse(bytes).is_ok_and(is_ending)).collect()
    }

    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// Whether players were waiting for this turn, as they are not for the first or for the one after a pause.
    pub fn was_awaited(&self, turn: TurnNumber) -> bool {
        let pauses = |before: Turn| {
            let changes = before.events().filter(|it| matches!(it, Event::Paused | Event::Resumed));
            changes.last() == Some(Event::Paused)
        };
        turn > self.fresh && !Turn::parse(&self.turns[turn as usize - 1].bytes).is_ok_and(pauses)
    }

    pub fn bytes(&self, turn: TurnNumber) -> Option<&[u8]> {
        self.turns.get(turn as usize).map(|saved| &saved.bytes[..])
    }

    /// The true hash after a turn.
    pub fn hash(&self, turn: TurnNumber) -> Option<StateHash> {
        self.turns.get(turn as usize).map(|saved| saved.hash)
    }

    pub fn closed(&self, turn: TurnNumber) -> Time {
        self.turns.get(turn as usize).map_or(Time::NEVER, |saved| saved.closed)
    }

    /// Whether the match stood still after this turn, as far as has been seen.
    pub fn is_paused_by(&self, turn: TurnNumber) -> bool {
        let turn = self.turns.get(turn as usize).and_then(|saved| Turn::parse(&saved.bytes).ok());
        turn.is_some_and(|turn| turn.events().any(|event| event == Event::Paused))
    }

    /// Checks a turn that has left the server, and returns its number.
    pub fn read(&mut self, bytes: &[u8], disks: &Disks) -> Result<TurnNumber, Violation> {
        let malformed = |_| Violation { promise: "P2", what: "a turn is malformed".into() };
        let turn = Turn::parse(bytes).map_err(malformed)?;
        let n = turn.number();
        if self.turns.get(n as usize).is_some_and(|saved| saved.bytes == bytes) {
            return Ok(n);
        }
        let is_next = n == self.turns() && !self.complete;
        require("P3", n < self.turns() || is_next, || format!("turn {n} is out of place"))?;
        let before = n.checked_sub(1).map(|before| &self.turns[before as usize]);
        let follows = turn.follows(before.map_or(Link::genesis(&self.spec), |saved| saved.link));
        if !is_next || !follows {
            self.changed_by = Some(n.saturating_sub((!follows).into()));
            let how = if follows { "changed" } else { "is from another chain" };
            return Err(Violation { promise: "P2", what: format!("turn {n} {how}") });
        }

        let saved =
            disks.saved_since(bytes, self.turns.last().map_or(Time::ZERO, |saved| saved.closed));
        require("P1", saved.is_some(), || format!("turn {n} was seen before two disks had it"))?;
        let (closed, on_the_clock) = saved.unwrap_or_default();
        let early = self.next_slot - on_the_clock;
        require("P9", early <= TIMER_SLACK, || format!("turn {n} closed {early:?} early"))?;
        self.next_slot = self.next_slot.max(on_the_clock) + self.spec.period();

        self.orders.check_turn(turn)?;
        self.check_inputs(turn)?;
        self.add(turn, closed);
        Ok(n)
    }

    fn check_inputs(&mut self, turn: Turn) -> Verdict {
        for input in turn.inputs() {
            let (n, key) = (turn.number(), (input.seat, input.seq));
            require("P4", !self.landed.contains_key(&key), || format!("turn {n} repeats {key:?}"))?;
            let before = self.newest_seq.insert(input.seat, input.seq);
            require("P5", before < Some(input.seq), || {
                format!("turn {n} has {key:?} after {before:?}")
            })?;
            let mut copies = self.sent.get(&key).into_iter().flatten();
            let sender =
                copies.rfind(|sent| sent.payload == input.payload).map(|sent| sent.session);
            require("P6", sender.is_some(), || format!("turn {n} has {key:?}, which nobody sent"))?;
            let mut copies = self.sent[&key].iter().filter(|sent| sent.payload == input.payload);
            let is_anothers = |sent: &Sent| {
                self.orders.announcements.was_anothers(input.seat, sent.generation, n)
            };
            require(
                "revocation",
                copies.any(|sent| !sent.after_revocation && !is_anothers(sent)),
                || format!("turn {n} has {key:?}, which was sent with a revoked pass"),
            )?;
            self.landed.insert(key, (n, sender.unwrap_or_default()));
        }
        Ok(())
    }

    fn add(&mut self, turn: Turn, closed: Time) {
        self.newest_seq.extend(turn.inputs().map(|input| (input.seat, input.seq)));
        for event in turn.events() {
            match event {
                Event::Left { seat } if self.playing.iter().eq([seat]) => {
                    (self.playing, self.left_last) = (SeatSet::EMPTY, Some(seat));
                }
                Event::Assigned { .. } => self.left_last = None,
                Event::Diverged(flag) => self.flags.push((flag.turn, turn.number())),
                Event::Ended { .. } => self.complete = true,
                Event::Started { present } => self.playing = present,
                Event::Joined { seat } => {
                    self.playing.insert(seat);
                    self.left_last = None;
                }
                Event::Left { seat } | Event::Dropped { seat } => {
                    self.has_dropped_a_seat |= matches!(event, Event::Dropped { .. });
                    self.playing.remove(seat);
                }
                Event::SnapshotDue => _ = self.electorates.insert(turn.number(), self.playing),
                _ => {}
            }
        }
        self.game.step(&turn);
        let (link, hash) = (turn.link(), self.game.hash());
        self.turns.push(SavedTurn { bytes: turn.bytes().to_vec(), closed, link, hash });
    }

    /// Returns a turn by which the room must have had this report. It is the first turn with an
    /// input that the same session sent after the report. That holds whatever failed meanwhile.
    pub fn heard_by(&self, report: &Report) -> Option<TurnNumber> {
        let first = report.after_seq.map_or(0, |seq| seq + 1);
        let later = self.landed.range((report.seat, first)..=(report.seat, InputSeq::MAX));
        later.map(|(_, at)| *at).find(|(_, session)| *session == report.session).map(|at| at.0)
    }

    /// Checks the inputs that sessions gave up on. Every simulated input is valid, so none may be
    /// given up before the last turn has closed. Nor may a later input of that seat have been
    /// saved. A cut-off loses any input that its client has not seen in a turn.
    pub fn check_losses(&self) -> Verdict {
        self.lost.iter().try_for_each(|&(at, seat, seq)| {
            let passed_over = self.newest_seq.get(&seat) >= Some(&seq);
            let fair = self.is_cut_off || at >= self.closed(self.turns() - 1) && !passed_over;
            require("P7", fair, || format!("input {seq} of {seat:?} was lost at {at:?}"))
        })
    }

    /// Checks that no spectator got a turn before the match had ended or gone the spectators' delay
    /// further. A turn of the time that backups have `lost` may have released one from before them.
    pub fn check_delay(&self, lost: Option<RangeInclusive<Time>>) -> Verdict {
        self.watched.iter().try_for_each(|&(at, n)| {
            let needed = (n + self.spec.spectator_delay_turns).min(self.turns() - 1);
            let was_closed_before = lost.as_ref().is_some_and(|lost| {
                *lost.start() <= at
                    && self.closed(n) + self.spec.period() * (needed - n) <= *lost.end()
            });
            require("delay", self.closed(needed) <= at || was_closed_before, || {
                format!("turn {n} was watched too soon")
            })
        })
    }
}
