//! The cache of snapshots. Each is fetched from a host once, and shared by every client that starts
//! from it.
//!
//! No byte of a snapshot is sent to a client until the whole snapshot is here. Two players may
//! compress the same state differently, so parts from two leaders must never be joined, and a
//! client cannot be told to forget half a snapshot.

use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::upstream::FeedId;
use ironfield_protocol::{MatchId, Time, TurnNumber};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long a snapshot is kept after it was last used.
const KEPT_FOR: Duration = Duration::from_secs(60);

/// A snapshot that was used this recently is not evicted. A joiner that needs its space waits
/// instead.
const IN_USE_FOR: Duration = Duration::from_millis(500);

pub type Key = (MatchId, TurnNumber);

struct CachedSnapshot {
    header: SnapshotHeader,
    bytes: Vec<u8>,
    /// The feed that its parts come through, which changes whenever the leader does.
    via: FeedId,
    copy: u64,
    used_at: Time,
}

impl CachedSnapshot {
    fn is_whole(&self) -> bool {
        self.bytes.len() == self.header.packed_len as usize
    }
}

pub enum CacheStatus {
    /// The whole snapshot is here. `copy` tells these bytes apart from any that are fetched again
    /// after an eviction.
    Whole { header: SnapshotHeader, copy: u64 },
    /// The bytes from this offset on must be fetched.
    MissingFrom(u32),
    /// The cache is full of snapshots that are in use.
    NoRoom,
}

pub struct Snapshots {
    held: BTreeMap<Key, CachedSnapshot>,
    bytes: usize,
    bytes_max: usize,
    copies: u64,
}

impl Snapshots {
    pub fn new(bytes_max: usize) -> Snapshots {
        Snapshots { held: BTreeMap::new(), bytes: 0, bytes_max, copies: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Says how much of a snapshot is here, and makes space for it if none is.
    pub fn want(
        &mut self,
        now: Time,
        match_id: MatchId,
        header: SnapshotHeader,
        via: FeedId,
    ) -> CacheStatus {
        let key = (match_id, header.claim.turn);
        match self.held.get_mut(&key) {
            Some(held) if held.is_whole() => {
                held.used_at = now;
                return CacheStatus::Whole { header: held.header, copy: held.copy };
            }
            Some(held) if held.via == via && held.header == header => {
                held.used_at = now;
                return CacheStatus::MissingFrom(held.bytes.len() as u32);
            }
            _ => self.forget(key),
        }
        let len = header.packed_len as usize;
        while self.bytes + len > self.bytes_max {
            match self.held.iter().min_by_key(|(_, held)| held.used_at) {
                Some((_, held)) if now - held.used_at < IN_USE_FOR => {
                    return CacheStatus::NoRoom;
                }
                Some((&idle, _)) => self.forget(idle),
                None => break,
            }
        }
        self.bytes += len;
        self.copies += 1;
        let copy = self.copies;
        self.held
            .insert(key, CachedSnapshot { header, bytes: Vec::new(), via, copy, used_at: now });
        CacheStatus::MissingFrom(0)
    }

    /// Adds a part, and returns where the next starts if one is needed. An empty part, or one too
    /// long, means that the host no longer has this snapshot.
    pub fn add_part(&mut self, key: Key, via: FeedId, offset: u32, part: &[u8]) -> Option<u32> {
        let held = self.held.get_mut(&key)?;
        if held.is_whole() || held.via != via || held.bytes.len() != offset as usize {
            return None;
        }
        let missing = held.header.packed_len as usize - held.bytes.len();
        if part.is_empty() || part.len() > missing {
            self.forget(key);
            return None;
        }
        held.bytes.reserve_exact(missing);
        held.bytes.extend_from_slice(part);
        (!held.is_whole()).then_some(held.bytes.len() as u32)
    }

    /// Returns the snapshot's bytes, unless that copy has been evicted.
    pub fn read(&mut self, now: Time, key: Key, copy: u64) -> Option<&[u8]> {
        let held = self.held.get_mut(&key).filter(|held| held.copy == copy)?;
        held.used_at = now;
        Some(&held.bytes)
    }

    pub fn expire(&mut self, now: Time) {
        self.held.retain(|_, held| now - held.used_at < KEPT_FOR);
        self.bytes = self.held.values().map(|held| held.header.packed_len as usize).sum();
    }

    fn forget(&mut self, key: Key) {
        if let Some(held) = self.held.remove(&key) {
            self.bytes -= held.header.packed_len as usize;
        }
    }
}
