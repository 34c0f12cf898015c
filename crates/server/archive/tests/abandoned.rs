//! Work that nobody waits for any more.

use futures_util::FutureExt;
use ironfield_protocol::{CellId, MatchId, NodeId};
use ironfield_server_archive::{Location, Name, Store};
use ironfield_server_net::Faults;
use std::time::Duration;

const REPLAY_BYTES: u64 = 16 << 30;

/// How many bytes this process has read.
fn bytes_read() -> u64 {
    let counts = std::fs::read_to_string("/proc/self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("rchar: ")?.parse().ok()).unwrap()
}

#[test]
fn a_replay_is_read_no_further_once_its_caller_has_gone() {
    let (root, id) = (tempfile::tempdir().unwrap(), MatchId::default());
    let folder = root.path().join(format!("replays/0/{}", id.group()));
    std::fs::create_dir_all(&folder).unwrap();
    let file = std::fs::File::create(folder.join(format!("{id}.replay"))).unwrap();
    file.set_len(REPLAY_BYTES).unwrap();
    let (archive, scratch) = (root.path().to_str().unwrap(), root.path().into());
    let location = Location { archive, cell: CellId(0), host: NodeId(1), scratch };
    let store = Store::open(location, Faults::none()).unwrap();

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let mut get = Box::pin(store.get(Name::Replay(id)));
        while (&mut get).now_or_never().is_none() && bytes_read() < 1 << 20 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
    // This waits for the thread that reads.
    drop(runtime);
    assert!(bytes_read() < REPLAY_BYTES, "all of it was read");
}
