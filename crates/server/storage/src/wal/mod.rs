//! The write-ahead log: numbered batches, with one log and one sync for all groups.
//!
//! A batch is a run of length-prefixed values. Each is stored as a *record* with a checksum of its
//! own, so damage costs only the records that it touches.
//!
//! The batches that are saved together form one *frame*, and no frame is begun before the last is on the disk.
//! So only the newest frame can be torn, and the numbers tell the two kinds of loss apart: a torn
//! frame's numbers are used again, while damage leaves a hole in them.
//!
//! Each frame carries the writer's summary of the frame before it, so that the reader can say what
//! a damaged frame held. The newest frame has no successor, so a *receipt* is written behind it
//! once it is synced: an empty frame, which the next one overwrites. The *ceiling* file does the
//! same for a newest file that goes missing. Neither is synced, so they cost no waiting.
//!
//! Pages at the end that the disk cannot read are reported as a gap. But if the newest frames are
//! silently lost together with the receipt, that looks like a torn tail, just as a rolled-back
//! disk looks healthy. No log can see that; replicas guard against it by catching up after every
//! start.

mod files;
mod frame;
mod recovery;
mod writer;

pub use recovery::{Found, Recovery};
pub use writer::Wal;

/// The number of a new log's first batch.
pub const FIRST_BATCH: u64 = 1;
