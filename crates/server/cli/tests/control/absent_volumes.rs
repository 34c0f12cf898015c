//! A volume that goes away under a running host, and comes back whole, needs no operator.

use crate::archive::{HASTY, follow, replay, result_of};
use crate::archive_faults::{archive_a_match, folder};
use crate::archive_place::restart;
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, until};
use crate::wiped_hosts::{add_host_4, wipe};
use ironfield_protocol::api::Cluster;
use std::fs::{create_dir_all, rename};
use std::path::Path;

/// Makes the link `mount-HOST` lead to this directory.
fn mount(lab: &Lab, host: u32, directory: &Path) {
    create_dir_all(directory).unwrap();
    std::os::unix::fs::symlink(directory, lab.path("link")).unwrap();
    rename(lab.path("link"), lab.path(&format!("mount-{host}"))).unwrap();
}

/// Waits until the host has noticed. Returns the mount point.
fn unmount(lab: &Lab, host: u32) -> std::path::PathBuf {
    let bare = lab.path(&format!("bare-{host}"));
    mount(lab, host, &bare);
    let id = bare.join(format!("hosts/0/{host}.id"));
    until("the host has looked at its mount point", || id.exists().then_some(()));
    bare
}

#[test]
fn two_volumes_that_go_away_one_after_the_other_need_no_order_when_they_are_back() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    for host in [2, 3] {
        mount(&lab, host, &folder(&lab, host));
        restart(&mut lab, host, Some(&format!("mount-{host}")));
        lab.await_members(1, 3);
    }
    let id = archive_a_match(&lab, "kept");
    lab.await_members(1, 3);
    for host in [2, 3] {
        let bare = unmount(&lab, host);
        until("the host has judged its mount point", || {
            let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
            let words = format!("Host {host} finds its folder empty");
            let waits = cell.problems.iter().any(|it| it.contains(&words));
            (waits || bare.join("cells/0/marks").exists()).then_some(())
        });
    }
    [2, 3].into_iter().for_each(|host| mount(&lab, host, &folder(&lab, host)));
    let later = archive_a_match(&lab, "later");
    lab.await_members(1, 3);
    until("the feed answers", || catch_up(&lab, String::new()));
    [id, later].into_iter().for_each(|id| drop(replay(&lab.api(2), id)));
}

/// Hosts 2 and 3 each fill a mount point, and then get their volumes back together.
fn return_two_volumes() -> Lab {
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "kept");
    let volume = |lab: &Lab, host| lab.path(&format!("volume-{host}"));
    for host in [2, 3] {
        lab.await_members(1, 3);
        lab.kill(host);
        std::fs::rename(folder(&lab, host), volume(&lab, host)).unwrap();
        lab.start(host);
    }
    lab.await_members(1, 3);
    for host in [2, 3] {
        lab.kill(host);
        std::fs::remove_dir_all(folder(&lab, host)).unwrap();
        std::fs::rename(volume(&lab, host), folder(&lab, host)).unwrap();
    }
    [2, 3].into_iter().for_each(|host| lab.start(host));
    lab
}

#[test]
fn two_volumes_that_return_together_go_on_archiving_and_deny_nothing() {
    let lab = return_two_volumes();
    (2..=3).for_each(|host| lab.await_problem(1, &format!("Host {host} finds its folder empty")));
    let id = archive_a_match(&lab, "later");
    replay(&lab.api(2), id);
    assert_eq!(catch_up(&lab, String::new()), None, "the mount points may have results");
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    lab.await_members(1, 3);
    follow(&lab.api(3), &mut String::new(), result_of(id));
}

/// A known limit: see `journal/bugs/two-volumes-that-were-replaced-need-an-order.md`.
#[test]
#[should_panic(expected = "an operator is asked")]
fn two_volumes_whose_mount_points_were_filled_need_no_order_when_they_are_back() {
    let lab = return_two_volumes();
    let is_asked = until("the hosts have judged their volumes", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let is_asked = cell.problems.iter().any(|it| it.contains("and so does another host"));
        (is_asked || cell.problems.is_empty()).then_some(is_asked)
    });
    assert!(!is_asked, "an operator is asked");
}

#[test]
fn a_host_that_joins_after_a_loss_needs_no_order_if_its_volume_is_away_while_it_is_filled() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    wipe(&mut lab, 3);
    until("it is accepted", || lab.run(1, "admin accept-loss 3").status.success().then_some(()));
    add_host_4(&mut lab);
    until("it is removed", || lab.run(1, "admin remove 3").status.success().then_some(()));
    lab.await_members(1, 3);

    // The new host cannot be filled while this one is silent.
    lab.kill(4);
    mount(&lab, 5, &lab.path("volume"));
    lab.plan(5, "host", &format!("{HASTY} {} --archive=mount-5", lab.as_peer(1)));
    lab.start(5);
    lab.await_problem(1, "Host 5 is checking that its archived matches");
    until("it is known to be new", || catch_up(&lab, String::new()));
    unmount(&lab, 5);
    mount(&lab, 5, &lab.path("volume"));
    lab.start(4);
    lab.await_members(1, 4);
    until("the feed answers", || catch_up(&lab, String::new()));
    replay(&lab.api(5), id);
}
