//! A host that does not know all of its cell gives no final answer for the rest.

use crate::archive::HASTY;
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, until};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use ironfield_protocol::api::{Cluster, MatchPage};
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, NodeId, NodeInfo};
use ironfield_server_archive::Name;
use ironfield_server_membership::Entry;

fn add_hosts_4_and_5(lab: &mut Lab) {
    for host in [4, 5] {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(3)));
        lab.start(host);
    }
}

#[test]
fn hosts_that_have_lost_their_lists_of_members_deny_nothing_that_the_others_may_have() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let api = lab.api(1);
    let live = api.create_running("live");
    add_hosts_4_and_5(&mut lab);
    lab.await_members(1, 5);
    (1..=5).for_each(|host| lab.kill(host));
    for host in 1..=3 {
        std::fs::remove_file(lab.path(&format!("data-{host}/registry"))).unwrap();
        lab.start(host);
    }
    until("only the unknown hosts are a problem", || {
        let cell: Cluster = api.try_get("/v1/cluster")?;
        let is_unknown = |it: &String| it.contains("is known to other hosts but not to this node");
        (cell.problems.len() == 2 && cell.problems.iter().all(is_unknown)).then_some(())
    });
    // Its group has a leader, which says at once that it has no such match.
    let route = format!("GET /v1/matches/{}", MatchId::new(live.cell(), live.group(), 77));
    let status = api.call(&route).status;
    let page: MatchPage = api.call("GET /v1/matches").json();
    let seen = (status, catch_up(&lab, String::new()), page.unreachable);
    assert_eq!(seen, (503, None, vec![NodeId(4), NodeId(5)]));

    [4, 5].into_iter().for_each(|host| lab.start(host));
    until("the match is denied", || (api.call(&route).status == 404).then_some(()));
    until("the feed answers", || catch_up(&lab, String::new()));
}

/// Gives host 4 an object to keep, as a node does when it archives a match. It has no checksum, so a host that
/// is willing to store it says that it is damaged.
fn refusal_of_an_object(lab: &Lab, id: MatchId) -> String {
    fn encode(value: &impl serde::Serialize) -> String {
        BASE64.encode(Format::FIRST.tagged(value))
    }
    let cluster = lab.keys.cluster().unwrap();
    let node =
        |id| Entry { info: NodeInfo { id, ..Default::default() }, cluster, ..Default::default() };
    let (unix_s, is_repair) = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs(), false);
    let put = encode(&(Name::Replay(id), unix_s, is_repair));
    let request = lab.api(4).http.post(format!("{}/internal/archive-put/{put}", lab.url(4)));
    let request = request
        .header("ironfield-from", encode(&node(NodeId(9))))
        .header("ironfield-to", encode(&node(NodeId(4)).identity()));
    let answer = request.bearer_auth(lab.keys.peer_key()).body("a replay").send().unwrap();
    answer.text().unwrap()
}

#[test]
fn a_host_takes_no_object_for_its_folder_until_it_is_admitted() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    let id = lab.api(1).create_running("live");
    [1, 2].into_iter().for_each(|host| lab.kill(host));
    add_hosts_4_and_5(&mut lab);
    lab.await_problem(3, "Host 4 is new, and takes no match");
    let refusal = refusal_of_an_object(&lab, id);
    assert!(refusal.contains("too few of the cell's hosts have recorded this one"), "{refusal}");

    [1, 2].into_iter().for_each(|host| lab.start(host));
    until("the object reaches the store", || {
        refusal_of_an_object(&lab, id).contains("damaged on its way").then_some(())
    });
}

#[test]
fn new_hosts_get_no_result_that_two_absent_hosts_would_never_look_for() {
    let mut lab = Lab::new(false).with_cell(HASTY);
    [1, 2].into_iter().for_each(|host| lab.kill(host));
    add_hosts_4_and_5(&mut lab);
    for host in [4, 5] {
        lab.await_problem(3, &format!("Host {host} is new, and takes no match"));
    }
    lab.await_problem(3, "Start one of host(s) 1, 2");
    assert_eq!(lab.api(3).post("/v1/matches", serde_json::json!({})).status, 503);

    lab.start(2);
    until("the new hosts are enrolled", || {
        let cell: Cluster = lab.api(3).try_get("/v1/cluster")?;
        let is_waiting = cell.problems.iter().any(|it| it.contains("is new, and takes no match"));
        (!is_waiting).then_some(())
    });
    lab.start(1);
    lab.await_members(1, 5);
}
