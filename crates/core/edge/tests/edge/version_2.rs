//! Signals, and matches that come to need version 2 while clients are in them.

use crate::rig::*;
use ironfield_protocol::SeatSet;
use ironfield_protocol::client::{Aside, SPEAKS_VERSION_2};
use ironfield_protocol::signal::Recipients;

fn newer_player(rig: &mut Rig, seat: u8) -> usize {
    let client = rig.player(seat, 0);
    rig.says(client, &ClientMessage::Ping { token: SPEAKS_VERSION_2 });
    rig.wait_ms(20);
    client
}

#[test]
fn an_older_client_is_refused_before_a_turn_that_it_cannot_read() {
    let mut rig = Rig::new();
    let (newer, before) =
        (newer_player(&mut rig, 0), [rig.player(1, 0), rig.spectator(Start::Turn(0))]);
    rig.play(1);
    rig.wait_ms(200);
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(0, &ToEdge::NeedsVersion2 { feed });
    let after = [rig.player(1, 0), rig.spectator(Start::Turn(0))];
    rig.play(2);
    let got = |client: usize| (rig.clients[client].turns(), rig.clients[client].bye());
    let refused = Some(CloseReason::BadVersion);
    assert_eq!(before.map(got), [(vec![0], refused), (vec![0], refused)]);
    assert_eq!(after.map(got), [(vec![], refused), (vec![], refused)]);
    assert_eq!(got(newer), (vec![0, 1, 2], None));
}

#[test]
fn a_signal_goes_only_to_the_named_connection_and_only_if_that_can_read_it() {
    let mut rig = Rig::new();
    let clients = [newer_player(&mut rig, 0), rig.player(1, 0), rig.spectator(Start::Turn(0))];
    rig.wait_ms(20);
    let holder =
        |it| if let ToHost::Attach { seat, conn, .. } = it { Some((seat, conn)) } else { None };
    let holders = rig.hosts[0].received().into_iter().filter_map(holder).collect();
    let feed = rig.hosts[0].feed.unwrap();
    for (to, payload) in [(holders, b"here"), (vec![(Seat(0), 999)], b"gone")] {
        rig.host_says(0, &ToEdge::Signal { feed, from: Seat(1), to, payload });
    }
    rig.wait_ms(20);
    let signal =
        |it| if let ServerMessage::Signal { payload, .. } = it { Some(payload) } else { None };
    assert_eq!(
        clients.map(|it| rig.clients[it].pick(signal)),
        [vec![&b"here"[..]], vec![], vec![]]
    );
}

#[test]
fn a_signal_is_forwarded_once_unless_it_is_too_long() {
    let mut rig = Rig::new();
    let client = newer_player(&mut rig, 0);
    for len in [256, 257] {
        let mut bytes = Vec::new();
        Aside::Signal { to: Recipients(SeatSet::all(250)), payload: &vec![0; len] }.put(&mut bytes);
        let body = ironfield_protocol::frame::each(&bytes).next().unwrap().unwrap();
        rig.says(client, &ironfield_protocol::frame::decode(body).unwrap());
    }
    rig.wait_ms(20);
    rig.elect(1);
    rig.wait_ms(50);
    let forwarded =
        rig.hosts.each_ref().map(|host| host.count(|it| matches!(it, ToHost::Signal { .. })));
    assert_eq!(forwarded, [1, 0]);
}
