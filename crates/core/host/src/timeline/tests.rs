use super::data::{Standstill, Timeline};
use super::minutes::MinuteCounts;
use super::note::{Leadership, Note, SeatStall, Wait};
use super::roster::Roster;
use ironfield_protocol::format::Format;
use ironfield_protocol::line::{Endpoint, Sample, Transport};
use ironfield_protocol::timeline::Cause;
use ironfield_protocol::{CellId, NodeId, Seat};

/// The start of a minute, at which the match starts too.
const START_MS: u64 = 1_800_000_000_000;

fn sample(seat: u8, at_s: u64, conn: u16, round_trip_ms: u16) -> Note {
    let endpoint = Endpoint { cell: CellId(0), edge: NodeId(1), transport: Transport::Udp };
    let sample = Sample { endpoint, round_trip_ms, lost_per_mille: 50, lag_turns: 0 };
    Note::Sample { at_ms: START_MS + 1000 * at_s, seat: Seat(seat), conn, sample, start: Some(0) }
}

fn wait(from_ms: u64, len_ms: u64) -> Wait {
    Wait {
        from_ms: START_MS + from_ms,
        until_ms: START_MS + from_ms + len_ms,
        turn: (from_ms / 100) as u32,
    }
}

fn stall(seat: u8, wait: Wait) -> Note {
    Note::SeatStalled {
        seat: Seat(seat),
        stall: SeatStall { wait, is_edge_at_fault: false, is_leader_at_fault: false },
        start: 0,
    }
}

fn failover(term: u64, at_s: u64, turn: u32) -> Note {
    let at_ms = START_MS + 1000 * at_s;
    Note::Led(Leadership { term, at_ms, host: NodeId(2), is_failover: true, turn: Some(turn) })
}

fn created() -> Note {
    Note::Led(Leadership {
        term: 1,
        at_ms: START_MS,
        host: NodeId(1),
        is_failover: false,
        turn: None,
    })
}

fn with(notes: impl IntoIterator<Item = Note>) -> (Timeline, [u64; 3]) {
    let (mut timeline, mut sum) = (Timeline::default(), MinuteCounts::default());
    notes.into_iter().for_each(|note| sum += timeline.apply(note));
    (timeline, [sum.played, sum.rough, sum.rough_by_servers])
}

#[test]
fn a_bad_day_of_160_seats_stays_small_and_keeps_its_totals_and_its_longest_stalls() {
    let notes = (0..86_400).step_by(30).flat_map(|at_s| {
        let gap = wait(1000 * at_s + 5000, if at_s == 600 { 20_000 } else { 300 });
        let seats = (0..160)
            .flat_map(move |seat| [sample(seat, at_s, at_s as u16, 65_000), stall(seat, gap)]);
        seats.chain([Note::RoomStalled(gap), failover(at_s, at_s, 0)])
    });
    let (timeline, counts) = with(notes);
    assert!(Format::NEWEST.tagged(&timeline).len() < 160 * 1500);
    assert_eq!(counts, [160 * 1440; 3]);
    let seat = &timeline.seats[159];
    assert_eq!(seat.spans.iter().map(|(_, span)| span.stalls).sum::<u16>(), 2880);
    assert!(
        seat.spans.iter().all(|(_, it)| it.round_trip_sum_ms == 65_000 * u32::from(it.samples))
    );
    assert_eq!((seat.connection_count, seat.minutes.total().rough), (2880, 1440));
    assert!(timeline.stalls.contains(&wait(605_000, 20_000)));
    assert!(seat.stalls.iter().any(|it| it.wait.len_ms() == 20_000));
}

#[test]
fn each_minute_counts_once_in_whichever_order_a_returning_player_is_heard_of() {
    let (before, back, outage) =
        (sample(0, 5, 1, 9), sample(0, 200, 2, 9), stall(0, wait(30_000, 170_000)));
    let counts = |notes: &[&Note]| with(notes.iter().map(|&it| it.clone())).1;
    assert_eq!(counts(&[&before, &back, &outage, &outage]), [4, 4, 0]);
    assert_eq!(counts(&[&before, &outage, &back]), [4, 4, 0]);
    assert_eq!(counts(&[&before, &back]), [2, 0, 0]);
}

#[test]
fn a_client_cannot_spoil_the_minutes_in_which_it_was_served() {
    let served = (0..1800).step_by(5).map(|at_s| sample(0, at_s, 1, 9));
    assert_eq!(with(served.chain([stall(0, wait(0, 1_799_000))])).1, [30, 2, 0]);
}

#[test]
fn a_stall_is_the_rooms_only_if_the_room_began_it_or_shared_most_of_it() {
    let (timeline, _) = with([created(), Note::RoomStalled(wait(60_000, 400))]);
    let cause = |wait, is_edge_at_fault| {
        timeline.cause(&SeatStall { wait, is_edge_at_fault, is_leader_at_fault: false }, None)
    };
    assert_eq!(cause(wait(60_080, 410), true), Cause::Room);
    assert_eq!(cause(wait(60_080, 3000), false), Cause::Room);
    assert_eq!(cause(wait(60_080, 9000), false), Cause::Unknown);
    assert_eq!(cause(wait(70_000, 9000), true), Cause::Unknown);
    assert_eq!(cause(wait(40_000, 30_000), false), Cause::Unknown);
    assert_eq!(cause(wait(70_000, 400), true), Cause::Edge);
}

#[test]
fn a_deposed_leaders_stall_ends_when_its_successor_had_the_turn() {
    let (stall, successor) = (Note::RoomStalled(wait(10_000, 9000)), failover(2, 11, 105));
    for notes in [[stall.clone(), successor.clone()], [successor, stall]] {
        assert_eq!(with(notes).0.stalls, [wait(10_000, 1000)]);
    }
}

#[test]
fn a_deposed_leaders_wait_is_no_stall_if_its_successor_had_the_turn_before_it_began() {
    let (stall, successor) = (Note::RoomStalled(wait(10_000, 9000)), failover(2, 9, 105));
    for notes in [[stall.clone(), successor.clone()], [successor, stall]] {
        assert_eq!(with(notes).0.stalls, []);
    }
}

#[test]
fn a_restarted_leader_learns_from_a_survivor_how_long_the_match_stood_still() {
    let (mut survivor, _) = with([sample(0, 5, 1, 9), sample(0, 20, 1, 9), sample(1, 5, 2, 9)]);
    survivor.add_standstill(Standstill::new(START_MS + 22_000, 220, 10, None));
    let (mut leader, _) = with([failover(3, 186, 222)]);
    let counts = leader.merge(survivor.clone());
    assert_eq!(Vec::from_iter(leader.stalls.iter().map(Wait::len_ms)), [164_000]);
    // The second seat had gone by then.
    assert_eq!(counts, MinuteCounts { played: 3, rough: 4, rough_by_servers: 4 });

    // This time the survivor was only cut off, and the match went on under other leaders.
    let (mut leader, _) = with([failover(3, 22, 221), failover(4, 186, 1860)]);
    leader.merge(survivor);
    assert_eq!(leader.stalls, []);
}

#[test]
fn copies_of_different_ages_merge_into_the_whole_in_either_order_and_only_once() {
    let notes =
        |times: std::ops::Range<u64>| times.step_by(5).map(|at_s| sample(0, at_s, 1, at_s as u16));
    let (early, late, whole) =
        (with(notes(0..3200)).0, with(notes(3200..3300)).0, with(notes(0..3300)).0);
    for (mut ours, theirs) in [(early.clone(), late.clone()), (late, early)] {
        ours.merge(theirs.clone());
        ours.merge(theirs);
        assert_eq!(ours, whole);
    }
}

/// A new leader cannot know whose edge was lost, and a client dates its stall late by the time that its report takes.
#[test]
fn only_a_stall_that_begins_at_a_change_of_leader_is_put_down_to_it() {
    for is_failover in [true, false] {
        let (at_ms, turn) = (START_MS + 20_000, Some(200));
        let led = Leadership { term: 2, at_ms, host: NodeId(2), is_failover, turn };
        let timeline = with([created(), Note::Led(led)]).0;
        let cause = |from_ms, len_ms| {
            timeline.cause(
                &SeatStall {
                    wait: wait(from_ms, len_ms),
                    is_edge_at_fault: false,
                    is_leader_at_fault: false,
                },
                None,
            )
        };
        assert_eq!([19_900, 20_005, 20_300].map(|at| cause(at, 300)), [Cause::Room; 3]);
        assert_eq!([17_000, 19_000, 22_000].map(|at| cause(at, 300)), [Cause::Unknown; 3]);
        assert_eq!([15_000, 17_000, 22_000].map(|at| cause(at, 3200)), [Cause::Unknown; 3]);
    }
}

#[test]
fn a_lag_that_only_a_span_shows_is_found() {
    let mut late = sample(0, 35, 1, 9);
    let Note::Sample { sample: it, .. } = &mut late else { unreachable!() };
    it.lag_turns = 15;
    let (mut timeline, _) = with([created(), sample(0, 1, 1, 9), late]);
    timeline.roster = Some(Box::new(Roster { turn_hz: 10, ..Roster::default() }));
    let findings = timeline.report(None, START_MS + 60_000).findings;
    let found = Vec::from_iter(findings.iter().map(|it| (it.lag_ms, it.server_fault)));
    assert_eq!(found, [(Some(1500), false)]);
}
