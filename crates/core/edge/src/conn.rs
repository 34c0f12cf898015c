//! One client connection: who it is, and how far it has got.

use crate::capacity::Claim;
use crate::feed::FeedKey;
use crate::meter::{Meter, Rates};
use crate::scheduler::{Class, Scheduler, Work};
use crate::standby::Standby;
use crate::unsaved::Unsaved;
use crate::{ConnId, SocketKind};
use ironfield_protocol::client::{ServerMessage, Start};
use ironfield_protocol::upstream::{Epoch, Urgency};
use ironfield_protocol::{Seat, Time, TurnNumber, frame};

pub struct Conn {
    pub state: ConnState,
    pub has_socket: bool,
    /// The start of a frame that has not all come yet.
    pub partial: Vec<u8>,
    /// Framed messages other than turns and snapshots, to go out first.
    pub notices: Vec<u8>,
    pub meter: Meter,
    /// Whether the driver has said that there may be bytes which have not been read yet.
    pub is_readable: bool,
    pub heard_at: Time,
    pub wrote_at: Time,
    pub blocked_since: Option<Time>,
}

pub enum ConnState {
    Unauthenticated {
        since: Time,
    },
    Admitted(Client),
    Standby(Standby),
    /// Its notices end in `Bye`.
    Closing,
    /// It has been sent `Bye`. Closing a socket that is still being sent to resets it, and the client
    /// loses what it has not read, so the edge waits a while for the client to close first.
    Lingering {
        since: Time,
    },
}

/// A client with a valid ticket.
pub struct Client {
    /// The host knows the connection by this claim's serial number, since a `ConnId` is used again.
    pub claim: Claim,
    pub feed: FeedKey,
    pub since: Time,
    pub role: Role,
    pub cursor: Cursor,
    /// Since when it has been behind its match, if it is. Its bulk writes' deadline counts from here.
    pub catching_up_since: Option<Time>,
}

pub enum Role {
    Player(Box<Player>),
    Spectator {
        view: u64,
        /// When a sweep first found a turn waiting for it.
        batching_since: Option<Time>,
    },
}

pub struct Player {
    pub seat: Seat,
    /// `None` until a leader has given it the seat.
    pub epoch: Option<Epoch>,
    /// How much more of a snapshot it may upload without being charged for the bytes.
    pub upload_bytes: usize,
    pub unsaved: Unsaved,
    /// What it says that the outcome was. No turn acknowledges this, so every new leader is sent it.
    pub outcome: Option<Box<[u8]>>,
}

/// What a client is to be sent next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cursor {
    Welcome(Start),
    SnapshotHeader { before: TurnNumber, since: Time },
    Chunk { turn: TurnNumber, copy: u64, offset: usize },
    Turn(TurnNumber),
}

impl Conn {
    pub fn new(now: Time, socket: SocketKind) -> Conn {
        Conn {
            has_socket: socket == SocketKind::Dedicated,
            state: ConnState::Unauthenticated { since: now },
            partial: Vec::new(),
            notices: Vec::new(),
            meter: Meter::default(),
            is_readable: false,
            heard_at: now,
            wrote_at: now,
            blocked_since: None,
        }
    }

    pub fn notify(&mut self, message: &ServerMessage) {
        frame::put(&mut self.notices, message);
    }

    pub fn client(&mut self) -> Option<&mut Client> {
        match &mut self.state {
            ConnState::Admitted(client) => Some(client),
            _ => None,
        }
    }

    pub fn rates(&self) -> Rates {
        match self.state {
            ConnState::Admitted(Client { role: Role::Player(_), .. }) | ConnState::Standby(_) => {
                Rates::PLAYER
            }
            _ => Rates::OTHER,
        }
    }
}

impl Client {
    /// Queues a bulk write, for a client that is owed more than the newest turns.
    pub fn queue_catch_up(&mut self, now: Time, id: ConnId, scheduler: &mut Scheduler) {
        let class = match (&self.role, self.cursor) {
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

    /// The class of its new turns and notices.
    pub fn write_class(&self) -> Class {
        match self {
            Role::Player(_) => Class::Turn,
            Role::Spectator { .. } => Class::Spectator,
        }
    }
}

pub struct Conns {
    by_id: Vec<Option<Conn>>,
    sockets: usize,
}

impl Conns {
    /// Room that is not used takes no memory, and growing would hold turns up just as a crowd arrives.
    pub fn with_capacity(count: usize) -> Conns {
        Conns { by_id: Vec::with_capacity(count), sockets: 0 }
    }

    /// How many of them have a socket of their own.
    pub fn sockets(&self) -> usize {
        self.sockets
    }

    /// One more than the highest id that has been used.
    pub fn span(&self) -> usize {
        self.by_id.len()
    }

    pub fn get(&self, id: ConnId) -> Option<&Conn> {
        self.by_id.get(id.0)?.as_ref()
    }

    pub fn get_mut(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.by_id.get_mut(id.0)?.as_mut()
    }

    pub fn client(&mut self, id: ConnId) -> Option<&mut Client> {
        self.get_mut(id)?.client()
    }

    pub fn standby(&mut self, id: ConnId) -> Option<&mut Standby> {
        match &mut self.get_mut(id)?.state {
            ConnState::Standby(standby) => Some(standby),
            _ => None,
        }
    }

    pub fn insert(&mut self, id: ConnId, conn: Conn) {
        if self.by_id.len() <= id.0 {
            self.by_id.resize_with(id.0 + 1, || None);
        }
        self.sockets += usize::from(conn.has_socket);
        assert!(self.by_id[id.0].replace(conn).is_none(), "the driver accepted {id:?} twice");
    }

    pub fn remove(&mut self, id: ConnId) -> Option<Conn> {
        self.by_id
            .get_mut(id.0)?
            .take()
            .inspect(|conn| self.sockets -= usize::from(conn.has_socket))
    }
}
