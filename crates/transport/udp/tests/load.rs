//! What a client can make a server do, and which of that counts as a cost of live matches.

mod support;

use ironfield_protocol::Time;
use ironfield_transport_udp::{Handle, Packets};
use std::net::SocketAddr;
use std::time::Duration;
use support::{Path, Wire, address, client, ms};

fn served() -> Wire {
    let mut wire = Wire::new(Path { round_trip: ms(2), ..Path::default() }, 1);
    wire.player.unsent.extend(b"hello");
    wire.edge.unsent.extend(b"welcome");
    wire.wait(ms(2000));
    assert_eq!(wire.player.received, b"welcome");
    wire
}

/// Has the client send 100 packets from this address, `gap` apart. Returns what the server has received and sent meanwhile.
fn chatter(wire: &mut Wire, from: SocketAddr, gap: Duration) -> [Packets; 2] {
    let (before, mut packet) = ([wire.server.received(), wire.server.sent()], Vec::new());
    for _ in 0..100 {
        wire.now += gap;
        wire.client.write(b"x");
        assert!(wire.client.transmit(wire.now, &mut packet));
        wire.server.receive(wire.now, from, &packet);
        while wire.server.transmit(wire.now, &mut Vec::new()).is_some() {}
    }
    let since =
        |now: Packets, it: Packets| Packets { all: now.all - it.all, live: now.live - it.live };
    [since(wire.server.received(), before[0]), since(wire.server.sent(), before[1])]
}

#[test]
fn only_a_players_packets_are_live_and_only_as_many_as_a_game_needs() {
    for (is_live, gap, live) in [(false, ms(10), 0), (true, ms(10), 100), (true, ms(0), 63)] {
        let mut wire = served();
        let home = wire.client_address;
        wire.server.set_live(Handle(0), is_live);
        let [received, sent] = chatter(&mut wire, home, gap);
        assert_eq!(received, Packets { all: 100, live });
        assert_eq!(sent.live, if is_live { sent.all } else { 0 });
        assert!(sent.all > 0 || gap.is_zero());
    }
}

#[test]
fn a_burst_from_a_new_address_gets_one_challenge_which_is_not_live() {
    let mut wire = served();
    wire.server.set_live(Handle(0), true);
    let [_, sent] = chatter(&mut wire, address(9, 9), ms(0));
    assert_eq!(sent.all - sent.live, 1);
}

#[test]
fn an_unanswered_client_asks_ever_more_rarely() {
    let (mut client, mut asked_ms) = (client(Time::ZERO), Vec::new());
    while client.closed().is_none() {
        let now = client.deadline();
        if client.transmit(now, &mut Vec::new()) {
            asked_ms.push((now - Time::ZERO).as_millis());
        }
    }
    assert_eq!(asked_ms, [0, 200, 400, 600, 900, 1350, 2025, 3025, 4025]);
}
