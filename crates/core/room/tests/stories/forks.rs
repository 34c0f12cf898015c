//! A fork has the seats that its parent had at its turn.

use crate::table::{Table, spec};
use ironfield_client::{Game, adjudicate};
use ironfield_core_room::{
    Announcement, Heritage, HeritageError, LogReader, Order, OrderError, Room, UploadPolicy,
    Vacancy,
};
use ironfield_protocol::api::{Phase, Presence, RoomStatus};
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::ledger::{Ledger, LedgerEntry, SeatChange};
use ironfield_protocol::registration::{Policy, Registration, RegistrationError};
use ironfield_protocol::replay::{Header, Replay, Seating, stream};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{
    Digest, Exit, MatchSpec, Outcome, PassGeneration, Seat, StateHash, TurnNumber,
};
use std::io::Read;

pub const ALL: TurnNumber = TurnNumber::MAX;

/// A lobby with these players. An empty id leaves its seat open.
pub fn lobby(spec: MatchSpec, players: &[&str], policy: Policy) -> Table {
    let (mut room, players) =
        (Room::new(spec, false), players.iter().map(|&it| it.into()).collect());
    room.register(Registration { players, policy, ..Registration::default() }, None);
    Table::around(room, UploadPolicy::OnDemand)
}

/// Everybody comes who can, and a tick goes by.
pub fn gather(table: &mut Table) {
    for (seat, status) in (0..).zip(table.room.status().seats) {
        if !status.vacant {
            table.join(seat);
            table.reporting.insert(Seat(seat));
        }
    }
    table.run(1);
}

pub fn playing(players: &[&str], policy: Policy) -> Table {
    let mut table = lobby(spec(players.len() as u8), players, policy);
    gather(&mut table);
    table.run(19);
    table
}

pub fn assign(table: &mut Table, seat: u8, player: &str) -> Result<(), OrderError> {
    let (seat, Digest(digest)) = (Seat(seat), Digest::of(player.as_bytes()));
    table.order(Order::Announce {
        key: u64::from_le_bytes(*digest.first_chunk().unwrap()),
        announcement: Announcement::Assignment { seat, player: Some(player.into()), data: vec![] },
        vacancy: Some(Vacancy {
            generation: table.room.pass_generation(seat),
            turns: table.room.turns(),
        }),
    })
}

/// Suspends a match, and waits for no snapshot.
pub fn suspend(table: &mut Table) {
    table.sequencer.suspend(table.now).unwrap();
    table.run(1);
    end(table);
}

pub fn end(table: &mut Table) {
    table.sequencer.request_end();
    table.run(30);
}

pub fn heritage(parent: &Table, turns: TurnNumber) -> Heritage {
    let mut reader = LogReader::new(parent.room.spec().clone(), turns);
    parent.turns.iter().for_each(|it| _ = reader.read(&Turn::parse(it).unwrap()).unwrap());
    let (status, result) = (parent.room.status(), parent.room.result());
    if !parent.room.is_ended() {
        return reader.finish(status.ledger.as_ref(), &result, &status.remarks, Some(&status));
    }
    // An ended match may be known only by an uploaded replay.
    let seating = Seating { ledger: status.ledger, is_sealed: false };
    let (mut file, annex) = (Vec::new(), (&result, &status.remarks, &seating));
    stream::plain_file(std::io::empty(), Some(annex)).read_to_end(&mut file).unwrap();
    let (result, remarks, seating) = stream::result(&file[..], file.len() as u64).unwrap().unwrap();
    reader.finish(seating.ledger.as_ref(), &result, &remarks, None)
}

/// Forks a match as the API does, with the players that `recast` leaves.
pub fn fork_with(
    parent: &Table,
    turns: TurnNumber,
    recast: impl FnOnce(&mut [Option<String>]),
) -> Result<Table, HeritageError> {
    let heritage = heritage(parent, turns);
    let mut players = heritage.players()?;
    recast(&mut players);
    fork_from(parent, &heritage, &players)
}

/// It takes over the parent's newest archived snapshot.
pub fn fork_from(
    parent: &Table,
    heritage: &Heritage,
    players: &[Option<String>],
) -> Result<Table, HeritageError> {
    let (players, policy) = (Registration::players_of(players).unwrap(), parent.room.policy());
    let mut registration = Registration { players, policy, ..Registration::default() };
    heritage.pass_on(&mut registration)?;
    registration.check(parent.room.spec()).unwrap();
    let (format, turns) = (parent.format, parent.turns[..heritage.turns as usize].to_vec());
    let mut room = Room::new(parent.room.spec().clone(), true);
    room.register(format.read_tagged(&format.tagged(&registration)).unwrap().1, None);
    turns.iter().for_each(|turn| room.preload(turn, format).unwrap());
    let snapshot =
        parent.room.archived_snapshots().into_iter().rfind(|it| it.claim.turn < heritage.turns);
    snapshot.into_iter().for_each(|it| room.inherit(it, format));
    room.finish_loading();
    let mut table = Table::around(room, UploadPolicy::OnDemand);
    table.use_format(format);
    table.turns = turns;
    Ok(table)
}

pub fn fork(parent: &Table, turns: TurnNumber) -> Table {
    fork_with(parent, turns, |_| {}).unwrap()
}

/// Each seat's player, in brackets if it has gone.
fn cast(table: &Table) -> String {
    let seats = table.room.result().seats.into_iter().zip(table.room.status().seats);
    let names = seats.map(|(result, status)| match result.player {
        None if result.open => "-".into(),
        player if status.vacant => format!("({})", player.unwrap_or_default()),
        player => player.unwrap_or_default(),
    });
    Vec::from_iter(names).join(" ")
}

/// Bob leaves in turn 20. In turn 30 dan gets his seat, and eve an open one.
fn backfilled(format: Format) -> Table {
    let mut table = lobby(spec(4), &["ann", "bob", "cat", ""], Policy::default());
    table.use_format(format);
    gather(&mut table);
    table.run(19);
    table.act(1, Action::Leave);
    table.run(10);
    assign(&mut table, 1, "dan").unwrap();
    assign(&mut table, 3, "eve").unwrap();
    table.run(10);
    suspend(&mut table);
    table
}

#[test]
fn a_rewind_of_a_fork_has_the_players_of_its_turn() {
    let resumed = fork(&fork(&backfilled(Format::NEWEST), ALL), ALL);
    let casts = [20, 25, 31].map(|turns| cast(&fork(&resumed, turns)));
    assert_eq!(casts, ["ann bob cat -", "ann (bob) cat -", "ann dan cat eve"]);
}

#[test]
fn a_fork_that_lists_no_former_players_is_not_rewound_to_their_turns() {
    let resumed = fork(&backfilled(Format(2)), ALL);
    let refusal = fork_with(&resumed, 30, |_| {}).err();
    assert_eq!(refusal, Some(HeritageError::UnknownPlayer(Seat(1), 30)));
    assert_eq!(cast(&fork(&resumed, 31)), "ann dan cat eve");
}

#[test]
fn a_fork_may_leave_open_a_seat_that_its_parent_had_assigned() {
    let mut table = fork_with(&backfilled(Format::NEWEST), ALL, |it| it[3] = None).unwrap();
    assert_eq!(cast(&table), "ann dan cat -");
    assert_eq!(assign(&mut table, 3, "fay"), Ok(()));
}

#[test]
fn seats_that_go_in_a_last_pause_stay_gone_in_a_fork_and_in_its_rewind_and_are_no_no_shows() {
    for close in [|_: &mut Table| {}, end, suspend] {
        let strict = Policy { end_on_no_show: true, ..Policy::default() };
        let mut parent = playing(&["ann", "bob", "cat", "dan"], strict);
        parent.pause().unwrap();
        parent.run(2);
        parent.act(2, Action::Leave);
        parent.order(Order::Remove(Seat(3), Default::default())).unwrap();
        parent.run(2);
        close(&mut parent);
        let mut table = fork(&parent, ALL);
        let start = table.room.turns();
        assert_eq!(cast(&table), "ann bob (cat) (dan)");
        gather(&mut table);
        table.run(5);
        assert!(table.room.phase() == Phase::Playing && !table.room.result().seats[2].no_show);
        let rewound = fork(&table, start);
        assert_eq!(cast(&rewound), "ann bob (cat) (dan)");
        assert!(rewound.room.result().seats[3].removed);
    }
}

#[test]
fn a_dropped_player_who_is_removed_and_replaced_in_the_last_pause_stays_gone_in_a_fork() {
    let mut parent = playing(&["ann", "bob", "cat", "dan"], Policy::default());
    parent.say_outcome(1, b"bob wins");
    parent.run(2);
    parent.vanish(1);
    parent.run(10 * parent.room.spec().drop_after_s + 10);
    parent.pause().unwrap();
    parent.run(2);
    parent.order(Order::Remove(Seat(1), Default::default())).unwrap();
    parent.run(2);
    assert_eq!(cast(&fork(&parent, ALL)), "ann (bob) cat dan");
    assign(&mut parent, 1, "eve").unwrap();
    parent.run(2);
    assert_ne!(cast(&fork(&parent, ALL)), "ann bob cat dan", "the fork expects a removed player");
}

#[test]
fn a_seat_that_left_in_the_last_pause_of_a_cut_off_match_stays_gone_in_its_fork() {
    let mut parent = playing(&["ann", "bob", "cat"], Policy::default());
    parent.pause().unwrap();
    parent.run(2);
    parent.act(2, Action::Leave);
    parent.run(2);
    let mut reader = LogReader::new(parent.room.spec().clone(), ALL);
    parent.turns.iter().for_each(|it| _ = reader.read(&Turn::parse(it).unwrap()).unwrap());
    let status = RoomStatus { phase: Phase::CutOff, ..parent.room.status() };
    let players = ["ann", "bob", "max"].map(String::from).into();
    let mut registration = Registration { players, ..Registration::default() };
    let passed_on = reader
        .finish(status.ledger.as_ref(), &parent.room.result(), &status.remarks, Some(&status))
        .pass_on(&mut registration);
    assert_eq!(passed_on, Err(HeritageError::SeatGone(Seat(2))));
}

#[test]
fn a_loser_cannot_hold_open_the_fork_of_a_game_whose_winner_has_left() {
    let mut parent = playing(&["ann", "bob"], Policy::default());
    parent.finish_with(0, b"ann wins");
    parent.act(0, Action::Leave);
    parent.run(5);
    assert_eq!(fork(&parent, 20).room.result().seats[0].outcome, None);
    let mut table = fork(&parent, ALL);
    gather(&mut table);
    table.run(140);
    assert!(table.room.is_ended());
    assert_eq!(table.room.result().seats[0], parent.room.result().seats[0]);
}

#[test]
fn a_fork_does_not_wait_for_a_player_because_its_parent_did() {
    let mut parent =
        playing(&["ann", "bob", "cat"], Policy { disconnect_pause_s: 20, ..Policy::default() });
    parent.vanish(2);
    parent.run(60);
    assert_eq!(parent.room.phase(), Phase::Paused);
    suspend(&mut parent);
    let mut table = fork(&parent, ALL);
    gather(&mut table);
    assert_eq!(table.room.phase(), Phase::Playing);
}

#[test]
fn a_player_who_was_dropped_from_the_parent_is_connected_in_the_forks_lobby() {
    let mut parent = playing(&["ann", "bob"], Policy::default());
    parent.vanish(1);
    parent.run(10 * parent.room.spec().drop_after_s + 10);
    assert_eq!(parent.room.status().seats[1].presence, Presence::Dropped);
    let mut table = fork(&parent, ALL);
    table.join(1);
    table.run(1);
    assert_eq!(table.room.status().seats[1].presence, Presence::Connected);
}

#[test]
fn a_fork_keeps_the_players_of_a_match_that_names_only_some() {
    let mut parent = Table::playing(spec(3));
    parent.act(2, Action::Leave);
    parent.run(1);
    assign(&mut parent, 2, "dan").unwrap();
    parent.run(1);
    let table = fork(&parent, ALL);
    assert_eq!([cast(&table), cast(&fork(&table, 1))], ["  dan", "  "]);
}

#[test]
fn a_line_of_forks_lists_no_more_occupants_than_one_match_can_have() {
    let mut table = playing(&["ann", "bob"], Policy::default());
    for sitting in 0..2 {
        for count in 0..1400 {
            table.order(Order::Remove(Seat(1), table.room.pass_generation(Seat(1)))).unwrap();
            assign(&mut table, 1, &format!("{sitting} {count}")).unwrap();
            table.run(1);
        }
        table = fork(&table, ALL);
        gather(&mut table);
    }
    assert_eq!(table.room.result().seats[1].occupants.len(), 2501);
    assert_eq!(cast(&fork(&table, 1021)), "ann 0 1000");
    assert!(matches!(fork_with(&table, 30, |_| {}), Err(HeritageError::UnknownPlayer(..))));
}

#[test]
fn a_player_who_is_removed_in_the_last_pause_is_no_no_show_in_a_fork() {
    let mut parent = playing(&["ann", "bob", "cat"], Policy::default());
    parent.pause().unwrap();
    parent.run(2);
    parent.order(Order::Remove(Seat(2), Default::default())).unwrap();
    parent.run(2);
    assert!(!parent.room.result().seats[2].no_show);
    let mut table = fork(&parent, ALL);
    gather(&mut table);
    end(&mut table);
    assert!(!table.room.result().seats[2].no_show, "one who played is a no-show");
}

/// A fork of all the turns, which gives seat 2 to this player or leaves it open.
fn recast(parent: &Table, player: Option<&str>) -> Table {
    fork_with(parent, ALL, |it| it[2] = player.map(String::from)).unwrap()
}

#[test]
fn a_fork_lists_the_first_player_of_a_seat_that_it_gives_to_another() {
    let table = recast(&playing(&["ann", "bob", "cat"], Policy::default()), Some("max"));
    assert_eq!(cast(&table), "ann bob max");
    let first = table.room.result().seats[2].occupants.first().and_then(|it| it.player.clone());
    assert_eq!(first.as_deref(), Some("cat"), "the fork omits a player of its turns");
}

#[test]
fn a_seat_that_a_fork_filled_is_open_in_its_rewind() {
    let parent = playing(&["ann", "bob", ""], Policy::default());
    assert_eq!(cast(&fork(&parent, 10)), "ann bob -");
    let rewound = fork(&recast(&parent, Some("dan")), 10);
    assert_eq!(cast(&rewound), "ann bob -", "the rewind has a later player");
}

#[test]
fn a_seat_that_a_fork_opened_has_its_player_in_its_rewind() {
    let parent = playing(&["ann", "bob", "cat"], Policy::default());
    assert_eq!(cast(&fork(&parent, 10)), "ann bob cat");
    let rewound = fork(&recast(&parent, None), 10);
    assert_eq!(cast(&rewound), "ann bob cat", "the rewind lacks a player");
}

#[test]
fn a_backfilled_seat_that_forks_opened_and_filled_can_be_rewound() {
    let mut parent = playing(&["ann", "bob", "cat"], Policy::default());
    parent.order(Order::Remove(Seat(2), Default::default())).unwrap();
    assign(&mut parent, 2, "dan").unwrap();
    parent.run(10);
    assert_eq!(cast(&fork(&recast(&parent, Some("eve")), 10)), "ann bob cat");
    let refilled = recast(&recast(&parent, None), Some("eve"));
    let rewound = fork_with(&refilled, 10, |_| {}).expect("the rewind is refused");
    assert_eq!(cast(&rewound), "ann bob cat");
}

#[test]
fn a_removal_after_the_cut_does_not_reach_a_fork_though_the_player_had_left() {
    let mut parent = playing(&["ann", "bob", "cat"], Policy::default());
    parent.finish_with(2, b"cat lost");
    parent.act(2, Action::Leave);
    parent.run(5);
    let then = parent.room.result().seats.remove(2);
    parent.order(Order::Remove(Seat(2), Default::default())).unwrap();
    assign(&mut parent, 2, "dan").unwrap();
    parent.run(5);
    assert_eq!(fork(&parent, 22).room.result().seats[2], then);
}

#[test]
fn a_seat_that_a_fork_opened_lists_its_former_player_and_then_its_next() {
    let mut table = recast(&playing(&["ann", "bob", "cat"], Policy::default()), None);
    let listed = |table: &Table| {
        let occupants = table.room.result().seats.remove(2).occupants.into_iter();
        Vec::from_iter(occupants.map(|it| (it.player.unwrap(), it.from_turn, it.exit)))
    };
    let cat = ("cat".into(), None, Some(Exit::Removed));
    assert_eq!(listed(&table), std::slice::from_ref(&cat));
    assert!(table.room.players().any(|it| it == "cat"));
    gather(&mut table);
    assign(&mut table, 2, "dan").unwrap();
    assert_eq!(listed(&table), [cat, ("dan".into(), Some(21), None)]);
    end(&mut table);
    assert_eq!(former_players_who_forfeit(&table), [""; 0]);
}

#[test]
fn a_cut_off_keeps_later_removals_and_substitutes_up_to_a_seats_next_assignment() {
    for format in [Format(3), Format::NEWEST] {
        let mut table = lobby(spec(5), &["ann", "bob", "cat", "dan", ""], Policy::default());
        table.use_format(format);
        gather(&mut table);
        table.run(9);
        let remove = |table: &mut Table, seat| {
            table.order(Order::Remove(Seat(seat), table.room.pass_generation(Seat(seat)))).unwrap();
        };
        let reissue = |table: &mut Table, seat, player: Option<&str>| {
            let generation = PassGeneration(table.room.pass_generation(Seat(seat)).0 + 1);
            let player = player.map(String::from);
            table.order(Order::Reissue { seat: Seat(seat), generation, player, token: 1 }).unwrap();
        };
        reissue(&mut table, 1, Some("max"));
        let (mut kept, turns) = (table.room.clone(), table.turns.clone());
        reissue(&mut table, 0, None);
        reissue(&mut table, 1, Some("zoe"));
        table.run(5);
        remove(&mut table, 2);
        assign(&mut table, 2, "eve").unwrap();
        assign(&mut table, 4, "fay").unwrap();
        table.run(5);
        reissue(&mut table, 2, Some("gus"));
        remove(&mut table, 3);
        remove(&mut table, 4);
        kept.keep_later_orders(&table.room);
        let seats = kept.result().seats;
        let said = seats.iter().map(|it| (it.removed, it.pass_generation.0, it.occupants.len()));
        let expected = [(false, 1, 0), (false, 2, 3), (true, 1, 0), (true, 1, 0), (false, 0, 0)];
        assert_eq!(Vec::from_iter(said), expected);
        (table.room, table.turns) = (kept, turns);
        assert_eq!(cast(&fork(&table, ALL)), "ann zoe (cat) (dan) -");
    }
}

fn ledger_entries(table: &Table) -> usize {
    table.room.status().ledger.unwrap().0.values().map(Vec::len).sum()
}

#[test]
fn a_player_who_goes_and_returns_for_ever_adds_nothing_to_the_ledger() {
    let spec = MatchSpec { drop_after_s: 1, ..spec(3) };
    let policy = Policy { finish_timeout_s: 86_400, ..Policy::default() };
    let mut table = lobby(spec, &["ann", "bob", "cat"], policy);
    gather(&mut table);
    table.finish_with(2, b"cat lost");
    table.act(2, Action::Leave);
    table.run(1);
    let entries = ledger_entries(&table);
    for _ in 0..300 {
        table.vanish(1);
        table.run(15);
        table.join(1);
        // One who has left may still connect, and say so again.
        table.join(2);
        table.act(2, Action::Leave);
        table.run(15);
    }
    assert_eq!(table.when(|it| matches!(it, Event::Dropped { .. })).len(), 300);
    assert_eq!(ledger_entries(&table), entries);
}

#[test]
fn the_ledger_is_bounded_however_often_a_seat_changes_hands() {
    let policy = Policy { finish_timeout_s: 86_400, ..Policy::default() };
    let mut table = playing(&["ann", "bob", "cat"], policy);
    for count in 0..600 {
        table.say_outcome(2, &[7; 1024]);
        table.act(2, Action::Leave);
        table.run(1);
        table.order(Order::Remove(Seat(2), table.room.pass_generation(Seat(2)))).unwrap();
        assign(&mut table, 2, &count.to_string()).unwrap();
        table.join(2);
        table.run(2);
    }
    let entries = table.room.status().ledger.unwrap().0.into_values().flatten();
    assert_eq!(entries.filter(|it| matches!(it.change, SeatChange::GaveOutcome(..))).count(), 250);
    let before = ledger_entries(&table);
    for count in 1..=3000 {
        let (generation, player) = (PassGeneration(count), Some(count.to_string()));
        table.order(Order::Reissue { seat: Seat(1), generation, player, token: 1 }).unwrap();
    }
    assert_eq!(ledger_entries(&table), before + 500);
    assert_eq!(cast(&fork(&table, 10)), "ann 3000 cat");
}

#[test]
fn a_ledger_that_no_match_could_have_written_is_refused() {
    let entry = |turn, change| LedgerEntry { turn, change };
    let began = |id: String| SeatChange::Began { player: Some(id), is_open: false };
    let forgeries = [
        (2, vec![]),
        (0, vec![entry(0, began("a".repeat(65)))]),
        (0, vec![entry(0, began("ann".into())), entry(0, began("bob".into()))]),
        (0, vec![entry(5, SeatChange::Left), entry(4, SeatChange::Removed)]),
        (0, vec![entry(5, SeatChange::Left), entry(5, SeatChange::Left)]),
        (0, vec![entry(5, SeatChange::GaveOutcome(Outcome(vec![0; 1025]), 5))]),
    ];
    for (seat, entries) in forgeries {
        let ledger = Some(Ledger([(Seat(seat), entries)].into()));
        let checked = Registration { ledger: ledger.map(Box::new), ..Registration::default() }
            .check(&spec(2));
        assert_eq!(checked, Err(RegistrationError::Inherited(Seat(seat))));
    }
}

/// A game that the first input wins.
struct Buzzer(Option<u8>);

impl Game for Buzzer {
    fn begin(_: &MatchSpec) -> Buzzer {
        Buzzer(None)
    }

    fn step(&mut self, turn: &Turn) {
        self.0 = self.0.or(turn.inputs().next().map(|it| it.seat.0));
    }

    fn hash(&self) -> StateHash {
        crate::table::TRUE.into()
    }

    fn save(&self) -> Vec<u8> {
        Vec::from_iter(self.0)
    }

    fn load(state: &[u8]) -> Option<Buzzer> {
        Some(Buzzer(state.first().copied()))
    }
}

fn former_players_who_forfeit(table: &Table) -> Vec<String> {
    let mut replay = Replay::new(Header { spec: table.room.spec().clone(), ..Header::default() });
    table.turns.iter().for_each(|turn| replay.push(turn).unwrap());
    replay.set_result(Some(table.room.result()));
    let ruling = adjudicate(&replay, |game: &Buzzer| Some(vec![game.0?])).unwrap();
    ruling.former_occupants.into_iter().filter(|it| it.forfeits).flat_map(|it| it.player).collect()
}

#[test]
fn a_replaced_player_gets_the_same_ruling_in_two_sittings_as_in_one() {
    for (sittings, is_decided) in
        [(1, true), (2, true), (3, true), (1, false), (2, false), (3, false)]
    {
        let mut table = playing(&["ann", "bob", "cat"], Policy::default());
        table.act(2, Action::Leave);
        table.run(2);
        assign(&mut table, 2, "dan").unwrap();
        gather(&mut table);
        for _ in 1..sittings {
            suspend(&mut table);
            assert_eq!(former_players_who_forfeit(&table), [""; 0]);
            table = fork(&table, ALL);
            gather(&mut table);
        }
        if is_decided {
            table.act(0, Action::Input { seq: 1, payload: b"", not_before: 0 });
            table.run(1);
        }
        end(&mut table);
        let quitters = Vec::from_iter((!is_decided).then_some("cat"));
        assert_eq!(former_players_who_forfeit(&table), quitters, "in {sittings} sittings");
    }
}

#[test]
#[should_panic(expected = "a loser has delayed the start")]
fn a_loser_who_pretends_to_load_delays_a_forks_start_by_no_more_than_two_minutes() {
    let mut parent = playing(&["ann", "bob"], Policy::default());
    parent.run(12_000);
    let mut table = fork(&parent, ALL);
    table.join(0);
    table.sequencer.attach(table.now, Seat(1));
    table.run(10 * (table.room.spec().start_timeout_s + 121));
    assert!(table.room.phase() == Phase::Playing, "a loser has delayed the start");
}
