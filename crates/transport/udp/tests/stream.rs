//! The stream on bad paths. Time is simulated, so the bounds here say nothing of this machine.

mod support;

use ironfield_transport_udp::{Closed, Handle};
use support::play::{play, quantile, stand_by};
use support::*;

fn connected(path: Path, seed: u64) -> Wire {
    let mut wire = Wire::new(path, seed);
    assert!(wire.until(ms(5000), |wire| wire.connection.is_some()));
    wire
}

#[test]
fn every_byte_arrives_once_and_in_order_whatever_the_path_and_the_reader_do() {
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let path = Path {
            round_trip: ms(random.u64(0..300)),
            jitter: ms(random.u64(0..100)),
            loss: random.f64() * 0.2,
            outage: ms(0),
            duplicates: random.f64() * 0.2,
            per_packet: ms(random.u64(0..3)),
            packet_max: None,
        };
        let mut wire = connected(path, seed);
        let (mut up, mut down) = (Vec::<u8>::new(), Vec::new());
        for _ in 0..40 {
            let bits = random.u32(0..17);
            let bytes = wire.noise(random.usize(..1 << bits));
            let (all, end) = if random.bool() {
                (&mut up, &mut wire.player)
            } else {
                (&mut down, &mut wire.edge)
            };
            all.extend(&bytes);
            end.unsent.extend(bytes);
            end.deaf = random.u8(..4) == 0;
            wire.wait(ms(random.u64(0..300)));
        }
        (wire.player.deaf, wire.edge.deaf) = (false, false);
        let all_there = |wire: &Wire| {
            wire.edge.received.len() >= up.len() && wire.player.received.len() >= down.len()
        };
        assert!(wire.until(ms(120_000), all_there), "seed {seed}: {:?}", wire.client.closed());
        assert!(wire.edge.received == up && wire.player.received == down, "seed {seed}");
    }
}

#[test]
fn a_clean_path_costs_one_packet_for_each_turn_and_each_message_up() {
    let mut wire = Wire::new(Path::internet(0.0), 1);
    let played = play(&mut wire, ms(100_000), 0);
    let (turns, inputs) = (played.gaps.len() as u64, played.commands.len() as u64);
    assert!(wire.tally[DOWN].packets <= turns + turns / 50, "{:?}", wire.tally);
    assert!(wire.tally[UP].packets <= inputs + turns / 10 + turns / 50, "{:?}", wire.tally);
}

#[test]
fn commands_stay_quick_on_a_lossy_path() {
    for (loss, bound) in [(0.01, 220), (0.05, 220)] {
        let session =
            |seed| play(&mut Wire::new(Path::internet(loss), seed), ms(30_000), 0).commands;
        let mut commands: Vec<_> = (0..100).flat_map(session).collect();
        let p99 = quantile(&mut commands, 0.99);
        assert!(commands.len() > 7000 && p99 <= ms(bound), "{p99:?} at {loss}");
    }
}

#[test]
fn a_turn_costs_only_the_bytes_that_its_path_needs() {
    let nearby = Path { round_trip: ms(2), loss: 0.01, ..Path::default() };
    for (path, bound) in [(Path::internet(0.0), 110), (nearby, 110), (Path::internet(0.01), 260)] {
        let mut wire = Wire::new(path, 1);
        let turns = play(&mut wire, ms(600_000), 0).gaps.len() as u64;
        let bytes_per_turn = wire.tally[DOWN].wire_bytes() / turns;
        assert!(bytes_per_turn <= bound, "{bytes_per_turn} at {}", path.loss);
    }
}

#[test]
fn a_new_path_hides_its_first_loss_and_one_that_has_healed_gets_cheap_again() {
    let mut wire = connected(Path { jitter: ms(0), ..Path::internet(0.0) }, 1);
    let send_turns = |wire: &mut Wire, count: u64| {
        let before = wire.tally[DOWN].wire_bytes();
        for _ in 0..count {
            wire.edge.unsent.extend([0; 50]);
            wire.wait(ms(100));
        }
        (wire.tally[DOWN].wire_bytes() - before) / count
    };
    send_turns(&mut wire, 100);
    wire.path.loss = 1.0;
    send_turns(&mut wire, 1);
    wire.path.loss = 0.0;
    send_turns(&mut wire, 1);
    assert_eq!(wire.player.received.len(), 102 * 50);
    assert!(send_turns(&mut wire, 100) > 170);
    assert!(send_turns(&mut wire, 400) > 130);
    send_turns(&mut wire, 6000);
    assert!(send_turns(&mut wire, 500) < 110);
}

#[test]
fn a_standby_that_has_never_lost_a_packet_repairs_its_first_ones_without_a_round_trip() {
    /// Loses the packet that carries what `write` writes, and checks that it arrives all the same.
    fn lose_first_copy(wire: &mut Wire, write: fn(&mut Wire)) {
        let arrived = |wire: &Wire| wire.edge.received.len() + wire.player.received.len();
        let before = arrived(wire);
        write(wire);
        wire.path.loss = 1.0;
        wire.wait(ms(1));
        wire.path.loss = 0.0;
        assert!(wire.until(ms(55), |wire| arrived(wire) > before));
    }
    for since_ping_ms in [200, 1900, 4900, 9900] {
        let mut wire = connected(Path { jitter: ms(0), ..Path::internet(0.0) }, 1);
        stand_by(&mut wire, ms(1_800_000 + since_ping_ms));
        lose_first_copy(&mut wire, |wire| wire.player.unsent.extend(b"fetch"));
        for _ in 0..4 {
            lose_first_copy(&mut wire, |wire| wire.edge.unsent.extend([0; 50]));
        }
    }
}

#[test]
fn bulk_data_fills_a_slow_path_without_flooding_it() {
    // 1,000 packets at 5 ms each take 5 s at best.
    let mut wire = connected(Path { per_packet: ms(5), ..Path::internet(0.0) }, 1);
    wire.edge.unsent = wire.noise(1_100_000);
    assert!(wire.until(ms(7000), |wire| wire.player.received.len() == 1_100_000));
    assert!(wire.tally[DOWN].overflowed < 100, "{:?}", wire.tally);
}

#[test]
fn an_upload_on_a_long_path_outgrows_the_first_window() {
    // At 32 KiB for each round trip this would take 15 s.
    let mut wire =
        connected(Path { round_trip: ms(250), per_packet: ms(1) / 10, ..Path::default() }, 1);
    wire.server.widen(Handle(wire.connection.unwrap()));
    let bytes = wire.noise(2_000_000);
    (wire.edge.unsent, wire.player.unsent) = (b"welcome".to_vec(), bytes.clone());
    assert!(wire.until(ms(3500), |wire| wire.edge.received.len() == bytes.len()));
    assert!(wire.edge.received == bytes);
}

#[test]
fn a_server_that_stops_reading_holds_more_only_if_its_window_was_widened() {
    let read = 100 << 10;
    for (is_wide, window) in [(false, 32 << 10), (true, 256 << 10)] {
        let mut wire = connected(Path::internet(0.05), 1);
        if is_wide {
            wire.server.widen(Handle(wire.connection.unwrap()));
        }
        (wire.edge.unsent, wire.player.unsent) = (b"welcome".to_vec(), vec![0; read]);
        assert!(wire.until(ms(10_000), |wire| wire.edge.received.len() == read));
        (wire.player.unsent, wire.edge.deaf) = (vec![0; 1 << 20], true);
        wire.wait(ms(30_000));
        // The client's own buffer takes a second window.
        assert_eq!(wire.player.unsent.len(), (1 << 20) - 2 * window);
        wire.edge.deaf = false;
        assert!(wire.until(ms(60_000), |wire| wire.edge.received.len() == read + (1 << 20)));
    }
}

#[test]
fn bulk_data_crosses_a_path_that_drops_large_packets_and_they_are_used_again_once_it_heals() {
    for packet_max in [548, 800, 1072] {
        let path = Path { packet_max: Some(packet_max), ..Path::internet(0.0) };
        let mut wire = connected(path, 1);
        let (up, down) = (wire.noise(100_000), wire.noise(400_000));
        (wire.player.unsent, wire.edge.unsent) = (up.clone(), down.clone());
        let all_there = |wire: &Wire| wire.player.received == down && wire.edge.received == up;
        assert!(wire.until(ms(5000), all_there), "with packets of {packet_max}");

        wire.path.packet_max = None;
        wire.wait(ms(11_000));
        let before = wire.tally[DOWN].packets;
        wire.edge.unsent = down;
        wire.wait(ms(5000));
        assert!(wire.edge.unsent.is_empty() && wire.tally[DOWN].packets - before < 500);
    }
}

#[test]
fn large_turns_keep_coming_when_their_path_begins_to_drop_large_packets() {
    for packet_max in [548, 800, 1072] {
        let mut wire = connected(Path::internet(0.0), 1);
        let (mut written, mut behind_max) = (Vec::new(), 0);
        for turn in 0..400 {
            wire.path.packet_max = (turn >= 50).then_some(packet_max);
            let len = [60, 650, 1250, 1850][wire.random.usize(..4)];
            wire.edge.unsent.extend(vec![0; len]);
            written.push(written.last().unwrap_or(&0) + len);
            wire.wait(ms(100));
            let behind = written.iter().filter(|&&end| end > wire.player.received.len());
            behind_max = behind.count().max(behind_max);
        }
        assert!(behind_max <= 15, "{behind_max} turns behind with packets of {packet_max}");
    }
}

#[test]
fn an_outage_in_a_download_does_not_make_its_packets_small() {
    let mut wire = connected(Path::internet(0.0), 1);
    wire.edge.unsent = wire.noise(2_200_000);
    wire.wait(ms(700));
    wire.path.loss = 1.0;
    wire.wait(ms(300));
    wire.path.loss = 0.0;
    assert!(wire.until(ms(60_000), |wire| wire.player.received.len() == 2_200_000));
    assert!(wire.tally[DOWN].packets < 2400, "{:?}", wire.tally);
}

#[test]
fn a_reader_that_stops_holds_the_writer_back_and_loses_nothing() {
    let mut wire = connected(Path::internet(0.05), 1);
    let bytes = wire.noise(1 << 20);
    (wire.edge.unsent, wire.player.deaf) = (bytes.clone(), true);
    wire.wait(ms(60_000));
    assert!(wire.edge.unsent.len() > 800_000 && wire.tally[DOWN].packets < 250);
    wire.player.deaf = false;
    assert!(wire.until(ms(60_000), |wire| wire.player.received.len() == bytes.len()));
    assert!(wire.player.received == bytes);
}

#[test]
fn a_closing_server_delivers_what_it_wrote_and_then_forgets() {
    for seed in 0..50 {
        let mut wire = connected(Path::internet(0.2), seed);
        let (handle, last_words) = (Handle(wire.connection.take().unwrap()), wire.noise(5000));
        assert_eq!(wire.server.write(handle, &last_words), 5000);
        wire.server.close(wire.now, handle);
        assert!(wire.until(ms(20_000), |wire| wire.client.closed().is_some()));
        assert_eq!((&wire.player.received, wire.server.connections()), (&last_words, 0));
    }
}

#[test]
fn a_client_that_hangs_up_is_heard_out() {
    let mut wire = connected(Path { jitter: ms(0), ..Path::internet(0.0) }, 1);
    wire.client.write(b"leave");
    wire.client.abort(wire.now);
    wire.wait(ms(100));
    assert_eq!(wire.edge.received, b"leave");
    assert_eq!(wire.server.closed(Handle(0)), Some(Closed::Finished));
}

#[test]
fn an_idle_standby_costs_three_packets_a_ping_and_outlives_heavy_loss() {
    let mut wire = connected(Path { round_trip: ms(2), ..Path::default() }, 1);
    let packets = |wire: &Wire| wire.tally[UP].packets + wire.tally[DOWN].packets;
    stand_by(&mut wire, ms(60_000));
    let before = packets(&wire);
    stand_by(&mut wire, ms(600_000));
    assert_eq!(packets(&wire) - before, 3 * 60);
    wire.path = Path::internet(0.1);
    stand_by(&mut wire, ms(3_600_000));
    assert_eq!([wire.client.closed(), wire.server.closed(Handle(0))], [None, None]);
}

#[test]
fn a_quiet_connection_lives_and_a_cut_one_ends_at_both_ends() {
    let mut wire = connected(Path::internet(0.05), 1);
    let ends = |wire: &Wire| [wire.client.closed(), wire.server.closed(Handle(0))];
    wire.wait(ms(120_000));
    assert_eq!(ends(&wire), [None, None]);
    wire.path.loss = 1.0;
    wire.wait(ms(16_000));
    assert_eq!(ends(&wire), [Some(Closed::TimedOut); 2]);
}

#[test]
fn a_restarted_server_is_noticed_in_one_round_trip_and_no_other_can_pose_as_it() {
    for (node, outcome) in [(1, Some(Closed::Reset)), (2, None)] {
        let mut wire = connected(Path::internet(0.0), 1);
        (wire.server, wire.connection) = (server(node), None);
        wire.player.unsent.push(1);
        wire.wait(ms(101));
        assert_eq!(wire.client.closed(), outcome);
    }
}

#[test]
fn the_stream_survives_changes_of_the_clients_address() {
    for seed in 0..20 {
        let mut wire = connected(Path::internet(0.05), seed);
        let (up, down) = (wire.noise(50_000), wire.noise(400_000));
        (wire.player.unsent, wire.edge.unsent) = (up.clone(), down.clone());
        for (host, port) in [(1, 1001), (2, 1001), (1, 1000)] {
            wire.wait(ms(400));
            wire.client_address = address(host, port);
        }
        assert!(wire.until(ms(60_000), |wire| {
            wire.player.received.len() == down.len() && wire.edge.received.len() == up.len()
        }));
        assert!(wire.player.received == down && wire.edge.received == up);
    }
}

/// A full edge thread gets round to `transmit` seldom. A client that heard nothing meanwhile would
/// dial again, and so keep the thread full.
#[test]
fn a_client_that_is_owed_many_packets_gets_one_in_each_period_from_a_server_with_no_time_to_spare()
{
    let mut wire = connected(Path::internet(0.0), 1);
    wire.server.write(Handle(0), &[0; 8000]);
    for period in 0..5 {
        let now = wire.now + ms(100) * period;
        let prompt = std::iter::from_fn(|| wire.server.transmit_prompt(now, &mut Vec::new()));
        assert_eq!(prompt.count(), 1, "in period {period}");
    }
}

/// Sends 30 turns of `len` bytes a second for 100 s, and returns how long each took to arrive.
fn delays_of_turns(wire: &mut Wire, len: usize) -> Vec<std::time::Duration> {
    let (mut sent, mut delays) = (Vec::new(), Vec::new());
    for millisecond in 0..100_000 {
        if millisecond % 33 == 0 {
            wire.edge.unsent.extend(vec![0; len]);
            wire.player.unsent.extend([0; 12]);
            sent.push(wire.now);
        }
        wire.wait(ms(1));
        let arrived = &sent[delays.len()..wire.player.received.len() / len];
        delays.extend(arrived.iter().map(|&at| wire.now - at));
    }
    delays
}

#[test]
fn turns_that_span_packets_stay_quick_on_a_lossy_path() {
    for len in [2100, 4000] {
        let session = |seed| delays_of_turns(&mut connected(Path::internet(0.01), seed), len);
        // The first loss is what shows that the path needs duplicates.
        let mut delays: Vec<_> = (0..10).flat_map(|seed| session(seed).split_off(300)).collect();
        let [p99, longest] = [0.99, 1.0].map(|share| quantile(&mut delays, share));
        assert!(p99 <= ms(70) && longest <= ms(290), "{p99:?} and {longest:?} for {len} bytes");
    }
}

#[test]
fn duplicates_of_long_turns_do_not_choke_a_path_that_has_no_room_for_them() {
    for seed in 0..5 {
        // It carries 100 packets a second, and the turns take 60.
        let path = Path { per_packet: ms(10), ..Path::internet(0.01) };
        let mut delays = delays_of_turns(&mut connected(path, seed), 2100);
        let median = quantile(&mut delays, 0.5);
        assert!(delays.len() > 3000 && median <= ms(150), "{} turns, {median:?}", delays.len());
    }
}

/// Of 1,500 seeds, these lose a packet before the path is known to be lossy, and then its retransmission.
#[test]
fn a_lost_retransmission_does_not_cost_a_large_match_another_round_trip() {
    for seed in [64, 257, 372, 569, 751, 1217, 1292] {
        let mut wire = connected(Path::internet(0.01), seed);
        for turn in 1..=120 {
            wire.edge.unsent.extend([0; 1900]);
            wire.player.unsent.extend([0; 14]);
            wire.wait(std::time::Duration::from_micros(33_333));
            assert!(turn - wire.player.received.len() / 1900 <= 5, "seed {seed}, turn {turn}");
        }
    }
}

#[test]
fn a_client_sends_a_silent_server_little_and_repeats_itself_as_soon_as_that_is_heard_again() {
    let mut wire = connected(Path { round_trip: ms(2), ..Path::default() }, 1);
    wire.wait(ms(100));
    let before = wire.tally[UP].packets;
    wire.path.loss = 1.0;
    wire.player.unsent.extend(b"input");
    wire.wait(ms(1000));
    assert!(wire.tally[UP].packets - before <= 5, "{}", wire.tally[UP].packets - before);
    wire.path.loss = 0.0;
    wire.edge.unsent.extend(b"turn");
    assert!(wire.until(ms(5), |wire| wire.edge.received == b"input"));
}
