//! A move of the archive loses nothing, though a host misses it.

use crate::archive::{HASTY, plan_s3, start_s3};
use crate::archive_faults::archive_a_match;
use crate::archive_place::restart;
use crate::lab::{Lab, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::Cluster;
use std::time::{Duration, Instant};

fn accept_archive(lab: &Lab) {
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
}

/// Moves these hosts from the prefix `old` to `new`.
fn move_to_new_prefix(lab: &mut Lab, hosts: &[u32]) {
    hosts.iter().for_each(|&host| restart(lab, host, "s3://bucket/new"));
    for section in ["replays", "feed"] {
        let place = |prefix| lab.path(&format!("s3/bucket/{prefix}/{section}"));
        disk::copy(&place("old"), &place("new")).unwrap();
    }
    accept_archive(lab);
}

/// Until health at host 3 has these words. A reader who begins there must not be told that it has caught up.
fn assert_the_feed_does_not_end_before(lab: &Lab, cursor: &str, words: &str) {
    let api = lab.api(3);
    until(words, || {
        let answer = api.try_send(&format!("GET /v1/feed?cursor={cursor}"), None, vec![])?;
        assert_eq!(answer.status, 503, "it believes the old bucket");
        let cell: Cluster = api.try_get("/v1/cluster")?;
        cell.problems.iter().any(|it| it.contains(words)).then_some(())
    });
}

const HAS_HEARD: &str = "Host 3 is set to use s3://bucket/old, but the cell's archive is";

#[test]
fn a_host_on_a_backup_from_before_a_move_does_not_believe_the_old_bucket() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&format!("{HASTY} --archive=s3://bucket/old"));
    archive_a_match(&lab, "older");
    let cursor = until("the feed answers", || crate::feed_gaps::catch_up(&lab, String::new()));
    lab.kill(3);
    disk::copy(&lab.path("data-3"), &lab.path("backup")).unwrap();
    move_to_new_prefix(&mut lab, &[1, 2, 3]);
    lab.await_members(1, 3);
    archive_a_match(&lab, "newer");

    (1..=3).for_each(|host| lab.kill(host));
    disk::copy(&lab.path("backup"), &lab.path("data-3")).unwrap();
    restart(&mut lab, 3, "s3://bucket/old");
    assert_the_feed_does_not_end_before(&lab, &cursor, "Host 3 waits for another host to confirm");
    lab.start(1);
    assert_the_feed_does_not_end_before(&lab, &cursor, HAS_HEARD);
}

#[test]
fn a_host_that_stays_cut_off_during_a_move_does_not_believe_the_old_bucket() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&format!("{HASTY} --archive=s3://bucket/old"));
    archive_a_match(&lab, "older");
    let cursor = until("the feed answers", || crate::feed_gaps::catch_up(&lab, String::new()));
    lab.await_members(1, 3);
    lab.switch(3, "isolate on");
    until("it is lost", || lab.run(1, "admin accept-loss 3").status.success().then_some(()));
    move_to_new_prefix(&mut lab, &[1, 2]);
    let newer = archive_a_match(&lab, "newer");
    (1..=2).for_each(|host| lab.kill(host));
    lab.switch(3, "isolate off");
    // This is long enough for it to give up on the others, and to reach its bucket again.
    let (api, began) = (lab.api(3), Instant::now());
    while began.elapsed() < Duration::from_secs(10) {
        for path in [format!("/v1/feed?cursor={cursor}"), format!("/v1/matches/{newer}")] {
            assert_eq!(api.call(&format!("GET {path}")).status, 503, "it believes the old bucket");
        }
    }
    lab.start(1);
    assert_the_feed_does_not_end_before(&lab, &cursor, HAS_HEARD);
}

#[test]
fn a_host_that_was_frozen_during_a_move_does_not_believe_the_old_bucket() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&format!("{HASTY} --archive=s3://bucket/old"));
    archive_a_match(&lab, "older");
    let cursor = until("the feed answers", || crate::feed_gaps::catch_up(&lab, String::new()));
    lab.await_members(1, 3);
    lab.signal(3, libc::SIGSTOP);
    until("it is lost", || lab.run(1, "admin accept-loss 3").status.success().then_some(()));
    move_to_new_prefix(&mut lab, &[1, 2]);
    archive_a_match(&lab, "newer");
    lab.signal(3, libc::SIGCONT);
    assert_the_feed_does_not_end_before(&lab, &cursor, HAS_HEARD);
}
