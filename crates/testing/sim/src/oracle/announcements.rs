//! Checks that each assignment and each input of the backend's is in exactly one turn, the one that the
//! backend was told, and that a seat's occupants never overlap.

use super::verdict::{Verdict, require};
use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{PassGeneration, Seat, SeatSet, TurnNumber};
use std::collections::BTreeMap;

struct Sent {
    /// The seat that it assigns, and the generation of the new pass.
    assigns: Option<(Seat, PassGeneration)>,
    promised: Option<TurnNumber>,
    seen: Option<TurnNumber>,
}

/// One match's announcements, by their bytes, which all differ.
#[derive(Default)]
pub struct Announcements {
    sent: BTreeMap<Vec<u8>, Sent>,
    /// The seats that the turns show to have a player.
    taken: SeatSet,
}

impl Announcements {
    pub fn on_sent(&mut self, bytes: &[u8], assigns: Option<(Seat, PassGeneration)>) {
        self.sent.entry(bytes.into()).or_insert(Sent { assigns, promised: None, seen: None });
    }

    /// Notes the answer to the one that has had none.
    pub fn on_answered(&mut self, turn: TurnNumber) {
        self.sent.values_mut().for_each(|it| _ = it.promised.get_or_insert(turn));
    }

    /// Whether this pass was issued by an assignment.
    pub fn is_assigned(&self, seat: Seat, generation: PassGeneration) -> bool {
        self.sent.values().any(|it| it.assigns == Some((seat, generation)))
    }

    /// Whether an assignment parts this pass from the seat as it was at `turn`.
    pub fn was_anothers(&self, seat: Seat, pass: PassGeneration, turn: TurnNumber) -> bool {
        self.sent.values().any(|it| match (it.assigns, it.seen.or(it.promised)) {
            (Some((assigned, first)), Some(from)) => {
                assigned == seat && (pass < first) != (turn < from)
            }
            _ => false,
        })
    }

    pub(super) fn check_turn(&mut self, turn: Turn) -> Verdict {
        let n = turn.number();
        for event in turn.events() {
            let (bytes, seat) = match event {
                Event::Assigned { seat, data } => (data, Some(seat)),
                Event::BackendInput { payload } => (payload, None),
                other => {
                    self.note(&other);
                    continue;
                }
            };
            let sent = self.sent.get_mut(&bytes).filter(|it| it.assigns.map(|it| it.0) == seat);
            let is_first = sent.is_some_and(|it| it.seen.replace(n).is_none());
            require("announcement", is_first, || format!("turn {n} repeats or invents {bytes:?}"))?;
            if let Some(seat) = seat {
                let twice = || format!("turn {n} gives seat {seat} a second player");
                require("announcement", !self.taken.contains(seat), twice)?;
                self.taken.insert(seat);
            }
        }
        Ok(())
    }

    fn note(&mut self, event: &Event) {
        match *event {
            Event::Started { present } => self.taken = self.taken | present,
            Event::Joined { seat } => self.taken.insert(seat),
            Event::Left { seat } => self.taken.remove(seat),
            _ => {}
        }
    }

    /// Checks a match whose last turn has been seen.
    pub(super) fn check_whole(&self) -> Verdict {
        self.sent.iter().try_for_each(|(bytes, Sent { promised, seen, .. })| {
            let what =
                || format!("{bytes:?} was promised for turn {promised:?}, and is in {seen:?}");
            require("announcement", promised.is_none() || promised == seen, what)
        })
    }
}
