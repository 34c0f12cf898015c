//! What somebody who can record, forge and misaddress packets gets out of a server.

mod support;

use ironfield_protocol::Time;
use ironfield_transport_udp::{Client, Event, Handle, Server, public_key};
use std::net::SocketAddr;
use support::{address, client, ms, server};

const NOW: Time = Time::ZERO;

fn from_client(client: &mut Client) -> Vec<Vec<u8>> {
    std::iter::from_fn(|| {
        let mut packet = Vec::new();
        client.transmit(NOW, &mut packet).then_some(packet)
    })
    .collect()
}

fn ask(
    server: &mut Server,
    now: Time,
    from: SocketAddr,
    packet: &[u8],
) -> Vec<(SocketAddr, Vec<u8>)> {
    server.receive(now, from, packet);
    support::answer_callers(server, now);
    std::iter::from_fn(|| {
        let mut packet = Vec::new();
        server.transmit(now, &mut packet).map(|to| (to.client, packet))
    })
    .collect()
}

/// Lets the two talk until neither has more to say, and returns all that the client sent.
fn converse(client: &mut Client, server: &mut Server, from: SocketAddr) -> Vec<Vec<u8>> {
    let mut said = Vec::new();
    loop {
        let packets = from_client(client);
        if packets.is_empty() {
            return said;
        }
        for packet in packets {
            ask(server, NOW, from, &packet)
                .iter()
                .for_each(|(_, reply)| client.receive(NOW, reply));
            said.push(packet);
        }
    }
}

#[test]
fn a_recorded_connection_cannot_be_replayed_into_itself_or_anew() {
    let (mut client, mut live, home) = (client(NOW), server(1), address(1, 1));
    client.write(b"a secret ticket");
    let recording = converse(&mut client, &mut live, home);
    assert!(recording.iter().all(|packet| !packet.windows(6).any(|part| part == b"secret")));
    assert_eq!(live.next_event(), Some(Event::Opened(Handle(0))));
    assert_eq!(live.readable(Handle(0)), b"a secret ticket");

    // A packet that was accepted again would draw a challenge to the address that it came from.
    assert_eq!(ask(&mut live, NOW, address(6, 6), recording.last().unwrap()), []);

    for (mut server, connections) in [(live, 1), (server(1), 0)] {
        for from in [home, address(6, 6)] {
            recording
                .iter()
                .for_each(|packet| drop(ask(&mut server, NOW + ms(5000), from, packet)));
        }
        assert_eq!((server.next_event(), server.connections()), (None, connections));
    }
}

#[test]
fn a_changed_packet_is_ignored() {
    let (mut client, mut server, home) = (client(NOW), server(1), address(1, 1));
    converse(&mut client, &mut server, home);
    client.write(b"input");
    let packet = from_client(&mut client).remove(0);
    for bit in 0..packet.len() * 8 {
        let mut changed = packet.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        ask(&mut server, NOW, home, &changed)
            .iter()
            .for_each(|(_, reply)| client.receive(NOW, reply));
    }
    assert_eq!((server.readable(Handle(0)), client.closed()), (&[][..], None));
    server.receive(NOW, home, &packet);
    assert_eq!(server.readable(Handle(0)), b"input");
}

#[test]
fn a_victim_is_never_sent_more_than_was_sent_in_its_name() {
    let (mut client, mut server, victim) = (client(NOW), server(1), address(9, 9));
    let mut forged = converse(&mut client, &mut server, address(1, 1));
    server.write(Handle(0), &[0; 90_000]);
    for _ in 0..20 {
        client.moved();
        forged.extend(from_client(&mut client));
    }
    forged.extend((0..300).flat_map(|_| from_client(&mut support::client(NOW))));
    forged.extend((0..7).flat_map(|kind| (1..100).map(move |len| vec![kind; len])));
    let mut answered = 0;
    for packet in forged {
        let replies = ask(&mut server, NOW, victim, &packet);
        let bytes: usize = replies.iter().filter(|r| r.0 == victim).map(|r| r.1.len()).sum();
        assert!(bytes < packet.len());
        answered += usize::from(bytes > 0);
    }
    assert!(answered > 320);
    assert_eq!(server.address(Handle(0)), address(1, 1));
}

#[test]
fn a_challenge_proves_only_the_address_that_it_was_sent_to() {
    let (home, spare) = (address(1, 1), address(1, 2));
    // One victim shares the attacker's port, and another its IP address.
    for claimed in [spare, address(9, 2), address(1, 9)] {
        let (mut client, mut server) = (client(NOW), server(1));
        converse(&mut client, &mut server, home);
        client.moved();
        let probe = from_client(&mut client).pop().unwrap();
        for (_, challenge) in ask(&mut server, NOW, spare, &probe) {
            client.receive(NOW, &challenge);
        }
        from_client(&mut client).iter().for_each(|echo| server.receive(NOW, claimed, echo));
        assert_eq!(server.address(Handle(0)), if claimed == spare { spare } else { home });
    }
}

#[test]
fn a_flood_of_forged_calls_buys_few_handshakes_and_keeps_nobody_out() {
    let (mut server, call) = (server(1), from_client(&mut client(NOW)).remove(0));
    let mut handshakes = 0;
    for port in 0..20_000 {
        server.receive(NOW, address(7, port), &call);
        handshakes += support::answer_callers(&mut server, NOW);
        while server.transmit(NOW, &mut Vec::new()).is_some() {}
    }
    assert_eq!((handshakes, server.connections()), (128, 0));
    let mut honest = client(NOW);
    converse(&mut honest, &mut server, address(1, 1));
    assert!(honest.is_connected() && server.connections() == 1);
}

#[test]
fn a_crowd_that_is_expected_needs_no_cookies_but_forgers_are_still_limited() {
    let (mut server, call) = (server(1), from_client(&mut client(NOW)).remove(0));
    server.set_expects_a_crowd(true);
    (0..3000).for_each(|port| server.receive(NOW, address(7, port), &call));
    assert_eq!(support::answer_callers(&mut server, NOW), 2048);
}

#[test]
fn a_socket_that_floods_waits_as_one_caller() {
    let mut server = server(1);
    for _ in 0..50 {
        server.receive(NOW, address(7, 7), &from_client(&mut client(NOW))[0]);
    }
    assert_eq!(support::answer_callers(&mut server, NOW), 1);
}

#[test]
fn only_a_server_with_the_key_is_believed_and_keys_can_be_rotated() {
    let mut server = server(1);
    let mut connects = |secrets: &[[u8; 32]], known: [u8; 32]| {
        server.set_secrets(secrets.to_vec());
        let mut client = Client::new(NOW, &public_key(&known)).unwrap();
        converse(&mut client, &mut server, address(1, 1));
        client.is_connected()
    };
    let (old, new) = ([1; 32], [2; 32]);
    assert!(connects(&[new, old], old) && connects(&[new, old], new) && !connects(&[new], old));
}

#[test]
fn no_handshake_is_spent_on_a_caller_that_has_waited_long_enough_to_give_up() {
    let (mut server, mut init) = (server(1), Vec::new());
    let at = |millis| Time::ZERO + ms(millis);
    client(at(0)).transmit(at(0), &mut init);
    server.receive(at(0), address(1, 1), &init);
    assert_eq!(support::answer_callers(&mut server, at(900)), 0);
    server.receive(at(1000), address(1, 1), &init);
    assert_eq!(support::answer_callers(&mut server, at(1100)), 1);
}
