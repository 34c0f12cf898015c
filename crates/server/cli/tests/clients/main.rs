//! Clients in Rust, C and Python, against clusters of real processes.

mod foreign;
mod guide;

use ironfield_loadtest::api::Api;
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_loadtest::workload::Transport;
use std::path::{Path, PathBuf};
use tempfile::TempDir;

struct Running {
    cluster: Cluster,
    api: Api,
    dir: TempDir,
}

fn start(transport: Transport) -> Running {
    let dir = tempfile::tempdir().unwrap();
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_ironfield"), dir.path());
    launch.shape.transport = transport;
    let cluster = Cluster::start(launch).unwrap();
    Running { api: Api::new(cluster.access()).unwrap(), cluster, dir }
}

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..").join(path)
}
