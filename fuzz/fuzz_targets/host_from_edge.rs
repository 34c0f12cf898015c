//! An edge sends hosts anything.
#![no_main]

use ironfield_fuzz::{Hop, play};

libfuzzer_sys::fuzz_target!(|input: &[u8]| play(Hop::EdgeToHost, input));
