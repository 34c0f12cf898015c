//! Puts a match's replay file together from its segments, holding one block in memory at a time.

use super::reader::Reader;
use super::watch::Watch;
use crate::mailbox::Message;
use crate::monitor::free_bytes;
use ironfield_core_host::{Recording, SegmentId, SegmentNumber};
use ironfield_protocol::replay::{Chain, Header, ReplayError, stream};
use ironfield_protocol::{TurnNumber, frame};
use ironfield_server_storage::{Blob, BlobWriter};
use std::io::{self, Read, Write};
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("{0:?} cannot be read")]
    Segment(SegmentNumber),
    #[error("it has only {0} turns")]
    Short(TurnNumber),
    #[error(transparent)]
    Broken(#[from] ReplayError),
    #[error("its temporary file failed: {0}")]
    Scratch(#[from] io::Error),
}

impl Reader {
    /// Builds the match's replay file. Returns `None` unless every turn is there, and the hash
    /// chain holds from the seed to the last turn. Its temporary files leave `keep_free` bytes on the disk.
    pub fn replay(&mut self, recording: &Recording, keep_free: u64) -> Option<Blob> {
        let room = recording.status.id;
        match self.body(recording, keep_free).and_then(|body| Ok(self.pack(&body, keep_free)?)) {
            Ok(file) => return Some(file),
            Err(Failure::Segment(number)) => {
                self.mailbox.post(Message::Damaged(SegmentId { group: room.group(), number }));
            }
            Err(error) => tracing::error!(%room, %error, "cannot make a replay"),
        }
        None
    }

    fn body(
        &mut self,
        Recording { status, segments, tail, .. }: &Recording,
        keep_free: u64,
    ) -> Result<Blob, Failure> {
        let (mut body, mut chain) = (self.draft(keep_free), Chain::new(&status.spec));
        let (label, spec, mut header) = (status.label.clone(), status.spec.clone(), Vec::new());
        frame::put(&mut header, &Header { match_id: status.id, label, spec });
        body.write_all(&header)?;
        let mut append = |turns: &[u8]| -> Result<(), Failure> {
            // A match that was cut off may have turns beyond those that are kept.
            let mut rest = turns;
            while chain.turn_count() < status.room.turns
                && let Some(turn) = frame::take(&mut rest, usize::MAX).map_err(ReplayError::from)?
            {
                chain.push(turn)?;
            }
            Ok(body.write_all(&turns[..turns.len() - rest.len()])?)
        };
        for &number in segments {
            if let Some(block) = self.block(status.id, number).map_err(Failure::Segment)? {
                append(&block.turns)?;
            }
        }
        append(tail)?;
        self.budget.spend(tail.len());
        if chain.turn_count() != status.room.turns {
            return Err(Failure::Short(chain.turn_count()));
        }
        Ok(body.finish()?)
    }

    fn pack(&self, body: &Blob, keep_free: u64) -> io::Result<Blob> {
        let (mut file, watched) = (self.draft(keep_free), Watched(body.reader(), &self.watch));
        io::copy(&mut stream::packed_file(watched, body.size())?, &mut file)?;
        file.finish()
    }

    fn draft(&self, keep_free: u64) -> Draft {
        let (folder, watch) = (self.scratch.clone(), self.watch.clone());
        Draft { writer: BlobWriter::new(&folder), folder, keep_free, watch }
    }
}

/// A temporary file that is being written. It is on the segments' disk, and may hang as they do.
struct Draft {
    writer: BlobWriter,
    folder: PathBuf,
    keep_free: u64,
    watch: Watch,
}

impl Draft {
    fn finish(self) -> io::Result<Blob> {
        self.watch.during(|| self.writer.finish())
    }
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

struct Watched<'a, R>(R, &'a Watch);

impl<R: Read> Read for Watched<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.during(|| self.0.read(buffer))
    }
}
