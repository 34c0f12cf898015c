//! An edge sends hosts anything.
#![no_main]

use ironfield_fuzz::{Hop, Plot, play};

libfuzzer_sys::fuzz_target!(|plots: Vec<Plot>| play(Hop::EdgeToHost, &plots));
