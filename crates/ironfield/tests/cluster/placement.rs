//! One sick host stops no new match, and groups that stay empty go away.

use crate::harness::{Cell, SEAL_OFTEN, ask, until};

#[test]
fn a_match_made_while_a_host_is_down_gets_its_third_copy_and_outlives_its_leader() {
    let cell = Cell::start(3, &[SEAL_OFTEN]);
    let down = cell.hosts()[2];
    cell.cluster.kill(down);
    let game = cell.play();

    cell.restart(&[down]);
    cell.await_health();
    cell.cluster.kill(game.replicas().0);
    game.advance();
    game.finish();
}

#[test]
fn matches_are_made_while_a_disk_is_dead_and_its_host_is_then_replaced() {
    let cell = Cell::start(4, &["--replace-after-s=2"]);
    let old = cell.play();
    let sick = old.replicas().1[0];
    cell.switch(&[sick], "disk_full on");
    let new = cell.play();

    until("it is replaced", || {
        [&old, &new].iter().all(|game| !game.status().replicas.contains(&sick))
    });
    old.advance();
    new.advance();
}

#[test]
fn a_match_is_still_found_in_the_archive_after_its_group_is_disbanded() {
    let cell = Cell::start(3, &["--linger-s=0.5", "--disband-after-s=1"]);
    let game = cell.play();
    let replay = game.finish();
    let is_held = || ask(|| cell.api.cluster()).groups.iter().any(|it| it.id == game.id.group());
    until("its group is disbanded", || !is_held());

    assert_eq!(game.status().room.turns as usize, replay.turns().count());
    cell.play().finish();
}
