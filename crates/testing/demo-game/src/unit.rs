//! One unit, and what it does when nobody is fighting it.

use crate::map::{MINES, Point, RICH_MINE};

pub(crate) const HEALTH_MAX: u8 = 100;
pub(crate) const SPEED: i16 = 6;
pub(crate) const NO_FOE: u16 = u16::MAX;
const DIG_TURNS: u8 = 15;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Job {
    /// Walking to `goal`, or standing guard there.
    #[default]
    March = 0,
    /// Walking to its mine, or digging.
    Gather = 1,
    /// Bringing gold home.
    Carry = 2,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Unit {
    pub at: Point,
    pub goal: Point,
    /// The unit's health, which is 0 while it is dead.
    pub health: u8,
    pub job: Job,
    /// An index into `MINES`.
    pub mine: u8,
    /// The index of the unit that it is fighting, or `NO_FOE`.
    pub foe: u16,
    /// The turns that it has spent digging or, if it is dead, waiting to respawn.
    pub timer: u8,
}

impl Unit {
    pub(crate) fn spawn(home: Point, mine: u8, rank: usize) -> Unit {
        let mut unit = Unit { at: home.formation(rank), health: HEALTH_MAX, ..Unit::default() };
        unit.gather(mine, rank);
        unit
    }

    pub(crate) fn gather(&mut self, mine: u8, rank: usize) {
        let goal = MINES[usize::from(mine)].formation(rank);
        *self = Unit { goal, job: Job::Gather, mine, foe: NO_FOE, timer: 0, ..*self };
    }

    pub(crate) fn march(&mut self, to: Point, rank: usize) {
        *self = Unit { goal: to.formation(rank), job: Job::March, foe: NO_FOE, timer: 0, ..*self };
    }

    /// Does the next step of its job at its goal. Returns the gold that it delivered.
    pub(crate) fn arrive(&mut self, home: Point, rank: usize) -> u32 {
        match self.job {
            Job::March => {}
            Job::Gather if self.timer < DIG_TURNS => self.timer += 1,
            Job::Gather => (self.job, self.goal) = (Job::Carry, home.formation(rank)),
            Job::Carry => {
                self.gather(self.mine, rank);
                self.health = HEALTH_MAX;
                return if self.mine == RICH_MINE { 40 } else { 10 };
            }
        }
        0
    }
}
