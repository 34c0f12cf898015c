//! One client connection: who it is, and how far it has got.

use crate::allowance::Allowance;
use crate::feed::FeedKey;
use crate::unsaved::Unsaved;
use crate::{ConnId, Lane};
use ironfield_protocol::client::{ServerMessage, Start};
use ironfield_protocol::trunk::{Epoch, Urgency};
use ironfield_protocol::{Seat, Time, TurnNumber, frame};

pub struct Conn {
    pub stage: Stage,
    /// The start of a frame that has not all come yet.
    pub partial: Vec<u8>,
    /// Framed messages other than turns and snapshots, to go out first.
    pub notices: Vec<u8>,
    pub allowance: Allowance,
    pub heard_at: Time,
    pub wrote_at: Time,
    pub blocked_since: Option<Time>,
}

pub enum Stage {
    Unticketed {
        since: Time,
    },
    Admitted(Guest),
    /// Its notices end in `Bye`.
    Dismissed,
}

/// A client with a valid ticket.
pub struct Guest {
    /// Never used twice, unlike a `ConnId`: the host knows the connection by this.
    pub serial: u64,
    pub feed: FeedKey,
    pub since: Time,
    pub role: Role,
    pub cursor: Cursor,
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
    /// How much more of a snapshot it may upload free of its allowance.
    pub upload_bytes: usize,
    pub unsaved: Unsaved,
}

/// What a guest is to be sent next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cursor {
    Welcome(Start),
    SnapshotHeader { before: TurnNumber, since: Time },
    Chunk { turn: TurnNumber, copy: u64, offset: usize },
    Turn(TurnNumber),
}

impl Conn {
    pub fn new(now: Time) -> Conn {
        Conn {
            stage: Stage::Unticketed { since: now },
            partial: Vec::new(),
            notices: Vec::new(),
            allowance: Allowance::default(),
            heard_at: now,
            wrote_at: now,
            blocked_since: None,
        }
    }

    pub fn notify(&mut self, message: &ServerMessage) {
        frame::put(&mut self.notices, message);
    }

    pub fn guest(&mut self) -> Option<&mut Guest> {
        match &mut self.stage {
            Stage::Admitted(guest) => Some(guest),
            Stage::Unticketed { .. } | Stage::Dismissed => None,
        }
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

    /// The lane for its short writes.
    pub fn prompt_lane(&self) -> Lane {
        match self {
            Role::Player(_) => Lane::Live,
            Role::Spectator { .. } => Lane::Watching,
        }
    }

    /// The lane for its catching up.
    pub fn bulk_lane(&self) -> Lane {
        match self {
            Role::Player(_) => Lane::Resuming,
            Role::Spectator { .. } => Lane::Joining,
        }
    }
}

pub struct Conns(Vec<Option<Conn>>);

impl Conns {
    /// Room that is not used takes no memory, and growing would hold turns up just as a crowd arrives.
    pub fn with_room_for(count: usize) -> Conns {
        Conns(Vec::with_capacity(count))
    }

    /// One more than the highest id that has been used.
    pub fn span(&self) -> usize {
        self.0.len()
    }

    pub fn get(&self, id: ConnId) -> Option<&Conn> {
        self.0.get(id.0)?.as_ref()
    }

    pub fn get_mut(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.0.get_mut(id.0)?.as_mut()
    }

    pub fn guest(&mut self, id: ConnId) -> Option<&mut Guest> {
        self.get_mut(id)?.guest()
    }

    pub fn insert(&mut self, id: ConnId, conn: Conn) {
        if self.0.len() <= id.0 {
            self.0.resize_with(id.0 + 1, || None);
        }
        assert!(self.0[id.0].replace(conn).is_none(), "the driver accepted {id:?} twice");
    }

    pub fn remove(&mut self, id: ConnId) -> Option<Conn> {
        self.0.get_mut(id.0)?.take()
    }
}
