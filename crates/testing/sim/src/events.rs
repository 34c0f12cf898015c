//! What can fall due for a process, a matchmaker or an official.

use crate::disk::Hang;
use bytes::Bytes;
use ironfield_core_archive::{Content, Head, Name, WriteId};
use ironfield_core_host::{BatchNumber, Call, Job, Refusal, Reply};
use ironfield_protocol::{NodeId, Time};

/// Who is waiting for a reply.
#[derive(Clone, Copy)]
pub enum Caller {
    Matchmaker {
        room: usize,
        attempt: u32,
    },
    Official {
        room: usize,
        attempt: u32,
    },
    Operator {
        asked_at: Time,
    },
    /// A script's `init` in a cell whose keys are on no disk. It gives them up if it is carried out.
    InitAfterErasure,
}

/// Something that reaches a host from its disk, its other threads or the API.
pub enum HostEvent {
    Synced(BatchNumber),
    /// The oldest of the jobs that write segments has finished.
    Wrote,
    Finish(Job),
    ArchiveWrite(Write),
    Call(Caller, Call),
    DiskChanged,
    Scrub,
}

impl HostEvent {
    pub(crate) fn is_held_up_by(&self, hang: Hang) -> bool {
        match self {
            HostEvent::Wrote => true,
            HostEvent::Finish(Job::CheckSnapshot { .. } | Job::AskArchive { .. }) => false,
            HostEvent::Synced(_) | HostEvent::Finish(_) => hang == Hang::Everything,
            _ => false,
        }
    }
}

/// Something that a process has scheduled for itself.
pub enum ProcessEvent {
    Host(Box<HostEvent>),
    WakeHost,
    TickEdge,
    /// The edge has finished one iteration of its loop, and has more to do.
    WakeEdge,
    /// A timer of the edge's datagram transport is due.
    EdgeAlarm,
}

pub enum MatchmakerEvent {
    /// Make the next call, unless this attempt has been answered meanwhile.
    Call {
        attempt: u32,
    },
    /// This attempt's call has not been answered in time.
    Timeout {
        attempt: u32,
    },
    Reply {
        attempt: u32,
        reply: Box<Result<Reply, Refusal>>,
    },
}

pub enum OfficialEvent {
    /// Make the next call, unless this attempt has been answered meanwhile.
    Call {
        attempt: u32,
    },
    Reply {
        attempt: u32,
        reply: Box<Result<Reply, Refusal>>,
    },
}

/// One write to the archive, or to what another host knows of it.
pub enum Write {
    /// In the simulator, a replay is just the match's framed turns.
    Object {
        id: WriteId,
        name: Name,
        content: Content<Bytes>,
    },
    Head {
        host: NodeId,
        stream: u64,
        head: Head,
    },
}
