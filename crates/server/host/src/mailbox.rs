//! How other threads reach the replica thread.
//!
//! The channel has no bound of its own, since a finished write must never wait to be told. Each
//! sender has one: a letter answers a job or a sync, or is one of a limited number of calls.

use crossbeam_channel::{Receiver, Sender};
use ironfield_core_host::{BatchNumber, Call, Done, Recording, Refusal, Reply, SegmentId};
use ironfield_protocol::format::Unreadable;
use ironfield_server_storage::Blob;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

pub enum Letter {
    Logged(BatchNumber),
    /// That trouble has begun (`true`) or ended.
    Disk(Trouble, bool),
    Damaged(SegmentId),
    /// The host must stop.
    Unreadable(Unreadable),
    Done(Done),
    Call(Call, Caller),
    Download(Box<Download>),
    Stop,
}

/// Why a disk counts as failing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trouble {
    Log,
    Segments,
    NearlyFull,
}

pub struct Download {
    pub recording: Recording,
    pub caller: Caller<Blob>,
}

pub struct Caller<T = Reply> {
    pub reply: oneshot::Sender<Result<T, Refusal>>,
    pub _slot: OwnedSemaphorePermit,
}

#[derive(Clone)]
pub struct Mailbox {
    letters: Sender<Letter>,
    waker: Arc<mio::Waker>,
}

impl Mailbox {
    pub fn new(waker: Arc<mio::Waker>) -> (Mailbox, Receiver<Letter>) {
        let (letters, inbox) = crossbeam_channel::unbounded();
        (Mailbox { letters, waker }, inbox)
    }

    /// Once the replica thread has stopped, letters are dropped.
    pub fn post(&self, letter: Letter) {
        if self.letters.send(letter).is_ok() {
            // Should this fail, the thread's own timer wakes it soon.
            let _ = self.waker.wake();
        }
    }
}

/// Tells the replica thread when one kind of trouble begins and ends, and not in between.
pub struct Alarm {
    trouble: Trouble,
    raised: bool,
    mailbox: Mailbox,
}

impl Alarm {
    pub fn new(trouble: Trouble, mailbox: Mailbox) -> Alarm {
        Alarm { trouble, raised: false, mailbox }
    }

    pub fn raise(&mut self, why: impl std::fmt::Display) {
        if !std::mem::replace(&mut self.raised, true) {
            tracing::error!(trouble = ?self.trouble, %why, "the disk is failing");
            self.mailbox.post(Letter::Disk(self.trouble, true));
        }
    }

    pub fn clear(&mut self) {
        if std::mem::take(&mut self.raised) {
            tracing::info!(trouble = ?self.trouble, "the disk works again");
            self.mailbox.post(Letter::Disk(self.trouble, false));
        }
    }
}

#[cfg(test)]
pub fn for_test() -> (Mailbox, Receiver<Letter>) {
    let poll = mio::Poll::new().unwrap();
    Mailbox::new(Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap()))
}
