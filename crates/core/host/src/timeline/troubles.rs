//! Who was connected to one seat, and when that player was away or behind. The leader sees all of this by itself,
//! so it is known even of a player who never returns to report it.

use super::connection::Connection;
use super::lists::trim;
use super::note::{Absence, Arrival, Lag, earlier};
use serde::{Deserialize, Serialize};

// The newest arrivals are kept, and the worst absences and lags.
const ARRIVALS_MAX: usize = 16;
const ABSENCES_MAX: usize = 8;
const LAGS_MAX: usize = 8;

/// A game tells of its lag up to this long afterwards. So lags that are no further apart count as one.
pub(super) const LAG_TOLD_WITHIN_MS: u64 = 3000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Troubles {
    pub arrivals: Vec<Arrival>,
    pub absences: Vec<Absence>,
    pub lags: Vec<Lag>,
}

impl Troubles {
    pub(super) fn add_arrival(&mut self, new: Arrival) {
        self.arrivals.reserve_exact(1);
        self.arrivals.push(new);
        self.arrivals.sort();
        self.arrivals.dedup_by_key(|it| it.generation);
        self.arrivals.drain(..self.arrivals.len().saturating_sub(ARRIVALS_MAX));
    }

    pub(super) fn add_absence(&mut self, new: Absence) {
        let is_same = |it: &&mut Absence| {
            it.from_ms == new.from_ms || new.began_earlier && it.covers(new.from_ms)
        };
        if let Some(known) = self.absences.iter_mut().rfind(is_same) {
            return known.absorb(new);
        }
        self.absences.insert(self.absences.partition_point(|it| it.from_ms < new.from_ms), new);
        let len_ms = |it: &Absence| it.until_ms.unwrap_or(u64::MAX).saturating_sub(it.from_ms);
        trim(&mut self.absences, ABSENCES_MAX, len_ms);
    }

    /// Ends each absence by the first sample that followed it. A copy that has missed samples ends one too late,
    /// until it is merged with a copy that has them.
    pub(super) fn end_absences(&mut self, connections: &[Connection]) {
        for absence in &mut self.absences {
            for it in connections.iter().filter(|it| it.until_ms > absence.noticed_ms) {
                let back_ms = if it.from_ms > absence.from_ms { it.from_ms } else { it.until_ms };
                absence.until_ms = earlier(absence.until_ms, Some(back_ms));
            }
        }
    }

    /// Joins the lag to those that it touches, unless another player has arrived between them.
    pub(super) fn add_lag(&mut self, new: Lag) {
        let arrivals_by = |at_ms| self.arrivals.iter().filter(|it| it.at_ms <= at_ms).count();
        let touches = |it: &mut Lag| {
            it.from_ms.max(new.from_ms) <= it.until_ms.min(new.until_ms) + LAG_TOLD_WITHIN_MS
                && arrivals_by(it.until_ms) == arrivals_by(new.until_ms)
        };
        let whole = self.lags.extract_if(.., touches).fold(new, |a, b| Lag {
            from_ms: a.from_ms.min(b.from_ms),
            until_ms: a.until_ms.max(b.until_ms),
            turns: a.turns.max(b.turns),
            is_told: a.is_told || b.is_told,
        });
        self.lags.insert(self.lags.partition_point(|it| it.from_ms < whole.from_ms), whole);
        trim(&mut self.lags, LAGS_MAX, |it| it.turns.into());
    }

    pub(super) fn merge(&mut self, other: Troubles) {
        other.arrivals.into_iter().for_each(|it| self.add_arrival(it));
        other.absences.into_iter().for_each(|it| self.add_absence(it));
        other.lags.into_iter().for_each(|it| self.add_lag(it));
    }
}
