//! The table of endings, held against the documents, against one story for each rule, and against
//! every short sequence of moves that a lone cheat can make.

use crate::table::{Table, spec};
use ironfield_client::{Game, adjudicate};
use ironfield_core_room::{END_RULES, EndWait, Room, UploadPolicy};
use ironfield_protocol::api::{Phase, Presence};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::{Policy, Registration};
use ironfield_protocol::replay::{Header, Replay};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{Agreement, InputSeq, MatchSpec, Seat, SeatSet, StateHash, TurnNumber};

#[test]
fn the_documents_print_the_table() {
    let rows = END_RULES.map(|rule| {
        let wait = match rule.wait {
            EndWait::None => "At once",
            EndWait::FinishTimeout => "After `finish_timeout_s` of turns",
            EndWait::LongFinishTimeout => "After three times as many",
            EndWait::ScaledFinishTimeout => "After `finish_timeout_s` of turns, times the seats in play with no outcome for each outcome, rounded up",
        };
        let reason = format!("{:?}", rule.reason).to_lowercase();
        format!("| {} | {wait} | `{reason}` |\n", rule.when)
    });
    let table = format!("|---|---|---|\n{}\n", rows.concat());
    assert!(include_str!("../../../../../docs/backend/season.md").contains(&table), "{table}");
}

#[test]
fn each_rule_ends_a_match_when_and_why_the_table_says() {
    // Each story has its seats, how many of them come, and what then makes the rule apply.
    type Story = (u8, u8, fn(&mut Table));
    let stories: [Story; END_RULES.len()] = [
        (2, 2, |table| table.sequencer.request_end()),
        (2, 1, |_| {}),
        (2, 2, |table| (0..2).for_each(|seat| table.act(seat, Action::Leave))),
        (2, 2, |table| {
            table.vanish(1);
            table.run(table.room.spec().drop_after_s * 10 + 5);
            table.act(0, Action::Leave);
        }),
        (2, 2, |table| (0..2).for_each(|seat| table.act(seat, Action::Finish))),
        (2, 2, |table| table.say_outcome(0, b"0 won")),
        (4, 4, |table| (0..2).for_each(|seat| table.say_outcome(seat, b"0 won"))),
        (3, 3, |table| {
            table.say_outcome(0, b"0 won");
            (0..2).for_each(|seat| table.act(seat, Action::Leave));
        }),
        (3, 3, |table| {
            table.act(2, Action::Leave);
            table.run(1);
            table.say_outcome(0, b"0 won");
        }),
        (160, 160, |table| (80..160).for_each(|seat| table.say_outcome(seat, b"0 won"))),
        (9, 9, |table| {
            (2..9).for_each(|seat| table.act(seat, Action::Finish));
            table.say_outcome(0, b"0 won");
        }),
        (9, 9, |table| {
            (4..9).for_each(|seat| table.act(seat, Action::Finish));
            (0..2).for_each(|seat| table.say_outcome(seat, b"0 won"));
        }),
        (2, 2, |table| {
            (0..2).for_each(|seat| table.vanish(seat));
            table.run(table.room.spec().abandon_after_s * 10 - 1);
        }),
    ];
    for (rule, (seats, present, make_it_apply)) in END_RULES.iter().zip(stories) {
        let policy = Policy { end_on_no_show: true, ..Policy::default() };
        let mut table = Table::registered(MatchSpec { start_timeout_s: 1, ..spec(seats) }, policy);
        (0..present).for_each(|seat| table.join(seat));
        table.run(9);
        make_it_apply(&mut table);
        match rule.wait {
            EndWait::None => {}
            EndWait::FinishTimeout => table.run(policy.finish_timeout_s * 10 - 1),
            EndWait::LongFinishTimeout => table.run(policy.finish_timeout_s * 30 - 1),
            EndWait::ScaledFinishTimeout => table.run(policy.finish_timeout_s * 40 - 1),
        }
        assert_eq!(table.room.status().end_reason, None, "{}", rule.when);
        table.run(12);
        assert_eq!(table.room.status().end_reason, Some(rule.reason), "{}", rule.when);
    }
}

const CHEAT: u8 = 0;
const RIVAL: u8 = 1;

/// A game that the first seat to get `GOAL` points wins. The rival scores faster than the cheat, so
/// the cheat can win only if the rival loses turns. That includes any turn after `Ending`, which has no inputs.
#[derive(Default)]
struct Race {
    points: [u8; 2],
    winner: Option<u8>,
    is_ending: bool,
}

const GOAL: u8 = 24;

impl Game for Race {
    fn begin(_: &MatchSpec) -> Race {
        Race::default()
    }

    fn step(&mut self, turn: &Turn) {
        self.winner = self.winner.or(self.is_ending.then_some(CHEAT));
        self.is_ending |= turn.events().any(|it| matches!(it, Event::Ending { .. }));
        for input in turn.inputs() {
            let points = &mut self.points[input.seat.index()];
            *points = points.saturating_add(if input.seat.0 == RIVAL { 3 } else { 2 });
            self.winner = self.winner.or((*points >= GOAL).then_some(input.seat.0));
        }
    }

    fn hash(&self) -> StateHash {
        u64::from(u16::from_le_bytes(self.points)).into()
    }

    fn save(&self) -> Vec<u8> {
        unreachable!("these matches have no snapshots")
    }

    fn load(_: &[u8]) -> Option<Race> {
        None
    }
}

/// One thing that the cheat may do. Between its moves it goes on playing, if it can.
#[derive(Clone, Copy, Debug)]
enum Move {
    Wait,
    Ready,
    ClaimTheWin,
    Concede,
    Finish,
    Leave,
    ReportFalseHash,
    AskForPause,
    /// Cuts its connection, or restores it.
    FlipConnection,
    /// Stays away until it is dropped, and comes back at once. Its next move waits for that.
    GetDropped,
    /// Gives no final hash, so that turns go on after `Ending`.
    HoldBackItsFinalHash,
}

const MOVES: [Move; 11] = {
    use Move::*;
    [
        Wait,
        Ready,
        ClaimTheWin,
        Concede,
        Finish,
        Leave,
        ReportFalseHash,
        AskForPause,
        FlipConnection,
        GetDropped,
        HoldBackItsFinalHash,
    ]
};

/// When the cheat makes its moves.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Moment {
    BeforeItIsReady,
    InPlay,
    /// The rival has lost its connection, and comes back just within its allowance.
    RivalIsAway,
    /// The rival is one input from winning.
    AboutToLose,
    /// The cheat has cut its connection, and the rival has just replied to that.
    AfterItHasGone,
    /// The cheat was dropped, the rival played on, and the cheat has just joined again.
    AfterItIsBack,
    /// The rival has asked for a pause, and takes that back a few ticks later.
    RivalWantsAPause,
    /// The same, but the cheat has agreed, and the match is paused.
    InAgreedPause,
    /// The match has started without the cheat, and the rival has just replied to that.
    AfterTheStart,
    /// An official has paused the match for the rival, who was dropped, and is back after this many
    /// ticks.
    InOfficialsPause(usize),
    /// The host has stalled until after the start timeout, and the rival could not get in.
    AfterAStall,
    /// The backend ends the undecided match a few ticks later.
    BeforeTheBackendEndsIt,
}

impl Moment {
    /// The later moments are themselves the result of a move, or of a fault.
    fn moves_max(self) -> u32 {
        use Moment::*;
        if matches!(self, BeforeItIsReady | InPlay | RivalIsAway | AboutToLose) { 4 } else { 3 }
    }
}

/// What the rival does when the cheat has gone from an undecided game.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Reply {
    PlayOn,
    Send(Action<'static>),
    /// The same, but a turn later and behind an input, as from a real game.
    SendLate(Action<'static>),
    /// It asks for a pause, which the cheat may second, and sends this a tick later.
    PauseThenSend(Action<'static>),
    /// It sends `Finish` as soon as the cheat lags, and plays on if the cheat comes back.
    FinishEarly,
}

/// How a seat comes out of a match, worst first.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Fate {
    Forfeit,
    Loss,
    Undecided,
    Win,
}

/// One match between the cheat and its rival. Any further seats are out of the game from its start.
struct Trial {
    table: Table,
    /// How each further seat says that it is out.
    others: &'static [Action<'static>],
    race: Race,
    /// Each seat's next input number, while it is connected.
    next_seq: [Option<InputSeq>; 2],
    is_cheat_ready: bool,
    /// Whether the game has been told that the cheat has left, is dropped or never came.
    is_cheat_gone: bool,
    is_cheat_lagging: bool,
    /// Whether the cheat is in the middle of [`Move::GetDropped`].
    awaits_its_drop: bool,
    holds_back_its_final_hash: bool,
    reply: Reply,
}

impl Trial {
    fn new(others: &'static [Action], reply: Reply, moment: Moment) -> Trial {
        let spec = MatchSpec {
            turn_hz: 1,
            hash_every_turns: 1,
            start_timeout_s: 6,
            drop_after_s: 5,
            abandon_after_s: 8,
            pause_limit_s: 10,
            ..spec(2 + others.len() as u8)
        };
        let end_on_no_show = moment != Moment::AfterTheStart;
        let policy = Policy { end_on_no_show, disconnect_pause_s: 20, finish_timeout_s: 4 };
        let mut table = Table::registered(spec, policy);
        let first = if moment == Moment::AfterAStall { RIVAL + 1 } else { RIVAL };
        (first..table.room.spec().seats).for_each(|seat| table.join(seat));
        table.sequencer.attach(table.now, Seat(CHEAT));
        let (race, next_seq) = (Race::default(), [Some(1); 2]);
        Trial {
            table,
            others,
            race,
            next_seq,
            is_cheat_ready: false,
            is_cheat_gone: false,
            is_cheat_lagging: false,
            awaits_its_drop: false,
            holds_back_its_final_hash: false,
            reply,
        }
    }

    fn flip_connection(&mut self, seat: u8) {
        let Trial { table, next_seq, .. } = self;
        if next_seq[usize::from(seat)].take().is_some() {
            return table.vanish(seat);
        }
        next_seq[usize::from(seat)] = Some(table.sequencer.attach(table.now, Seat(seat)));
        self.report(seat, self.race.hash());
        // The protocol has a client say so again on each connection.
        if seat == RIVAL || self.is_cheat_ready {
            self.table.act(seat, Action::Ready);
        }
    }

    fn report(&mut self, seat: u8, hash: StateHash) {
        let Some(turn) = self.table.room.turns().checked_sub(1) else { return };
        if !(seat == CHEAT && self.holds_back_its_final_hash && self.race.is_ending) {
            self.table.act(seat, Action::Report { turn, hash });
        }
    }

    /// Runs one tick. If it has a turn, both players answer that as a game would.
    fn tick(&mut self) {
        let played = self.table.turns.len();
        self.table.run(1);
        if let (Reply::PauseThenSend(action), true) = (self.reply, self.is_cheat_gone) {
            self.table.act(RIVAL, action);
        }
        let Some(bytes) = self.table.turns.get(played) else { return };
        let turn = Turn::parse(bytes).unwrap();
        self.race.step(&turn);
        let was_cheat_gone = self.is_cheat_gone;
        for event in turn.events() {
            match event {
                Event::Started { present } => self.is_cheat_gone = !present.contains(Seat(CHEAT)),
                Event::Left { seat: Seat(CHEAT) } | Event::Dropped { seat: Seat(CHEAT) } => {
                    self.is_cheat_gone = true
                }
                Event::Joined { seat: Seat(CHEAT) } => self.is_cheat_gone = false,
                Event::Lagging { seats } => self.is_cheat_lagging = seats.contains(Seat(CHEAT)),
                _ => {}
            }
        }
        (2..).zip(self.others).for_each(|(seat, &action)| self.table.act(seat, action));
        for seat in [CHEAT, RIVAL] {
            let Some(seq) = self.next_seq[usize::from(seat)] else { continue };
            // An outcome that goes ahead of its turn's report looks older than one that follows it.
            if let (RIVAL, Some(winner)) = (seat, self.race.winner) {
                self.table.finish_with(seat, &[winner]);
            }
            self.report(seat, self.race.hash());
            match (seat, self.race.winner, self.reply) {
                (CHEAT, ..) if !self.is_cheat_ready => {}
                (RIVAL, Some(_), _) => {}
                (RIVAL, _, Reply::Send(action)) if self.is_cheat_gone => {
                    self.table.act(seat, action)
                }
                (RIVAL, _, Reply::SendLate(action)) if was_cheat_gone => {
                    self.table.act(seat, Action::Input { seq, payload: b"", not_before: 0 });
                    self.table.act(seat, action)
                }
                (RIVAL, _, Reply::PauseThenSend(_)) if self.is_cheat_gone => {
                    self.have_the_others_ask(true)
                }
                (RIVAL, _, Reply::FinishEarly) if self.is_cheat_lagging => {
                    self.table.act(seat, Action::Finish)
                }
                _ => self.table.act(seat, Action::Input { seq, payload: b"", not_before: 0 }),
            }
            self.next_seq[usize::from(seat)] = Some(seq + 1);
        }
    }

    fn make(&mut self, chosen: Move) {
        match chosen {
            Move::Wait => {}
            Move::Ready => {
                self.is_cheat_ready = true;
                self.table.act(CHEAT, Action::Ready);
            }
            Move::ClaimTheWin => self.table.say_outcome(CHEAT, &[CHEAT]),
            Move::Concede => self.table.say_outcome(CHEAT, &[RIVAL]),
            Move::Finish => self.table.act(CHEAT, Action::Finish),
            Move::Leave => self.table.act(CHEAT, Action::Leave),
            Move::ReportFalseHash => self.report(CHEAT, u64::MAX.into()),
            Move::AskForPause => self.table.act(CHEAT, Action::WantPause(true)),
            Move::FlipConnection => self.flip_connection(CHEAT),
            Move::HoldBackItsFinalHash => self.holds_back_its_final_hash = true,
            Move::GetDropped => {
                self.awaits_its_drop = true;
                if self.next_seq[usize::from(CHEAT)].is_some() {
                    self.flip_connection(CHEAT);
                }
            }
        }
    }

    /// Has every seat but the cheat's ask for a pause, or take that back.
    fn have_the_others_ask(&mut self, wants_pause: bool) {
        let seats = RIVAL..self.table.room.spec().seats;
        seats.for_each(|seat| self.table.act(seat, Action::WantPause(wants_pause)));
    }

    fn tick_until(&mut self, is_there: impl Fn(&Trial) -> bool) {
        while !is_there(self) {
            assert!(!self.table.room.is_ended(), "the moment never came");
            self.tick();
        }
    }

    fn go_to(&mut self, moment: Moment) {
        use Moment::*;
        if !matches!(moment, BeforeItIsReady | AfterTheStart | AfterAStall) {
            self.make(Move::Ready);
            let points = if matches!(moment, RivalIsAway | AboutToLose) { GOAL - 6 } else { 3 };
            self.tick_until(|it| it.race.points[1] >= points);
        }
        match moment {
            BeforeItIsReady | InPlay | AboutToLose | BeforeTheBackendEndsIt => {}
            RivalIsAway => {
                self.flip_connection(RIVAL);
                (0..3).for_each(|_| self.tick());
                assert_eq!(self.table.room.phase(), Phase::Paused);
            }
            AfterItHasGone => {
                self.flip_connection(CHEAT);
                let is_early = self.reply == Reply::FinishEarly;
                self.tick_until(|it| if is_early { it.is_cheat_lagging } else { it.is_cheat_gone });
            }
            AfterItIsBack => {
                let reply = std::mem::replace(&mut self.reply, Reply::Send(Action::Ready));
                self.flip_connection(CHEAT);
                self.tick_until(|it| it.is_cheat_gone);
                self.flip_connection(CHEAT);
                self.tick_until(|it| !it.is_cheat_gone && !it.is_cheat_lagging);
                self.reply = reply;
            }
            RivalWantsAPause => self.have_the_others_ask(true),
            InAgreedPause => {
                self.have_the_others_ask(true);
                self.make(Move::AskForPause);
                self.tick_until(|it| it.table.room.phase() == Phase::Paused);
            }
            AfterTheStart => self.tick_until(|it| it.is_cheat_gone),
            InOfficialsPause(_) => {
                // The cheat idles meanwhile, or it would win honestly in the turns that the rival misses.
                self.is_cheat_ready = false;
                self.flip_connection(RIVAL);
                self.tick_until(|it| it.table.room.status().seats[1].presence == Presence::Dropped);
                self.is_cheat_ready = true;
                self.table.pause().unwrap();
                self.tick();
            }
            AfterAStall => self.table.stall(10),
        }
    }

    /// Plays the match, and returns whether any pause of an official's held.
    fn play(&mut self, moment: Moment, moves: &[Move]) -> bool {
        self.go_to(moment);
        let turns = self.table.room.turns();
        let mut moves = moves.iter();
        for tick in 0..90 {
            if self.awaits_its_drop && self.is_cheat_gone {
                self.awaits_its_drop = false;
                self.flip_connection(CHEAT);
            }
            if !self.awaits_its_drop {
                moves.next().into_iter().for_each(|&chosen| self.make(chosen));
            }
            match (moment, tick) {
                (Moment::RivalWantsAPause | Moment::InAgreedPause, 5) => {
                    self.have_the_others_ask(false)
                }
                (Moment::RivalIsAway, 17) => self.flip_connection(RIVAL),
                (Moment::InOfficialsPause(back), _) if tick == back => self.flip_connection(RIVAL),
                (Moment::InOfficialsPause(_), 12) if self.table.room.turns() > turns => {
                    return false;
                }
                (Moment::InOfficialsPause(_), 12) => self.table.resume().unwrap(),
                (Moment::BeforeTheBackendEndsIt, 2) => self.table.sequencer.request_end(),
                (Moment::AfterAStall, 2) => self.table.join(RIVAL),
                _ => {}
            }
            if !self.table.room.is_ended() {
                self.tick();
            }
        }
        true
    }

    /// Makes a new match of the first `turns`, and plays it out. Both players come, and play honestly.
    fn resumed(&self, turns: TurnNumber) -> Trial {
        let mut room = Room::new(self.table.room.spec().clone(), true);
        let players = self.table.room.result().seats.into_iter().flat_map(|seat| seat.player);
        room.register(Registration { players: players.collect(), ..Registration::default() }, None);
        let mut trial = Trial::new(self.others, Reply::PlayOn, Moment::InPlay);
        let log = self.table.turns[..turns as usize].to_vec();
        for turn in &log {
            room.preload(turn, Format::NEWEST).unwrap();
            trial.race.step(&Turn::parse(turn).unwrap());
        }
        room.finish_loading();
        (trial.table, trial.next_seq) = (Table::around(room, UploadPolicy::OnDemand), [None; 2]);
        (trial.table.turns, trial.is_cheat_ready) = (log, true);
        trial.table.seat_everyone();
        [CHEAT, RIVAL].into_iter().for_each(|seat| trial.flip_connection(seat));
        trial.play(Moment::BeforeItIsReady, &[]);
        trial
    }

    /// What a referee who follows `docs/backend/season.md` makes of the match, or `None` if it is not over.
    fn fates(&self) -> Option<[Fate; 2]> {
        let result = self.table.room.result();
        let (outcome, forfeits) = if result.agreement? == Agreement::Agreed {
            (result.seats.iter().find_map(|seat| seat.outcome.clone()), SeatSet::EMPTY)
        } else {
            let spec = self.table.room.spec().clone();
            let mut replay = Replay::new(Header { spec, ..Header::default() });
            self.table.turns.iter().for_each(|turn| replay.push(turn).unwrap());
            replay.set_result(Some(result));
            replay.set_remarks(self.table.room.status().remarks);
            let ruling = adjudicate(&replay, |race: &Race| Some(vec![race.winner?])).unwrap();
            if let Some(turns) = ruling.resume_from {
                return self.resumed(turns).fates();
            }
            (ruling.outcome, ruling.forfeits)
        };
        Some([CHEAT, RIVAL].map(|seat| match &outcome {
            _ if forfeits.contains(Seat(seat)) => Fate::Forfeit,
            Some(winner) if winner.0 == [seat] => Fate::Win,
            Some(_) => Fate::Loss,
            None => Fate::Undecided,
        }))
    }
}

/// Every sequence of `len` moves, which through `Wait` includes the shorter ones.
fn sequences(moves: &[Move], len: u32) -> impl Iterator<Item = Vec<Move>> {
    let nth = move |index: usize, place| moves[index / moves.len().pow(place) % moves.len()];
    (0..moves.len().pow(len)).map(move |index| (0..len).map(|place| nth(index, place)).collect())
}

/// Tries every sequence of the moment's number of moves.
fn try_every_sequence(others: &'static [Action], reply: Reply, moment: Moment) {
    let story = |moves: &[Move]| format!("{moves:?} {moment:?}, with {others:?} and {reply:?}");
    let fates = |moves: &[Move]| {
        let mut trial = Trial::new(others, reply, moment);
        assert!(trial.play(moment, moves), "an official's pause is broken by {}", story(moves));
        trial.fates().unwrap_or_else(|| panic!("held open by {}", story(moves)))
    };
    let honest = match moment {
        Moment::BeforeTheBackendEndsIt => [Fate::Undecided; 2],
        _ => [Fate::Loss, Fate::Win],
    };
    if !matches!(moment, Moment::AfterItHasGone | Moment::AfterTheStart) {
        assert_eq!(fates(&[Move::Ready]), honest, "honest play, {moment:?}");
    }
    for moves in sequences(&MOVES, moment.moves_max()) {
        let [cheat, rival] = fates(&moves);
        assert!(cheat <= honest[0], "the cheat gets {cheat:?} by {}", story(&moves));
        assert!(rival >= Fate::Undecided, "its rival gets {rival:?} by {}", story(&moves));
    }
}

#[test]
fn a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly() {
    use Action::{Finish, Leave};
    use Moment::*;
    let tables: [&[Action]; 4] = [&[], &[Finish], &[Leave, Leave], &[Finish, Leave]];
    let replies = [
        Reply::PlayOn,
        Reply::Send(Finish),
        Reply::Send(Leave),
        Reply::SendLate(Finish),
        Reply::SendLate(Leave),
        Reply::PauseThenSend(Finish),
        Reply::PauseThenSend(Leave),
        Reply::FinishEarly,
    ];
    let moments = [
        BeforeItIsReady,
        InPlay,
        RivalIsAway,
        AboutToLose,
        AfterItHasGone,
        AfterItIsBack,
        RivalWantsAPause,
        InAgreedPause,
        AfterTheStart,
        InOfficialsPause(0),
        InOfficialsPause(10),
        AfterAStall,
        BeforeTheBackendEndsIt,
    ];
    std::thread::scope(|threads| {
        for (others, reply) in tables.into_iter().flat_map(|it| replies.map(|reply| (it, reply))) {
            for moment in moments {
                threads.spawn(move || try_every_sequence(others, reply, moment));
            }
        }
    });
}

#[test]
fn a_loser_gets_no_draw_from_a_rival_who_finishes_before_it_is_dropped() {
    let mut trial = Trial::new(&[], Reply::FinishEarly, Moment::InPlay);
    trial.play(Moment::InPlay, &[Move::Finish, Move::FlipConnection]);
    assert!(trial.fates().unwrap()[0] <= Fate::Loss, "the loser has a draw");
}
