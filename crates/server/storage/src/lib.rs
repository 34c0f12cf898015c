//! A host's files. This crate knows nothing of consensus: it saves bytes, and reports exactly which
//! of them it has lost. Repairing the loss is left to the host's core.
//!
//! ```text
//! DATA/identity    the cluster, cell and host that the directory belongs to
//! DATA/wal/        the write-ahead log, shared by all groups
//! DATA/segments/   compacted turns, one file for each group and compaction
//! ```

#![forbid(unsafe_code)]

mod blob;
mod data_dir;
mod disk;
mod format_file;
mod owner;
pub mod segment;
mod source;
pub mod wal;

pub use blob::{Blob, BlobReader, BlobWriter};
pub use data_dir::{DataDir, OpenError};
pub use disk::{Disk, Switches, is_shortage};
pub use format_file::check_format;
pub use owner::{check_owner, read_owner};
pub use source::Source;
