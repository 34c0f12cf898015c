//! The archive: a replicated object store for replays, last statuses, snapshots, attachments and the results feed.
//!
//! It is either an S3 bucket, which keeps its own copies, or a folder on each host. Folders keep three copies of
//! each object between them. `ironfield-core-archive` makes the decisions, and the parts of an [`Archive`] do the I/O.
//! Each uses only those before it:
//!
//! - The [`Store`] is what this host can reach by itself. It writes an object once, and replaces only a damaged copy.
//! - [`Custody`] makes sure that the store is the cell's own archive, and keeps the record of that.
//! - The [`Finder`] reads an object from whichever host has it.
//! - The [`Feed`] reads results for a cursor, and never passes a batch that is missing before its time.
//! - [`Ingest`] stores new matches, and makes one that is offered twice agree with what is stored.
//! - The [`Index`] finds matches by player, label and date.
//! - `repair` compares folders, copies whatever too few machines or zones have, and replaces damaged objects.
//! - `read_back` checks every object once after a move, and `expiry` deletes old ones.
//!
//! Hosts may also share one folder. They then find that every copy is already there.
//! This crate opens no socket to its peers: the process supplies them as a [`Cell`].

#![forbid(unsafe_code)]

mod archive;
mod attachments;
mod bucket;
mod cell;
mod checksum;
mod custody;
mod envelope;
mod expiry;
mod feed;
mod finder;
mod folder;
mod index;
mod ingest;
mod pacer;
mod read_back;
mod record_file;
mod repair;
mod saves;
mod stamp;
mod store;
pub mod streaming;
mod system;
mod watchdog;

pub use archive::{Archive, Home};
pub use attachments::Attachments;
pub use cell::Cell;
pub use checksum::Checksum;
pub use custody::Custody;
pub use envelope::read_json;
pub use feed::Feed;
pub use feed::bookmarks::Bookmark;
pub use finder::Finder;
pub use index::{Index, indexers};
pub use ingest::Ingest;
pub use ironfield_core_archive::{
    Attachment, Backlog, Batch, Comparers, Difference, Head, HeadsReport, Hidden, Inquiry, Keeper,
    Lookup, Name, News, NextBatches, PAGE_EVENTS, Part, Positions, Probe, ProbeAnswer, Roster,
    Summary, Testimony, Turnout, Versions, Whereabouts, backlog_of, with_failure_domains,
};
pub use ironfield_server_storage::Blob;
pub use pacer::Pacer;
pub use saves::SnapshotFile;
pub use store::{Location, Store};
