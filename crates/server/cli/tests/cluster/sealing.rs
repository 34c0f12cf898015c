//! A group that may have lost a saved turn is sealed by an operator, and its matches are cut off.

use crate::damage::{admin, first_segment, has_problem};
use crate::harness::{Bot, COMPACT_OFTEN, Cell, Match, ask, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::{CutOffReason, NodeId, TurnNumber};
use std::process::Output;

fn errors(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into()
}

fn accept_loss(cell: &Cell, at: NodeId, lost: NodeId) {
    let accept = || errors(&admin(cell, at, &format!("accept-loss {lost}")));
    until("the loss is accepted", || accept().contains("already accepted"));
}

fn seal_all(cell: &Cell, at: NodeId) {
    until("no group stands still", || {
        admin(cell, at, "accept-damage --all --yes");
        let view = cell.api_of(at).cluster();
        view.is_ok_and(|it| it.groups.iter().all(|group| group.stopped.is_none() && !group.stalled))
    });
}

/// Leaves the force-close of a stopped group with only what the disks have.
pub fn lose_live_copy(cell: &Cell, game: &Match) {
    let copy = cell.cluster.store().objects().join(format!("live/0/{}", game.id.group()));
    assert!(std::fs::remove_dir_all(&copy).is_ok() || !copy.exists());
}

/// Starts a host with no restart marker.
fn reboot(cell: &Cell, host: NodeId) {
    let nowhere = cell.dir.path().join("no-marker");
    cell.cluster.restart_with(host, |it| _ = it.env("RUNTIME_DIRECTORY", nowhere)).unwrap();
}

/// Holds the archived prefix against every turn that a client got. Returns its file, and its length.
pub fn check_prefix(cell: &Cell, game: &Match) -> (Vec<u8>, TurnNumber) {
    until("every client is told", || game.bots.iter().all(|bot| bot.seen().outcome.is_some()));
    let (status, file) = (game.status(), ask(|| cell.api.replay(game.id)));
    let replay = Replay::read(&file, BODY_BYTES_MAX).unwrap();
    let (cut_off, turns) = (status.cut_off.expect("it is cut off"), Vec::from_iter(replay.turns()));
    assert!(cut_off.reason == CutOffReason::Sealed && !replay.is_complete());
    for bot in &game.bots {
        let seen = bot.seen();
        assert!(matches!(&seen.outcome, Some(Err(notice)) if notice.contains("CutOff")));
        for (number, bytes) in &seen.turns {
            let kept = turns.get(*number as usize);
            assert!(kept.is_none_or(|kept| kept.bytes() == bytes), "turn {number} differs");
        }
    }
    (file, replay.turn_count())
}

fn head(game: &Match) -> TurnNumber {
    game.bots.iter().map(|bot| bot.seen().head).max().unwrap()
}

#[test]
fn a_deposed_leaders_unsaved_turns_are_not_kept_and_the_match_is_resumed_under_a_new_id() {
    let cell = Cell::start(5, &[]);
    let game = cell.play();
    let (leader, others) = game.replicas();
    cell.switch(&[leader], "isolate on");
    let shared = game.head();
    game.advance();
    [leader, others[0], others[1]].into_iter().for_each(|host| cell.cluster.kill(host));
    cell.restart(&[leader]);
    others.iter().for_each(|&lost| accept_loss(&cell, leader, lost));

    let remedy = format!(
        "accept-damage {}`, which force-closes the group and aborts its matches: 1 ({})",
        game.id.group(),
        game.id
    );
    until("health names the remedy", || has_problem(&cell, &remedy));
    game.assert_stalled();
    let listed = admin(&cell, leader, "accept-damage --all");
    assert!(!listed.status.success() && errors(&listed).contains(&game.id.to_string()));
    assert!(has_problem(&cell, &remedy), "to list them has changed something");

    lose_live_copy(&cell, &game);
    seal_all(&cell, leader);
    let (file, kept) = check_prefix(&cell, &game);
    assert!(kept + 2 >= shared && kept < head(&game));

    let mut resumed = cell.create_from(&file);
    resumed.bots.extend(resumed.passes.clone().into_iter().map(Bot::join_from_seed));
    until("it is past the cut", || resumed.head() > kept);
    resumed.advance();
    resumed.end();
    let prefix = Replay::read(&file, BODY_BYTES_MAX).unwrap();
    let whole = Replay::read(&ask(|| cell.api.replay(resumed.id)), BODY_BYTES_MAX).unwrap();
    assert!(resumed.id != game.id && whole.turn_count() > kept);
    assert!(prefix.turns().zip(whole.turns()).all(|(kept, played)| kept.bytes() == played.bytes()));

    // The two have a majority, and turns that the prefix lacks.
    cell.restart(&others);
    until("the prefix has grown", || game.status().room.turns + 2 >= head(&game));
    assert!(check_prefix(&cell, &game).1 <= head(&game) + 2);
}

#[test]
fn two_wiped_disks_cut_off_every_match_of_a_busy_cell_which_then_plays_new_ones() {
    let cell = Cell::start(3, &[COMPACT_OFTEN, "--rooms-per-group=2"]);
    let (games, hosts) = ([(); 8].map(|()| cell.play()), cell.hosts());
    let played = games.each_ref().map(Match::head);
    games[0].advance();
    for &host in &hosts[1..] {
        cell.cluster.kill(host);
        disk::wipe(&cell.data(host)).unwrap();
    }
    cell.restart(&hosts[1..]);
    until("they have stopped", || has_problem(&cell, "accept-damage"));
    seal_all(&cell, hosts[0]);
    for (game, played) in games.iter().zip(played) {
        assert!(check_prefix(&cell, game).1 >= played);
    }
    cell.await_health();
    cell.play().finish();
}

#[test]
fn a_sealed_match_gets_its_replay_once_its_last_segment_can_be_read_again() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let (game, hosts) = (cell.play(), cell.hosts());
    let segments = || {
        let mut files = disk::files(&cell.data(hosts[0]).join("segments"));
        files.retain(|it| it.to_string_lossy().contains(&game.id.group().to_string()));
        files.len()
    };
    until("the log can no longer make the first segment", || segments() > 4);
    for &host in &hosts[1..] {
        cell.cluster.kill(host);
        disk::wipe(&cell.data(host)).unwrap();
    }
    let (file, _) = first_segment(&cell, hosts[0], game.id).unwrap();
    let aside = cell.dir.path().join("aside");
    std::fs::rename(&file, &aside).unwrap();
    cell.restart(&hosts[1..]);
    until("they have stopped", || {
        has_problem(&cell, &format!("accept-damage {}", game.id.group()))
    });
    lose_live_copy(&cell, &game);
    seal_all(&cell, hosts[0]);
    // It is read again for this long, which would use up most of the next wait.
    std::thread::sleep(std::time::Duration::from_secs(20));
    let has_lost_turns = || cell.api.inspect(game.id).ok().map(|it| it.turns_lost);
    until("it is archived without its turns", || has_lost_turns() == Some(true));

    std::fs::rename(&aside, &file).unwrap();
    until("its turns are back", || has_lost_turns() == Some(false));
    assert!(check_prefix(&cell, &game).1 > 0);
}

#[test]
fn a_sealed_match_whose_disk_lacks_a_segment_is_forked_from_the_turns_of_its_live_copy() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let (game, hosts, store) = (cell.play(), cell.hosts(), cell.cluster.store());
    let count = |folder: std::path::PathBuf| {
        let files = disk::files(&folder).into_iter();
        files.filter(|it| it.to_string_lossy().contains(&game.id.group().to_string())).count()
    };
    until("the log can no longer make the first segment, and the copy has it", || {
        count(cell.data(hosts[0]).join("segments")) > 4 && count(store.objects().join("live")) > 4
    });
    // The disk gets ahead of the copy.
    store.kill();
    game.advance();
    game.advance();
    for &host in &hosts[1..] {
        cell.cluster.kill(host);
        disk::wipe(&cell.data(host)).unwrap();
    }
    cell.cluster.kill(hosts[0]);
    std::fs::remove_file(first_segment(&cell, hosts[0], game.id).unwrap().0).unwrap();
    store.restart().unwrap();
    cell.restart(&hosts);
    until("they have stopped", || {
        has_problem(&cell, &format!("accept-damage {}", game.id.group()))
    });
    seal_all(&cell, hosts[0]);
    // The segment is read again for this long, which would use up most of the next wait.
    std::thread::sleep(std::time::Duration::from_secs(20));
    until("the disk's turns are given up", || {
        cell.api.inspect(game.id).is_ok_and(|it| it.turns_lost)
    });
    until("the copy's are rescued", || cell.api.replay(game.id).is_ok());

    let rescued = Replay::read(&ask(|| cell.api.replay(game.id)), BODY_BYTES_MAX).unwrap();
    let fork = ask(|| cell.api.fork_unnamed(game.id, "fork")).status;
    assert_eq!(fork.parent.unwrap().turns, rescued.turn_count());
    assert!((1..game.status().room.turns).contains(&rescued.turn_count()));
}

/// One host is dead, and the operator names the other by mistake while that reboots.
#[test]
fn a_mistaken_accept_loss_changes_no_turn_and_cuts_nothing_off() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let (game, hosts) = (cell.play(), cell.hosts());
    let [stays, reboots, dies] = hosts[..] else { unreachable!() };
    cell.cluster.kill(dies);
    game.advance();
    cell.cluster.kill(reboots);
    accept_loss(&cell, stays, reboots);
    reboot(&cell, reboots);
    until("health names the dead host", || has_problem(&cell, &format!("accept-loss {dies}")));
    game.assert_stalled();
    accept_loss(&cell, stays, dies);
    game.advance();

    cell.restart(&[dies]);
    until("it is taken back", || {
        admin(&cell, stays, &format!("give-up {dies} --undo")).status.success()
    });
    cell.await_health();
    cell.cluster.kill(stays);
    game.advance();
    game.finish();
}
