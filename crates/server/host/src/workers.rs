//! The threads that help the replica thread with its rooms and its writes, on a machine of many cores.

use crate::priority;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::Arc;

/// A part has at least this many turns, since waking a thread costs as much as some tens of them.
const TURNS_FOR_A_PART: usize = 90;

/// Spare parts let the other threads make up for one that is late.
const PARTS_FOR_A_THREAD: usize = 2;

#[derive(Clone)]
pub struct Pool(pub Arc<ThreadPool>);

impl Pool {
    /// Makes a pool of `count` threads, of which the caller is one. So it never waits for a thread that has yet to wake.
    pub fn around_this_thread(count: usize) -> Pool {
        let builder = ThreadPoolBuilder::new()
            .num_threads(count)
            .use_current_thread()
            .thread_name(|number| format!("rooms-{number}"))
            .start_handler(|_| priority::hasten());
        Pool(Arc::new(builder.build().expect("the system can start a few more threads")))
    }
}

impl ironfield_core_host::Workers for Pool {
    fn parts_for(&self, turns: usize) -> usize {
        (turns / TURNS_FOR_A_PART).min(PARTS_FOR_A_THREAD * self.0.current_num_threads())
    }

    fn run(&self, parts: &mut [&mut (dyn FnMut() + Send)]) {
        self.0.install(|| parts.par_iter_mut().with_max_len(1).for_each(|part| part()));
    }
}
