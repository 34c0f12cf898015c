//! The edges that a pass lists.

use crate::lab::Lab;
use ironfield_protocol::api::{MatchStatus, Passes};
use serde_json::json;

#[test]
fn the_leaders_edge_comes_first_even_from_a_host_whose_gossip_is_out_of_date() {
    let lab = Lab::new(false).with_cell("");
    let (stale, other) = (lab.api(3), lab.api(1));
    let ids: Vec<_> = (0..12).map(|n| other.create_running(&format!("m{n}"))).collect();

    lab.switch(3, "isolate_peers on");
    lab.await_timeouts(3, 2);
    let led_elsewhere = |status: &MatchStatus| status.leader.is_some_and(|host| host.0 != 3);
    let leaders: Vec<_> =
        ids.iter().map(|&id| other.status_once(id, led_elsewhere).leader).collect();
    lab.switch(3, "isolate_peers off");

    for (&id, leader) in ids.iter().zip(leaders) {
        let Passes { passes } =
            stale.post(&format!("/v1/matches/{id}/passes"), json!({ "seat": 0 })).json();
        let has_moved = other.status_once(id, |status| status.leader.is_some()).leader != leader;
        assert!(Some(passes[0].edges[0].node) == leader || has_moved, "{:?}", passes[0].edges);
    }
}
