//! A cell's bucket tells backups of every disk from a power cut.

use crate::archive::{end, plan_s3, start_s3};
use crate::lab::{Lab, until};
use crate::player::play;
use crate::saves::{assert_refused, post};
use ironfield_client::{Client, Failure, Notice, Options};
use ironfield_loadtest::cluster::{ChildGuard, disk};
use ironfield_protocol::CutOffReason;
use ironfield_protocol::api::ProblemCode::Conflict;
use ironfield_protocol::api::{Created, FeedEvent, FeedPage, MatchPage, Phase};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec, Replay};
use serde_json::json;
use std::time::Duration;

fn cell_with_a_bucket() -> (Lab, ChildGuard) {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let s3 = start_s3(&lab, address);
    (lab.with_cell("--archive s3://bucket"), s3)
}

/// Waits until each host has recorded an age that it has reached by now. The first new record may be an older one.
fn await_records(lab: &Lab) {
    await_records_in(&lab.path("s3/bucket"));
}

fn await_records_in(bucket: &std::path::Path) {
    let read = || {
        let founding = std::fs::read_dir(bucket.join("witness/0")).ok()?.next()?.ok()?;
        let records = (1..=3).map(|host| std::fs::read(founding.path().join(host.to_string())));
        records.collect::<Result<Vec<_>, _>>().ok()
    };
    let mut last = until("every host has a record", read);
    for _ in 0..2 {
        let are_new = |now: &Vec<_>| now.iter().zip(&last).all(|(now, last)| now != last);
        last = until("every record is replaced", || read().filter(are_new));
    }
}

fn cut_power(lab: &mut Lab) {
    (1..=3).for_each(|host| lab.switch(host, "power_loss"));
    (1..=3).for_each(|host| lab.kill(host));
}

fn copy(lab: &Lab, from: &str, to: &str) {
    let path = |name, host| lab.path(&format!("{name}-{host}"));
    (1..=3).for_each(|host| disk::copy(&path(from, host), &path(to, host)).unwrap());
}

fn back_up(lab: &mut Lab) {
    (1..=3).for_each(|host| lab.signal(host, libc::SIGSTOP));
    copy(lab, "data", "backup");
    (1..=3).for_each(|host| lab.signal(host, libc::SIGCONT));
}

fn restore(lab: &mut Lab) {
    cut_power(lab);
    copy(lab, "backup", "data");
    (1..=3).for_each(|host| lab.start(host));
}

#[test]
fn backups_of_every_disk_are_exposed_though_all_have_rebooted_and_no_player_returns() {
    let (mut lab, _s3) = cell_with_a_bucket();
    let id = lab.api(1).create_running("witnessed");
    back_up(&mut lab);
    let younger = lab.api(1).create_running("younger");
    await_records(&lab);
    restore(&mut lab);

    lab.await_problem(1, &format!("Group {} stands still", id.group()));
    for id in [id, younger] {
        assert_eq!(lab.api(1).call(&format!("GET /v1/matches/{id}")).status, 503);
    }
    lab.run_ok(1, &format!("admin accept-damage {}", id.group()));
    let status = lab.api(1).status_once(id, |status| status.cut_off.is_some());
    assert_eq!(status.cut_off.unwrap().reason, CutOffReason::Sealed);

    let seals = |query: &str| {
        let events = lab.api(2).try_get::<FeedPage>(&format!("/v1/feed?{query}"))?.events;
        let prefix = |event| match event {
            FeedEvent::Sealed { id_prefix, .. } => Some(id_prefix),
            _ => None,
        };
        Some(Vec::from_iter(events.into_iter().filter_map(prefix)))
    };
    let prefixes = until("the seal is in the feed", || seals("sealed=true")?.pop());
    assert!(id.to_string().starts_with(&prefixes) && prefixes.len() == 16, "{prefixes}");
    assert_eq!(until("the feed is read", || seals("cut_off=true")), [""; 0]);
}

#[test]
fn a_player_whose_removal_a_seal_has_lost_comes_back_by_neither_a_fork_nor_an_upload() {
    let (mut lab, _s3) = cell_with_a_bucket();
    let spec = json!({ "turn_hz": 50, "start_timeout_s": 0 });
    let body = json!({ "spec": spec, "players": ["ann", "cheat"] });
    let id = lab.api(1).create("ranked", body).status.id;
    lab.api(1).status_once(id, |it| it.room.turns > 5);
    back_up(&mut lab);
    post(&lab.api(1), id, "seats/1/remove", None, json!({})).bytes();
    await_records(&lab);
    restore(&mut lab);
    lab.await_problem(1, &format!("Group {} stands still", id.group()));
    crate::lost_cells::lose_live_copies(&lab.path("s3/bucket"));
    lab.run_ok(1, &format!("admin accept-damage {}", id.group()));
    let api = lab.api(1);
    let status = api.status_once(id, |status| status.cut_off.is_some());
    assert!(!status.result.unwrap().seats[1].removed);

    assert_refused(post(&api, id, "fork", None, json!({})), 400, "was sealed");
    let send = |line: &str, body: &[u8]| {
        until(line, || api.try_send(line, None, body.to_vec()).filter(|it| it.status != 503))
    };
    let download = |query| send(&format!("GET /v1/matches/{id}/replay?{query}"), &[]).bytes();
    let upload = |file: &[u8]| send("POST /v1/matches/from-replay", file);
    let file = download("version=2");
    let rewritten = Replay::read(&file, BODY_BYTES_MAX).unwrap().write(Codec::Plain);
    for file in [file, rewritten, download("version=2&codec=plain")] {
        assert_refused(upload(&file), 400, "was sealed");
    }
    let unnamed: Created = upload(&download("version=1")).json();
    assert!(unnamed.status.result.unwrap().seats.iter().all(|it| it.player.is_none()));
}

#[test]
fn a_power_cut_long_into_an_outage_of_the_store_plays_on_after_accept_archive() {
    let mut lab = Lab::new(false).with_cell("--record-due-within-s 1");
    let Created { status, passes } = lab.api(1).create("duel", json!({}));
    let players = Vec::from_iter(passes.iter().map(|pass| play(pass, true)));
    let advance = |lab: &Lab, by| {
        let turns = lab.api(1).status_once(status.id, |_| true).room.turns;
        lab.api(1).status_once(status.id, |status| status.room.turns > turns + by);
    };
    advance(&lab, 10);
    lab.store.kill();
    advance(&lab, 30);
    cut_power(&mut lab);
    lab.store.restart().unwrap();
    (1..=3).for_each(|host| lab.start(host));
    (1..=3).for_each(|host| {
        lab.await_problem(1, &format!("Host {host} has rebooted, and its record"))
    });
    assert_eq!(lab.api(1).call(&format!("GET /v1/matches/{}", status.id)).status, 503);

    lab.run_ok(1, "admin accept-archive");
    advance(&lab, 10);
    end(&lab.api(1), status.id);
    let worlds = Vec::from_iter(players.into_iter().map(|it| it.join().unwrap().hash()));
    assert_eq!(worlds, [worlds[0]; 2]);
}

#[test]
fn an_emptied_store_does_not_let_backups_pass() {
    let mut lab = Lab::new(false).with_cell("");
    let id = lab.api(1).create_running("witnessed");
    back_up(&mut lab);
    cut_power(&mut lab);
    lab.store.empty().unwrap();
    copy(&lab, "backup", "data");
    (1..=3).for_each(|host| lab.start(host));
    lab.await_problem(1, "accept-archive");
    // A host asks every two seconds.
    std::thread::sleep(Duration::from_secs(5));
    (1..=3).for_each(|host| lab.await_problem(1, &format!("Host {host} has rebooted, and waits")));
    assert_eq!(lab.api(1).call(&format!("GET /v1/matches/{id}")).status, 503);
}

#[test]
fn the_order_that_accepts_an_emptied_store_does_not_accept_backups_too() {
    let mut lab = Lab::new(false).with_cell("--record-due-within-s 1");
    let id = lab.api(1).create_running("witnessed");
    // Three seconds of turns give every disk a due age.
    lab.api(1).status_once(id, |status| status.room.turns > 150);
    back_up(&mut lab);
    cut_power(&mut lab);
    lab.store.empty().unwrap();
    copy(&lab, "backup", "data");
    (1..=3).for_each(|host| lab.start(host));
    lab.await_problem(1, "does not find the cell's archive");
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    (1..=3).for_each(|host| {
        lab.await_problem(1, &format!("Host {host} has rebooted, and its record"))
    });
    assert_eq!(lab.api(1).call(&format!("GET /v1/matches/{id}")).status, 503);

    let order = format!("admin accept-damage {}", id.group());
    until("it is sealed", || lab.run(1, &order).status.success().then_some(()));
    let status = lab.api(1).status_once(id, |status| status.cut_off.is_some());
    assert_eq!(status.cut_off.unwrap().reason, CutOffReason::Sealed);
}

#[test]
fn idle_hosts_put_their_records_in_an_emptied_store_once_it_is_accepted() {
    let lab = Lab::new(false).with_cell("");
    let records = || {
        let founding =
            std::fs::read_dir(lab.store.objects().join("witness/0")).ok()?.next()?.ok()?;
        let records = (1..=3).map(|host| std::fs::read(founding.path().join(host.to_string())));
        records.collect::<Result<Vec<_>, _>>().ok()
    };
    until("the hosts are idle", || {
        let before = records()?;
        std::thread::sleep(Duration::from_secs(5));
        (records()? == before).then_some(())
    });
    lab.store.empty().unwrap();
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    until("every host has a record", records);
}

#[test]
fn a_cell_that_still_uses_format_3_names_its_wait_for_the_store_and_plays_on() {
    let mut lab = Lab::new(false).with_hosts(["--format-max=3", "", ""]);
    let id = lab.api(1).create_running("half upgraded");
    lab.store.kill();
    cut_power(&mut lab);
    (1..=3).for_each(|host| lab.start(host));
    (2..=3).for_each(|host| lab.await_problem(2, &format!("Host {host} has rebooted, and waits")));
    lab.store.restart().unwrap();
    lab.api(1).status_once(id, |status| status.leader.is_some());
}

#[test]
fn a_true_power_cut_is_not_taken_for_backups_and_waits_only_for_the_store() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell("--archive s3://bucket");
    let Created { status, passes } = lab.api(1).create("duel", json!({}));
    let players = Vec::from_iter(passes.iter().map(|pass| play(pass, true)));
    let (id, s3) = (status.id, s3);
    let advance = |lab: &Lab| {
        let turns = lab.api(1).status_once(id, |_| true).room.turns;
        lab.api(1).status_once(id, |status| status.room.turns > turns + 10);
    };
    advance(&lab);
    await_records(&lab);
    cut_power(&mut lab);
    (1..=3).for_each(|host| lab.start(host));
    advance(&lab);

    drop(s3);
    cut_power(&mut lab);
    (1..=3).for_each(|host| lab.start(host));
    (1..=3).for_each(|host| lab.await_problem(1, &format!("Host {host} has rebooted, and waits")));
    let _s3 = start_s3(&lab, address);
    advance(&lab);
    end(&lab.api(1), id);
    let worlds = Vec::from_iter(players.into_iter().map(|it| it.join().unwrap().hash()));
    assert_eq!(worlds, [worlds[0]; 2]);
    for host in 1..=3 {
        let log = std::fs::read_to_string(lab.path(&format!("node-{host}.log"))).unwrap();
        assert!(!log.contains("it is old"), "{log}");
    }
}

#[test]
fn health_fails_while_a_bucket_that_works_refuses_the_records_and_not_in_an_outage() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let s3 = start_s3(&lab, address);
    // A file where their folder belongs makes those writes fail, and no others.
    let obstacle = lab.path("s3/bucket/witness");
    std::fs::write(&obstacle, "").unwrap();
    let lab = lab.with_unwell_hosts(["--archive s3://bucket"; 3]);
    let failures = || lab.metric(1, "ironfield_witness_failures_total").unwrap();
    (1..=3).for_each(|host| lab.await_problem(1, &format!("Host {host} cannot keep the record")));
    assert!(failures() >= 2.0);
    let id = lab.api(1).create_running("unwitnessed");

    std::fs::remove_file(obstacle).unwrap();
    await_records(&lab);
    lab.await_members(1, 3);

    let before = failures();
    drop(s3);
    until("the outage is counted", || (failures() >= before + 3.0).then_some(()));
    lab.await_members(1, 3);
    let turns = lab.api(1).status_once(id, |_| true).room.turns;
    lab.api(1).status_once(id, |status| status.room.turns > turns + 10);
}

#[test]
fn without_a_bucket_a_fork_whose_loading_backups_have_undone_is_cut_off_and_stays_so() {
    let mut lab = Lab::new(false).with_cell("");
    let api = lab.api(1);
    let parent = api.create_running("parent");
    api.status_once(parent, |it| it.room.turns > 7);
    let (line, body) = (format!("POST /v1/matches/{parent}/fork"), json!({ "turns": 7 }));
    let fork = || post(&api, parent, "fork", Some("once"), body.clone());
    (1..=3).for_each(|host| lab.switch(host, "archive_down on"));
    let id = until("a fork is left loading", || {
        assert_eq!(api.send(&line, Some("once"), body.to_string().into()).status, 503);
        let matches = api.try_get::<MatchPage>("/v1/matches")?.matches;
        Some(matches.iter().find(|it| it.room.phase == Phase::Loading)?.id)
    });
    post(&api, id, "passes", None, json!({ "seat": 0 })).assert_refused(409, Conflict, "loading");
    back_up(&mut lab);
    (1..=3).for_each(|host| lab.switch(host, "archive_down off"));
    let made: Created = fork().json();
    restore(&mut lab);

    let mut player = Client::connect(made.passes[0].clone(), Options::default()).unwrap();
    let failure = until("the player is answered", || {
        player.wait(Duration::from_millis(50));
        assert!(player.next_request().is_none());
        std::iter::from_fn(|| player.next_notice()).find(|it| matches!(it, Notice::Failed(_)))
    });
    assert_eq!(failure, Notice::Failed(Failure::CutOff { turns: 0 }));
    fork().assert_refused(409, Conflict, "cut off");
}

#[test]
fn in_format_3_every_host_knows_of_overdue_records_and_accept_archive_excuses_them() {
    let mut lab = Lab::new(false).with_cell("--format-max 3 --record-due-within-s 1");
    let id = lab.api(1).create_running("held back");
    // Each host takes over two seconds for this, which gives its disk a due age.
    await_records_in(&lab.store.objects());
    let turns = lab.api(1).status_once(id, |_| true).room.turns;
    cut_power(&mut lab);
    std::fs::remove_dir_all(lab.store.objects().join("witness")).unwrap();
    (1..=3).for_each(|host| lab.start(host));
    (1..=3).for_each(|host| {
        lab.await_problem(1, &format!("Host {host} has rebooted, and its record"))
    });
    lab.run_ok(1, "admin accept-archive");
    lab.api(1).status_once(id, |status| status.leader.is_some() && status.room.turns >= turns);
}
