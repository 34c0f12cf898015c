//! What the viewer of a broadcast knows of it.

use crate::caches::Caches;
use crate::pacing::Pacing;
use ironfield_protocol::broadcast::{CHUNK_TURNS_MAX, Offer, Stage};
use ironfield_protocol::{MatchSpec, Time, TurnNumber};
use std::collections::BTreeSet;

pub(crate) struct Viewer {
    pub caches: Caches,
    pub head_due: Time,
    /// This is `None` until the first head.
    pub stage: Option<Stage>,
    pub withdrawn: BTreeSet<TurnNumber>,
    /// Whether a head has listed the withdrawals up to the match's end.
    pub knows_all_withdrawals: bool,
    /// The snapshot that is being downloaded, and how many of its parts have come.
    pub download: Option<(Offer, usize)>,
    /// Whether a part has failed since that was last offered.
    pub is_offer_stale: bool,
    pub part_failures: u32,
    /// The most turns to ask for at once.
    pub count_max: u32,
    pub is_interrupted: bool,
    pub pacing: Pacing,
}

impl Viewer {
    pub fn new(caches: Vec<String>, seed: u64) -> Viewer {
        Viewer {
            caches: Caches::new(caches, seed),
            head_due: Time::ZERO,
            stage: None,
            withdrawn: BTreeSet::new(),
            knows_all_withdrawals: false,
            download: None,
            is_offer_stale: false,
            part_failures: 0,
            count_max: CHUNK_TURNS_MAX,
            is_interrupted: false,
            pacing: Pacing::default(),
        }
    }

    /// When to play a turn that is `behind` the head's last by so many.
    pub fn release(&mut self, now: Time, spec: &MatchSpec, behind: u32) -> Time {
        self.pacing.release(now, spec, behind, self.stage.unwrap_or(Stage::Live))
    }

    /// Whether the match went to the archive unseen, so that any snapshot may have been withdrawn.
    pub fn has_missed_the_end(&self) -> bool {
        self.stage != Some(Stage::Live) && !self.knows_all_withdrawals
    }
}
