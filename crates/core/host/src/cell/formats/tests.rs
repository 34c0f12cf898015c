use super::*;
use crate::context::Context;
use crate::group::Group;
use crate::group::command::Command;
use crate::group::state::State;
use crate::host::state::Host;
use crate::interface::{Config, Effect, Member};
use crate::raft::consensus::rig::members;
use crate::raft::log::{Body, Checkpoint, Entry, HardState, Image, Log};
use crate::raft::position::Position;
use crate::wire::PeerFrame;
use ironfield_protocol::format::FormatError;
use ironfield_protocol::{CellId, GroupId, frame};

const GROUP: GroupId = GroupId([7; 6]);
const OLD: Format = Format::NEWEST;
const NEW: Format = Format::REHEARSAL;

#[test]
fn layouts_are_as_recorded() {
    ironfield_layout_test::check("replica", |layouts| {
        layouts
            .add::<crate::storage::wal::Record>("log record")
            .add::<State>("checkpoint")
            .add::<Command>("command")
            .add::<PeerFrame>("peer message");
        if layouts.format() >= Format(3) {
            layouts.add::<crate::storage::witness::AgeRecord>("age record");
        }
    });
}

fn config() -> Config {
    Config::new(NodeId(1), CellId(0), 0)
}

fn context() -> Context {
    Context::new(config(), Default::default(), Time::ZERO)
}

/// A log with this checkpoint, and these commands committed after it.
fn log(state: Vec<u8>, commands: &[Vec<u8>]) -> Log {
    let members = members();
    let (at, state) = (Position::FOUNDING, state.into());
    let checkpoint = Checkpoint {
        tablets: Vec::new(),
        at,
        members,
        lineage: Default::default(),
        key_group: false,
        segments: Default::default(),
        state,
    };
    let entry = |(command, index): (&Vec<u8>, u64)| Entry {
        at: Position { term: 1, index },
        body: Body::Command(command.clone().into()),
    };
    let entries: Vec<_> = commands.iter().zip(2..).map(entry).collect();
    let hard_state = HardState { term: 1, vote: 0, commit: 1 + entries.len() as u64 };
    Log::from_image(Image { hard_state, checkpoint, entries }).unwrap()
}

fn start_on(batch: &[u8]) -> Host {
    let mut restored = Restored::default();
    restored.batch(batch);
    Host::new(config(), restored, Time::ZERO)
}

#[test]
fn a_committed_entry_that_cannot_be_read_stops_the_host() {
    let compact =
        Format::FIRST.tagged(&Command::Compact { elapsed_s: 1, unix_s: 0, tablet_rows_min: None });
    for (command, why) in [
        (vec![OLD.0, 99], FormatError::Mismatch(OLD)),
        (OLD.tagged(&Command::Records(&[0, 5, 0], 0)), FormatError::Mismatch(OLD)),
        (NEW.tagged(&Command::Barrier), FormatError::TooNew { found: NEW, newest: OLD }),
    ] {
        let (mut cx, state) = (context(), Format::FIRST.tagged(&State::default()));
        let log = log(state, &[Format::FIRST.tagged(&Command::Barrier), command, compact.clone()]);
        let mut group = Group::resume(GROUP, log, &mut cx).unwrap();
        Group::tick(&mut [&mut group], None, &mut cx);
        assert_eq!(cx.out.halted(), Some(&why.in_reading(format!("entry 3 of group {GROUP}"))));
        assert!(cx.out.pop().is_none());
    }
}

#[test]
fn a_checkpoint_that_cannot_be_read_stops_the_host_before_it_writes_or_deletes_anything() {
    let (mut cx, mut state) = (context(), Format::FIRST.tagged(&State::default()));
    state.push(0);
    cx.wal.base(Time::ZERO, GROUP, &log(state, &[]));
    cx.wal.flush(Time::ZERO, &mut cx.out);
    let Some(Effect::Log { bytes, .. }) = cx.out.pop() else { panic!("nothing was logged") };

    let mut host = start_on(&bytes);
    let what = format!("the checkpoint of group {GROUP}");
    assert_eq!(host.halted(), Some(&FormatError::Mismatch(Format::FIRST).in_reading(what)));
    host.tick(Time::ZERO + Duration::from_secs(3600));
    assert!(host.poll().is_none());
}

#[test]
fn an_intact_record_that_cannot_be_read_is_not_taken_for_damage() {
    let mut batch = Vec::new();
    frame::put_bytes(&mut batch, &[OLD.0, 99]);
    let unreadable = FormatError::Mismatch(OLD).in_reading("the write-ahead log");
    assert_eq!(start_on(&batch).halted(), Some(&unreadable));
}

/// Has a new host hear `support` from these others for ten seconds, with a disk that `syncs` or
/// not.
fn after_hearing(others: &[u32], support: Support, syncs: bool) -> Formats {
    let (mut formats, mut cx) = (Formats::new(NEW), context());
    let member =
        |&id: &u32| Member { id: NodeId(id), machine: id.to_string(), zone: String::new() };
    cx.cell.set_roster(Time::ZERO, others.iter().chain(&[1]).map(member).collect());
    for now in (0..100).map(|step| Time::ZERO + Duration::from_millis(100) * step) {
        others.iter().for_each(|&host| formats.on_support(now, NodeId(host), support));
        formats.review(now, &cx.cell, &mut cx.wal, &mut Default::default());
        cx.wal.flush(now, &mut cx.out);
        while let Some(effect) = cx.out.pop() {
            if let (Effect::Log { batch, .. }, true) = (effect, syncs) {
                cx.wal.on_logged(now, batch, &mut Vec::new());
            }
        }
    }
    formats
}

#[test]
fn a_format_is_used_only_once_a_whole_cell_has_it_on_disk() {
    let (upgraded, adopted) =
        (Support { speaks: NEW, adopted: OLD }, Support { speaks: NEW, adopted: NEW });
    assert_eq!(after_hearing(&[2, 3], adopted, true).in_use, NEW);
    for held_back in [
        after_hearing(&[2, 3], upgraded, true),
        after_hearing(&[2, 3], adopted, false),
        after_hearing(&[], adopted, true),
    ] {
        assert!(held_back.in_use < NEW);
    }
}
