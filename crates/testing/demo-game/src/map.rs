//! The game's only map. It has bases on an outer ring, mines on an inner ring, and a rich mine in
//! the middle.

/// The width and height of the map. Coordinates run from 0 to just below it.
pub const MAP_SIZE: i16 = 1024;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point {
    pub x: i16,
    pub y: i16,
}

const fn at(x: i16, y: i16) -> Point {
    Point { x, y }
}

const BASES: [Point; 8] = [
    at(200, 200),
    at(512, 72),
    at(824, 200),
    at(952, 512),
    at(824, 824),
    at(512, 952),
    at(200, 824),
    at(72, 512),
];

/// The positions of the mines: one in front of each base, and then the rich one.
pub const MINES: [Point; 9] = [
    at(328, 328),
    at(512, 252),
    at(696, 328),
    at(772, 512),
    at(696, 696),
    at(512, 772),
    at(328, 696),
    at(252, 512),
    at(512, 512),
];

pub(crate) const RICH_MINE: u8 = 8;

/// Returns which of the eight bases a seat gets. Seats are spread evenly round the ring.
pub(crate) fn place(seat: usize, seats: usize) -> usize {
    seat * BASES.len() / seats % BASES.len()
}

/// Returns the position of a seat's base, where its units spawn and deliver their gold.
pub fn base(seat: usize, seats: usize) -> Point {
    BASES[place(seat, seats)]
}

impl Point {
    /// Returns the Chebyshev distance, which is the longer of the two distances along the axes.
    pub(crate) fn distance(self, to: Point) -> i16 {
        (to.x - self.x).abs().max((to.y - self.y).abs())
    }

    pub(crate) fn towards(self, to: Point, speed: i16) -> Point {
        at(
            self.x + (to.x - self.x).clamp(-speed, speed),
            self.y + (to.y - self.y).clamp(-speed, speed),
        )
    }

    /// Returns the spot near this point for a seat's unit number `rank`, so that a squad's units do
    /// not overlap.
    pub(crate) fn formation(self, rank: usize) -> Point {
        let (column, row) = ((rank % 3) as i16, (rank / 3) as i16);
        at(
            (self.x + column * 20 - 20).clamp(0, MAP_SIZE - 1),
            (self.y + row * 20 - 10).clamp(0, MAP_SIZE - 1),
        )
    }

    pub(crate) fn is_on_map(self) -> bool {
        (0..MAP_SIZE).contains(&self.x) && (0..MAP_SIZE).contains(&self.y)
    }
}
