use super::*;
use crate::gossip::{Gossip, GossipReply};
use crate::{Load, Status};
use ironfield_protocol::NodeId;
use ironfield_protocol::{Identity, NodeInfo};

fn host(id: u32, place: &str) -> Membership {
    let (api, peer_address) = (Some(place.into()), Some(place.into()));
    Membership::new(NodeInfo { id: NodeId(id), api, peer_address, ..NodeInfo::default() })
}

fn founded(id: u32, place: &str) -> Membership {
    let host = host(id, place);
    host.set_founding(FoundingId([1; 6]));
    host
}

/// Both ends of one call, which succeeds if each admits the other.
fn call(from: &Membership, to: &Membership) -> bool {
    let meant = from.view().identity_of(to.me().cell, Some(to.me().id));
    let verdict = to.admit_caller(from.view().me(), meant);
    verdict.inspect_err(|rejection| from.on_rejected(rejection)).is_ok()
        && from.admit_callee(to.view().me(), meant).is_ok()
}

/// A network on which `from` reaches only `reachable`. Other calls fail at once.
struct Network<'a> {
    from: &'a Membership,
    reachable: &'a [&'a Membership],
}

impl LocalNode for Network<'_> {
    type Error = &'static str;

    fn status(&self) -> Status {
        Status::default()
    }

    fn load(&self) -> Load {
        Load::default()
    }

    async fn send(
        &self,
        url: &str,
        _: Identity,
        said: &Gossip,
    ) -> Result<GossipReply, &'static str> {
        match self.reachable.iter().find(|it| it.me().api.as_deref() == Some(url)) {
            Some(to) if call(self.from, to) => Ok(to.on_gossip(self, said.clone())),
            Some(_) => Err("rejected"),
            None => Err("unreachable"),
        }
    }
}

/// Runs `process` for `time`, during which it keeps calling `peer`.
async fn run(process: &Membership, peer: &Membership, reachable: &[&Membership], time: Duration) {
    let keep_calling = async {
        loop {
            call(process, peer);
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let network = Network { from: process, reachable };
    let both = async { tokio::join!(keep_calling, process.keep_holding_id(&network)) };
    tokio::time::timeout(time, both).await.unwrap_err();
}

const LONG: Duration = Duration::from_secs(60);

#[tokio::test(start_paused = true)]
async fn a_restart_at_the_same_address_waits_for_no_timeout_though_its_connections_linger() {
    let (peer, old, new) = (founded(1, "a"), founded(2, "b"), host(2, "b"));
    assert!(call(&old, &peer));
    peer.update(|view| view.on_connected(NodeId(2)));
    run(&new, &peer, &[&new], Duration::from_millis(1)).await;
    assert!(call(&new, &peer) && new.ousted().is_none() && peer.clashes().is_empty());
}

#[test]
fn the_rejection_of_a_restart_does_not_name_its_address_twice() {
    let (peer, old, new) = (founded(1, "a"), founded(2, "b"), host(2, "b"));
    assert!(call(&old, &peer) && !call(&new, &peer));
    let why = "id 2 is held by another process at the same address, b, as it is for a moment after a restart";
    assert_eq!(peer.clashes(), [why]);
}

#[tokio::test(start_paused = true)]
async fn a_twin_that_cannot_reach_the_holder_stops_if_a_peer_hears_the_holder() {
    let (peer, holder, twin) = (founded(1, "a"), founded(2, "b"), host(2, "c"));
    assert!(call(&holder, &peer));
    peer.update(|view| view.on_connected(NodeId(2)));
    run(&twin, &peer, &[], LONG).await;
    assert_eq!(twin.ousted(), Some(Ousted::IdTaken { id: NodeId(2), place: "b".into() }));
    assert_eq!(peer.clashes(), ["id 2 is held by a process at b, and not by the one at c"]);
    assert!(call(&holder, &peer));
}

#[tokio::test(start_paused = true)]
async fn of_two_twins_that_each_had_half_a_cell_exactly_one_stops() {
    // The run ids are random, so both orders come up.
    for twins_reach_each_other in [true, false].repeat(8) {
        let peers = [founded(1, "a"), founded(2, "b")];
        let twins = [founded(3, "west"), founded(3, "east")];
        assert!(call(&twins[0], &peers[0]) && call(&twins[1], &peers[1]));
        let reachable = Vec::from_iter(twins.iter().filter(|_| twins_reach_each_other));
        for peer in [&peers[0], &peers[1], &peers[0]] {
            tokio::join!(
                run(&twins[0], peer, &reachable, LONG),
                run(&twins[1], peer, &reachable, LONG)
            );
        }
        let survivors = Vec::from_iter(twins.iter().filter(|twin| twin.ousted().is_none()));
        assert!(survivors.len() == 1 && peers.iter().all(|peer| call(survivors[0], peer)));
    }
}

#[tokio::test(start_paused = true)]
async fn another_founding_stops_a_newcomer_but_not_a_process_that_its_cell_has_accepted() {
    let (accepted, other) = (founded(1, "a"), host(2, "b"));
    other.set_founding(FoundingId([2; 6]));
    run(&accepted, &other, &[], LONG).await;
    assert!(accepted.ousted().is_none() && other.view().members().len() == 1);

    let me = accepted.view().me().clone();
    let newcomer =
        Membership::of_process(me.info, me.cluster, me.founding, Default::default(), false);
    run(&newcomer, &other, &[], LONG).await;
    assert!(matches!(newcomer.ousted(), Some(Ousted::OtherCell(_))));
}
