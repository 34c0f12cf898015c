//! No bytes from a client or a host may panic an edge, or disturb anybody else.

use crate::rig::*;

/// Mostly small numbers, since those are what decode as messages.
fn noise(random: &mut fastrand::Rng) -> Vec<u8> {
    let len = random.usize(..24);
    (0..len).map(|_| if random.u8(..8) == 0 { random.u8(..) } else { random.u8(..10) }).collect()
}

#[test]
fn a_players_garbage_costs_only_that_player() {
    let mut random = fastrand::Rng::with_seed(1);
    let mut rig = Rig::new();
    let honest = rig.spectator(Start::Turn(0));
    for _ in 0..3000 {
        let vandal = rig.player(0, random.u32(..));
        let mut bytes = Vec::new();
        frame::put_bytes(&mut bytes, &[&[1], &noise(&mut random)[..]].concat());
        bytes.extend(noise(&mut random));
        rig.edge.receive(rig.now, ConnId(vandal), bytes.len(), &bytes);
        // Any sooner, and the edge would refuse the next `Hello` without reading the garbage.
        rig.wait_ms(25);
        rig.save_empty(1);
    }
    rig.wait_ms(300);
    assert_eq!(rig.clients[honest].turns(), run(0..3000));
}

#[test]
fn a_hosts_garbage_is_an_error_at_worst() {
    let mut random = fastrand::Rng::with_seed(2);
    let mut understood = 0;
    for _ in 0..1000 {
        let mut rig = Rig::new();
        rig.save_empty(8);
        rig.player(0, 0);
        rig.spectator(Start::Snapshot { before: 9 });
        rig.wait_ms(random.u64(..15));
        for _ in 0..100 {
            let body = [&[random.u8(..11), 1], &noise(&mut random)[..]].concat();
            understood += usize::from(rig.edge.upstream_frame(rig.now, node(0), &body).is_ok());
        }
        rig.wait_ms(100);
    }
    assert!(understood > 100, "only {understood} frames got past the decoder");
}
