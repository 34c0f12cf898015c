//! Puts a match's replay file together from its segments, holding one block in memory at a time.

use super::reader::Reader;
use crate::mailbox::Message;
use ironfield_core_host::{Recording, SegmentId, SegmentNumber};
use ironfield_protocol::replay::{Chain, Header, ReplayError, stream};
use ironfield_protocol::{TurnNumber, frame};
use ironfield_server_storage::{Blob, BlobWriter};
use std::io::{self, Write};

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("segment {0} cannot be read")]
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
    /// chain holds from the seed to the last turn.
    pub fn replay(&mut self, recording: &Recording) -> Option<Blob> {
        let room = recording.status.id;
        match self.body(recording).and_then(|body| Ok(self.pack(&body)?)) {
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
    ) -> Result<Blob, Failure> {
        let (mut body, mut chain) = (BlobWriter::new(&self.scratch), Chain::new(&status.spec));
        let (label, spec, mut header) = (status.label.clone(), status.spec.clone(), Vec::new());
        frame::put(&mut header, &Header { match_id: status.id, label, spec });
        body.write_all(&header)?;
        let mut append = |turns: &[u8]| -> Result<(), Failure> {
            frame::each(turns).try_for_each(|turn| chain.push(turn?).map(drop))?;
            Ok(body.write_all(turns)?)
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

    fn pack(&self, body: &Blob) -> io::Result<Blob> {
        let mut file = BlobWriter::new(&self.scratch);
        io::copy(&mut stream::packed_file(body.reader(), body.size())?, &mut file)?;
        file.finish()
    }
}
