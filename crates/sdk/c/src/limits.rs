//! The limits that a game must keep to. The generators can read only literals, so the compiler checks these.

use ironfield_client::protocol::limits;

/// The fewest seats of a match.
pub const IRONFIELD_SEATS_MIN: u8 = 1;
/// The most seats of a match.
pub const IRONFIELD_SEATS_MAX: u8 = 250;
/// The most turns a second.
pub const IRONFIELD_TURN_HZ_MAX: u8 = 60;
/// The longest input.
pub const IRONFIELD_INPUT_BYTES_MAX: u16 = 1024;
/// The longest outcome.
pub const IRONFIELD_OUTCOME_BYTES_MAX: u16 = 1024;
/// The longest setup of a match.
pub const IRONFIELD_SETUP_BYTES_MAX: u16 = 4096;
/// The longest signal.
pub const IRONFIELD_SIGNAL_BYTES_MAX: u16 = 256;
/// The most parts of a world.
pub const IRONFIELD_PARTS_MAX: u16 = 200;
/// The longest name of a part.
pub const IRONFIELD_PART_NAME_BYTES_MAX: u16 = 64;

const _: () = {
    assert!(IRONFIELD_SEATS_MIN == limits::SEATS_MIN);
    assert!(IRONFIELD_SEATS_MAX == limits::SEATS_MAX);
    assert!(IRONFIELD_TURN_HZ_MAX == limits::TURN_HZ_MAX);
    assert!(IRONFIELD_INPUT_BYTES_MAX as usize == limits::INPUT_BYTES_MAX);
    assert!(IRONFIELD_OUTCOME_BYTES_MAX as usize == limits::OUTCOME_BYTES_MAX);
    assert!(IRONFIELD_SETUP_BYTES_MAX as usize == limits::SETUP_BYTES_MAX);
    assert!(IRONFIELD_SIGNAL_BYTES_MAX as usize == limits::SIGNAL_BYTES_MAX);
    assert!(IRONFIELD_PARTS_MAX as usize == limits::PARTS_MAX);
    assert!(IRONFIELD_PART_NAME_BYTES_MAX as usize == limits::PART_NAME_BYTES_MAX);
};
