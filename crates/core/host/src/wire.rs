//! The messages between the hosts of a cell.

use crate::cell::ages::Age;
use crate::cell::contact::Probe;
use crate::cell::incarnation::Incarnation;
use crate::cell::moves::{LedGroup, Move};
use crate::cell::reach::Edges;
use crate::cell::register::Register;
use crate::cell::status::{Status, Support};
use crate::cell::untraced::Untraced;
use crate::group::idempotency::TiedKey;
use crate::ids::SegmentId;
use crate::raft::lineage::Lineage;
use crate::raft::log::{Entry, Image};
use crate::raft::members::Members;
use crate::raft::position::Position;
use crate::recovery::answer::Answer;
use crate::recovery::caveats::Caveats;
use crate::recovery::damage::Remains;
use crate::storage::doubt::Loss;
use crate::storage::late_reports_job::LateReportsJob;
use crate::timeline::data::Timeline;
use crate::timeline::note::Note;
use crate::timeline::recent::MinuteStep;
use ironfield_core_room::ScanResult;
use ironfield_protocol::beat::Beats;
use ironfield_protocol::format::{Format, FormatError, Needs, OptionalSince, Since};
use ironfield_protocol::{Digest, FoundingId, GroupId, MatchId, NodeId};
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The content of one frame from one host to another.
pub type PeerFrame<'a> = (Sender, PeerMessage<'a>);

/// Who a frame is from. The connection gives only the host's id, which a process of another cell or
/// an earlier incarnation may have too.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sender {
    pub founding: Option<FoundingId>,
    pub incarnation: Incarnation,
    /// How much that incarnation has saved.
    pub age: Age,
    /// Whether the sender's own edges have players and are alive. It stands for their heartbeat.
    #[serde(default, with = "OptionalSince::<2>")]
    pub vouches_for_its_edges: bool,
}

/// What one host says to another.
#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage<'a> {
    Group(GroupId, GroupMessage),
    Status(Status, Probe),
    /// The sender leads these groups, in these terms.
    Leads(Vec<(GroupId, u64)>),
    /// Asks for a segment's file. `term` is that of the asker's replica, for builds of format 1.
    WantSegment {
        id: SegmentId,
        term: u64,
    },
    Segment(SegmentId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The sender's copy of a segment, which is damaged too, though perhaps not in the same place.
    DamagedSegment(SegmentId, #[serde(with = "serde_bytes")] &'a [u8]),
    NoSegment(SegmentId, Lack),
    /// These groups have been disbanded.
    Tombstones(Vec<GroupId>),
    Formats(Support),
    /// Asks where a group is that the sender has never heard of.
    Locate {
        nonce: u64,
        group: GroupId,
    },
    Located {
        nonce: u64,
        location: Location,
    },
    /// The sender's copy of the register. It is sent every second, and whenever it changes.
    Register(Box<Register>),
    /// The sender is alive, and has had nothing else to say for a while.
    Heartbeat,
    /// The leader of this term cannot read a segment that `job` needs, and asks the receiver to run
    /// the job on its own copies. A receiver that cannot do so sends no answer.
    ScanReports {
        term: u64,
        job: LateReportsJob,
    },
    ReportsScanned {
        term: u64,
        room: MatchId,
        result: ScanResult,
    },
    /// The edges that reach the sender.
    Edges(Edges),
    /// The sender's disk has forgotten something, and the receiver may have had the only other copy.
    Forgot(Loss),
    Timelines(GroupId, TimelineMessage),
    /// Some keys of a sealed key group, for the leader of the present one.
    SealedKeys(Vec<TiedKey>),
    /// The key group has saved this many keys of a `SealedKeys`, of which this is the last.
    KeysInherited(usize, Digest),
    /// How promptly the sender's replica thread runs, and the nodes that it accuses of being slow.
    Beats {
        needs: Needs<4>,
        beats: Beats,
        accused: Vec<NodeId>,
    },
    /// The planner asks for `GroupsLed`.
    DescribeGroups {
        needs: Needs<4>,
        round: u64,
    },
    GroupsLed {
        needs: Needs<4>,
        round: u64,
        groups: Vec<LedGroup>,
    },
    /// The planner's orders.
    Moves(Needs<4>, BTreeMap<GroupId, Move>),
    /// The leader of this group is about to add the receiver as a learner, only to even out the load.
    MovingIn(Needs<4>, GroupId),
}

/// A message about the timelines of one group's matches.
#[derive(Debug, Serialize, Deserialize)]
pub enum TimelineMessage {
    /// The leader's notes since its last batch.
    Batch {
        number: u32,
        notes: Vec<(MatchId, Note)>,
    },
    /// The receiver leads, but has missed batches that the sender has had.
    Behind,
    /// Asks for a `Page`.
    Fetch {
        after: Option<MatchId>,
    },
    Page {
        after: Option<MatchId>,
        timelines: Vec<(MatchId, Timeline)>,
        is_last: bool,
    },
    /// All that the sender knows of the group's recent player-minutes.
    Minutes(Vec<MinuteStep>),
}

/// A message between two replicas of one group.
#[derive(Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    Raft(RaftMessage),
    /// A recovering replica asks what the receiver holds of this group.
    Query {
        nonce: u64,
    },
    /// The register comes with the answer, because the asker must not act without knowing which
    /// incarnations are superseded, and which accepted losses have been withdrawn.
    Holds {
        nonce: u64,
        answer: Box<Answer>,
        register: Box<Register>,
    },
    /// Asks for every piece of the log that the receiver has, because no intact log is long enough.
    Gather {
        nonce: u64,
    },
    Remains {
        nonce: u64,
        remains: Box<Remains>,
    },
    RequestLog {
        nonce: u64,
        /// The tablets that need not be sent.
        #[serde(default, with = "Since::<2>")]
        known_tablets: Vec<Digest>,
    },
    LogCopy {
        nonce: u64,
        image: Box<Image>,
    },
    /// The leader no longer has the entries that the receiver needs, so the receiver must copy its
    /// whole log.
    Behind {
        term: u64,
    },
    /// A replica that has no vote, and hears from no leader, asks whether it is still a member. Its log
    /// ends here.
    Stray(Position),
    /// The receiver is no member as of this committed entry.
    NotAMember {
        at: Position,
        lineage: Lineage,
    },
    /// This entry is committed. The receiver may have it, and no leader to tell it so.
    Committed(Position),
    /// The founder of a new group asks the receiver to join it, with these members.
    Invite(Members),
    /// Only builds of format 1 send this.
    Disputed,
}

/// The kinds of Raft message that we use. The others, such as forwarded proposals, cannot be sent
/// at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Append,
    Appended,
    Heartbeat,
    HeartbeatHeard,
    AskPreVote,
    PreVote,
    AskVote,
    Vote,
    TakeOver,
}

const KINDS: [(Kind, MessageType); 9] = [
    (Kind::Append, MessageType::MsgAppend),
    (Kind::Appended, MessageType::MsgAppendResponse),
    (Kind::Heartbeat, MessageType::MsgHeartbeat),
    (Kind::HeartbeatHeard, MessageType::MsgHeartbeatResponse),
    (Kind::AskPreVote, MessageType::MsgRequestPreVote),
    (Kind::PreVote, MessageType::MsgRequestPreVoteResponse),
    (Kind::AskVote, MessageType::MsgRequestVote),
    (Kind::Vote, MessageType::MsgRequestVoteResponse),
    (Kind::TakeOver, MessageType::MsgTimeoutNow),
];

/// How the `raft` crate marks the votes of a handover.
const HANDOVER: &[u8] = b"CampaignTransfer";

/// A message of the `raft` crate, in our own compact encoding.
#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: Kind,
    pub term: u64,
    pub at: Position,
    pub commit: Position,
    /// Set if the message is a refusal. It holds the index up to which the sender's log may match.
    pub reject: Option<u64>,
    pub handover: bool,
    pub entries: Vec<Entry>,
    /// The sender's caveats, in a vote or a request for one.
    #[serde(default, with = "Since::<2>")]
    pub caveats: Option<Box<Caveats>>,
}

impl RaftMessage {
    /// Converts a message of the `raft` crate, or returns `None` if it is of a kind that we do not
    /// use.
    pub fn from_raft(message: &Message) -> Option<RaftMessage> {
        Some(RaftMessage {
            kind: KINDS.iter().find(|(_, kind)| *kind == message.msg_type)?.0,
            term: message.term,
            at: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject: message.reject.then_some(message.reject_hint),
            handover: message.context == HANDOVER,
            entries: message.entries.iter().map(Entry::from_raft).collect(),
            caveats: None,
        })
    }

    pub fn to_raft(&self, from: NodeId, to: NodeId) -> Message {
        Message {
            msg_type: KINDS[self.kind as usize].1,
            from: from.0.into(),
            to: to.0.into(),
            term: self.term,
            log_term: self.at.term,
            index: self.at.index,
            commit_term: self.commit.term,
            commit: self.commit.index,
            reject: self.reject.is_some(),
            reject_hint: self.reject.unwrap_or(0),
            context: if self.handover { HANDOVER.into() } else { Default::default() },
            entries: self.entries.iter().map(Entry::to_raft).collect(),
            ..Default::default()
        }
    }

    /// Whether the sender takes the receiver for a member of the group.
    pub fn expects_a_member(&self) -> bool {
        matches!(self.kind, Kind::Append | Kind::Heartbeat | Kind::AskPreVote | Kind::AskVote)
    }
}

impl GroupMessage {
    /// Whether this message answers a request. Any host may send an answer, but only one that holds
    /// the group, or means to, sends the other messages.
    pub fn is_answer(&self) -> bool {
        matches!(
            self,
            GroupMessage::Holds { .. }
                | GroupMessage::LogCopy { .. }
                | GroupMessage::Remains { .. }
        )
    }
}

/// Reads what [`Format::tagged`] wrote, in whichever format of this build its tag names.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FormatError> {
    Format::REHEARSAL.read_tagged(bytes).map(|(_, value)| value)
}

/// One host's answer to [`PeerMessage::Locate`].
#[derive(Debug, Serialize, Deserialize)]
pub enum Location {
    /// That host leads the group, or at least holds a replica of it.
    At(NodeId),
    /// The sender knows nothing of the group. It lists the hosts that it does know, since the asker
    /// may have just started and not yet know them all.
    Unknown { hosts: Vec<NodeId>, may_have_held_it: bool, untraced: Untraced },
}

/// Why a host cannot send a segment.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Lack {
    /// The segment was deleted, because its rooms have all gone to the archive.
    Obsolete,
    /// The host may yet get the segment, or write it from its log.
    NotYet,
    Missing,
}
