//! Makes a match's replay file from its segments, holding one block in memory at a time.
//!
//! It reads the turns twice: first to check and measure them, since the packed file states their length, and then to
//! pack them. Archiving writes nothing to the disk, because it is what frees a disk that is full.

use super::Task;
use super::reader::Reader;
use super::watch::Watch;
use crate::mailbox::Message;
use crate::monitor::free_bytes;
use bytes::{Buf, Bytes};
use crossbeam_channel::Sender;
use ironfield_core_host::{Recording, SegmentId};
use ironfield_protocol::frame;
use ironfield_protocol::replay::{Chain, Header, ReplayError, stream};
use ironfield_server_storage::{Blob, BlobWriter, Source};
use std::io::{self, Read, Write};
use std::path::PathBuf;
use std::sync::Arc;

/// A match with more bytes of turns is packed while it is uploaded, and not beforehand.
const PACKED_AT_ONCE_BYTES_MAX: u64 = 4 << 20;

/// How much of such a file is made before the thread turns to its other work.
const PIECE_BYTES: u64 = 256 << 10;

impl Reader {
    /// The match's replay file, for the archive. It is `None` unless every turn is there, and the hash chain holds
    /// from the seed to the last turn. A large one is made as it is read, on the thread of `queue`.
    pub fn replay_to_archive(&self, recording: Recording, queue: Sender<Task>) -> Option<Source> {
        self.with_plan(recording, |plan| {
            if plan.body_len > PACKED_AT_ONCE_BYTES_MAX {
                return Ok(Source::stream(move || {
                    Ok(OnThread {
                        file: Some(Box::new(plan.file()?)),
                        piece: Bytes::new(),
                        queue: queue.clone(),
                    })
                }));
            }
            let mut file = Vec::new();
            plan.file()?.read_to_end(&mut file)?;
            Ok(Blob::Memory(file.into()).into())
        })
    }

    /// The same for a download. A large one goes to a temporary file, which leaves `keep_free` bytes on the disk.
    pub fn replay_to_download(&self, recording: Recording, keep_free: u64) -> Option<Blob> {
        self.with_plan(recording, |plan| {
            let (folder, watch) = (self.scratch.clone(), self.watch.clone());
            let mut draft = Draft { writer: BlobWriter::new(&folder), folder, keep_free, watch };
            io::copy(&mut plan.file()?, &mut draft)?;
            self.watch.during(|| draft.writer.finish())
        })
    }

    fn with_plan<T>(
        &self,
        recording: Recording,
        make: impl FnOnce(Plan) -> io::Result<T>,
    ) -> Option<T> {
        let (room, recording) = (recording.status.id, Arc::new(recording));
        let body_len = io::copy(&mut Body::new(self, &recording), &mut io::sink());
        let made =
            body_len.and_then(|body_len| make(Plan { reader: self.clone(), recording, body_len }));
        made.inspect_err(|error| tracing::error!(%room, %error, "cannot make a replay")).ok()
    }
}

/// A match whose turns have been checked and measured.
struct Plan {
    reader: Reader,
    recording: Arc<Recording>,
    body_len: u64,
}

impl Plan {
    fn file(&self) -> io::Result<impl Read + Send + use<>> {
        stream::packed_file(Body::new(&self.reader, &self.recording), self.body_len)
    }
}

/// A replay's header and turns. Reading it fails unless they are whole.
struct Body {
    reader: Reader,
    recording: Arc<Recording>,
    chain: Chain,
    /// How many segments have been read. The turns in memory count as one more.
    blocks_read: usize,
    unread: Bytes,
}

impl Body {
    fn new(reader: &Reader, recording: &Arc<Recording>) -> Body {
        let status = &recording.status;
        let (label, spec, mut header) = (status.label.clone(), status.spec.clone(), Vec::new());
        frame::put(&mut header, &Header { match_id: status.id, label, spec });
        let (chain, unread) = (Chain::new(&status.spec), header.into());
        Body { reader: reader.clone(), recording: recording.clone(), chain, blocks_read: 0, unread }
    }

    fn next_block(&mut self) -> io::Result<Bytes> {
        let Recording { status, segments, tail } = &*self.recording;
        self.blocks_read += 1;
        match segments.get(self.blocks_read - 1) {
            Some(&number) => match self.reader.block(status.id, number) {
                Ok(block) => Ok(block.map(|it| it.turns).unwrap_or_default()),
                Err(number) => {
                    let id = SegmentId { group: status.id.group(), number };
                    self.reader.mailbox.post(Message::Damaged(id));
                    Err(io::Error::other(format!("{number:?} cannot be read")))
                }
            },
            None if self.blocks_read == segments.len() + 1 => {
                self.reader.budget.spend(tail.len());
                Ok(tail.clone())
            }
            None => Err(io::Error::other(format!("it has only {} turns", self.chain.turn_count()))),
        }
    }

    fn is_whole(&self) -> bool {
        self.chain.turn_count() == self.recording.status.room.turns
    }

    /// Checks a block's turns, and returns those that belong. A match that was cut off may have more than are kept.
    fn check(&mut self, turns: Bytes) -> Result<Bytes, ReplayError> {
        let mut rest = &turns[..];
        while !self.is_whole()
            && let Some(turn) = frame::take(&mut rest, usize::MAX)?
        {
            self.chain.push(turn)?;
        }
        Ok(turns.slice(..turns.len() - rest.len()))
    }
}

impl Read for Body {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() && !self.is_whole() {
            let turns = self.next_block()?;
            self.unread = self.check(turns).map_err(io::Error::other)?;
        }
        (&mut self.unread).reader().read(buffer)
    }
}

/// A file that is made on the thread of `queue`, at that thread's priority, while its reader waits.
struct OnThread {
    file: Option<Box<dyn Read + Send>>,
    piece: Bytes,
    queue: Sender<Task>,
}

impl Read for OnThread {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.piece.is_empty() {
            let mut file =
                self.file.take().ok_or_else(|| io::Error::other("it has failed before"))?;
            let (sender, made) = crossbeam_channel::bounded(1);
            super::run(&self.queue, move |_| {
                let mut piece = Vec::new();
                let read = (&mut file).take(PIECE_BYTES).read_to_end(&mut piece);
                sender.send(read.map(|_| (Some(file), piece.into()))).ok();
            });
            (self.file, self.piece) = made.recv().map_err(io::Error::other)??;
        }
        (&mut self.piece).reader().read(buffer)
    }
}

/// A temporary file that is being written. It is on the segments' disk, and may hang as they do.
struct Draft {
    writer: BlobWriter,
    folder: PathBuf,
    keep_free: u64,
    watch: Watch,
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if !self.writer.would_spill(bytes.len()) {
            return self.writer.write(bytes);
        }
        self.watch.during(|| match free_bytes(&self.folder) {
            Some(free) if free < self.keep_free => Err(io::ErrorKind::StorageFull.into()),
            _ => self.writer.write(bytes),
        })
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
