//! Late and stray messages, which must neither take a replica from host 1 nor give it one.

use crate::cell::register::Register;
use crate::group::state::Compacted;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::interface::Config;
use crate::raft::consensus::rig::{GROUP, at, log};
use crate::raft::log::Log;
use crate::raft::members::Members;
use crate::raft::position::Position;
use crate::recovery::Recovery;
use crate::recovery::damage::{Damage, Extent};
use crate::storage::restored::Restored;
use crate::wire::{GroupMessage, PeerMessage, Sender};
use ironfield_protocol::{CellId, FoundingId, NodeId, Time};

fn blank_host() -> Host {
    Host::new(Config::new(NodeId(1), CellId(0), 7), Restored::default(), Time::ZERO)
}

fn of_cell(byte: u8) -> Register {
    Register { founding: Some(FoundingId([byte; _])), ..Register::default() }
}

fn hear(host: &mut Host, message: GroupMessage) {
    let sender = Sender {
        founding: None,
        incarnation: host.cx.wal.notes.incarnation(),
        ..Sender::default()
    };
    host.on_peer(NodeId(2), &host.format().tagged(&(sender, PeerMessage::Group(GROUP, message))));
}

/// Has host 2 invite the host to a new group, and returns whether it then holds that group.
fn joins(host: &mut Host) -> bool {
    let incarnation = host.cx.wal.notes.incarnation();
    let founders = Members::founders([2, 1, 3].map(|id| (NodeId(id), incarnation)));
    hear(host, GroupMessage::Invite(founders));
    host.replicas.get(GROUP).is_some()
}

fn is_dropped(log: Log, damage: Option<Damage>, dismissed_at: Position) -> bool {
    let mut host = blank_host();
    let recovery = Recovery::new(GROUP, Some(log), damage, &mut host.cx);
    host.replicas.insert(GROUP, Replica::Recovering(recovery));
    host.on_dismissed(GROUP, dismissed_at);
    host.replicas.get(GROUP).is_none()
}

#[test]
fn a_damaged_segment_that_the_group_is_done_with_is_deleted() {
    let mut host = blank_host();
    host.on_register(of_cell(1));
    assert!(joins(&mut host));
    host.replicas.each_active(|group| group.state.enter_term(1));
    for (term, is_kept) in [(0, false), (1, true)] {
        let id = crate::SegmentId { group: GROUP, number: crate::SegmentNumber { term, count: 0 } };
        host.cx.segments.on_stored(id);
        host.on_segment_damaged(id);
        assert_eq!(host.cx.segments.groups().contains(&GROUP), is_kept);
    }
}

/// Deleting it would void the write, and the compaction would wait for that for ever.
#[test]
fn a_damaged_segment_is_not_deleted_while_a_compaction_is_writing() {
    let (mut host, id) =
        (blank_host(), crate::SegmentId { group: GROUP, number: Default::default() });
    host.on_register(of_cell(1));
    assert!(joins(&mut host));
    let (format, cx) = (host.format(), &mut host.cx);
    host.replicas.each_active(|group| {
        group.state.enter_term(1);
        let (consensus, state) = (&group.consensus, &group.state);
        let compacted = Compacted { number: id.number, blocks: Vec::new().into() };
        group.compaction.begin(Position::FOUNDING, compacted, consensus, state, format, cx);
    });
    host.cx.segments.on_stored(id);
    host.on_segment_damaged(id);
    assert!(host.cx.segments.groups().contains(&GROUP));
}

#[test]
fn a_dismissal_counts_only_if_it_is_later_than_the_invitation() {
    let in_term = |term| log(Position::FOUNDING, &[term]);
    assert!(is_dropped(in_term(2), None, at(2, 5)));
    assert!(!is_dropped(in_term(2), None, Position::FOUNDING));
}

#[test]
fn a_damaged_replica_stays_if_its_lost_entries_may_have_invited_it_again() {
    for (last, is_out) in [(at(2, 5), true), (at(2, 6), false)] {
        let extent = Extent { term: 2, last, ..Extent::default() };
        let damage = Damage { extent, ..Damage::default() };
        assert_eq!(is_dropped(log(Position::FOUNDING, &[2]), Some(damage), at(2, 5)), is_out);
    }
}

#[test]
fn an_invitation_is_used_only_by_a_host_that_knows_its_cell_and_only_once() {
    let mut host = blank_host();
    assert!(!joins(&mut host));
    host.on_register(of_cell(1));
    assert!(joins(&mut host));
    host.bury(GROUP, at(2, 5));
    assert!(!joins(&mut host));
}

/// A blank founder's proposal names no cell in its frame, so only the register shows whose it is.
#[test]
fn nothing_is_taken_from_the_register_of_another_cell() {
    let (mut host, mut foreign) = (blank_host(), of_cell(2));
    host.on_register(of_cell(1));
    let own = host.cx.cell.register.clone();
    foreign.incarnations.merge([(NodeId(1), host.cx.wal.notes.incarnation().successor(0))]);
    host.on_register(foreign);
    assert_eq!(host.cx.cell.register, own);
}

#[test]
fn nothing_is_taken_from_a_superseded_senders_register_of_another_cell() {
    let (mut host, mut own, mut foreign) = (blank_host(), of_cell(1), of_cell(2));
    let incarnation = host.cx.wal.notes.incarnation();
    own.incarnations.merge([(NodeId(2), incarnation.successor(0))]);
    host.on_register(own);
    let own = host.cx.cell.register.clone();
    foreign.incarnations.merge([(NodeId(1), incarnation.successor(0))]);
    let sender = Sender { founding: None, incarnation, ..Sender::default() };
    host.on_peer(
        NodeId(2),
        &host.format().tagged(&(sender, PeerMessage::Register(Box::new(foreign)))),
    );
    assert_eq!(host.cx.cell.register, own);
}
