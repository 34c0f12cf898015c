//! Moves large objects between files and asynchronous streams, a chunk at a time.

use crate::system;
use crate::system::blocking;
use crate::watchdog::Watchdog;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use ironfield_server_storage::{Blob, BlobWriter};
use std::io::{self, Read, Write};
use std::path::Path;
use std::pin::pin;
use std::sync::{Arc, LazyLock, Weak};

pub const CHUNK_BYTES: usize = 256 << 10;

/// Watches the disk that has this process's temporary files.
pub(crate) static SCRATCH: LazyLock<Watchdog> = LazyLock::new(|| Watchdog::new(4));

/// Stands for a caller that waits for work on another thread. That work cannot be cancelled, so it
/// must notice by itself when this has been dropped.
#[derive(Default)]
pub struct Waiter(Arc<()>);

impl Waiter {
    /// Wraps a reader, which then fails once this is gone.
    pub fn guard<R: Read>(&self, reader: R) -> impl Read + use<R> {
        Awaited(reader, Arc::downgrade(&self.0))
    }
}

struct Awaited<R>(R, Weak<()>);

impl<R: Read> Read for Awaited<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.upgrade().ok_or_else(|| io::Error::other("the caller has gone"))?;
        self.0.read(buffer)
    }
}

/// Reads a chunk only when one is wanted, so a slow consumer ties up neither memory nor a thread.
pub fn chunks_of(
    reader: impl Read + Send + 'static,
    chunk_bytes: usize,
) -> impl Stream<Item = io::Result<Bytes>> + Send {
    stream::try_unfold(reader, move |mut reader| {
        blocking(move || {
            let mut chunk = Vec::with_capacity(chunk_bytes);
            (&mut reader).take(chunk_bytes as u64).read_to_end(&mut chunk)?;
            Ok((!chunk.is_empty()).then(|| (chunk.into(), reader)))
        })
    })
}

pub fn chunks(blob: Blob) -> impl Stream<Item = io::Result<Bytes>> + Send {
    match blob {
        Blob::Memory(bytes) => stream::iter([Ok(bytes)]).left_stream(),
        file => chunks_of(file.reader(), CHUNK_BYTES).right_stream(),
    }
}

/// Collects a stream into a blob, which goes to a file in `scratch` if it is large. It fails
/// rather than leave that disk with less than `keep_free` bytes.
pub async fn spool<E: From<io::Error>>(
    chunks: impl Stream<Item = Result<Bytes, E>>,
    scratch: &Path,
    keep_free: u64,
) -> Result<Blob, E> {
    let (mut chunks, mut writer) = (pin!(chunks), BlobWriter::new(scratch));
    let mut has_spilled = false;
    while let Some(chunk) = chunks.try_next().await? {
        if writer.would_spill(chunk.len()) {
            let (bytes, scratch) = (chunk.len() as u64, scratch.to_owned());
            let write = move || {
                if system::free_bytes(&scratch)? < keep_free {
                    return Err(io::ErrorKind::StorageFull.into());
                }
                writer.write_all(&chunk).map(|()| writer)
            };
            writer = SCRATCH.run(bytes, write).await?;
            has_spilled = true;
        } else {
            writer.write_all(&chunk)?;
        }
    }
    Ok(if has_spilled { SCRATCH.run(0, || writer.finish()).await? } else { writer.finish()? })
}

/// Reads all of an object into memory.
pub async fn whole(blob: Blob) -> io::Result<Bytes> {
    if let Blob::Memory(bytes) = blob {
        return Ok(bytes);
    }
    let mut file = Vec::new();
    blocking(move || blob.reader().read_to_end(&mut file).map(|_| file.into())).await
}
