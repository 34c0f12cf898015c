//! One process's connection to the cell's store, which is in memory.

use crate::ledger::Change;
use crate::world::{Run, World, ms};
use async_trait::async_trait;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use ironfield_protocol::NodeId;
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::*;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::sleep;

/// A way in which the store misbehaves while it is up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreFault {
    /// A read or a write takes this much longer.
    Slow(Duration),
    /// It refuses every write, and allows deletions.
    Full,
    OutOfReachOf(NodeId),
    /// Some writes and deletions fail, and are carried out later.
    ActsLate,
    /// Some writes are carried out, and answered with an error.
    DeniesWrites,
    /// Some reads have a flipped bit.
    Garbles,
    /// Some writes are the last thing that their hosts do before a crash.
    OutlivesWriters,
}

pub const LATENESS_MAX: Duration = ms(60_000);

#[derive(Clone)]
pub struct Connection(pub World, pub Run);

fn failure(why: &str) -> Error {
    Error::Generic { store: "memory", source: why.into() }
}

fn taken(path: &Path) -> Error {
    Error::AlreadyExists { path: path.to_string(), source: "it is taken".into() }
}

impl Connection {
    /// Takes a while to reach the objects, and fails if the store or this process is down.
    async fn reach(&self) -> Result<Arc<InMemory>> {
        let extra = match self.0.lock().store_fault {
            Some(StoreFault::Slow(extra)) => extra / 2,
            _ => Duration::ZERO,
        };
        sleep(ms(fastrand::u64(1..20)) + extra).await;
        let cell = self.0.lock();
        let is_up = !cell.is_store_down
            && cell.is_running(self.1)
            && cell.store_fault != Some(StoreFault::OutOfReachOf(self.1.node));
        is_up.then(|| cell.objects.clone()).ok_or_else(|| failure("it is down"))
    }

    /// Whether this fault is under way, and strikes the present request.
    fn strikes(&self, fault: StoreFault, one_in: u8, what: &'static str) -> bool {
        let strikes = self.0.lock().store_fault == Some(fault) && fastrand::u8(..one_in) == 0;
        strikes.then(|| self.0.count(what)).is_some()
    }

    /// Has the store make a change that has reached it, now or later.
    fn submit(&self, change: Change) -> Result<Option<PutResult>> {
        let world = self.0.clone();
        world.ledger.lock().unwrap().note_sent(&change);
        if !self.strikes(StoreFault::ActsLate, 3, "late changes of the store") {
            return change.make(&world);
        }
        tokio::spawn(async move {
            sleep(LATENESS_MAX.mul_f64(fastrand::f64())).await;
            change.make(&world).ok();
        });
        Err(failure("it has timed out"))
    }

    fn crash_and_restart(&self) {
        let (world, node) = (self.0.clone(), self.1.node);
        world.lock().stop(node, world.now());
        tokio::spawn(async move {
            sleep(ms(fastrand::u64(..3000))).await;
            world.start(node);
        });
    }
}

impl std::fmt::Debug for Connection {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{self}")
    }
}

impl std::fmt::Display for Connection {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "the store of node {}", self.1.node)
    }
}

#[async_trait]
impl ObjectStore for Connection {
    /// A write may take effect although its answer is lost.
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.reach().await?;
        if self.strikes(StoreFault::Full, 1, "writes to a full store") {
            return Err(failure("it is full"));
        }
        let is_conditional = options.mode == PutMode::Create;
        let mut outcome = self.submit(Change::Put(path.clone(), bytes.into(), options));
        // The writes of archiving are few beside those of marks and pieces, and matter most.
        let one_in = if path.as_ref().starts_with("witness/") { 50 } else { 8 };
        if self.strikes(StoreFault::OutlivesWriters, one_in, "crashes after a write") {
            self.0.note(format_args!("host {} crashes after it has written {path}", self.1.node));
            self.crash_and_restart();
        }
        if self.strikes(StoreFault::DeniesWrites, 2, "writes denied") {
            // A client that sends a write again finds its own first try in the way.
            let is_resent = is_conditional && fastrand::bool();
            outcome = Err(if is_resent { taken(path) } else { failure("it has failed") });
        }
        self.reach().await.and(outcome).map(Option::unwrap)
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.reach().await?.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let outcome = self.reach().await?.get_opts(path, options).await;
        let found = self.reach().await.and(outcome)?;
        if found.range.is_empty() || !self.strikes(StoreFault::Garbles, 3, "garbled reads") {
            return Ok(found);
        }
        self.0.note(format_args!("host {} gets {path} garbled", self.1.node));
        let GetResult { meta, range, attributes, .. } = &found;
        let (meta, range, attributes) = (meta.clone(), range.clone(), attributes.clone());
        let mut bytes = found.bytes().await?.to_vec();
        let at = fastrand::usize(..bytes.len());
        bytes[at] ^= 1 << fastrand::u8(..8);
        let payload = GetResultPayload::Stream(stream::iter([Ok(bytes.into())]).boxed());
        Ok(GetResult { payload, meta, range, attributes, extensions: Default::default() })
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = move |path: Path| {
            let this = this.clone();
            async move {
                this.reach().await?;
                this.submit(Change::Delete(path.clone())).map(|_| path)
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        stream::once(async move { this.reach().await.map(|it| it.list(prefix.as_ref())) })
            .try_flatten()
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.reach().await?.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.reach().await?.copy_opts(from, to, options).await
    }
}

#[async_trait]
impl MultipartStore for Connection {
    async fn create_multipart(&self, path: &Path) -> Result<MultipartId> {
        self.reach().await?.create_multipart(path).await
    }

    async fn put_part(
        &self,
        path: &Path,
        id: &MultipartId,
        number: usize,
        bytes: PutPayload,
    ) -> Result<PartId> {
        self.reach().await?.put_part(path, id, number, bytes).await
    }

    /// As in a real bucket, this has the condition that the name is free.
    async fn complete_multipart(
        &self,
        path: &Path,
        id: &MultipartId,
        parts: Vec<PartId>,
    ) -> Result<PutResult> {
        let objects = self.reach().await?;
        if objects.head(path).await.is_ok() {
            return Err(taken(path));
        }
        objects.complete_multipart(path, id, parts).await
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        self.reach().await?.abort_multipart(path, id).await
    }
}
