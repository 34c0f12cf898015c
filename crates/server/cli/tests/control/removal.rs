//! `admin remove` takes away no host that may have the last copy of anything.

use crate::archive::{HASTY, follow, replay, result_of};
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, text, until};
use ironfield_protocol::api::Cluster;

/// Adds these hosts to a cell of three.
pub fn grow(lab: &mut Lab, hosts: &[u32]) {
    for &host in hosts {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(1)));
        lab.start(host);
    }
    hosts.iter().for_each(|&host| lab.await_members(host, 3 + hosts.len()));
}

pub fn give_up(lab: &Lab, hosts: &[u32]) {
    hosts.iter().for_each(|host| drop(lab.run_ok(4, &format!("admin give-up {host}"))));
    until("no group counts on them", || {
        let cell: Cluster = lab.api(4).try_get("/v1/cluster")?;
        let mut replicas = cell.groups.iter().flat_map(|group| &group.replicas);
        replicas.all(|host| !hosts.contains(&host.0)).then_some(())
    });
}

#[track_caller]
pub fn await_refusal(lab: &Lab, host: u32, words: &str) {
    let mut seen = std::collections::BTreeSet::new();
    until(&format!("the refusal says {words:?}"), || {
        let output = lab.run(4, &format!("admin remove {host}"));
        assert!(!output.status.success(), "host {host} was removed");
        if seen.insert(text(&output)) {
            eprintln!("{}", text(&output));
        }
        text(&output).contains(words).then_some(())
    });
}

#[test]
fn hosts_that_are_given_up_hand_their_groups_over_and_can_then_all_be_removed() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = archive_a_match(&lab, "kept");
    grow(&mut lab, &[4, 5, 6]);
    give_up(&lab, &[1, 2, 3]);
    until("they have handed everything over", || {
        let cell: Cluster = lab.api(4).try_get("/v1/cluster")?;
        let is_done = cell.nodes.iter().all(|node| !node.repairing_archive)
            && cell.nodes[..3].iter().all(|node| node.groups_held == 0);
        is_done.then_some(())
    });
    (1..=3).for_each(|host| lab.signal(host, libc::SIGTERM));
    for host in 1..=3 {
        let line = format!("admin remove {host}");
        until("it is removed", || lab.run(4, &line).status.success().then_some(()));
    }
    lab.await_members(4, 3);
    replay(&lab.api(4), id);
    follow(&lab.api(5), &mut String::new(), result_of(id));
}

#[test]
fn a_host_is_not_removed_while_the_other_hosts_of_its_groups_are_silent() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.api(1).create_running("live");
    grow(&mut lab, &[4]);
    (1..=3).for_each(|host| lab.kill(host));
    await_refusal(&lab, 3, "host(s) 1, 2 do not answer");
}

/// Hosts 1 to 3 have a live match, and hosts 4 and 5 have joined them.
fn a_grown_cell_with_a_live_match() -> Lab {
    let mut lab = Lab::new(false).with_cell(HASTY);
    lab.api(1).create_running("live");
    grow(&mut lab, &[4, 5]);
    lab
}

fn accept_loss(lab: &Lab, host: u32) {
    let line = format!("admin accept-loss {host}");
    until("its loss is accepted", || lab.run(4, &line).status.success().then_some(()));
}

/// Waits until every host that runs has compared its archive with those of the others.
fn await_checks_of_copies(lab: &Lab, host: u32) {
    until("the archive is checked", || {
        let cell: Cluster = lab.api(host).try_get("/v1/cluster")?;
        cell.nodes.iter().all(|node| !node.repairing_archive).then_some(())
    });
}

#[test]
fn a_host_is_not_removed_once_the_other_hosts_of_its_groups_are_lost() {
    for has_outlived_them in [false, true] {
        let mut lab = a_grown_cell_with_a_live_match();
        (1..=if has_outlived_them { 2 } else { 3 }).for_each(|host| lab.kill(host));
        if has_outlived_them {
            (1..=2).for_each(|host| drop(lab.run_ok(4, &format!("admin give-up {host}"))));
            await_checks_of_copies(&lab, 3);
            lab.kill(3);
        }
        (1..=2).for_each(|host| accept_loss(&lab, host));
        await_refusal(&lab, 3, "may hold a group that");
        accept_loss(&lab, 3);
        until("it is removed", || lab.run(4, "admin remove 3").status.success().then_some(()));
    }
}

#[test]
fn a_host_is_not_removed_while_the_other_hosts_of_its_groups_are_blank() {
    let mut lab = a_grown_cell_with_a_live_match();
    for host in [1, 2] {
        lab.kill(host);
    }
    // A leader would send its log to a blank host, which would then know that host 3 is in the group.
    until("host 3 leads no group", || {
        let groups = lab.api(3).try_get::<Cluster>("/v1/cluster")?.groups;
        (!groups.is_empty() && groups.iter().all(|group| group.leader.is_none())).then_some(())
    });
    for host in [1, 2] {
        std::fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
        lab.start(host);
    }
    lab.await_problem(4, "accept-damage");
    await_checks_of_copies(&lab, 3);
    lab.kill(3);
    await_refusal(&lab, 3, "host 3 may");
}

#[test]
fn neither_a_minority_nor_one_zone_gives_a_host_up() {
    for (zones, down) in [("aaaaa", 3..=5), ("abcaa", 2..=3)] {
        let flags = Vec::from_iter(zones.chars().map(|zone| format!("--zone={zone}")));
        let mut lab = Lab::new(false).with_hosts([&flags[0], &flags[1], &flags[2]]);
        for host in [4, 5] {
            lab.plan(host, "host", &format!("{} {}", flags[host as usize - 1], lab.as_peer(1)));
            lab.start(host);
        }
        lab.await_members(1, 5);
        down.clone().for_each(|host| lab.kill(host));
        let output = lab.run(1, "admin give-up 3");
        assert!(!output.status.success() && text(&output).contains("nothing changed"), "{zones}");
        down.for_each(|host| lab.start(host));
        lab.await_members(1, 5);
        assert!(text(&lab.run(1, "admin give-up 3 --undo")).contains("no operator has given"));
    }
}

#[test]
fn a_drained_host_is_not_said_to_be_safe_to_stop_once_its_groups_need_it() {
    let mut lab = Lab::new(false).with_cell("");
    let id = lab.api(1).create_running("live");
    lab.run_ok(1, "admin drain 1 --wait");
    lab.kill(2);
    let turns = lab.api(3).status_once(id, |_| true).room.turns;
    lab.api(3).status_once(id, |status| status.room.turns > turns + 10);

    let mut command = std::process::Command::new(crate::lab::BINARY);
    command.args(["admin", "drain", "1", "--wait", "--keys=keys"]).env("IRONFIELD_URL", lab.url(1));
    let mut hook = lab.spawn(command, "hook");
    let log = lab.path("hook.log");
    let has_said = |words| std::fs::read_to_string(&log).unwrap().contains(words).then_some(());
    until("it waits", || {
        assert!(hook.is_running(), "the host would now be stopped");
        has_said("would lose their majority")
    });
    lab.start(2);
    until("it shows the cell, as it does on success", || has_said("Cell 0"));
}

/// A known issue.
#[test]
#[should_panic(expected = "it stops though its groups need it")]
fn a_host_that_is_told_to_stop_beside_a_dead_one_waits_for_that() {
    let mut lab = Lab::new(false).with_cell("");
    lab.api(1).create_running("live");
    lab.kill(2);
    lab.await_problem(1, "Host 2 does not answer");
    lab.signal(1, libc::SIGTERM);
    let has_stopped = until("it stops, or says why it waits", || {
        let log = std::fs::read_to_string(lab.path("node-1.log")).unwrap();
        let has_stopped = log.contains("stopping costs groups their majority");
        (has_stopped || log.contains("would lose their majority")).then_some(has_stopped)
    });
    assert!(!has_stopped, "it stops though its groups need it");
}

#[test]
fn a_host_is_not_drained_while_its_groups_have_no_majority_even_with_it() {
    let mut lab = a_grown_cell_with_a_live_match();
    [2, 3].into_iter().for_each(|host| lab.kill(host));
    lab.await_problem(1, "with no leader");
    for _ in 0..20 {
        let answer = text(&lab.run(1, "admin drain 1"));
        assert!(answer.contains("would lose their majority"), "its groups do not object: {answer}");
    }
}
