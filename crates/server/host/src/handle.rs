//! What the rest of the process holds of a running host.

use crate::jobs::Scrubbed;
use crate::mailbox::{Caller, Download, Mailbox, Message};
use crate::stats::Board;
use ironfield_core_host::{Call, Recording, Refusal, Reply, Stats};
use ironfield_server_storage::Blob;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};
use tokio::sync::{Semaphore, oneshot};

/// Calls awaiting an answer. The largest is a 128 KiB part of a recorded log: 256 MiB at worst.
const CALLS_MAX: usize = 2048;

/// Replays waiting to be put together. They are small until their turn comes, one at a time.
const DOWNLOADS_MAX: usize = 256;

/// The host runs until [`stop`](Handle::stop), whether or not a handle is left.
#[derive(Clone)]
pub struct Handle {
    mailbox: Mailbox,
    board: Board,
    scrubbed: Scrubbed,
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
        thread: JoinHandle<()>,
    ) -> Handle {
        Handle {
            mailbox,
            board,
            scrubbed,
            calls: Arc::new(Semaphore::new(CALLS_MAX)),
            downloads: Arc::new(Semaphore::new(DOWNLOADS_MAX)),
            thread: Arc::new(Mutex::new(Some(thread))),
        }
    }

    /// With no slot free the answer is dropped unsent, as it is when the host has stopped.
    fn ask<T>(
        &self,
        slots: &Arc<Semaphore>,
        message: impl FnOnce(Caller<T>) -> Message,
    ) -> Answer<T> {
        let (reply, answer) = oneshot::channel();
        if let Ok(_slot) = slots.clone().try_acquire_owned() {
            self.mailbox.post(message(Caller { reply, _slot }));
        }
        answer
    }

    /// `Unavailable` if too many calls are waiting, or the host has stopped.
    pub async fn call(&self, call: Call) -> Result<Reply, Refusal> {
        let answer = self.ask(&self.calls, |caller| Message::Call(call, caller));
        answer.await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// The replay file of a recording that this host gave out. It is never short: while one of its
    /// segments is being repaired, the answer is `Unavailable`.
    pub async fn replay(&self, recording: Recording) -> Result<Blob, Refusal> {
        let message = |caller| Message::Download(Box::new(Download { recording, caller }));
        self.ask(&self.downloads, message).await.unwrap_or(Err(Refusal::Unavailable))
    }

    /// At most a few tenths of a second old.
    pub fn stats(&self) -> Stats {
        self.board.latest()
    }

    /// Whether every segment on the disk has been read and checked since the host started. The core
    /// hears of the damaged ones before it answers any call made after this returned true.
    pub fn has_scrubbed(&self) -> bool {
        self.scrubbed.get()
    }

    /// Hands every leadership over, and says whether that was done within `limit`. It blocks.
    pub fn drain(&self, limit: Duration) -> bool {
        let until = Instant::now() + limit;
        self.ask(&self.calls, |caller| Message::Call(Call::Drain(true), caller));
        while Instant::now() < until {
            // Long enough for figures from after the call, and for edges to hear who leads now.
            std::thread::sleep(Duration::from_millis(250));
            if self.stats().groups_led == 0 {
                return true;
            }
        }
        false
    }

    /// Closes the peer connections, finishes the writes under way and unlocks the data directory. It blocks.
    pub fn stop(&self) {
        self.mailbox.post(Message::Stop);
        if let Some(thread) = self.thread.lock().expect("no holder panics").take() {
            thread.join().expect("the replica thread does not panic");
        }
    }
}
