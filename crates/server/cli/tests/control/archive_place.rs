//! A cell knows which archive is its own, and neither fills nor trusts another.

use crate::archive::{HASTY, end, follow, plan_s3, replay, result_of, serve_s3, start_s3};
use crate::archive_faults::{archive_a_match, folder, objects};
use crate::lab::{Lab, text, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Cluster, NodeState};
use std::process::Command;

/// Restarts a host with this archive, or with its own folder.
pub fn restart(lab: &mut Lab, host: u32, archive: Option<&str>) {
    lab.kill(host);
    let arguments = &mut lab.server(host).arguments;
    arguments.retain(|argument| !argument.starts_with("--archive="));
    arguments.extend(archive.map(|archive| format!("--archive={archive}")));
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
    restart(&mut lab, 3, Some("s3://bucket/prd"));
    lab.await_problem(1, "but the cell's archive is s3://bucket/prod");
    assert_nothing_is_denied(&lab, 3, older);
    assert!(text(&lab.run(1, "admin accept-archive")).contains("nothing changed: host 3"));
    let newer = ["a", "b", "c"].map(|label| lab.api(1).create_running(label));
    newer.iter().for_each(|&id| drop(end(&lab.api(1), id)));

    restart(&mut lab, 3, Some("s3://bucket/prod"));
    newer.iter().for_each(|&id| drop(follow(&lab.api(2), &mut String::new(), result_of(id))));
    assert!(!lab.path("s3/bucket/prd/replays").exists());
    lab.await_members(1, 3);
}

#[test]
fn an_archive_moves_to_a_bucket_only_when_an_operator_says_so() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(HASTY);
    let older = archive_a_match(&lab, "older");
    let file = replay(&lab.api(1), older);
    (1..=3).for_each(|host| restart(&mut lab, host, Some("s3://bucket/league")));
    lab.await_problem(1, "Host 1 is set to use s3://bucket/league");
    assert_nothing_is_denied(&lab, 1, older);

    let bucket = lab.path("s3/bucket/league");
    std::fs::create_dir_all(&bucket).unwrap();
    let sections = ["replays", "feed"].map(|section| folder(&lab, 1).join(section));
    assert!(Command::new("cp").arg("-a").args(sections).arg(bucket).status().unwrap().success());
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
        restart(lab, host, Some("s3://bucket/league"));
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
    // Another way to the same bucket needs no command.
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
fn folders_that_are_all_empty_are_not_taken_for_the_archive() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| restart(&mut lab, host, Some(&format!("unmounted-{host}"))));
    lab.await_problem(1, "Host 1 does not find the cell's archive");
    assert_nothing_is_denied(&lab, 1, id);

    // The third may have missed a match that the other two have.
    restart(&mut lab, 2, None);
    lab.await_problem(2, "Host 1 finds its folder empty");
    assert_eq!(lab.api(2).call("GET /v1/feed?cursor=").status, 200, "what it has is still read");
    restart(&mut lab, 3, None);
    lab.await_members(1, 3);
    replay(&lab.api(1), id);
}

#[test]
fn a_blank_host_that_starts_first_vouches_for_no_empty_folder() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    (1..=3).for_each(|host| lab.kill(host));
    std::fs::remove_dir_all(lab.path("data-3")).unwrap();
    restart(&mut lab, 3, Some("unmounted-3"));
    lab.await_problem(3, "Host 3 waits for most hosts");
    assert!(!lab.path("unmounted-3/cells").exists(), "it marked its folder by itself");
    (1..=2).for_each(|host| restart(&mut lab, host, Some(&format!("unmounted-{host}"))));
    lab.await_problem(1, "Host 1 does not find the cell's archive");
    assert_nothing_is_denied(&lab, 1, id);
}

#[test]
fn after_a_move_into_one_folder_health_passes_only_once_the_others_have_their_copies() {
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&format!("{HASTY} --archive=s3://bucket/league"));
    archive_a_match(&lab, "older");
    (1..=3).for_each(|host| restart(&mut lab, host, None));
    (1..=3).for_each(|host| lab.await_problem(1, &format!("Host {host} is set to use folders")));
    let sections = ["replays", "feed"].map(|it| lab.path(&format!("s3/bucket/league/{it}")));
    let copied = Command::new("cp").arg("-a").args(sections).arg(folder(&lab, 1)).status();
    assert!(copied.unwrap().success());
    until("the move is accepted", || {
        lab.run(2, "admin accept-archive").status.success().then_some(())
    });
    lab.await_members(1, 3);
    assert!((2..=3).all(|host| objects(&folder(&lab, host)) == objects(&folder(&lab, 1))));
}

#[test]
fn no_host_is_removed_in_the_middle_of_a_move_out_of_folders() {
    let mut lab = Lab::new(false);
    plan_s3(&mut lab);
    let mut lab = lab.with_cell(HASTY);
    archive_a_match(&lab, "kept");
    crate::removal::grow(&mut lab, &[4]);
    (1..=4).for_each(|host| restart(&mut lab, host, Some("s3://bucket/league")));
    (1..=4).for_each(|host| lab.await_problem(4, &format!("Host {host} is set to use s3")));
    until("all are ready", || {
        let cell: Cluster = lab.api(4).try_get("/v1/cluster")?;
        cell.nodes.iter().all(|node| node.state == NodeState::Ready).then_some(())
    });
    crate::removal::give_up(&lab, &[3]);
    lab.kill(3);
    crate::removal::await_refusal(&lab, 3, "may have the last copies");
}

#[test]
fn one_hosts_shorter_retention_deletes_nothing() {
    let lab = Lab::new(false);
    let (flags, hasty) = (format!("{HASTY} --archive shared"), "--retention-days 0.00001");
    let lab = lab.with_hosts([&format!("{flags} {hasty}"), &flags, &flags]);
    let id = archive_a_match(&lab, "kept");
    until("host 1 has put off many sweeps", || {
        assert!(lab.path(&format!("shared/replays/0/{}/{id}.replay", id.group())).exists());
        let log = std::fs::read_to_string(lab.path("node-1.log")).unwrap();
        (log.matches("keeps replays for ever").count() >= 15).then_some(())
    });
}

#[test]
fn a_host_that_is_given_up_keeps_its_say_in_the_retention() {
    let (flags, hasty) = (format!("{HASTY} --archive shared"), "--retention-days 0.00001");
    let short = format!("{flags} {hasty}");
    let lab = Lab::new(false).with_hosts([&short, &short, &flags]);
    let id = archive_a_match(&lab, "kept");
    lab.run_ok(1, "admin give-up 3");
    let put_off = || {
        let log = std::fs::read_to_string(lab.path("node-1.log")).unwrap();
        log.matches("keeps replays for ever").count()
    };
    let before = put_off();
    until("host 1 has put off more sweeps", || {
        let replay = lab.path(&format!("shared/replays/0/{}/{id}.replay", id.group()));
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
    let mut lab = lab.with_cell("");
    let theirs = lab.path("s3/bucket/theirs/cells/0");
    std::fs::create_dir_all(&theirs).unwrap();
    std::fs::write(theirs.join("mark"), "0123456789abcdef 0000000000000001\n").unwrap();
    (1..=3).for_each(|host| restart(&mut lab, host, Some("s3://bucket/theirs")));
    until("the refusal says why", || {
        let output = lab.run(1, "admin accept-archive");
        assert!(!output.status.success(), "it would expire their replays");
        text(&output).contains("another cluster's").then_some(())
    });
}
