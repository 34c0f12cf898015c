//! The layer of the control plane that serves matches: creates, passes, officials' orders, saves, replays, search and
//! the results feed. It also carries ended matches from a host's core to the archive.

pub mod announcements;
pub mod archive;
mod audiences;
pub mod create;
pub mod divergences;
pub mod list;
pub mod matches;
pub mod officials;
mod origin;
mod overflow;
pub mod passes;
pub mod recorded;
pub mod replays;
pub mod results;
pub mod saves;
pub mod search;
pub mod seed;
pub mod status;
pub mod timeline;
mod unused_passes;

use ironfield_server_host::ArchiveJob;
use ironfield_server_rpc::peers::spawn;
use matches::Matches;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Starts this layer's tasks. Only a host has `archive_jobs`.
pub fn start(matches: &Arc<Matches>, archive_jobs: Option<mpsc::Receiver<ArchiveJob>>) {
    spawn(matches, Matches::keep_origin_ticking);
    let Some(jobs) = archive_jobs else { return };
    spawn(matches, async |node| node.keep_introducing_cell().await);
    spawn(matches, async |node| node.run_archive().await);
    spawn(matches, |node| node.keep_archiving(jobs));
    spawn(matches, async |node| node.keep_noting_store_mark().await);
    spawn(matches, async |node| node.keep_releasing_passes().await);
    spawn(matches, async |node| node.keep_announcing_divergences().await);
    spawn(matches, async |node| node.keep_declaring_evidence().await);
}
