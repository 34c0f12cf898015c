//! Decides when an ended match is safe in the archive. Its replicas release it only after that.
//!
//! A match is safe once the store has three objects: its replay, its last status, and a
//! batch of the results feed that holds its result. They are stored in that order, so whoever reads
//! a result can fetch the replay. A match that was cut off is stored in the same way, under names
//! that leave room for a longer prefix, or for its true result, to turn up later.
//!
//! It also decides what a reader of the feed must list (`heads`) and fetch (`page`), and what becomes of a lost
//! cell's matches (`rescue`), and when (`copy_watch`).
//!
//! This crate does no I/O and reads no clock. The server (`ironfield-server-archive`) and the
//! simulator both drive an [`Archiver`]: they carry out its [`Effect`]s and tell it how each write
//! went.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod archiver;
mod attachment;
mod copy_watch;
mod ending;
mod feed;
mod heads;
mod keeper;
mod name;
mod page;
mod piece;
mod requests;
mod rescue;

pub use archiver::{Archiver, Content, Effect, Ended, RequestId, WriteId, status_json};
pub use attachment::Attachment;
pub use copy_watch::{CopyWatch, Pass, StoppedGroups};
pub use ending::Ending;
pub use feed::Batch;
pub use heads::{Head, Heads, HeadsReport, Stream, Unread};
pub use keeper::{Keeper, is_majority, with_failure_domains};
pub use name::Name;
pub use page::{BatchId, FETCHES_MAX, PAGE_EVENTS, PageReader, Positions};
pub use piece::{Listed, Piece, PieceName, Place, TooNew};
pub use requests::{Patience, Requests, SILENCE_MAX, Try};
pub use rescue::{Announcements, Rescue, Rescued};
