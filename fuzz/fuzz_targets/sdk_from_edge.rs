//! An edge sends the SDK anything.
#![no_main]

use ironfield_fuzz::{Hop, play};

libfuzzer_sys::fuzz_target!(|input: &[u8]| play(Hop::EdgeToClient, input));
