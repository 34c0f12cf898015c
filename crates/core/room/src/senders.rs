//! Which player sent each hash of a flag.
//!
//! A substitute catches up through its forerunner's last turns, and reports their hashes too. So the sender is not
//! always whoever had the seat in the flagged turn. A report about a turn before its sender came is marked in the
//! report log, and a flag's marks are saved when it is raised.

use crate::state::MatchState;
use ironfield_protocol::api::{FlagSenders, Sender};
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};

/// How many flagged turns have their senders kept, besides those of postmortems. A status shows no more flags.
const TURNS_KEPT: usize = crate::room::DIVERGENCES_KEPT;

/// A seat's present player, who was not its first.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Successor {
    pub from_turn: TurnNumber,
    /// Its place among the seat's occupants.
    pub occupancy: u16,
}

/// What the report log says of the sender of a seat's first hash for a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Source {
    /// Whoever had the seat in that turn.
    Occupant,
    /// The later occupant that has this place.
    Successor(u16),
}

impl MatchState {
    pub fn successor(&self, seat: Seat) -> Option<Successor> {
        let occupants = self.roster.occupants(seat, false);
        let occupancy = u16::try_from(occupants.len().checked_sub(1)?).ok()?;
        Some(Successor { from_turn: occupants.last()?.from_turn?, occupancy })
    }

    /// The senders of the flag's turn, if they are to be kept and the flag adds to them. `source` is `None` for a
    /// hash whose report is not at hand.
    pub fn new_senders(
        &self,
        flag: &Divergence,
        source: impl Fn(Seat, StateHash) -> Option<Source>,
    ) -> Option<FlagSenders> {
        let postmortems = self.postmortems.as_deref();
        let kept = postmortems.map_or(&[][..], |it| &it.senders);
        let earlier = kept.iter().find(|it| it.turn == flag.turn);
        let has_postmortem = postmortems.is_some_and(|it| it.get(flag.turn).is_some());
        let new = || FlagSenders { turn: flag.turn, ..FlagSenders::default() };
        let may_add = kept.len() < TURNS_KEPT || has_postmortem;
        let mut senders = earlier.cloned().or_else(|| may_add.then(new))?;
        let mut done =
            senders.occupants | SeatSet::from_iter(senders.substitutes.iter().map(|it| it.seat));
        for &(seat, hash) in &flag.hashes {
            if done.contains(seat) {
                continue;
            }
            done.insert(seat);
            let occupants = self.roster.occupants(seat, false);
            let has_changed_since =
                occupants.last().is_some_and(|it| it.from_turn > Some(flag.turn));
            match source(seat, hash).or((!has_changed_since).then_some(Source::Occupant)) {
                Some(Source::Occupant) => senders.occupants.insert(seat),
                Some(Source::Successor(at)) => {
                    let sender = occupants.get(usize::from(at)).map(|it| it.player.clone());
                    senders.substitutes.extend(sender.map(|player| Sender { seat, player }));
                }
                None => {}
            }
        }
        (earlier != Some(&senders)).then_some(senders)
    }
}
