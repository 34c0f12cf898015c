//! What the replicas remember of divergences: those of which evidence is collected, and who was outvoted.
//!
//! The evidence itself goes straight to the archive. The log holds only which pieces are there, so that a
//! new leader collects the rest.

use crate::size::FlagBytes;
use ironfield_protocol::api::{FlagSenders, Postmortem, Side};
use ironfield_protocol::format::Since;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

const POSTMORTEMS_MAX: usize = 4;
const SIDES_MAX: usize = 4;

/// Names one piece of evidence in a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EvidenceId {
    /// The turn of the postmortem.
    pub turn: TurnNumber,
    /// The hash of the side.
    pub side: StateHash,
    pub kind: EvidenceKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum EvidenceKind {
    Parts,
    State,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Postmortems {
    pub all: Vec<Postmortem>,
    /// The seats that a postmortem has pointed at. Only another seat opens a new one, so a liar uses up just one.
    pub suspects: SeatSet,
    pub archived: Vec<EvidenceId>,
    /// The seats that were in a flag's minority, and so may have taken the majority's world for their own.
    pub outvoted: SeatSet,
    #[serde(default, with = "Since::<4>")]
    pub senders: Vec<FlagSenders>,
    #[serde(default, with = "Since::<4>")]
    pub flag_bytes: FlagBytes,
}

impl Postmortems {
    pub fn get(&self, turn: TurnNumber) -> Option<&Postmortem> {
        self.all.iter().find(|it| it.turn == turn)
    }

    /// The postmortem that a flag opens or adds to, and the flag's suspects. `first_turn` gives that of a seat's present
    /// player, unless the match began with it.
    pub fn after(
        &self,
        flag: &Divergence,
        state_turn: Option<TurnNumber>,
        first_turn: impl Fn(Seat) -> Option<TurnNumber>,
    ) -> Option<(Postmortem, SeatSet)> {
        let suspects = match flag.minority.is_empty() {
            true => flag.hashes.iter().map(|&(seat, _)| seat).collect(),
            false => flag.minority,
        };
        let has_had_one = |seat| {
            // A late flag may be about an earlier player.
            let since = first_turn(seat).filter(|&it| it <= flag.turn);
            let is_about_it = |it: &Postmortem| since <= Some(it.turn) && !is_in_majority(it, seat);
            self.suspects.contains(seat) && self.all.iter().any(is_about_it)
        };
        let may_open = self.all.len() < POSTMORTEMS_MAX && !suspects.iter().all(has_had_one);
        let new = may_open.then(|| Postmortem { turn: flag.turn, state_turn, sides: Vec::new() });
        let mut postmortem = self.get(flag.turn).cloned().or(new)?;
        for side in Side::all_of(flag) {
            match postmortem.sides.iter().position(|it| it.hash == side.hash) {
                Some(at) => postmortem.sides[at].seats = postmortem.sides[at].seats | side.seats,
                None if postmortem.sides.len() < SIDES_MAX => postmortem.sides.push(side),
                None => {}
            }
        }
        let is_news = postmortem.sides.len() >= 2 && self.get(flag.turn) != Some(&postmortem);
        is_news.then_some((postmortem, suspects))
    }

    pub fn note(&mut self, postmortem: Postmortem, suspects: SeatSet) {
        match self.all.iter_mut().find(|it| it.turn == postmortem.turn) {
            Some(earlier) => *earlier = postmortem,
            None => self.all.push(postmortem),
        }
        self.suspects = self.suspects | suspects;
    }

    pub fn note_senders(&mut self, senders: FlagSenders) {
        self.senders.retain(|it| it.turn != senders.turn);
        self.senders.push(senders);
    }

    /// The evidence of a postmortem that is not in the archive.
    pub fn missing<'a>(
        &'a self,
        postmortem: &'a Postmortem,
    ) -> impl Iterator<Item = EvidenceId> + 'a {
        let kinds =
            [Some(EvidenceKind::Parts), postmortem.state_turn.and(Some(EvidenceKind::State))];
        let of_kind = move |kind| {
            postmortem.sides.iter().map(move |it| EvidenceId {
                turn: postmortem.turn,
                side: it.hash,
                kind,
            })
        };
        kinds.into_iter().flatten().flat_map(of_kind).filter(|id| !self.archived.contains(id))
    }
}

/// A flag with no majority suspects every reporter, but later reports can clear most of them.
fn is_in_majority(postmortem: &Postmortem, seat: Seat) -> bool {
    let sides = || postmortem.sides.iter().map(|side| side.seats);
    let votes: usize = sides().map(|seats| seats.len()).sum();
    let own = sides().filter(|seats| seats.contains(seat)).map(|seats| seats.len()).min();
    own.is_some_and(|own| 2 * own > votes)
}
