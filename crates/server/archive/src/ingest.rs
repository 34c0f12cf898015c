//! Drives the [`Archiver`] core: carries out its writes, and passes its verdicts on.

mod matches;

use crate::attachments::file_of;
use crate::cell::Cell;
use crate::custody::Custody;
use crate::envelope;
use crate::feed::Feed;
use crate::finder::Finder;
use crate::saves::SnapshotFile;
use crate::store::Store;
use crate::system::blocking;
use anyhow::{Context, Result, anyhow};
use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ironfield_core_archive::{Archiver, Attachment, Content, Effect, Ended, Name};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::api::Relative;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{MatchId, NodeId};
use ironfield_server_storage::Blob;
use std::collections::BTreeMap;
use std::sync::Arc;
use tokio::sync::{Mutex, mpsc, oneshot};

enum Request {
    Archive(Box<Ended<Blob>>),
    AnnounceDivergences(Vec<MatchStatus>),
    StoreOne(Name, Blob),
}

type Submission = (Request, oneshot::Sender<Result<()>>);

/// The queue of requests to the archiver. It needs no limit of its own, because each caller waits
/// for its result and the callers are limited.
struct Queue {
    sender: mpsc::Sender<Submission>,
    receiver: Mutex<mpsc::Receiver<Submission>>,
}

impl Default for Queue {
    fn default() -> Queue {
        let (sender, receiver) = mpsc::channel(1);
        Queue { sender, receiver: Mutex::new(receiver) }
    }
}

/// Stores new objects. Each call succeeds only once losing any one machine cannot lose them.
pub struct Ingest {
    store: Arc<Store>,
    custody: Arc<Custody>,
    finder: Finder,
    feed: Arc<Feed>,
    queue: Queue,
}

impl Ingest {
    pub(crate) fn new(custody: &Arc<Custody>, feed: &Arc<Feed>) -> Ingest {
        Ingest {
            store: custody.store.clone(),
            custody: custody.clone(),
            finder: Finder::new(custody),
            feed: feed.clone(),
            queue: Queue::default(),
        }
    }

    /// Stores an attachment as an object of its own, at any time in a match's life. It succeeds once losing any one
    /// machine cannot lose that, and fails until the cell uses format 2.
    pub async fn attach(
        &self,
        cell: &impl Cell,
        id: MatchId,
        attachment: Attachment,
        bytes: Bytes,
    ) -> Result<()> {
        let needs = Needs::met_by(cell.format()).context("the cell has yet to be upgraded")?;
        let write = move || Ok(file_of(id, attachment, &bytes));
        self.ingest_one(Name::Attachment(needs, id, attachment), blocking(write).await?).await
    }

    /// Succeeds once losing any one machine cannot lose the snapshot.
    pub async fn add_snapshot(&self, snapshot: SnapshotFile) -> Result<()> {
        let name = Name::of_snapshot(snapshot.id, snapshot.header.claim.turn);
        self.ingest_one(name, blocking(move || Ok(snapshot.write())).await?).await
    }

    /// The same for the fact that `parent` has this fork.
    pub async fn add_fork(&self, parent: MatchId, fork: Relative) -> Result<()> {
        let name = Name::of_fork(parent, fork);
        let json = serde_json::to_vec(&serde_json::json!({ "name": name }))?;
        self.ingest_one(name, envelope::with_checksum(&json)).await
    }

    /// Succeeds once the match's objects are safe.
    async fn ingest(&self, ended: Ended<Blob>) -> Result<()> {
        self.submit(Request::Archive(Box::new(ended))).await
    }

    /// Succeeds once this object is safe.
    async fn ingest_one(&self, name: Name, file: Blob) -> Result<()> {
        self.submit(Request::StoreOne(name, file)).await
    }

    /// Succeeds once the divergences of these matches are in the feed.
    pub async fn announce_divergences(&self, matches: Vec<MatchStatus>) -> Result<()> {
        self.submit(Request::AnnounceDivergences(matches)).await
    }

    async fn submit(&self, request: Request) -> Result<()> {
        let (reply, verdict) = oneshot::channel();
        self.queue.sender.send((request, reply)).await.ok();
        verdict.await.context("this host is stopping")?
    }

    pub(crate) async fn keep_ingesting(&self, cell: &impl Cell) {
        let mut submissions = self.queue.receiver.lock().await;
        let mut core =
            Archiver::new(cell.me(), self.store.storage(), self.custody.core().tracker.stream());
        let mut tellings = FuturesUnordered::new();
        let (mut writes, mut replies) = (FuturesUnordered::new(), BTreeMap::new());
        let mut last_failure = String::from("there is no other machine to keep a copy");
        loop {
            tokio::select! {
                Some((request, reply)) = submissions.recv() => {
                    core.set_keepers(cell.keepers());
                    core.set_stream(self.custody.core().tracker.stream());
                    let id = match request {
                        Request::Archive(ended) => core.archive(*ended),
                        Request::AnnounceDivergences(all) => core.announce_divergences(&all),
                        Request::StoreOne(name, file) => core.store_one(name, file),
                    };
                    replies.insert(id, reply);
                }
                Some((write, result)) = writes.next() => {
                    let result: Result<()> = result;
                    core.set_time(self.custody.latest_unix_s());
                    core.set_stream(self.custody.core().tracker.stream());
                    core.on_written(write, result.is_ok());
                    if let Err(error) = result {
                        last_failure = format!("host {}: {error:#}", write.host);
                    }
                }
                Some((host, head, result)) = tellings.next() => {
                    let result: Result<()> = result;
                    core.on_told(host, head, result.is_ok());
                    if let (Err(error), false) = (result, self.store.is_folder()) {
                        last_failure = format!("cannot tell host {host} of the result: {error:#}");
                    }
                }
            }
            self.custody.core().tracker.note_writing(core.stream());
            while let Some(effect) = core.poll() {
                match effect {
                    Effect::Write { write, name, content } => writes.push(async move {
                        (write, self.write(cell, write.host, name, content).await)
                    }),
                    Effect::Tell { host, stream, head } if host == cell.me() => {
                        self.feed.hear_head(stream, head);
                        core.on_told(host, head, true);
                    }
                    Effect::Tell { host, stream, head } => tellings.push(async move {
                        (host, head, cell.tell_head(host, stream, head).await)
                    }),
                    Effect::Stored { name, holders } => {
                        self.custody.note_stored(cell, name, &holders)
                    }
                    Effect::Finished { request, is_safe } => {
                        let verdict = if is_safe { Ok(()) } else { Err(anyhow!("{last_failure}")) };
                        let reply = replies.remove(&request).expect("a request finishes once");
                        reply.send(verdict).ok();
                    }
                }
            }
        }
    }

    async fn write(
        &self,
        cell: &impl Cell,
        host: NodeId,
        name: Name,
        content: Content<Blob>,
    ) -> Result<()> {
        let blob = match content {
            Content::File(blob) => blob,
            Content::Json(json) => envelope::with_checksum(&json),
        };
        cell.put(host, name, blob, self.custody.date_of_new_object()?).await
    }
}
