use ironfield_client::{
    AdjudicationError, FormerOccupant, Game, Ruling, adjudicate, adjudicate_regardless,
};
use ironfield_protocol::replay::{Header, Replay};
use ironfield_protocol::turn::{Divergence, EndReason, Event, Turn, TurnWriter};
use ironfield_protocol::{
    Digest, Exit, MatchResult, MatchSpec, Occupant, Outcome, Remarks, Seat, SeatResult, SeatSet,
    StateHash, WonSnapshot,
};

/// A game that counts turns, and is decided by its fifth. Its outcome keeps changing after that.
struct Clock(u8);

impl Game for Clock {
    fn begin(_: &MatchSpec) -> Clock {
        Clock(0)
    }

    fn step(&mut self, _: &Turn) {
        self.0 += 1;
    }

    fn hash(&self) -> StateHash {
        u64::from(self.0).into()
    }

    fn save(&self) -> Vec<u8> {
        vec![self.0]
    }

    fn load(state: &[u8]) -> Option<Clock> {
        state.first().copied().map(Clock)
    }

    fn build() -> Option<&'static str> {
        Some("clock-2")
    }
}

fn rule(replay: &Replay) -> Result<Ruling, AdjudicationError> {
    adjudicate(replay, |clock: &Clock| (clock.0 >= 5).then(|| vec![clock.0]))
}

/// For a replay whose only hashes are lies, so that no seat bears the referee out.
fn rule_regardless(replay: &Replay) -> Ruling {
    adjudicate_regardless(replay, |clock: &Clock| (clock.0 >= 5).then(|| vec![clock.0])).unwrap()
}

fn hashes(of_seats: &[u64]) -> Vec<(Seat, StateHash)> {
    (0..).map(Seat).zip(of_seats.iter().map(|&hash| hash.into())).collect()
}

/// A replay with one event in each turn, whose seats gave these outcomes after five turns.
fn replay(events: impl IntoIterator<Item = Event>, outcomes: [Option<u8>; 2]) -> Replay {
    replay_of_turns(events.into_iter().map(|event| vec![event]), outcomes)
}

fn replay_of_turns(
    turns: impl IntoIterator<Item = Vec<Event>>,
    outcomes: [Option<u8>; 2],
) -> Replay {
    replay_of_build(None, turns, outcomes)
}

fn replay_of_build(
    build: Option<&str>,
    turns: impl IntoIterator<Item = Vec<Event>>,
    outcomes: [Option<u8>; 2],
) -> Replay {
    let spec = MatchSpec { build: build.map(String::from), ..MatchSpec::default() };
    let mut replay = Replay::new(Header { spec, ..Header::default() });
    for (number, events) in (0..).zip(turns) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        events.into_iter().for_each(|event| turn.event(event));
        turn.finish(replay.link());
        replay.push(&bytes).unwrap();
    }
    let seat = |outcome: Option<u8>| SeatResult {
        outcome: outcome.map(|byte| Outcome(vec![byte])),
        turns_at_outcome: outcome.map(|_| 5),
        ..SeatResult::default()
    };
    replay.set_result(Some(MatchResult {
        seats: outcomes.map(seat).into(),
        ..MatchResult::default()
    }));
    replay
}

/// A match whose `Ending` is in its turn number `turns` - 1, so that its true final hash is
/// `turns`.
fn played(turns: usize, first: &[Event], final_hashes: &[u64]) -> Vec<Event> {
    let mut events = first.to_vec();
    events.resize(turns - 1, Event::SnapshotDue);
    events.push(Event::Ending { reason: EndReason::Finished });
    events.push(Event::Ended { hashes: hashes(final_hashes) });
    events
}

#[test]
fn a_seat_is_honest_only_if_its_outcome_and_every_hash_of_its_are_true() {
    let diverged =
        Event::Diverged(Divergence { turn: 0, minority: SeatSet::EMPTY, hashes: hashes(&[9, 1]) });
    let in_play = [Event::SnapshotDue, diverged.clone()];
    let in_recorded_log =
        [Event::SnapshotDue, diverged, Event::Started { present: SeatSet::from_bits(3) }];
    let cases = [
        (played(8, &[], &[8, 8]), [Some(5), Some(5)], (0b11, 0)),
        (played(8, &[], &[8, 8]), [Some(5), Some(6)], (0b01, 0b10)),
        (played(8, &[], &[7, 8]), [Some(5), Some(5)], (0b10, 0b01)),
        (played(8, &[], &[8]), [Some(5), None], (0b01, 0)),
        (played(8, &in_play, &[8, 8]), [Some(5), Some(5)], (0b10, 0b01)),
        (played(8, &in_recorded_log, &[8, 8]), [Some(5), Some(5)], (0b11, 0)),
    ];
    for (case, (events, outcomes, (honest, dishonest))) in cases.into_iter().enumerate() {
        let (honest, dishonest) = (SeatSet::from_bits(honest), SeatSet::from_bits(dishonest));
        let outcome = Some(Outcome(vec![5]));
        let expected = Ruling {
            outcome,
            honest,
            dishonest,
            recovered: if case == 4 { dishonest } else { SeatSet::EMPTY },
            forfeits: dishonest,
            resume_from: None,
            former_occupants: vec![],
        };
        assert_eq!(rule(&replay(events, outcomes)), Ok(expected), "case {case}");
    }
}

#[test]
fn claiming_an_outcome_before_the_game_is_decided_is_dishonest() {
    let (honest, dishonest) = (SeatSet::from_bits(0b01), SeatSet::from_bits(0b10));
    let expected = Ruling {
        outcome: None,
        honest,
        dishonest,
        recovered: SeatSet::EMPTY,
        forfeits: dishonest,
        resume_from: None,
        former_occupants: vec![],
    };
    assert_eq!(rule(&replay(played(3, &[], &[3, 3]), [None, Some(5)])), Ok(expected));
}

#[test]
fn an_outcome_that_came_true_only_after_it_was_given_is_dishonest() {
    let mut replay = replay(played(8, &[], &[8, 8]), [Some(5), Some(5)]);
    let mut result = replay.result().unwrap().clone();
    result.seats[1].turns_at_outcome = Some(4);
    replay.set_result(Some(result));
    assert_eq!(rule(&replay).unwrap().dishonest, SeatSet::from_bits(0b10));
}

#[test]
fn the_turns_after_ending_decide_nothing_and_make_no_liar_of_a_seat_that_plays_them() {
    let first =
        [Event::Started { present: SeatSet::from_bits(0b11) }, Event::Dropped { seat: Seat(1) }];
    let mut events = played(4, &first, &[4]);
    events.insert(4, Event::SnapshotDue);
    let (honest, forfeits) = (SeatSet::from_bits(0b01), SeatSet::from_bits(0b10));
    let expected = Ruling {
        recovered: SeatSet::EMPTY,
        outcome: None,
        honest,
        dishonest: SeatSet::EMPTY,
        forfeits,
        resume_from: None,
        former_occupants: vec![],
    };
    assert_eq!(rule(&replay(events, [Some(5), None])), Ok(expected));
    let in_time = replay(played(5, &first, &[5]), [Some(5), None]);
    assert_eq!(rule(&in_time).unwrap().outcome, Some(Outcome(vec![5])));
}

#[test]
fn a_substitute_answers_only_for_the_hashes_of_its_own_turns() {
    let lie = Divergence { turn: 1, minority: SeatSet::EMPTY, hashes: hashes(&[9, 2]) };
    let events = played(8, &[Event::SnapshotDue, Event::Diverged(lie)], &[8, 8]);
    for (turns, dishonest) in [(1, 0b01), (2, 0)] {
        let mut replay = replay(events.clone(), [Some(5), Some(5)]);
        replay.set_remarks(Remarks {
            reissued_at: vec![(Seat(0), turns)],
            snapshots: vec![],
            ..Remarks::default()
        });
        assert_eq!(rule(&replay).unwrap().forfeits, SeatSet::from_bits(dishonest));
    }
}

#[test]
fn a_replay_without_its_result_or_its_end_settles_nothing() {
    let mut unfinished = replay([Event::SnapshotDue], [None; 2]);
    assert_eq!(rule(&unfinished), Err(AdjudicationError::Incomplete));
    unfinished.set_result(None);
    assert_eq!(rule(&unfinished), Err(AdjudicationError::NoResult));
}

#[test]
fn a_seat_that_left_the_recorded_log_is_a_quitter_of_the_match_that_goes_on_from_it() {
    let (seat, started) =
        (Seat(1), |present| Event::Started { present: SeatSet::from_bits(present) });
    let forfeits_of = |player: Option<&str>, events: &[Event]| {
        let mut replay = replay(played(8, events, &[]), [None, None]);
        let mut result = replay.result().unwrap().clone();
        result.seats[1].player = player.map(String::from);
        replay.set_result(Some(result));
        adjudicate(&replay, |_: &Clock| None).unwrap().forfeits
    };
    let forfeits = |events: &[Event]| forfeits_of(Some("bob"), events);
    let (left, dropped) = (|| Event::Left { seat }, || Event::Dropped { seat });
    assert_eq!(forfeits(&[started(3), left(), started(1)]), SeatSet::from_bits(0b10));
    assert_eq!(
        forfeits(&[started(3), dropped(), left(), started(0), started(1)]),
        SeatSet::from_bits(0b10)
    );
    assert_eq!(forfeits(&[started(3), dropped(), started(3)]), SeatSet::EMPTY);
    // A log with no result names no player, and does not say whom an official removed.
    assert_eq!(forfeits_of(None, &[started(3), left(), started(1)]), SeatSet::EMPTY);
}

#[test]
fn each_occupant_of_a_seat_answers_only_for_itself() {
    let seat = Seat(1);
    // The seat changes hands in turn 2. The last two are whether each occupant forfeits.
    for (turns, lie_about, exit, former, last) in [
        (8, None, Exit::Left, false, false),
        (8, Some(1), Exit::Left, true, false),
        (8, Some(2), Exit::Left, false, true),
        (4, None, Exit::Left, true, false),
        (4, None, Exit::Removed, false, false),
    ] {
        let mut events = vec![
            Event::Started { present: SeatSet::all(2) },
            Event::Left { seat },
            Event::Assigned { seat, data: vec![] },
        ];
        let (minority, hashes) = (SeatSet::EMPTY, vec![(seat, 666.into())]);
        events.extend(lie_about.map(|turn| Event::Diverged(Divergence { turn, minority, hashes })));
        let mut replay = replay(played(turns, &events, &[]), [None; 2]);
        let mut result = replay.result().unwrap().clone();
        result.seats[1].occupants = vec![
            Occupant { exit: Some(exit), ..Occupant::default() },
            Occupant { from_turn: Some(2), ..Occupant::default() },
        ];
        replay.set_result(Some(result));
        let ruling = rule_regardless(&replay);
        let expected = FormerOccupant {
            seat,
            player: None,
            dishonest: lie_about == Some(1),
            forfeits: former,
        };
        assert_eq!(
            (ruling.former_occupants, ruling.forfeits.contains(seat)),
            (vec![expected], last)
        );
    }
}

#[test]
fn a_suspended_match_is_resumed_and_who_was_away_has_not_quit() {
    let turns = [
        vec![Event::Started { present: SeatSet::all(2) }],
        vec![Event::Dropped { seat: Seat(1) }],
        vec![Event::Ending { reason: EndReason::Requested }, Event::SUSPENSION_MARK],
        vec![Event::Ended { hashes: vec![] }],
    ];
    let ruling = rule(&replay_of_turns(turns, [None; 2])).unwrap();
    assert_eq!((ruling.forfeits, ruling.resume_from), (SeatSet::EMPTY, Some(2)));
}

/// Says that seat 1 was assigned in turn `from_turn`, after this exit.
fn handed_over(mut replay: Replay, exit: Exit, from_turn: u32) -> Replay {
    let mut result = replay.result().unwrap().clone();
    result.seats[1].occupants = vec![
        Occupant { exit: Some(exit), ..Occupant::default() },
        Occupant { from_turn: Some(from_turn), ..Occupant::default() },
    ];
    replay.set_result(Some(result));
    replay
}

fn lie(seat: Seat, turn: u32) -> Event {
    Event::Diverged(Divergence { turn, minority: SeatSet::EMPTY, hashes: vec![(seat, 666.into())] })
}

#[test]
fn a_reissue_excuses_only_the_occupant_whose_pass_it_revoked() {
    let (seat, idle) = (Seat(1), || Event::SnapshotDue);
    let assigned = Event::Assigned { seat, data: vec![] };
    let events = [idle(), lie(seat, 0), Event::Left { seat }, assigned, lie(seat, 3)];
    for (reissues, liars) in
        [(&[4][..], (true, false)), (&[3], (false, true)), (&[1, 4], (false, false))]
    {
        let mut replay = handed_over(replay(played(8, &events, &[]), [None; 2]), Exit::Left, 3);
        replay.set_remarks(Remarks {
            reissued_at: reissues.iter().map(|&at| (seat, at)).collect(),
            snapshots: vec![],
            ..Remarks::default()
        });
        let ruling = rule_regardless(&replay);
        assert_eq!((ruling.former_occupants[0].dishonest, ruling.dishonest.contains(seat)), liars);
    }
}

#[test]
fn a_backfill_that_never_comes_does_not_change_who_quit_first() {
    let events = [
        Event::Started { present: SeatSet::all(2) },
        Event::Left { seat: Seat(0) },
        Event::Dropped { seat: Seat(1) },
        Event::Left { seat: Seat(1) },
        Event::Assigned { seat: Seat(1), data: vec![] },
    ];
    let replay = handed_over(replay(played(8, &events, &[]), [None; 2]), Exit::Dropped, 4);
    let ruling = adjudicate(&replay, |_: &Clock| None).unwrap();
    assert_eq!((ruling.forfeits, ruling.former_occupants[0].forfeits), (SeatSet::all(1), false));
}

#[test]
fn a_forks_player_does_not_answer_for_whoever_had_its_seat_earlier_in_the_parent() {
    let (seat, started) = (Seat(1), || Event::Started { present: SeatSet::all(2) });
    let assigned = Event::Assigned { seat, data: vec![] };
    for (about, is_liar) in [(1, false), (2, true)] {
        let events =
            [started(), Event::Left { seat }, assigned.clone(), started(), lie(seat, about)];
        let ruling = rule_regardless(&replay(played(8, &events, &[]), [None; 2]));
        assert_eq!(ruling.dishonest.contains(seat), is_liar);
    }
}

#[test]
fn the_ending_of_a_suspension_decides_no_game() {
    let mut turns = vec![vec![]; 4];
    turns.push(vec![Event::Ending { reason: EndReason::Requested }, Event::SUSPENSION_MARK]);
    turns.push(vec![Event::Ended { hashes: vec![] }]);
    let ruling = rule(&replay_of_turns(turns, [Some(5); 2])).unwrap();
    assert_eq!(
        (ruling.outcome, ruling.forfeits, ruling.resume_from),
        (None, SeatSet::EMPTY, Some(4))
    );
}

#[test]
fn a_seat_that_goes_after_a_forgery_is_no_quitter() {
    let (seat, idle) = (Seat(1), || Event::SnapshotDue);
    let events =
        [Event::Started { present: SeatSet::all(2) }, idle(), Event::Left { seat }, idle()];
    let backfilled = [&events[..], &[Event::Assigned { seat, data: vec![] }]].concat();
    for (turn, has_quit) in [(1, false), (3, true)] {
        let rule = |mut replay: Replay| {
            let forgery =
                WonSnapshot { turn, hash: 666.into(), seats: SeatSet::all(1), digest: None };
            replay.set_remarks(Remarks {
                reissued_at: vec![],
                snapshots: vec![forgery],
                ..Remarks::default()
            });
            undecided(&replay)
        };
        let ruling = rule(replay(played(8, &events, &[]), [None; 2]));
        assert_eq!(ruling.forfeits, SeatSet::all(1 + u8::from(has_quit)));
        let ruling =
            rule(handed_over(replay(played(8, &backfilled, &[]), [None; 2]), Exit::Left, 4));
        assert_eq!(ruling.former_occupants[0].forfeits, has_quit);
    }
}

fn undecided(replay: &Replay) -> Ruling {
    adjudicate_regardless(replay, |_: &Clock| None).unwrap()
}

/// Gives seat 1 occupants with these first turns and exits.
fn occupied(
    mut replay: Replay,
    all: &[(Option<u32>, Option<Exit>)],
    change: impl Fn(&mut SeatResult),
) -> Replay {
    let mut result = replay.result().unwrap().clone();
    let occupant = |&(from_turn, exit)| Occupant { from_turn, exit, ..Occupant::default() };
    result.seats[1].occupants = all.iter().map(occupant).collect();
    change(&mut result.seats[1]);
    replay.set_result(Some(result));
    replay
}

/// Whether each listed former occupant forfeits, and whether seat 1 does.
fn forfeits(ruling: Ruling) -> (Vec<bool>, bool) {
    let former = ruling.former_occupants.iter().map(|it| it.forfeits);
    (former.collect(), ruling.forfeits.contains(Seat(1)))
}

#[test]
fn false_bytes_under_a_true_hash_are_blamed_on_those_who_vouched_for_them() {
    for (state, liar) in [(2, 0b10), (9, 0b01)] {
        let mut replay = replay(played(8, &[], &[8, 666]), [None; 2]);
        let digest = Some(Digest::of(&[state]));
        let won = WonSnapshot { turn: 1, hash: 2.into(), seats: SeatSet::all(1), digest };
        replay.set_remarks(Remarks {
            reissued_at: vec![],
            snapshots: vec![won],
            ..Remarks::default()
        });
        assert_eq!(undecided(&replay).forfeits, SeatSet::from_bits(liar));
    }
}

#[test]
fn a_substitute_does_not_answer_for_its_forerunners_drop() {
    let seat = Seat(1);
    let dropped = [Event::Started { present: SeatSet::all(2) }, Event::Dropped { seat }];
    let substituted = (None, Some(Exit::Substituted));
    let rule = |turns, then: &[Event], all: &[_]| {
        let events = played(turns, &[&dropped, then].concat(), &[]);
        let replay = occupied(replay(events, [None; 2]), all, |_| {});
        forfeits(adjudicate(&replay, |_: &Idle| None).unwrap())
    };
    let two = [substituted, (Some(2), None)];
    assert_eq!(rule(8, &[], &two), (vec![true], false));
    assert_eq!(rule(8, &[Event::Joined { seat }], &two), (vec![], false));
    assert_eq!(rule(700, &[], &two), (vec![true], true), "it has had its time to come");
    let backfill = [Event::Left { seat }, Event::Assigned { seat, data: vec![] }];
    let three = [substituted, (Some(2), Some(Exit::Dropped)), (Some(3), None)];
    assert_eq!(rule(8, &backfill, &three), (vec![true, false], false));
}

#[test]
fn a_forks_no_show_forfeits_if_its_substitute_never_comes_though_it_played_in_the_parent() {
    let starts = [2, 1].map(|count| Event::Started { present: SeatSet::all(count) });
    let all = [(None, Some(Exit::Substituted)), (Some(2), None)];
    let replay = replay(played(8, &starts, &[]), [None; 2]);
    let replay = occupied(replay, &all, |seat| seat.occupants[0].no_show = true);
    assert_eq!(forfeits(adjudicate(&replay, |_: &Idle| None).unwrap()), (vec![true], false));
}

/// A game in which nothing happens, for however many turns.
struct Idle;

impl Game for Idle {
    fn begin(_: &MatchSpec) -> Idle {
        Idle
    }

    fn step(&mut self, _: &Turn) {}

    fn hash(&self) -> StateHash {
        0.into()
    }

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn load(_: &[u8]) -> Option<Idle> {
        Some(Idle)
    }
}

#[test]
fn a_no_show_forfeits_unless_its_substitute_comes() {
    let events = [Event::Started { present: SeatSet::all(1) }, Event::Joined { seat: Seat(1) }];
    for (len, former) in [(1, vec![true]), (2, vec![])] {
        let all = [(None, Some(Exit::Substituted)), (Some(1), None)];
        let replay = replay(played(8, &events[..len], &[]), [None; 2]);
        let replay = occupied(replay, &all, |it| it.occupants[0].no_show = true);
        assert_eq!(forfeits(undecided(&replay)), (former, false));
    }
}

#[test]
fn a_removal_does_not_excuse_a_player_whose_exit_was_settled() {
    let events = [Event::Started { present: SeatSet::all(2) }, Event::Left { seat: Seat(1) }];
    for exit in [None, Some(Exit::Left)] {
        let replay = replay(played(8, &events, &[]), [None; 2]);
        let replay = occupied(replay, &[(None, exit)], |it| it.removed = true);
        assert_eq!(forfeits(undecided(&replay)), (vec![], exit.is_some()));
    }
}

#[test]
fn a_suspension_makes_no_quitter_of_a_player_who_was_replaced() {
    let turns = [
        vec![Event::Started { present: SeatSet::all(2) }],
        vec![Event::Left { seat: Seat(1) }, Event::Assigned { seat: Seat(1), data: vec![] }],
        vec![Event::Ending { reason: EndReason::Requested }, Event::SUSPENSION_MARK],
        vec![Event::Ended { hashes: vec![] }],
    ];
    let replay = handed_over(replay_of_turns(turns, [None; 2]), Exit::Left, 1);
    assert_eq!(forfeits(undecided(&replay)), (vec![false], false));
}

#[test]
fn no_match_is_resumed_for_a_newcomer_who_left_while_loading() {
    let (seat, started) = (Seat(1), Event::Started { present: SeatSet::all(1) });
    let events = [started, Event::Assigned { seat, data: vec![] }, Event::Left { seat }];
    for (len, resume_from) in [(2, Some(7)), (3, None)] {
        let mut events = played(8, &events[..len], &[]);
        events[7] = Event::Ending { reason: EndReason::Finished };
        assert_eq!(undecided(&replay(events, [None; 2])).resume_from, resume_from);
    }
}

#[test]
fn a_fork_makes_no_quitter_of_a_seat_that_left_after_a_forgery() {
    let started = |seats| Event::Started { present: SeatSet::all(seats) };
    let events = [started(2), Event::Left { seat: Seat(1) }, started(1)];
    for (turn, has_quit) in [(0, false), (3, true)] {
        let replay = replay(played(8, &events, &[]), [None; 2]);
        let mut replay = occupied(replay, &[], |it| it.player = Some("bob".into()));
        let forgery = WonSnapshot { turn, hash: 666.into(), seats: SeatSet::all(1), digest: None };
        replay.set_remarks(Remarks {
            reissued_at: vec![],
            snapshots: vec![forgery],
            ..Remarks::default()
        });
        assert_eq!(undecided(&replay).forfeits.contains(Seat(1)), has_quit);
    }
}

#[test]
fn a_referee_that_matches_no_seat_blames_nobody() {
    let flag = |turn, all: &[u64]| {
        Event::Diverged(Divergence { turn, minority: SeatSet::EMPTY, hashes: hashes(all) })
    };
    let (idle, quits) = (Event::SnapshotDue, Event::Left { seat: Seat(1) });
    let cases = [
        ("one stays", played(8, &[quits], &[666]), [None; 2], Err(7)),
        ("both stay", played(8, &[], &[666, 666]), [Some(5); 2], Err(7)),
        ("both leave", played(8, &[], &[]), [Some(6), None], Err(4)),
        ("right only at first", played(8, &[flag(0, &[1, 9])], &[666, 667]), [None; 2], Err(7)),
        ("right later", played(8, &[idle.clone(), flag(1, &[8, 9])], &[8]), [None; 2], Ok(0b11)),
        ("a known liar stays", played(8, &[idle, flag(1, &[9, 2])], &[666]), [None; 2], Ok(0b01)),
        ("a lie that suits it", played(8, &[], &[666]), [Some(6), Some(5)], Err(4)),
        ("a true outcome", played(8, &[], &[]), [Some(6), Some(5)], Ok(0b01)),
    ];
    for (case, events, outcomes, expected) in cases {
        let dishonest = rule(&replay(events, outcomes)).map(|it| it.dishonest);
        let expected = expected.map_err(|turn| AdjudicationError::MatchesNoSeat { turn });
        assert_eq!(dishonest, expected.map(SeatSet::from_bits), "{case}");
    }
}

#[test]
fn a_referee_that_only_saves_other_bytes_blames_nobody_unless_its_build_is_the_matchs() {
    let won = |turn: u32, state| WonSnapshot {
        turn,
        hash: u64::from(turn + 1).into(),
        seats: SeatSet::all(1),
        digest: Some(Digest::of(&[state])),
    };
    let forged = Ok(SeatSet::all(1));
    for (build, snapshots, expected) in [
        (None, vec![won(1, 9)], Err(AdjudicationError::MatchesNoSeat { turn: 1 })),
        (None, vec![won(0, 1), won(1, 9)], forged.clone()),
        (Some("clock-2"), vec![won(1, 9)], forged),
    ] {
        let turns = played(8, &[], &[8, 8]).into_iter().map(|it| vec![it]);
        let mut replay = replay_of_build(build, turns, [None; 2]);
        replay.set_remarks(Remarks { snapshots, ..Remarks::default() });
        assert_eq!(rule(&replay).map(|it| it.dishonest), expected);
    }
}

#[test]
fn only_a_referee_of_the_build_that_a_match_names_rules_on_it() {
    let of = |build| {
        let turns = played(8, &[], &[]).into_iter().map(|it| vec![it]);
        replay_of_build(Some(build), turns, [Some(6), None])
    };
    assert_eq!(rule(&of("clock-2")).unwrap().dishonest, SeatSet::all(1));
    let newer = adjudicate_regardless(&of("clock-1"), |_: &Clock| None).unwrap_err().to_string();
    assert_eq!(newer, "the match needs build clock-1 of the game, and this referee is clock-2");
    let unnamed = adjudicate(&of("clock-1"), |_: &Idle| None);
    assert_eq!(unnamed, Err(AdjudicationError::OtherBuild { needed: "clock-1".into(), own: None }));
}

#[test]
fn a_referee_whose_patch_shows_only_after_a_snapshot_blames_nobody() {
    let won = |turn, state: u8| WonSnapshot {
        turn,
        hash: u64::from(state).into(),
        seats: SeatSet::all(2),
        digest: Some(Digest::of(&[state])),
    };
    for build in [None, Some("clock-2")] {
        let turns = played(8, &[], &[99, 99]).into_iter().map(|it| vec![it]);
        let mut replay = replay_of_build(build, turns, [None; 2]);
        replay
            .set_remarks(Remarks { snapshots: vec![won(0, 1), won(3, 90)], ..Remarks::default() });
        assert_eq!(rule(&replay), Err(AdjudicationError::MatchesNoSeat { turn: 3 }));
    }
}

/// A host makes a seat leave once the flags that outvote it have filled the match.
#[test]
fn a_seat_that_leaves_after_liars_have_outvoted_it_is_no_quitter() {
    let seat = Seat(1);
    let started = || Event::Started { present: SeatSet::all(2) };
    let outvoted = |hash| {
        let minority = SeatSet::from_iter([seat]);
        Event::Diverged(Divergence { turn: 0, minority, hashes: hashes(&[9, hash]) })
    };
    let (left, assigned) = (|| Event::Left { seat }, || Event::Assigned { seat, data: vec![] });
    for (case, events, has_quit) in [
        ("outvoted", vec![started(), outvoted(1), left()], false),
        ("outvoted too late", vec![started(), left(), outvoted(1)], true),
        ("in a fork", vec![started(), outvoted(1), left(), started()], false),
        ("rightly, in a fork", vec![started(), outvoted(7), left(), started()], true),
        ("its forerunner", vec![started(), outvoted(1), assigned(), started(), left()], true),
    ] {
        let mut replay = replay(played(8, &events, &[]), [None; 2]);
        let mut result = replay.result().unwrap().clone();
        result.seats[1].player = Some("bob".into());
        replay.set_result(Some(result));
        assert_eq!(undecided(&replay).forfeits.contains(seat), has_quit, "{case}");
    }
    let events = [started(), outvoted(1), left(), assigned()];
    let mut replay = replay(played(8, &events, &[]), [None; 2]);
    let mut result = replay.result().unwrap().clone();
    result.seats[1].occupants = vec![
        Occupant { exit: Some(Exit::Left), ..Occupant::default() },
        Occupant { from_turn: Some(3), ..Occupant::default() },
    ];
    replay.set_result(Some(result));
    assert!(!undecided(&replay).former_occupants[0].forfeits);
}

/// One fork has opened the seat, and the next has filled it. No turn shows that, and the newcomer reports earlier turns.
#[test]
fn a_player_whose_seat_a_fork_refilled_does_not_answer_for_the_newcomer() {
    let (seat, started) = (Seat(1), || Event::Started { present: SeatSet::all(2) });
    for about in [1, 2] {
        let events = [started(), Event::SnapshotDue, started(), lie(seat, about)];
        let mut replay = replay(played(8, &events, &[8]), [None; 2]);
        let mut result = replay.result().unwrap().clone();
        result.seats[1].occupants = vec![
            Occupant { exit: Some(Exit::Removed), ..Occupant::default() },
            Occupant { from_turn: Some(2), ..Occupant::default() },
        ];
        replay.set_result(Some(result));
        let ruling = rule(&replay).unwrap();
        assert!(!ruling.former_occupants[0].forfeits);
        assert!(ruling.dishonest.contains(seat));
    }
}

/// A flag about turn 0, whose true hash is 1.
fn first_turns_flag(minority: u8, said: &[(u8, u64)]) -> Event {
    let hashes = said.iter().map(|&(seat, hash)| (Seat(seat), hash.into())).collect();
    Event::Diverged(Divergence { turn: 0, minority: SeatSet::from_bits(minority), hashes })
}

/// The forfeits of an undecided match, in which seat 1 is reissued after one turn, and `leaver` goes after these events.
fn forfeits_after(seats: u8, events: &[Event], leaver: u8) -> SeatSet {
    let (started, left) =
        (Event::Started { present: SeatSet::all(seats) }, Event::Left { seat: Seat(leaver) });
    let mut replay = replay(played(8, &[&[started], events, &[left]].concat(), &[]), [None; 2]);
    replay.set_remarks(Remarks { reissued_at: vec![(Seat(1), 1)], ..Remarks::default() });
    undecided(&replay).forfeits
}

#[test]
fn a_seat_that_has_outvoted_itself_is_still_a_quitter() {
    let flag = first_turns_flag(0b10, &[(0, 1), (1, 1), (2, 1), (1, 666)]);
    assert_eq!(forfeits_after(3, &[flag], 1), SeatSet::from_bits(0b10));
    let flag = first_turns_flag(0, &[(0, 1), (1, 1), (1, 666)]);
    assert_eq!(forfeits_after(2, &[flag], 1), SeatSet::from_bits(0b10));
}

#[test]
fn a_seat_that_leaves_once_a_lie_has_put_its_game_out_of_sync_is_no_quitter() {
    let tie = || first_turns_flag(0, &[(0, 1), (1, 666)]);
    let broken = first_turns_flag(0b10, &[(0, 1), (1, 666), (2, 1)]);
    let dropped = || Event::Dropped { seat: Seat(2) };
    for (case, seats, events, has_quit) in [
        ("a duel", 2, vec![tie()], false),
        ("a third may break the tie", 3, vec![tie()], true),
        ("it has", 3, vec![tie(), broken, dropped()], true),
        ("it has gone", 3, vec![tie(), dropped()], false),
    ] {
        assert_eq!(forfeits_after(seats, &events, 0).contains(Seat(0)), has_quit, "{case}");
    }
}

/// A fork has none of its parent's reports, so its flags show only what its own players have said.
#[test]
fn a_forks_substitute_answers_for_what_it_says_of_the_recorded_turns() {
    let started = || Event::Started { present: SeatSet::all(2) };
    let events = [started(), Event::SnapshotDue, started(), lie(Seat(1), 1)];
    let replay = handed_over(replay(played(8, &events, &[8]), [None; 2]), Exit::Substituted, 2);
    assert_eq!(rule(&replay).unwrap().dishonest, SeatSet::from_bits(0b10));
}
