//! A player sends anything. The others must still reach the end of the match with equal worlds.
#![no_main]

use ironfield_fuzz::{Hop, play};

libfuzzer_sys::fuzz_target!(|input: &[u8]| play(Hop::ClientToEdge, input));
