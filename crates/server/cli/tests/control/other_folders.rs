//! A folder that has a mark is not always the one that its host had.

use crate::archive::{HASTY, end, replay};
use crate::archive_faults::{archive_a_match, folder, objects};
use crate::archive_place::{assert_nothing_is_denied, restart};
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, text, until};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::Cluster;

/// Waits until health has this problem or none, and returns whether it has.
fn health_says(lab: &Lab, words: &str) -> bool {
    until("the hosts have judged their folders", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let is_said = cell.problems.iter().any(|it| it.contains(words));
        (is_said || cell.problems.is_empty()).then_some(is_said)
    })
}

#[test]
fn another_clusters_folder_is_neither_copied_nor_accepted() {
    let theirs = Lab::new(false).with_cell(HASTY);
    archive_a_match(&theirs, "theirs");
    theirs.await_members(1, 3);
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "ours");
    let their_objects = objects(&folder(&theirs, 3));
    restart(&mut lab, 3, folder(&theirs, 3).to_str());
    assert!(health_says(&lab, "Host 3 finds another cluster's archive"), "it took the folder");
    assert!(text(&lab.run(1, "admin accept-archive")).contains("another cluster's"));
    assert_eq!(objects(&folder(&theirs, 3)), their_objects);
    assert!(objects(&folder(&lab, 1)).keys().all(|it| !their_objects.contains_key(it)));
    theirs.await_members(1, 3);
    restart(&mut lab, 3, None);
    lab.await_members(1, 3);
}

#[test]
fn an_earlier_copy_of_the_shared_folder_is_not_the_archive() {
    let mut lab = Lab::new(false).with_cell(&format!("{HASTY} --archive=shared"));
    archive_a_match(&lab, "before the copy");
    lab.await_members(1, 3);
    disk::copy(&lab.path("shared"), &lab.path("copy")).unwrap();
    let id = archive_a_match(&lab, "since the copy");
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| restart(&mut lab, host, Some("copy")));
    assert!(health_says(&lab, "admin accept-archive` is run"), "they took the copy");
    until("host 1 is ready", || lab.api(1).try_get::<serde_json::Value>("/v1/matches"));
    assert_nothing_is_denied(&lab, 1, id);

    // A copy that is made while they are stopped needs no command.
    (1..=3).for_each(|host| lab.kill(host));
    disk::copy(&lab.path("shared"), &lab.path("whole")).unwrap();
    (1..=3).for_each(|host| restart(&mut lab, host, Some("whole")));
    lab.await_members(1, 3);
    replay(&lab.api(1), id);
}

#[test]
fn hosts_do_not_leave_their_folders_for_a_shared_one_that_lacks_their_objects() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    restart(&mut lab, 1, Some("shared"));
    lab.await_members(1, 3);
    let id = crate::wiped_hosts::archive_without_host_1(&mut lab);
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| restart(&mut lab, host, Some("shared")));
    assert!(health_says(&lab, "Host 2 finds its folder empty"), "they took it");
    assert_nothing_is_denied(&lab, 1, id);

    let mut copy = std::process::Command::new("cp");
    copy.arg("-an").args(["replays", "feed"].map(|it| folder(&lab, 2).join(it)));
    assert!(copy.arg(lab.path("shared")).status().unwrap().success());
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    lab.await_members(1, 3);
    replay(&lab.api(3), id);
}

#[test]
fn a_volume_that_comes_back_is_behind_what_its_host_has_stored_without_it() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    [1, 3].into_iter().for_each(|host| lab.kill(host));
    restart(&mut lab, 1, Some("mount-point"));
    let (api, id) = (lab.api(2), lab.api(2).create_running("on the mount point"));
    end(&api, id);
    api.status_once(id, |status| status.replicas.is_empty());

    lab.kill(2);
    restart(&mut lab, 1, None);
    lab.start(3);
    for host in [1, 3] {
        lab.await_problem(1, &format!("Host {host} is checking that its archived matches"));
    }
    assert_eq!(catch_up(&lab, String::new()), None, "host 2 has a result");
    lab.start(2);
    lab.await_members(1, 3);
    assert_eq!(objects(&folder(&lab, 1)), objects(&folder(&lab, 2)));
}

#[test]
fn a_folder_of_another_cell_of_another_cluster_is_not_used_either() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    // It may have inherited a cell with our number.
    let marks = lab.path("theirs/cells/7/marks");
    std::fs::create_dir_all(&marks).unwrap();
    std::fs::write(marks.join("0123456789abcdef"), "").unwrap();
    restart(&mut lab, 3, Some("theirs"));
    assert!(health_says(&lab, "Host 3 finds another cluster's archive"), "it took the folder");
}
