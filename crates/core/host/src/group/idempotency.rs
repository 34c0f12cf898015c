//! The idempotency keys that one cell remembers. They are part of the state of its key group.
//!
//! A key's *home* is the cell that ranks first for it by rendezvous hashing. When the list of cells
//! changes, some keys get a new home that has never seen them. So a home accepts a new key only
//! once every other cell has said that it does not have it. Asking a cell also tells it of the
//! asker, and from then on it refuses callers that do not list the asker. Once the keys that it
//! accepted earlier have expired it says so, and the home stops asking. `journal/idempotency.md`
//! has the alternatives.

use crate::api::call::{Refusal, Reply};
use crate::api::keys::{KeyRequest, OtherKeys};
use crate::group::tablets::{Row, Table, Tablets};
use ironfield_protocol::{CellId, Digest, MatchId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A key is remembered for at least this long.
pub const KEY_LIFE_S: u32 = 3600;

/// How much older a key may be than it seems. A group's age advances only at compactions, so it
/// lags behind the clock.
const AGE_SLACK_S: u32 = 300;

/// The most keys that a cell remembers. It is several times the matches that the largest cell
/// starts in an hour.
const KEYS_MAX: usize = 500_000;

/// A cell's rendezvous hash for a key. Sorting the cells by it gives each key its own order of
/// cells, which stays the same when other cells are added or removed.
pub fn rank(key: Digest, cell: CellId) -> [u8; 32] {
    Digest::of(&[&key.0[..], &cell.0.to_be_bytes()].concat()).0
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Claim {
    request: Digest,
    id: MatchId,
    /// The group's age after its next step, since the key may have come at the very end of that.
    made_by_s: Option<u32>,
}

/// A cell's idempotency keys. All times in it are the key group's age in seconds.
#[derive(Default, Serialize, Deserialize)]
pub struct Keys {
    claims: BTreeMap<Digest, Claim>,
    /// The older claims. Each row's value is the request and the id.
    #[serde(skip)]
    pub(super) earlier: Tablets,
    /// Every cell that a caller has named, with the time until which keys whose home is that cell
    /// may be here.
    cells: BTreeMap<CellId, u32>,
    /// The cells that have answered [`OtherKeys::HasNone`] about this cell's keys.
    cleared: BTreeSet<CellId>,
    /// The time until which this cell may hold keys from [`Keys::claim`], whose home may be any
    /// cell.
    foreign_keys_until_s: u32,
}

impl Keys {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty() && self.earlier.all().is_empty()
    }

    /// Ties a key to `candidate`, unless it is tied already. This cell need not be the key's home.
    pub fn claim(
        &mut self,
        key: Digest,
        request: Digest,
        candidate: MatchId,
        now_s: u32,
    ) -> Result<Reply, Refusal> {
        self.foreign_keys_until_s = expiry(now_s);
        self.find(key, request, now_s).unwrap_or_else(|| self.insert(key, request, candidate))
    }

    /// Ties a key to `candidate` in its home cell, once every other cell that might have the key
    /// has denied it. `asked` are the cells that have just done so.
    pub fn claim_at_home(
        &mut self,
        asking: &KeyRequest,
        candidate: MatchId,
        asked: &BTreeMap<CellId, OtherKeys>,
        now_s: u32,
    ) -> Result<Reply, Refusal> {
        if let Some(answer) = self.admit(asking, now_s) {
            return answer;
        }
        let have_none = asked.iter().filter(|(_, others)| **others == OtherKeys::HasNone);
        self.cleared.extend(have_none.map(|(&cell, _)| cell));
        let is_settled =
            |cell| cell == &asking.home || asked.contains_key(cell) || self.cleared.contains(cell);
        let unsettled: Vec<_> = asking.cells.iter().filter(|c| !is_settled(c)).copied().collect();
        if !unsettled.is_empty() {
            return Ok(Reply::AskFirst(unsettled));
        }
        self.insert(asking.key, asking.request, candidate)
    }

    /// Looks for a key on behalf of its home, which is another cell.
    pub fn find_for_home(&mut self, asking: &KeyRequest, now_s: u32) -> Result<Reply, Refusal> {
        if let Some(answer) = self.admit(asking, now_s) {
            return answer;
        }
        let until_s = self.cells.get(&asking.home).copied().unwrap_or(u32::MAX);
        Ok(Reply::NoKey(if now_s < until_s { OtherKeys::MayHaveSome } else { OtherKeys::HasNone }))
    }

    /// Forgets the keys that have had their hour. Call it at each step of the group's age.
    pub fn expire(&mut self, now_s: u32) {
        self.claims.retain(|_, claim| now_s - *claim.made_by_s.get_or_insert(now_s) <= KEY_LIFE_S);
        self.earlier.expire(now_s);
    }

    /// Moves the recent claims into a tablet, if there are that many.
    pub fn make_tablet(&mut self, rows_min: usize, now_s: u32) {
        if self.claims.len() >= rows_min {
            let rows = std::mem::take(&mut self.claims).into_iter().map(|(key, claim)| Row {
                key: key.0.into(),
                value: [&claim.request.0[..], &claim.id.0].concat(),
                until_s: claim.made_by_s.unwrap_or(now_s).saturating_add(KEY_LIFE_S),
            });
            self.earlier.add(Table::Keys, rows);
        }
    }

    /// Takes note of the caller's list of cells. Returns the answer if the key is here, or if the
    /// list lacks a cell that this one knows, which may have the key.
    fn admit(&mut self, asking: &KeyRequest, now_s: u32) -> Option<Result<Reply, Refusal>> {
        let until_s = if self.is_empty() { 0 } else { expiry(now_s) };
        for &cell in &asking.cells {
            self.cells.entry(cell).or_insert(until_s);
        }
        if self.cells.extract_if(.., |cell, _| asking.retired.contains(cell)).count() > 0 {
            // The retired cell's keys have new homes, and their copies may be in any cell.
            self.cleared.clear();
            let foreign_keys_until_s = self.foreign_keys_until_s;
            self.cells
                .values_mut()
                .for_each(|until_s| *until_s = foreign_keys_until_s.max(*until_s));
        }
        self.find(asking.key, asking.request, now_s).or_else(|| {
            let known = self.cells.keys().copied();
            let unlisted: Vec<_> = known.filter(|cell| !asking.cells.contains(cell)).collect();
            (!unlisted.is_empty()).then_some(Ok(Reply::UnlistedCells(unlisted)))
        })
    }

    fn find(&self, key: Digest, request: Digest, now_s: u32) -> Option<Result<Reply, Refusal>> {
        let recent = self.claims.get(&key).map(|claim| (claim.request, claim.id));
        let (first_request, id) = recent.or_else(|| {
            let (request, id) = self.earlier.find(&key.0, now_s)?.split_first_chunk()?;
            Some((Digest(*request), MatchId(id.try_into().ok()?)))
        })?;
        Some(if first_request == request { Ok(Reply::Id(id)) } else { Err(Refusal::KeyReused) })
    }

    fn insert(&mut self, key: Digest, request: Digest, id: MatchId) -> Result<Reply, Refusal> {
        if self.claims.len() + self.earlier.rows() >= KEYS_MAX {
            return Err(Refusal::Full);
        }
        self.claims.insert(key, Claim { request, id, made_by_s: None });
        Ok(Reply::Id(id))
    }
}

/// The time by which every key that is here at `now_s` will have expired.
fn expiry(now_s: u32) -> u32 {
    now_s.saturating_add(KEY_LIFE_S + AGE_SLACK_S)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::GroupId;

    /// A busy group compacts sooner than an idle one.
    #[test]
    fn a_key_has_its_hour_though_the_steps_of_its_groups_age_grow_shorter() {
        let (mut keys, key) = (Keys::default(), Digest::of(b"key"));
        keys.claim(key, key, MatchId::new(CellId(0), GroupId([0; 6]), 1), 0).unwrap();
        // It came at the very end of a step of 60 s.
        keys.expire(60);
        (61..=60 + KEY_LIFE_S).for_each(|now_s| keys.expire(now_s));
        assert!(!keys.is_empty());
        keys.expire(61 + KEY_LIFE_S);
        assert!(keys.is_empty());
    }

    #[test]
    fn keys_that_have_had_their_hour_in_a_tablet_make_room_for_others() {
        let (mut keys, id) = (Keys::default(), MatchId::new(CellId(0), GroupId([0; 6]), 1));
        let claim = |keys: &mut Keys, number: usize, now_s| {
            let key = Digest::of(&number.to_le_bytes());
            keys.claim(key, key, id, now_s)
        };
        (0..KEYS_MAX).for_each(|number| _ = claim(&mut keys, number, 0));
        keys.make_tablet(1, 0);
        keys.expire(KEY_LIFE_S);
        assert_eq!(claim(&mut keys, KEYS_MAX, KEY_LIFE_S), Err(Refusal::Full));
        keys.expire(KEY_LIFE_S + 1);
        assert_eq!(claim(&mut keys, KEYS_MAX, KEY_LIFE_S + 1), Ok(Reply::Id(id)));
    }
}
