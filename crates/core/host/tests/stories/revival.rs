//! A group goes on from a log that is older than the archive.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Refusal, Reply};
use ironfield_protocol::api::Phase;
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

#[test]
fn an_accepted_loss_revives_no_archived_match_by_an_old_log_a_new_leader_or_a_late_create() {
    cov_mark::check!(archived_match_was_not_revived);
    let mut cell = Cell::new(4);
    let (archived, [a, b, laggard]) = cell.play();
    let spare = (1..=4).map(NodeId).find(|host| ![a, b, laggard].contains(host)).unwrap();
    let [live, forgotten, never_made] = [(); 3].map(|()| allocate(&mut cell));
    cell.call(a, create(live)).unwrap();
    cell.run_ms(500);
    let recent_turn = cell.turns.len() - 2;
    cell.cut_off.insert(laggard);
    cell.call(a, create(forgotten)).unwrap();
    [archived, forgotten].into_iter().for_each(|id| drop(cell.call(a, Call::End(id)).unwrap()));
    cell.run_ms(2000);
    assert_eq!(cell.archived, [archived, forgotten].into());

    let (left, turns) = ([laggard, spare], cell.turns.len());
    [a, b].into_iter().for_each(|host| cell.stop(host));
    cell.cut_off.clear();
    cell.archive_is_down = true;
    cell.run_ms(2000);
    [a, b].into_iter().for_each(|host| drop(cell.call(laggard, Call::AcceptLoss(host)).unwrap()));
    for _before_and_after_a_restart in 0..2 {
        cell.run_ms(8000);
        let mut views = left.into_iter().flat_map(|host| cell.overview(host).groups);
        assert!(views.any(|view| view.id == live.group() && view.waits_for_archive));
        assert_eq!(answers(&mut cell, left, Call::Inspect(archived)), []);
        for host in left {
            for view in cell.overview(host).groups {
                let era = view.term / ironfield_core_host::inspect::TERMS_PER_ERA;
                cell.ask_for_relay_in_era(host, archived, recent_turn, era);
            }
        }
        cell.run_ms(10);
        left.into_iter().for_each(|host| cell.start(host));
    }

    cell.archive_is_down = false;
    cell.run_ms(8000);
    assert_eq!(answers(&mut cell, left, Call::Inspect(archived)), [Err(Refusal::Archived)]);
    let [Ok(Reply::Status(status))] = &answers(&mut cell, left, Call::Inspect(live))[..] else {
        panic!("the match that was not archived is gone");
    };
    assert_eq!(status.room.phase, Phase::Playing);
    assert_eq!((cell.turns.len(), cell.relayed.len()), (turns, 0));

    for id in [forgotten, never_made] {
        assert_eq!(answers(&mut cell, left, create(id)), [Err(Refusal::Unavailable)]);
    }
    cell.run_ms(100);
    assert_eq!(answers(&mut cell, left, create(forgotten)), [Err(Refusal::Archived)]);
    assert!(matches!(answers(&mut cell, left, create(never_made))[..], [Ok(_)]));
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

/// With an archive in folders, the death that interrupts a create also keeps the archive from answering.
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
