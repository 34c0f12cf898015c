//! What the seats have said of the game's state, and which player said it.

use super::support::Claim;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Digest, Exit, Seat, StateHash, TurnNumber, WonSnapshot};
use std::collections::{BTreeMap, BTreeSet};

/// What a seat has said of the state after a turn.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Word {
    Hash(StateHash),
    Digest(Digest),
}

impl Word {
    pub fn claim(self) -> Claim {
        match self {
            Word::Hash(_) => Claim::Hash,
            Word::Digest(_) => Claim::Digest,
        }
    }

    pub fn all_of(won: &WonSnapshot) -> impl Iterator<Item = Word> {
        [Word::Hash(won.hash)].into_iter().chain(won.digest.map(Word::Digest))
    }
}

#[derive(Clone, Copy)]
pub(super) struct Statement {
    pub seat: Seat,
    pub word: Word,
    /// A turn in which the seat was the speaker's.
    pub made_in: TurnNumber,
}

/// What a replay shows to have been said of each turn: the hashes of its divergences and snapshots, and the final
/// ones. What may be the word of a player whom the result does not list is left out.
pub(super) fn by_turn(replay: &Replay) -> BTreeMap<TurnNumber, Vec<Statement>> {
    let (mut said, mut ending) = (BTreeMap::<_, Vec<_>>::new(), 0);
    let (mut assignments, mut start) = (BTreeSet::new(), 0);
    for turn in replay.turns() {
        for event in turn.events() {
            let (about, hashes) = match event {
                Event::Diverged(flag) => (flag.turn, flag.hashes),
                Event::Ended { hashes } => (ending, hashes),
                other => {
                    match other {
                        // What came before is a recorded log, which other players may have played.
                        Event::Started { .. } => (said, start) = (BTreeMap::new(), turn.number()),
                        Event::Assigned { seat, .. } => {
                            _ = assignments.insert((seat, turn.number()))
                        }
                        Event::Ending { .. } => ending = turn.number(),
                        _ => {}
                    }
                    continue;
                }
            };
            // A fork's substitutes and newcomers report recorded turns too. An assigned player cannot.
            let statement = |(seat, hash)| {
                let later = assignments.range((seat, 0)..=(seat, start)).next_back();
                let is_assigned_since = later.is_some_and(|it| it.1 > about);
                let made_in = if is_assigned_since { about } else { about.max(start) };
                Statement { seat, word: Word::Hash(hash), made_in }
            };
            said.entry(about).or_default().extend(hashes.into_iter().map(statement));
        }
    }
    for won in &replay.remarks().snapshots {
        let of_each =
            |word| won.seats.iter().map(move |seat| Statement { seat, word, made_in: won.turn });
        said.entry(won.turn).or_default().extend(Word::all_of(won).flat_map(of_each));
    }
    for &(seat, turns) in &replay.remarks().reissued_at {
        let assigned = assignments.range((seat, 0)..(seat, turns)).next_back();
        for (_, all) in said.range_mut(assigned.map_or(0, |it| it.1)..turns) {
            all.retain(|it| it.seat != seat);
        }
    }
    // A result lists no occupant who was replaced in a recorded log.
    let is_listed = |seat: Seat, turn| {
        let said = replay.result().and_then(|it| it.seats.get(seat.index()));
        said.is_some_and(|it| it.occupants.iter().any(|it| it.from_turn == Some(turn)))
    };
    let recorded = assignments.iter().copied().filter(|&(seat, turn)| !is_listed(seat, turn));
    // A player whom a fork has put in an open seat may vouch for the turns of whoever had it before.
    let seats = replay.result().into_iter().flat_map(|it| (0..=u8::MAX).map(Seat).zip(&it.seats));
    let refilled = seats.flat_map(|(seat, said)| {
        let arrivals = said.occupants.windows(2).filter(|it| it[0].exit != Some(Exit::Substituted));
        arrivals.filter_map(move |it| Some((seat, it[1].from_turn?)))
    });
    let refilled = refilled.filter(|it| it.1 <= start && !assignments.contains(it));
    for (seat, from) in recorded.chain(refilled) {
        for (_, all) in said.range_mut(..from) {
            all.retain(|it| it.seat != seat || it.made_in >= from);
        }
    }
    said
}
