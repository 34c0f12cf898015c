//! Makes the archive's decisions. It does no I/O and reads no clock: the server (`ironfield-server-archive`) and the
//! simulator hand it the time and what they have found, and carry out what it returns.
//!
//! **When an ended match is safe,** so that its replicas may release it ([`Archiver`]). That is once three objects
//! are each on two machines, in two zones: its replay, its last status, and a batch of the results feed that holds
//! its result. They are stored in that order, so whoever reads a result can fetch the replay. A match that was cut
//! off is stored in the same way, under names that leave room for a longer prefix, or for its true result.
//!
//! **Whether anything may have been lost since** ([`Custodian`]). Its [`Identity`] judges whether this host's store
//! is the cell's archive, and may deny what it lacks. Its [`Monitor`] knows whether every object has enough copies,
//! and a [`Holding`] plans those that are missing.
//!
//! **What a reader is given:** what it must list ([`Tracker`]) and fetch ([`PageReader`]), which version of a match
//! counts ([`Listed`]), and whether it has come to the feed's end ([`Turnout`]).

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod archiver;
mod attachment;
mod copies;
mod covers;
mod custodian;
mod cut_offs;
mod expiry;
mod feed;
mod gaps;
mod heads;
mod identity;
mod inventory;
mod keeper;
pub mod layout;
mod lookup;
mod monitor;
mod name;
mod page;
mod quorum;
mod repair;
mod spread;
pub mod stamp;
mod standing;
mod survey;
mod tracker;

pub use archiver::{Archiver, Content, Effect, Ended, WriteId, status_json};
pub use attachment::Attachment;
pub use custodian::{Custodian, Inscription, Patrol, Wakes};
pub use cut_offs::{Listed, Part};
pub use expiry::FEED_RETENTION;
pub use feed::{Batch, RequestId};
pub use gaps::{Gaps, HeldUp};
pub use heads::{
    FinishedStreams, Head, Heads, HeadsReport, PAGE_EVENTS, Positions, Reliable, Stream, Unread,
};
pub use identity::absence::Volume;
pub use identity::acceptance::{Answers, Sightings};
pub use identity::news::{Asked, News};
pub use identity::provenance::Comparers;
pub use identity::renewal::{Proof, Renewal};
pub use identity::roster::{Roster, Stage, Versions};
pub use identity::round::{Inquiry, Look, Round};
pub use identity::state::{CellView, Config, Identity, Recalled, Rest, Saved};
pub use identity::verdict::Whereabouts;
pub use inventory::{Difference, Summary};
pub use keeper::{COPIES_NEEDED, COPIES_WANTED, Keeper, Storage, with_failure_domains};
pub use lookup::Lookup;
pub use monitor::reliance::{Epoch, FolderState, Reliance, Testimony};
pub use monitor::{Check, Duty, Monitor, Probe, ProbeAnswer};
pub use name::Name;
pub use page::{BatchId, FETCHES_MAX, PageReader};
pub use quorum::is_quorum;
pub use repair::Holding;
pub use standing::{Condition, FOLDERS, FOREIGN_FOLDER, Standing};
pub use survey::{Backlog, Hidden, NextBatches, Turnout, backlog_of};
pub use tracker::{Listings, Situation, Streams, Tracker};
