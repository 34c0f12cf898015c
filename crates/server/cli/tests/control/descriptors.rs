//! A shortage of descriptors while a node starts. No core sees that, so it takes a real process.

use crate::lab::{BINARY, Lab, until};
use std::process::Command;

#[test]
#[should_panic(expected = "it did not run until it was told to stop")]
fn a_host_that_runs_out_of_descriptors_while_it_starts_keeps_running() {
    let mut lab = Lab::new(false);
    (1..=3).for_each(|id| lab.plan(id, "host", ""));
    // That is enough to handle signals, and too few for the disk and the listeners.
    let mut command = Command::new("sh");
    command.args(["-c", r#"ulimit -n 14 && exec "$0" "$@""#, BINARY]);
    command.args(&lab.servers[&1].arguments).args([1, 2, 3].map(|id| lab.as_peer(id)));
    let mut host = lab.spawn(command, "node-1");
    until("it meets the shortage", || {
        let log = std::fs::read_to_string(lab.path("node-1.log")).ok()?;
        log.contains("Too many open files").then_some(())
    });

    host.signal(libc::SIGTERM);

    let status = until("it stops", || host.0.try_wait().unwrap());
    assert!(status.success(), "it did not run until it was told to stop: {status}");
}
