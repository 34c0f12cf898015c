//! After a power cut the disks may be backups, so each match hears its players before it goes on.

use crate::harness::{Bot, COMPACT_OFTEN, Cell, Match, Wire, ask, spec, until};
use ironfield_client::{Failure, Notice};
use ironfield_loadtest::api::ApiError;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::{CutOffReason, Seat};
use std::time::{Duration, Instant};

#[test]
fn matches_resume_by_themselves_after_each_power_cut() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let games = [(); 4].map(|()| cell.play());
    for _ in 0..2 {
        cell.cluster.cut_power().unwrap();
        cell.restart(&cell.hosts());
        games.iter().for_each(Match::advance);
        let log = std::fs::read_to_string(&cell.cluster.node(games[0].replicas().0).log).unwrap();
        assert!(log.contains("every live match is held"));
    }
    games.iter().for_each(|game| drop(game.finish()));
}

#[test]
fn a_match_resumes_after_a_power_cut_from_which_a_player_never_returns() {
    let cell = Cell::start(3, &[]);
    let mut game = cell.create(&spec(5));
    game.seat_bots(5);
    game.advance();
    cell.cluster.cut_power().unwrap();
    let absent = std::mem::take(&mut game.bots.pop().unwrap().seen().turns);
    cell.restart(&cell.hosts());

    assert!(game.status().held);
    for refusal in [cell.api.end(game.id).err(), cell.api.replay(game.id).err()] {
        let is_503 = matches!(&refusal, Some(ApiError::Refused(status, _)) if *status == 503);
        assert!(is_503, "{refusal:?}");
    }
    let on_hold = |host| cell.metric(host, "ironfield_rooms_on_hold");
    until("a metric shows it", || cell.hosts().into_iter().any(|host| on_hold(host) == 1.0));
    // The absent seat has half a minute to object.
    std::thread::sleep(Duration::from_secs(20));
    game.advance();
    let replay = game.finish();
    let turns = Vec::from_iter(replay.turns());
    assert!(absent.iter().all(|(number, bytes)| turns[*number as usize].bytes() == bytes));
}

#[test]
fn backups_that_no_host_notices_change_no_players_turn() {
    let cell = Cell::start(3, &[COMPACT_OFTEN]);
    let (game, hosts) = (cell.play(), cell.hosts());
    let backup = |host| cell.dir.path().join(format!("backup-{host}"));
    hosts.iter().for_each(|&host| cell.cluster.signal(host, libc::SIGSTOP));
    hosts.iter().for_each(|&host| disk::copy(&cell.data(host), &backup(host)).unwrap());
    // The store goes back with the hosts, or its records would expose them.
    let (store, store_backup) = (cell.cluster.store(), cell.dir.path().join("backup-store"));
    store.signal(libc::SIGSTOP);
    disk::copy(&store.objects(), &store_backup).unwrap();
    store.signal(libc::SIGCONT);
    hosts.iter().for_each(|&host| cell.cluster.signal(host, libc::SIGCONT));
    let mut created = std::iter::repeat_with(|| cell.create(&spec(3))).take(50);
    let mut younger = created.find(|it| it.id.group() == game.id.group()).unwrap();
    younger.seat_bots(3);
    younger.advance();
    game.advance();
    let spectator = game.spectator_pass();
    cell.cluster.cut_power().unwrap();
    let had = game.head();
    hosts.iter().for_each(|&host| disk::copy(&backup(host), &cell.data(host)).unwrap());
    store.kill();
    disk::copy(&store_backup, &store.objects()).unwrap();
    store.restart().unwrap();
    cell.restart(&hosts);

    until("the match is cut off", || game.status().cut_off.is_some());
    let cut_off = game.status().cut_off.unwrap();
    assert_eq!(
        (cut_off.reason, &cut_off.confirming[..]),
        (CutOffReason::Ahead, &[][..] as &[Seat])
    );
    assert!(cut_off.turns > 0 && cut_off.turns < had && !cut_off.ahead.is_empty());

    until("every player is told", || game.bots.iter().all(|bot| bot.seen().outcome.is_some()));
    let late = [Bot::join(spectator), Bot::join_from_seed(game.passes[0].clone())];
    let told = format!("{:?}", Notice::Failed(Failure::CutOff { turns: cut_off.turns }));
    let first_copies = game.bots[0].seen().turns.clone();
    for bot in game.bots.iter().chain(&late) {
        until("the client has stopped", || bot.seen().outcome.is_some());
        let seen = bot.seen();
        assert_eq!(seen.outcome, Some(Err(told.clone())));
        assert!(
            seen.turns.iter().all(|turn| turn.0 >= cut_off.turns || first_copies.contains(turn))
        );
    }
    assert!(late.iter().all(|bot| bot.seen().head == cut_off.turns));

    let told = format!("{:?}", Notice::Failed(Failure::CutOff { turns: 0 }));
    for bot in &younger.bots {
        until("the younger match's player is told", || bot.seen().outcome.is_some());
        assert_eq!(bot.seen().outcome, Some(Err(told.clone())));
    }
    let answer = cell.api.inspect(younger.id);
    let is_final = |status, body: &str| status == 409 && body.contains("cut off");
    assert!(
        matches!(&answer, Err(ApiError::Refused(status, body)) if is_final(status.as_u16(), body)),
        "{answer:?}"
    );

    // A client that knows nothing of cut-offs gets the same turns, and is told to stop.
    let edge = cell.cluster.node(hosts[0]).edge;
    let mut wire = Wire::join(edge, &game.passes[1].ticket).unwrap();
    assert_eq!(wire.read_turns(had as usize), Err(CloseReason::Ended));
    assert_eq!(wire.turns.len(), cut_off.turns as usize);
    assert_eq!(ask(|| cell.api.inspect(game.id)).room.turns, cut_off.turns);
}

#[test]
fn a_match_that_ended_after_the_backups_is_never_shown_as_live() {
    let cell = Cell::start(3, &[COMPACT_OFTEN, "--linger-s=0.2"]);
    let (game, hosts) = (cell.play(), cell.hosts());
    let backup = |host| cell.dir.path().join(format!("backup-{host}"));
    hosts.iter().for_each(|&host| cell.cluster.signal(host, libc::SIGSTOP));
    hosts.iter().for_each(|&host| disk::copy(&cell.data(host), &backup(host)).unwrap());
    hosts.iter().for_each(|&host| cell.cluster.signal(host, libc::SIGCONT));
    game.finish();
    until("the match is archived", || game.status().replicas.is_empty());
    let ended = game.status();
    for _ in 0..3 {
        cell.cluster.cut_power().unwrap();
        hosts.iter().for_each(|&host| disk::copy(&backup(host), &cell.data(host)).unwrap());
        std::thread::scope(|scope| {
            for &host in &hosts {
                let (api, began, ended) = (cell.api_of(host), Instant::now(), &ended);
                scope.spawn(move || {
                    while began.elapsed() < Duration::from_secs(3) {
                        api.inspect(ended.id).iter().for_each(|status| assert_eq!(status, ended));
                    }
                });
            }
            cell.restart(&hosts);
        });
        assert_eq!(game.status(), ended);
    }
}

#[test]
fn a_player_cannot_cut_off_a_match_that_is_not_held() {
    let cell = Cell::start(3, &[]);
    let mut game = cell.create(&ironfield_protocol::MatchSpec { start_timeout_s: 1, ..spec(3) });
    game.seat_bots(2);
    game.advance();
    let edge = cell.cluster.node(cell.hosts()[0]).edge;
    let _liar = Wire::rejoin(edge, &game.passes[2].ticket, vec![Vec::new(); 9999]).unwrap();
    game.advance();
    game.finish();
}
