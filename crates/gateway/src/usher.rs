//! Seats a match's players at one thread.
//!
//! The kernel deals callers out at random, so each thread would hold a feed of nearly every match, and
//! each turn would cross as many trunks. A player whose `Hello` reaches another thread than its match's
//! is passed on. This only saves work: any thread can serve anybody, and spectators stay spread out.

use crate::wire::Wire;
use crossbeam_channel::{Receiver, Sender, bounded};
use ironfield_protocol::MatchId;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// For all threads together. These sockets are in no thread's share of descriptors.
const ON_THEIR_WAY_MAX: usize = 256;

pub struct Usher {
    own: usize,
    doors: Vec<Sender<Wire>>,
    arrivals: Receiver<Wire>,
    /// For each thread, whether it is nearly out of places.
    full: Arc<[AtomicBool]>,
}

impl Usher {
    pub fn for_each_of(threads: usize) -> impl Iterator<Item = Usher> {
        let (doors, arrivals): (Vec<_>, Vec<_>) =
            (0..threads).map(|_| bounded(ON_THEIR_WAY_MAX.div_ceil(threads))).unzip();
        let full: Arc<[_]> = (0..threads).map(|_| AtomicBool::new(false)).collect();
        let usher = move |(own, arrivals)| Usher {
            own,
            doors: doors.clone(),
            arrivals,
            full: full.clone(),
        };
        arrivals.into_iter().enumerate().map(usher)
    }

    fn thread_of(&self, room: MatchId) -> usize {
        let mut hasher = DefaultHasher::new();
        room.hash(&mut hasher);
        hasher.finish() as usize % self.doors.len()
    }

    /// Whether `room` belongs to another thread, and one that has room and is keeping up.
    pub fn would_pass(&self, room: MatchId) -> bool {
        let thread = self.thread_of(room);
        thread != self.own && !self.full[thread].load(Relaxed) && !self.doors[thread].is_full()
    }

    /// Gives the wire back if that thread's queue has just been filled.
    pub fn pass(&self, room: MatchId, wire: Wire) -> Option<Wire> {
        self.doors[self.thread_of(room)].try_send(wire).err().map(|error| error.into_inner())
    }

    /// Tells the other threads whether a whole queue of players would still get in here.
    pub fn note_places(&self, free: usize) {
        self.full[self.own].store(Some(free) <= self.arrivals.capacity(), Relaxed);
    }

    pub fn has_arrivals(&self) -> bool {
        !self.arrivals.is_empty()
    }

    pub fn next_arrival(&self) -> Option<Wire> {
        self.arrivals.try_recv().ok()
    }
}
