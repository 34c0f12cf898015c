//! Drives the [`Archiver`] core: carries out its writes, and passes its verdicts on.

use crate::{Archive, Blob, Cell, Name, Result, Source, checksum, layout};
use anyhow::{Context, anyhow, ensure};
use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_core_archive::{Archiver, Content, Effect, Ended};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{CellId, GroupId};
use std::collections::BTreeMap;
use tokio::sync::{Mutex, mpsc, oneshot};

enum Request {
    Archive(Box<Ended<Source>>),
    AnnounceDivergences(Vec<MatchStatus>),
    AnnounceSeals(CellId, Vec<GroupId>),
    StoreOne(Name, Blob),
}

type Submission = (Request, oneshot::Sender<Result<()>>);

/// The queue of requests to the archiver. It needs no limit of its own, because each caller waits
/// for its result and the callers are limited.
pub struct Queue {
    sender: mpsc::Sender<Submission>,
    receiver: Mutex<mpsc::Receiver<Submission>>,
}

impl Default for Queue {
    fn default() -> Queue {
        let (sender, receiver) = mpsc::channel(1);
        Queue { sender, receiver: Mutex::new(receiver) }
    }
}

impl Archive {
    /// Succeeds once the match's objects are safe.
    pub(crate) async fn ingest(&self, ended: Ended<Source>) -> Result<()> {
        let [replay, status] = Name::of_match(&ended.status);
        let names = ended.replay.as_ref().map(|_| replay).into_iter().chain([status]);
        let paths = Vec::from_iter(names.map(|name| layout::path(self.store.cell, name)));
        self.submit(Request::Archive(Box::new(ended))).await?;
        self.save_heads().await;
        // A store that goes back from now on lacks the batch. One that went back just before it lacks only these.
        let are_there = try_join_all(paths.into_iter().map(|path| self.store.has(path))).await?;
        ensure!(!are_there.contains(&false), "the store has lost an object that it had just taken");
        Ok(())
    }

    /// Succeeds once this object is safe.
    pub(crate) async fn ingest_one(&self, name: Name, file: Blob) -> Result<()> {
        self.submit(Request::StoreOne(name, file)).await
    }

    /// Succeeds once the divergences of these matches are in the feed.
    pub async fn announce_divergences(&self, matches: Vec<MatchStatus>) -> Result<()> {
        self.submit(Request::AnnounceDivergences(matches)).await
    }

    /// Succeeds once the feed has an event for each of these groups of `cell`.
    pub async fn announce_seals(&self, cell: CellId, groups: Vec<GroupId>) -> Result<()> {
        self.submit(Request::AnnounceSeals(cell, groups)).await?;
        self.save_heads().await;
        Ok(())
    }

    async fn submit(&self, request: Request) -> Result<()> {
        let (reply, verdict) = oneshot::channel();
        self.ingest.sender.send((request, reply)).await.ok();
        verdict.await.context("this host is stopping")?
    }

    pub(crate) async fn keep_ingesting(&self, cell: &impl Cell) {
        let mut submissions = self.ingest.receiver.lock().await;
        let mut core = Archiver::new(cell.me(), self.feed.stream());
        let mut tellings = FuturesUnordered::new();
        let (mut writes, mut replies) = (FuturesUnordered::new(), BTreeMap::new());
        let mut last_failure = String::new();
        loop {
            tokio::select! {
                biased;
                Some((request, reply)) = submissions.recv() => {
                    core.set_keepers(cell.keepers());
                    core.set_stream(self.feed.stream());
                    let id = match request {
                        Request::Archive(ended) => core.archive(*ended),
                        Request::AnnounceDivergences(all) => core.announce_divergences(&all),
                        Request::AnnounceSeals(cell, groups) => core.announce_seals(cell, &groups),
                        Request::StoreOne(name, file) => core.store_one(name, file.into()),
                    };
                    replies.insert(id, reply);
                }
                Some((write, result)) = writes.next() => {
                    let result: Result<()> = result;
                    core.set_time(self.latest_unix_s());
                    core.set_stream(self.feed.stream());
                    core.on_written(write, result.is_ok());
                    if let Err(error) = result {
                        last_failure = crate::cause_of(&error);
                    }
                }
                Some((host, head, result)) = tellings.next() => {
                    let result: Result<()> = result;
                    core.on_told(host, head, result.is_ok());
                    if let Err(error) = result {
                        last_failure = format!("cannot tell host {host} of the result: {error:#}");
                    }
                }
            }
            while let Some(effect) = core.poll() {
                match effect {
                    Effect::Write { write, name, content } => {
                        writes.push(async move { (write, self.write(name, content).await) })
                    }
                    Effect::Tell { host, stream, head } if host == cell.me() => {
                        self.hear_head(stream, head);
                        core.on_told(host, head, true);
                    }
                    Effect::Tell { host, stream, head } => tellings.push(async move {
                        (host, head, cell.tell_head(host, stream, head).await)
                    }),
                    Effect::Finished { request, is_safe } => {
                        let verdict = if is_safe { Ok(()) } else { Err(anyhow!("{last_failure}")) };
                        let reply = replies.remove(&request).expect("a request finishes once");
                        reply.send(verdict).ok();
                    }
                }
            }
        }
    }

    async fn write(&self, name: Name, content: Content<Source>) -> Result<()> {
        let source = match content {
            Content::File(source) => source,
            Content::Json(json) => checksum::with_checksum(&json).into(),
        };
        self.store.put(name, source).await
    }
}
