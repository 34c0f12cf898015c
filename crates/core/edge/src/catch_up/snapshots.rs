//! The cache of snapshots. Each is fetched from a host once, and shared by every client that starts
//! from it.
//!
//! The cache holds bytes under their digest, and knows nothing of matches, turns or votes. Which
//! bytes a joiner should get is for the leader to say: see `snapshot_lookups`. No byte is sent until
//! all are here and match their name, because a client cannot be told to forget half a snapshot.
//!
//! A slow reader keeps its snapshot in use for long, and must not keep other matches' joiners out. So
//! a snapshot of over half the budget is not counted in it, and one such is held at a time, or a second
//! for a player. Small snapshots, and those that a player needs, may go over the budget by half.

use ironfield_protocol::upstream::{StoredSnapshot, Urgency};
use ironfield_protocol::{PackedDigest, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a snapshot is kept after it was last used.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// A snapshot that was used this recently is not evicted. A joiner that needs its space waits
/// instead.
const IN_USE_FOR: Duration = Duration::from_millis(500);

/// A snapshot is small if this many of them fit in the budget.
const SMALL_SHARE: usize = 16;

struct CachedSnapshot {
    len: usize,
    bytes: Vec<u8>,
    /// The hash of the parts so far, until they are all here and have matched their name. Hashing
    /// them as they come keeps a large snapshot from delaying a turn.
    unchecked: Option<Box<blake3::Hasher>>,
    used_at: Time,
}

pub enum CacheStatus {
    /// The whole snapshot is here, and has been checked.
    Whole,
    /// The bytes from this offset on must be fetched.
    MissingFrom(u32),
    /// The cache is full of snapshots that are in use.
    NoRoom,
}

/// What came of adding a part.
pub enum Added {
    /// The next part starts at this offset.
    NeedsMore(u32),
    Completed,
    /// The host no longer has these bytes, or sent others. What had come is forgotten.
    Failed,
    /// The part was not wanted, or no longer is.
    Ignored,
}

pub struct Snapshots {
    held: BTreeMap<PackedDigest, CachedSnapshot>,
    bytes: usize,
    bytes_max: usize,
}

impl Snapshots {
    pub fn new(bytes_max: usize) -> Snapshots {
        Snapshots { held: BTreeMap::new(), bytes: 0, bytes_max }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Says how much of a snapshot is here, and makes space for it if none is.
    pub fn want(&mut self, now: Time, snapshot: StoredSnapshot, urgency: Urgency) -> CacheStatus {
        if let Some(held) = self.held.get_mut(&snapshot.name) {
            held.used_at = now;
            return match held.unchecked {
                Some(_) => CacheStatus::MissingFrom(held.bytes.len() as u32),
                None => CacheStatus::Whole,
            };
        }
        let len = snapshot.header.packed_len as usize;
        if !self.make_room(now, len, urgency) {
            return CacheStatus::NoRoom;
        }
        self.bytes += len;
        let unchecked = Some(Box::default());
        let empty = CachedSnapshot { len, bytes: Vec::new(), unchecked, used_at: now };
        self.held.insert(snapshot.name, empty);
        CacheStatus::MissingFrom(0)
    }

    /// Evicts idle snapshots until one of `len` bytes fits. Returns whether it may be taken in.
    fn make_room(&mut self, now: Time, len: usize, urgency: Urgency) -> bool {
        let half = self.bytes_max / 2;
        let is_favoured = urgency == Urgency::Player || len <= self.bytes_max / SMALL_SHARE;
        let budget = if len > half { len } else { self.bytes_max };
        let excess = if is_favoured { half } else { 0 };
        loop {
            let rivals = self.held.iter().filter(|(_, held)| (held.len > half) == (len > half));
            let needed = len + rivals.clone().map(|(_, held)| held.len).sum::<usize>();
            match rivals.clone().min_by_key(|(_, held)| held.used_at) {
                Some((&idle, held)) if needed > budget && now - held.used_at >= IN_USE_FOR => {
                    self.forget(idle);
                }
                _ if len > half => return rivals.count() <= usize::from(is_favoured),
                _ => return needed <= budget + excess,
            }
        }
    }

    pub fn add_part(&mut self, name: PackedDigest, offset: u32, part: &[u8]) -> Added {
        let held = self.held.get_mut(&name).filter(|held| held.bytes.len() == offset as usize);
        let Some(CachedSnapshot { len, bytes, unchecked, .. }) = held else {
            return Added::Ignored;
        };
        let Some(hasher) = unchecked else { return Added::Ignored };
        bytes.reserve_exact(*len - bytes.len());
        bytes.extend_from_slice(part);
        hasher.update(part);
        if !part.is_empty() && bytes.len() < *len {
            return Added::NeedsMore(bytes.len() as u32);
        }
        if bytes.len() != *len || hasher.finalize() != name.0 {
            self.forget(name);
            return Added::Failed;
        }
        *unchecked = None;
        Added::Completed
    }

    /// Returns the bytes of this name, if they are all here.
    pub fn read(&mut self, now: Time, name: PackedDigest) -> Option<&[u8]> {
        let held = self.held.get_mut(&name).filter(|held| held.unchecked.is_none())?;
        held.used_at = now;
        Some(&held.bytes)
    }

    pub fn expire(&mut self, now: Time) {
        self.held.retain(|_, held| now - held.used_at < KEPT_FOR);
        self.bytes = self.held.values().map(|held| held.len).sum();
    }

    fn forget(&mut self, name: PackedDigest) {
        if let Some(held) = self.held.remove(&name) {
            self.bytes -= held.len;
        }
    }
}
