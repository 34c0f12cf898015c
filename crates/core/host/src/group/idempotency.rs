//! The idempotency keys that one cell remembers. They are part of the state of its key group.
//!
//! Each key has its own *order* of the cells, by rendezvous hashing, and the first is its *home*. It is tied
//! to its match in every cell from the home down to the match's own, so no retirement hides it.
//!
//! A cell that is added becomes the home of keys that it has never seen. So a search goes on down the order,
//! until each cell has been asked or is *cleared* by a higher one that was. A cell refuses callers that do not
//! list every cell it has heard of. Once the keys that it accepted before it heard of one have expired it says
//! so, and that one has cleared it. `journal/idempotency.md` shows why no key gets two matches.

use crate::api::call::{Refusal, Reply};
use crate::api::keys::{KeyRequest, OtherKeys};
use crate::group::tablets::{Row, Table, Tablets};
use ironfield_protocol::format::{Format, Since};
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

/// A key on its way from a sealed key group to the next.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TiedKey {
    pub key: Digest,
    request: Digest,
    id: MatchId,
}

/// A cell's idempotency keys. All times in it are the key group's age in seconds.
#[derive(Default, Serialize, Deserialize)]
pub struct Keys {
    claims: BTreeMap<Digest, Claim>,
    /// The older claims. Each row's value is the request and the id.
    #[serde(skip)]
    pub(super) earlier: Tablets,
    /// What is known of the other cells, for the keys that name no region.
    cells: Heard,
    cleared: Cleared,
    /// The time until which this cell may hold keys from [`Keys::claim`]. Only format 1 reads it.
    foreign_keys_until_s: u32,
    /// The time until which it may hold keys from [`Keys::claim_in_order`]. Format 1 did not note it.
    #[serde(default, with = "Since::<2>")]
    ordered_keys_until_s: Option<u32>,
    /// As `cells` and `cleared`, for the keys that name a region.
    #[serde(default, with = "Since::<2>")]
    regions: BTreeMap<String, (Heard, Cleared)>,
    /// Until when the keys of each cell's matches may be here. It is `None` until a key is tied in format 4.
    #[serde(default, with = "Since::<4>")]
    expiries: Option<Expiries>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Expiries {
    /// For the keys that were here before this record began. They may be of any cell's matches, and
    /// those of format 1 may be in no other cell.
    earlier_s: u32,
    by_cell: BTreeMap<CellId, u32>,
}

/// Every cell that a caller has listed, with the time until which keys that bypassed it may be here.
type Heard = BTreeMap<CellId, u32>;

/// The cells that have answered [`OtherKeys::HasNone`] about this one.
type Cleared = BTreeSet<CellId>;

impl Keys {
    pub fn is_empty(&self) -> bool {
        self.claims.is_empty() && self.earlier.all().is_empty()
    }

    /// Ties a key to `candidate`, unless it is tied already, for a request that names this cell.
    pub fn claim(
        &mut self,
        key: Digest,
        request: Digest,
        candidate: MatchId,
        now_s: u32,
        format: Format,
    ) -> Result<Reply, Refusal> {
        self.ordered_keys_until_s(now_s, format);
        self.foreign_keys_until_s = expiry(now_s);
        self.find(key, request, now_s)
            .unwrap_or_else(|| self.insert(key, request, candidate, now_s, format))
    }

    /// The same, in a cell of the key's order. `asked` are the cells that the caller's search has settled.
    pub fn claim_in_order(
        &mut self,
        asking: &KeyRequest,
        candidate: MatchId,
        asked: &BTreeMap<CellId, OtherKeys>,
        now_s: u32,
        format: Format,
    ) -> Result<Reply, Refusal> {
        // Even a caller whose key is here may not pass with a short list, since it may go on down the order.
        let found = self.find(asking.key, asking.request, now_s);
        if let Some(answer) = self.admit(asking, now_s, format).map(Ok).or(found) {
            return answer;
        }
        let have_none = asked.iter().filter(|(_, others)| **others == OtherKeys::HasNone);
        let (_, cleared) = self.others(asking);
        cleared.extend(have_none.map(|(&cell, _)| cell));
        let is_settled =
            |cell| cell == &asking.home || asked.contains_key(cell) || cleared.contains(cell);
        let unsettled: Vec<_> = asking.cells.iter().filter(|c| !is_settled(c)).copied().collect();
        if !unsettled.is_empty() {
            return Ok(Reply::AskFirst(unsettled));
        }
        self.ordered_keys_until_s = self.ordered_keys_until_s.and(Some(expiry(now_s)));
        self.insert(asking.key, asking.request, candidate, now_s, format)
    }

    pub fn search(
        &mut self,
        asking: &KeyRequest,
        now_s: u32,
        format: Format,
    ) -> Result<Reply, Refusal> {
        let found = self.find(asking.key, asking.request, now_s);
        let otherwise = self.clear(asking, &Cleared::new(), now_s, format);
        found.unwrap_or(Ok(otherwise))
    }

    /// Notes the cells that have answered [`OtherKeys::HasNone`] to this very request.
    pub fn clear(
        &mut self,
        asking: &KeyRequest,
        have_none: &Cleared,
        now_s: u32,
        format: Format,
    ) -> Reply {
        self.admit(asking, now_s, format).unwrap_or_else(|| {
            let is_empty = self.is_empty();
            let (heard, cleared) = self.others(asking);
            cleared.extend(have_none);
            let has_none =
                heard.get(&asking.home).is_some_and(|&until_s| is_empty || now_s >= until_s);
            let others = if has_none { OtherKeys::HasNone } else { OtherKeys::MayHaveSome };
            Reply::NoKey(others, cleared.clone())
        })
    }

    /// For how much longer a retry may need this key group, which is that of `cell`.
    ///
    /// A key of another cell's match is in that cell too. But a key of this cell's match may be nowhere
    /// else, so a retry would make a second match if this cell were retired.
    pub fn needed_for_s(&self, cell: CellId, now_s: u32) -> u32 {
        let until_s = match &self.expiries {
            _ if self.is_empty() => 0,
            Some(it) => it.earlier_s.max(it.by_cell.get(&cell).copied().unwrap_or(0)),
            None => expiry(now_s),
        };
        until_s.saturating_sub(now_s)
    }

    /// Every key that has not expired.
    pub fn all(&self, now_s: u32) -> Vec<TiedKey> {
        let earlier = self.earlier.unexpired(now_s).filter_map(|(key, value)| {
            read_row(value).map(|(request, id)| TiedKey { key: Digest(*key), request, id })
        });
        let recent = self.claims.iter().map(|(&key, &Claim { request, id, .. })| TiedKey {
            key,
            request,
            id,
        });
        earlier.chain(recent).collect()
    }

    pub fn has(&self, tied: &TiedKey, now_s: u32) -> bool {
        self.find(tied.key, tied.request, now_s).is_some()
    }

    /// Takes over those keys of a sealed key group that have not been tied since. They may be of either kind.
    pub fn inherit(&mut self, keys: Vec<TiedKey>, now_s: u32) {
        (self.foreign_keys_until_s, self.ordered_keys_until_s) =
            (expiry(now_s), Some(expiry(now_s)));
        self.expiries = None;
        for tied @ TiedKey { key, request, id } in keys {
            if !self.has(&tied, now_s) {
                self.claims.insert(key, Claim { request, id, made_by_s: None });
            }
        }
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

    fn others(&mut self, asking: &KeyRequest) -> (&mut Heard, &mut Cleared) {
        let Some(region) = &asking.region else { return (&mut self.cells, &mut self.cleared) };
        let (heard, cleared) = self.regions.entry(region.clone()).or_default();
        (heard, cleared)
    }

    /// Any key may be such a one, until the first command of format 2 begins to tell them apart.
    fn ordered_keys_until_s(&mut self, now_s: u32, format: Format) -> u32 {
        let of_any_key = if self.is_empty() { 0 } else { expiry(now_s) };
        match format > Format::FIRST {
            true => *self.ordered_keys_until_s.get_or_insert(of_any_key),
            false => of_any_key,
        }
    }

    /// Takes note of the caller's list of cells. Returns an answer if the list lacks a cell that this
    /// one has heard of, which may have the key.
    fn admit(&mut self, asking: &KeyRequest, now_s: u32, format: Format) -> Option<Reply> {
        let (until_s, foreign_until_s) =
            (self.ordered_keys_until_s(now_s, format), self.foreign_keys_until_s);
        let (heard, cleared) = self.others(asking);
        for &cell in &asking.cells {
            heard.entry(cell).or_insert(until_s);
        }
        let retired = heard.extract_if(.., |cell, _| asking.retired.contains(cell)).count();
        if retired > 0 && format == Format::FIRST {
            // Builds of format 1 skipped the cells between a key's home and its match.
            cleared.clear();
            heard.values_mut().for_each(|until_s| *until_s = foreign_until_s.max(*until_s));
        }
        let unlisted =
            Vec::from_iter(heard.keys().copied().filter(|it| !asking.cells.contains(it)));
        (!unlisted.is_empty()).then_some(Reply::UnlistedCells(unlisted))
    }

    fn find(&self, key: Digest, request: Digest, now_s: u32) -> Option<Result<Reply, Refusal>> {
        let recent = self.claims.get(&key).map(|claim| (claim.request, claim.id));
        let (first_request, id) = recent.or_else(|| read_row(self.earlier.find(&key.0, now_s)?))?;
        Some(if first_request == request { Ok(Reply::Id(id)) } else { Err(Refusal::KeyReused) })
    }

    fn insert(
        &mut self,
        key: Digest,
        request: Digest,
        id: MatchId,
        now_s: u32,
        format: Format,
    ) -> Result<Reply, Refusal> {
        if self.claims.len() + self.earlier.rows() >= KEYS_MAX {
            return Err(Refusal::Full);
        }
        if format >= Format(4) {
            let earlier_s = if self.is_empty() { 0 } else { expiry(now_s) };
            let begun = Expiries { earlier_s, by_cell: BTreeMap::new() };
            self.expiries.get_or_insert(begun).by_cell.insert(id.cell(), expiry(now_s));
        }
        self.claims.insert(key, Claim { request, id, made_by_s: None });
        Ok(Reply::Id(id))
    }
}

/// The request and the id in a row's value.
fn read_row(value: &[u8]) -> Option<(Digest, MatchId)> {
    let (request, id) = value.split_first_chunk()?;
    Some((Digest(*request), MatchId(id.try_into().ok()?)))
}

/// The time by which every key that is here at `now_s` will have expired.
fn expiry(now_s: u32) -> u32 {
    now_s.saturating_add(KEY_LIFE_S + AGE_SLACK_S)
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::GroupId;

    fn tie(keys: &mut Keys, key: &str, cell: CellId, now_s: u32, format: Format) {
        let (key, id) = (Digest::of(key.as_bytes()), MatchId::new(cell, GroupId([0; 6]), 1));
        keys.claim(key, key, id, now_s, format).unwrap();
    }

    /// A closed cell goes on tying the keys whose home it is, so it never runs out of keys.
    #[test]
    fn a_cell_is_needed_for_the_keys_of_its_own_matches_and_of_older_formats_only() {
        let (own, other) = (CellId(1), CellId(2));
        for (cell, format, is_needed) in [
            (own, Format::NEWEST, true),
            (other, Format::FIRST, true),
            (other, Format::NEWEST, false),
        ] {
            let mut keys = Keys::default();
            tie(&mut keys, "first", cell, 0, format);
            for now_s in (60..2 * KEY_LIFE_S).step_by(60) {
                keys.expire(now_s);
                tie(&mut keys, &now_s.to_string(), other, now_s, Format::NEWEST);
                let has_first = keys.all(now_s).iter().any(|it| it.key == Digest::of(b"first"));
                if has_first || now_s > expiry(60) {
                    assert_eq!(keys.needed_for_s(own, now_s) > 0, is_needed && has_first);
                }
            }
        }
    }

    /// A busy group compacts sooner than an idle one.
    #[test]
    fn a_key_has_its_hour_though_the_steps_of_its_groups_age_grow_shorter() {
        let (mut keys, key) = (Keys::default(), Digest::of(b"key"));
        keys.claim(key, key, MatchId::new(CellId(0), GroupId([0; 6]), 1), 0, Format::NEWEST)
            .unwrap();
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
            keys.claim(key, key, id, now_s, Format::NEWEST)
        };
        (0..KEYS_MAX).for_each(|number| _ = claim(&mut keys, number, 0));
        keys.make_tablet(1, 0);
        keys.expire(KEY_LIFE_S);
        assert_eq!(claim(&mut keys, KEYS_MAX, KEY_LIFE_S), Err(Refusal::Full));
        keys.expire(KEY_LIFE_S + 1);
        assert_eq!(claim(&mut keys, KEYS_MAX, KEY_LIFE_S + 1), Ok(Reply::Id(id)));
    }
}
