use crate::table::{TRUE, Table, claim, seats, spec};
use ironfield_core_room::{Order, Room, Sequencer, UploadPolicy, check_snapshot};
use ironfield_protocol::client::{Action, SnapshotHeader};
use ironfield_protocol::limits::CHUNK_BYTES_MAX;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{
    Link, MatchSpec, PackedDigest, PassGeneration, Seat, StateHash, TurnNumber,
};

const STATE: &[u8] = &[1; 40_000];
const FORGED: &[u8] = &[2; 40_000];
const NEWEST: TurnNumber = TurnNumber::MAX;

/// A match whose first vote has just opened, on turn 600.
fn voting(seats: u8) -> Table {
    let mut table = Table::playing(spec(seats));
    table.run_through(600);
    table
}

fn vouch(table: &mut Table, seats: &[u8], hash: u64, state: &[u8]) {
    let turn = (table.room.turns() - 1) / 600 * 600;
    seats.iter().for_each(|&seat| table.act(seat, Action::Vouch(claim(turn, hash, state))));
}

/// A snapshot of turn 600 has won, and someone has asked for it.
fn uploading(seats: u8) -> Table {
    let mut table = voting(seats);
    vouch(&mut table, &Vec::from_iter(0..seats), TRUE, STATE);
    table.run(1);
    table.find_snapshot(NEWEST);
    table
}

/// The seat that was asked last sends `state`.
fn upload(table: &mut Table, state: &[u8]) -> u8 {
    let (seat, turn) = *table.asked.last().unwrap();
    let packed = lz4_flex::block::compress(state);
    for (bytes, offset) in packed.chunks(100).zip((0..).step_by(100)) {
        table.act(seat, Action::Upload { turn, packed_len: packed.len() as u32, offset, bytes });
    }
    seat
}

fn winners(table: &Table) -> Vec<TurnNumber> {
    table.room.status().snapshots
}

#[test]
fn a_snapshot_is_uploaded_once_and_only_when_wanted() {
    let mut table = voting(2);
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(50);
    assert_eq!(table.asked, []);
    (0..2).for_each(|_| table.find_snapshot(NEWEST));
    upload(&mut table, STATE);
    table.find_snapshot(601);
    table.find_snapshot(600);
    assert_eq!(table.found, [Some(600), Some(600), Some(600), None]);
    assert_eq!(table.asked.len(), 1);
}

#[test]
fn a_periodic_upload_needs_no_asker() {
    let mut table = Table::around(Room::new(spec(2), false), UploadPolicy::Periodic);
    table.seat_everyone();
    table.run_through(600);
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(1);
    upload(&mut table, STATE);
    table.run(50);
    table.find_snapshot(NEWEST);
    assert_eq!((table.asked.len(), &table.found[..]), (1, &[Some(600)][..]));
}

/// It would only evict another room's, which would then do the same.
#[test]
fn a_periodic_upload_that_is_evicted_is_repeated_only_for_an_asker() {
    let mut table = Table::around(Room::new(spec(2), false), UploadPolicy::Periodic);
    table.seat_everyone();
    table.run_through(600);
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(1);
    upload(&mut table, STATE);
    table.sequencer.snapshot_evicted(PackedDigest::of(&lz4_flex::block::compress(STATE)));
    table.run(50);
    assert_eq!(table.asked.len(), 1);
    table.find_snapshot(NEWEST);
    upload(&mut table, STATE);
    assert_eq!(table.found, [Some(600)]);
}

#[test]
fn two_quick_colluders_do_not_beat_two_slower_honest_seats() {
    let mut table = voting(4);
    vouch(&mut table, &[0, 1], 666, FORGED);
    table.run(29);
    table.fail_over();
    table.run(20);
    assert_eq!(winners(&table), [0u32; 0]);
    table.seat_everyone();
    vouch(&mut table, &[2], TRUE, STATE);
    table.report(3, 600, TRUE);
    table.run(50);
    assert_eq!(winners(&table), [0u32; 0]);
}

#[test]
fn seats_in_play_that_have_not_spoken_count_against_a_claim() {
    for (seats, served) in [(8, vec![]), (4, vec![]), (3, vec![600])] {
        let mut table = voting(seats);
        vouch(&mut table, &[0, 1], 666, FORGED);
        table.run(100);
        assert_eq!(winners(&table), served, "two seats of {seats}");
    }
}

#[test]
fn a_joiner_gets_the_last_win_while_half_the_seats_are_silent_and_a_late_vouch_still_counts() {
    let mut table = uploading(4);
    upload(&mut table, STATE);
    for turn in (1200..=6000).step_by(600) {
        table.run_through(turn);
        vouch(&mut table, &[0, 1], TRUE, STATE);
    }
    table.run(100);
    table.find_snapshot(NEWEST);
    assert_eq!(table.found, [Some(600), Some(600)]);
    vouch(&mut table, &[2], TRUE, STATE);
    table.run(1);
    assert_eq!(winners(&table).last(), Some(&6000));
}

/// Two forgers have a majority of the seats in play, since one honest seat has been dropped. They
/// have lied for a while, so one flag already covers the snapshot's turn.
fn forgery_served() -> Table {
    let mut table = Table::playing(spec(4));
    table.vanish(3);
    for turn in (500..600).step_by(10) {
        table.run_through(turn);
        [666, 666, TRUE, TRUE]
            .into_iter()
            .zip(0..)
            .for_each(|(h, seat)| table.report(seat, turn, h));
    }
    table.run_through(600);
    vouch(&mut table, &[0, 1], 666, FORGED);
    vouch(&mut table, &[2], TRUE, STATE);
    table.run(40);
    table.find_snapshot(NEWEST);
    upload(&mut table, FORGED);
    assert_eq!((&table.found[..], table.flagged()), (&[Some(600)][..], vec![500]));
    table
}

#[test]
fn a_snapshot_that_is_outvoted_is_withdrawn_even_within_a_run_of_disagreement() {
    let mut table = forgery_served();
    table.join(3);
    table.report(3, 590, TRUE);
    table.run(20);
    vouch(&mut table, &[3], TRUE, STATE);
    table.run(20);
    table.fail_over();
    table.run(20);
    assert!(table.sequencer.withdrawn_snapshots().map(|it| it.turn).eq([600]));
}

#[test]
fn the_next_leader_tells_of_a_snapshot_that_has_lost_a_backer() {
    let mut table = forgery_served();
    table.order(Order::Remove(Seat(0), PassGeneration(0))).unwrap();
    table.fail_over();
    table.run(2);
    assert_eq!(table.flagged(), [500]);
    assert!(
        table.sequencer.withdrawn_snapshots().eq([Withdrawal { turn: 600, backers: seats(&[1]) }])
    );
}

/// Two forgers of three have won ten votes, of which the room has forgotten the first.
fn long_forged() -> Table {
    let mut table = Table::playing(spec(3));
    for turn in (600..=6000).step_by(600) {
        table.run_through(turn);
        vouch(&mut table, &[0, 1], 666, FORGED);
        vouch(&mut table, &[2], TRUE, STATE);
    }
    table.run(5);
    assert!(!winners(&table).contains(&600));
    table
}

#[test]
fn a_snapshot_whose_vote_is_forgotten_is_still_withdrawn() {
    let mut table = long_forged();
    table.report(0, 1200, TRUE);
    table.run(1);
    assert_eq!(table.withdrawn, [1200]);
    table.order(Order::Remove(Seat(1), PassGeneration(0))).unwrap();
    table.run(1);
    table.withdrawn.sort();
    table.withdrawn.dedup();
    assert!(table.withdrawn.iter().copied().eq((600..=6000).step_by(600)));
}

#[test]
fn seats_that_return_and_report_the_same_hash_withdraw_nothing() {
    let mut table = Table::playing(spec(4));
    (2..4).for_each(|seat| table.vanish(seat));
    table.run_through(600);
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(50);
    for seat in 2..4 {
        table.join(seat);
        table.report(seat, 600, TRUE);
    }
    table.run(5);
    assert_eq!(winners(&table), [600]);
}

#[test]
fn the_true_hash_does_not_carry_a_forged_digest() {
    let mut table = voting(5);
    vouch(&mut table, &[0, 1], TRUE, FORGED);
    vouch(&mut table, &[2, 3, 4], TRUE, STATE);
    table.run(1);
    table.find_snapshot(NEWEST);
    assert!(upload(&mut table, STATE) >= 2);
    assert_eq!(table.found, [Some(600)]);
}

#[test]
fn a_seat_that_reports_its_hash_but_does_not_vouch_counts_against_every_claim() {
    let mut table = voting(8);
    (2..8).for_each(|seat| table.report(seat, 600, TRUE));
    vouch(&mut table, &[0, 1], TRUE, FORGED);
    table.run(50);
    assert_eq!(winners(&table), [0u32; 0]);
}

fn reissue(seat: u8, player: &str) -> Order {
    Order::Reissue {
        seat: Seat(seat),
        generation: PassGeneration(1),
        player: Some(player.into()),
        token: 1,
    }
}

#[test]
fn a_revoked_pass_backs_no_snapshot() {
    for order in [Order::Remove(Seat(0), PassGeneration(0)), reissue(0, "substitute")] {
        let mut table = voting(3);
        vouch(&mut table, &[0, 1], 666, FORGED);
        vouch(&mut table, &[2], TRUE, STATE);
        table.run(1);
        assert_eq!(winners(&table), [600]);
        table.order(order).unwrap();
        table.fail_over();
        assert_eq!(winners(&table), [0u32; 0]);
    }
}

#[test]
fn a_seat_that_is_revoked_after_a_withdrawal_no_longer_counts_as_its_backer() {
    let mut table = voting(2);
    vouch(&mut table, &[0, 1], TRUE, b"forged");
    table.run(1);
    for (seat, player) in [(1, "max"), (0, "ann")] {
        table.order(reissue(seat, player)).unwrap();
        table.run(1);
    }
    assert_eq!(table.withdrawn, [600, 600], "open feeds are told again");
    table.fail_over();
    let told = Vec::from_iter(table.sequencer.withdrawn_snapshots());
    assert_eq!(told, [Withdrawal { turn: 600, backers: seats(&[]) }]);
}

#[test]
fn revoking_an_honest_players_pass_does_not_let_a_forgery_win() {
    let mut table = voting(4);
    vouch(&mut table, &[0, 1], 666, FORGED);
    vouch(&mut table, &[2, 3], TRUE, STATE);
    table.order(reissue(3, "substitute")).unwrap();
    table.run(50);
    assert_eq!(winners(&table), [0u32; 0]);
}

#[test]
fn a_player_who_is_given_a_second_seat_still_counts_once() {
    let mut table = Table::registered(spec(2), Policy::default());
    table.seat_everyone();
    table.run_through(600);
    vouch(&mut table, &[0], 666, FORGED);
    table.order(reissue(1, "player 0")).unwrap();
    table.join(1);
    for turn in [600, 1200] {
        table.run_through(turn);
        vouch(&mut table, &[0, 1], 666, FORGED);
        table.run(50);
        assert_eq!(winners(&table), [0u32; 0]);
    }
    table.order(reissue(0, "substitute")).unwrap();
    table.join(0);
    table.run_through(1800);
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(1);
    assert_eq!(winners(&table), [1800]);
}

#[test]
fn a_silent_seat_gets_three_seconds_and_thirty_turns() {
    for (turn_hz, ample) in [(1, 30), (60, 180)] {
        let mut table = Table::playing(MatchSpec { turn_hz, ..spec(3) });
        table.run_through(600);
        vouch(&mut table, &[0, 1], TRUE, STATE);
        table.run(ample);
        assert_eq!(winners(&table), [0u32; 0]);
        table.run(1);
        assert_eq!(winners(&table), [600]);
    }
}

#[test]
fn one_seat_counts_once_however_often_it_votes_or_reconnects() {
    let mut table = voting(2);
    for _ in 0..40 {
        table.join(0);
        vouch(&mut table, &[0], TRUE, STATE);
        table.run(1);
    }
    assert_eq!(winners(&table), [0u32; 0]);
}

#[test]
fn a_seat_that_says_two_things_backs_neither_even_after_the_count() {
    let mut table = uploading(2);
    upload(&mut table, STATE);
    table.run(10);
    assert_eq!(table.withdrawn, [0u32; 0]);
    table.report(1, 600, 666);
    table.run(1);
    assert_eq!(table.withdrawn, [600]);
    table.find_snapshot(NEWEST);
    assert_eq!(table.found, [Some(600), None]);
}

#[test]
fn a_backer_cannot_have_a_snapshot_withdrawn_without_being_flagged() {
    let mut table = uploading(2);
    vouch(&mut table, &[1], TRUE, FORGED);
    table.run(1);
    assert_eq!(winners(&table), [600]);
    vouch(&mut table, &[1], 666, FORGED);
    table.run(1);
    assert_eq!((table.flagged(), &table.withdrawn), (vec![600], &vec![600]));
}

/// A leader that has lost its majority saves nothing, but may answer edges for seconds.
#[test]
fn a_dispute_withholds_a_snapshot_before_it_is_saved() {
    let mut table = uploading(2);
    upload(&mut table, STATE);
    table.report(1, 600, 666);
    table.sequencer.close(table.now, 0, &mut Vec::new());
    table.find_snapshot(NEWEST);
    assert_eq!((table.withdrawn, table.found), (vec![600], vec![Some(600), None]));
}

#[test]
fn wrong_bytes_get_nowhere_and_their_sender_is_not_asked_again() {
    let mut table = uploading(2);
    let liar = upload(&mut table, FORGED);
    assert_eq!(table.found, []);
    assert_ne!(upload(&mut table, STATE), liar);
    table.sequencer.snapshot_evicted(PackedDigest::of(&lz4_flex::block::compress(STATE)));
    table.find_snapshot(NEWEST);
    assert_ne!(upload(&mut table, STATE), liar);
    assert_eq!(table.found, [Some(600), Some(600)]);
}

#[test]
fn an_upload_that_drips_is_given_up_and_the_asker_gets_another_seats() {
    let mut table = uploading(2);
    let (dripper, turn) = table.asked[0];
    for offset in 0..16 {
        table.act(dripper, Action::Upload { turn, packed_len: 500, offset, bytes: &[0] });
        table.run(1);
        assert_eq!(table.found, []);
    }
    assert_ne!(upload(&mut table, STATE), dripper);
    assert_eq!(table.found, [Some(600)]);
}

#[test]
fn an_oversized_upload_a_refusal_and_a_lost_connection_each_pass_the_request_on() {
    let mut table = uploading(4);
    let bytes = &[0; CHUNK_BYTES_MAX];
    table
        .act(table.asked[0].0, Action::Upload { turn: 600, packed_len: 1 << 30, offset: 0, bytes });
    table.act(table.asked[1].0, Action::CannotUpload { turn: 600 });
    table.vanish(table.asked[2].0);
    table.run(1);
    upload(&mut table, STATE);
    table.asked.sort();
    assert_eq!(table.asked, [0, 1, 2, 3].map(|seat| (seat, 600)));
    assert_eq!(table.found, [Some(600)]);
}

#[test]
fn a_state_over_the_match_limit_is_never_asked_for() {
    let mut table = Table::playing(MatchSpec { snapshot_bytes_max: 1000, ..spec(2) });
    table.run_through(600);
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(1);
    table.find_snapshot(NEWEST);
    assert_eq!((table.asked, table.found), (vec![], vec![None]));
}

#[test]
fn a_verdict_outlives_its_leader_and_the_bytes_are_asked_for_again() {
    let mut table = uploading(2);
    upload(&mut table, STATE);
    table.fail_over();
    table.find_snapshot(NEWEST);
    table.run(3);
    table.seat_everyone();
    upload(&mut table, STATE);
    assert_eq!(table.found, [Some(600), Some(600)]);
}

#[test]
fn snapshot_votes_cover_the_spectator_delay_and_the_last_win_outlasts_spoiled_votes() {
    for (spectator_delay_turns, spoiled_from, oldest) in [(6000, 99, 3600), (0, 3, 1200)] {
        let mut table = Table::playing(MatchSpec { spectator_delay_turns, ..spec(2) });
        for vote in 1..=20 {
            table.run_through(vote * 600);
            vouch(&mut table, if vote < spoiled_from { &[0, 1] } else { &[0] }, TRUE, STATE);
        }
        assert_eq!(winners(&table)[0], oldest);
    }
}

#[test]
fn only_the_exact_bytes_pass_the_check() {
    let passes = |packed: &[u8]| {
        let (claim, packed_len) = (claim(0, TRUE, STATE), packed.len() as u32);
        check_snapshot(&SnapshotHeader { claim, link: Link::default(), packed_len }, packed)
            .is_some()
    };
    let (good, bomb) = (lz4_flex::block::compress(STATE), lz4_flex::block::compress(&[1; 1 << 20]));
    assert!(passes(&good));
    assert!(!passes(&bomb) && !passes(&lz4_flex::block::compress(&STATE[1..])));
    assert!((0..good.len()).all(|cut| !passes(&good[..cut])));
}

#[test]
fn a_block_whose_last_match_is_too_near_its_end_is_packed_again() {
    for (matched, literals, is_proper) in [(4, 8, true), (7, 5, true), (4, 7, false), (9, 4, false)]
    {
        let state = vec![1; usize::from(1 + matched + literals)];
        let sequences = [0x10 | (matched - 4), 1, 1, 0, literals << 4];
        let packed = [&sequences[..], &vec![1; literals.into()]].concat();
        let (claim, packed_len) = (claim(0, TRUE, &state), packed.len() as u32);
        let header = SnapshotHeader { claim, link: Link::default(), packed_len };
        let served = if is_proper { packed.clone() } else { lz4_flex::block::compress(&state) };
        assert_eq!(check_snapshot(&header, &packed).unwrap().name, PackedDigest::of(&served));
    }
}

#[test]
fn a_snapshot_that_the_host_has_no_memory_for_is_asked_for_once_it_has() {
    let mut table = voting(2);
    table.upload_len_max = STATE.len() as u32 - 1;
    vouch(&mut table, &[0, 1], TRUE, STATE);
    table.run(1);
    table.find_snapshot(NEWEST);
    table.run(20);
    assert_eq!((&table.asked[..], &table.found[..]), (&[][..], &[None][..]));

    table.upload_len_max += 1;
    table.run(1);
    assert_eq!((table.asked.len(), table.sequencer.upload_len()), (1, 0));
    upload(&mut table, STATE);
    table.find_snapshot(NEWEST);
    assert_eq!((table.sequencer.upload_len(), &table.found[..]), (0, &[None, Some(600)][..]));
}

/// Every seat that is asked uploads just above the least rate allowed, until `honest` is asked.
/// Returns how many bytes they have sent.
fn crawl_until_asked(table: &mut Table, honest: u8) -> usize {
    const PIECE: &[u8] = &[0; 4096];
    let mut offsets = [0; 8];
    for _ in 0..45 {
        if table.asked.last().is_some_and(|&(seat, _)| seat == honest) {
            return offsets.iter().sum::<u32>() as usize;
        }
        for (seat, turn) in table.asked.clone() {
            let offset = offsets[usize::from(seat)];
            table.act(seat, Action::Upload { turn, packed_len: 1 << 20, offset, bytes: PIECE });
            offsets[usize::from(seat)] += PIECE.len() as u32;
        }
        table.run(1);
    }
    panic!("seat {honest} was not asked, only {:?}", table.asked);
}

#[test]
fn seats_that_upload_slowly_are_overtaken_and_then_asked_last() {
    let state = &vec![1; 1 << 20];
    for honest in 0..3 {
        let mut table = voting(3);
        vouch(&mut table, &[0, 1, 2], TRUE, state);
        table.run(1);
        table.find_snapshot(NEWEST);
        let crawled = crawl_until_asked(&mut table, honest);
        let overtaken = table.asked.len() - 1;
        assert_eq!(table.sequencer.upload_len() as usize, crawled);
        upload(&mut table, state);
        table.find_snapshot(NEWEST);
        assert_eq!((table.found.last(), table.sequencer.upload_len()), (Some(&Some(600)), 0));

        let slow: Vec<_> = table.asked[..overtaken].iter().map(|&(seat, _)| seat).collect();
        for turn in (1200..=4800).step_by(600) {
            table.run_through(turn);
            vouch(&mut table, &[0, 1, 2], TRUE, STATE);
            table.run(1);
            table.find_snapshot(NEWEST);
            assert!(!slow.contains(&upload(&mut table, STATE)));
        }
    }
}

#[test]
fn a_seat_that_asks_for_old_snapshots_and_sits_on_them_holds_up_no_newer_one() {
    let mut table = Table::playing(MatchSpec { spectator_delay_turns: 6000, ..spec(3) });
    for turn in (600..=3600).step_by(600) {
        table.run_through(turn);
        vouch(&mut table, &[0, 1, 2], TRUE, STATE);
    }
    table.run(1);
    // The honest seats no longer have the old ones, and seat 0 does not answer.
    for turn in (600..=3000).step_by(600) {
        table.find_snapshot(turn + 1);
        for _ in 0..2 {
            (1..3).for_each(|seat| table.act(seat, Action::CannotUpload { turn }));
        }
    }
    table.find_snapshot(NEWEST);
    assert!(matches!(table.asked.last(), Some((1 | 2, 3600))), "{:?}", table.asked);
    upload(&mut table, STATE);
    assert_eq!(table.found.last(), Some(&Some(3600)));
}

#[test]
fn a_seat_that_is_slow_to_say_that_it_cannot_upload_is_asked_last() {
    let mut table = uploading(2);
    let (staller, turn) = table.asked[0];
    table.run(14);
    table.act(staller, Action::CannotUpload { turn });
    upload(&mut table, STATE);
    for turn in (1200..=6000).step_by(600) {
        table.run_through(turn);
        vouch(&mut table, &[0, 1], TRUE, STATE);
        table.run(1);
        table.find_snapshot(NEWEST);
        assert_ne!(upload(&mut table, STATE), staller);
    }
}

#[test]
fn an_upload_takes_room_only_as_it_arrives_and_a_full_host_gives_up_the_slowest() {
    let [mut slow, mut quick] = [(); 2].map(|()| uploading(2));
    let send = |table: &mut Table, len| {
        let ((seat, turn), bytes) = (table.asked[0], &vec![0; len]);
        table.act(seat, Action::Upload { turn, packed_len: 30_000, offset: 0, bytes });
    };
    assert_eq!(slow.sequencer.upload_len(), 0);
    send(&mut slow, 10_000);
    slow.run(10);
    // This one is asked afresh, just now.
    quick.run(9);
    quick.fail_over();
    quick.seat_everyone();
    quick.asked.clear();
    quick.find_snapshot(NEWEST);
    send(&mut quick, 16_000);
    let (now, rooms) = (slow.now, &mut [&mut quick.sequencer, &mut slow.sequencer]);
    assert_eq!(Sequencer::shed_uploads(rooms, now, 26_000), 26_000);
    assert_eq!(Sequencer::shed_uploads(rooms, now, 25_000), 16_000);
    slow.run(1);
    assert_eq!(slow.asked.len(), 2, "the other backer is asked");
}

/// What the flags for `turn` have shown since the first `skipped` of all: how many hashes were the
/// forged one, and how many were not.
fn shown_for(table: &Table, turn: u32, skipped: usize) -> Vec<(usize, usize)> {
    let flags = table.flags().into_iter().skip(skipped).filter(|(_, flag)| flag.turn == turn);
    let camps = |hashes: &[(Seat, StateHash)]| {
        let forged = hashes.iter().filter(|&&(_, hash)| hash == 666.into()).count();
        (forged, hashes.len() - forged)
    };
    flags.map(|(_, flag)| camps(&flag.hashes)).collect()
}

/// Two forgers of three have won ten votes while the third seat was silent, and one is then removed.
fn forged_in_silence() -> Table {
    let mut table = Table::playing(spec(3));
    for turn in (600..=6000).step_by(600) {
        table.run_through(turn);
        vouch(&mut table, &[0, 1], 666, FORGED);
        table.run(40);
    }
    table.order(Order::Remove(Seat(0), PassGeneration(0))).unwrap();
    table.run(40);
    assert!(table.withdrawn.contains(&1200));
    table
}

#[test]
fn a_withdrawn_snapshot_is_flagged_when_a_hash_differs_however_much_later() {
    let mut table = forged_in_silence();
    table.run_through(12_000);
    for turn in [1200, 6000] {
        table.report(2, turn, TRUE);
        table.run(40);
        assert!(shown_for(&table, turn, 0).contains(&(2, 1)), "turn {turn}");
    }
}

#[test]
fn seats_whose_uploads_a_full_host_gave_up_are_asked_again_after_a_wait() {
    let mut table = uploading(2);
    for _ in 0..2 {
        let (seat, turn) = *table.asked.last().unwrap();
        table.act(seat, Action::Upload { turn, packed_len: 30_000, offset: 0, bytes: &[0; 100] });
        assert_eq!(Sequencer::shed_uploads(&mut [&mut table.sequencer], table.now, 0), 0);
        table.run(1);
    }
    table.run(95);
    assert_eq!(table.asked.len(), 2);
    table.run(5);
    assert_eq!(table.asked.len(), 3);
    upload(&mut table, STATE);
    table.find_snapshot(NEWEST);
    assert_eq!(table.found.last(), Some(&Some(600)));
}
