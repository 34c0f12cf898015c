//! A group goes on from a log that is older than the archive.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

fn create(id: MatchId) -> Call {
    create_call(id, MatchSpec { start_timeout_s: 0, ..MatchSpec::default() })
}

fn allocate(cell: &mut Cell) -> MatchId {
    let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
    id
}

/// Makes the call on each host, and returns the answers of those that lead.
fn answers(cell: &mut Cell, hosts: [NodeId; 2], call: Call) -> Vec<Result<Reply, Refusal>> {
    let answers = hosts.map(|host| cell.call(host, call.clone())).into_iter();
    answers.filter(|answer| !matches!(answer, Err(Refusal::NotLeader { .. }))).collect()
}

/// A key ages only while the key group runs, so it can outlast the record of its released match.
#[test]
fn a_create_that_is_retried_after_its_group_has_forgotten_the_match_does_not_make_it_again() {
    let mut cell = Cell::configured(3, |config| {
        (config.compact_every, config.disband_after) = (crate::ms(60_000), crate::ms(86_400_000));
    });
    let (id, [leader, ..]) = cell.play();
    let never_made = allocate(&mut cell);
    cell.call(leader, Call::End(id)).unwrap();
    cell.idle_s(7500);
    assert_eq!(cell.archived, [id].into());
    let mut retry = |id| {
        _ = cell.call(leader, create(id));
        cell.run_ms(100);
        cell.call(leader, create(id))
    };
    assert_eq!(retry(id), Err(Refusal::Archived));
    assert!(retry(never_made).is_ok());
}

#[test]
fn a_create_that_a_death_interrupts_needs_no_archive_however_old_its_group_is() {
    let mut cell = Cell::configured(3, |config| {
        (config.compact_every, config.disband_after) = (crate::ms(60_000), crate::ms(86_400_000));
    });
    let (first, [leader, a, b]) = cell.play();
    cell.call(leader, Call::End(first)).unwrap();
    cell.idle_s(10_700);
    let Ok(Reply::Id(id)) = cell.call(leader, Call::Allocate) else { panic!("no id") };
    assert_eq!(id.group(), first.group());
    cell.idle_s(3500);
    cell.stop(leader);
    cell.archive_is_down = true;
    cell.run_ms(2000);
    assert!(matches!(answers(&mut cell, [a, b], create(id))[..], [Ok(_)]));
}
