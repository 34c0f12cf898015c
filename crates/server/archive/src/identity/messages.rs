//! What hosts tell each other about their stores.
//!
//! Format 3 gave these messages many fields for archives in folders. Its hosts expect them, so they are still sent,
//! with values that give it no work. Nothing here reads them.

use crate::Lookup;
use crate::store::Anchor;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Which store a cell uses. Every host keeps this in its data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// How often an operator has run `accept-archive`. The highest count prevails.
    pub moves: u64,
    pub place: String,
    pub mark: String,
}

impl Record {
    /// The count from which the next mark goes on. A cell that was set up again on its archive has recorded no move,
    /// whatever its mark says, and a mark of version 0.4 or older says nothing.
    pub(super) fn count(&self) -> u64 {
        self.moves.max(crate::store::Mark(&self.mark).moves().unwrap_or(0))
    }
}

/// What one host asks another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inquiry {
    /// A bucket charges for each request, so its mark is read again only if that is asked for.
    pub(super) afresh: bool,
    /// The asker has just left this in its store.
    pub(super) token: Option<u64>,
    pub(super) record: Option<Record>,
    pub(super) roster: Roster,
}

/// Where one host is set to keep the archive, and what it has found there.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Whereabouts {
    /// Its setting `archive`.
    pub(super) place: String,
    /// The mark that it read there last.
    pub(super) mark: Lookup<String>,
    pub(super) folder: Option<u64>,
    /// The store that it takes for the cell's.
    pub(super) record: Option<Record>,
    /// The record's count of moves when this host last found its own store right, by its present endpoint.
    pub(super) right_at: Option<u64>,
    /// How long it would keep replays. `None` is for ever.
    pub(super) retention: Option<Duration>,
    #[serde(default, with = "OptionalSince::<3>")]
    pub(super) retentions: Retentions,
    /// Batches of the feed that are older than this have expired, by some host's reckoning.
    pub(super) feed_expired_before: u64,
    /// Whether its store has the asker's token.
    pub(super) sees_token: bool,
    /// Tells one time of doubt from the next. It is drawn at the start, and whenever a doubt ends or a mark is back.
    pub(super) episode: u64,
    pub(super) history: History,
    pub(super) may_have_last_copies: bool,
    pub(super) is_beside_lost_host: bool,
    pub(super) is_beside_old_disk: bool,
    pub(super) comparers: Comparers,
    #[serde(default, with = "OptionalSince::<2>")]
    pub(super) checkers: Checkers,
    pub(super) restore: Option<Restore>,
    /// Whether its store has the right mark, and lacks something that was stored.
    pub(super) awaits_order: bool,
    pub(super) roster: Roster,
    #[serde(default, with = "OptionalSince::<2>")]
    pub(super) is_covered: bool,
    /// The last batch that it knows to have been stored.
    #[serde(default, with = "OptionalSince::<4>")]
    pub(super) anchor: Option<Anchor>,
}

/// The answer that a host of format 3 needs from most of its cell before it calls anything absent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct News {
    record: Option<Record>,
    roster: Roster,
    lacks_folder: bool,
    #[serde(default, with = "OptionalSince::<2>")]
    checkers: Checkers,
}

impl News {
    pub(super) fn of(record: Option<Record>) -> News {
        News { record, ..News::default() }
    }
}

// The types of the fields that are not read.

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Retentions(BTreeMap<NodeId, Option<Duration>>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Roster {
    moves: u64,
    folders: BTreeMap<NodeId, (u64, Folders)>,
    witnesses: BTreeSet<NodeId>,
    losses: BTreeMap<u64, BTreeSet<NodeId>>,
    copied_at: BTreeMap<NodeId, Stage>,
    excused: BTreeSet<u64>,
    is_read_back: bool,
    #[serde(default, with = "OptionalSince::<2>")]
    covers: Covers,
}

impl Roster {
    /// After a move, a host of format 3 fails `health` until some host says that it has read the archive back.
    pub(super) fn after(moves: u64) -> Roster {
        Roster { moves, is_read_back: true, ..Roster::default() }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Folders {
    None,
    Only(u64),
    Used,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Stage {
    moves: u64,
    losses: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Covers(BTreeMap<NodeId, Cover>);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Cover {
    serial: u64,
    is_withdrawn: bool,
    zone: BTreeSet<NodeId>,
    losses: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) enum History {
    Unwitnessed,
    Unsure,
    New(u64),
    #[default]
    Used,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Comparers {
    #[default]
    All,
    Only {
        hosts: BTreeSet<NodeId>,
        is_old: bool,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) enum Checkers {
    #[default]
    All,
    Only(BTreeSet<NodeId>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Restore {
    number: u64,
    is_late: bool,
}
