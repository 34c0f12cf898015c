//! Hosts and gateways come and go, with one command at most.

use crate::archive::{HASTY, follow, plan_s3, replay, result_of, start_s3};
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, text, until};
use crate::removal::grow;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::{Cluster, Decommission, DecommissionState, NodeState};
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, NodeId};

fn a_cell_with(hosts: &[u32]) -> Lab {
    let mut lab = Lab::new(false).with_cell(HASTY);
    crate::upgrades::await_format(&lab, 1..=3, Format::NEWEST);
    grow(&mut lab, hosts);
    lab
}

/// Makes matches until each of these hosts has a replica of one.
pub fn matches_on(lab: &Lab, hosts: &[u32]) -> Vec<MatchId> {
    let api = lab.api(1);
    let on = |&host: &u32| {
        until("it has a replica", || {
            let id = api.create_running(&format!("{:?}", std::time::Instant::now()));
            api.status_once(id, |_| true).replicas.contains(&NodeId(host)).then_some(id)
        })
    };
    hosts.iter().map(on).collect()
}

pub fn assert_they_play(lab: &Lab, matches: &[MatchId]) {
    for &id in matches {
        let turns = lab.api(1).status_once(id, |_| true).room.turns;
        lab.api(1).status_once(id, |status| status.room.turns > turns);
    }
}

fn wipe(lab: &Lab, host: u32) {
    std::fs::remove_dir_all(lab.path(&format!("data-{host}"))).unwrap();
}

#[test]
fn a_cell_grows_and_shrinks_again_and_again_under_the_same_ids() {
    let (mut lab, extra) = (a_cell_with(&[]), [4, 5, 6]);
    let (mut live, mut archived) = (Vec::new(), Vec::new());
    for night in 0..2 {
        grow(&mut lab, &extra);
        live.extend(matches_on(&lab, &extra));
        archived.push(archive_a_match(&lab, &format!("night {night}")));
        let unknown = format!("GET /v1/matches/0000{}", "ab".repeat(14));
        until("an unknown match is denied", || {
            lab.api(1).try_send(&unknown, None, vec![]).filter(|it| it.status == 404)
        });
        // Each asks its own API, all at once, as their termination hooks would.
        std::thread::scope(|scope| {
            for (host, lab) in extra.map(|host| (host, &lab)) {
                scope.spawn(move || lab.run_ok(host, &format!("admin decommission {host}")));
            }
        });
        for host in extra {
            lab.await_error(host, "has been removed");
            lab.run_ok(2, &format!("admin decommission {host}"));
            wipe(&lab, host);
        }
        lab.await_members(1, 3);
    }
    assert_they_play(&lab, &live);
    for id in archived {
        replay(&lab.api(2), id);
        follow(&lab.api(3), &mut String::new(), result_of(id));
    }
    for (host, words) in [(3, "fewer than three hosts"), (9, "has no node 9")] {
        let output = lab.run(1, &format!("admin decommission {host}"));
        assert!(!output.status.success() && text(&output).contains(words), "{}", text(&output));
    }
}

#[test]
fn the_cell_finishes_a_decommissioning_whose_caller_and_host_have_died() {
    let mut lab = a_cell_with(&[4]);
    let live = matches_on(&lab, &[4]);
    let asked: Decommission = lab.api(4).call("POST /v1/nodes/4/decommission").json();
    assert_eq!(asked.state, DecommissionState::Leaving);
    lab.kill(4);
    lab.await_members(2, 3);
    assert_they_play(&lab, &live);
}

#[test]
fn a_removed_host_stops_on_its_old_disk_and_leaves_the_cell_well() {
    let mut lab = a_cell_with(&[4]);
    let live = matches_on(&lab, &[4]);
    lab.kill(4);
    disk::copy(&lab.path("data-4"), &lab.path("backup")).unwrap();
    lab.run_ok(1, "admin decommission 4");
    lab.start(4);
    lab.await_error(4, "has been removed");
    lab.await_members(1, 3);

    wipe(&lab, 4);
    lab.start(4);
    lab.await_members(1, 4);
    lab.kill(4);
    std::fs::rename(lab.path("data-4"), lab.path("new")).unwrap();
    std::fs::rename(lab.path("backup"), lab.path("data-4")).unwrap();
    lab.start(4);
    lab.await_error(4, "has been removed");
    assert_they_play(&lab, &live);

    (1..=3).for_each(|host| lab.kill(host));
    lab.start(4);
    lab.await_error(4, "has been removed");
}

#[test]
fn hosts_that_died_one_after_the_other_are_removed_with_no_loss_accepted() {
    let mut lab = a_cell_with(&[4, 5, 6]);
    let (live, archived) = (matches_on(&lab, &[4, 5, 6]), archive_a_match(&lab, "kept"));
    let mut pairs = 0.0;
    for host in 4..=6 {
        lab.kill(host);
        lab.run_ok(1, &format!("admin give-up {host}"));
        until("the cell does without it", || {
            let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
            let is_named = cell.groups.iter().any(|it| it.replicas.contains(&NodeId(host)));
            (!is_named && cell.nodes.iter().all(|it| !it.repairing_archive)).then_some(())
        });
        // The next to die must first have told the others that it has no group left with this one.
        pairs += f64::from(3 + 6 - host);
        until("every live host has parted from it", || {
            (1..=3).all(|it| lab.metric(it, "ironfield_hosts_parted") >= Some(pairs)).then_some(())
        });
    }
    for host in [5, 4, 6] {
        let line = format!("admin remove {host}");
        until("it is removed", || lab.run(1, &line).status.success().then_some(()));
    }
    lab.await_members(1, 3);
    assert_they_play(&lab, &live);
    replay(&lab.api(2), archived);
}

#[test]
fn a_gateway_leaves_when_it_is_stopped_and_is_removed_when_it_stays_silent() {
    for (signal, patience_s) in [(libc::SIGTERM, 600), (libc::SIGKILL, 2), (libc::SIGSTOP, 2)] {
        let mut lab = Lab::new(false).with_cell(&format!("--replace-after-s {patience_s}"));
        lab.plan(9, "gateway", &lab.as_peer(1));
        lab.start(9);
        lab.await_members(1, 4);
        lab.signal(9, signal);
        (1..=3).for_each(|host| lab.await_members(host, 3));
        if signal == libc::SIGSTOP {
            lab.signal(9, libc::SIGCONT);
        } else {
            lab.kill(9);
            assert_eq!([(); 2].map(|()| lab.api(1).call("DELETE /v1/nodes/9").status), [200, 404]);
            lab.start(9);
        }
        lab.await_members(1, 4);
    }
}

#[test]
fn a_restarted_host_is_ready_only_once_each_of_its_groups_counts_on_it() {
    let mut lab = Lab::new(false).with_cell("--rooms-per-group 1");
    (0..20).for_each(|key| _ = lab.api(1).create_running(&key.to_string()));
    lab.kill(3);
    std::fs::remove_dir_all(lab.path("data-3")).unwrap();
    // It stops taking its replicas back, and so has none that is recovering.
    lab.server(3).arguments.push("--disk-reserve-mib=4000000000".into());
    lab.start(3);
    until("it finds nothing wrong with itself", || {
        let cell: Cluster = lab.api(1).try_get("/v1/cluster")?;
        let is_missed = cell.groups.iter().any(|it| it.behind.contains(&NodeId(3)));
        (is_missed && cell.nodes[2].state == NodeState::Ready).then_some(())
    });
    // The answer is cached for a moment.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_eq!(lab.api(3).call("GET /readyz").status, 503);
    lab.kill(3);
    lab.server(3).arguments.pop();
    lab.start(3);
    until("it is ready", || {
        lab.api(3).try_send("GET /readyz", None, vec![]).filter(|it| it.status == 200)
    });
}

#[test]
fn a_drain_that_waits_holds_a_host_back_until_the_dead_one_has_returned() {
    let mut lab = a_cell_with(&[]);
    lab.kill(3);
    let mut command = std::process::Command::new(crate::lab::BINARY);
    command.args(["admin", "drain", "2", "--wait", "--keys", "keys", "--url", &lab.url(2)]);
    let mut hook = lab.spawn(command, "hook");
    until("it waits", || {
        std::fs::read_to_string(lab.path("hook.log")).unwrap().contains("majority").then_some(())
    });
    assert!(hook.is_running());
    assert_eq!([1, 2].map(|host| lab.api(host).call("GET /readyz").status), [200; 2]);
    lab.start(3);
    until("it has finished", || (!hook.is_running()).then_some(()));
    assert_eq!(lab.api(2).call("GET /readyz").status, 503);
    lab.run_ok(2, "admin drain 2 --wait");
}

#[test]
fn a_lone_host_does_not_say_that_an_id_is_removed_when_a_new_host_may_have_it() {
    let mut lab = a_cell_with(&[4]);
    lab.run_ok(1, "admin decommission 4");
    lab.await_error(4, "has been removed");
    (1..=3).for_each(|host| lab.await_members(host, 3));
    lab.kill(1);
    wipe(&lab, 4);
    let peer = lab.as_peer(2);
    lab.server(4).arguments.push(peer);
    lab.start(4);
    until("the new host is ready", || {
        lab.api(4).try_send("GET /readyz", None, vec![]).filter(|it| it.status == 200)
    });
    (2..=4).for_each(|host| lab.kill(host));
    lab.start(1);
    lab.await_problem(1, "Host 2");
    for request in ["POST /v1/nodes/4", "GET /v1/nodes/4", "GET /v1/nodes/5"] {
        assert_eq!(lab.api(1).call(&format!("{request}/decommission")).status, 503, "{request}");
    }
}

#[test]
fn a_host_is_not_removed_while_it_has_evidence_that_the_archive_lacks() {
    let flags = format!("{HASTY} --archive s3://bucket");
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let _s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&flags);
    crate::upgrades::await_format(&lab, 1..=3, Format::NEWEST);
    lab.plan(4, "host", &format!("{flags} {}", lab.as_peer(1)));
    lab.start(4);
    lab.await_members(1, 4);
    let state = crate::desyncs::leave_evidence_aside(&lab, 4, 0, "s3/bucket");
    restart_on_planted_evidence(&mut lab, 4);
    until("the request is taken", || {
        let answer = lab.api(1).try_send("POST /v1/nodes/4/decommission", None, vec![]);
        answer.filter(|it| it.status < 300)
    });
    until("only the evidence keeps the host", || {
        let progress: Decommission = lab.api(1).try_get("/v1/nodes/4/decommission")?;
        assert_eq!(progress.state, DecommissionState::Leaving);
        progress.waits_for.filter(|it| it.contains("evidence"))
    });
    std::fs::remove_dir(&state).unwrap();
    lab.await_error(4, "has been removed");
    assert!(state.is_file());
}

/// A host looks for what it has set aside as it starts. Until it is back, no host knows of a file that a test put there.
fn restart_on_planted_evidence(lab: &mut Lab, host: u32) {
    use ironfield_protocol::api::{Cluster, NodeState};
    lab.kill(host);
    lab.start(host);
    until("the host is back", || {
        let nodes = lab.api(1).try_get::<Cluster>("/v1/cluster")?.nodes;
        nodes.into_iter().find(|it| it.info.id.0 == host && it.state == NodeState::Ready)
    });
}

/// A cell with a bucket, whose further hosts `holders` have evidence that the bucket refuses, and are leaving.
fn leaving_with_evidence(
    format: Format,
    holders: &[u32],
) -> (Lab, impl Sized + use<>, std::path::PathBuf) {
    let flags = format!("{HASTY} --archive s3://bucket --format-max={}", format.0);
    let mut lab = Lab::new(false);
    let address = plan_s3(&mut lab);
    let s3 = start_s3(&lab, address);
    let mut lab = lab.with_cell(&flags);
    crate::upgrades::await_format(&lab, 1..=3, format);
    for &host in holders {
        lab.plan(host, "host", &format!("{flags} {}", lab.as_peer(1)));
        lab.start(host);
        lab.await_members(1, host as usize);
    }
    let state = crate::desyncs::leave_evidence_aside(&lab, holders[0], 0, "s3/bucket");
    let name = state.strip_prefix(lab.path("s3/bucket")).unwrap();
    for &host in holders {
        let [first, own] =
            [holders[0], host].map(|it| lab.path(&format!("data-{it}/unarchived")).join(name));
        if own != first {
            std::fs::create_dir_all(own.parent().unwrap()).unwrap();
            std::fs::copy(first, own).unwrap();
        }
        restart_on_planted_evidence(&mut lab, host);
    }
    for &host in holders {
        until("the request is taken", || {
            let request = format!("POST /v1/nodes/{host}/decommission");
            lab.api(1).try_send(&request, None, vec![]).filter(|it| it.status < 300)
        });
        await_obstacle(&lab, host, "mend the archive");
    }
    (lab, s3, state)
}

/// Waits until so many answers in a row give this reason that a removal would have been tried meanwhile.
fn await_obstacle(lab: &Lab, host: u32, reason: &str) {
    let mut since = std::time::Instant::now();
    until("the host is kept", || {
        let progress: Decommission =
            lab.api(1).try_get(&format!("/v1/nodes/{host}/decommission"))?;
        assert_ne!(progress.state, DecommissionState::Removed, "the evidence is gone");
        if !progress.waits_for.is_some_and(|it| it.contains(reason)) {
            since = std::time::Instant::now();
        }
        (since.elapsed().as_secs() >= 3).then_some(())
    });
}

#[test]
fn a_leaving_host_with_evidence_is_not_removed_while_it_restarts() {
    let (mut lab, _s3, state) = leaving_with_evidence(Format::NEWEST, &[4, 5]);
    for host in [4, 5] {
        lab.kill(host);
        await_obstacle(&lab, host, "does not answer, and had evidence");
        lab.start(host);
        await_obstacle(&lab, host, &format!("host {host} has evidence"));
    }
    std::fs::remove_dir(&state).unwrap();
    lab.await_members(1, 3);
    assert!(state.is_file());
}

#[test]
fn a_stopped_host_is_kept_for_the_only_copy_of_evidence() {
    let (mut lab, _s3, state) = leaving_with_evidence(Format::NEWEST, &[4]);
    lab.kill(4);
    await_obstacle(&lab, 4, "evidence");
    (1..=3).for_each(|host| lab.kill(host));
    (1..=3).for_each(|host| lab.start(host));
    await_obstacle(&lab, 4, "evidence");
    std::fs::remove_dir(&state).unwrap();
    lab.start(4);
    lab.await_members(1, 3);
    assert!(state.is_file());
}

#[test]
fn a_stopped_host_with_evidence_is_removed_once_its_loss_is_accepted() {
    let (mut lab, _s3, _) = leaving_with_evidence(Format::NEWEST, &[4]);
    lab.kill(4);
    await_obstacle(&lab, 4, "accept-loss 4");
    until("the loss is accepted", || {
        lab.run(1, "admin accept-loss 4").status.success().then_some(())
    });
    lab.await_members(1, 3);
}

#[test]
fn a_restarted_host_is_kept_while_it_cannot_list_its_evidence() {
    let (mut lab, _s3, state) = leaving_with_evidence(Format::NEWEST, &[4]);
    lab.kill(4);
    let (folder, hidden) = (lab.path("data-4/unarchived"), lab.path("hidden"));
    std::fs::rename(&folder, &hidden).unwrap();
    // A link to itself cannot be read, even by root.
    std::os::unix::fs::symlink(&folder, &folder).unwrap();
    lab.start(4);
    await_obstacle(&lab, 4, "a divergence's files");
    std::fs::remove_dir(&state).unwrap();
    std::os::unix::fs::symlink(&hidden, lab.path("link")).unwrap();
    std::fs::rename(lab.path("link"), &folder).unwrap();
    lab.await_members(1, 3);
    assert!(state.is_file());
}

#[test]
fn a_stopped_host_is_removed_once_another_has_archived_its_evidence() {
    let (mut lab, _s3, state) = leaving_with_evidence(Format::NEWEST, &[4, 5]);
    lab.kill(4);
    await_obstacle(&lab, 4, "does not answer, and had evidence");
    std::fs::remove_dir(&state).unwrap();
    lab.await_members(1, 3);
    assert!(state.is_file());
}
