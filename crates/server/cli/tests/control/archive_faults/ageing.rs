//! Cells that are older than their retention. Days pass at once for every process, and the hosts' own sweeps run.

use super::archive_a_match;
use crate::archive::{HASTY, follow, plan_s3, result_of, start_s3};
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, root, until};
use crate::openapi::{Answer, Api};
use crate::player::play;
use crate::saves::post;
use crate::search::labels;
use ironfield_loadtest::cluster::{ChildGuard, disk};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Created, DivergenceReport, Forks, MatchStatus};
use ironfield_server_net::keys::Scope;
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

/// A cell and a store that live by [`begin_day`].
fn ageing_cell(flags: &str) -> (Lab, ChildGuard) {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    fs::write(lab.path("seconds-ahead"), 0_i64.to_ne_bytes()).unwrap();
    lab.preload("fast_forward");
    let s3 = start_s3(&lab, address);
    (lab.with_cell(&format!("{HASTY} --archive s3://bucket {flags}")), s3)
}

fn begin_day(lab: &Lab, day: i64) {
    let file = fs::File::options().write(true).open(lab.path("seconds-ahead")).unwrap();
    file.write_all_at(&(day * 24 * 3600).to_ne_bytes(), 0).unwrap();
    (1..=3).for_each(|host| lab.await_members(host, 3));
}

fn files_of(folder: &Path, id: MatchId) -> Vec<PathBuf> {
    let is_its =
        |path: &PathBuf| path.file_name().unwrap().to_string_lossy().starts_with(&id.to_string());
    disk::files(folder).into_iter().filter(is_its).collect()
}

fn mentions(folder: &Path, word: &str) -> bool {
    let mut contents = disk::files(folder).into_iter().filter_map(|path| fs::read(path).ok());
    contents.any(|bytes| String::from_utf8_lossy(&bytes).contains(word))
}

fn save(api: &Api, id: MatchId) {
    api.status_once(id, |status| !status.room.snapshots.is_empty());
    let saved: MatchStatus = post(api, id, "save", None, json!({})).json();
    assert!(!saved.archived_snapshots.is_empty());
}

/// Archives a match that has diverged, and has been saved and forked. Returns it and its fork.
fn archive_an_eventful_match(api: &Api, label: &str) -> [MatchId; 2] {
    let spec = json!({ "seats": 3, "turn_hz": 50, "snapshot_every_turns": 100 });
    let created = api.create(label, json!({ "label": label, "spec": spec }));
    let (id, seats) = (created.status.id, created.passes.iter().zip([true, true, false]));
    let players = Vec::from_iter(seats.map(|(pass, is_honest)| play(pass, is_honest)));
    until("the evidence is in", || {
        let report: DivergenceReport = api.try_get(&format!("/v1/matches/{id}/divergences/0"))?;
        report.sides.iter().all(|it| it.state.is_some()).then_some(())
    });
    save(api, id);
    let (key, body) = (format!("fork of {label}"), json!({ "label": "fork" }));
    let fork = post(api, id, "fork", Some(&key), body).json::<Created>().status.id;
    for id in [id, fork] {
        post(api, id, "end", None, json!({})).bytes();
        api.status_once(id, |status| status.replicas.is_empty());
    }
    players.into_iter().for_each(|player| drop(player.join().unwrap()));
    [id, fork]
}

fn answer(api: &Api, line: &str) -> Answer {
    let body = match line.rsplit('/').next().unwrap() {
        "passes" => json!({ "seat": 0 }).to_string(),
        "inputs" => json!({ "payload": "00" }).to_string(),
        "broadcast" => json!({ "caches": ["https://cache.example"] }).to_string(),
        "assign" => json!({ "player": "ann" }).to_string(),
        _ => String::new(),
    };
    let key = fastrand::u64(..).to_string();
    until(line, || {
        api.try_send(line, Some(&key), body.clone().into()).filter(|it| it.status != 503)
    })
}

/// Every route that reads, and every route of a match.
fn routes(id: MatchId, side: &str) -> Vec<String> {
    let description = fs::read(root().join("docs/openapi.json")).unwrap();
    let (description, mut lines) = (serde_json::from_slice::<Value>(&description).unwrap(), vec![]);
    for (path, methods) in description["paths"].as_object().unwrap() {
        let is_of_match = path.starts_with("/v1/matches/{id}");
        let id = if path.starts_with("/v1/nodes") { "2".into() } else { id.to_string() };
        let values = [("{id}", &*id), ("{turn}", "0"), ("{seat}", "0"), ("{hash}", side)];
        let path = values.iter().fold(path.clone(), |path, (name, it)| path.replace(name, it));
        for method in ["get"].into_iter().chain(is_of_match.then_some("post")) {
            // A broadcast's files need a ticket.
            if methods.get(method).is_some() && !path.contains('{') {
                lines.push(format!("{} {path}", method.to_uppercase()));
            }
        }
    }
    lines
}

#[test]
fn a_cell_that_has_outlived_every_retention_answers_as_before_beside_a_dead_host() {
    let (mut lab, _s3) = ageing_cell("--retention-days=30");
    let (api, store) = (lab.api(1), lab.path("s3/bucket"));
    let [expired, _] = archive_an_eventful_match(&api, "expired");
    begin_day(&lab, 16);
    let [kept, fork] = archive_an_eventful_match(&api, "kept");
    // With more matches than hosts, some stream's oldest batch comes to name one that has expired.
    ["a", "b", "c"].into_iter().for_each(|label| _ = archive_a_match(&lab, label));
    begin_day(&lab, 26);
    let recent = ["d", "e", "f", "g"].map(|label| archive_a_match(&lab, label));
    // A host sweeps at least once in each of these days.
    let mut days = 32..39;
    let is_swept = || {
        files_of(&store, expired).is_empty() && !mentions(&store.join("feed"), &kept.to_string())
    };
    while !is_swept() {
        let day = days.next().expect("something outlasts its retention");
        begin_day(&lab, day);
        archive_a_match(&lab, &format!("day-{day}"));
    }

    let report: DivergenceReport =
        answer(&api, &format!("GET /v1/matches/{kept}/divergences/0")).json();
    let mut lines = routes(kept, &report.sides[0].hash.to_string());
    lines.push(format!("GET /v1/matches/{kept}/divergences/0/states/0123456789abcdef"));
    let statuses = || Vec::from_iter(lines.iter().map(|line| (line, answer(&api, line).status)));
    let before = statuses();
    let denied = before.iter().filter(|(_, status)| !matches!(status, 200 | 201 | 409));
    assert_eq!(Vec::from_iter(denied), [&(lines.last().unwrap(), 404)]);
    assert_eq!(answer(&api, &format!("GET /v1/matches/{expired}")).status, 404);

    lab.kill(3);
    recent.into_iter().for_each(|id| drop(follow(&api, &mut String::new(), result_of(id))));
    until("the feed has an end", || catch_up(&lab, String::new()));
    assert_eq!(statuses(), before);
    assert_eq!(
        ["kept", "expired"].map(|it| labels(&api, &format!("label={it}&over=true")).len()),
        [1, 0]
    );
    let forks: Forks = answer(&api, &format!("GET /v1/matches/{kept}/forks")).json();
    assert!(forks.forks.iter().any(|it| it.id == fork));
    until("its loss is accepted", || {
        lab.run(1, "admin accept-loss 3").status.success().then_some(())
    });
    assert_eq!(answer(&api, &format!("GET /v1/matches/{expired}")).status, 404);
}

#[test]
fn a_sweep_reads_only_the_days_that_have_expired_and_the_store_is_listed_once_in_a_retention() {
    let (lab, _s3) = ageing_cell("--retention-days=30");
    let store = lab.path("s3/bucket");
    let (mut day, plan) = (0, store.join("expiry/replays/0"));
    // Lets days pass, until one before `limit` on which this holds. A host sweeps at least once in each.
    let mut pass_days = |limit: i64, what: &str, holds: &dyn Fn() -> bool| {
        while !holds() {
            day += 1;
            assert!(day < limit, "{what}");
            begin_day(&lab, day);
            archive_a_match(&lab, &format!("day-{day}"));
        }
        day
    };
    let first = archive_a_match(&lab, "first");
    pass_days(10, "no plan is made", &|| plan.join("progress").exists());
    // Only a listing could find this.
    let stray = store.join("replays/0/stray");
    fs::File::create(&stray).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let days = std::cell::Cell::new(0);
    pass_days(30, "", &|| days.replace(days.get() + 1) == 5);
    assert!(stray.exists(), "a routine sweep has listed the store");

    // This plan has the first match, and lasts until well after that has expired.
    fs::remove_dir_all(&plan).unwrap();
    pass_days(25, "a lost plan is not made again", &|| plan.join("progress").exists());
    assert!(!stray.exists());
    fs::File::create(&stray).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let gone_on =
        pass_days(40, "a match outlasts its retention", &|| files_of(&store, first).is_empty());
    assert!(gone_on >= 30 && stray.exists(), "it went on day {gone_on}");
    pass_days(65, "the store is never listed again", &|| !stray.exists());
}

#[test]
fn the_index_keeps_no_player_of_an_expired_match_though_it_has_younger_ones_in_the_same_file() {
    let (lab, _s3) = ageing_cell("--retention-days=2");
    let (api, index) = (lab.api(1), lab.path("s3/bucket/index"));
    archive_a_match(&lab, "oldest");
    assert_eq!(labels(&api, "label=oldest").len(), 1);
    // On the seventh day it would be compared with the store.
    for half_day in 1..14 {
        let file = fs::File::options().write(true).open(lab.path("seconds-ahead")).unwrap();
        file.write_all_at(&(half_day * 12 * 3600_i64).to_ne_bytes(), 0).unwrap();
        (1..=3).for_each(|host| lab.await_members(host, 3));
        archive_a_match(&lab, &format!("younger-{half_day}"));
        assert!(!labels(&api, "label=younger").is_empty());
    }
    until("it has left the index", || {
        (mentions(&index, "younger") && !mentions(&index, "oldest")).then_some(())
    });
}

#[test]
fn a_matchs_snapshots_and_forks_are_kept_for_as_long_as_it_is() {
    let lab = Lab::new(false).with_cell(&format!("{HASTY} --retention-days=0.00003"));
    let api = lab.api(1);
    let created =
        api.create("long", json!({ "spec": { "turn_hz": 50, "snapshot_every_turns": 100 } }));
    created.passes.iter().for_each(|pass| drop(play(pass, true)));
    let id = created.status.id;
    save(&api, id);
    post(&api, id, "fork", Some("early"), json!({})).bytes();
    // Some host has finished a sweep by the time that the fourth of these has been deleted.
    for _ in 0..4 {
        let stray = lab.store.objects().join("replays/0/stray");
        fs::write(&stray, "").unwrap();
        until("a host has swept", || (!stray.exists()).then_some(()));
    }
    assert_eq!(answer(&api, &format!("GET /v1/matches/{id}/forks")).json::<Forks>().forks.len(), 1);
    let files = files_of(&lab.store.objects(), id);
    assert!(files.iter().any(|it| it.extension().unwrap() == "snapshot"));
}

#[test]
fn an_old_file_of_a_buckets_index_hides_no_match_and_keeps_no_player_of_one_that_is_gone() {
    let (mut lab, _s3) = ageing_cell("--admit-all");
    let (api, index) = (lab.api(1), lab.path("s3/bucket/index"));
    // These fill one file, and begin the next.
    let ids = Vec::from_iter((0..36).map(|number| {
        let player = |seat| format!("{:x<64}", format!("of-{number}-{seat}"));
        let body =
            json!({ "spec": { "seats": 250 }, "players": Vec::from_iter((0..250).map(player)) });
        let id = api.create(&number.to_string(), body).status.id;
        post(&api, id, "end", None, json!({})).bytes();
        id
    }));
    ids.iter().for_each(|&id| drop(api.status_once(id, |status| status.replicas.is_empty())));
    assert_eq!(labels(&api, "").len(), 36);

    begin_day(&lab, 15);
    assert_eq!(labels(&api, "").len(), 36);
    (1..=3).for_each(|host| lab.kill(host));
    let files = disk::files(&index).into_iter().filter(|it| !it.ends_with("manifest"));
    assert!(files.map(|it| fs::write(it, b"rot").unwrap()).count() > 0);
    (1..=3).for_each(|host| lab.start(host));
    assert_eq!(labels(&api, "").len(), 36);

    // Two hosts that keep the index at once leave a file that the manifest does not list.
    fs::write(index.join("0/1"), "of-1-0").unwrap();
    // An operator deletes all matches but one.
    let gone = ids[1..].iter().flat_map(|&id| files_of(&lab.path("s3/bucket/replays"), id));
    gone.for_each(|path| fs::remove_file(path).unwrap());
    begin_day(&lab, 23);
    until("their players have left the index", || {
        assert_eq!(labels(&api, "").len(), 1);
        (1..36).all(|number| !mentions(&index, &format!("of-{number}-"))).then_some(())
    });
}

#[test]
fn a_read_only_key_gets_the_replay_of_an_expired_matchs_fork_beside_a_dead_host() {
    let (mut lab, _s3) = ageing_cell("--retention-days=30");
    let (api, reader) = (lab.api(1), crate::scopes::client(&lab, Scope::ReadOnly));
    let archive = |id| {
        post(&api, id, "end", None, json!({})).bytes();
        api.status_once(id, |status| status.replicas.is_empty());
    };
    let parent = api.create_running("parent");
    api.status_once(parent, |status| status.room.turns > 0);
    archive(parent);
    begin_day(&lab, 20);
    let fork = post(&api, parent, "fork", Some("fork"), json!({})).json::<Created>().status.id;
    archive(fork);
    let mut days = 32..39;
    while answer(&api, &format!("GET /v1/matches/{parent}")).status != 404 {
        let day = days.next().expect("the parent outlasts its retention");
        begin_day(&lab, day);
        archive_a_match(&lab, &format!("day-{day}"));
    }
    lab.kill(3);
    let line = format!("GET /v1/matches/{fork}/replay");
    assert_eq!(answer(&api, &line).bytes(), answer(&reader, &line).bytes());
}
