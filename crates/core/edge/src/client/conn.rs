//! The state of one client connection: who is on it, and what it is to be sent next.

use crate::client::advice::Advice;
use crate::client::leaving::Disconnect;
use crate::client::lines::Line;
use crate::client::standby::Standby;
use crate::client::unsaved::Unsaved;
use crate::feed::lean::Reader;
use crate::feed::{Feed, FeedKey};
use crate::overload::capacity::Claim;
use crate::overload::debts::Account;
use crate::overload::meter::{Meter, Rates};
use crate::overload::scheduler::{Class, Scheduler, Work};
use crate::{ConnId, SocketKind};
use ironfield_protocol::client::{
    Action, ClientMessage, CloseReason, NO_DATE, ServerMessage, Start,
};
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::lean::ActionReader;
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::turn::Input;
use ironfield_protocol::upstream::{Epoch, FeedId, ToHost, Urgency};
use ironfield_protocol::{InputSeq, Link, MatchId, PackedDigest, Seat, Time, TurnNumber, frame};
use std::time::Duration;

pub struct Conn {
    pub state: ConnState,
    pub has_socket: bool,
    /// Whether it has ever been given a place as a player, a spectator or a standby.
    pub was_admitted: bool,
    /// The first bytes of a frame whose rest has not arrived yet.
    pub partial: Vec<u8>,
    /// Encoded messages other than turns and snapshots. They go at the front of the next write.
    pub notices: Vec<u8>,
    pub meter: Meter,
    /// The seat that is left with the meter's charges when this connection goes.
    pub account: Option<Account>,
    /// Whether the driver has said that there may be bytes which have not been read yet.
    pub is_readable: bool,
    /// Whether the client has closed its end.
    pub has_hung_up: bool,
    pub heard_at: Time,
    pub wrote_at: Time,
    /// Since when its socket has been too full to write to, if it is.
    pub blocked_since: Option<Time>,
    /// The match whose last turn it has been sent. It hangs up once it has read that.
    pub unread_end: Option<MatchId>,
}

/// Where a connection is in its life, from its handshake to its close.
pub enum ConnState {
    Unauthenticated {
        since: Time,
        /// How much longer than usual it may take to show a ticket, because its path is long.
        allowance: Duration,
    },
    Admitted(Client),
    Standby(Standby),
    /// A `Bye` is waiting at the end of its notices, and has not been written yet.
    Closing,
    /// It has been sent `Bye`. Closing a socket that is still being sent to resets it, and the
    /// client loses what it has not read, so the edge waits a while for the client to close first.
    Lingering {
        since: Time,
    },
}

/// A lingering connection. Those that were never admitted sort first, and then the oldest.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Lingerer {
    pub was_admitted: bool,
    pub since: Time,
    pub id: ConnId,
}

/// A player or spectator that has shown a valid ticket.
pub struct Client {
    /// Its place under the edge's limits. The host knows the connection by the claim's serial
    /// number, because a `ConnId` may be reused.
    pub claim: Claim,
    pub feed: FeedKey,
    pub since: Time,
    pub role: Role,
    /// Read it with [`Client::cursor`], since the fan-out moves only the copy in a player's seat.
    pub(super) stored_cursor: Cursor,
    /// The turn of the snapshot that its world came from, if it has asked to be told should that be
    /// withdrawn.
    pub loaded: Option<TurnNumber>,
    /// Whether it asked that in one write with its `Hello`, so that it is told in every case.
    pub came_with_loaded: bool,
    pub speaks_version_2: bool,
    pub speaks_version_3: bool,
    /// Until when the match's last turn waits for its `Loaded`.
    pub loaded_due: Time,
    /// How many changes of the advice it has heard of, if it has asked for advice.
    pub advice_heard: Option<u32>,
    /// Since when it has been behind its match, if it is. The deadline of its bulk writes counts
    /// from this time.
    pub catching_up_since: Option<Time>,
    /// Since when the edge has owed it something without moving its cursor, if it has.
    pub waiting_since: Option<Time>,
    /// When it was last asked to move because of this edge's path to its leader.
    pub asked_to_move_at: Option<Time>,
}

pub enum Role {
    Player(Box<Player>),
    Spectator {
        view: u64,
        /// When a sweep first found a turn waiting for it. That turn is being held for a batch.
        batching_since: Option<Time>,
        /// Its part of [`Stats::spectator_packets`](crate::Stats::spectator_packets).
        packets_per_s: u32,
        /// How many of its feed's withdrawals it has been told of, if it has asked for them all.
        withdrawals_told: u32,
        /// Which lean turns it can rebuild. That is settled when its cursor first comes to a turn.
        reader: Reader,
    },
}

pub struct Player {
    pub seat: Seat,
    /// The epoch with which a leader gave it the seat, or `None` until one has.
    pub epoch: Option<Epoch>,
    /// Whether a leader may have received a request for the seat from this connection.
    pub has_claimed_seat: bool,
    /// How much more of a snapshot it may upload without being charged for the bytes.
    pub upload_bytes: usize,
    /// If its game reports parts, how many requests for them it has not answered.
    pub parts_owed: Option<u8>,
    pub actions: ActionReader,
    pub unsaved: Unsaved,
    /// How many of its reports and vouches are saved, and whether it has asked to be told.
    pub reports_saved: u64,
    pub wants_receipts: bool,
    /// If its seat has been given up, a turn after all of its inputs; and whether it waits to be told.
    pub departure: Option<TurnNumber>,
    pub wants_departure: bool,
    /// The player's account of how the game ended. No turn acknowledges it, so it is sent to every
    /// new leader.
    pub outcome: Option<Box<[u8]>>,
    /// Whether that came in an `EarlyOutcome`, which no `Outcome` has followed yet.
    pub is_outcome_early: bool,
    /// Whether its version allows no outcome or `Leave` without a date.
    pub dates_all: bool,
    /// The date that it has given for its next outcome or `Leave`, and those that they came with.
    pub next_date: Option<TurnNumber>,
    pub outcome_date: TurnNumber,
    pub leave_date: TurnNumber,
    /// Which of the seat's games it is, if it has said.
    pub login: Option<InputSeq>,
    /// The turn that its `Hello` asked for, and the link of the one before, if it gave that. A hold moves both on to
    /// where the player then is.
    pub came_with: Option<(TurnNumber, Option<Link>)>,
    pub line: Line,
}

impl Player {
    /// Takes the date of the outcome or `Leave` that has just come. Without one, the room could take an honest player
    /// for a quitter. The SDKs of fd37aaa1 give none while their game is loading, when it answers no turn. A game that
    /// loads again after a desync has sent `Ready`, so its `Leave` is known by the `WantDeparture` before it.
    pub fn take_date(&mut self, is_leave: bool) -> Result<TurnNumber, Disconnect> {
        let is_departing = is_leave && (self.wants_departure || self.departure.is_some());
        let is_loading =
            !self.dates_all && self.login.is_some() && (is_departing || !self.unsaved.is_ready());
        let why = "an outcome or Leave must come just after the aside Played, which dates it";
        self.next_date.take().or(is_loading.then_some(NO_DATE)).ok_or((CloseReason::Malformed, why))
    }

    /// What tells the leader of this action.
    pub fn act<'a>(&self, feed: FeedId, action: Action<'a>) -> ToHost<'a> {
        let seat = self.seat;
        match action {
            Action::Leave => ToHost::DatedLeave { feed, seat, played: self.leave_date },
            _ => ToHost::Act { feed, seat, action },
        }
    }

    /// What tells the leader of its outcome, if it has given one.
    pub fn outcome(&self, feed: FeedId) -> Option<ToHost<'_>> {
        let (seat, is_early, played) = (self.seat, self.is_outcome_early, Some(self.outcome_date));
        Some(ToHost::Outcome { feed, seat, outcome: self.outcome.as_ref()?, is_early, played })
    }
}

/// What a client is to be sent next. A client makes progress when its cursor changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cursor {
    Welcome(Start),
    /// `fetched` is the most bytes of the snapshot that the edge has had so far.
    SnapshotHeader {
        before: TurnNumber,
        since: Time,
        fetched: u32,
    },
    Chunk {
        turn: TurnNumber,
        name: PackedDigest,
        offset: usize,
    },
    Turn(TurnNumber),
}

impl Cursor {
    /// The turn that the client needs next, unless it still waits for a snapshot.
    pub fn next_turn(self) -> Option<TurnNumber> {
        match self {
            Cursor::Welcome(Start::Turn(next)) | Cursor::Turn(next) => Some(next),
            _ => None,
        }
    }
}

impl Conn {
    pub fn new(now: Time, socket: SocketKind) -> Conn {
        Conn {
            has_socket: socket == SocketKind::Dedicated,
            was_admitted: false,
            state: ConnState::Unauthenticated { since: now, allowance: Duration::ZERO },
            partial: Vec::new(),
            notices: Vec::new(),
            meter: Meter::default(),
            account: None,
            is_readable: false,
            has_hung_up: false,
            heard_at: now,
            wrote_at: now,
            blocked_since: None,
            unread_end: None,
        }
    }

    pub fn notify(&mut self, message: &ServerMessage) {
        frame::put(&mut self.notices, message);
    }

    /// Drops its notices if its `Welcome` is still among them. On a `Welcome` a client closes its other
    /// attempts, one of which may be what has displaced this connection.
    pub fn take_back_welcome(&mut self) {
        let is_welcome = |body| matches!(frame::decode(body), Ok(ServerMessage::Welcome(_)));
        if frame::each(&self.notices).flatten().any(is_welcome) {
            self.notices.clear();
        }
    }

    pub fn client(&mut self) -> Option<&mut Client> {
        match &mut self.state {
            ConnState::Admitted(client) => Some(client),
            _ => None,
        }
    }

    pub fn is_a_player(&self) -> bool {
        matches!(self.state, ConnState::Admitted(Client { role: Role::Player(_), .. }))
    }

    /// Reads one of its frames.
    pub fn decode<'a>(&mut self, body: &'a [u8]) -> Result<ClientMessage<'a>, Malformed> {
        match &mut self.state {
            ConnState::Admitted(Client {
                speaks_version_3: true,
                role: Role::Player(player),
                ..
            }) => player.actions.read(body),
            ConnState::Standby(standby) if standby.speaks_version_3 => {
                ActionReader::default().read(body)
            }
            _ => frame::decode(body),
        }
    }

    /// Whether it is a player that has sent this very input.
    pub fn has_carried(&self, input: Input) -> bool {
        match &self.state {
            ConnState::Admitted(Client { role: Role::Player(player), .. }) => {
                player.unsaved.holds(input)
            }
            _ => false,
        }
    }

    /// Whether it is a player whose window of reports is full, and which is left unread for that.
    pub fn awaits_receipt(&self) -> bool {
        match &self.state {
            ConnState::Admitted(Client { role: Role::Player(player), .. }) => {
                player.unsaved.is_full()
            }
            _ => false,
        }
    }

    /// Whether it has been told the latest advice, or wants none.
    pub fn has_heard(&self, advice: &Advice) -> bool {
        let ConnState::Admitted(client) = &self.state else { return true };
        client.advice_heard.is_none_or(|heard| heard == advice.changes())
    }

    pub fn rates(&self) -> Rates {
        match &self.state {
            ConnState::Admitted(Client { role: Role::Player(_), .. }) => Rates::PLAYER,
            ConnState::Standby(standby) if standby.is_a_players() => Rates::PLAYER,
            _ => Rates::OTHER,
        }
    }
}

impl Client {
    pub fn cursor(&self, feed: &Feed) -> Cursor {
        match (&self.role, self.stored_cursor) {
            (Role::Player(player), Cursor::Turn(_)) => Cursor::Turn(feed.seats[player.seat].next),
            (_, cursor) => cursor,
        }
    }

    pub fn set_cursor(&mut self, feed: &mut Feed, cursor: Cursor) {
        if self.speaks_version_3
            && !self.is_at_turns()
            && let (Role::Spectator { reader, .. }, Cursor::Turn(first)) = (&mut self.role, cursor)
        {
            *reader = Reader::spectator(first);
        }
        self.stored_cursor = cursor;
        if let (Role::Player(player), Cursor::Turn(next)) = (&self.role, cursor) {
            feed.seats[player.seat].next = next;
        }
    }

    pub fn is_welcomed(&self) -> bool {
        !matches!(self.stored_cursor, Cursor::Welcome(_))
    }

    /// Whether it is past its `Welcome` and its snapshot.
    pub fn is_at_turns(&self) -> bool {
        matches!(self.stored_cursor, Cursor::Turn(_))
    }

    /// Queues a bulk write, for a client that is owed more than the newest turns.
    pub fn queue_catch_up(&mut self, now: Time, id: ConnId, scheduler: &mut Scheduler) {
        let class = match (&self.role, self.stored_cursor) {
            (Role::Player(_), _) => Class::Resume,
            (Role::Spectator { .. }, Cursor::Turn(_)) => Class::Replay,
            (Role::Spectator { .. }, _) => Class::Snapshot,
        };
        scheduler.push(class, Work::Write(id), *self.catching_up_since.get_or_insert(now));
    }
}

impl Role {
    pub fn player(&mut self) -> Option<&mut Player> {
        match self {
            Role::Player(player) => Some(player),
            Role::Spectator { .. } => None,
        }
    }

    pub fn grant(&self) -> Grant {
        match self {
            Role::Player(player) => Grant::Seat(player.seat),
            &Role::Spectator { view, .. } => Grant::View { serial: view },
        }
    }

    pub fn urgency(&self) -> Urgency {
        match self {
            Role::Player(_) => Urgency::Player,
            Role::Spectator { .. } => Urgency::Spectator,
        }
    }

    pub fn read_class(&self) -> Class {
        match self {
            Role::Player(_) => Class::Input,
            Role::Spectator { .. } => Class::Spectator,
        }
    }

    /// The scheduler's class for writing new turns and notices to this client.
    pub fn write_class(&self) -> Class {
        match self {
            Role::Player(_) => Class::Turn,
            Role::Spectator { .. } => Class::Spectator,
        }
    }
}
