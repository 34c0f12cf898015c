//! What an edge tells a held room, and what it tells the clients of a match that is cut off.

use crate::rig::{Rig, match_id, run};
use ironfield_protocol::client::{CloseReason, ServerMessage, Start, turns_kept};
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::upstream::{ToEdge, ToHost};
use ironfield_protocol::{Seat, TurnNumber};

fn claims(rig: &Rig, host: usize) -> Vec<Option<TurnNumber>> {
    let claim = |message| match message {
        ToHost::Attach { next_turn, .. } => Some(next_turn),
        _ => None,
    };
    rig.hosts[host].received().into_iter().filter_map(claim).collect()
}

fn cut_off(rig: &mut Rig, host: usize, turns: TurnNumber) {
    let (needs, feed) = (Needs::met_by(Format::NEWEST).unwrap(), rig.hosts[host].feed.unwrap());
    rig.host_says(host, &ToEdge::CutOff { needs, feed, turns });
}

fn told(rig: &Rig, client: usize) -> Option<TurnNumber> {
    match rig.clients[client].messages().last() {
        Some(ServerMessage::Bye { why: CloseReason::Ended, detail }) => turns_kept(detail),
        _ => None,
    }
}

#[test]
fn a_new_leader_hears_how_far_each_player_and_the_edge_itself_have_got() {
    let mut rig = Rig::new();
    rig.save_empty(10);
    rig.player(0, 7);
    rig.hello(match_id(), Grant::Seat(Seat(1)), Start::Snapshot { before: TurnNumber::MAX });
    rig.spectator(Start::Turn(9999));
    rig.play(5);
    assert_eq!(claims(&rig, 0), [Some(7), None]);
    rig.elect(1);
    rig.wait_ms(20);
    assert_eq!(claims(&rig, 1), [Some(15), Some(15)]);
    assert_eq!(rig.hosts[1].count(|it| matches!(it, ToHost::Had { turns: 15, .. })), 1);
}

#[test]
fn everyone_gets_the_turns_that_were_kept_and_is_then_told_of_the_cut_off() {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 30;
    let (player, delayed) = (rig.player(0, 0), rig.spectator(Start::Turn(0)));
    rig.wait_ms(20);
    rig.play(40);
    cut_off(&mut rig, 0, 25);
    let late = [rig.player(1, 0), rig.spectator(Start::Turn(0))];
    rig.wait_ms(500);
    assert_eq!((rig.clients[player].turns(), told(&rig, player)), (run(0..40), Some(25)));
    for client in late.into_iter().chain([delayed]) {
        assert_eq!((rig.clients[client].turns(), told(&rig, client)), (run(0..25), Some(25)));
    }
}
