//! Somebody on the path drops, delays, replays, spoils and readdresses packets. The bytes that come
//! out must be those that went in, and an unverified address is never sent more than it sent.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::Time;
use ironfield_transport_udp::*;
use std::net::SocketAddr;
use std::time::Duration;

#[derive(arbitrary::Arbitrary, Debug)]
enum Step {
    Write {
        up: bool,
        len: u16,
    },
    Wait(u8),
    DeliverAll,
    /// Any packet so far, counted from the newest.
    Deliver {
        up: bool,
        age: u8,
        edit: Option<Edit>,
        from_attacker: bool,
    },
}

fn stream(from: usize, len: usize) -> Vec<u8> {
    (from..from + len).map(|at| (at % 251) as u8).collect()
}

libfuzzer_sys::fuzz_target!(|steps: Vec<Step>| {
    let [home, attacker] = [1, 2].map(|host| SocketAddr::from(([192, 0, 2, host], 1)));
    let config =
        ServerConfig { secrets: vec![[7; 32]], node: 1, shard: 0, shards: 1, connections_max: 1 };
    let (mut now, mut server) = (Time::ZERO, Server::new(config).unwrap());
    let (mut client, mut handle) = (Client::new(now, &public_key(&[7; 32])).unwrap(), None);
    // Each of these is down, then up.
    let mut packets: [Vec<Vec<u8>>; 2] = Default::default();
    let (mut delivered, mut written, mut read, mut credit) = ([0; 2], [0; 2], [0; 2], 0);
    for step in steps.into_iter().take(100) {
        match step {
            Step::Write { up: true, len } => {
                written[1] += client.write(&stream(written[1], len as usize / 8))
            }
            Step::Write { len, .. } => {
                written[0] += handle.map_or(0, |handle| {
                    server.write(handle, &stream(written[0], len as usize / 8))
                });
            }
            Step::Wait(ticks) => now += Duration::from_millis(10) * ticks.into(),
            Step::DeliverAll => {
                packets[0][delivered[0]..].iter().for_each(|packet| client.receive(now, packet));
                packets[1][delivered[1]..]
                    .iter()
                    .for_each(|packet| server.receive(now, home, packet));
                delivered = [packets[0].len(), packets[1].len()];
            }
            Step::Deliver { up, age, edit, from_attacker } => {
                let mut packet = packets[usize::from(up)]
                    .iter()
                    .nth_back(age.into())
                    .cloned()
                    .unwrap_or_default();
                edit.iter().for_each(|edit| edit.apply(&mut packet));
                match (up, from_attacker) {
                    (false, _) => client.receive(now, &packet),
                    (true, false) => server.receive(now, home, &packet),
                    (true, true) => server.receive(now, attacker, &packet),
                }
                credit += if up && from_attacker { packet.len() } else { 0 };
            }
        }
        while let Some(caller) = server.next_caller() {
            server.answer(now, caller);
        }
        while let Some(Event::Opened(opened) | Event::Ready(opened)) = server.next_event() {
            assert_eq!(*handle.get_or_insert(opened), opened);
        }
        let arrived = [client.readable(), handle.map_or(&[][..], |handle| server.readable(handle))];
        for (bytes, (read, written)) in arrived.into_iter().zip(read.iter_mut().zip(written)) {
            assert!(bytes == stream(*read, bytes.len()) && *read + bytes.len() <= written);
            *read += bytes.len();
        }
        client.consume(usize::MAX);
        handle.into_iter().for_each(|handle| server.consume(handle, usize::MAX));
        let ends = [client.closed(), handle.and_then(|handle| server.closed(handle))];
        assert!(!ends.contains(&Some(Closed::Violation)));

        let mut packet = Vec::new();
        while client.transmit(now, &mut packet) {
            packets[1].push(std::mem::take(&mut packet));
        }
        while let Some(to) = server.transmit(now, &mut packet).map(|ends| ends.client) {
            assert!(packet.len() <= PACKET_MAX);
            // The attacker hears nothing, so it can prove nothing.
            if to == attacker {
                credit = credit.checked_sub(std::mem::take(&mut packet).len()).expect("amplified");
            } else {
                packets[0].push(std::mem::take(&mut packet));
            }
        }
    }
});
