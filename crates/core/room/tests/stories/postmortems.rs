//! The evidence of a divergence, and what a seat that reloads counts for.

use crate::table::{TRUE, Table, claim, seats, spec};
use ironfield_core_room::{Evidence, Order};
use ironfield_protocol::client::Action;
use ironfield_protocol::parts::Part;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{
    Agreement, Digest, MatchSpec, PassGeneration, Seat, SeatSet, TurnNumber, frame,
};

const WRONG: u64 = 666;
const STATE: &[u8] = &[1; 4000];
const BUGGY: &[u8] = &[2; 4000];

/// Everyone reports the next hash turn, and the `odd` seats differ. Returns the turn that holds the flag.
fn diverge(table: &mut Table, odd: &[u8]) -> TurnNumber {
    let turn = table.room.turns().next_multiple_of(10) + 20;
    table.run_through(turn);
    for seat in 0..table.room.spec().seats {
        table.report(seat, turn, if odd.contains(&seat) { WRONG } else { TRUE });
    }
    table.run(1);
    turn + 1
}

fn world_of(seat: u8) -> (u64, &'static [u8]) {
    if seat == 1 { (WRONG, BUGGY) } else { (TRUE, STATE) }
}

/// Seat 1 has diverged at turn 30, and everyone has vouched for turn 31.
fn diverged(seats: u8) -> Table {
    let mut table = Table::playing(spec(seats));
    let turn = diverge(&mut table, &[1]);
    for seat in 0..seats {
        let (hash, state) = world_of(seat);
        table.act(seat, Action::Vouch(claim(turn, hash, state)));
    }
    table.run(1);
    table
}

fn upload(table: &mut Table, (seat, turn): (u8, TurnNumber), state: &[u8]) {
    let bytes = &lz4_flex::block::compress(state);
    table.act(seat, Action::Upload { turn, packed_len: bytes.len() as u32, offset: 0, bytes });
}

/// The seats that have been asked upload their states. Returns how many did.
fn upload_all(table: &mut Table) -> usize {
    let asked = std::mem::take(&mut table.asked);
    asked.iter().for_each(|&it| upload(table, it, world_of(it.0).1));
    asked.len()
}

fn give_parts(table: &mut Table, seat: u8, side: u64, name: &str) {
    let mut bytes = Vec::new();
    frame::put_value(&mut bytes, &vec![Part { name: name.into(), hash: side.into() }]);
    table.sequencer.report_parts(table.now, Seat(seat), 30, side.into(), &bytes);
}

fn states(table: &Table) -> Vec<(u64, Digest)> {
    let mut states = Vec::from_iter(table.evidence.iter().filter_map(|(id, it)| match it {
        Evidence::State(stored, _) => Some((id.side.into(), stored.header.claim.digest)),
        Evidence::Parts(_) => None,
    }));
    states.sort();
    states
}

fn both_states() -> [(u64, Digest); 2] {
    [(TRUE, Digest::of(STATE)), (WRONG, Digest::of(BUGGY))]
}

fn parts(table: &Table) -> Vec<(&str, SeatSet)> {
    Vec::from_iter(table.evidence.iter().filter_map(|(_, it)| match it {
        Evidence::Parts(parts) => Some((&*parts.hashes[0].name, parts.seats)),
        Evidence::State(..) => None,
    }))
}

#[test]
fn one_seat_of_each_side_uploads_its_state_and_only_a_majoritys_is_ever_served() {
    for (seats, served) in [(2, None), (3, Some(31)), (160, Some(31))] {
        let mut table = diverged(seats);
        assert_eq!(upload_all(&mut table), 2);
        table.run(1);
        table.find_snapshot(TurnNumber::MAX);
        table.run(100);
        assert_eq!(states(&table), both_states());
        assert_eq!((&table.found[..], table.asked.len()), (&[served][..], 0));
        assert_eq!(table.room.turns(), 134, "no turn waited");
    }
}

#[test]
fn a_new_leader_collects_what_is_not_yet_in_the_archive() {
    let mut table = diverged(3);
    upload(&mut table, (1, 31), BUGGY);
    give_parts(&mut table, 1, WRONG, "odd");
    table.run(2);
    table.fail_over();
    (table.asked, table.asked_for_parts) = Default::default();
    table.seat_everyone();
    assert_eq!(table.asked_for_parts, [(0, 30), (2, 30)]);
    assert_eq!(upload_all(&mut table), 1);
    [0, 2].into_iter().for_each(|seat| give_parts(&mut table, seat, TRUE, "even"));
    table.run(1);
    assert_eq!(states(&table), both_states());
    assert_eq!(parts(&table), [("odd", seats(&[1])), ("even", seats(&[0, 2]))]);
}

#[test]
fn evidence_outlasts_a_lost_request_and_an_outage_of_the_archive() {
    let mut table = diverged(2);
    (table.asked, table.is_archive_down) = (Vec::new(), true);
    table.run(40);
    assert_eq!(upload_all(&mut table), 2);
    table.run(1000);
    table.is_archive_down = false;
    table.run(300);
    assert_eq!((states(&table), table.asked.len()), (both_states().to_vec(), 0));
}

#[test]
fn a_seat_that_cannot_upload_is_soon_left_alone() {
    let mut table = diverged(2);
    table.run(10_000);
    assert_eq!(table.asked.len(), 2 * 3);
    assert!(table.asked_for_parts.len() <= 2 * 10);
}

#[test]
fn a_liar_speaks_neither_for_its_side_nor_for_another() {
    let mut table = diverged(4);
    give_parts(&mut table, 0, WRONG, "framed");
    (0..3).for_each(|_| give_parts(&mut table, 0, TRUE, "made up"));
    give_parts(&mut table, 1, WRONG, "");
    table.run(5);
    [2, 3].into_iter().for_each(|seat| give_parts(&mut table, seat, TRUE, "units"));
    let liar = *table.asked.iter().find(|it| it.0 != 1).unwrap();
    upload(&mut table, liar, &[3; 4000]);
    upload_all(&mut table);
    table.run(100);
    assert_eq!(parts(&table), [("units", seats(&[2, 3]))]);
    assert_eq!(states(&table), both_states());
}

#[test]
fn a_state_is_taken_only_if_it_is_not_far_longer_than_the_others() {
    for (len, asked) in [(2 << 20, 2), (3 << 20, 1), (17 << 20, 1)] {
        let mut table = Table::playing(spec(2));
        let turn = diverge(&mut table, &[1]);
        table.act(1, Action::Vouch(claim(turn, WRONG, &vec![0; len])));
        table.run(5);
        table.act(0, Action::Vouch(claim(turn, TRUE, &vec![0; 1 << 20])));
        table.run(5);
        assert_eq!(table.asked, [(0, turn), (1, turn)][..asked], "{len} bytes");
    }
}

#[test]
fn a_liar_uses_up_one_postmortem_and_at_most_doubles_the_snapshots() {
    let mut table = Table::playing(spec(8));
    while table.room.turns() < 1700 {
        diverge(&mut table, &[7]);
    }
    assert!(table.flags().len() > 50);
    assert_eq!(table.when(|it| *it == Event::SnapshotDue), [31, 600, 601, 1200, 1201]);
    assert_eq!(table.room.status().postmortems.len(), 1);
    (0..7).for_each(|seat| _ = diverge(&mut table, &[seat]));
    let suspects = table.room.status().postmortems.into_iter().map(|it| it.sides[1].seats);
    assert_eq!(Vec::from_iter(suspects), [7, 0, 1, 2].map(|it| seats(&[it])));
}

#[test]
fn only_the_largest_sides_are_kept_and_a_late_one_joins_if_there_is_room() {
    let sizes = |table: &Table| {
        Vec::from_iter(table.room.status().postmortems[0].sides.iter().map(|it| it.seats.len()))
    };
    let mut table = Table::playing(spec(160));
    (0..160).for_each(|seat| table.report(seat, 0, u64::from(seat).min(100)));
    table.run(1);
    assert_eq!(sizes(&table), [60, 1, 1, 1]);

    let mut table = Table::playing(spec(5));
    (0..4).for_each(|seat| table.report(seat, 0, world_of(seat).0));
    table.run(20);
    table.report(4, 0, 5);
    table.run(1);
    assert_eq!(sizes(&table), [3, 1, 1]);
}

#[test]
fn a_match_without_snapshots_gives_parts_alone() {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 0, ..spec(2) });
    diverge(&mut table, &[1]);
    assert_eq!(table.asked_for_parts, [(0, 30), (1, 30)]);
    assert_eq!(table.when(|it| *it == Event::SnapshotDue), [0u32; 0]);
}

#[test]
fn a_majority_gets_no_agreed_result_from_a_seat_that_has_reloaded_its_world() {
    for (odd, agreement) in [(&[][..], Agreement::Agreed), (&[1], Agreement::Disagreed)] {
        let mut table = Table::playing(spec(3));
        diverge(&mut table, odd);
        table.fail_over();
        table.seat_everyone();
        (0..3).for_each(|seat| table.finish_with(seat, b"the majority wins"));
        table.run(50);
        assert_eq!(table.room.result().agreement, Some(agreement));
    }
}

#[test]
fn nor_can_it_pass_that_world_on_to_the_seat_in_a_fork() {
    let mut table = diverged(3);
    table.run_through(600);
    (0..3).for_each(|seat| table.act(seat, Action::Vouch(claim(600, TRUE, STATE))));
    table.run(100);
    table.asked.clear();
    assert!(table.sequencer.archive_snapshot(table.now, &table.room, 601).is_pending());
    table.run(1);
    let asked = table.asked[0];
    upload(&mut table, asked, STATE);
    table.run(2);
    assert_eq!(table.room.archived_snapshots()[0].dissenters, seats(&[1]));
}

#[test]
fn a_sides_state_comes_only_from_the_game_that_gave_its_hash() {
    for (is_reissued, fails_over) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut table = Table::playing(spec(2));
        let turn = diverge(&mut table, &[1]);
        let (seat, generation) = (Seat(1), PassGeneration(1));
        if is_reissued {
            table.order(Order::Reissue { seat, generation, player: None, token: 1 }).unwrap();
        } else {
            let login = table.sequencer.attach(table.now, seat);
            table.sequencer.log_in(seat, login);
        }
        table.run(1);
        if fails_over {
            table.fail_over();
        }
        table.seat_everyone();
        (0..2).for_each(|seat| table.act(seat, Action::Vouch(claim(turn, TRUE, STATE))));
        table.run(40);
        table.asked.clone().into_iter().for_each(|it| upload(&mut table, it, STATE));
        table.run(40);
        assert_eq!(states(&table), both_states()[..1]);
    }
}

#[test]
fn a_tie_that_later_reports_have_broken_costs_the_honest_seat_no_postmortem() {
    let mut table = Table::playing(spec(3));
    [(0, TRUE), (2, WRONG)].into_iter().for_each(|(seat, hash)| table.report(seat, 0, hash));
    table.run(20);
    table.report(1, 0, TRUE);
    for (odd, count) in [(2, 1), (0, 2), (0, 2)] {
        diverge(&mut table, &[odd]);
        assert_eq!(table.room.status().postmortems.len(), count);
    }
}
