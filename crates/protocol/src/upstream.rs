//! What an edge and a host say to each other over an upstream connection, one message to a frame.
//!
//! An edge opens one *feed* for each room that it has clients in, at that room's leader, so a turn
//! crosses an upstream connection once however many want it. Feeds and attachments end with the upstream connection and with the
//! leader's term. The edge then opens them again and resends what it has not seen saved, in order.
//!
//! While that upstream connection is stalled, the edge may have a follower *relay* the feed's turns.
//!
//! An upstream connection speaks the newest [format](crate::format) that both its ends do.

use crate::client::{Action, SnapshotHeader};
use crate::{GroupId, InputSeq, MatchId, MatchSpec, NodeId, Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long a host goes on relaying after it was last asked to.
pub const RELAY_LEASE: Duration = Duration::from_millis(1500);

/// Chosen by the edge, and never used twice on one upstream connection: so no late answer meets the wrong room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// Orders the connections of one seat, across leaders: the highest holds the seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    pub term: u64,
    pub count: u64,
}

/// Who is waiting for a feed or for old turns. A host serves players before spectators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    Player,
    Spectator,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHost<'a> {
    /// Ignored unless this feed holds the seat.
    Act {
        feed: FeedId,
        seat: Seat,
        #[serde(borrow)]
        action: Action<'a>,
    },
    /// Answered by `Opened` or `Closed`. Live turns follow, from `from` if the host has that turn
    /// in memory and otherwise from the newest. If the room has all the feeds that it may, one that
    /// a player waits for takes the place of one that only spectators use.
    Open {
        feed: FeedId,
        room: MatchId,
        from: Option<TurnNumber>,
        urgency: Urgency,
    },
    Close {
        feed: FeedId,
    },
    /// Answered by `Attached` or `Displaced`; may follow `Open` at once. `conn` is the edge's name
    /// for the connection, and `epoch` is `None` unless an earlier leader gave it one.
    Attach {
        feed: FeedId,
        seat: Seat,
        conn: u64,
        epoch: Option<Epoch>,
    },
    Detach {
        feed: FeedId,
        seat: Seat,
        conn: u64,
    },
    /// Answered by one `Page`.
    Fetch {
        feed: FeedId,
        from: TurnNumber,
        urgency: Urgency,
    },
    /// Answered by `Snapshot` within about a second: the newest of a turn below `before`.
    FindSnapshot {
        feed: FeedId,
        before: TurnNumber,
    },
    /// Answered by one `SnapshotPart`.
    FetchSnapshot {
        feed: FeedId,
        turn: TurnNumber,
        offset: u32,
    },
    /// Answered by `Pong`.
    Ping,
    /// About a feed that is open at another host. A replica of the room that is not recovering
    /// sends `Relayed` turns from `from` on, for [`RELAY_LEASE`], if those so far are in memory
    /// and come to no more than the largest turn. Any other host says nothing.
    Relay {
        feed: FeedId,
        room: MatchId,
        from: TurnNumber,
    },
    /// Answered by `Disbanded` if that is so, and otherwise not at all.
    CheckGroup {
        group: GroupId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToEdge<'a> {
    /// A saved turn. Those of one feed are consecutive.
    Turn {
        feed: FeedId,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// This host leads the group and is ready for feeds. The highest term wins. Sent for every
    /// group that it leads when an upstream connection opens, and for each that it comes to lead.
    Leads {
        group: GroupId,
        term: u64,
    },
    /// The room has `head` saved turns, and `Turn`s follow from number `from`.
    Opened {
        feed: FeedId,
        spec: MatchSpec,
        head: TurnNumber,
        from: TurnNumber,
        ended: bool,
    },
    Closed {
        feed: FeedId,
        why: Closure,
    },
    Attached {
        feed: FeedId,
        seat: Seat,
        conn: u64,
        epoch: Epoch,
        first_seq: InputSeq,
        /// The seat has had an input with the highest number, so not even `first_seq` can land.
        out_of_numbers: bool,
    },
    Displaced {
        feed: FeedId,
        seat: Seat,
        conn: u64,
    },
    /// Framed turns from number `from`, about 64 KiB of them. Empty means: ask again shortly.
    Page {
        feed: FeedId,
        from: TurnNumber,
        #[serde(with = "serde_bytes")]
        turns: &'a [u8],
    },
    /// `None`: start from the seed.
    Snapshot {
        feed: FeedId,
        before: TurnNumber,
        header: Option<SnapshotHeader>,
    },
    /// Empty if the host no longer has that snapshot.
    SnapshotPart {
        feed: FeedId,
        turn: TurnNumber,
        offset: u32,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    UploadWanted {
        feed: FeedId,
        seat: Seat,
        turn: TurnNumber,
    },
    /// `connected`: whether the host hears from other hosts. A cut-off host is no use to an edge.
    Pong {
        connected: bool,
    },
    /// A saved turn, the same bytes as its `Turn`. Either may come first.
    Relayed {
        feed: FeedId,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The group is gone for good, and all its matches with it.
    Disbanded {
        group: GroupId,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closure {
    /// Wait for the group's next `Leads`.
    NotLeader { hint: Option<NodeId> },
    /// The leader knows no such room: it never was, or it has gone to the archive.
    NoSuchMatch,
    /// The room has all the feeds that it may have.
    Overloaded,
}
