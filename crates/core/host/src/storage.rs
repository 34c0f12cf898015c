//! What a host keeps on disk: the write-ahead log, and the segment files that old turns move to.

pub mod cache;
pub mod compaction;
pub mod doubt;
pub mod due_age;
pub mod late_reports_job;
pub mod logged_tablets;
pub mod notes;
pub mod refusals;
pub mod restored;
pub mod segments;
pub mod wal;
pub mod witness;
