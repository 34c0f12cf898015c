//! A host that does not know all of its cell gives no final answer for the rest.

use crate::archive::HASTY;
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, until};
use ironfield_protocol::api::{Cluster, MatchPage};
use ironfield_protocol::{MatchId, NodeId};

fn add_hosts_4_and_5(lab: &mut Lab) {
    for host in [4, 5] {
        lab.plan(host, "host", &format!("{HASTY} {}", lab.as_peer(3)));
        lab.start(host);
    }
}

#[test]
fn hosts_that_have_lost_their_lists_of_members_list_no_matches_as_if_there_were_no_others() {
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
    // Its group has a leader, which says at once that it has no such match. The store speaks for the archive.
    let route = format!("GET /v1/matches/{}", MatchId::new(live.cell(), live.group(), 77));
    let status = api.call(&route).status;
    let page: MatchPage = api.call("GET /v1/matches").json();
    assert_eq!((status, page.unreachable), (404, vec![NodeId(4), NodeId(5)]));

    // Two hosts of five cannot rule out that the others have moved the archive.
    lab.kill(3);
    until("the feed has no end", || catch_up(&lab, String::new()).is_none().then_some(()));

    [3, 4, 5].into_iter().for_each(|host| lab.start(host));
    until("the match is denied", || (api.call(&route).status == 404).then_some(()));
    until("the feed answers", || catch_up(&lab, String::new()));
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
    until("the new hosts are admitted", || {
        let cell: Cluster = lab.api(3).try_get("/v1/cluster")?;
        let is_waiting = cell.problems.iter().any(|it| it.contains("is new, and takes no match"));
        (!is_waiting).then_some(())
    });
    lab.start(1);
    lab.await_members(1, 5);
}
