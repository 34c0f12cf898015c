//! The law of forks: rewinding any fork to turn t gives the seats that its ancestor had at t. A player who has since had
//! a substitute hands over to that one at t.
//!
//! It is tested on seeded lines of forks, with every order and goodbye, changes of leader and an upgrade, against a model
//! of what was answered.

use crate::forks::{ALL, assign, end, fork, fork_with, lobby};
use crate::table::{Table, spec};
use fastrand::Rng;
use ironfield_core_room::{Announcement, HeritageError, Order};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{Exit, MatchSpec, Occupant, PassGeneration, Seat, TurnNumber};
use std::collections::BTreeMap;

const SEATS: u8 = 5;

#[derive(Clone, Debug, Default, PartialEq)]
struct Place {
    player: Option<String>,
    from_turn: Option<TurnNumber>,
    has_gone: bool,
    /// Whether it went by an official's order.
    is_removed: bool,
    outcome: Option<Vec<u8>>,
    forerunners: Vec<Occupant>,
}

impl Place {
    /// Gives the seat to another player, or to none.
    fn pass(
        &mut self,
        player: Option<String>,
        turn: TurnNumber,
        exit: Option<Exit>,
        no_show: bool,
    ) {
        let mut forerunners = std::mem::take(&mut self.forerunners);
        if let Some(id) = self.player.take() {
            let from_turn = self.from_turn;
            forerunners.push(Occupant { player: Some(id), from_turn, exit, no_show });
        }
        let from_turn = player.as_ref().map(|_| turn);
        *self = Place { player, from_turn, forerunners, ..Place::default() };
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Moment {
    places: Vec<Place>,
    backend_inputs: Vec<Vec<u8>>,
}

impl Moment {
    /// What a lobby says of itself.
    fn of(table: &Table) -> Moment {
        let seats = table.room.result().seats.into_iter().zip(table.room.status().seats);
        let places = seats.map(|(mut result, status)| {
            assert_eq!(result.open, result.player.is_none());
            let last = result.occupants.pop_if(|_| !result.open).unwrap_or_default();
            assert!(last.player.is_none() || last.player == result.player);
            Place {
                player: result.player,
                from_turn: last.from_turn,
                has_gone: status.vacant && !result.open,
                is_removed: result.removed && !result.open && last.exit.is_none(),
                outcome: result.outcome.map(|it| it.0),
                forerunners: result.occupants,
            }
        });
        let inputs = table.events().into_iter().filter_map(|(_, event)| match event {
            Event::BackendInput { payload } => Some(payload),
            _ => None,
        });
        Moment { places: places.collect(), backend_inputs: inputs.collect() }
    }
}

struct Lineage {
    rng: Rng,
    table: Table,
    /// The match as it was with each number of turns.
    past: Vec<Moment>,
    /// All that has been answered, and the same without the announcements that wait for a turn.
    answered: Moment,
    settled: Moment,
    /// Each player's substitute.
    substitutes: BTreeMap<String, String>,
    /// How many more ticks the cell uses format 3 for.
    ticks_to_upgrade: u32,
    /// The number of the next input of each seat that is connected.
    next_input: [Option<u32>; SEATS as usize],
}

impl Lineage {
    fn new(seed: u64) -> Lineage {
        let mut rng = Rng::with_seed(seed);
        let policy = Policy { disconnect_pause_s: rng.u32(..2), ..Policy::default() };
        let spec = MatchSpec { drop_after_s: 1, ..spec(SEATS) };
        let mut table = lobby(spec, &["ann", "bob", "cat", "dan", ""], policy);
        let ticks_to_upgrade = if seed.is_multiple_of(2) { 0 } else { rng.u32(..200) };
        if ticks_to_upgrade > 0 {
            table.use_format(Format(3));
        }
        let now = Moment::of(&table);
        let (past, answered, settled) = (vec![now.clone()], now.clone(), now);
        let (substitutes, next_input) = Default::default();
        Lineage { rng, table, past, answered, settled, substitutes, ticks_to_upgrade, next_input }
    }

    fn has_ledger(&self) -> bool {
        self.table.format > Format(3)
    }

    fn name(&mut self) -> String {
        format!("{:x}", self.rng.u64(..))
    }

    fn is_open_to_players(&self) -> bool {
        matches!(self.table.room.phase(), Phase::Waiting | Phase::Playing | Phase::Paused)
    }

    /// Changes what is known of the seat's player, now and in the moments of the past that are `meant`.
    fn change(&mut self, seat: u8, meant: fn(&Place) -> bool, change: impl Fn(&mut Place)) {
        let at = usize::from(seat);
        let player = self.answered.places[at].player.clone();
        let past = self.past.iter_mut().filter(|it| meant(&it.places[at]));
        let places =
            past.chain([&mut self.answered, &mut self.settled]).map(|it| &mut it.places[at]);
        places.filter(|it| it.player.is_some() && it.player == player).for_each(change);
    }

    fn connect(&mut self, seat: u8) {
        let first = self.table.sequencer.attach(self.table.now, Seat(seat));
        self.next_input[usize::from(seat)] = Some(first);
        self.table.act(seat, Action::Ready);
    }

    fn fail_over(&mut self) {
        self.table.fail_over();
        for seat in 0..SEATS {
            if self.next_input[usize::from(seat)].is_some() {
                self.connect(seat);
            }
        }
    }

    fn tick(&mut self) {
        self.ticks_to_upgrade = self.ticks_to_upgrade.saturating_sub(1);
        if self.ticks_to_upgrade == 0 && !self.has_ledger() {
            self.table.use_format(Format::NEWEST);
        }
        let (phase, turns) = (self.table.room.phase(), self.table.room.turns());
        self.table.run(1);
        for seat in self.table.sequencer.departed().iter() {
            self.change(seat.0, |_| false, |it| it.has_gone = true);
        }
        if self.table.room.turns() == turns {
            return;
        }
        let (status, last) = (self.table.room.status(), self.past.last_mut().unwrap());
        let is_requested =
            status.end_reason == Some(EndReason::Requested) && !self.table.room.is_suspended();
        if phase == Phase::Waiting && status.end_reason.is_none()
            || phase != Phase::Playing && is_requested
        {
            *last = self.settled.clone();
        } else if status.end_reason.is_some() {
            // Players who have ended the match by going may come back to it, unless they were removed or replaced.
            let seats = self.table.room.result().seats;
            for ((then, now), seat) in last.places.iter_mut().zip(&self.settled.places).zip(seats) {
                if seat.removed || seat.player != now.player {
                    *then = now.clone();
                }
            }
        }
        if status.end_reason.is_none() {
            self.settled = self.answered.clone();
            self.past.push(self.answered.clone());
        }
    }

    fn act(&mut self, seat: u8) {
        let at = usize::from(seat);
        let Some(seq) = self.next_input[at] else { return self.connect(seat) };
        match self.rng.u8(..12) {
            0 | 1 => self.table.act(seat, Action::Leave),
            2 => _ = self.table.leave_after(seat, self.table.room.turns()),
            3 => self.table.act(seat, Action::Finish),
            4 => {
                self.table.say_outcome(seat, &[seat]);
                self.change(seat, |_| false, |it| it.outcome = Some(vec![seat]));
            }
            5 | 6 => {
                self.table.vanish(seat);
                self.next_input[at] = None;
            }
            7 => self.table.act(seat, Action::WantPause(self.rng.bool())),
            _ => {
                self.table.act(seat, Action::Input { seq, payload: b"move", not_before: 0 });
                self.next_input[at] = Some(seq + 1);
            }
        }
    }

    fn officiate(&mut self, seat: u8) {
        let (at, name) = (usize::from(seat), self.name());
        // Format 3 keeps neither the turn of a removal nor the outcome of a former player, so it applies both to the past.
        let is_backdated: fn(&Place) -> bool =
            if self.has_ledger() { |_| false } else { |it| it.has_gone };
        let (table, is_open) = (&mut self.table, self.answered.places[at].player.is_none());
        let generation = table.room.pass_generation(Seat(seat));
        let (key, announcement) = (self.rng.u64(..), Announcement::Input(name.clone().into()));
        let (next, player) = (PassGeneration(generation.0 + 1), Some(name.clone()));
        let reissue = Order::Reissue { seat: Seat(seat), generation: next, player, token: key };
        match self.rng.u8(..12) {
            0 => _ = table.pause(),
            1 | 2 => _ = table.resume(),
            3 => _ = table.order(Order::Start),
            4 if table.order(Order::Announce { key, announcement, vacancy: None }).is_ok() => {
                self.answered.backend_inputs.push(name.into());
            }
            5 if !is_open && table.order(Order::Remove(Seat(seat), generation)).is_ok() => {
                let had_gone = table.room.result().seats[at]
                    .occupants
                    .last()
                    .is_some_and(|it| it.exit.is_some());
                self.change(seat, is_backdated, |it| {
                    (it.has_gone, it.is_removed, it.outcome) = (true, !had_gone, None)
                });
                self.next_input[at] = None;
            }
            6 if table.order(reissue).is_ok() => {
                let Occupant { player, no_show, .. } = self.last_forerunner(seat);
                assert_eq!(player, self.answered.places[at].player);
                let (turn, exit) = (self.table.room.turns(), Some(Exit::Substituted));
                let now = [self.past.last_mut().unwrap(), &mut self.answered, &mut self.settled];
                for place in now.map(|it| &mut it.places[at]) {
                    if place.player == player {
                        place.pass(Some(name.clone()), turn, exit, no_show);
                    }
                }
                self.substitutes.insert(player.unwrap(), name);
                self.next_input[at] = None;
            }
            7.. if assign(table, seat, &name).is_ok() => {
                // The outcome of a player who never played does not count, and goes with its seat.
                if !self.has_ledger() {
                    self.change(seat, is_backdated, |it| it.outcome = None);
                }
                let Occupant { exit, no_show, .. } = self.last_forerunner(seat);
                self.answered.places[at].pass(Some(name), self.table.room.turns(), exit, no_show);
                self.next_input[at] = None;
            }
            _ => {}
        }
    }

    /// What the match itself says of the player who has just lost a seat.
    fn last_forerunner(&self, seat: u8) -> Occupant {
        let occupants = self.table.room.result().seats.remove(seat.into()).occupants;
        occupants.into_iter().nth_back(1).unwrap_or_default()
    }

    /// Plays a while, and then suspends the match, ends it or lets it be.
    fn sit(&mut self) {
        for _ in 0..self.rng.u32(..120) {
            let seat = self.rng.u8(..SEATS);
            let place = &self.answered.places[usize::from(seat)];
            match self.rng.u8(..30) {
                _ if !self.is_open_to_players() => break,
                0 => self.fail_over(),
                1..10 => self.officiate(seat),
                10..22 if place.player.is_some() && !place.has_gone => self.act(seat),
                _ => {}
            }
            self.tick();
        }
        let way = self.rng.u8(..4);
        let is_suspended = way < 2 && self.table.sequencer.suspend(self.table.now).is_ok();
        while way < 3 && self.is_open_to_players() {
            if self.rng.bool() {
                self.table.sequencer.request_end();
            }
            self.tick();
            if self.rng.bool() {
                self.fail_over();
            }
        }
        if is_suspended {
            assert_eq!(self.past.last().unwrap().backend_inputs, self.answered.backend_inputs);
        }
        if self.is_open_to_players() {
            *self.past.last_mut().unwrap() = self.settled.clone();
        } else {
            end(&mut self.table);
        }
    }

    /// The seats that a fork of this many turns should have, if it gives `recast` to a seat.
    fn expected(&self, turns: TurnNumber, recast: &Option<(usize, Option<String>)>) -> Moment {
        let mut moment = self.past[turns as usize].clone();
        for (at, place) in moment.places.iter_mut().enumerate() {
            let line = std::iter::successors(place.player.as_ref(), |it| self.substitutes.get(*it));
            let player = match recast {
                Some((seat, player)) if *seat == at => player.clone(),
                _ => line.last().cloned(),
            };
            if player != place.player {
                let exit = match player {
                    Some(_) => Exit::Substituted,
                    None if place.has_gone && !place.is_removed => Exit::Left,
                    None => Exit::Removed,
                };
                place.pass(player, turns, Some(exit), false);
            }
            place.outcome.take_if(|_| !place.has_gone);
        }
        moment
    }

    /// Checks the rewinds to turns on both sides of some changes.
    fn check_rewinds(&mut self, seed: u64) {
        let changes = (1..self.past.len()).filter(|&at| self.past[at] != self.past[at - 1]);
        let turns = changes.flat_map(|at| [at as u32 - 1, at as u32]);
        for turns in self.rng.choose_multiple(turns, 4) {
            let rewound = Moment::of(&fork(&self.table, turns));
            assert_eq!(rewound, self.expected(turns, &None), "seed {seed}, with {turns} turns");
        }
    }

    /// Goes on with a fork of all the turns, of those that the match began with, or of any number.
    fn fork(&mut self, began_with: u32, seed: u64) {
        let (all, any) = (self.past.len() as u32 - 1, self.rng.u32(..self.past.len() as u32));
        let wanted = [ALL, ALL, began_with, any][self.rng.usize(..4)];
        let (turns, at, name) =
            (wanted.min(all), self.rng.usize(..usize::from(SEATS)), self.name());
        let then = self.past[turns as usize].places.clone();
        // Format 3 cannot store that a fork has opened or filled a seat.
        let mut recast = match self.rng.u8(..4) {
            0 if self.has_ledger() => Some((at, None)),
            1 if self.has_ledger() || then[at].player.is_some() => Some((at, Some(name))),
            _ => None,
        };
        let forked = fork_with(&self.table, wanted, |players| {
            recast.iter().for_each(|(at, player)| players[*at] = player.clone());
        });
        let table = forked.unwrap_or_else(|error| {
            assert_eq!(error, HeritageError::SeatGone(Seat(at as u8)), "seed {seed}");
            let had_gone = then[at].player.is_none() && !then[at].forerunners.is_empty();
            assert!(then[at].has_gone || had_gone, "seed {seed}");
            recast = None;
            fork(&self.table, wanted)
        });
        let (mut expected, found) = (self.expected(turns, &recast), Moment::of(&table));
        // The model does not know whether a player whose outcome forced a removal had left or been dropped.
        if recast == Some((at, None)) && then[at].has_gone && !then[at].is_removed {
            let exit = found.places[at].forerunners.last().and_then(|it| it.exit);
            assert!(matches!(exit, Some(Exit::Left | Exit::Dropped)), "seed {seed}");
            expected.places[at].forerunners.last_mut().unwrap().exit = exit;
        }
        assert_eq!(found, expected, "seed {seed}, with {turns} turns");
        for (old, new) in then.into_iter().zip(&expected.places) {
            let Some(old) = old.player else { continue };
            self.substitutes.remove(&old);
            let new = new.player.clone().filter(|it| *it != old);
            self.substitutes.extend(new.map(|new| (old, new)));
        }
        self.past.truncate(turns as usize);
        self.past.push(expected.clone());
        (self.table, self.answered, self.settled) = (table, expected.clone(), expected);
        self.next_input = Default::default();
    }
}

#[test]
fn a_fork_has_the_players_departures_outcomes_and_inputs_that_its_parent_had_at_its_turn() {
    for seed in 0..1000 {
        let mut lineage = Lineage::new(seed);
        for _ in 0..6 {
            let began_with = lineage.table.room.turns();
            lineage.sit();
            lineage.check_rewinds(seed);
            lineage.fork(began_with, seed);
        }
    }
}
