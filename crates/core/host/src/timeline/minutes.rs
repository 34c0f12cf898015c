//! Counts one seat's minutes, each once, in whatever order they are heard of.

use serde::{Deserialize, Serialize};
use std::ops::{AddAssign, RangeInclusive};

/// A number of player-minutes, and how many of them were rough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MinuteCounts {
    pub played: u64,
    pub rough: u64,
    /// Those of `rough` with a stall that the servers caused.
    pub rough_by_servers: u64,
}

impl MinuteCounts {
    /// Takes the greater of each count, from another who has counted the same minutes.
    pub fn raise_to(&mut self, other: MinuteCounts) {
        self.played = self.played.max(other.played);
        self.rough = self.rough.max(other.rough);
        self.rough_by_servers = self.rough_by_servers.max(other.rough_by_servers);
    }
}

impl AddAssign for MinuteCounts {
    fn add_assign(&mut self, other: MinuteCounts) {
        self.played += other.played;
        self.rough += other.rough;
        self.rough_by_servers += other.rough_by_servers;
    }
}

/// What is known of a minute. Each implies those before it.
#[derive(Clone, Copy)]
pub(super) enum Mark {
    Played,
    Rough,
    RoughByServers,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Minutes {
    newest: u32,
    /// For each [`Mark`], bit `n` says whether the minute `n` before the newest has it.
    recent: [u64; 3],
    /// How many earlier minutes have it.
    earlier: [u32; 3],
}

fn counts([played, rough, rough_by_servers]: [u32; 3]) -> MinuteCounts {
    MinuteCounts {
        played: played.into(),
        rough: rough.into(),
        rough_by_servers: rough_by_servers.into(),
    }
}

impl Minutes {
    pub fn total(&self) -> MinuteCounts {
        counts(std::array::from_fn(|at| self.earlier[at] + self.recent[at].count_ones()))
    }

    /// Marks these minutes, and returns how many had not been.
    pub(super) fn mark(&mut self, minutes: RangeInclusive<u64>, mark: Mark) -> MinuteCounts {
        let (first, last) = (*minutes.start() as u32, *minutes.end() as u32);
        self.advance_to(last);
        let up_to = |minute: u32| u64::MAX.unbounded_shl(self.newest.saturating_sub(minute));
        // A client can claim any stall. It cannot reach back through minutes in which it was being served.
        let unplayed = !self.recent[Mark::Played as usize];
        let bits = up_to(last) & !(up_to(first) << 1) & (0b11 | unplayed | unplayed << 1);
        let mut new = [0; 3];
        for (recent, new) in self.recent.iter_mut().zip(&mut new).take(mark as usize + 1) {
            *new = (bits & !*recent).count_ones();
            *recent |= bits;
        }
        counts(new)
    }

    pub(super) fn merge(&mut self, mut other: Minutes) {
        self.advance_to(other.newest);
        other.advance_to(self.newest);
        for at in 0..self.recent.len() {
            self.recent[at] |= other.recent[at];
            self.earlier[at] = self.earlier[at].max(other.earlier[at]);
        }
    }

    fn advance_to(&mut self, minute: u32) {
        if minute > self.newest {
            for (recent, earlier) in self.recent.iter_mut().zip(&mut self.earlier) {
                let kept = recent.unbounded_shl(minute - self.newest);
                *earlier += recent.count_ones() - kept.count_ones();
                *recent = kept;
            }
            self.newest = minute;
        }
    }
}
