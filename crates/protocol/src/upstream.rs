//! The messages between an edge and a host, over an *upstream connection*. Each frame holds one
//! message, in the newest [format](crate::format) that both ends speak.
//!
//! An edge opens one *feed* for each match that it has clients in, at that match's leader. A turn
//! therefore crosses the connection once, however many clients want it. A player's connection is
//! then *attached* to its seat through the feed.
//!
//! Feeds and attachments end when the connection closes, and when the leader's term ends. The edge
//! then opens them again, and resends in order what it has not seen saved. While the connection to
//! the leader is stalled, the edge may ask a follower to *relay* the feed's turns.

use crate::beat::Beats;
use crate::client::{Action, SnapshotHeader, Stall};
use crate::format::{Needs, OptionalSince};
use crate::line::Sample;
use crate::{
    GroupId, InputSeq, Link, MatchId, MatchSpec, NodeId, PackedDigest, PassGeneration, Seat,
    SeatSet, TurnNumber,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A group's leader that has had nothing to append for this long sends a Raft heartbeat. It is just
/// over a period at the usual rate, so a busy group needs none. The timeouts that hosts and edges
/// keep for one group are multiples of it.
pub const GROUP_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(120);

/// A replica of a sealed group announces itself as a leader does, with this term plus the entries that it has
/// applied. No leader's term is as high.
pub const SEALED_TERM: u64 = 1 << 63;

/// A follower stands for election at the latest after this much silence from its group's leader,
/// which is three missed heartbeats. If the leader's whole host is silent, it stands much sooner.
pub const ELECTION_TIMEOUT: Duration =
    GROUP_HEARTBEAT_INTERVAL.saturating_mul(3).saturating_add(Duration::from_millis(10));

/// An edge that has players sends each host of its cell a [`ToHost::Heartbeat`] this often, and any
/// other that leads one of their matches.
pub const EDGE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(25);

/// How long a host goes on relaying after it was last asked to.
pub const RELAY_LEASE: Duration = Duration::from_millis(1500);

/// The id of a feed. The edge chooses it, and never uses it twice on one connection, so a late
/// answer cannot be taken for another match's. Its ids rise across all of its connections, so a
/// host can tell which of a player's two feeds is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FeedId(pub u64);

/// A fencing token for a seat. It orders the seat's connections across leaders, and the connection
/// with the highest epoch holds the seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Epoch {
    /// The Raft term of the leader that issued it.
    pub term: u64,
    /// A number that rises with each epoch that this leader issues.
    pub count: u64,
}

/// Who is waiting for a feed or for old turns. A host serves players before spectators.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Urgency {
    Player,
    Spectator,
}

/// A snapshot that has won its vote, and whose bytes the leader has checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredSnapshot {
    /// What a client is told about it.
    pub header: SnapshotHeader,
    /// The name of its bytes, by which an edge fetches, checks and caches them.
    pub name: PackedDigest,
    /// The seats that disputed it in the match's parent, and must not be sent it. Otherwise a majority that forged it
    /// would have every player of the fork agree with it.
    #[serde(default, with = "OptionalSince::<2>")]
    pub dissenters: SeatSet,
}

impl StoredSnapshot {
    /// A snapshot that any client may be sent.
    pub fn new(header: SnapshotHeader, name: PackedDigest) -> StoredSnapshot {
        StoredSnapshot { header, name, dissenters: SeatSet::EMPTY }
    }
}

/// A snapshot that has lost its backing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Withdrawal {
    /// The snapshot's turn.
    pub turn: TurnNumber,
    /// The seats that still back it. It is their own state, so their players need not start again.
    pub backers: SeatSet,
}

/// A message from an edge to a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToHost<'a> {
    /// A player's action. It is ignored unless this feed holds the seat.
    Act {
        feed: FeedId,
        seat: Seat,
        #[serde(borrow)]
        action: Action<'a>,
    },
    /// Opens a feed, and is answered by `Opened` or `Closed`. Live turns follow: from turn `from`
    /// if the host has that turn in memory, and otherwise from the newest. With no `from`, the last
    /// few come first. If the room already has the most feeds that it may, one that a player waits
    /// for replaces one that only spectators use.
    Open { feed: FeedId, match_id: MatchId, from: Option<TurnNumber>, urgency: Urgency },
    /// Closes a feed, and detaches its seats.
    Close { feed: FeedId },
    /// Gives a seat to a connection, and is answered by `Attached` or `Displaced`. It may follow
    /// `Open` at once. `conn` is the edge's id for the connection. `epoch` is `None` unless an
    /// earlier leader gave the connection one.
    /// If the ticket's `generation` is revoked there is no answer but the feed's `Revoked`.
    Attach {
        feed: FeedId,
        seat: Seat,
        conn: u64,
        epoch: Option<Epoch>,
        generation: PassGeneration,
        /// The turn that the player needs next, unless it starts from a snapshot. Only a held room heeds it.
        #[serde(default, with = "OptionalSince::<2>")]
        next_turn: Option<TurnNumber>,
        /// The link of the turn before that, if the edge knows it.
        #[serde(default, with = "OptionalSince::<2>")]
        link: Option<Link>,
        /// The player's login, if it has named one. If a later one is known, the answer is `Superseded`.
        #[serde(default, with = "OptionalSince::<2>")]
        login: Option<InputSeq>,
    },
    /// Says that a seat's connection has closed.
    Detach {
        feed: FeedId,
        seat: Seat,
        conn: u64,
        /// For how long the player had been silent by then, if it had missed a ping.
        #[serde(default, with = "OptionalSince::<2>")]
        silent_ms: u32,
    },
    /// Asks for old turns, and is answered by one `Page`.
    Fetch { feed: FeedId, from: TurnNumber, urgency: Urgency },
    /// Asks for the newest snapshot of a turn below `before`, and is answered by `Snapshot` or
    /// `StillFinding` within about a second.
    FindSnapshot { feed: FeedId, before: TurnNumber },
    /// Asks for some of a snapshot's bytes, and is answered by one `SnapshotPart`.
    FetchSnapshot { feed: FeedId, name: PackedDigest, offset: u32 },
    /// Checks that the host is alive, and is answered by `Pong`.
    Ping,
    /// Asks a follower for the turns of a feed that is open at another host. A replica that is not
    /// recovering sends `Relayed` turns, from turn `from`, for [`RELAY_LEASE`]. It does so only if
    /// the turns so far are in memory and together no longer than the largest turn. Any other host
    /// does not answer, and nor does one whose room is held, or whose latest `hold` is not the feed's.
    Relay {
        feed: FeedId,
        match_id: MatchId,
        from: TurnNumber,
        #[serde(rename = "era")]
        hold: u64,
    },
    /// Asks whether a group has been disbanded. It is answered by `Disbanded` if so, and otherwise
    /// not at all.
    CheckGroup { group: GroupId },
    /// A copy of an input or a hash report from a standby, whose feed does not hold the seat. An
    /// input is ignored unless it is the very next one that the room expects of that seat.
    Forward {
        /// The feed of the player's room.
        feed: FeedId,
        /// The player's seat.
        seat: Seat,
        /// The generation of the standby's ticket. If that is revoked, the copy is ignored.
        generation: PassGeneration,
        /// The input or the report.
        #[serde(borrow)]
        action: Action<'a>,
    },
    /// What a player says that the match's outcome was. It is ignored unless this feed holds the
    /// seat.
    Outcome {
        feed: FeedId,
        seat: Seat,
        #[serde(with = "serde_bytes")]
        outcome: &'a [u8],
        /// Whether the player has yet to send some of the inputs that came before it.
        is_early: bool,
        /// How many turns the player says that its game had played.
        #[serde(default, with = "OptionalSince::<2>")]
        played: Option<TurnNumber>,
    },
    /// This edge has players. If all the heartbeats of its node stop, a host of its cell says `Suspects`.
    Heartbeat,
    /// Asks whether the feed has missed a withdrawal of a snapshot, and is answered by `Confirmed`.
    Confirm { feed: FeedId },
    /// Some of this edge's recent pings were answered late. It goes with each ping for as long as that
    /// is so, and is answered by `Paths`.
    Late,
    /// How many turns of the match this edge has been told are saved. It follows the `Open` of a feed
    /// that has been open before, and only a held room heeds it.
    Had { feed: FeedId, turns: TurnNumber },
    /// The login that a player has named since its `Attach`. It is ignored unless this feed holds the seat.
    Login { feed: FeedId, seat: Seat, login: InputSeq },
    /// A `Leave` that was decided on after this many turns. It may be answered by `LeaveRefused`.
    DatedLeave { feed: FeedId, seat: Seat, played: TurnNumber },
    /// A client of this feed is reading too slowly to keep up. It may go on playing what it has read for minutes
    /// after its connection has ended, and come back for the rest. This is repeated while its socket stays full.
    SlowReader { feed: FeedId },
    /// The link of a player's last turn, if the network has parted it from the `Hello`. Only a held room heeds it.
    LateLink { feed: FeedId, seat: Seat, next_turn: TurnNumber, link: Link },
    /// A player's signal. It is ignored unless this feed holds the seat.
    Signal {
        feed: FeedId,
        seat: Seat,
        to: SeatSet,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// A player's answer to `PartsWanted`. It is ignored unless this feed holds the seat.
    Parts {
        feed: FeedId,
        seat: Seat,
        turn: TurnNumber,
        hash: crate::StateHash,
        #[serde(with = "serde_bytes")]
        parts: &'a [u8],
    },
    /// How a player's line has done. It is ignored unless this feed holds the seat. If it `wants_pings`, the answer is `Pings`.
    Sample { feed: FeedId, seat: Seat, sample: Sample, wants_pings: bool },
    /// A player has stalled, and the edge may have let that turn leave late. It is ignored unless this feed holds the seat.
    Stall { feed: FeedId, seat: Seat, stall: Stall, left_late: bool },
    /// The first turn that the seat's player was sent does not follow from its link. It is ignored unless this feed holds the seat.
    OtherHistory { feed: FeedId, seat: Seat },
    /// The edge has waited so long for this turn that its players stall, or is sending them away before it.
    Overdue { feed: FeedId, turn: TurnNumber },
    /// A player's game says that it has been this many turns behind. It is ignored unless this feed holds the seat.
    Lag { needs: Needs<4>, feed: FeedId, seat: Seat, turns: u16 },
    /// How promptly this edge's thread runs. It goes to the hosts of its own cell, with each ping.
    /// `player_turns` counts the turns that it has ever written to players, but for those who were catching up.
    Beats { needs: Needs<4>, beats: Beats, player_turns: u64 },
}

/// A message from a host to an edge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToEdge<'a> {
    /// A saved turn. The turns of one feed are consecutive.
    Turn {
        feed: FeedId,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// This host leads the group and is ready for feeds. If two hosts say so, the higher term wins.
    /// A host sends this for every group that it leads when a connection opens, and for each that
    /// it comes to lead later.
    Leads { group: GroupId, term: u64 },
    /// The feed is open. The match has `head` saved turns, and `Turn`s follow from number `from`.
    /// It comes again when a hold on the match ends. `hold` is the random id of the group's latest
    /// hold, and turns from before another one may have been lost.
    Opened {
        feed: FeedId,
        spec: MatchSpec,
        head: TurnNumber,
        from: TurnNumber,
        ended: bool,
        #[serde(rename = "era")]
        hold: u64,
        /// If turns are closing, in how many milliseconds turn `head` is due.
        due_in_ms: Option<u16>,
    },
    /// The host has closed the feed, or refused to open it.
    Closed { feed: FeedId, why: FeedCloseReason },
    /// The connection now holds the seat.
    Attached { feed: FeedId, seat: Seat, conn: u64, epoch: Epoch, first_seq: InputSeq },
    /// The connection does not hold the seat, because a newer one does.
    Displaced { feed: FeedId, seat: Seat, conn: u64 },
    /// About 64 KiB of framed turns, from number `from`. If it is empty, the edge should ask again
    /// shortly.
    Page {
        feed: FeedId,
        from: TurnNumber,
        #[serde(with = "serde_bytes")]
        turns: &'a [u8],
    },
    /// The answer to a `Fetch` of turns that are on no disk.
    TurnsLost { feed: FeedId, from: TurnNumber },
    /// The answer to `FindSnapshot`. With no snapshot, the client starts from the seed.
    Snapshot {
        feed: FeedId,
        before: TurnNumber,
        snapshot: Option<StoredSnapshot>,
        /// It is always set. An edge of format 3 then sends the snapshot only to clients that can be told of a
        /// withdrawal, as later edges do in any case.
        #[serde(default, with = "OptionalSince::<2>")]
        is_ranked: bool,
    },
    /// A snapshot has lost its backing, for good. A feed is told when that happens,
    /// or else just after its `Opened`, before any turn. A follower that relays turns tells of it too.
    SnapshotWithdrawn { feed: FeedId, withdrawal: Withdrawal },
    /// Some of a snapshot's bytes. It is empty if the host no longer has that snapshot.
    SnapshotPart {
        feed: FeedId,
        name: PackedDigest,
        offset: u32,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// Asks the seat's player to upload a snapshot.
    UploadWanted { feed: FeedId, seat: Seat, turn: TurnNumber },
    /// The answer to `Ping`. `connected` says whether the host hears from other hosts, since a host
    /// that is cut off is of no use to an edge.
    Pong { connected: bool },
    /// A saved turn from a follower. It has the same bytes as the leader's `Turn`, and either may
    /// come first.
    Relayed {
        feed: FeedId,
        #[serde(with = "serde_bytes")]
        bytes: &'a [u8],
    },
    /// The group is gone for good, and all its matches with it.
    Disbanded { group: GroupId },
    /// The seat's passes of generations below this one are revoked, and that is saved. A feed is
    /// told when it happens, or else just after its `Opened`, before any turn. A follower that
    /// relays the feed tells it too, ahead of the turns that were saved later.
    Revoked { feed: FeedId, seat: Seat, below: PassGeneration },
    /// The edges of that node have gone silent, so their players are probably missing turns.
    Suspects { node: NodeId },
    /// The answer to `Confirm`. The host has saved an entry since that came, so it was still the
    /// leader, and the feed has been told of every withdrawal until then.
    Confirmed { feed: FeedId },
    /// The first `reports` reports and vouches since this connection's `Attach` are saved. So is the
    /// seat's `Leave` if there is a `departure`, which is a turn after all of its inputs.
    Receipt { feed: FeedId, seat: Seat, conn: u64, reports: u64, departure: Option<TurnNumber> },
    /// The answer to `Late`: the nodes of the host's cell whose edges ping it and do not say `Late`,
    /// and those whose edges do.
    Paths { prompt: Vec<NodeId>, late: Vec<NodeId> },
    /// The match is cut off with this many `turns`, for good. It follows an `Opened` and its turns.
    /// If the hosts have lost even its creation, it comes in place of `Opened`, and closes the feed.
    CutOff { feed: FeedId, turns: TurnNumber },
    /// The connection does not get the seat, because a game that was started later has had it.
    Superseded { feed: FeedId, seat: Seat, conn: u64 },
    /// The connection's `DatedLeave` is void, because the seat's rivals have come back since its date.
    LeaveRefused { feed: FeedId, seat: Seat, conn: u64 },
    /// A signal for these seats, each with the connection that holds it.
    Signal {
        feed: FeedId,
        from: Seat,
        to: Vec<(Seat, u64)>,
        #[serde(with = "serde_bytes")]
        payload: &'a [u8],
    },
    /// Only clients of version 2 can read the match's turns. It is told as `Revoked` is, so it comes ahead of any such turn.
    NeedsVersion2 { feed: FeedId },
    /// The snapshot that a `FindSnapshot` asked for is on its way to the leader. This is repeated until `Snapshot`.
    StillFinding { feed: FeedId, before: TurnNumber },
    /// Asks the seat's player for the parts of its state after this turn, if its game reports any.
    PartsWanted { feed: FeedId, seat: Seat, turn: TurnNumber },
    /// A framed `Pings` for the seat's player.
    Pings {
        feed: FeedId,
        seat: Seat,
        #[serde(with = "serde_bytes")]
        pings: &'a [u8],
    },
    /// This connection's player has had turns that the match has lost, and must be sent away.
    OtherHistory { feed: FeedId, seat: Seat, conn: u64 },
    /// The match's group is sealed, and it is cut off with this many `turns`. The orders that revoked some of its passes
    /// may be lost, so no client is welcomed. This comes just before `Opened`.
    Sealed { needs: Needs<4>, feed: FeedId, turns: TurnNumber },
    /// Most hosts find these nodes slow, and this edge's own is among them if `is_own`. It is repeated with each `Pong`.
    Shunned { needs: Needs<4>, nodes: Vec<NodeId>, is_own: bool },
    /// The edge has more than its share. It should send each of these nodes players that get so many turns a second.
    Rehome { needs: Needs<4>, shares: Vec<(NodeId, u32)> },
}

/// Why a host closed a feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FeedCloseReason {
    /// The host does not lead the match's group. The edge should wait for the group's next `Leads`.
    NotLeader { hint: Option<NodeId> },
    /// The leader knows no such match: it never existed, or has gone to the archive.
    NoSuchMatch,
    /// The room already has the most feeds that it may.
    Overloaded,
}
