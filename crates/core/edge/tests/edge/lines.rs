//! What an edge measures of its players, and tells their leader.

use crate::rig::*;
use line::{Endpoint, Transport};
use std::time::Duration;

fn aside(rig: &mut Rig, client: usize, aside: Aside) {
    let mut bytes = Vec::new();
    aside.put(&mut bytes);
    rig.edge.receive(rig.now, ConnId(client), bytes.len(), &bytes);
}

/// Seat 0 asks for pings, and seat 1 is an older client.
fn new_and_old() -> (Rig, usize, usize) {
    let mut rig = Rig::new();
    let (new, old) = (rig.player(0, 0), rig.player(1, 0));
    rig.wait_ms(50);
    aside(&mut rig, new, Aside::WantPings);
    rig.play(5);
    (rig, new, old)
}

fn stalls(rig: &Rig) -> Vec<(u8, u32, bool)> {
    let stall = |message| match message {
        ToHost::Stall { seat, stall, left_late, .. } => Some((seat.0, stall.wait_ms, left_late)),
        _ => None,
    };
    rig.hosts[0].received().into_iter().filter_map(stall).collect()
}

#[test]
fn a_late_turn_is_the_edges_to_report_only_for_an_older_client_and_a_pause_is_not_late() {
    let (mut rig, new, _) = new_and_old();
    for event in [Event::Paused, Event::Resumed] {
        rig.save(|turn| turn.event(event.clone()));
        rig.wait_ms(if event == Event::Paused { 3000 } else { 100 });
    }
    aside(&mut rig, new, Aside::Stall(Stall { turn: 6, wait_ms: 900, ago_ms: 0 }));
    rig.wait_ms(300);
    rig.play(1);
    aside(&mut rig, new, Aside::Stall(Stall { turn: 7, wait_ms: 410, ago_ms: 0 }));
    rig.play(1);
    assert_eq!(stalls(&rig), [(0, 900, false), (1, 400, true), (0, 410, true)]);
    assert_eq!(rig.edge.stats().turns_late, [2, 2, 2, 0, 0]);
}

#[test]
fn a_flood_of_stalls_stays_at_the_edge() {
    let (mut rig, new, _) = new_and_old();
    let stall = Stall { turn: TurnNumber::MAX, wait_ms: u32::MAX, ago_ms: u32::MAX };
    (0..100).for_each(|_| aside(&mut rig, new, Aside::Stall(stall)));
    rig.play(1);
    assert_eq!(stalls(&rig).len(), 5);
}

#[test]
fn pings_share_a_turns_write_and_never_reach_a_client_that_has_not_asked() {
    let (mut rig, new, old) = new_and_old();
    let (message, mut pings) = (ServerMessage::Pings(Vec::new()), Vec::new());
    frame::put(&mut pings, &message);
    let feed = rig.hosts[0].feed.unwrap();
    let writes = rig.clients[new].writes.len();
    for seat in [0, 1].map(Seat) {
        rig.host_says(0, &ToEdge::Pings { feed, seat, pings: &pings });
    }
    rig.wait_ms(60);
    rig.play(3);
    let got =
        |client: usize| rig.clients[client].messages().iter().filter(|it| **it == message).count();
    assert_eq!((got(new), got(old), rig.clients[new].writes.len() - writes), (1, 0, 3));
}

#[test]
fn a_sample_has_the_loss_since_the_last_though_the_counts_wrap_or_fall() {
    let (mut rig, new, _) = new_and_old();
    let endpoint = Endpoint { cell: CellId(0), edge: NodeId(9), transport: Transport::Udp };
    let totals = [30_000, 60_000, 65_535, 9, 7, 12];
    let lost = totals.map(|lost| {
        let reading = Reading { endpoint, round_trip: Duration::ZERO, packets: 0, lost };
        rig.edge.sample_line(ConnId(new), || reading).unwrap().lost
    });
    assert_eq!(lost[3..], [10, 0, 3]);
}

#[test]
fn a_stall_that_was_told_to_a_deposed_leader_reaches_the_next_with_its_age() {
    let (mut rig, new, _) = new_and_old();
    aside(&mut rig, new, Aside::Stall(Stall { turn: 1, wait_ms: 300, ago_ms: 9000 }));
    aside(&mut rig, new, Aside::Stall(Stall { turn: 4, wait_ms: 3500, ago_ms: 50 }));
    rig.play(1);
    rig.elect(1);
    rig.play(2);
    let stall = |it| if let ToHost::Stall { stall, .. } = it { Some(stall) } else { None };
    let told = Vec::from_iter(rig.hosts[1].received().into_iter().filter_map(stall));
    assert!(matches!(told[..], [Stall { turn: 4, wait_ms: 3500, ago_ms: 150..350 }]), "{told:?}");
}
