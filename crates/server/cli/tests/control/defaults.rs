//! What a plain binary does on a machine that nobody has prepared for it.

use crate::archive::HASTY;
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, until};
use ironfield_protocol::api::Cluster;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

#[test]
fn hosts_on_one_machine_are_shown_as_a_trial_on_one_machine() {
    let lab = Lab::new(false).with_cell(HASTY);
    let cell: Cluster = lab.api(1).call("GET /v1/cluster").json();
    assert!(cell.nodes.iter().all(|node| node.info.machine == cell.nodes[0].info.machine));
    assert!(lab.run_ok(1, "admin health").contains("only a trial"));
    archive_a_match(&lab, "kept");
}

#[test]
fn turns_replays_and_keys_are_closed_to_other_users() {
    let mode = |path: &Path| fs::metadata(path).unwrap().permissions().mode();
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "private");
    lab.await_members(1, 3);
    for path in [lab.path("keys"), lab.path("data-1"), lab.path("store")] {
        assert_eq!(mode(&path) & 0o077, 0, "{path:?}");
    }

    lab.kill(1);
    let open = ["data-1/wal", "data-1/segments"];
    let open = open.map(|name| lab.path(name));
    open.iter().for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(0o755)).unwrap());
    lab.start(1);
    until("they are closed again", || open.iter().all(|it| mode(it) & 0o007 == 0).then_some(()));
}

#[test]
fn a_restart_beside_a_dead_host_resumes_though_the_markers_were_deleted() {
    let (mut lab, run) = (Lab::new(false), tempfile::tempdir_in("/dev/shm").unwrap());
    lab.environment.push(("RUNTIME_DIRECTORY", run.path().display().to_string()));
    let mut lab = lab.with_cell("");
    let id = lab.api(1).create_running("goes on");
    let markers = Vec::from_iter(run.path().read_dir().unwrap().map(|it| it.unwrap().path()));
    assert_eq!(markers.len(), 3);
    markers.iter().for_each(|marker| fs::remove_file(marker).unwrap());
    until("the markers are back", || markers.iter().all(|it| it.exists()).then_some(()));

    [3, 2].into_iter().for_each(|host| lab.kill(host));
    lab.start(2);
    let turns = lab.api(1).status_once(id, |_| true).room.turns;
    lab.api(1).status_once(id, |status| status.room.turns > turns);
}

/// Prometheus would otherwise miss the first increase.
#[test]
fn the_counters_of_rare_events_are_served_before_the_first() {
    let lab = Lab::new(false).with_cell("");
    for name in [
        "edge_accept_errors_total",
        "edge_raw_datagrams_total",
        "edge_xdp_datagrams_total",
        "edge_datagrams_unsent_total",
        "broadcast_bytes_total",
        "broadcast_requests_total{status=\"200\"}",
    ] {
        assert_eq!(lab.metric(1, &format!("ironfield_{name}")), Some(0.0), "{name}");
    }
}
