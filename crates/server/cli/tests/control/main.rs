//! The control plane, through the real binary: the API, the archive, the registry and the tools.
//! Every answer that any of these tests gets is checked against `docs/openapi.json`.

mod addresses;
mod admission;
mod advice;
mod archive;
mod archive_faults;
mod archive_place;
mod cells;
mod feed_gaps;
mod fixture;
mod floods;
mod forged_records;
mod forgeries;
mod health;
mod identity;
mod lab;
mod large_replays;
mod last_copies;
mod late_commands;
mod matchmaker;
mod openapi;
mod operator;
mod other_folders;
mod passes;
mod player;
mod removal;
mod retirement;
mod scopes;
mod season;
mod settings;
mod shares;
mod sick_disks;
mod stolen_keys;
mod upgrades;
mod wiped_hosts;
mod write_once;
