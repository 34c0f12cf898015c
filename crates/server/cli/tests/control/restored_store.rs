//! What clients and operators see of a store that has gone back, and of hosts that the cell has given up for lost.

use crate::archive::{HASTY, end, follow, replay, result_of};
use crate::archive_faults::archive_a_match;
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, text, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::Phase;
use serde_json::json;

fn copy_store(lab: &Lab, from: &str, to: &str) {
    lab.store.kill();
    disk::copy(&lab.path(from), &lab.path(to)).unwrap();
    lab.store.restart().unwrap();
}

#[test]
fn a_store_that_is_restored_from_a_backup_denies_nothing_until_that_is_accepted() {
    let lab = Lab::new(false).with_cell(HASTY);
    let older = archive_a_match(&lab, "older");
    copy_store(&lab, "store", "backup");
    let (lost, live) = (archive_a_match(&lab, "lost"), lab.api(1).create_running("live"));
    let cursor = until("the feed has an end", || catch_up(&lab, String::new()));
    copy_store(&lab, "backup", "store");

    let routes = ["", "/replay", "/forks"].map(|it| format!("/v1/matches/{lost}{it}"));
    for (host, route) in [1, 2, 3].repeat(3).into_iter().zip(routes.iter().cycle().skip(1)) {
        assert_eq!(lab.api(host).call(&format!("GET {route}")).status, 503, "{route}");
        assert_eq!(lab.api(host).call(&format!("GET /v1/feed?cursor={cursor}")).status, 503);
    }
    lab.await_problem(1, "restored from a backup");
    replay(&lab.api(2), older);
    end(&lab.api(1), live);
    assert!(!lab.api(1).status_once(live, |_| true).replicas.is_empty(), "it left its replicas");

    until("it is accepted", || lab.run(2, "admin accept-archive").status.success().then_some(()));
    follow(&lab.api(3), &mut cursor.clone(), result_of(live));
    lab.await_members(1, 3);
    assert_eq!(lab.api(3).call(&format!("GET /v1/matches/{lost}")).status, 404);
    assert!(text(&lab.run(1, "admin accept-archive")).contains("nothing changed"));
}

/// Hosts 1 and 2 run a match, which host 3 has cut off after an operator said that they were lost.
fn declare_two_hosts_lost() -> (Lab, ironfield_protocol::MatchId) {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("twice");
    lab.api(1).status_once(id, |status| status.room.turns > 20);
    lab.await_members(3, 3);
    [1, 2].into_iter().for_each(|host| lab.kill(host));
    for host in [4, 5] {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(3)));
        lab.start(host);
    }
    for order in ["accept-loss 1", "accept-loss 2", &format!("accept-damage {}", id.group())] {
        until(order, || lab.run(3, &format!("admin {order}")).status.success().then_some(()));
    }
    lab.api(3).status_once(id, |status| status.cut_off.is_some());
    (lab, id)
}

fn run_on_apart(lab: &mut Lab) {
    (3..=5).for_each(|host| lab.kill(host));
    [1, 2].into_iter().for_each(|host| lab.start(host));
}

/// The known issue `lost-hosts-run-on`. To the two, the third host and the store look as they would if they were down.
#[test]
#[should_panic(expected = "a match that was cut off plays on")]
fn hosts_that_were_declared_lost_play_no_further_turn() {
    let (mut lab, id) = declare_two_hosts_lost();
    let kept = lab.api(3).status_once(id, |_| true).room.turns;
    lab.store.kill();
    run_on_apart(&mut lab);
    let is_over = |phase| phase == Phase::CutOff;
    let status =
        lab.api(1).status_once(id, |it| is_over(it.room.phase) || it.room.turns > kept + 100);
    assert!(is_over(status.room.phase), "a match that was cut off plays on");
}

#[test]
fn removed_hosts_that_reach_only_each_other_and_the_store_take_no_match() {
    let (mut lab, _) = declare_two_hosts_lost();
    for order in ["admin remove 1", "admin remove 2"] {
        until(order, || {
            lab.run(3, "admin accept-damage --all --yes");
            lab.run(3, order).status.success().then_some(())
        });
    }
    run_on_apart(&mut lab);
    for host in [1, 2] {
        lab.await_problem(1, &format!("Host {host} has been removed from its cell"));
    }
    for host in [1, 2] {
        let answer = lab.api(host).post("/v1/matches", json!({}));
        assert_eq!(answer.status, 503);
        assert!(String::from_utf8_lossy(&answer.body).contains("has been removed"));
    }
}
