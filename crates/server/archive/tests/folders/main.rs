//! The archives of a cell's hosts, each in a folder of its own.

mod attachments;
mod backups;
mod bookmarks;
mod cell;
mod cut_offs;
mod damage;
mod expiry;
mod full_disks;
#[path = "../../../storage/tests/platter/mod.rs"]
mod platter;
mod returns;
mod syncs;
mod write_once;
