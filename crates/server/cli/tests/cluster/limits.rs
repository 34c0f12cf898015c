//! Running out of something is a refusal for newcomers, never a crash, and live matches go on.

use crate::harness::{COMPACT_OFTEN, Cell, Wire, ask, spec, until};
use ironfield_loadtest::api::ApiError;
use ironfield_protocol::client::CloseReason;
use std::net::TcpStream;
use std::os::unix::process::CommandExt;
use std::process::Command;

const DESCRIPTORS: u64 = 400;

fn restart_each(cell: &Cell, adjust: impl Fn(&mut Command)) {
    for host in cell.hosts() {
        cell.cluster.restart_with(host, &adjust).unwrap();
        until("it has caught up", || {
            let metric = |name| cell.metric(host, name);
            metric("ironfield_groups_recovering") == 0.0
                && metric("ironfield_groups_led") + metric("ironfield_groups_followed") > 0.0
        });
    }
}

fn limit_descriptors(command: &mut Command) {
    let limit = || {
        let limit = libc::rlimit { rlim_cur: DESCRIPTORS, rlim_max: DESCRIPTORS };
        // SAFETY: the pointer is to a live value.
        let failed = unsafe { libc::setrlimit(libc::RLIMIT_NOFILE, &limit) } != 0;
        if failed { Err(std::io::Error::last_os_error()) } else { Ok(()) }
    };
    // SAFETY: `setrlimit` may be called between fork and exec.
    unsafe { command.pre_exec(limit) };
}

fn refuses_matches(cell: &Cell) -> bool {
    let answer = cell.api.create(&format!("late-{}", fastrand::u64(..)), &spec(2));
    matches!(answer, Err(ApiError::Refused(status, _)) if status == 503)
}

#[test]
fn a_host_out_of_descriptors_turns_spectators_away_and_keeps_saving() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();
    restart_each(&cell, limit_descriptors);
    game.advance();
    let leader = cell.cluster.node(game.replicas().0);
    let spectate = || Wire::join(leader.edge, &game.spectator_pass().ticket);

    let mut admitted = Vec::new();
    let refusal = loop {
        match spectate() {
            Ok(spectator) => admitted.push(spectator),
            Err(why) => break why,
        }
    };
    assert_eq!(refusal, CloseReason::Overloaded);
    assert!((1..DESCRIPTORS as usize).contains(&admitted.len()));

    // Callers that never say a word, on every port: more than there are descriptors left.
    let ports = [leader.edge, leader.api_address, leader.peer_address].into_iter().cycle();
    let mutes: Vec<_> = ports.take(DESCRIPTORS as usize).map(TcpStream::connect).collect();
    game.advance();
    game.advance();
    drop((admitted, mutes));
    let log = std::fs::read_to_string(&leader.log).unwrap();
    assert!(
        !log.contains("the disk is failing"),
        "unauthenticated callers took the descriptors for segments"
    );

    until("there is room again", || spectate().is_ok());
    cell.await_health();
    game.finish();
}

#[test]
fn nearly_full_disks_refuse_new_matches_and_keep_the_live_one() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();

    // A reserve that no disk has.
    restart_each(&cell, |command| _ = command.arg("--disk-reserve-mib=4000000000"));

    until("new matches are refused", || refuses_matches(&cell));
    game.advance();
    game.finish();
}

#[test]
fn full_disks_stop_nothing_for_good() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let game = cell.play();

    cell.switch(&cell.hosts(), "disk_full on");
    game.assert_stalled();
    until("new matches are refused", || refuses_matches(&cell));
    cell.switch(&cell.hosts(), "disk_full off");

    game.advance();
    ask(|| cell.api.create("after", &spec(2)));
    game.finish();
}
