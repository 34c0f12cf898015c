//! Who is who: a second process with a node's id, and a start on somebody else's directory.

use crate::archive::HASTY;
use crate::archive_faults::archive_a_match;
use crate::lab::{Lab, until};
use crate::removal::{give_up, grow};
use crate::upgrades::assert_refuses_its_disk;
use ironfield_loadtest::cluster::disk;
use ironfield_protocol::api::Cluster;
use serde_json::json;

/// Plans the server `slot`, with addresses and a directory of its own, to run as node `id`.
fn plan_twin(lab: &mut Lab, slot: u32, id: u32, role: &str) {
    let peers = [1, 2, 3].map(|peer| lab.as_peer(peer)).join(" ");
    lab.plan(slot, role, &format!("--id {id} {peers}"));
}

fn api_of(lab: &Lab, asked: u32, id: u32) -> Option<String> {
    let cell: Cluster = lab.api(asked).try_get("/v1/cluster")?;
    cell.nodes.into_iter().find(|node| node.info.id.0 == id)?.info.api
}

#[test]
fn a_second_process_with_a_living_nodes_id_stops_and_changes_nothing() {
    let mut lab = Lab::new(false).with_cell("");
    lab.plan(4, "gateway", &lab.as_peer(1));
    lab.start(4);
    lab.await_members(2, 4);
    let made = lab.api(2).create("k", json!({})).status.id;

    for (slot, id, role) in [(5, 1, "host"), (6, 1, "gateway"), (7, 4, "gateway")] {
        plan_twin(&mut lab, slot, id, role);
        lab.start(slot);
        lab.await_error(slot, &format!("at {}, is running as node {id}", lab.url(id)));
        assert_eq!(api_of(&lab, 2, id), Some(lab.url(id)));
    }
    lab.await_members(2, 4);
    assert_eq!(lab.api(2).create("k", json!({})).status.id, made);
}

/// As a gateway, the node could be removed with no thought for what the host's disk holds.
#[test]
fn a_gateway_takes_a_dead_hosts_id_only_once_that_host_is_removed() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    archive_a_match(&lab, "kept");
    grow(&mut lab, &[4]);
    lab.kill(3);
    lab.plan(5, "gateway", &format!("--id 3 {}", lab.as_peer(1)));
    lab.start(5);
    until("the gateway stops", || {
        assert_ne!(api_of(&lab, 4, 3), Some(lab.url(5)), "a gateway has taken a host's place");
        (!lab.server(5).process.as_mut().unwrap().is_running()).then_some(())
    });
    lab.await_error(5, "node 3 is a host");

    give_up(&lab, &[3]);
    lab.run_ok(4, "admin accept-loss 3");
    until("it is removed", || lab.run(4, "admin remove 3").status.success().then_some(()));
    (1..=2).for_each(|id| lab.await_members(id, 3));
    lab.start(5);
    lab.await_members(4, 4);
}

#[test]
fn a_process_that_was_replaced_while_it_hung_stops_when_it_wakes() {
    let mut lab = Lab::new(true);
    (1..=3).for_each(|id| lab.plan(id, "host", ""));
    // No flag names host 3, so the others go by the address that it gives them.
    let peers = [1, 2].map(|peer| lab.as_peer(peer));
    lab.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
    (1..=3).for_each(|id| lab.start(id));
    lab.await_members(1, 3);

    lab.signal(3, libc::SIGSTOP);
    plan_twin(&mut lab, 4, 3, "host");
    lab.start(4);
    lab.await_members(1, 3);
    lab.signal(3, libc::SIGCONT);
    lab.await_error(3, "has replaced it as node 3");

    // The old machine reboots with its old directory, and must not take the id back.
    lab.start(3);
    lab.await_error(3, "is running as node 3");
    lab.await_members(1, 3);
    assert_eq!(api_of(&lab, 1, 3), Some(lab.url(4)));
}

#[test]
fn a_host_that_has_moved_is_found_though_the_flags_name_its_old_address() {
    let mut lab = Lab::new(false).with_cell("");
    lab.kill(3);
    plan_twin(&mut lab, 4, 3, "host");
    std::fs::rename(lab.path("data-3"), lab.path("data-4")).unwrap();
    lab.start(4);
    lab.await_members(1, 3);
    // Neither end forgets that.
    for slot in [4, 1] {
        lab.kill(slot);
        lab.start(slot);
        lab.await_members(1, 3);
    }
}

#[test]
fn a_directory_of_another_cluster_cell_or_founding_is_kept_out() {
    let mut staging = Lab::new(false).with_cell("");
    (1..=3).for_each(|id| staging.kill(id));
    let mut lab = Lab::new(false);
    disk::copy(&staging.path("data-2"), &lab.path("data-2")).unwrap();
    lab.plan(2, "host", "--peer=1@127.0.0.1:1@127.0.0.1:2");
    assert_refuses_its_disk(&mut lab, 2, "belongs to cluster");
    disk::wipe(&lab.path("data-2")).unwrap();

    // From here on the two are one cluster, as when staging's keys are copied.
    std::fs::copy(staging.path("keys/cluster.id"), lab.path("keys/cluster.id")).unwrap();
    let mut lab = lab.with_cell("");
    let create = |lab: &Lab| {
        Vec::from_iter((0..8).map(|key| lab.api(1).create(&key.to_string(), json!({})).status.id))
    };
    let made = create(&lab);
    lab.kill(2);
    lab.server(2).arguments.push("--cell=5".into());
    assert_refuses_its_disk(&mut lab, 2, "belongs to cell 0, not cell 5");
    lab.server(2).arguments.pop();

    disk::wipe(&lab.path("data-2")).unwrap();
    disk::copy(&staging.path("data-2"), &lab.path("data-2")).unwrap();
    lab.start(2);
    until("health names the clash", || {
        let problems = lab.api(1).try_get::<Cluster>("/v1/cluster")?.problems;
        problems.iter().any(|it| it.contains("another cell with the same number")).then_some(())
    });
    lab.await_error(2, "another cell with the same number");
    assert_eq!(create(&lab), made);
}

#[test]
fn two_inits_at_once_found_one_cell() {
    let mut lab = Lab::new(false);
    (1..=3).for_each(|id| lab.plan(id, "host", ""));
    let peers = [1, 2, 3].map(|peer| lab.as_peer(peer));
    lab.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
    (1..=2).for_each(|id| lab.start(id));
    until("the two hear each other, and wait for the third", || {
        let problems = lab.api(1).try_get::<Cluster>("/v1/cluster")?.problems.concat();
        let are_linked = !problems.contains("does not hear") && !problems.contains("2 does not");
        (are_linked && problems.contains("no key group")).then_some(())
    });

    let init = |api: crate::openapi::Api| api.call("POST /v1/cluster/init").status;
    let apis = [1, 2].map(|id| lab.api(id));
    lab.switch(1, "isolate_peers on");
    let commands = apis.map(|api| std::thread::spawn(move || init(api)));
    std::thread::sleep(std::time::Duration::from_millis(200));
    lab.switch(1, "isolate_peers off");
    assert_ne!(commands.map(|command| command.join().unwrap()), [200, 200]);
    lab.start(3);
    lab.await_members(3, 3);
}
