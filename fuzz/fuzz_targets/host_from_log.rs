//! A restarted host finds anything in a log whose checksums are right.
#![no_main]

use ironfield_fuzz::{Hop, play};

libfuzzer_sys::fuzz_target!(|input: &[u8]| play(Hop::LogToHost, input));
