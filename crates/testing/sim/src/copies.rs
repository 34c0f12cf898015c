//! The store's live copies of the groups. The oracle rescues a group's matches whenever its copy has changed, as if the
//! cell had been lost at that moment.
//!
//! A request takes effect at the first pass of any host after its time, even if its own host has crashed. It uses
//! neither the simulator's events nor its random numbers, so a seed's faults do not depend on it.

use crate::disk::Disk;
use crate::event_queue::ms;
use crate::sim::World;
use fastrand::Rng;
use ironfield_core_host::{CopyStep, Done, Piece, PieceName};
use ironfield_protocol::{GroupId, Time};
use std::collections::BTreeMap;

pub struct Copies {
    stored: BTreeMap<GroupId, BTreeMap<PieceName, Piece>>,
    /// Each request with its time, and the run of the host that has made it.
    requests: Vec<(Time, u64, GroupId, CopyStep)>,
    answers: Vec<(u64, Done)>,
    rng: Rng,
}

impl Copies {
    pub fn new(seed: u64) -> Copies {
        let (stored, requests, answers) = Default::default();
        Copies { stored, requests, answers, rng: Rng::with_seed(seed) }
    }

    pub fn begin(&mut self, now: Time, run: u64, group: GroupId, mut step: CopyStep, disk: &Disk) {
        let read = |room, number| {
            Some(disk.read(room, &[number]).ok()?.pop().map(|it| it.turns).unwrap_or_default())
        };
        if step.read_blocks(read).is_err() {
            return self.answers.push((run, Done::Copied { group, ok: false, found: None }));
        }
        // A slow one outlasts a change of leader.
        let longest_ms = if self.rng.u8(..8) == 0 { 8000 } else { 100 };
        self.requests.push((now + ms(self.rng.u64(..longest_ms)), run, group, step));
    }
}

/// Carries out the requests that are due, and returns the answers for this run of a host.
pub fn answers(run: u64, world: &mut World) -> Vec<Done> {
    let (copies, now) = (&mut world.copies, world.events.now);
    for (_, run, group, step) in copies.requests.extract_if(.., |it| it.0 <= now) {
        let ok = !world.archive_down && copies.rng.u8(..16) != 0;
        // A request that fails may have taken effect.
        let lands = ok || copies.rng.u8(..4) == 0;
        let (stored, mut found) = (copies.stored.entry(group).or_default(), None);
        match step {
            CopyStep::Look => found = Some(stored.keys().copied().collect()),
            CopyStep::Update { write, delete } if lands => {
                let written = write.as_ref().map(|it| it.name);
                stored.extend(write.map(|it| (it.name, it)));
                let count = if ok { delete.len() } else { copies.rng.usize(..=delete.len()) };
                let deleted =
                    Vec::from_iter(delete[..count].iter().flat_map(|it| stored.remove(it)));
                world.oracle.on_copy_changed(stored, written, &deleted);
            }
            CopyStep::Update { .. } => {}
        }
        copies.answers.push((run, Done::Copied { group, ok, found }));
    }
    copies.answers.extract_if(.., |it| it.0 == run).map(|it| it.1).collect()
}
