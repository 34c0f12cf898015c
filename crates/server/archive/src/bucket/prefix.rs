//! Puts an archive's objects under the prefix that an operator has named, letter for letter.
//!
//! Versions up to 0.4 percent-encoded such letters as `ñ` and `~` in the objects' names. An archive that they have
//! written is still found under that spelling.

use super::client::{Client, Objects};
use crate::layout::{FEED, REPLAYS};
use async_trait::async_trait;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::*;
use std::fmt;
use std::sync::{Arc, OnceLock};

/// What a prefix has once a cell has used it. A mere probe leaves none of these.
const SIGNS_OF_USE: [&str; 3] = [REPLAYS, FEED, "witness"];

/// Confines clients of one bucket to `prefix`.
pub fn under<const N: usize>(
    prefix: &str,
    clients: [impl Objects + Clone; N],
) -> crate::Result<[Client; N]> {
    let literal = Path::parse(prefix).ok().filter(|_| !prefix.starts_with('/'));
    let Some(literal) = literal else {
        anyhow::bail!(
            "the store's prefix {prefix:?} has a control character, or a part that is empty, `.` or `..`; \
             name it without those"
        );
    };
    let (encoded, chosen) = (Path::from(prefix), Arc::default());
    Ok(clients.map(|client| {
        let at = |path: &Path| Arc::new(PrefixStore::new(client.clone(), path.clone())) as Client;
        match literal == encoded {
            true => at(&literal),
            false => {
                Arc::new(Either { both: [at(&literal), at(&encoded)], chosen: Arc::clone(&chosen) })
            }
        }
    }))
}

/// The literal prefix and the encoded one.
#[derive(Clone, Debug)]
struct Either {
    both: [Client; 2],
    chosen: Arc<OnceLock<usize>>,
}

impl Either {
    /// The first that is in use, or else the literal one.
    async fn client(&self) -> Result<Client> {
        for (at, client) in self.both.iter().enumerate() {
            if self.chosen.get().is_none() {
                let folders = client.list_with_delimiter(None).await?.common_prefixes;
                if folders.iter().any(|it| SIGNS_OF_USE.contains(&it.as_ref())) {
                    self.chosen.get_or_init(|| at);
                }
            }
        }
        Ok(self.both[self.chosen.get().copied().unwrap_or(0)].clone())
    }

    fn stream<T: Send + 'static>(
        &self,
        begin: impl FnOnce(Client) -> BoxStream<'static, Result<T>> + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let this = self.clone();
        stream::once(async move { this.client().await.map(begin) }).try_flatten().boxed()
    }
}

impl fmt::Display for Either {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        write!(to, "{}", self.both[0])
    }
}

#[async_trait]
impl ObjectStore for Either {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        self.client().await?.put_opts(path, bytes, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.client().await?.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.client().await?.get_opts(path, options).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        self.stream(|it| it.delete_stream(paths))
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let prefix = prefix.cloned();
        self.stream(move |it| it.list(prefix.as_ref()))
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        let (prefix, offset) = (prefix.cloned(), offset.clone());
        self.stream(move |it| it.list_with_offset(prefix.as_ref(), &offset))
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.client().await?.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        self.client().await?.copy_opts(from, to, options).await
    }
}

#[async_trait]
impl MultipartStore for Either {
    async fn create_multipart(&self, path: &Path) -> Result<MultipartId> {
        self.client().await?.create_multipart(path).await
    }

    async fn put_part(
        &self,
        path: &Path,
        id: &MultipartId,
        number: usize,
        bytes: PutPayload,
    ) -> Result<PartId> {
        self.client().await?.put_part(path, id, number, bytes).await
    }

    async fn complete_multipart(
        &self,
        path: &Path,
        id: &MultipartId,
        parts: Vec<PartId>,
    ) -> Result<PutResult> {
        self.client().await?.complete_multipart(path, id, parts).await
    }

    async fn abort_multipart(&self, path: &Path, id: &MultipartId) -> Result<()> {
        self.client().await?.abort_multipart(path, id).await
    }
}
