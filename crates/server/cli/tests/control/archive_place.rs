//! A cell knows which archive is its own, and neither fills nor trusts another.

use crate::archive::{HASTY, end, follow, plan_s3, replay, result_of, serve_s3, start_s3};
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, text, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::MatchId;
use std::process::Command;

/// Restarts a host with this archive.
pub fn restart(lab: &mut Lab, host: u32, archive: &str) {
    lab.kill(host);
    let arguments = &mut lab.server(host).arguments;
    arguments.retain(|argument| !argument.starts_with("--archive="));
    arguments.push(format!("--archive={archive}"));
    lab.start(host);
}

#[track_caller]
pub fn assert_nothing_is_denied(lab: &Lab, host: u32, id: MatchId) {
    for route in [format!("GET /v1/matches/{id}"), "GET /v1/feed".into()] {
        assert_eq!(lab.api(host).call(&route).status, 503, "{route}");
    }
}

#[test]
fn a_host_with_another_prefix_archives_nothing_and_denies_nothing() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&format!("{HASTY} --archive=s3://bucket/prod"));
    let older = archive_a_match(&lab, "older");
    // With no data directory either, only its peers can tell it.
    lab.kill(3);
    std::fs::remove_dir_all(lab.path("data-3")).unwrap();
    restart(&mut lab, 3, "s3://bucket/prd");
    lab.await_problem(1, "but the cell's archive is s3://bucket/prod");
    assert_nothing_is_denied(&lab, 3, older);
    assert!(text(&lab.run(1, "admin accept-archive")).contains("nothing changed: host 3"));
    let newer = ["a", "b", "c"].map(|label| lab.api(1).create_running(label));
    newer.iter().for_each(|&id| drop(end(&lab.api(1), id)));

    restart(&mut lab, 3, "s3://bucket/prod");
    newer.iter().for_each(|&id| drop(follow(&lab.api(2), &mut String::new(), result_of(id))));
    assert!(!lab.path("s3/bucket/prd/replays").exists());
    lab.await_members(1, 3);
}

#[test]
fn an_archive_moves_to_another_store_only_when_an_operator_says_so() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let older = archive_a_match(&lab, "older");
    let (file, new) = (replay(&lab.api(1), older), format!("{}/new", lab.store.url()));
    (1..=3).for_each(|host| restart(&mut lab, host, &new));
    lab.await_problem(1, &format!("Host 1 is set to use {new}"));
    assert_nothing_is_denied(&lab, 1, older);

    for section in ["replays", "feed"] {
        let store = lab.store.objects();
        disk::copy(&store.join(section), &store.join("new").join(section)).unwrap();
    }
    let accept = || lab.run(2, "admin accept-archive").status.success().then_some(());
    until("the move is accepted", accept);
    lab.await_members(1, 3);
    assert_eq!(replay(&lab.api(3), older), file);
    for id in [older, archive_a_match(&lab, "newer")] {
        follow(&lab.api(3), &mut String::new(), result_of(id));
    }
}

#[test]
fn a_copy_of_the_bucket_behind_another_endpoint_is_not_the_archive() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&format!("{HASTY} --archive=s3://bucket/league"));
    let restart_at = |lab: &mut Lab, host, endpoint: String| {
        lab.environment.push(("AWS_ENDPOINT", endpoint));
        restart(lab, host, "s3://bucket/league");
    };
    let (copy_address, alias) =
        (lab.ports.claim().unwrap(), format!("localhost:{}", address.port()));
    disk::copy(&lab.path("s3"), &lab.path("copy")).unwrap();
    let _copy = serve_s3(&lab, copy_address, "copy");
    let id = archive_a_match(&lab, "since the copy");

    restart_at(&mut lab, 3, format!("http://{copy_address}"));
    lab.await_problem(1, "Host 3 cannot show");
    assert_nothing_is_denied(&lab, 3, id);
    assert!(text(&lab.run(1, "admin accept-archive")).contains("different archives"));
    // Another way to the same bucket needs no order.
    restart_at(&mut lab, 3, format!("http://{alias}"));
    lab.await_members(1, 3);

    (1..=3).for_each(|host| restart_at(&mut lab, host, format!("http://{copy_address}")));
    (1..=3).for_each(|host| lab.await_problem(1, &format!("Host {host} cannot show")));
    assert_nothing_is_denied(&lab, 1, id);
    let mut sync = Command::new("cp");
    assert!(
        sync.args(["-a", "s3/.", "copy"]).current_dir(lab.path("")).status().unwrap().success()
    );
    lab.run_ok(2, "admin accept-archive");
    lab.await_members(1, 3);
    replay(&lab.api(3), id);
}

#[test]
fn a_blank_host_that_starts_first_vouches_for_no_empty_store() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    (1..=3).for_each(|host| lab.kill(host));
    std::fs::remove_dir_all(lab.path("data-3")).unwrap();
    lab.store.empty().unwrap();
    lab.start(3);
    lab.await_problem(3, "Host 3 waits for most hosts");
    assert!(!lab.store.objects().join("cells/0/mark").exists(), "it marked the store by itself");
    (1..=2).for_each(|host| lab.start(host));
    lab.await_problem(1, "Host 1 does not find the cell's archive");
    assert_nothing_is_denied(&lab, 1, id);
}

#[test]
fn one_hosts_shorter_retention_deletes_nothing() {
    let lab = Lab::new(false);
    let lab = lab.with_hosts([&format!("{HASTY} --retention-days 0.00001"), HASTY, HASTY]);
    let id = archive_a_match(&lab, "kept");
    until("host 1 has put off many sweeps", || {
        assert!(lab.store.objects().join(format!("replays/0/{}/{id}.replay", id.group())).exists());
        let log = std::fs::read_to_string(lab.path("node-1.log")).unwrap();
        (log.matches("keeps replays for ever").count() >= 15).then_some(())
    });
}

#[test]
fn a_host_that_is_given_up_keeps_its_say_in_the_retention() {
    let short = format!("{HASTY} --retention-days 0.00001");
    let lab = Lab::new(false).with_hosts([&short, &short, HASTY]);
    let id = archive_a_match(&lab, "kept");
    lab.run_ok(1, "admin give-up 3");
    let put_off = || {
        let log = std::fs::read_to_string(lab.path("node-1.log")).unwrap();
        log.matches("keeps replays for ever").count()
    };
    let before = put_off();
    until("host 1 has put off more sweeps", || {
        let replay = lab.store.objects().join(format!("replays/0/{}/{id}.replay", id.group()));
        assert!(replay.exists(), "it has expired");
        (put_off() >= before + 10).then_some(())
    });
}

#[test]
fn health_fails_while_only_some_hosts_reach_the_bucket() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let lab = lab.with_cell("--archive=s3://bucket");
    [2, 3].into_iter().for_each(|host| lab.switch(host, "archive_down on"));
    lab.await_problem(1, "Host 2 cannot read its archive");
    // A bucket that is down for all makes no host harder to spare.
    lab.switch(1, "archive_down on");
    lab.await_members(1, 3);
}

#[test]
fn an_archive_is_not_moved_into_another_clusters_bucket() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell("--archive=s3://bucket/ours");
    let theirs = lab.path("s3/bucket/theirs/cells/0");
    std::fs::create_dir_all(&theirs).unwrap();
    std::fs::write(theirs.join("mark"), "0123456789abcdef 0000000000000001\n").unwrap();
    (1..=3).for_each(|host| restart(&mut lab, host, "s3://bucket/theirs"));
    until("the refusal says why", || {
        let output = lab.run(1, "admin accept-archive");
        assert!(!output.status.success(), "it would expire their replays");
        text(&output).contains("another cluster's").then_some(())
    });
}
