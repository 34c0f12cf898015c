//! The store's live copies of the groups. The oracle rescues a group's matches whenever its copy has changed, as if the
//! cell had been lost at that moment.
//!
//! A request takes effect at the first pass of any host after its time, even if its own host has crashed. It uses
//! neither the simulator's events nor its random numbers, so a seed's faults do not depend on it.

use bytes::Bytes;
use fastrand::Rng;
use ironfield_core_host::{CopyStep, Done, Piece, PieceName, SegmentNumber};
use ironfield_protocol::{GroupId, MatchId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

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

    pub fn begin(
        &mut self,
        now: Time,
        run: u64,
        group: GroupId,
        mut step: CopyStep,
        read: impl FnMut(MatchId, SegmentNumber) -> Option<Bytes>,
    ) {
        if step.read_blocks(read).is_err() {
            return self.answers.push((run, Done::Copied { group, ok: false, found: None }));
        }
        // A slow one outlasts a change of leader.
        let longest_ms = if self.rng.u8(..8) == 0 { 8000 } else { 100 };
        self.requests.push((
            now + Duration::from_millis(self.rng.u64(..longest_ms)),
            run,
            group,
            step,
        ));
    }

    /// Carries out the requests that are due, and returns the answers for this run of a host. `on_change` gets a group's
    /// pieces, the one that has been written and those that have been deleted.
    pub fn answers(
        &mut self,
        now: Time,
        run: u64,
        is_down: bool,
        mut on_change: impl FnMut(&BTreeMap<PieceName, Piece>, Option<PieceName>, &[Piece]),
    ) -> Vec<Done> {
        for (_, run, group, step) in self.requests.extract_if(.., |it| it.0 <= now) {
            let ok = !is_down && self.rng.u8(..16) != 0;
            // A request that fails may have taken effect.
            let lands = ok || self.rng.u8(..4) == 0;
            let (stored, mut found) = (self.stored.entry(group).or_default(), None);
            match step {
                CopyStep::Look => found = Some(stored.keys().copied().collect()),
                CopyStep::Update { write, delete } if lands => {
                    let written = write.as_ref().map(|it| it.name);
                    stored.extend(write.map(|it| (it.name, it)));
                    let count = if ok { delete.len() } else { self.rng.usize(..=delete.len()) };
                    let deleted =
                        Vec::from_iter(delete[..count].iter().flat_map(|it| stored.remove(it)));
                    on_change(stored, written, &deleted);
                }
                CopyStep::Update { .. } => {}
            }
            self.answers.push((run, Done::Copied { group, ok, found }));
        }
        self.answers.extract_if(.., |it| it.0 == run).map(|it| it.1).collect()
    }
}
