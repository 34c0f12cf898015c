//! Finding matches, live or archived, by player, label and date.

use crate::archive::{HASTY, plan_s3, start_s3};
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, text, until};
use crate::openapi::Api;
use crate::seaweed::{IN_BUCKET, Seaweed};
use crate::wiped_hosts::wipe;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::ProblemCode::BadRequest;
use ironfield_protocol::api::{FeedPage, MatchPage, MatchStatus};
use ironfield_protocol::{CellId, GroupId, MatchId};
use serde::Deserialize;
use serde_json::json;
use std::fs;
use std::path::Path;

#[derive(Deserialize)]
pub struct Page {
    pub matches: Vec<MatchStatus>,
    next: Option<String>,
    pub incomplete_cells: Vec<u16>,
}

/// The labels on all the pages of a search. Each page is asked for until it is complete.
pub fn labels(api: &Api, query: &str) -> Vec<String> {
    let (mut labels, mut next) = (Vec::new(), Some(String::new()));
    while let Some(cursor) = next {
        let page = until("a complete page", || {
            let page: Page = api.try_get(&format!("/v1/search?{query}&cursor={cursor}"))?;
            page.incomplete_cells.is_empty().then_some(page)
        });
        labels.extend(page.matches.into_iter().map(|it| it.label));
        next = page.next;
    }
    labels
}

fn all_who_had_a_seat_are_found(mut lab: Lab) {
    let api = lab.api(1);
    let body = json!({ "label": "Große Belagerung", "spec": { "seats": 3 }, "players": ["Ёжик", "bob", null] });
    let id = api.create("siege", body).status.id;
    api.create("other", json!({ "label": "other", "players": ["bobby", "ann"] }));
    api.post(&format!("/v1/matches/{id}/seats/1/reissue"), json!({ "player": "Zoé" })).bytes();
    api.post(&format!("/v1/matches/{id}/seats/2/assign"), json!({ "player": "Işık" })).bytes();
    let check = |api: &Api, is_over: bool| {
        let by_id = format!("search={}", id.to_string()[16..24].to_uppercase());
        for query in [
            "player=ёЖИК",
            "player=BOB",
            "player=ZOE\u{301}",
            "player=+IŞIK+",
            "label=GROSSE",
            &by_id,
        ] {
            assert_eq!(labels(api, query), ["Große Belagerung"], "{query}");
        }
        let counts =
            ["search=OB", "label=bob", "player=bob&label=other", "to=2020-01-01", "over=true"];
        assert_eq!(counts.map(|it| labels(api, it).len()), [2, 0, 0, 0, is_over.into()]);
    };
    check(&lab.api(2), false);
    assert_eq!(api.call("GET /v1/matches?search=BOB").json::<MatchPage>().matches.len(), 2);
    api.call(&format!("POST /v1/matches/{id}/end")).bytes();
    check(&lab.api(3), true);
    api.status_once(id, |status| status.replicas.is_empty());
    check(&lab.api(3), true);
    assert_eq!(api.call("GET /v1/feed?search=BOB").json::<FeedPage>().events.len(), 1);
    lab.kill(1);
    check(&lab.api(2), true);
    lab.kill(3);
    until("it says so", || {
        (lab.api(2).try_get::<Page>("/v1/search")?.incomplete_cells == [0]).then_some(())
    });
    for (query, words) in
        [("from=yesterday", "`from`"), ("cursor=x", "`cursor`"), ("limit=201", "`limit`")]
    {
        lab.api(2).call(&format!("GET /v1/search?{query}")).assert_refused(400, BadRequest, words);
    }
}

#[test]
fn all_who_had_a_seat_are_found_live_and_in_folders() {
    all_who_had_a_seat_are_found(Lab::new(false).with_cell(HASTY));
}

#[test]
fn all_who_had_a_seat_are_found_live_and_in_a_bucket() {
    let mut lab = Lab::new(false);
    let _bucket = Seaweed::start(&mut lab);
    all_who_had_a_seat_are_found(lab.with_cell(IN_BUCKET));
}

/// Hosts 1 to 3 have a live match, and hosts 4 and 5 have nothing.
fn cell_with_spares(lab: Lab, flags: &str) -> Lab {
    let mut lab = lab.with_cell(flags);
    lab.api(1).create_running("k");
    until("all is well", || lab.run(1, "admin health").status.success().then_some(()));
    for spare in [4, 5] {
        lab.plan(spare, "host", &format!("{flags} {}", lab.as_peer(1)));
        lab.start(spare);
    }
    [1, 4, 5].into_iter().for_each(|host| lab.await_members(host, 5));
    lab
}

fn assert_is_never_denied(api: &Api, query: &str) {
    for _ in 0..20 {
        let page: Page = until("a page", || api.try_get(&format!("/v1/search?{query}")));
        assert!(page.matches.len() == 1 || page.incomplete_cells == [0], "it missed the match");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn a_search_is_incomplete_while_a_groups_hosts_are_silent_or_have_forgotten_it() {
    let mut lab = cell_with_spares(Lab::new(false), "");
    lab.kill(1);
    [2, 3].into_iter().for_each(|host| wipe(&mut lab, host));
    [2, 3].into_iter().for_each(|host| lab.start(host));
    assert_is_never_denied(&lab.api(4), "over=false");
    wipe(&mut lab, 1);
    lab.start(1);
    assert_is_never_denied(&lab.api(4), "over=false");
}

#[test]
fn a_search_is_incomplete_while_a_group_may_be_gone_without_a_trace() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.api(1).create_running("lost");
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap());
    (1..=3).for_each(|host| lab.start(host));
    lab.await_members(1, 3);
    assert_is_never_denied(&lab.api(1), "label=lost");
    for command in ["admin health", "admin health --all"] {
        let health = lab.run(1, command);
        assert!(text(&health).contains("accept-damage --untraced"), "{command}");
        assert_eq!(health.status.code(), Some(1));
    }
    lab.run_ok(2, "admin accept-damage --untraced");
    assert_eq!(labels(&lab.api(1), "label=lost"), [""; 0]);
    until("all is well", || lab.run(1, "admin health").status.success().then_some(()));
}

#[test]
fn health_fails_once_disks_of_different_zones_have_forgotten_together() {
    let flags = ["a", "b", "c"].map(|zone| format!("{HASTY} --zone={zone}"));
    let mut lab = Lab::new(false).with_hosts(flags.each_ref().map(String::as_str));
    lab.api(1).create_running("lost");
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap());
    (1..=3).for_each(|host| lab.start(host));
    lab.await_members(1, 3);
    let health = until("the loss is recorded", || {
        Some(text(&lab.run(1, "admin health"))).filter(|it| it.contains("accept-damage --untraced"))
    });
    assert!(health.contains("GroupsUntraced"), "it is no problem");
}

#[test]
fn a_player_is_found_whose_id_begins_with_a_spacing_accent() {
    let lab = Lab::new(false).with_cell("");
    lab.api(1).create("k", json!({ "label": "accents", "players": ["´ann", "￣ω￣"] }));
    for query in ["player=´ann", "player=+￣ω￣", "from=1773446460.645838"] {
        assert_eq!(labels(&lab.api(1), query), ["accents"], "{query}");
    }
}

#[test]
fn matches_are_found_once_the_hosts_that_wrote_them_have_left() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("early");
    for host in 4..=6 {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(1)));
        lab.start(host);
    }
    (1..=6).for_each(|host| lab.await_members(host, 6));
    assert_eq!(labels(&lab.api(1), ""), ["early"]);
    let writers = crate::archive::end(&lab.api(1), id).replicas;
    lab.api(1).status_once(id, |status| status.replicas.is_empty());
    let stays = (1..=6).find(|&host| writers.iter().all(|it| it.0 != host)).unwrap();
    for (writer, left) in writers.into_iter().zip([5, 4, 3]) {
        lab.run_ok(stays, &format!("admin decommission {writer}"));
        lab.kill(writer.0);
        lab.await_members(stays, left);
    }
    assert_eq!(labels(&lab.api(stays), ""), ["early"]);
}

#[test]
fn health_names_a_status_that_cannot_be_indexed_until_it_is_restored() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(IN_BUCKET);
    let id = stop_after_a_match(&mut lab).id;
    let path = lab.path(&format!("s3/bucket/replays/0/{}/{id}.json", id.group()));
    let status = fs::read(&path).unwrap();
    fs::write(&path, "rot").unwrap();
    fs::remove_dir_all(lab.path("s3/bucket/index")).ok();
    (1..=3).for_each(|host| lab.start(host));
    assert_is_never_denied(&lab.api(2), "");
    lab.await_problem(2, &format!("{id}.json"));
    fs::write(&path, status).unwrap();
    assert_eq!(labels(&lab.api(2), ""), ["new"]);
    lab.await_members(2, 3);
}

#[test]
fn a_search_is_incomplete_until_a_match_that_was_cut_off_is_archived() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = cell_with_spares(lab, IN_BUCKET);
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    [2, 3].into_iter().for_each(|host| drop(lab.run_ok(1, &format!("admin accept-loss {host}"))));
    lab.await_problem(4, "accept-damage");
    lab.switch(1, "archive_down on");
    lab.run_ok(4, "admin accept-damage --all --yes");
    assert_is_never_denied(&lab.api(4), "");
    lab.switch(1, "archive_down off");
    assert_eq!(labels(&lab.api(4), "").len(), 1);
}

/// Enough to fill a few files of the index.
const OLD_MATCHES: u64 = 600;

/// Writes copies of a status as an earlier build would have, for matches that ended hourly from the start of 2025.
fn write_old_matches(mut status: MatchStatus, root_of: impl Fn(u64) -> Vec<std::path::PathBuf>) {
    for number in 0..OLD_MATCHES {
        status.id = MatchId::new(CellId(0), GroupId([(number % 7) as u8; 6]), number);
        status.label = format!("old-{number}");
        let result = status.result.as_mut().unwrap();
        result.ended_unix_s = Some(1_735_689_600 + 3600 * number);
        result.seats = vec![Default::default(); 40];
        (0..).zip(&mut result.seats).for_each(|(seat, it)| it.player = Some(format!("{seat:064}")));
        result.seats[0].player = Some(format!("P{}", number % 250));
        for root in root_of(number) {
            let group = root.join(format!("replays/0/{}", status.id.group()));
            fs::create_dir_all(&group).unwrap();
            fs::write(
                group.join(format!("{}.json", status.id)),
                serde_json::to_vec(&status).unwrap(),
            )
            .unwrap();
        }
    }
}

/// Searches those matches, before and after every file of the `indexes` is damaged.
fn old_matches_are_found(mut lab: Lab, indexes: &[&Path]) {
    let old = |numbers: &mut dyn Iterator<Item = u64>| {
        Vec::from_iter(numbers.map(|it| format!("old-{it}")))
    };
    for _ in 0..2 {
        (1..=3).for_each(|host| lab.start(host));
        let api = lab.api(2);
        assert_eq!(labels(&api, "player=p7&limit=2"), old(&mut [507, 257, 7].into_iter()));
        assert_eq!(labels(&api, "from=2025-01-02&to=2025-01-02&limit=5"), old(&mut (24..48).rev()));
        assert_eq!(
            labels(&api, "limit=200"),
            [vec!["new".into()], old(&mut (0..OLD_MATCHES).rev())].concat()
        );
        (1..=3).for_each(|host| lab.kill(host));
        let files =
            indexes.iter().flat_map(|it| disk::files(it)).filter(|it| !it.ends_with("manifest"));
        assert!(files.map(|it| fs::write(it, b"rot").unwrap()).count() >= 2);
    }
}

fn stop_after_a_match(lab: &mut Lab) -> MatchStatus {
    let status = lab.api(1).status_once(archive_a_match(lab, "new"), |_| true);
    (1..=3).for_each(|host| lab.kill(host));
    status
}

#[test]
fn matches_from_before_the_index_are_found_in_a_bucket_and_damage_to_it_hides_none() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(IN_BUCKET);
    let (status, index) = (stop_after_a_match(&mut lab), lab.path("s3/bucket/index"));
    write_old_matches(status, |_| vec![lab.path("s3/bucket")]);
    fs::remove_dir_all(&index).ok();
    old_matches_are_found(lab, &[&index]);
}

#[test]
fn a_match_that_was_archived_long_after_its_end_is_found_for_as_long_as_it_is_kept() {
    let mut lab = Lab::new(false).with_cell(&format!("{HASTY} --retention-days=30"));
    let status = stop_after_a_match(&mut lab);
    write_old_matches(status, |it| Vec::from_iter((it == 7).then(|| lab.store.objects())));
    (1..=3).for_each(|host| lab.start(host));
    lab.await_members(2, 3);
    // This outlasts the round in which each host learns how long the others keep replays.
    (0..4).for_each(|_| assert_is_never_denied(&lab.api(2), "player=p7"));
    assert_eq!(labels(&lab.api(2), "player=p7"), ["old-7"]);
}

#[test]
fn a_page_of_large_matches_is_short_and_the_next_has_the_rest() {
    let lab = Lab::new(false).with_cell("");
    let (api, spec) = (lab.api(1), json!({ "seats": 250, "turn_hz": 1, "start_timeout_s": 3600 }));
    let made = Vec::from_iter((10..45).map(|number| number.to_string()));
    made.iter().for_each(|label| _ = api.create(label, json!({ "spec": spec, "label": label })));
    let mut found = labels(&api, "limit=200");
    found.sort();
    assert_eq!(found, made);
    assert!(api.call("GET /v1/search?limit=200").json::<Page>().matches.len() <= 32);
}
