//! What the hosts of a cell say to each other.

use crate::SegmentId;
use crate::cell::Status;
use crate::cell::contact::Probe;
use crate::cell::decisions::Decisions;
use crate::cell::formats::Support;
use crate::host::{Invitation, Location};
use crate::raft::log::{Entry, Image, Position};
use crate::raft::members::Members;
use crate::recovery::damage::Extent;
use crate::recovery::repair::Remains;
use crate::recovery::restart::{Incarnation, Receipt};
use crate::storage::segments::Lack;
use ironfield_protocol::format::{Format, FormatError};
use ironfield_protocol::{GroupId, NodeId};
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub enum PeerMessage<'a> {
    Group(GroupId, GroupMessage),
    Status(Status, Probe),
    /// The sender leads these groups, in these terms.
    Leads(Vec<(GroupId, u64)>),
    WantSegment(SegmentId),
    Segment(SegmentId, #[serde(with = "serde_bytes")] &'a [u8]),
    /// The sender's copy, which is damaged too, though perhaps not in the same place.
    DamagedSegment(SegmentId, #[serde(with = "serde_bytes")] &'a [u8]),
    NoSegment(SegmentId, Lack),
    /// These groups have been disbanded.
    Tombstones(Vec<GroupId>),
    Formats(Support),
    /// Where is this group? The sender has never heard of it.
    Locate {
        nonce: u64,
        group: GroupId,
    },
    Located {
        nonce: u64,
        location: Location,
    },
    Bulletin(Bulletin),
    /// You have taken up this incarnation from your disk, but I have heard of another since.
    Superseded(Incarnation),
    /// This run of the sender has stopped taking part, and asks for a receipt.
    Goodbye {
        run: u64,
    },
    Receipt {
        run: u64,
        receipt: Receipt,
    },
}

/// What each host tells the others every second, and whenever it changes.
#[derive(Debug, Serialize, Deserialize)]
pub struct Bulletin {
    pub incarnation: Incarnation,
    pub decisions: Decisions,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum GroupMessage {
    Raft(RaftMessage),
    /// What do you hold of this group? `member`: the asker believes that you should hold it.
    Query {
        nonce: u64,
        member: bool,
        incarnation: Incarnation,
    },
    Holds {
        nonce: u64,
        /// Of the intact part of the sender's log.
        holding: Option<Holding>,
        /// How far that log had come, if the sender's disk has lost some of it.
        damaged: Option<Extent>,
    },
    /// No intact log is long enough, so send every piece that you have.
    Gather {
        nonce: u64,
    },
    Remains {
        nonce: u64,
        remains: Box<Remains>,
    },
    RequestLog {
        nonce: u64,
    },
    LogCopy {
        nonce: u64,
        image: Box<Image>,
    },
    /// From the leader: the entries that you need are gone, so borrow my log.
    Behind {
        term: u64,
    },
    /// From a replica that has no vote and hears from no leader: am I still wanted?
    Stray,
    /// From the leader: as of `index` you are no member, and every member knows it.
    Dismiss {
        index: u64,
    },
    /// This entry is committed, and the sender is waiting for a segment that applying it would cut.
    Committed(Position),
    /// From the founder of a new group.
    Invite(Invitation),
}

/// One host's answer to a survey.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub term: u64,
    pub last: Position,
    pub members: Members,
    /// Its log has no change of members after this index.
    pub last_change: u64,
    /// Whether the answer counts towards a majority: its replica has forgotten nothing, and knows
    /// of no other incarnation of the asker.
    pub trusted: bool,
    /// What it gave for the asker's goodbye, unless another incarnation has asked since.
    pub receipt: Option<Receipt>,
}

/// The Raft messages that we use. The rest, such as forwarded proposals, cannot even be sent.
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

#[derive(Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: Kind,
    pub term: u64,
    pub at: Position,
    pub commit: Position,
    /// A refusal, with where the sender's log may match.
    pub reject: Option<u64>,
    pub handover: bool,
    pub entries: Vec<Entry>,
}

impl RaftMessage {
    pub fn from_raft(message: &Message) -> Option<RaftMessage> {
        Some(RaftMessage {
            kind: KINDS.iter().find(|(_, kind)| *kind == message.msg_type)?.0,
            term: message.term,
            at: Position { term: message.log_term, index: message.index },
            commit: Position { term: message.commit_term, index: message.commit },
            reject: message.reject.then_some(message.reject_hint),
            handover: message.context == HANDOVER,
            entries: message.entries.iter().map(Entry::from_raft).collect(),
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

    pub fn expects_a_member(&self) -> bool {
        matches!(self.kind, Kind::Append | Kind::Heartbeat | Kind::AskPreVote | Kind::AskVote)
    }
}

impl GroupMessage {
    /// Any host may send an answer. Only one that holds the group, or means to, sends the rest.
    pub fn is_answer(&self) -> bool {
        matches!(
            self,
            GroupMessage::Holds { .. }
                | GroupMessage::LogCopy { .. }
                | GroupMessage::Remains { .. }
        )
    }
}

/// `value` in the current format, after that format's tag.
pub fn encode<T: Serialize>(value: &T) -> Vec<u8> {
    Format::current().tagged(value)
}

/// Reads what [`encode`] wrote, in whichever format of this build its tag names.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, FormatError> {
    Format::REHEARSAL.read_tagged(bytes).map(|(_, value)| value)
}
