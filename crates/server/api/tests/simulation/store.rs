//! One process's connection to the cell's store, which is in memory.

use crate::world::{Run, World, ms};
use async_trait::async_trait;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::*;
use std::sync::Arc;

#[derive(Clone)]
pub struct Connection(pub World, pub Run);

impl Connection {
    /// Takes a while to reach the objects, and fails if the store or this process is down.
    async fn reach(&self) -> Result<Arc<InMemory>> {
        tokio::time::sleep(ms(fastrand::u64(1..20))).await;
        let cell = self.0.lock();
        let is_up = !cell.is_store_down && cell.is_running(self.1);
        is_up
            .then(|| cell.objects.clone())
            .ok_or(Error::Generic { store: "memory", source: "it is down".into() })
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
        let outcome = self.reach().await?.put_opts(path, bytes, options).await;
        self.reach().await.and(outcome)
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
        self.reach().await.and(outcome)
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        stream::once(async move { this.reach().await.map(|it| it.delete_stream(paths)) })
            .try_flatten()
            .boxed()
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
            return Err(Error::AlreadyExists {
                path: path.to_string(),
                source: "it is taken".into(),
            });
        }
        objects.complete_multipart(path, id, parts).await
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        self.reach().await?.abort_multipart(path, id).await
    }
}
