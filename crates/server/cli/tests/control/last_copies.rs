//! Once one holder of a match is lost, the other has the last copy. Nothing is denied while that is out of
//! sight, whatever becomes of the lost host.

use crate::archive::{HASTY, follow, replay, result_of};
use crate::archive_faults::{archive_a_match, folder};
use crate::archive_place::restart;
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, text, until};
use crate::wiped_hosts::{add_host_4, archive_without_host_1, wipe};
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{Cluster, FeedPage, NodeState};
use std::fs::{remove_dir_all, rename};
use std::time::{Duration, Instant};

/// Hosts 2 and 3 archive a match. Host 2 then runs without its volume, and host 3 is accepted as lost.
fn lose_one_holder_and_unmount_the_other() -> (Lab, MatchId) {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_without_host_1(&mut lab);
    lab.kill(2);
    wipe(&mut lab, 3);
    rename(folder(&lab, 2), lab.path("volume")).unwrap();
    [1, 2].into_iter().for_each(|host| lab.start(host));
    // The first order may reach only one of them.
    until("the loss is accepted", || {
        text(&lab.run(1, "admin accept-loss 3")).contains("already accepted").then_some(())
    });
    (lab, id)
}

fn remove_host_3(lab: &mut Lab) {
    add_host_4(lab);
    until("it is removed", || lab.run(1, "admin remove 3").status.success().then_some(()));
}

#[track_caller]
fn assert_nothing_is_denied(lab: &Lab, id: MatchId) {
    let replay = lab.api(1).call(&format!("GET /v1/matches/{id}/replay"));
    assert_eq!(replay.status, 503, "the replay is on the volume");
    assert_eq!(catch_up(lab, String::new()), None, "the result is on the volume");
}

/// Starts host 2, which must wait for its volume, and then gives it that.
fn assert_it_waits_for_its_volume(mut lab: Lab, id: MatchId) {
    lab.start(2);
    until("host 2 has judged its folder", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let waits = cell.problems.iter().any(|it| it.contains("Host 2 finds its folder empty"));
        (waits || folder(&lab, 2).join("cells").exists()).then_some(())
    });
    assert_nothing_is_denied(&lab, id);
    lab.kill(2);
    remove_dir_all(folder(&lab, 2)).unwrap();
    rename(lab.path("volume"), folder(&lab, 2)).unwrap();
    lab.start(2);
    follow(&lab.api(1), &mut String::new(), result_of(id));
    replay(&lab.api(1), id);
}

#[test]
fn an_unmounted_folder_still_waits_after_the_lost_host_is_removed() {
    let (mut lab, id) = lose_one_holder_and_unmount_the_other();
    remove_host_3(&mut lab);
    lab.kill(2);
    assert_it_waits_for_its_volume(lab, id);
}

#[test]
fn an_unmounted_folder_still_waits_after_the_lost_host_has_come_back_empty_and_been_filled() {
    let (mut lab, id) = lose_one_holder_and_unmount_the_other();
    add_host_4(&mut lab);
    // Nobody waits to be filled by a silent host that has been given up.
    lab.run_ok(1, "admin give-up 2");
    lab.kill(2);
    lab.start(3);
    until("host 3 is filled", || folder(&lab, 3).join("cells").exists().then_some(()));
    assert_it_waits_for_its_volume(lab, id);
}

#[test]
fn the_feed_does_not_say_caught_up_while_the_one_holder_that_is_left_is_down() {
    let (mut lab, id) = lose_one_holder_and_unmount_the_other();
    remove_host_3(&mut lab);
    lab.kill(2);
    assert_nothing_is_denied(&lab, id);
}

#[test]
fn a_folder_that_was_copied_after_a_loss_is_filled_again_without_an_order() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_without_host_1(&mut lab);
    lab.start(1);
    lab.await_members(1, 3);
    wipe(&mut lab, 3);
    lab.run_ok(1, "admin accept-loss 3");
    remove_host_3(&mut lab);
    [1, 2, 4].into_iter().for_each(|host| lab.await_members(host, 3));
    lab.kill(2);
    until("the feed answers", || catch_up(&lab, String::new()));
    remove_dir_all(folder(&lab, 2)).unwrap();
    lab.start(2);
    lab.await_members(1, 3);
    replay(&lab.api(2), id);
}

/// Starts a host that has been wiped. The feed must not end until an operator has accepted that.
fn assert_its_loss_takes_an_order(mut lab: Lab, host: u32, other: u32) {
    lab.start(host);
    // Beside another folder that has no mark, it would wait in any case.
    until("the other folder is filled", || {
        folder(&lab, other).join("cells").exists().then_some(())
    });
    lab.kill(host);
    lab.start(host);
    until("the host has judged its folder", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let waits = cell.problems.iter().any(|it| it.contains("has lost its archive folder"));
        (waits || folder(&lab, host).join("cells").exists()).then_some(())
    });
    assert_eq!(catch_up(&lab, String::new()), None, "nobody has accepted that loss");
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn the_loss_of_the_one_holder_that_was_left_takes_an_order_of_its_own() {
    let (mut lab, _) = lose_one_holder_and_unmount_the_other();
    remove_host_3(&mut lab);
    wipe(&mut lab, 2);
    assert_its_loss_takes_an_order(lab, 2, 4);
}

#[test]
fn the_one_folder_that_an_archive_was_moved_into_is_missed_until_it_has_been_copied() {
    let mut lab = Lab::new(false).with_cell(&format!("{HASTY} --archive=shared"));
    let id = archive_a_match(&lab, "older");
    (1..=3).for_each(|host| lab.kill(host));
    // The other two have no room for repairs, so the copying does not end.
    for host in [1, 2] {
        lab.server(host).arguments.push("--disk-reserve-mib=4000000000".into());
    }
    for section in ["replays", "feed"] {
        disk::copy(&lab.path("shared").join(section), &folder(&lab, 3).join(section)).unwrap();
    }
    (1..=3).for_each(|host| restart(&mut lab, host, None));
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    lab.await_problem(1, "no room for more copies");
    follow(&lab.api(1), &mut String::new(), result_of(id));
    wipe(&mut lab, 3);
    assert_eq!(catch_up(&lab, String::new()), None, "host 3 is silent");
    assert_its_loss_takes_an_order(lab, 3, 2);
}

#[test]
fn the_one_folder_of_a_move_is_missed_though_its_host_never_heard_of_the_order() {
    let mut lab = Lab::new(false).with_cell(&format!("{HASTY} --archive=shared"));
    archive_a_match(&lab, "older");
    (1..=3).for_each(|host| lab.kill(host));
    for section in ["replays", "feed"] {
        disk::copy(&lab.path("shared").join(section), &folder(&lab, 3).join(section)).unwrap();
    }
    for host in [1, 2] {
        lab.server(host).arguments.push("--disk-reserve-mib=4000000000".into());
    }
    (1..=3).for_each(|host| restart(&mut lab, host, None));
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    wipe(&mut lab, 3);
    assert_its_loss_takes_an_order(lab, 3, 2);
}

fn accept_loss(lab: &Lab, host: u32) {
    let order = format!("admin accept-loss {host}");
    until("it is lost", || text(&lab.run(1, &order)).contains("already accepted").then_some(()));
}

#[test]
fn a_host_that_returns_from_the_only_loss_and_is_wiped_is_filled_without_an_order() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    lab.await_members(1, 3);
    lab.kill(3);
    accept_loss(&lab, 3);
    // While this host is silent, host 3 cannot check its copies.
    lab.kill(2);
    lab.start(3);
    lab.await_problem(1, "Host 3 is checking that its archived matches");
    until("host 1 has recorded its folder", || {
        let record = std::fs::read_to_string(lab.path("data-1/archive-id")).ok()?;
        record.contains(r#""3":[1,"Used"]"#).then_some(())
    });
    wipe(&mut lab, 3);
    [2, 3].into_iter().for_each(|host| lab.start(host));
    until("host 3 is filled", || folder(&lab, 3).join("cells").exists().then_some(()));
    replay(&lab.api(3), id);
}

#[test]
fn a_host_that_returns_from_its_loss_beside_a_rebooted_one_is_missed_if_it_is_wiped() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "kept");
    lab.await_members(1, 3);
    lab.kill(3);
    // No server can tell this from a reboot on a backup.
    lab.switch(2, "power_loss");
    lab.kill(2);
    lab.start(2);
    lab.await_problem(1, "Host 2 is checking that its archived matches");
    accept_loss(&lab, 3);
    // While this host is silent, host 3 cannot check its copies.
    lab.kill(2);
    lab.start(3);
    until("host 1 has recorded its folder", || {
        let record = std::fs::read_to_string(lab.path("data-1/archive-id")).ok()?;
        record.contains(r#""3":[1,"Used"]"#).then_some(())
    });
    wipe(&mut lab, 3);
    [2, 3].into_iter().for_each(|host| lab.start(host));
    until("host 3 has judged its folder", || {
        assert!(!folder(&lab, 3).join("cells").exists(), "it is filled with no order");
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        cell.problems.iter().any(|it| it.contains("Host 3 has lost its archive")).then_some(())
    });
}

/// Its loss may have been accepted meanwhile. A busy machine can only make the wait longer.
#[test]
fn a_host_that_has_just_started_waits_to_be_heard_before_it_serves_a_replay() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_without_host_1(&mut lab);
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    let (began, route) = (Instant::now(), format!("GET /v1/matches/{id}/replay"));
    lab.start(2);
    until("it is served", || {
        lab.api(2).try_send(&route, None, vec![]).filter(|it| it.status == 200)
    });
    assert!(began.elapsed() >= Duration::from_secs(3), "it did not wait for the others");
}

#[test]
fn an_accept_loss_that_is_cut_short_and_repeated_covers_the_hosts_folder() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    wipe(&mut lab, 3);
    // Host 2 runs, but the order cannot reach it.
    lab.kill(2);
    let (known, hidden) = (lab.server(2).api.to_string(), lab.ports.claim().unwrap());
    let arguments = lab.server(2).arguments.clone();
    *lab.server(2).arguments.iter_mut().find(|it| **it == known).unwrap() = hidden.to_string();
    lab.server(2).arguments.push(format!("--advertise-api={known}"));
    lab.start(2);
    let order_says = |lab: &Lab, words: &str| {
        until(words, || text(&lab.run(1, "admin accept-loss 3")).contains(words).then_some(()));
    };
    until("host 1 hears it", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        cell.groups.iter().all(|group| group.leader.is_some()).then_some(())
    });
    order_says(&lab, "did not get the order");
    lab.kill(2);
    lab.server(2).arguments = arguments;
    lab.start(2);
    order_says(&lab, "already accepted");
    // Only a host whose loss is accepted is filled without waiting for one that is given up.
    lab.run_ok(1, "admin give-up 2");
    lab.kill(2);
    lab.start(3);
    until("host 3 is filled", || folder(&lab, 3).join("cells").exists().then_some(()));
}

#[test]
fn health_says_what_to_do_if_the_feed_waits_for_a_host_that_was_given_up() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::removal::grow(&mut lab, &[4, 5]);
    crate::removal::give_up(&lab, &[5]);
    lab.kill(5);
    wipe(&mut lab, 3);
    lab.run_ok(1, "admin accept-loss 3");
    lab.await_problem(1, "ironfield admin accept-loss 5");
    assert_eq!(catch_up(&lab, String::new()), None);
    lab.run_ok(1, "admin accept-loss 5");
    until("the feed answers, and health has no more to say of the archive", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        catch_up(&lab, String::new()).filter(|_| cell.nodes.iter().all(|it| !it.repairing_archive))
    });
}

#[test]
fn health_says_what_to_do_after_a_reboot_beside_a_dead_host_that_was_given_up() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::removal::grow(&mut lab, &[4]);
    crate::removal::give_up(&lab, &[3]);
    lab.kill(3);
    lab.switch(2, "power_loss");
    lab.kill(2);
    lab.start(2);
    lab.await_problem(
        1,
        "the feed waits for that host. Start it, or run `ironfield admin accept-loss 3`",
    );
    assert_eq!(catch_up(&lab, String::new()), None);
    accept_loss(&lab, 3);
    until("the feed answers, and health has no more to say of the archive", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        catch_up(&lab, String::new()).filter(|_| cell.nodes.iter().all(|it| !it.repairing_archive))
    });
}

/// The archive moves into host 3's folder while host 4 is dead, and host 3 is then wiped.
fn wipe_the_one_folder_of_a_move_beside_a_dead_host() -> Lab {
    let flags = format!("{HASTY} --archive=shared");
    let mut lab = Lab::new(false).with_cell(&flags);
    archive_a_match(&lab, "older");
    lab.plan(4, "host", &format!("{flags} {}", lab.as_peer(1)));
    lab.start(4);
    lab.await_members(1, 4);
    lab.kill(4);
    until("it is lost", || lab.run(1, "admin accept-loss 4").status.success().then_some(()));
    until("no group counts on it", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        cell.groups.iter().flat_map(|group| &group.replicas).all(|it| it.0 != 4).then_some(())
    });
    (1..=3).for_each(|host| lab.kill(host));
    for section in ["replays", "feed"] {
        disk::copy(&lab.path("shared").join(section), &folder(&lab, 3).join(section)).unwrap();
    }
    for host in [1, 2] {
        lab.server(host).arguments.push("--disk-reserve-mib=4000000000".into());
    }
    (1..=3).for_each(|host| restart(&mut lab, host, None));
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    lab.await_problem(1, "no room for more copies");
    wipe(&mut lab, 3);
    lab.start(3);
    lab.await_problem(1, "has lost its archive folder");
    lab
}

#[test]
fn orders_about_a_host_that_was_lost_before_a_move_do_not_cover_the_one_folder_of_that_move() {
    let mut lab = wipe_the_one_folder_of_a_move_beside_a_dead_host();
    lab.run(1, "admin accept-loss 4");
    until("it is removed", || lab.run(1, "admin remove 4").status.success().then_some(()));
    lab.kill(3);
    assert_its_loss_takes_an_order(lab, 3, 2);
}

fn restore_one_holder_from_a_backup() -> (Lab, MatchId) {
    restore_from_backups(&[3])
}

/// Hosts 2 and 3 archive a match, and these hosts' whole disks are then put back as they were before. All are left stopped.
fn restore_from_backups(hosts: &[u32]) -> (Lab, MatchId) {
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "older");
    lab.await_members(1, 3);
    let mut parts = Vec::new();
    for &host in hosts {
        lab.kill(host);
        for part in [lab.path(&format!("data-{host}")), folder(&lab, host)] {
            let backup = lab.path(&format!("old-{}", parts.len()));
            disk::copy(&part, &backup).unwrap();
            parts.push((part, backup));
        }
        lab.start(host);
        lab.await_members(1, 3);
    }
    let id = archive_without_host_1(&mut lab);
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    parts.iter().for_each(|(part, backup)| disk::copy(backup, part).unwrap());
    (lab, id)
}

/// Starts hosts 1 and 3 beside the silent host 2, which has the only copy of a result.
fn start_an_old_disk_beside_a_silent_holder() -> (Lab, MatchId) {
    let (mut lab, id) = restore_one_holder_from_a_backup();
    [1, 3].into_iter().for_each(|host| lab.start(host));
    for host in [1, 3] {
        lab.await_problem(1, &format!("Host {host} is checking that its archived matches"));
    }
    assert_eq!(catch_up(&lab, String::new()), None, "host 2 has a result");
    (lab, id)
}

fn assert_the_feed_recovers(mut lab: Lab, id: MatchId) {
    follow(&lab.api(1), &mut String::new(), result_of(id));

    // A host that has only restarted hides nothing.
    lab.await_members(1, 3);
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    lab.start(3);
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn the_feed_does_not_say_caught_up_while_one_holder_is_down_and_the_other_is_on_an_old_disk() {
    let (mut lab, id) = start_an_old_disk_beside_a_silent_holder();
    lab.start(2);
    assert_the_feed_recovers(lab, id);
}

#[test]
fn a_drain_does_not_hide_from_the_feed_that_a_host_is_on_an_old_disk() {
    let (mut lab, id) = start_an_old_disk_beside_a_silent_holder();
    for host in [1, 3] {
        lab.switch(host, "unchecked_drains on");
        lab.run_ok(host, &format!("admin drain {host}"));
    }
    assert_eq!(catch_up(&lab, String::new()), None, "a drain makes no host current");
    [1, 3].into_iter().for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| lab.start(host));
    assert_the_feed_recovers(lab, id);
}

#[test]
fn the_feed_waits_for_a_silent_host_while_another_is_not_ready_even_if_that_drains() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    for host in [1, 3] {
        until("it has no doubt of its folder", || {
            let record =
                std::fs::read_to_string(lab.path(&format!("data-{host}/archive-id"))).ok()?;
            record.contains(r#""comparers":"All""#).then_some(())
        });
    }
    // None reboots. But a host that hears no other cannot be told that its disk is old.
    (1..=3).for_each(|host| lab.kill(host));
    for host in [1, 3] {
        let (known, hidden) =
            (lab.server(host).peer_address.to_string(), lab.ports.claim().unwrap());
        let arguments = &mut lab.server(host).arguments;
        *arguments.iter_mut().find(|it| **it == known).unwrap() = hidden.to_string();
        arguments.push(format!("--advertise-peer-address={known}"));
        lab.start(host);
    }
    let await_refusal = || {
        until("the feed waits for a host to catch up", || {
            let answer = lab.api(1).try_send("GET /v1/feed", None, vec![])?;
            assert_eq!(answer.status, 503, "the page is empty");
            String::from_utf8_lossy(&answer.body).contains("catches up").then_some(())
        });
    };
    await_refusal();
    for host in [1, 3] {
        until("it runs", || lab.api(host).try_send("GET /readyz", None, vec![]));
        lab.switch(host, "unchecked_drains on");
        until("it drains", || {
            lab.run(host, &format!("admin drain {host}")).status.success().then_some(())
        });
    }
    await_refusal();
}

#[test]
fn the_feed_waits_for_a_silent_holder_until_an_old_disks_folder_has_been_filled() {
    let (mut lab, id) = restore_one_holder_from_a_backup();
    // They have no room for repairs, so the copying does not end.
    for host in [1, 3] {
        lab.server(host).arguments.push("--disk-reserve-mib=4000000000".into());
    }
    (1..=3).for_each(|host| lab.start(host));
    await_caught_up(&lab, 3);
    lab.kill(2);
    assert_no_page_is_empty_before(&lab, id);

    // A restart does not make it forget.
    lab.kill(3);
    lab.start(3);
    await_caught_up(&lab, 2);
    lab.await_problem(1, "Host 3 is checking that its archived matches");
    assert_no_page_is_empty_before(&lab, id);
    accept_loss(&lab, 2);
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn an_empty_folder_waits_for_its_volume_beside_a_disk_that_is_known_to_be_old() {
    let (mut lab, id) = restore_one_holder_from_a_backup();
    rename(folder(&lab, 2), lab.path("volume")).unwrap();
    [1, 3].into_iter().for_each(|host| lab.start(host));
    assert_it_waits_for_its_volume(lab, id);
}

#[test]
fn accepting_the_damage_of_an_old_disk_and_a_wiped_one_covers_the_wiped_folder() {
    let (mut lab, _) = restore_one_holder_from_a_backup();
    wipe(&mut lab, 2);
    (1..=3).for_each(|host| lab.start(host));
    lab.await_problem(1, "Host 2 has lost its archive folder");
    until("the feed answers", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        cell.groups.iter().for_each(|it| _ = lab.run(1, &format!("admin accept-damage {}", it.id)));
        catch_up(&lab, String::new())
    });
}

#[test]
fn two_old_disks_deny_nothing_until_their_damage_is_accepted() {
    let (mut lab, id) = restore_from_backups(&[2, 3]);
    (1..=3).for_each(|host| lab.start(host));
    for host in [2, 3] {
        lab.await_problem(1, &format!("Host {host} is on a backup, beside another old disk"));
    }
    assert_nothing_is_denied(&lab, id);
    until("the feed answers", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        cell.groups.iter().for_each(|it| _ = lab.run(1, &format!("admin accept-damage {}", it.id)));
        catch_up(&lab, String::new())
    });
    lab.await_members(1, 3);
}

#[test]
fn a_loss_that_is_accepted_after_a_restore_covers_it() {
    let (lab, _) = start_an_old_disk_beside_a_silent_holder();
    until("it is accepted", || lab.run(1, "admin accept-loss 2").status.success().then_some(()));
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn a_loss_that_was_accepted_before_a_restore_does_not_cover_it() {
    let (mut lab, _) = restore_one_holder_from_a_backup();
    lab.start(1);
    accept_loss(&lab, 2);
    lab.start(3);
    lab.await_problem(1, "Host 3 is on a backup, beside another old disk, or after a loss");
    assert_eq!(catch_up(&lab, String::new()), None, "nobody has accepted that loss");
    until("it is accepted", || lab.run(1, "admin accept-archive").status.success().then_some(()));
    until("the feed answers", || catch_up(&lab, String::new()));
}

#[test]
fn a_host_that_returns_from_its_accepted_loss_on_a_backup_needs_no_further_order() {
    let (mut lab, _) = restore_one_holder_from_a_backup();
    lab.start(1);
    [2, 3].into_iter().for_each(|host| accept_loss(&lab, host));
    lab.start(3);
    until("the restore is over", || {
        let record = std::fs::read_to_string(lab.path("data-3/archive-id")).ok()?;
        (record.contains(r#""3":[1,"Used"]"#) && record.contains(r#""restore":null"#)).then_some(())
    });
    until("the feed answers", || catch_up(&lab, String::new()));
}

fn await_caught_up(lab: &Lab, hosts: usize) {
    until("they have caught up", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let is_up = |state| !matches!(state, NodeState::Unready | NodeState::Unreachable);
        (cell.nodes.iter().filter(|it| is_up(it.state)).count() == hosts).then_some(())
    });
}

fn assert_no_page_is_empty_before(lab: &Lab, id: MatchId) {
    let mut cursor = String::new();
    while let Some(page) = lab.api(1).try_get::<FeedPage>(&format!("/v1/feed?cursor={cursor}")) {
        assert!(!page.events.is_empty(), "only host 2 has the result");
        if page.events.iter().any(result_of(id)) {
            return;
        }
        cursor = page.cursor;
    }
}
