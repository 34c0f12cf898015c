//! The rules of the game. In each turn the inputs and events apply in order, then one unit looks
//! for an enemy, and then every unit acts.

use crate::map::{Point, base, place};
use crate::mix::{Mix, scramble};
use crate::moves::Move;
use crate::setup::state_bytes;
use crate::unit::{NO_FOE, SPEED, Unit};
use ironfield_protocol::limits::SEATS_MAX;
use ironfield_protocol::turn::{Event, Input, Item, Turn};
use ironfield_protocol::{MatchSpec, Seat};

pub const UNITS_PER_SEAT: usize = 6;

const SIGHT: i16 = 140;
const REACH: i16 = 40;
const RESPAWN_TURNS: u8 = 50;
pub(crate) const LEVEL_MAX: u8 = 5;
const GOLD_PER_LEVEL: u32 = 200;

/// Whether a seat's player is in the match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    #[default]
    Expected = 0,
    Present = 1,
    Dropped = 2,
    /// The player has left for good, and its dead units do not respawn.
    Left = 3,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Player {
    pub gold: u32,
    pub kills: u32,
    pub standing: Standing,
    pub level: u8,
}

/// The whole state of a match.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct World {
    pub(crate) seats: usize,
    /// The length that the canonical bytes are padded to.
    pub(crate) state_bytes: u32,
    pub(crate) seed: u32,
    pub(crate) turns: u32,
    /// A hash of every input and every change of standing so far.
    pub(crate) history: Mix,
    pub(crate) players: Vec<Player>,
    pub(crate) units: Vec<Unit>,
}

impl World {
    pub fn new(spec: &MatchSpec) -> World {
        let seed = scramble(spec.seed as u32 ^ scramble((spec.seed >> 32) as u32));
        let mut world = World::empty(spec.seats.into(), state_bytes(&spec.setup), seed);
        for index in 0..world.units().len() {
            world.spawn(index);
        }
        world
    }

    pub(crate) fn empty(seats: usize, state_bytes: u32, seed: u32) -> World {
        let seats = seats.clamp(1, SEATS_MAX.into());
        World {
            seats,
            state_bytes,
            seed,
            turns: 0,
            history: Mix(seed, Mix::START.1),
            players: vec![Player::default(); seats],
            units: vec![Unit::default(); seats * UNITS_PER_SEAT],
        }
    }

    /// How many turns it has played.
    pub fn turns(&self) -> u32 {
        self.turns
    }

    pub fn players(&self) -> &[Player] {
        &self.players
    }

    /// Seat 0's units, then seat 1's, and so on.
    pub fn units(&self) -> &[Unit] {
        &self.units
    }

    pub fn step(&mut self, turn: &Turn) {
        for item in turn.items() {
            match item {
                Item::Input(input) => self.apply_input(input),
                Item::Event(event) => self.apply_event(&event),
            }
        }
        // Only one unit looks for an enemy in each turn, which keeps a step linear in the number of
        // units. The stride is a prime above the count of units, so every unit gets its turn
        // and a seat's looks are spread over time.
        let count = self.units().len();
        let stride = if count < 53 { 53 } else { 1511 };
        self.pick_target(self.turns as usize % count * stride % count);
        let luck = scramble(self.history.0 ^ self.turns);
        for index in 0..count {
            self.act(index, luck);
        }
        self.turns = self.turns.wrapping_add(1);
    }

    /// Corrupts the state permanently, as a cheat or a bug would. It does so in the same way every
    /// time.
    pub fn corrupt(&mut self) {
        self.history.absorb(0xbad);
        self.players[0].gold = self.players[0].gold.wrapping_add(1000);
    }

    fn apply_input(&mut self, Input { seat, payload, .. }: Input) {
        self.history.absorb((payload.len() as u32) << 8 | u32::from(seat.0));
        payload.iter().for_each(|&byte| self.history.absorb(byte.into()));
        if seat.index() >= self.seats {
            return;
        }
        match Move::decode(payload) {
            Move::March { units, to } => {
                self.squad(seat, units).for_each(|(rank, unit)| unit.march(to, rank));
            }
            Move::Gather { units, mine } => {
                self.squad(seat, units).for_each(|(rank, unit)| unit.gather(mine, rank));
            }
            Move::Upgrade => {
                let player = &mut self.players[seat.index()];
                let price = GOLD_PER_LEVEL << player.level;
                if player.level < LEVEL_MAX && player.gold >= price {
                    player.gold -= price;
                    player.level += 1;
                }
            }
            Move::Idle => {}
        }
    }

    /// Returns the living units of `seat` that `mask` selects, each with its number.
    fn squad(&mut self, seat: Seat, mask: u8) -> impl Iterator<Item = (usize, &mut Unit)> {
        let own = &mut self.units[seat.index() * UNITS_PER_SEAT..][..UNITS_PER_SEAT];
        own.iter_mut()
            .enumerate()
            .filter(move |(rank, unit)| mask >> rank & 1 == 1 && unit.health > 0)
    }

    fn apply_event(&mut self, event: &Event) {
        match *event {
            Event::Started { present } => {
                present.iter().for_each(|seat| self.set_standing(seat, Standing::Present));
            }
            Event::Joined { seat } => self.set_standing(seat, Standing::Present),
            Event::Dropped { seat } => self.set_standing(seat, Standing::Dropped),
            Event::Left { seat } => self.set_standing(seat, Standing::Left),
            _ => {}
        }
    }

    fn set_standing(&mut self, seat: Seat, standing: Standing) {
        self.history.absorb(1 << 31 | (standing as u32) << 8 | u32::from(seat.0));
        if seat.index() < self.seats {
            self.players[seat.index()].standing = standing;
        }
    }

    /// Makes the unit target the nearest enemy in sight. A tie goes to the lowest index.
    fn pick_target(&mut self, index: usize) {
        let looker = self.units[index];
        if looker.health == 0 {
            return;
        }
        let mut nearest = (SIGHT, NO_FOE);
        for (other, unit) in self.units().iter().enumerate() {
            let distance = looker.at.distance(unit.at);
            let hostile = other / UNITS_PER_SEAT != index / UNITS_PER_SEAT && unit.health > 0;
            if hostile && distance < nearest.0 {
                nearest = (distance, other as u16);
            }
        }
        self.units[index].foe = nearest.1;
    }

    fn act(&mut self, index: usize, luck: u32) {
        let unit = &mut self.units[index];
        let seat = index / UNITS_PER_SEAT;
        if unit.health == 0 {
            if unit.timer < RESPAWN_TURNS {
                unit.timer += 1;
            } else if self.players[seat].standing != Standing::Left {
                self.spawn(index);
            }
        } else if unit.foe != NO_FOE {
            self.fight(index, luck);
        } else if unit.at != unit.goal {
            unit.at = unit.at.towards(unit.goal, SPEED);
        } else {
            let gold = unit.arrive(base(seat, self.seats), index % UNITS_PER_SEAT);
            self.players[seat].gold = self.players[seat].gold.wrapping_add(gold);
        }
    }

    fn fight(&mut self, index: usize, luck: u32) {
        let Unit { at, foe, .. } = self.units[index];
        let enemy = &mut self.units[usize::from(foe)];
        let (target, player): (Point, _) = (enemy.at, &mut self.players[index / UNITS_PER_SEAT]);
        let distance = at.distance(target);
        if enemy.health == 0 || distance >= SIGHT {
            self.units[index].foe = NO_FOE;
        } else if distance > REACH {
            self.units[index].at = at.towards(target, SPEED);
        } else {
            let damage = 1 + player.level + (luck >> (index % 31) & 3) as u8;
            enemy.health = enemy.health.saturating_sub(damage);
            if enemy.health == 0 {
                (enemy.timer, enemy.foe) = (0, NO_FOE);
                player.kills = player.kills.wrapping_add(1);
            } else if enemy.foe == NO_FOE {
                enemy.foe = index as u16;
            }
        }
    }

    fn spawn(&mut self, index: usize) {
        let seat = index / UNITS_PER_SEAT;
        let mine = place(seat, self.seats) as u8;
        self.units[index] = Unit::spawn(base(seat, self.seats), mine, index % UNITS_PER_SEAT);
    }
}
