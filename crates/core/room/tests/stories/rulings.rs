//! Random matches, in which two seats do as they please and change hands. The ruling must blame nobody else.

use crate::seating::{assignment, come};
use crate::table::{TRUE, Table, claim, seats, spec};
use fastrand::Rng;
use ironfield_client::{AdjudicationError, Game, Ruling, adjudicate, adjudicate_regardless};
use ironfield_core_room::Order;
use ironfield_protocol::client::Action;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchSpec, PassGeneration, Seat, SeatSet, StateHash, TurnNumber};
use std::collections::BTreeMap;

const HONEST: Seat = Seat(0);
const TURNS_TO_COME: TurnNumber = 100;

/// A game that is never decided.
pub struct Stalemate;

impl Game for Stalemate {
    fn begin(_: &MatchSpec) -> Stalemate {
        Stalemate
    }

    fn step(&mut self, _: &Turn) {}

    fn hash(&self) -> StateHash {
        TRUE.into()
    }

    fn save(&self) -> Vec<u8> {
        Vec::new()
    }

    fn load(_: &[u8]) -> Option<Stalemate> {
        Some(Stalemate)
    }
}

struct Story {
    rng: Rng,
    table: Table,
    next_input: [u32; 3],
    /// The players who were given an empty seat and have not connected, and how many turns the match had then.
    expected: BTreeMap<String, TurnNumber>,
}

impl Story {
    fn in_play_after(&self, turns: TurnNumber) -> SeatSet {
        let mut playing = SeatSet::EMPTY;
        for (_, event) in self.table.events().into_iter().filter(|it| it.0 < turns) {
            match event {
                Event::Started { present } => playing = present,
                Event::Joined { seat } => playing.insert(seat),
                Event::Left { seat } | Event::Dropped { seat } => playing.remove(seat),
                _ => {}
            }
        }
        playing
    }

    fn move_rival(&mut self, seat: u8) {
        let (table, next_input) = (&mut self.table, &mut self.next_input[usize::from(seat)]);
        match self.rng.u8(..12) {
            0..3 if !table.room.result().seats[usize::from(seat)].removed => {
                let player = table.room.result().seats.remove(seat.into()).player;
                self.expected.remove(&player.unwrap());
                *next_input = table.sequencer.attach(table.now, Seat(seat));
                table.act(seat, Action::Ready);
            }
            3..6 => table.vanish(seat),
            6..9 => {
                for _ in 0..32 * self.rng.u32(..2) {
                    table.act(
                        seat,
                        Action::Input { seq: *next_input, payload: &[0; 1000], not_before: 0 },
                    );
                    *next_input += 1;
                }
                table
                    .act(seat, [Action::Leave, Action::Finish, Action::Ready][self.rng.usize(..3)]);
            }
            9 => table.say_outcome(seat, b"I won"),
            10 => table.report(seat, table.room.turns() / 10 * 10, 666),
            _ => {}
        }
    }

    fn give_order(&mut self, seat: Seat) {
        let (key, generation) = (self.rng.u64(..), self.table.room.pass_generation(seat));
        let (name, turns) = (format!("{key:x}"), self.table.room.turns());
        let order = match self.rng.u8(..6) {
            0 => Order::Remove(seat, generation),
            1..3 => assignment(&self.table, key, seat.0, &name),
            _ => {
                let (generation, player) = (PassGeneration(generation.0 + 1), Some(name.clone()));
                Order::Reissue { seat, generation, player, token: key }
            }
        };
        if self.table.order(order).is_ok() && turns > 0 && !self.in_play_after(turns).contains(seat)
        {
            self.expected.insert(name, turns);
        }
    }

    /// The honest player comes in time, sees each turn late, and leaves when she sees that her rivals have gone.
    fn play(seed: u64) -> Story {
        let spec =
            MatchSpec { start_timeout_s: 10, drop_after_s: 4, seat_bytes_per_s: 2048, ..spec(3) };
        let (mut rng, table) = (Rng::with_seed(seed), Table::registered(spec, Policy::default()));
        let (comes_at, starts_at, behind) = (rng.u32(..70), rng.u32(..120), rng.u32(..30));
        let mut story = Story { rng, table, next_input: [0; 3], expected: BTreeMap::new() };
        let mut has_had_a_rival = false;
        for tick in 0..500 {
            let seat = story.rng.u8(1..3);
            match story.rng.u8(..100) {
                0..12 => story.move_rival(seat),
                12..14 => story.give_order(Seat(seat)),
                14 => story.table.fail_over(),
                _ => {}
            }
            if tick == starts_at {
                _ = story.table.order(Order::Start);
            }
            if tick >= comes_at {
                come(&mut story.table, HONEST.0);
                let played = story.table.room.turns().saturating_sub(behind);
                let in_play = story.in_play_after(played);
                has_had_a_rival |= in_play.len() > 1;
                if has_had_a_rival && in_play == SeatSet::from_iter([HONEST]) {
                    story.table.leave_after(HONEST.0, played);
                }
            }
            story.table.run(1);
        }
        story.table.sequencer.request_end();
        story.table.run(60);
        story
    }
}

/// The match's replay, as read from its file.
pub fn replay_of(table: &Table) -> Replay {
    let mut replay = Replay::new(Header { spec: table.room.spec().clone(), ..Header::default() });
    table.turns.iter().for_each(|turn| replay.push(turn).unwrap());
    replay.set_result(Some(table.room.result()));
    replay.set_remarks(table.room.status().remarks);
    Replay::read(&replay.write(Codec::Plain), usize::MAX).unwrap()
}

#[test]
fn no_player_forfeits_who_plays_on_or_still_has_time_to_come() {
    for seed in 0..1000 {
        let Story { table, expected, .. } = Story::play(seed);
        let ruling = adjudicate_regardless(&replay_of(&table), |_: &Stalemate| None).unwrap();
        assert!(!ruling.forfeits.contains(HONEST), "seed {seed}: {:?}", table.events());
        let last = ruling
            .forfeits
            .iter()
            .map(|seat| table.room.result().seats.remove(seat.index()).player);
        let former =
            ruling.former_occupants.into_iter().filter(|it| it.forfeits).map(|it| it.player);
        let ending = table.when(|it| matches!(it, Event::Ending { .. }))[0];
        for player in last.chain(former).flatten() {
            let is_due = expected.get(&player).is_none_or(|from| from + TURNS_TO_COME <= ending);
            assert!(
                is_due,
                "seed {seed}: {player} of {:?} in {:?}",
                table.room.result(),
                table.events()
            );
        }
    }
}

/// Seats 0 and 1 vouch for a snapshot in each of these turns. All are true but the `first`. Seat 2 vouches for none, and
/// gives a false outcome.
fn after_snapshots(turns: impl Iterator<Item = TurnNumber>, first: (u64, &[u8])) -> Table {
    let mut table = Table::playing(MatchSpec { snapshot_every_turns: 2, ..spec(3) });
    table.reporting = seats(&[0, 1]);
    for (at, turn) in turns.enumerate() {
        table.run_through(turn);
        let (hash, state) = if at == 0 { first } else { (TRUE, &[][..]) };
        (0..2).for_each(|seat| table.act(seat, Action::Vouch(claim(turn, hash, state))));
    }
    table.say_outcome(2, b"lost");
    table.sequencer.request_end();
    table.run(1);
    (0..2).for_each(|seat| table.report(seat, table.room.turns() - 1, TRUE));
    table.run(30);
    table.fail_over();
    table
}

fn ruling_on(table: &Table) -> Result<Ruling, AdjudicationError> {
    adjudicate(&replay_of(table), |_: &Stalemate| None)
}

#[test]
fn a_forgerys_victim_is_not_blamed_however_many_other_snapshots_it_has_missed() {
    for (count, forgery) in [(600, (666, &b""[..])), (600, (TRUE, b"forged")), (17_500, (666, b""))]
    {
        let table = after_snapshots((1..=count).map(|it| 2 * it), forgery);
        let forged = AdjudicationError::UnlistedForgery { from: 2, vouchers: seats(&[0, 1]) };
        assert_eq!(ruling_on(&table), Err(forged));
    }
}

#[test]
fn a_lone_cheat_gains_nothing_by_missing_more_snapshots_than_are_listed() {
    for count in [600, 17_500] {
        let table = after_snapshots((1..=count).map(|it| 2 * it), (TRUE, b""));
        assert_eq!(table.room.status().remarks.unlisted.unwrap().runs.len(), 1);
        let ruling = ruling_on(&table).unwrap();
        assert_eq!((ruling.dishonest, ruling.honest), (seats(&[2]), seats(&[0, 1])));
    }
}

/// Each two of these snapshots take a run of their own.
#[test]
fn a_match_has_no_more_snapshots_than_a_referee_can_check() {
    let table = after_snapshots((1..18_000).flat_map(|it| [6 * it, 6 * it + 2]), (TRUE, b""));
    let last = *table.when(|it| *it == Event::SnapshotDue).last().unwrap();
    assert!((6 * 16_384..6 * 17_000).contains(&last), "{last}");
    assert_eq!(ruling_on(&table).unwrap().dishonest, seats(&[2]));
}
