//! A player sends anything. The others must still reach the end of the match with equal worlds.
#![no_main]

use ironfield_fuzz::{Hop, Plot, play};

libfuzzer_sys::fuzz_target!(|plots: Vec<Plot>| play(Hop::ClientToEdge, &plots));
