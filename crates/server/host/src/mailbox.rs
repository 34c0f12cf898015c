//! How other threads reach the replica thread.
//!
//! The channel is unbounded, because the report of a finished write must never wait. It still
//! cannot grow without limit: each message answers a job or a sync, or is one of a limited number
//! of calls.

use crossbeam_channel::{Receiver, Sender};
use ironfield_core_host::{BatchNumber, Call, Done, Recording, Refusal, Reply, SegmentId};
use ironfield_protocol::format::Unreadable;
use ironfield_server_storage::Blob;
use std::sync::Arc;
use tokio::sync::oneshot;

/// A message from another thread to the replica thread.
pub enum Message {
    Logged(BatchNumber),
    /// This kind of disk error has begun (`true`) or ended.
    Disk(DiskError, bool),
    Damaged(SegmentId),
    /// A thread has met data that this build cannot read, so the host must stop.
    Unreadable(Unreadable),
    Done(Done),
    StoreMark(Option<u64>),
    Call(Call, Caller),
    Download(Box<Download>),
    Stop,
}

/// Why a disk counts as failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskError {
    Log,
    Segments,
    /// A read or write of a segment has not returned.
    Hung,
    NearlyFull,
    /// What room is left is needed in order to free more.
    OutOfRoom,
}

/// A request to build a replay file.
pub struct Download {
    pub recording: Recording,
    pub caller: Caller<Blob>,
}

/// Where the answer to a call goes. It holds one of the limited slots for calls until it is
/// dropped.
pub struct Caller<T = Reply> {
    pub reply: oneshot::Sender<Result<T, Refusal>>,
    pub _slot: Box<dyn Send>,
}

/// The sending end of the replica thread's channel.
#[derive(Clone)]
pub struct Mailbox {
    messages: Sender<Message>,
    waker: Arc<mio::Waker>,
}

impl Mailbox {
    pub fn new(waker: Arc<mio::Waker>) -> (Mailbox, Receiver<Message>) {
        let (messages, inbox) = crossbeam_channel::unbounded();
        (Mailbox { messages, waker }, inbox)
    }

    /// Sends a message and wakes the replica thread. Once that thread has stopped, messages are
    /// dropped.
    pub fn post(&self, message: Message) {
        if self.messages.send(message).is_ok() {
            // Should this fail, the thread's own timer wakes it soon.
            let _ = self.waker.wake();
        }
    }
}

/// Tells the replica thread when one kind of disk error begins and when it ends, but not each time
/// that it recurs.
pub struct Alarm {
    error: DiskError,
    raised: bool,
    mailbox: Mailbox,
}

impl Alarm {
    pub fn new(error: DiskError, mailbox: Mailbox) -> Alarm {
        let alarm = Alarm { error, raised: false, mailbox };
        alarm.count(0.0);
        alarm
    }

    fn count(&self, change: f64) {
        // A disk that is only nearly full delays no turn.
        if self.error != DiskError::NearlyFull {
            metrics::gauge!("ironfield_disk_failing").increment(change);
        }
    }

    pub fn raise(&mut self, why: impl std::fmt::Display) {
        if !std::mem::replace(&mut self.raised, true) {
            tracing::error!(error = ?self.error, %why, "the disk is failing");
            self.mailbox.post(Message::Disk(self.error, true));
            self.count(1.0);
        }
    }

    pub fn clear(&mut self) {
        if std::mem::take(&mut self.raised) {
            tracing::info!(error = ?self.error, "the disk works again");
            self.mailbox.post(Message::Disk(self.error, false));
            self.count(-1.0);
        }
    }
}

#[cfg(test)]
pub fn for_test() -> (Mailbox, Receiver<Message>) {
    let poll = mio::Poll::new().unwrap();
    Mailbox::new(Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap()))
}
