//! Keeps a bucket's mark from a lifecycle rule, which would delete it first since it is the oldest object.
//!
//! The mark is written again before any rule can find it old. If it goes all the same, a running host puts it back, provided
//! that the bucket still has a batch from before that. A bucket that has been emptied or swapped has none.
//! One that is being emptied loses that batch next, and is then marked as another archive. So most hosts must
//! hear which batch that is before the mark is put back, and none denies anything without looking for it.

use crate::name::Name;
use ironfield_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A rule counts in whole days.
const RENEWED_AFTER: Duration = Duration::from_secs(12 * 3600);

/// How long the emptying of a large bucket may take to get from the mark to the end of the feed.
const WATCHED_FOR: Duration = Duration::from_secs(24 * 3600);

/// A batch, and its date.
pub type Proof = (Name, u64);

/// When each host last put the mark back, and on what proof. Copies merge in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MarkWatches(BTreeMap<NodeId, (u64, Proof)>);

impl MarkWatches {
    pub fn add(&mut self, host: NodeId, watch: (u64, Proof)) {
        self.0.entry(host).and_modify(|own| *own = watch.max(*own)).or_insert(watch);
    }

    pub fn merge(&mut self, other: &MarkWatches) {
        other.0.iter().for_each(|(&host, &watch)| self.add(host, watch));
    }

    /// The batches whose loss would show that the bucket is being emptied.
    pub fn batches(&self, unix_s: u64, swept_before: u64) -> BTreeSet<Name> {
        let recent =
            self.0.values().filter(|it| unix_s.saturating_sub(it.0) < WATCHED_FOR.as_secs());
        recent.filter(|(_, proof)| proof.1 >= swept_before).map(|(_, proof)| proof.0).collect()
    }
}

#[derive(Default)]
pub struct Renewal {
    /// A batch that was in the bucket before the mark was last seen there. A later one may have been written
    /// after the bucket was emptied.
    proof: Option<Proof>,
    knows_batch: bool,
    tried_at: Option<Time>,
}

impl Renewal {
    /// Notes that the bucket has its mark, which is `age` old, and had the `latest` batch before that was seen.
    /// Returns whether to write the mark again.
    pub fn on_mark_seen(&mut self, now: Time, latest: Option<Proof>, age: Duration) -> bool {
        self.proof = latest.or(self.proof);
        let is_due =
            age > RENEWED_AFTER && self.tried_at.is_none_or(|at| now - at > RENEWED_AFTER / 12);
        self.tried_at = is_due.then_some(now).or(self.tried_at);
        is_due
    }

    /// The batch that the bucket must still have, if a mark that has gone is to be put back.
    pub fn proof(&self) -> Option<Proof> {
        self.proof
    }

    /// Returns whether that is the first, so that a look at the mark would give this host a proof.
    pub(crate) fn on_batch_known(&mut self) -> bool {
        !std::mem::replace(&mut self.knows_batch, true)
    }
}
