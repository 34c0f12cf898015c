//! What outlasts a process: its data directory, and the folder or bucket that has its objects.

use ironfield_core_archive::{Batch, Name, NextBatches, Positions, Recalled, Stream};
use ironfield_protocol::CellId;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

pub const CELL: CellId = CellId(0);
pub const HOSTS_MAX: usize = 6;

/// Only a batch has contents that matter.
pub type Object = Option<Rc<Batch>>;

/// A folder, or the bucket.
#[derive(Clone, Default)]
pub struct Store {
    pub objects: BTreeMap<Name, Object>,
    pub mark: Option<String>,
    pub stamp: Option<u64>,
    pub id: Option<u64>,
    pub canary: Option<u64>,
    pub tokens: BTreeSet<u64>,
}

impl Store {
    /// Every stream, with its batches from `cursor` on.
    pub fn batches(&self, cursor: &Positions) -> NextBatches {
        let mut streams = BTreeMap::<Stream, Vec<u64>>::new();
        for &name in self.objects.keys() {
            if let Name::Batch { stream, number } = name {
                let is_unread = cursor.get(&stream).is_none_or(|&next| number >= next);
                streams.entry((stream, CELL)).or_default().extend(is_unread.then_some(number));
            }
        }
        streams.into_iter().map(|(stream, numbers)| (stream, Some(numbers))).collect()
    }
}

/// What an operator has decided about a host. In a tie, the later of these prevails.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Decision {
    Lost,
    GivenUp,
    #[default]
    InService,
}

/// The parts of a host's register that bear on the archive.
#[derive(Clone, Copy, Default)]
pub struct Register {
    /// The matches that each host is known to have saved, as bits.
    pub ages: [u64; HOSTS_MAX],
    /// Each has its version in front.
    pub decisions: [(u64, Decision); HOSTS_MAX],
}

impl Register {
    /// Takes in the register of the host `from`. Returns whether that shows the disk of `me` to be old.
    pub fn hear(&mut self, me: usize, from: usize, theirs: &Register) -> bool {
        let is_old = theirs.exposes(me, self);
        for host in 0..HOSTS_MAX {
            self.ages[host] |= theirs.ages[host];
            self.decisions[host] = self.decisions[host].max(theirs.decisions[host]);
        }
        if self.decisions[from].1 == Decision::Lost {
            self.decide(from, Decision::GivenUp);
        }
        is_old
    }

    pub fn exposes(&self, host: usize, its_own: &Register) -> bool {
        self.ages[host] & !its_own.ages[host] != 0
    }

    pub fn decide(&mut self, host: usize, decision: Decision) {
        self.decisions[host] = (self.decisions[host].0 + 1, decision);
    }
}

#[derive(Clone, Default)]
pub struct Data {
    pub recalled: Recalled,
    pub stamp: u64,
    pub register: Register,
}

#[derive(Clone, Default)]
pub struct Disk {
    pub data: Data,
    pub folder: Store,
}
