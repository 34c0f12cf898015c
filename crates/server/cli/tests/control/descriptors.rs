//! A shortage of descriptors while a node starts. No core sees that, so it takes a real process.

use crate::lab::{BINARY, Lab, until};
use std::process::Command;

/// Host 1 of three, once it has met the shortage.
fn short_of_descriptors(lab: &mut Lab, script: &str) {
    (1..=3).for_each(|id| lab.plan(id, "host", ""));
    let mut command = Command::new("sh");
    command.args(["-c", &format!(r#"{script} && exec "$0" "$@""#), BINARY]);
    command.args(&lab.servers[&1].arguments).args([1, 2, 3].map(|id| lab.as_peer(id)));
    lab.server(1).process = Some(lab.spawn(command, "node-1"));
    until("it meets the shortage", || {
        let log = std::fs::read_to_string(lab.path("node-1.log")).ok()?;
        log.contains("Too many open files").then_some(())
    });
}

#[test]
fn a_host_starts_by_itself_once_a_shortage_of_descriptors_is_over() {
    let mut lab = Lab::new(false);
    lab.preload("no_descriptors");
    short_of_descriptors(&mut lab, "touch shortage");
    end_shortage(&mut lab);
}

#[test]
fn a_host_that_is_short_of_descriptors_starts_though_its_program_is_replaced_meanwhile() {
    let mut lab = Lab::new(false);
    lab.preload("no_descriptors");
    short_of_descriptors(&mut lab, r#"cp "$0" program && touch shortage && exec ./program "$@""#);
    std::os::unix::fs::symlink(BINARY, lab.path("newer")).unwrap();
    std::fs::rename(lab.path("newer"), lab.path("program")).unwrap();
    // The program that was replaced must itself try once more.
    let tries = |lab: &Lab| {
        std::fs::read_to_string(lab.path("node-1.log")).unwrap().matches("again").count()
    };
    let before = tries(&lab);
    until("it tries again", || (tries(&lab) > before).then_some(()));
    end_shortage(&mut lab);
}

/// Ends it, and waits for host 1 to found a cell with the others.
fn end_shortage(lab: &mut Lab) {
    std::fs::remove_file(lab.path("shortage")).unwrap();
    for id in [2, 3] {
        let peers = [1, 2, 3].map(|id| lab.as_peer(id));
        lab.server(id).arguments.extend(peers);
        lab.start(id);
    }
    lab.await_members(1, 3);
}

#[test]
fn a_host_that_runs_out_of_descriptors_while_it_starts_keeps_running() {
    let mut lab = Lab::new(false);
    // That is enough to handle signals, and too few for the disk and the listeners.
    short_of_descriptors(&mut lab, "ulimit -n 14");
    let host = lab.server(1).process.as_mut().unwrap();

    host.signal(libc::SIGTERM);

    let status = until("it stops", || host.0.try_wait().unwrap());
    assert!(status.success(), "it did not run until it was told to stop: {status}");
}
