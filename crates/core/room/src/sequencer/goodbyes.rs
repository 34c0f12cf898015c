//! Holds back a seat's `Finish` or `Leave` until the inputs that it sent before are in a turn.
//!
//! Neither is saved before those inputs are, or a failover could keep the request and lose the
//! inputs. A new connection sends all of them again. An outcome is saved at once, and with it the fact
//! that its seat owes inputs.

use crate::record::Attendance;
use crate::state::MatchState;
use ironfield_protocol::{InputSeq, PerSeat, Seat, SeatSet};

#[derive(Debug, Default)]
pub(super) struct Goodbyes {
    /// The seats whose `Leave` is held back. They can send no more inputs.
    pub leaving: SeatSet,
    /// The seats whose `Finish` is held back.
    pub finishing: SeatSet,
    /// The seats that have said that the game is over, and are not yet heard out.
    pub unheard: SeatSet,
    /// For each of those, its last input before it said so. It may go on sending others.
    last_input: PerSeat<Option<InputSeq>>,
}

impl Goodbyes {
    pub fn held(&self) -> SeatSet {
        self.leaving | self.unheard
    }

    /// Notes that `seat` has said that the game is over, while inputs up to `last_input` wait.
    pub fn hear_out(&mut self, seat: Seat, last_input: Option<InputSeq>) {
        if !self.unheard.contains(seat) {
            self.unheard.insert(seat);
            self.last_input[seat] = last_input;
        }
    }

    pub fn forget(&mut self, seat: Seat) {
        for seats in [&mut self.leaving, &mut self.finishing, &mut self.unheard] {
            seats.remove(seat);
        }
    }

    /// Moves the requests that need wait no longer to `attendance`. `sending` holds the seats that
    /// have inputs waiting.
    pub fn release(&mut self, sending: SeatSet, state: &MatchState, attendance: &mut Attendance) {
        let waits = |&seat: &Seat| state.last_seq[seat] < self.last_input[seat];
        let heard = self.unheard - (self.unheard & sending).iter().filter(waits).collect();
        self.unheard = self.unheard - heard;
        attendance.owing_inputs = attendance.owing_inputs - heard;
        attendance.finished = attendance.finished | (self.finishing - self.unheard);
        self.finishing = self.finishing & self.unheard;
        attendance.leaving = attendance.leaving | (self.leaving - sending);
        self.leaving = self.leaving & sending;
    }
}
