//! Lean packets: what they save, and what loss, delay and forgery do to them.

mod support;

use support::*;

const TURN_LEN: usize = 20;

/// A connection on a path that has proved clean.
fn trusted(round_trip_ms: u64, reads_lean: bool) -> Wire {
    let mut wire = Wire::new(Path { round_trip: ms(round_trip_ms), ..Path::default() }, 1);
    assert!(wire.until(ms(5000), |wire| wire.connection.is_some()));
    if !reads_lean {
        wire.client.refuse_lean();
    }
    (0..300).for_each(|_| _ = turn(&mut wire, 100));
    wire.wait(ms(round_trip_ms / 2));
    wire.player.received.clear();
    wire
}

/// Sends a turn, waits, and returns the turn.
fn turn(wire: &mut Wire, wait_ms: u64) -> Vec<u8> {
    let bytes = wire.noise(TURN_LEN);
    wire.edge.unsent.extend(&bytes);
    wire.wait(ms(wait_ms));
    bytes
}

/// Sends a turn whose packet is lost, and returns the turn and the packet.
fn lost_turn(wire: &mut Wire) -> (Vec<u8>, Vec<u8>) {
    wire.path.loss = 1.0;
    let bytes = turn(wire, 1);
    wire.path.loss = 0.0;
    (bytes, wire.last_down.clone())
}

#[test]
fn a_small_turn_has_nine_bytes_added_and_an_acknowledgement_two_unless_its_client_is_of_version_1()
{
    for (reads_lean, added) in [(true, [9, 11]), (false, [20, 30])] {
        let mut wire = trusted(80, reads_lean);
        let mut sent = turn(&mut wire, 10);
        assert_eq!(wire.last_down.len() - TURN_LEN, added[0]);
        wire.player.unsent.extend(b"input");
        wire.wait(ms(90));
        sent.extend(turn(&mut wire, 100));
        assert_eq!(wire.last_down.len() - TURN_LEN, added[1]);
        assert_eq!(wire.player.received, sent);
    }
}

#[test]
fn brief_acknowledgements_stop_a_clients_repeats_and_time_its_path() {
    let mut wire = trusted(80, true);
    wire.path.round_trip = ms(120);
    let before = wire.tally[UP].packets;
    for _ in 0..100 {
        wire.player.unsent.extend([0; 30]);
        (0..5).for_each(|_| _ = turn(&mut wire, 101));
    }
    assert!(wire.tally[UP].packets - before <= 110, "{:?}", wire.tally);
    assert!((ms(119)..ms(125)).contains(&wire.client.round_trip().unwrap()));
}

#[test]
fn turns_without_an_offset_recover_from_a_loss_as_soon_as_those_of_version_1() {
    for round_trip_ms in [2, 30, 80, 250, 600] {
        let [lean, whole] = [true, false].map(|reads_lean| {
            let mut wire = trusted(round_trip_ms, reads_lean);
            let (mut sent, _) = lost_turn(&mut wire);
            let mut turns_behind = 0;
            for step in 1..300 {
                wire.wait(ms(10));
                sent.extend(if step % 10 == 0 { turn(&mut wire, 0) } else { Vec::new() });
                turns_behind += (sent.len() - wire.player.received.len()) / TURN_LEN;
            }
            wire.wait(ms(1000));
            assert_eq!(wire.player.received, sent);
            turns_behind
        });
        assert!(lean <= whole, "{lean} against {whole} on a path of {round_trip_ms} ms");
    }
}

#[test]
fn a_lean_packet_that_comes_however_late_changes_nothing() {
    // The first has no offset. The second follows a loss, so it has one.
    let mut wire = trusted(80, true);
    let (mut sent, mut late) = (Vec::new(), Vec::new());
    for count in 0..450 {
        if count % 10 == 0 && late.len() < 2 {
            let (bytes, packet) = lost_turn(&mut wire);
            sent.extend(bytes);
            late.push(packet);
            wire.wait(ms(99));
        }
        sent.extend(turn(&mut wire, 100));
        if count > 20 && count % 7 == 0 {
            late.iter().for_each(|packet| wire.client.receive(wire.now, packet));
        }
    }
    assert!(wire.player.received == sent && wire.client.closed().is_none());
}

#[test]
fn a_changed_lean_packet_is_ignored() {
    for is_placed in [false, true] {
        for bit in 0..(TURN_LEN + 9) * 8 {
            let mut wire = trusted(2, true);
            if is_placed {
                turn(&mut wire, 10);
            }
            let (bytes, packet) = lost_turn(&mut wire);
            assert_eq!(packet.len() - TURN_LEN, if is_placed { 11 } else { 9 });
            let mut changed = packet.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            wire.client.receive(wire.now, &changed);
            assert!(wire.client.readable().is_empty());
            wire.client.receive(wire.now, &packet);
            assert_eq!(wire.client.readable(), bytes);
        }
    }
}

#[test]
fn after_128_forgeries_a_client_opens_no_short_tag_and_plays_on_with_long_ones() {
    for (forgeries, still_opens) in [(127, true), (128, false), (1000, false)] {
        let mut wire = trusted(80, true);
        let (mut sent, packet) = lost_turn(&mut wire);
        for _ in 0..forgeries {
            let forged = [&packet[..1], &wire.noise(packet.len() - 1)].concat();
            wire.client.receive(wire.now, &forged);
        }
        wire.client.receive(wire.now, &packet);
        assert_eq!(wire.client.readable().len(), if still_opens { TURN_LEN } else { 0 });
        (0..4).for_each(|_| sent.extend(turn(&mut wire, 100)));
        assert_eq!(wire.player.received, sent);
        assert_eq!((0x20..0x80).contains(&wire.last_down[0]), still_opens);
    }
}
