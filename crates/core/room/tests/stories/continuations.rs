//! A suspension and a fork change no ruling, and no seat's share of the match's size.

use crate::forks::{
    ALL, assign, end, fork, fork_from, fork_with, gather, heritage, lobby, playing, suspend,
};
use crate::rulings::{Stalemate, replay_of};
use crate::table::{TRUE, Table, claim, seats, spec};
use fastrand::Rng;
use ironfield_client::{Ruling, adjudicate_regardless};
use ironfield_core_room::{HeritageError, LogReader, Order};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::ledger::SeatChange;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchSpec, PassGeneration, Seat, SeatSet, TurnNumber};
use std::collections::BTreeSet;

const FORGED: u64 = 666;

fn ruling(table: &Table) -> Ruling {
    adjudicate_regardless(&replay_of(table), |_: &Stalemate| None).unwrap()
}

/// The ids of all who forfeit.
fn losers(table: &Table) -> BTreeSet<String> {
    let (ruling, result) = (ruling(table), table.room.result());
    let last = ruling.forfeits.iter().map(|seat| result.seats[seat.index()].player.clone());
    let former = ruling.former_occupants.into_iter().filter(|it| it.forfeits);
    last.chain(former.map(|it| it.player)).flatten().collect()
}

fn substitute(table: &mut Table, seat: u8, player: &str) -> bool {
    let (seat, player) = (Seat(seat), Some(player.into()));
    let generation = PassGeneration(table.room.pass_generation(seat).0 + 1);
    table.order(Order::Reissue { seat, generation, player, token: generation.0.into() }).is_ok()
}

fn pad(table: &mut Table, seat: u8, inputs: u32) {
    let first = table.sequencer.attach(table.now, Seat(seat));
    for seq in first..first + inputs {
        table.act(seat, Action::Input { seq, payload: &[0; 1000], not_before: 0 });
        table.run(1);
    }
}

fn bytes(table: &Table) -> u64 {
    table.turns.iter().map(|turn| turn.len() as u64).sum()
}

/// Has these seats vouch for the next snapshot, and returns its turn.
fn vouch_for_next(table: &mut Table, voters: SeatSet, hash: u64) -> TurnNumber {
    let turn = table.room.turns().next_multiple_of(table.room.spec().snapshot_every_turns);
    table.run_through(turn);
    voters.iter().for_each(|seat| table.act(seat.0, Action::Vouch(claim(turn, hash, b""))));
    table.run(table.room.spec().snapshot_every_turns - 2);
    turn
}

/// Suspends a match with a snapshot for which these seats vouch, and returns its turn.
fn suspend_with_snapshot(table: &mut Table, voters: SeatSet, hash: u64) -> TurnNumber {
    table.sequencer.suspend(table.now).unwrap();
    table.run(1);
    let (turn, bytes) = (table.room.turns() - 1, lz4_flex::block::compress(b""));
    voters.iter().for_each(|seat| table.act(seat.0, Action::Vouch(claim(turn, hash, b""))));
    for _ in 0..400 {
        for (seat, turn) in std::mem::take(&mut table.asked) {
            let packed_len = bytes.len() as u32;
            table.act(seat, Action::Upload { turn, packed_len, offset: 0, bytes: &bytes });
        }
        table.run(1);
    }
    assert_eq!(table.room.archived_snapshots().last().unwrap().claim.turn, turn);
    turn
}

/// Eve and mal have forged a snapshot, which cat has loaded. Dan is honest.
fn with_a_forgery() -> Table {
    let spec = MatchSpec { snapshot_every_turns: 45, ..spec(4) };
    let policy = Policy { finish_timeout_s: 600, ..Policy::default() };
    let mut table = lobby(spec, &["eve", "mal", "dan", ""], policy);
    (0..3).for_each(|seat| table.join(seat));
    table.run(1);
    vouch_for_next(&mut table, seats(&[0, 1]), FORGED);
    assign(&mut table, 3, "cat").unwrap();
    table.join(3);
    table.run(5);
    table
}

#[test]
fn no_fork_of_a_fork_blames_a_player_who_only_loaded_a_forgery() {
    let mut table = with_a_forgery();
    let turn = suspend_with_snapshot(&mut table, seats(&[0, 1, 3]), FORGED);
    for generation in 0..3 {
        table = fork(&table, turn + 1);
        gather(&mut table);
        table.report(2, turn, TRUE);
        table.run(20);
        end(&mut table);
        assert_eq!(ruling(&table).dishonest, seats(&[0, 1]), "generation {generation}");
    }
}

#[test]
fn a_forgery_excuses_those_who_left_the_parent_after_it_and_nobody_who_comes_to_the_fork() {
    for (is_live, is_replaced) in [(false, false), (true, false), (false, true)] {
        let mut parent = with_a_forgery();
        if !is_replaced {
            parent.say_outcome(3, b"the forgers won");
        }
        parent.act(3, Action::Leave);
        parent.run(5);
        if is_replaced {
            assign(&mut parent, 3, "zoe").unwrap();
        }
        if !is_live {
            suspend(&mut parent);
        }
        let mut table = fork(&fork(&parent, ALL), ALL);
        gather(&mut table);
        table.report(2, table.room.turns() - 1, FORGED);
        table.report(0, table.room.turns() - 1, TRUE);
        table.run(20);
        end(&mut table);
        assert_eq!(losers(&table), ["dan".into()].into(), "{is_live} {is_replaced}");
    }
}

#[test]
fn a_false_hash_that_withdraws_a_forks_first_snapshot_is_flagged() {
    let mut parent = playing(&["ann", "bob"], Policy::default());
    let turn = suspend_with_snapshot(&mut parent, seats(&[0, 1]), TRUE);
    for ticks in [1, 1000] {
        let mut table = fork(&parent, ALL);
        gather(&mut table);
        table.run(ticks);
        table.report(1, turn, FORGED);
        table.run(30);
        end(&mut table);
        assert_eq!((&table.withdrawn, table.flagged()), (&vec![turn], vec![turn]));
        assert_eq!(ruling(&table).dishonest, seats(&[1]));
    }
}

#[test]
#[should_panic(expected = "nothing was flagged")]
fn a_second_hand_backer_that_withdraws_a_forks_first_snapshot_is_flagged() {
    let spec = MatchSpec { snapshot_every_turns: 45, ..spec(3) };
    let mut parent = lobby(spec, &["ann", "bob", ""], Policy::default());
    (0..2).for_each(|seat| parent.join(seat));
    parent.run(1);
    vouch_for_next(&mut parent, seats(&[0, 1]), TRUE);
    assign(&mut parent, 2, "cat").unwrap();
    parent.join(2);
    parent.run(5);
    let turn = suspend_with_snapshot(&mut parent, seats(&[0, 2]), TRUE);
    let mut table = fork(&parent, ALL);
    gather(&mut table);
    table.report(2, turn, FORGED);
    table.run(30);
    assert_eq!(table.withdrawn, [turn]);
    assert_eq!(table.flagged(), [turn], "nothing was flagged");
}

#[test]
fn a_fork_compares_no_hash_of_a_removed_forger_or_of_a_forgerys_loader() {
    let mut parent = with_a_forgery();
    let turn = suspend_with_snapshot(&mut parent, seats(&[0, 1, 3]), FORGED);
    let mut table = fork(&parent, turn + 1);
    for seat in [0, 1].map(Seat) {
        table.order(Order::Remove(seat, table.room.pass_generation(seat))).unwrap();
    }
    (2..4).for_each(|seat| table.join(seat));
    table.run(5);
    assert_eq!(table.room.phase(), Phase::Playing);
    (2..4).for_each(|seat| table.report(seat, turn, TRUE));
    table.run(30);
    assert_eq!(table.flagged(), [0u32; 0]);
}

#[test]
fn a_forgery_excuses_a_later_sittings_quitter_only_if_that_sitting_had_the_snapshot() {
    let mut first = with_a_forgery();
    suspend_with_snapshot(&mut first, seats(&[0, 1, 3]), FORGED);
    // That withdraws the snapshot, in a fork that never starts.
    let without_forgers = |table: &Table| {
        let mut table = fork(table, ALL);
        assert!(substitute(&mut table, 0, "ann") && substitute(&mut table, 1, "bob"));
        table.run(1);
        assert_eq!(table.room.archived_snapshots(), []);
        fork(&table, ALL)
    };
    // The forks before the `clean`th take the forgery over, and dan quits the `quit`th.
    for (clean, quit) in (0..3).flat_map(|clean| (0..3).map(move |quit| (clean, quit))) {
        let mut table = fork(&first, ALL);
        for sitting in 0..4 {
            table = match sitting == clean {
                true => without_forgers(&table),
                false => fork(&table, ALL),
            };
            gather(&mut table);
            table.run(5);
            if sitting == quit {
                table.act(2, Action::Leave);
            }
            table.run(5);
        }
        end(&mut table);
        assert_eq!(losers(&table).contains("dan"), quit >= clean, "{clean} {quit}");
    }
}

/// Bob misses the start, and his substitute max plays.
fn with_a_relieved_no_show() -> Table {
    let spec = MatchSpec { start_timeout_s: 1, ..spec(2) };
    let mut table = lobby(spec, &["ann", "bob"], Policy::default());
    table.join(0);
    table.run(20);
    assert!(substitute(&mut table, 1, "max"));
    table.join(1);
    table.run(20);
    suspend(&mut table);
    table
}

#[test]
fn a_no_show_whose_substitute_came_does_not_forfeit_when_that_one_misses_the_fork() {
    let mut table = fork(&with_a_relieved_no_show(), ALL);
    table.join(0);
    table.run(20);
    end(&mut table);
    assert_eq!(losers(&table), ["max".into()].into());
}

#[test]
fn a_forks_timeline_is_told_only_of_its_own_players() {
    let parent = with_a_relieved_no_show();
    let players = |table: &Table| {
        let occupants = table.room.result_of_own_turns().seats.remove(1).occupants;
        Vec::from_iter(occupants.into_iter().flat_map(|it| it.player))
    };
    assert_eq!(players(&parent), ["bob", "max"]);
    let mut table = fork(&parent, ALL);
    gather(&mut table);
    assert!(substitute(&mut table, 1, "zoe"));
    assert_eq!(players(&table), ["max", "zoe"]);
}

#[test]
fn a_forks_pause_ends_once_its_player_is_back_though_there_is_no_turn_to_report() {
    let policy = Policy { disconnect_pause_s: 30, end_on_no_show: true, ..Policy::default() };
    let mut parent = lobby(MatchSpec { start_timeout_s: 5, ..spec(2) }, &["ann", "bob"], policy);
    gather(&mut parent);
    parent.run(101);
    suspend(&mut parent);
    let mut table = fork(&parent, ALL);
    table.join(1);
    table.vanish(1);
    table.join(0);
    while table.room.phase() != Phase::Paused {
        table.run(1);
    }
    table.join(1);
    table.run(2);
    assert_eq!(table.room.phase(), Phase::Playing);
}

#[test]
fn a_fork_that_names_nobody_keeps_no_name_and_is_refused_if_it_would_lose_an_open_seat() {
    let mut parent = Table::playing(spec(2));
    parent.order(Order::Remove(Seat(1), PassGeneration(0))).unwrap();
    assign(&mut parent, 1, "cat").unwrap();
    parent.run(2);
    let mut nameless = heritage(&parent, ALL);
    nameless.name_nobody().unwrap();
    let seat = fork_from(&parent, &nameless, &[]).unwrap().room.result().seats.remove(1);
    assert_eq!((seat.player, seat.occupants), (None, vec![]));

    let parent = playing(&["ann", "bob", ""], Policy::default());
    assert_eq!(heritage(&parent, ALL).name_nobody(), Err(HeritageError::OpenSeat(Seat(2))));
}

#[test]
fn no_match_goes_on_from_a_turn_whose_leavers_outcome_was_omitted() {
    let mut parent = playing(&["ann", "bob", "cat"], Policy::default());
    parent.say_outcome(2, b"lost");
    parent.act(2, Action::Leave);
    parent.run(5);
    let mut ledger = parent.room.status().ledger.unwrap();
    ledger.0.get_mut(&Seat(2)).unwrap().last_mut().unwrap().change = SeatChange::OMITTED_OUTCOME;
    for (turns, error) in [(20, None), (ALL, Some(HeritageError::UnknownOutcome(Seat(2))))] {
        let cut = read(&parent, turns).finish(
            Some(&ledger),
            &parent.room.result(),
            &Default::default(),
            None,
        );
        assert_eq!(fork_from(&parent, &cut, &cut.players().unwrap()).err(), error);
    }
}

fn read(parent: &Table, turns: TurnNumber) -> LogReader {
    let mut reader = LogReader::new(parent.room.spec().clone(), turns);
    parent.turns.iter().for_each(|it| _ = reader.read(&Turn::parse(it).unwrap()).unwrap());
    reader
}

#[test]
fn one_seats_padding_ends_no_fork_and_is_not_held_against_its_substitute() {
    let mut parent = playing(&["ann", "bob"], Policy::default());
    pad(&mut parent, 1, 60);
    let (full, limit) = (bytes(&parent), bytes(&parent) * 9 / 10);
    assert!(!read(&parent, ALL).is_overfull(full, limit));
    assert!(read(&parent, ALL).is_overfull(full, full / 2));
    for (player, departed) in [("bob", seats(&[1])), ("max", SeatSet::EMPTY)] {
        let recast = fork_with(&parent, ALL, |players| players[1] = Some(player.into())).unwrap();
        let mut table = fork(&recast, ALL);
        gather(&mut table);
        table.sequencer.limit_size(full, limit);
        table.run(2);
        assert_eq!((table.room.phase(), table.sequencer.departed()), (Phase::Playing, departed));
    }
}

/// A seeded match. Ann is honest and stays, and the others do as they please.
struct Game {
    rng: Rng,
    table: Table,
    may_forge: bool,
    connected: SeatSet,
    /// The seats whose player has lied. They get no substitute, since a reissue would excuse that.
    liars: SeatSet,
    names: u32,
    /// Those who have forfeited in the sittings so far.
    losers: BTreeSet<String>,
}

#[derive(Debug, PartialEq)]
struct Verdict {
    losers: BTreeSet<String>,
    /// Who is put out once the match is full, and whether it then goes on.
    culprits: SeatSet,
    goes_on: bool,
}

impl Game {
    const SEATS: u8 = 5;

    fn new(seed: u64, may_forge: bool) -> Game {
        let (start_timeout_s, drop_after_s, snapshot_every_turns) = (1, 1, 45);
        let spec =
            MatchSpec { start_timeout_s, drop_after_s, snapshot_every_turns, ..spec(Game::SEATS) };
        let policy = Policy { finish_timeout_s: 86_400, ..Policy::default() };
        let mut rng = Rng::with_seed(seed);
        let connected = SeatSet::all(Game::SEATS - rng.u8(..2));
        let table = lobby(spec, &["ann", "bob", "cat", "dan", "eve"], policy);
        let (liars, names, losers) = Default::default();
        let mut game = Game { rng, table, may_forge, connected, liars, names, losers };
        game.start();
        game
    }

    fn start(&mut self) {
        self.connected.iter().for_each(|seat| self.table.join(seat.0));
        self.table.run(40);
    }

    fn away(&self) -> SeatSet {
        SeatSet::all(Game::SEATS) - self.connected - self.table.sequencer.departed()
    }

    fn come(&mut self, seat: Seat) {
        self.connected.insert(seat);
        self.table.join(seat.0);
        self.table.run(15);
        pad(&mut self.table, seat.0, 1);
    }

    /// Does one thing, and waits for all that follows from it.
    fn step(&mut self) {
        self.names += 1;
        let (seat, name) = (self.rng.u8(1..Game::SEATS), format!("player {}", self.names));
        let (table, coin) = (&mut self.table, self.rng.bool());
        let is_connected = self.connected.contains(Seat(seat));
        let mut has_new_player = false;
        match self.rng.u8(..10) {
            0 if is_connected => pad(table, seat, 10),
            1 | 2 if is_connected => {
                if coin {
                    table.say_outcome(seat, b"I won");
                }
                table.act(seat, Action::Leave);
                self.connected.remove(Seat(seat));
            }
            3 => {
                table.vanish(seat);
                self.connected.remove(Seat(seat));
            }
            4 if is_connected => {
                let turn = table.room.turns() - 1;
                table.report(0, turn, TRUE);
                table.report(seat, turn, FORGED);
                self.liars.insert(Seat(seat));
            }
            5 if self.may_forge && self.connected.len() > 2 => {
                vouch_for_next(table, self.connected - seats(&[0]), FORGED);
            }
            6 | 7 => has_new_player = assign(table, seat, &name).is_ok(),
            8 | 9 if !self.liars.contains(Seat(seat)) => {
                has_new_player = substitute(table, seat, &name);
            }
            _ => {}
        }
        if has_new_player {
            self.liars.remove(Seat(seat));
            self.connected.remove(Seat(seat));
            if coin {
                self.come(Seat(seat));
            }
        }
        self.table.run(60);
    }

    fn suspend_and_fork(&mut self) {
        suspend(&mut self.table);
        self.losers.extend(losers(&self.table));
        self.table = fork(&self.table, ALL);
        self.start();
    }

    /// It leaves out those who are still away. To miss a fork's start is an offence of its own.
    fn verdict(mut self) -> Verdict {
        let (away, table) = (self.away(), &mut self.table);
        let (sent, departed) = (1000 * table.inputs().len() as u64, table.sequencer.departed());
        table.sequencer.limit_size(sent, sent * 9 / 10);
        table.run(1);
        let culprits = table.sequencer.departed() - departed;
        let goes_on = table.room.phase() == Phase::Playing;
        table.run(1);
        end(table);
        self.losers.extend(losers(table));
        for seat in (away | culprits).iter() {
            self.losers.remove(&table.room.result().seats.remove(seat.index()).player.unwrap());
        }
        Verdict { losers: self.losers, culprits, goes_on }
    }
}

#[test]
fn a_line_of_forks_from_any_point_gets_the_forfeits_and_the_size_that_its_parent_would_have() {
    for (seed, steps) in (0..100).flat_map(|seed| (1..14).map(move |steps| (seed, steps))) {
        let after = |forks| {
            let mut game = Game::new(seed, true);
            (0..steps).for_each(|_| game.step());
            (0..forks).for_each(|_| game.suspend_and_fork());
            game.verdict()
        };
        assert_eq!(after(1 + seed % 2), after(0), "seed {seed}, after {steps} steps");
    }
}

/// It has no forgery, since one excuses nothing that is done in a later sitting.
#[test]
fn a_match_that_is_played_in_several_sittings_gets_the_same_forfeits_and_size_as_in_one() {
    for (seed, first) in (0..100).flat_map(|seed| (0..12).map(move |first| (seed, first))) {
        let play = |is_forked| {
            let mut game = Game::new(seed, false);
            for steps in [first, seed % 5, 12 - first] {
                game.away().iter().for_each(|seat| game.come(seat));
                if is_forked {
                    game.suspend_and_fork();
                }
                (0..steps).for_each(|_| game.step());
            }
            game.verdict()
        };
        assert_eq!(play(true), play(false), "seed {seed}, forked after {first} steps");
    }
}
