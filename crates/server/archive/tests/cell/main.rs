//! Three hosts' archives that share a real `ironfield store`, and call each other directly.

mod attachments;
mod cut_offs;
mod expiry;
mod feed;
mod marks;
mod restores;
mod rig;
mod slow_store;
mod write_once;
