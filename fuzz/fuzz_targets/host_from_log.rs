//! A restarted host finds anything in a log whose checksums are right.
#![no_main]

use ironfield_fuzz::{Hop, Plot, play};

libfuzzer_sys::fuzz_target!(|plots: Vec<Plot>| play(Hop::LogToHost, &plots));
