//! Seeded lines of forks, with every order and goodbye and changes of leader, against a model of what was answered.

use crate::forks::{ALL, assign, end, fork_with, lobby};
use crate::table::{Table, spec};
use fastrand::Rng;
use ironfield_core_room::{Announcement, Order};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::registration::Policy;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{Exit, MatchSpec, PassGeneration, Seat};

const SEATS: u8 = 5;

#[derive(Clone, Debug, Default, PartialEq)]
struct Place {
    player: Option<String>,
    has_gone: bool,
    /// Whether it went by an official's order.
    is_removed: bool,
    outcome: Option<Vec<u8>>,
    /// The players whose seat was assigned to another.
    forerunners: Vec<String>,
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
            let had_gone = result.occupants.pop().is_some_and(|it| it.exit.is_some());
            result.occupants.retain(|it| it.exit != Some(Exit::Substituted));
            Place {
                player: result.player,
                has_gone: status.vacant && !result.open,
                is_removed: result.removed && !result.open && !had_gone,
                outcome: result.outcome.map(|it| it.0),
                forerunners: result.occupants.into_iter().flat_map(|it| it.player).collect(),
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
    /// The number of the next input of each seat that is connected.
    next_input: [Option<u32>; SEATS as usize],
}

impl Lineage {
    fn new(seed: u64) -> Lineage {
        let mut rng = Rng::with_seed(seed);
        let policy = Policy { disconnect_pause_s: rng.u32(..2), ..Policy::default() };
        let spec = MatchSpec { drop_after_s: 1, ..spec(SEATS) };
        let table = lobby(spec, &["ann", "bob", "cat", "dan", ""], policy);
        let now = Moment::of(&table);
        let (past, answered) = (vec![now.clone()], now.clone());
        Lineage { rng, table, past, answered, settled: now, next_input: Default::default() }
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
                self.table.act(seat, Action::Input { seq, payload: b"move" });
                self.next_input[at] = Some(seq + 1);
            }
        }
    }

    fn officiate(&mut self, seat: u8) {
        let (at, name) = (usize::from(seat), self.name());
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
                self.change(
                    seat,
                    |it| it.has_gone,
                    |it| (it.has_gone, it.is_removed, it.outcome) = (true, !had_gone, None),
                );
                self.next_input[at] = None;
            }
            6 if table.order(reissue).is_ok() => {
                self.change(
                    seat,
                    |_| true,
                    |it| (it.player, it.outcome) = (Some(name.clone()), None),
                );
                self.next_input[at] = None;
            }
            7.. if assign(table, seat, &name).is_ok() => {
                // The outcome of a player who never played does not count, and goes with its seat.
                self.change(seat, |_| true, |it| it.outcome = None);
                let Place { player, mut forerunners, .. } = self.answered.places[at].clone();
                forerunners.extend(player);
                self.answered.places[at] =
                    Place { player: Some(name), forerunners, ..Place::default() };
                self.next_input[at] = None;
            }
            _ => {}
        }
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

    /// Goes on with a fork of all the turns, of those that the match began with, or of any number.
    fn fork(&mut self, began_with: u32, seed: u64) {
        let any = self.rng.u32(..self.past.len() as u32);
        let turns = [ALL, ALL, began_with, any][self.rng.usize(..4)];
        self.past.truncate(turns as usize + 1);
        self.answered = self.past.last().unwrap().clone();
        let (seat, name) = (self.rng.u8(..SEATS), self.name());
        let (at, mut recast) = (usize::from(seat), None);
        let place = &self.answered.places[at];
        match self.rng.u8(..6) {
            0 => {
                self.past.iter_mut().for_each(|it| it.places[at] = Place::default());
                recast = Some(None);
            }
            1 if place.player.is_some() && !place.has_gone => {
                self.change(seat, |_| true, |it| it.player = Some(name.clone()));
                recast = Some(Some(name));
            }
            _ => {}
        }
        let recast = |players: &mut [_]| recast.into_iter().for_each(|it| players[at] = it);
        self.table = fork_with(&self.table, turns, recast).unwrap();
        let expected = self.past.last_mut().unwrap();
        expected.places.iter_mut().filter(|it| !it.has_gone).for_each(|it| it.outcome = None);
        assert_eq!(Moment::of(&self.table), *expected, "seed {seed}, with {turns} turns");
        (self.answered, self.settled) = (expected.clone(), expected.clone());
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
            lineage.fork(began_with, seed);
        }
    }
}
