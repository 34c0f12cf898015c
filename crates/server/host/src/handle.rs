//! The handle through which the rest of the process uses a running host.

use crate::jobs::Scrubbed;
use crate::mailbox::{Caller, Download, Mailbox, Message};
use crate::stats::Board;
use ironfield_core_host::StoppedGroups;
use ironfield_core_host::{Call, GroupSize, Recording, Refusal, Reply, Stats};
use ironfield_protocol::NodeId;
use ironfield_server_net::LocalHost;
use ironfield_server_storage::Blob;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::Duration;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

/// The most calls that may await an answer. The largest call is a 128 KiB part of a recorded log,
/// so they take 256 MiB at worst.
const CALLS_MAX: usize = 2048;

/// The most replays that may wait to be put together. They are built one at a time, and take little
/// memory until then.
const DOWNLOADS_MAX: usize = 256;

/// A handle to a running host. The host runs until [`stop`](Handle::stop), even if every handle is
/// dropped.
#[derive(Clone)]
pub struct Handle {
    mailbox: Mailbox,
    board: Board,
    scrubbed: Scrubbed,
    /// How the edge threads of this process reach the host.
    pub local_host: LocalHost,
    calls: Arc<Semaphore>,
    downloads: Arc<Semaphore>,
    thread: Arc<Mutex<Option<JoinHandle<()>>>>,
}

type Answer<T> = oneshot::Receiver<Result<T, Refusal>>;

impl Handle {
    pub(crate) fn new(
        mailbox: Mailbox,
        board: Board,
        scrubbed: Scrubbed,
        local_host: LocalHost,
        thread: Option<JoinHandle<()>>,
    ) -> Handle {
        Handle {
            mailbox,
            board,
            scrubbed,
            local_host,
            calls: Arc::new(Semaphore::new(CALLS_MAX)),
            downloads: Arc::new(Semaphore::new(DOWNLOADS_MAX)),
            thread: Arc::new(Mutex::new(thread)),
        }
    }

    /// Posts a message that expects an answer, if one of `slots` is free. Otherwise the answer's
    /// channel closes at once, as it does when the host has stopped.
    fn ask<T>(
        &self,
        slots: &Arc<Semaphore>,
        share: impl Send + 'static,
        message: impl FnOnce(Caller<T>) -> Message,
    ) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        if let Ok(slot) = slots.clone().try_acquire_owned() {
            self.mailbox.post(message(Caller { reply, _slot: Box::new((slot, share)) }));
        }
        answer
    }

    /// Makes a call on the host. It fails with `Unavailable` if too many calls are waiting, or if
    /// the host has stopped.
    pub async fn call(&self, call: Call) -> Result<Reply, Refusal> {
        self.call_holding(call, ()).await
    }

    /// The same, and keeps `share` until the host is done with the call, even if its caller has gone.
    pub async fn call_holding(
        &self,
        call: Call,
        share: impl Send + 'static,
    ) -> Result<Reply, Refusal> {
        let answer = self.ask(&self.calls, share, |caller| Message::Call(call, caller));
        answer.await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Builds the replay file of a recording that this host gave out. The file is never incomplete:
    /// while one of its segments is being repaired, the answer is `Unavailable`.
    pub async fn replay(&self, recording: Recording) -> Result<Blob, Refusal> {
        let message = |caller| Message::Download(Box::new(Download { recording, caller }));
        self.ask(&self.downloads, (), message).await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// Tells the host its store's mark, or that the store is doubted.
    pub fn note_store_mark(&self, mark: Option<u64>) {
        self.mailbox.post(Message::StoreMark(mark));
    }

    /// The host's statistics, at most a few tenths of a second old.
    pub fn stats(&self) -> Stats {
        self.board.latest()
    }

    /// The size of each group that the host holds, about a second old at most.
    pub fn group_sizes(&self) -> Vec<GroupSize> {
        self.board.group_sizes()
    }

    /// The hosts that an operator has given up, as of the same time as [`stats`](Self::stats).
    pub fn given_up(&self) -> Vec<NodeId> {
        self.board.given_up()
    }

    /// The groups that have been sealed or given up, as of that time too.
    pub fn stopped_groups(&self) -> StoppedGroups {
        self.board.stopped_groups()
    }

    /// The hosts of the cell's register that are neither lost nor removed, as of that time too. It is
    /// `None` for a moment after the start.
    pub fn recorded_hosts(&self) -> Option<Vec<NodeId>> {
        self.board.recorded_hosts()
    }

    /// The processor time that the replica thread has used, other than for listings, searches and other surveys.
    pub fn processor_time(&self) -> std::time::Duration {
        self.board.processor_time()
    }

    /// The time by which writes of the log have been slow, including one that has not returned.
    pub fn disk_stalled(&self) -> std::time::Duration {
        self.board.disk_stalls.total()
    }

    /// Whether every segment on the disk has been read and checked since the host started. The core
    /// hears of the damaged ones before it answers any call made after this returned true.
    pub fn has_scrubbed(&self) -> bool {
        self.scrubbed.get()
    }

    /// Hands over every group that this host leads, and returns whether that was done within
    /// `limit`.
    pub async fn drain(&self, limit: Duration) -> bool {
        let until = Instant::now() + limit;
        self.ask(&self.calls, (), |caller| Message::Call(Call::Drain(true), caller));
        while Instant::now() < until {
            // This is long enough for the statistics to be newer than the call, and for edges to
            // hear who leads now.
            tokio::time::sleep(Duration::from_millis(250)).await;
            if self.stats().groups_led == 0 {
                return true;
            }
        }
        false
    }

    /// Closes the peer connections, finishes the writes under way and unlocks the data directory.
    /// It blocks.
    pub fn stop(&self) {
        self.mailbox.post(Message::Stop);
        if let Some(thread) = self.thread.lock().expect("no holder panics").take() {
            thread.join().expect("the replica thread does not panic");
        }
    }
}
