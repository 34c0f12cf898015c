//! Where each object is, under the store's prefix.
//!
//! ```text
//! replays/<cell>/<group>/<match>.replay
//! replays/<cell>/<group>/<match>.json          its last status
//! replays/<cell>/<group>/<match>.<turn>.snapshot
//! replays/<cell>/<group>/<match>.<name>.attachment
//! replays/<cell>/<group>/forks/<match>.<turns>.<fork>.json   says that the match has that fork
//! replays/<cell>/<group>/cut-off/<match>.<turns>.cut    a replay of the turns that a cut-off kept
//! replays/<cell>/<group>/cut-off/<match>.<turns>.json   the status that goes with it
//! feed/<cell>/<stream>/<shelf>/<number>.json   a batch of the feed, or in stream 0 a reader's bookmark
//! feed/<cell>/<number>.import                  says that an import has added to the cell's objects
//! live/<cell>/<group>/<list>.<segment>.piece   part of the group's live copy
//! index/<cell>/                                the search index
//! expiry/<section>/<cell>/                     which objects expire on which day
//! cells/<cell>/mark                            what tells this store from another
//! cells/<cell>/receipts/<number>               says that an order has given this store that mark
//! cells/<cell>/foundings/<number>              one for each time that the cell was founded
//! cells/<cell>/hosts/<check-in>                each host's stream and retention, or its removal
//! cells/<cell>/horizon/{begun,swept}/<time>    how far the cell's replays have expired
//! cells/<cell>/feed-heads                      where a closed cell's streams end
//! cells/<cell>/rescued                         says that a lost cell's matches are in the feed
//! cells/<cell>/tokens/<number>                 left by a host to find out who shares its store
//! uploads/<cell>-<host>-<number>               names an unfinished upload in parts, so that it can be aborted
//! whole/<cell>                                 comes after every match in a copy that goes by name
//! witness/<cell>/<founding>/<host>             how far that host's disk has come
//! witness/<cell>/<founding>/<host>.versions/   the same, under a new name each time
//! ```

use ironfield_core_archive::{Attachment, Name};
use ironfield_core_membership::ids::Kind;
use ironfield_protocol::api::Relative;
use ironfield_protocol::{CellId, FoundingId, GroupId, NodeId};

pub const REPLAYS: &str = "replays";
/// A group's cut-offs and forks are in subfolders, because they can only be found by listing those.
pub const FORKS: &str = "forks";
pub const CUT_OFFS: &str = "cut-off";
pub const FEED: &str = "feed";
/// How the name ends of the note that an import leaves beside a cell's streams.
pub const IMPORT_NOTE: &str = ".import";
pub const INDEX: &str = "index";
/// The file of a cell's index that lists the others.
pub const MANIFEST: &str = "manifest";
pub const EXPIRY: &str = "expiry";
pub const LIVE: &str = "live";
pub const UPLOADS: &str = "uploads";
pub const CELLS: &str = "cells";

/// A stream's batches are in subfolders of this many, so that reading its tail lists little of it.
pub const BATCHES_PER_SHELF: u64 = 256;

/// The objects that are listed together, with the cell that wrote them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Partition {
    Group(CellId, GroupId),
    Stream(CellId, u64),
}

impl Partition {
    /// An archive of the cell `own` also holds the objects of the retired cells that it has inherited.
    pub fn of(own: CellId, name: Name) -> Partition {
        match name {
            Name::Replay(id)
            | Name::Status(id)
            | Name::Prefix(id, _)
            | Name::Snapshot(id, _)
            | Name::Fork(id, _)
            | Name::Attachment(id, _)
            | Name::CutOffStatus(id, _) => Partition::Group(id.cell(), id.group()),
            Name::Batch { stream, .. } => Partition::Stream(own, stream),
            Name::InheritedBatch { cell, stream, .. } => Partition::Stream(cell, stream),
        }
    }

    pub fn path(self) -> String {
        match self {
            Partition::Group(cell, group) => format!("{REPLAYS}/{cell}/{group}"),
            Partition::Stream(cell, stream) => format!("{FEED}/{cell}/{stream}"),
        }
    }

    /// The object that a file of this partition holds, if the archive wrote that file.
    pub fn name_of(self, own: CellId, file_name: &str) -> Option<Name> {
        let name = match (self, file_name.split_once('.')?) {
            (Partition::Group(..), (id, "replay")) => Name::Replay(id.parse().ok()?),
            (Partition::Group(..), (id, "json")) => Name::Status(id.parse().ok()?),
            (Partition::Group(..), (id, rest)) => match rest.split_once('.')? {
                (turn, "snapshot") => Name::of_snapshot(id.parse().ok()?, turn.parse().ok()?),
                (name, "attachment") => {
                    Name::of_attachment(id.parse().ok()?, Attachment::parse(name)?)
                }
                _ => return None,
            },
            (Partition::Stream(cell, stream), (number, "json")) => {
                Name::batch(own, cell, stream, number.parse().ok()?)
            }
            _ => return None,
        };
        (Partition::of(own, name) == self).then_some(name)
    }

    /// The same for a file among this partition's [`CUT_OFFS`] or [`FORKS`].
    pub fn name_in(self, own: CellId, subfolder: &str, file_name: &str) -> Option<Name> {
        let mut parts = file_name.split('.');
        let (id, turns) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let fork =
            parts.next()?.parse().map(|fork| Name::of_fork(id, Relative { id: fork, turns }));
        let mut names = Name::of_cut_off(id, turns).into_iter().chain(fork);
        let found = format!("{}/{subfolder}/{file_name}", self.path());
        names.find(|&name| path(own, name) == found)
    }
}

pub fn mark_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/mark")
}

pub fn check_ins_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/hosts")
}

pub fn id_claims_path(cell: CellId, kind: Kind) -> String {
    let kind = match kind {
        Kind::Host => "hosts",
        Kind::Gateway => "gateways",
    };
    format!("{CELLS}/{cell}/ids/{kind}")
}

pub fn horizon_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/horizon")
}

pub fn foundings_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/foundings")
}

pub fn heads_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/feed-heads")
}

pub fn rescued_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/rescued")
}

pub fn live_path(cell: CellId, group: GroupId) -> String {
    format!("{LIVE}/{cell}/{group}")
}

pub fn tokens_path(cell: CellId) -> String {
    format!("{CELLS}/{cell}/tokens")
}

pub fn age_record_path(cell: CellId, founding: FoundingId, host: NodeId) -> String {
    format!("witness/{cell}/{founding}/{host}")
}

pub fn path(cell: CellId, name: Name) -> String {
    let partition = Partition::of(cell, name).path();
    match name {
        Name::Replay(id) => format!("{partition}/{id}.replay"),
        Name::Status(id) => format!("{partition}/{id}.json"),
        Name::Prefix(id, turns) => format!("{partition}/{CUT_OFFS}/{id}.{turns}.cut"),
        Name::CutOffStatus(id, turns) => format!("{partition}/{CUT_OFFS}/{id}.{turns}.json"),
        Name::Snapshot(id, turn) => format!("{partition}/{id}.{turn}.snapshot"),
        Name::Attachment(id, name) => format!("{partition}/{id}.{name}.attachment"),
        Name::Fork(id, fork) => {
            format!("{partition}/{FORKS}/{id}.{}.{}.json", fork.turns, fork.id)
        }
        Name::Batch { number, .. } | Name::InheritedBatch { number, .. } => {
            format!("{partition}/{}/{number}.json", number / BATCHES_PER_SHELF)
        }
    }
}

/// The object that has this [`path`], if any has.
pub fn name_at(own: CellId, path: &str) -> Option<Name> {
    let partition = match Vec::from_iter(path.split('/'))[..] {
        [REPLAYS, cell, group, _] => Partition::Group(cell.parse().ok()?, group.parse().ok()?),
        [REPLAYS, cell, group, subfolder, file_name] => {
            let partition = Partition::Group(cell.parse().ok()?, group.parse().ok()?);
            return partition.name_in(own, subfolder, file_name);
        }
        [FEED, cell, stream, _, _] => Partition::Stream(cell.parse().ok()?, stream.parse().ok()?),
        _ => return None,
    };
    partition.name_of(own, path.rsplit('/').next()?)
}
