//! An uploaded snapshot passes only if it unpacks to the state that was vouched for, and the
//! reference game loads only what it would have saved.
#![no_main]

use ironfield_demo_game::World;
use ironfield_fuzz::Edit;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{Link, MatchSpec};

libfuzzer_sys::fuzz_target!(|input: (Vec<Edit>, Vec<Edit>, Option<u32>)| {
    let (to_state, to_packed, claimed_len) = input;
    let mut state = World::new(&MatchSpec::default()).encode();
    to_state.iter().for_each(|edit| edit.apply(&mut state));
    if let Ok(mut world) = World::decode(&state) {
        assert_eq!(world.encode(), state);
        let empty_turn = [0; 9];
        (0..20)
            .for_each(|_| world.step(&ironfield_protocol::turn::Turn::parse(&empty_turn).unwrap()));
    }

    let mut packed = lz4_flex::block::compress(&state);
    to_packed.iter().for_each(|edit| edit.apply(&mut packed));
    let mut claim = ironfield_client::claim(0, 0.into(), &state);
    claim.len = claimed_len.unwrap_or(claim.len);
    let header = SnapshotHeader { claim, link: Link::default(), packed_len: packed.len() as u32 };
    let unpacked = lz4_flex::block::decompress(&packed, state.len());
    let honest = claim.len as usize == state.len() && unpacked.is_ok_and(|bytes| bytes == state);
    assert_eq!(ironfield_core_room::check_snapshot(&header, &packed).is_some(), honest);
});
