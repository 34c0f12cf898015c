//! A host whose folder has been lost is told from one that is new, even if its data directory went too.

use crate::archive::{HASTY, end, follow, replay, result_of};
use crate::archive_faults::{archive_a_match, folder};
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, text, until};
use crate::saves::post;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Cluster, Forks, ProblemCode};
use serde_json::json;
use std::fs::remove_dir_all;

pub fn wipe(lab: &mut Lab, host: u32) {
    lab.kill(host);
    remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
    remove_dir_all(folder(lab, host)).unwrap();
}

/// Leaves host 1 stopped.
pub fn archive_without_host_1(lab: &mut Lab) -> MatchId {
    lab.kill(1);
    let api = lab.api(2);
    let id = api.create_running("missed");
    end(&api, id);
    api.status_once(id, |status| status.replicas.is_empty());
    id
}

pub fn add_host_4(lab: &mut Lab) {
    lab.plan(4, "host", &format!("{HASTY} {}", lab.as_peer(1)));
    lab.start(4);
}

#[test]
fn the_feed_does_not_say_caught_up_while_one_host_is_down_and_another_wiped() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let cursor = until("the feed answers", || catch_up(&lab, String::new()));
    let id = archive_without_host_1(&mut lab);
    lab.kill(2);
    wipe(&mut lab, 3);
    [1, 3].into_iter().for_each(|host| lab.start(host));
    for host in [1, 3] {
        lab.await_problem(1, &format!("Host {host} is checking that its archived matches"));
    }
    assert_eq!(catch_up(&lab, cursor.clone()), None, "host 2 has a result");
    lab.start(2);
    follow(&lab.api(1), &mut cursor.clone(), result_of(id));
}

#[test]
fn a_spare_is_new_after_a_restart_but_not_once_its_folder_has_been_emptied() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    // The spare cannot be filled while this host is silent.
    lab.kill(3);
    add_host_4(&mut lab);
    for _ in 0..2 {
        lab.await_problem(1, "Host 4 is checking that its archived matches");
        until("the feed answers", || catch_up(&lab, String::new()));
        lab.kill(4);
        lab.start(4);
    }
    until("the feed answers", || catch_up(&lab, String::new()));
    std::fs::rename(folder(&lab, 4), lab.path("gone")).unwrap();
    assert_eq!(catch_up(&lab, String::new()), None);
    wipe(&mut lab, 4);
    lab.start(4);
    lab.await_problem(1, "Host 4 is checking that its archived matches");
    assert_eq!(catch_up(&lab, String::new()), None);
}

#[test]
fn a_new_host_and_an_emptied_folder_are_both_filled() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    lab.await_members(1, 3);
    lab.kill(3);
    remove_dir_all(folder(&lab, 3)).unwrap();
    add_host_4(&mut lab);
    lab.await_problem(1, "Host 4 is checking that its archived matches");
    lab.start(3);
    lab.await_members(1, 4);
    replay(&lab.api(3), id);
}

/// Hosts 2 and 3 have the only copies of a match, and come back on empty volumes.
fn wipe_both_holders() -> Lab {
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_without_host_1(&mut lab);
    [2, 3].into_iter().for_each(|host| wipe(&mut lab, host));
    (1..=3).for_each(|host| lab.start(host));
    for host in [2, 3] {
        lab.await_problem(1, &format!("Host {host} has lost its archive folder"));
    }
    assert_eq!(catch_up(&lab, String::new()), None);
    lab
}

#[test]
fn two_hosts_on_empty_volumes_deny_no_result_until_their_loss_is_accepted() {
    let lab = wipe_both_holders();
    lab.run_ok(1, "admin accept-archive");
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn accepting_the_damage_of_two_wiped_disks_covers_their_folders() {
    let lab = wipe_both_holders();
    until("the damage is accepted", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let accept = |id| lab.run(1, &format!("admin accept-damage {id}")).status.success();
        cell.groups.iter().any(|group| accept(group.id)).then_some(())
    });
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn two_wiped_hosts_begin_no_archive_of_their_own_while_the_thirds_api_is_out_of_reach() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.kill(1);
    [2, 3].into_iter().for_each(|host| wipe(&mut lab, host));
    let (known, hidden) = (lab.server(1).api.to_string(), lab.ports.claim().unwrap());
    let arguments = &mut lab.server(1).arguments;
    *arguments.iter_mut().find(|it| **it == known).unwrap() = hidden.to_string();
    arguments.push(format!("--advertise-api={known}"));
    (1..=3).for_each(|host| lab.start(host));
    lab.await_problem(2, "Host 2 waits for host 1, which may know the cell's archive");
    assert!(!folder(&lab, 2).join("cells").exists(), "it marked its folder");
}

#[test]
fn a_wiped_host_waits_for_one_that_is_given_up_until_its_loss_is_accepted() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::removal::grow(&mut lab, &[4]);
    lab.kill(2);
    crate::removal::give_up(&lab, &[2]);
    wipe(&mut lab, 3);
    lab.start(3);
    lab.await_problem(1, "any silent host whose loss is not accepted");
    assert_eq!(catch_up(&lab, String::new()), None);
    lab.run_ok(1, "admin accept-loss 2");
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn an_unmounted_folder_waits_though_another_hosts_loss_is_accepted() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_without_host_1(&mut lab);
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    std::fs::rename(folder(&lab, 2), lab.path("volume")).unwrap();
    [1, 2].into_iter().for_each(|host| lab.start(host));
    // The first order may reach only one of them.
    until("the loss is accepted", || {
        text(&lab.run(1, "admin accept-loss 3")).contains("already accepted").then_some(())
    });
    lab.await_problem(1, "Host 2 finds its folder empty, and another host's has been lost");
    lab.kill(2);
    remove_dir_all(folder(&lab, 2)).unwrap();
    std::fs::rename(lab.path("volume"), folder(&lab, 2)).unwrap();
    lab.start(2);
    follow(&lab.api(1), &mut String::new(), result_of(id));
}

#[test]
fn new_hosts_that_take_the_ids_of_removed_ones_are_new() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::removal::grow(&mut lab, &[4, 5]);
    crate::removal::give_up(&lab, &[2, 3]);
    for host in [2, 3] {
        until("it has handed its archive over", || {
            let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
            cell.problems.iter().all(|it| !it.contains("archive")).then_some(())
        });
        wipe(&mut lab, host);
        let remove = || lab.run(1, &format!("admin remove {host}")).status.success().then_some(());
        until("it is removed", remove);
    }
    [2, 3].into_iter().for_each(|host| lab.start(host));
    let is_marked = |host| folder(&lab, host).join("cells").exists();
    until("both are filled", || [2, 3].into_iter().all(is_marked).then_some(()));
}

#[test]
fn a_cell_that_is_founded_again_on_its_archive_denies_no_match_until_that_is_accepted() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let (ended, live) = (archive_a_match(&lab, "ended"), lab.api(1).create_running("live"));
    assert!(!lab.run(1, "admin accept-damage --untraced").status.success());
    let status_at = |lab: &Lab, host| lab.api(host).call(&format!("GET /v1/matches/{live}")).status;
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| remove_dir_all(lab.path(&format!("data-{host}"))).unwrap());
    (1..=3).for_each(|host| lab.start(host));
    // A denial could slip out in the moment in which a host learns of the earlier founding.
    let (apis, began) = ([1, 2, 3].map(|host| lab.api(host)), std::time::Instant::now());
    while began.elapsed().as_secs() < 2 {
        let ask = |api: &crate::openapi::Api| {
            api.unchecked(&format!("GET /v1/matches/{live}"), None, vec![])
        };
        assert!(apis.iter().filter_map(ask).all(|answer| answer.status != 404));
    }
    (1..=3).for_each(|host| lab.await_members(host, 3));
    assert_eq!([1, 2, 3].map(|host| status_at(&lab, host)), [503; 3]);
    replay(&lab.api(1), ended);

    lab.run_ok(2, "admin accept-damage --untraced");
    until("all deny it", || (1..=3).all(|host| status_at(&lab, host) == 404).then_some(()));
    // A host that joins later finds the earlier founding too.
    crate::removal::grow(&mut lab, &[4]);
    until("it is still denied", || (status_at(&lab, 4) == 404).then_some(()));
}

#[test]
fn a_cell_of_which_only_the_keys_are_left_denies_no_match_until_its_group_is_given_up() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let live = lab.api(1).create_running("live");
    (1..=3).for_each(|host| wipe(&mut lab, host));
    (1..=3).for_each(|host| lab.start(host));
    (1..=3).for_each(|host| lab.await_members(host, 3));
    let ask = |host, id| lab.api(host).call(&format!("GET /v1/matches/{id}"));
    let made_up = MatchId::default();
    for host in 1..=3 {
        until("a made-up id is denied", || (ask(host, made_up).status == 404).then_some(()));
        ask(host, live).assert_refused(503, ProblemCode::Unavailable, "no disk has a trace");
    }
    lab.run_ok(2, &format!("admin accept-damage {}", live.group()));
    until("all deny it", || (1..=3).all(|host| ask(host, live).status == 404).then_some(()));
}

#[test]
fn no_fork_is_left_out_while_one_holder_is_down_and_the_other_is_on_a_backup() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "parent");
    lab.await_members(1, 3);
    let disk = [lab.path("data-3"), folder(&lab, 3)];
    let backups = ["data", "folder"].map(|it| lab.path(it));
    [1, 3].into_iter().for_each(|host| lab.kill(host));
    disk.iter().zip(&backups).for_each(|(it, backup)| disk::copy(it, backup).unwrap());
    lab.start(3);
    post(&lab.api(2), id, "fork", None, json!({})).bytes();
    lab.kill(2);
    wipe(&mut lab, 3);
    disk.iter().zip(&backups).for_each(|(it, backup)| disk::copy(backup, it).unwrap());
    lab.markers.lose().unwrap();
    [1, 3].into_iter().for_each(|host| lab.start(host));
    let (api, path) = (lab.api(1), format!("/v1/matches/{id}/forks"));
    api.status_once(id, |_| true);
    for _ in 0..10 {
        assert_eq!(api.try_get::<Forks>(&path), None, "host 2 has a fork");
        std::thread::sleep(std::time::Duration::from_millis(300));
    }
    lab.start(2);
    assert_ne!(until("the forks are listed", || api.try_get::<Forks>(&path)).forks, []);
}

/// If every disk were wiped, nothing else would show that the cell has had matches.
#[test]
fn a_new_cell_is_not_well_before_its_bucket_has_its_founding() {
    for _ in 0..5 {
        let mut lab = Lab::new(false);
        let address = crate::archive::plan_s3(&mut lab);
        let _s3 = crate::archive::start_s3(&lab, address);
        let lab = lab.with_cell("--archive s3://bucket");
        assert!(lab.path("s3/bucket/cells/0/foundings").exists());
    }
}
