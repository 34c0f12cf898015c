//! A host that restarts beside a dead one resumes by itself if its disk is provably current.

use crate::harness::{COMPACT_OFTEN, Cell, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::NodeId;

fn terminate(cell: &Cell, host: NodeId) {
    cell.cluster.signal(host, libc::SIGTERM);
    until("it has stopped", || !cell.cluster.is_running(host));
}

#[test]
fn beside_a_dead_host_a_kill_and_a_clean_stop_need_no_operator() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();
    let (dead, survivors) = game.replicas();
    cell.await_health();
    cell.cluster.kill(dead);
    game.advance();

    for &host in &survivors {
        cell.restart(&[host]);
        game.advance();
        until("it has caught up", || cell.api_of(host).ready().is_ok());
        terminate(&cell, host);
        cell.restart(&[host]);
        game.advance();
        let log = std::fs::read_to_string(&cell.cluster.node(host).log).unwrap();
        assert!(log.contains("stopping costs groups their majority"));
    }
    game.finish();
}

#[test]
fn two_hosts_go_on_after_all_three_were_stopped_cleanly() {
    let cell = Cell::start(3, &[]);
    let (game, hosts) = (cell.play(), cell.hosts());
    cell.await_health();
    hosts.iter().for_each(|&host| terminate(&cell, host));
    cell.restart(&hosts[..2]);
    game.advance();
    game.finish();
}

#[test]
fn a_copy_from_the_end_of_an_earlier_run_does_not_pass_as_current() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();
    let (a, followers) = game.replicas();
    let (b, c) = (followers[0], followers[1]);
    cell.await_health();

    // The copy is from a clean stop, and is whole in every way.
    cell.cluster.kill(a);
    game.advance();
    terminate(&cell, b);
    let backup = cell.dir.path().join("backup");
    disk::copy(&cell.data(b), &backup).unwrap();
    cell.restart(&[a, b]);
    cell.await_health();

    cell.switch(&[c], "isolate on");
    game.advance();
    cell.cluster.kill(a);
    cell.cluster.kill(b);
    disk::copy(&backup, &cell.data(b)).unwrap();
    cell.switch(&[c], "isolate off");
    // At the second start, the marker matches the old disk again.
    for _ in 0..2 {
        cell.restart(&[b]);
        game.assert_stalled();
    }

    cell.restart(&[a]);
    game.advance();
    game.finish();
}

#[test]
fn backups_that_are_restored_into_new_directories_are_known_to_be_old() {
    let cell = Cell::start(3, &[]);
    let game = cell.play();
    let (a, followers) = game.replicas();
    let (b, c) = (followers[0], followers[1]);
    let backup = |host| cell.dir.path().join(format!("backup-{host}"));
    cell.await_health();

    // The third host is no witness of anything after the backups.
    cell.cluster.kill(c);
    for host in [a, b] {
        terminate(&cell, host);
        disk::copy(&cell.data(host), &backup(host)).unwrap();
    }
    cell.restart(&[a, b]);
    game.advance();
    [a, b].into_iter().for_each(|host| cell.cluster.kill(host));
    for host in [a, b] {
        std::fs::remove_dir_all(cell.data(host)).unwrap();
        std::os::unix::fs::symlink(backup(host), cell.data(host)).unwrap();
    }
    cell.restart(&[a, b, c]);
    for host in [a, b] {
        let log = || std::fs::read_to_string(&cell.cluster.node(host).log).unwrap();
        until("it knows", || log().contains("the disk lacks what this host last saved"));
    }
    game.assert_stalled();
}

#[test]
fn a_local_cluster_takes_its_restart_markers_with_it() {
    let cell = Cell::start(3, &[]);
    let pid = cell.cluster.pid(cell.hosts()[0]).unwrap();
    let open = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap();
    let mut open = open.filter_map(|it| std::fs::read_link(it.ok()?.path()).ok());
    let marker = open.find(|path| path.extension().is_some_and(|it| it == "marker")).unwrap();
    drop(cell);
    assert!(!marker.exists());
}
