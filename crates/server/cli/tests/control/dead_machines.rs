//! Machines die and new ones come, with no command but the one that says that a machine is destroyed.

use crate::archive::HASTY;
use crate::decommission::{assert_they_play, matches_on};
use crate::lab::{Lab, text, until};
use ironfield_protocol::api::{Cluster, Joined, MatchStatus, NodeState, NodeStatus};
use ironfield_protocol::{MatchId, NodeId};
use std::collections::BTreeSet;

/// Hosts 1 to 3, on machines of their own.
fn a_cell(tls: bool, flags: &str) -> Lab {
    let flags =
        [1, 2, 3].map(|id| format!("{HASTY} --machine m{id} --cell 7 --region north {flags}"));
    Lab::new(tls).with_hosts(flags.each_ref().map(String::as_str))
}

/// Starts a node that knows only the address of host 1. The lab calls it `name`.
fn launch(lab: &mut Lab, name: u32, role: &str, flags: &str) {
    lab.plan(name, role, &format!("--machine m{name} --join {} {flags}", lab.servers[&1].api));
    let arguments = &mut lab.server(name).arguments;
    arguments.drain(1..3);
    arguments.retain(|it| !it.starts_with("--archive"));
    lab.start(name);
}

fn status_of(lab: &Lab, name: u32) -> NodeStatus {
    until("it answers", || lab.api(name).try_get("/v1/node"))
}

fn members(lab: &Lab) -> BTreeSet<NodeId> {
    let cell: Cluster = until("it answers", || lab.api(1).try_get("/v1/cluster"));
    cell.nodes.iter().map(|it| it.info.id).collect()
}

fn destroy(lab: &mut Lab, name: u32) {
    lab.kill(name);
    std::fs::remove_dir_all(lab.path(&format!("data-{name}"))).unwrap();
}

/// On a busy machine a sound host may be late with an answer, and the command is then refused for the moment.
fn say_destroyed(lab: &Lab, what: &str) -> String {
    until("the cell is told", || {
        let output = lab.run(1, &format!("admin destroyed {what}"));
        output.status.success().then(|| text(&output))
    })
}

#[test]
fn nodes_that_join_at_once_get_ids_of_their_own_and_keep_them() {
    let mut lab = a_cell(true, "");
    let new = [(4, "host"), (5, "host"), (6, "host"), (7, "gateway"), (8, "gateway")];
    new.into_iter().for_each(|(name, role)| launch(&mut lab, name, role, ""));
    lab.await_members(1, 8);
    let ids = new.map(|(name, _)| status_of(&lab, name).info.id.0);
    assert_eq!(BTreeSet::from(ids).len(), 5);
    assert!(ids.iter().all(|id| (1_007_000..1_008_000).contains(id)), "{ids:?}");
    let live = matches_on(&lab, &ids[..1]);

    // It does not need the address by which it joined.
    [1, 4].into_iter().for_each(|name| lab.kill(name));
    lab.start(4);
    assert_eq!(status_of(&lab, 4).info.id.0, ids[0]);
    lab.start(1);
    lab.await_members(1, 8);
    assert_they_play(&lab, &live);

    lab.run_ok(4, "admin decommission self");
    lab.await_error(4, "has been removed");
    lab.await_members(1, 7);
}

#[test]
fn a_new_host_is_told_the_cells_longest_retention_whichever_host_it_asks() {
    for (longest, days) in [("--retention-days 2", Some(2)), ("", None)] {
        let lab = Lab::new(false).with_hosts(["--retention-days 1", "--retention-days 1", longest]);
        until("host 3 has checked in", || {
            let files = std::fs::read_dir(lab.store.objects().join("cells/0/hosts")).ok()?;
            files.flatten().find(|it| it.file_name().to_string_lossy().starts_with("3."))
        });
        let body = br#"{"is_host": true}"#;
        let joined: Joined = until("it gives an id", || {
            let answer = lab.api(1).try_send("POST /v1/nodes/join", None, body.into());
            answer.filter(|it| it.status != 503).map(|it| it.json())
        });
        assert_eq!(joined.retention_ms, days.map(|it| it * 86_400_000));
    }
}

#[test]
fn a_host_that_joins_keeps_replays_by_no_setting_but_its_own() {
    let mut lab = a_cell(false, "--retention-days 1");
    for (name, flags, recorded) in [(4, "", ".ever"), (5, "--retention-days 2", ".172800000")] {
        launch(&mut lab, name, "host", flags);
        let id = format!("{}.", status_of(&lab, name).info.id);
        let check_in = until("it has checked in", || {
            let files = std::fs::read_dir(lab.store.objects().join("cells/7/hosts")).ok()?;
            files
                .flatten()
                .filter_map(|it| it.file_name().into_string().ok())
                .find(|it| it.starts_with(&id))
        });
        assert!(check_in.ends_with(recorded), "{check_in}");
    }
}

#[test]
fn a_node_with_other_keys_is_told_so() {
    let mut lab = a_cell(false, "");
    ironfield_server_net::Keys::generate(&lab.path("other"), &[]).unwrap();
    launch(&mut lab, 4, "host", "--keys other");
    lab.await_error(4, "does not accept the keys");
}

#[test]
fn a_silent_host_is_removed_once_a_new_one_has_its_replicas_and_is_told_so_when_it_returns() {
    let flags = "--replace-after-s 2 --remove-after-s 8";
    let mut lab = a_cell(false, flags);
    let live = matches_on(&lab, &[3]);
    lab.kill(3);
    launch(&mut lab, 4, "host", flags);
    let new = status_of(&lab, 4).info.id;
    until("it is removed", || (members(&lab) == [NodeId(1), NodeId(2), new].into()).then_some(()));
    lab.await_members(1, 3);
    lab.start(3);
    lab.await_error(3, "start it on an empty one");
    lab.await_members(1, 3);
    assert_they_play(&lab, &live);
}

#[test]
fn a_machine_that_is_heard_is_not_taken_for_destroyed() {
    let mut lab = a_cell(false, "");
    launch(&mut lab, 4, "gateway", "--machine m3");
    lab.await_members(1, 4);
    let assert_refused = |lab: &Lab, what: &str, words: &str| {
        let output = lab.run(1, &format!("admin destroyed {what}"));
        assert!(!output.status.success() && text(&output).contains(words), "{}", text(&output));
    };
    assert_refused(&lab, "3", "node 3 is running");
    assert_refused(&lab, "9", "has no node 9");
    lab.kill(3);
    lab.await_problem(1, "Host 3 does not answer");
    assert_refused(
        &lab,
        "--machine m3",
        &format!("node {} is running", status_of(&lab, 4).info.id),
    );
    lab.start(3);
    lab.await_members(1, 4);
}

#[test]
fn a_successor_under_the_id_of_a_destroyed_host_serves_with_no_further_command() {
    let mut lab = a_cell(false, "");
    let live = matches_on(&lab, &[3]);
    destroy(&mut lab, 3);
    until("the cell is told", || {
        lab.api(1)
            .try_send("POST /v1/nodes/3/destroyed", None, vec![])
            .filter(|it| it.status == 200)
    });
    lab.start(3);
    lab.await_members(1, 3);
    assert_they_play(&lab, &live);
}

#[test]
fn two_destroyed_machines_of_three_cut_their_matches_off_and_the_cell_goes_on_with_new_ones() {
    let mut lab = a_cell(false, "--replace-after-s 2 --remove-after-s 8");
    let id: MatchId = matches_on(&lab, &[3])[0];
    // The third replica too must have heard of the match.
    until("host 1 has it", || (status_of(&lab, 1).rooms_held > 0).then_some(()));
    [2, 3].into_iter().for_each(|name| destroy(&mut lab, name));
    [4, 5].into_iter().for_each(|name| launch(&mut lab, name, "host", ""));
    say_destroyed(&lab, "--machine m2 3");
    lab.await_members(1, 3);
    assert!(say_destroyed(&lab, "2 3").contains("Node 3 is removed"));
    until("it is cut off", || {
        lab.api(4).try_get::<MatchStatus>(&format!("/v1/matches/{id}"))?.cut_off
    });
    let new = lab.api(5).create_running("afterwards");
    assert_they_play(&lab, &[new]);
}

#[test]
fn a_gateway_that_only_other_hosts_can_call_is_not_taken_for_stopped() {
    let mut lab = a_cell(false, "");
    lab.plan(4, "gateway", &format!("--cell 7 --machine m4 {}", lab.as_peer(2)));
    let by_name = format!("--advertise-api=localhost:{}", lab.servers[&4].api.port());
    lab.server(4).arguments.push(by_name);
    lab.start(4);
    lab.await_members(1, 4);
    lab.kill(1);
    lab.preload("no_names");
    lab.start(1);
    until("host 1 serves again", || (status_of(&lab, 1).state == NodeState::Ready).then_some(()));
    for command in ["destroyed --machine m4", "remove 4"] {
        let output = lab.run(1, &format!("admin {command}"));
        assert!(!output.status.success() && text(&output).contains("running"), "{}", text(&output));
    }
    lab.kill(4);
    say_destroyed(&lab, "--machine m4");
}

#[test]
fn a_host_that_has_not_heard_its_cell_does_not_say_that_a_machine_has_no_node() {
    let mut lab = a_cell(false, "");
    assert!(say_destroyed(&lab, "--machine m9").contains("no node on the machine m9"));
    [2, 3].into_iter().for_each(|name| lab.kill(name));
    destroy(&mut lab, 1);
    lab.start(1);
    let output = lab.run(1, "admin destroyed --machine m3");
    assert!(!output.status.success() && text(&output).contains("m3"), "{}", text(&output));
}
