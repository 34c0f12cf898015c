//! A host whose folder has been lost is told from one that is new, even if its data directory went too.

use crate::archive::{HASTY, follow, replay, result_of};
use crate::archive_faults::{archive_a_match, folder};
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, until};
use std::fs::remove_dir_all;

fn wipe(lab: &mut Lab, host: u32) {
    lab.kill(host);
    remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
    remove_dir_all(folder(lab, host)).unwrap();
}

fn add_host_4(lab: &mut Lab) {
    lab.plan(4, "host", &format!("{HASTY} {}", lab.as_peer(1)));
    lab.start(4);
}

#[test]
fn the_feed_does_not_say_caught_up_while_one_host_is_down_and_another_wiped() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let cursor = until("the feed answers", || catch_up(&lab, String::new()));
    let api = lab.api(2);
    // Host 1 stops before it can be sent what it has missed.
    lab.kill(1);
    let id = api.create_running("missed");
    crate::archive::end(&api, id);
    api.status_once(id, |status| status.replicas.is_empty());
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

#[test]
fn three_hosts_on_empty_volumes_deny_no_replay_until_their_loss_is_accepted() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::removal::grow(&mut lab, &[4, 5, 6]);
    (4..=6).for_each(|host| wipe(&mut lab, host));
    (4..=6).for_each(|host| lab.start(host));
    (4..=6).for_each(|host| lab.await_problem(1, &format!("Host {host} finds its folder empty")));
    lab.run_ok(1, "admin accept-archive");
    until("the feed answers", || catch_up(&lab, String::new()));
}
