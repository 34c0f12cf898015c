//! A match with no server. The rules are those of the servers' own room. This only stands in for what
//! surrounds a room: it closes the turns on time, keeps them, and speaks the client protocol.

use crate::output::ConnId;
use ironfield_core_room::{Order, Room, RoomEffect, Sequencer, UploadPolicy};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, NO_DATE, ServerMessage, Start, Welcome,
};
use ironfield_protocol::format::Format;
use ironfield_protocol::lean::ActionReader;
use ironfield_protocol::registration::Registration;
use ironfield_protocol::replay::{Header, Replay};
use ironfield_protocol::{
    EdgeAddress, MatchId, MatchSpec, NodeId, Pass, Seat, SeatSet, SpecError, Time, TurnNumber,
    frame,
};
use std::time::Duration;

/// The most lost time that a match makes up for. It stands still while its game does, as in a debugger.
const CATCH_UP_MAX: Duration = Duration::from_millis(250);

/// Longer than a room takes to end a match that everybody has left.
const ENDING_S_MAX: u32 = 10;

/// Why a local match, or a client of one, cannot be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LocalError {
    /// A setting is outside its limits.
    #[error(transparent)]
    Spec(#[from] SpecError),
    /// The seat is not one of the match's, or has had a client.
    #[error("the match has no free seat {}", .0.0)]
    Seat(Seat),
    /// The client plays on a server.
    #[error("the client is not that of a local match")]
    NotLocal,
}

/// A match that needs no server, without a clock or I/O. It is for bindings to other languages, which
/// connect a [`Session`](crate::Session) to it. A game in Rust calls `Client::local`.
pub struct LocalMatch {
    room: Room,
    sequencer: Sequencer,
    replay: Replay,
    /// The time as the room sees it, which moves by a period at each tick.
    clock: Time,
    created_unix_s: u64,
    /// When the next tick is due, by the owner's clock.
    due: Time,
    /// The seats that have been given a pass, and those of them whose game has loaded.
    taken: SeatSet,
    ready: SeatSet,
    /// The seats whose client has gone for good.
    closed: SeatSet,
    conns: Vec<Conn>,
    conns_opened: u64,
}

#[derive(Default)]
struct Conn {
    id: u64,
    /// The seat that it holds.
    seat: Option<Seat>,
    reader: ActionReader,
    /// The date of the outcome or `Leave` that comes next.
    played: Option<TurnNumber>,
    unread: Vec<u8>,
}

impl LocalMatch {
    /// Creates a match. `unix_s` is the wall clock, which only dates the result.
    pub fn new(spec: MatchSpec, unix_s: u64) -> Result<LocalMatch, LocalError> {
        spec.check()?;
        let mut room = Room::new(spec.clone(), false);
        room.register(Registration::default(), Some(unix_s));
        Ok(LocalMatch {
            sequencer: Sequencer::new(&room, Time::ZERO, UploadPolicy::OnDemand, Format::NEWEST),
            room,
            replay: Replay::new(Header { spec, ..Header::default() }),
            clock: Time::ZERO,
            created_unix_s: unix_s,
            due: Time::ZERO,
            taken: SeatSet::EMPTY,
            ready: SeatSet::EMPTY,
            closed: SeatSet::EMPTY,
            conns: Vec::new(),
            conns_opened: 0,
        })
    }

    /// Returns a seat's only pass. The match starts once the games of all seats that have one have loaded.
    pub fn pass(&mut self, seat: Seat) -> Result<Pass, LocalError> {
        if seat.0 >= self.room.spec().seats || self.taken.contains(seat) {
            return Err(LocalError::Seat(seat));
        }
        self.taken.insert(seat);
        let websocket = Some("local:".into());
        Ok(Pass {
            match_id: MatchId::default(),
            seat: Some(seat),
            occupancy: None,
            ticket: seat.0.to_string(),
            edges: vec![EdgeAddress { node: NodeId(1), websocket, ..EdgeAddress::default() }],
            caches: Vec::new(),
        })
    }

    /// Opens a connection, for a session that dials.
    pub fn open(&mut self) -> ConnId {
        self.conns_opened += 1;
        self.conns.push(Conn { id: self.conns_opened, ..Conn::default() });
        ConnId(self.conns_opened)
    }

    /// Closes a connection.
    pub fn close(&mut self, conn: ConnId) {
        for seat in self.conns.extract_if(.., |it| it.id == conn.0).filter_map(|it| it.seat) {
            self.sequencer.detach(self.clock, seat);
        }
        self.end_if_deserted();
    }

    /// Says that a seat's client has gone for good, after its connections were closed.
    pub fn close_seat(&mut self, seat: Seat) {
        self.closed.insert(seat);
        self.end_if_deserted();
    }

    /// Clients that have left or been closed make no more calls, and the replay must still get its end.
    fn end_if_deserted(&mut self) {
        let staying = self.taken - self.sequencer.departed();
        if self.conns.is_empty() && self.closed.covers(staying) && !self.room.is_ended() {
            for seat in staying.iter() {
                // The room hears only a seat that is connected.
                self.sequencer.attach(self.clock, seat);
                self.sequencer.act(self.clock, seat, Action::Leave);
                self.sequencer.detach(self.clock, seat);
            }
            (0..ENDING_S_MAX * u32::from(self.room.spec().turn_hz)).for_each(|_| self.close_turn());
        }
    }

    /// Takes the bytes of one of a session's effects.
    pub fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        let Some(at) = self.conns.iter().position(|it| it.id == conn.0) else { return };
        for body in frame::each(bytes).map_while(Result::ok) {
            match (self.conns[at].reader.read(body), self.conns[at].seat) {
                (Ok(ClientMessage::Hello { ticket, start, .. }), None) => {
                    ticket.parse().into_iter().for_each(|seat| self.welcome(at, Seat(seat), start));
                }
                (Ok(message), Some(seat)) => self.hear(at, seat, message),
                _ => {}
            }
        }
    }

    /// Returns the bytes that have come for a connection.
    pub fn read(&mut self, conn: ConnId) -> Vec<u8> {
        let conn = self.conns.iter_mut().find(|it| it.id == conn.0);
        conn.map(|it| std::mem::take(&mut it.unread)).unwrap_or_default()
    }

    /// When a connection will next have something to read, if it is read after a `tick`.
    pub fn deadline(&self, conn: ConnId) -> Time {
        let has_unread = self.conns.iter().any(|it| it.id == conn.0 && !it.unread.is_empty());
        if has_unread { Time::ZERO } else { self.due }
    }

    /// Closes the turns that are due.
    pub fn tick(&mut self, now: Time) {
        self.due = self.due.max(now - CATCH_UP_MAX);
        while self.due <= now {
            self.due += self.room.spec().period();
            self.close_turn();
        }
    }

    /// The match so far. Once it has ended, this has its result too.
    pub fn replay(&self) -> Replay {
        let mut replay = self.replay.clone();
        replay.set_result(self.room.is_ended().then(|| self.room.result()));
        replay.set_remarks(self.room.status().remarks);
        replay
    }

    /// Gives a seat to a connection. No snapshot is kept, so one that asks for a snapshot gets every turn.
    fn welcome(&mut self, at: usize, seat: Seat, start: Start) {
        self.conns.iter_mut().for_each(|it| _ = it.seat.take_if(|held| *held == seat));
        let welcome = Welcome {
            spec: self.room.spec().clone(),
            seat: Some(seat),
            head: self.room.turns(),
            first_seq: self.sequencer.attach(self.clock, seat),
            silence_ms: u32::MAX,
        };
        let conn = &mut self.conns[at];
        conn.seat = Some(seat);
        frame::put(&mut conn.unread, &ServerMessage::Welcome(welcome));
        let from = if let Start::Turn(from) = start { from } else { 0 };
        for turn in self.replay.turns().skip(from as usize) {
            frame::put(&mut conn.unread, &ServerMessage::Turn(turn.bytes()));
        }
    }

    fn hear(&mut self, at: usize, seat: Seat, message: ClientMessage) {
        let (only, played) = (SeatSet::from_iter([seat]), &mut self.conns[at].played);
        match (message, Aside::of(message)) {
            (_, Some(Aside::Played(turns))) => *played = Some(turns),
            (_, Some(Aside::Signal { to, payload })) => {
                let signal = ServerMessage::Signal { from: seat, payload };
                self.tell(to.0 - self.sequencer.departed(), &signal);
            }
            (_, Some(_)) => {}
            (ClientMessage::Ping { token }, _) => self.tell(only, &ServerMessage::Pong { token }),
            (ClientMessage::Outcome(outcome), _) => {
                self.sequencer.report_outcome(seat, outcome, false, played.take());
            }
            (ClientMessage::EarlyOutcome(outcome), _) => {
                self.sequencer.report_outcome(seat, outcome, true, played.take());
            }
            (ClientMessage::Act(Action::Leave), _) => {
                let stands =
                    self.sequencer.leave_after(self.clock, seat, played.take().unwrap_or(NO_DATE));
                if !stands {
                    self.tell(only, &ServerMessage::LeaveRefused);
                }
            }
            (ClientMessage::Act(action), _) => {
                if action == Action::Ready {
                    self.ready.insert(seat);
                }
                self.sequencer.act(self.clock, seat, action);
            }
            _ => {}
        }
    }

    fn tell(&mut self, seats: SeatSet, message: &ServerMessage) {
        for conn in &mut self.conns {
            if conn.seat.is_some_and(|seat| seats.contains(seat)) {
                frame::put(&mut conn.unread, message);
            }
        }
    }

    fn close_turn(&mut self) {
        self.clock += self.room.spec().period();
        let (now, mut record) = (self.clock, Vec::new());
        // Nobody else is coming, so there is no `start_timeout_s` to wait for.
        if self.room.phase() == Phase::Waiting
            && !self.ready.is_empty()
            && self.ready.covers(self.taken)
            && self.sequencer.obey(now, &Order::Start, &mut record) == Ok(true)
        {
            self.save(&std::mem::take(&mut record));
        }
        if self.sequencer.close(
            now,
            self.created_unix_s + (now - Time::ZERO).as_secs(),
            &mut record,
        ) {
            self.save(&record);
        }
        while let Some((seat, reports)) = self.sequencer.next_receipt() {
            let only = SeatSet::from_iter([seat]);
            self.tell(only, &ServerMessage::Receipt { reports });
            if let Some(turn) = self.sequencer.departure(seat) {
                self.tell(only, &ServerMessage::Departure { turn });
            }
        }
        // The other effects are for snapshots and for an archive. The room gives them up in time.
        while let Some(effect) = self.sequencer.poll(now, &self.room) {
            if let RoomEffect::ScanReports(scan) = effect {
                let result = scan.run(None::<&[u8]>).expect("the room wrote these reports");
                self.sequencer.scan_finished(now, result);
            }
        }
    }

    fn save(&mut self, record: &[u8]) {
        let turn = self.room.apply(record, Format::NEWEST).expect("its sequencer wrote the record");
        if let Some(turn) = turn {
            self.replay.push(turn).expect("a room's turns are chained");
            self.tell(self.taken, &ServerMessage::Turn(turn));
        }
    }
}
