//! The settings of a run, as the command line gave them.

use crate::workload::Workload;
use std::path::PathBuf;
use std::time::Duration;

/// The settings that a local run and a remote shard have in common.
pub struct RunOptions {
    pub workload: Workload,
    pub out: PathBuf,
    pub tick: Duration,
}
