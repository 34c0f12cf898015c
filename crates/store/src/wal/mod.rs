//! The write-ahead log: numbered batches of opaque bytes, one log and one sync for all groups.
//!
//! The batches of one sync form one checksummed *frame*, and no frame is begun before the last is
//! on the disk. So only the newest frame can be torn, and the numbers tell the two kinds of loss
//! apart: a torn frame's numbers are used again, while damage leaves a hole in them.
//!
//! The loss of the newest frames looks like a torn tail, just as a rolled-back disk looks healthy.
//! No log can see that; replicas guard against it by catching up after every start.

mod files;
mod frame;
mod recovery;
mod writer;

pub use recovery::{Found, Recovery};
pub use writer::Wal;

/// The number of a new log's first batch.
pub const FIRST_BATCH: u64 = 1;
