//! Settles a disputed match by playing its replay with the real game.
//!
//! In a duel there is no majority, so the server can say only that the seats disagree. But the
//! turns decide the game, and nobody can alter those. A backend that plays them learns the truth.

use crate::determinism::Game;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{Exit, MatchResult, Outcome, Seat, SeatSet, StateHash, TurnNumber};
use std::collections::{BTreeMap, BTreeSet};

/// What really happened in a match, and which seats said so.
///
/// A seat of which the replay shows no outcome and no hash is in neither set, and nor is one that a false
/// snapshot may have misled. The sets are about each seat's last occupant.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ruling {
    /// The true outcome, or `None` if the match ended before the game was decided.
    pub outcome: Option<Outcome>,
    /// The seats whose outcome and hashes were all true.
    pub honest: SeatSet,
    /// The seats that gave a false outcome or a false hash. That may be a bug in the game, and no
    /// lie: [`check_determinism`](crate::check_determinism) finds some of those.
    pub dishonest: SeatSet,
    /// Those of them whose final hash was true, and whose outcome was not false, as after a reload. A cheat can
    /// bring that about too, so they still forfeit.
    pub recovered: SeatSet,
    /// The seats that lose whatever `outcome` says: the dishonest ones, the no-shows and, if the
    /// game was never decided, those that quit it. A seat that an official removed is neither a
    /// no-show nor a quitter.
    pub forfeits: SeatSet,
    /// If the match has no result, the `turns` to resume it from. That is so if it stopped undecided,
    /// and not by the backend's `end`, with two or more seats that do not forfeit. It is no draw, since a
    /// loser can bring that about.
    pub resume_from: Option<TurnNumber>,
    /// The players whose seat was assigned to another, in the order of seats and then of time.
    pub former_occupants: Vec<FormerOccupant>,
}

/// The ruling on a player whose seat was assigned to another. Neither answers for the other.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FormerOccupant {
    /// The seat that it had.
    pub seat: Seat,
    /// The backend's id for it.
    pub player: Option<String>,
    /// Whether it gave a false hash.
    pub dishonest: bool,
    /// Whether it loses whatever the outcome is, for the same reasons as a seat does.
    pub forfeits: bool,
}

/// Why a replay cannot settle its match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AdjudicationError {
    /// The replay does not have the seats' outcomes.
    #[error("the replay has no result: download it with `?version=2`")]
    NoResult,
    /// The replay stops before the match's last turn.
    #[error("the replay does not reach the end of the match")]
    Incomplete,
}

/// Plays `replay` from its seed, and compares what each seat said with what really happened.
///
/// `outcome_of` is the function that the game's players use for `finish_with`. It gives `None`
/// while the game is undecided. Its first answer other than `None` is the true outcome. A seat's
/// outcome is judged at the turn at which it was given, so one that came true only later is false.
/// The turns after `Ending` decide nothing, since nobody could play in them, but a seat that says
/// what they led to is no liar. Seats that have passed off a false snapshot are dishonest. Any other may
/// have loaded it, so what it says of later turns is no lie, and it is no quitter if it then goes.
///
/// Take the replay from your own cluster, never from a player: anyone can write a valid replay.
pub fn adjudicate<G: Game>(
    replay: &Replay,
    outcome_of: impl Fn(&G) -> Option<Vec<u8>>,
) -> Result<Ruling, AdjudicationError> {
    let result = replay.result().ok_or(AdjudicationError::NoResult)?;
    if !replay.is_complete() {
        return Err(AdjudicationError::Incomplete);
    }
    let reported = reported_hashes(replay);
    let mut world = G::begin(&replay.header().spec);
    let (mut decided, mut forged_at) = (None, None);
    let (mut spoke, mut mistaken, mut dishonest) = (SeatSet::EMPTY, SeatSet::EMPTY, SeatSet::EMPTY);
    let mut former_liars = BTreeSet::new();
    let mut recovered = SeatSet::EMPTY;
    for turn in replay.turns() {
        world.step(&turn);
        decided = decided.or_else(|| Some((turn.number(), Outcome(outcome_of(&world)?))));
        if let Some(hashes) = reported.get(&turn.number()) {
            let truth = world.hash();
            if turn.events().any(|it| matches!(it, Event::Ending { .. })) {
                let who = |is_true| {
                    hashes.iter().filter(move |it| (it.1 == truth) == is_true).map(|it| it.0)
                };
                recovered = SeatSet::from_iter(who(true)) - who(false).collect();
            }
            for &(seat, hash) in hashes {
                let is_lie = hash != truth && forged_at.is_none();
                match former_occupant(result, seat, turn.number()) {
                    Some(at) => former_liars.extend(is_lie.then_some((seat, at))),
                    None if is_lie => dishonest.insert(seat),
                    None if hash != truth => mistaken.insert(seat),
                    None => spoke.insert(seat),
                }
            }
            let mut snapshots = replay.remarks().snapshots.iter();
            if snapshots.any(|it| it.turn == turn.number() && it.hash != truth) {
                forged_at.get_or_insert(turn.number());
            }
        }
    }
    let reason = |event| if let Event::Ending { reason } = event { Some(reason) } else { None };
    let ending = replay.turns().find_map(|it| Some((it.number(), it.events().find_map(reason)?)));
    let is_suspended = replay.turns().any(|turn| turn.suspends());
    // A game may take any requested `Ending` for its whistle, but a suspension's decides nothing.
    let turns_of_play = ending.map_or(TurnNumber::MAX, |(last, _)| last + u32::from(!is_suspended));
    let in_play = decided.clone().filter(|&(turn, _)| turn < turns_of_play);
    let (quitters, excused) = quitters(replay, result, forged_at);
    // Whoever is away from a suspended match may return to its fork.
    let quitters = if in_play.is_none() && !is_suspended { quitters } else { SeatSet::EMPTY };
    let (mut absent, mut contenders, mut former_occupants) = (SeatSet::EMPTY, 0, Vec::new());
    for (seat, said) in (0..).map(Seat).zip(&result.seats) {
        if let Some(given) = &said.outcome {
            spoke.insert(seat);
            let is_true = |(turn, outcome): &(TurnNumber, Outcome)| {
                outcome == given && Some(*turn) < said.turns_at_outcome
            };
            if !decided.as_ref().is_some_and(is_true) {
                recovered.remove(seat);
                let may_be_misled = forged_at.is_some() && forged_at < said.turns_at_outcome;
                if may_be_misled { &mut mistaken } else { &mut dishonest }.insert(seat);
            }
        }
        if !said.removed && (said.no_show || quitters.contains(seat)) {
            absent.insert(seat);
        }
        contenders +=
            usize::from(!said.removed && !said.open && !(dishonest | absent).contains(seat));
        for (at, occupant) in said.occupants.iter().enumerate() {
            let Some(exit) = occupant.exit.filter(|&it| it != Exit::Substituted) else { continue };
            let (player, dishonest) = (occupant.player.clone(), former_liars.contains(&(seat, at)));
            let has_quit = in_play.is_none() && !excused.contains(&(seat, at));
            let is_absent = exit != Exit::Removed && (occupant.no_show || has_quit);
            former_occupants.push(FormerOccupant {
                seat,
                player,
                dishonest,
                forfeits: dishonest || is_absent,
            });
        }
    }
    let outcome = in_play.map(|(_, outcome)| outcome);
    let resume_from = ending
        .filter(|&(_, reason)| {
            outcome.is_none() && contenders >= 2 && (reason != EndReason::Requested || is_suspended)
        })
        .map(|(last, _)| last);
    Ok(Ruling {
        outcome,
        honest: spoke - mistaken - dishonest,
        dishonest,
        recovered: recovered & dishonest,
        forfeits: dishonest | absent,
        resume_from,
        former_occupants,
    })
}

/// Which of the seat's occupants had it at `turn`, unless that is the last.
fn former_occupant(result: &MatchResult, seat: Seat, turn: TurnNumber) -> Option<usize> {
    let successors = result.seats.get(seat.index())?.occupants.get(1..)?;
    successors.iter().position(|next| next.from_turn > Some(turn))
}

/// The seats that left, or were dropped and did not come back, while the match went on without
/// them. The last to go had nobody left to play, and so is no quitter. A seat that left a recorded log
/// cannot come back, so the match that goes on from that log always goes on without it.
///
/// One that went after a forgery is no quitter either, since its game may have shown the match to be over.
///
/// The second set has the former occupants who are excused in these ways.
fn quitters(
    replay: &Replay,
    result: &MatchResult,
    forged_at: Option<TurnNumber>,
) -> (SeatSet, BTreeSet<(Seat, usize)>) {
    let mut replaced = Vec::new();
    let (mut playing, mut gone_at, mut ending) = (SeatSet::EMPTY, BTreeMap::new(), 0);
    let (mut left, mut left_before_start) = (SeatSet::EMPTY, SeatSet::EMPTY);
    for turn in replay.turns() {
        for event in turn.events() {
            if let Event::Left { seat } = event {
                left.insert(seat);
            }
            match event {
                Event::Started { present } => {
                    let gone: SeatSet = std::mem::take(&mut gone_at).into_keys().collect();
                    (playing, left_before_start) = (present, left_before_start | (gone & left));
                    replaced.clear();
                }
                Event::Joined { seat } => {
                    playing.insert(seat);
                    gone_at.remove(&seat);
                }
                Event::Assigned { seat, .. } => {
                    let former = former_occupant(result, seat, turn.number().saturating_sub(1));
                    replaced.extend(gone_at.remove(&seat).map(|(gone, _)| (gone, seat, former)));
                    left.remove(seat);
                    left_before_start.remove(seat);
                }
                Event::Left { seat } | Event::Dropped { seat } if playing.contains(seat) => {
                    playing.remove(seat);
                    gone_at.insert(seat, (turn.number(), matches!(event, Event::Dropped { .. })));
                }
                Event::Ending { .. } => ending = turn.number(),
                _ => {}
            }
        }
    }
    let last = gone_at.values().map(|it| it.0).chain(replaced.iter().map(|it| it.0)).max();
    let may_be_misled = |gone| forged_at.is_some_and(|it| it < gone);
    replaced.retain(|&(gone, ..)| playing.is_empty() && Some(gone) == last || may_be_misled(gone));
    let excused = replaced.into_iter().filter_map(|(_, seat, at)| Some((seat, at?))).collect();
    // A drop may itself end the match, if the seats that stay have finished.
    let has_quit = |(turn, was_dropped)| match playing.is_empty() {
        true => Some(turn) < last,
        false => turn < ending || was_dropped,
    };
    gone_at.retain(|_, &mut gone| has_quit(gone) && !may_be_misled(gone.0));
    // Only a log that named its players has said whom an official removed.
    let is_named =
        |seat: &Seat| result.seats.get(seat.index()).is_some_and(|it| it.player.is_some());
    (left_before_start.iter().filter(is_named).chain(gone_at.into_keys()).collect(), excused)
}

/// The hashes that a replay shows for each turn: those of its divergences and snapshots, and the final
/// ones. Those that may be of a player whom the result does not list are left out.
fn reported_hashes(replay: &Replay) -> BTreeMap<TurnNumber, Vec<(Seat, StateHash)>> {
    let (mut reported, mut ending) = (BTreeMap::<_, Vec<_>>::new(), 0);
    let mut assignments = BTreeSet::new();
    for turn in replay.turns() {
        for event in turn.events() {
            match event {
                // What came before is a recorded log, which other players may have played.
                Event::Started { .. } => reported.clear(),
                Event::Assigned { seat, .. } => _ = assignments.insert((seat, turn.number())),
                Event::Diverged(found) => {
                    reported.entry(found.turn).or_default().extend(found.hashes);
                }
                Event::Ending { .. } => ending = turn.number(),
                Event::Ended { hashes } => reported.entry(ending).or_default().extend(hashes),
                _ => {}
            }
        }
    }
    for won in &replay.remarks().snapshots {
        reported.entry(won.turn).or_default().extend(won.seats.iter().map(|seat| (seat, won.hash)));
    }
    let reissues = replay.remarks().reissued_at.iter().map(|&(seat, turns)| {
        let assigned = assignments.range((seat, 0)..(seat, turns)).next_back();
        (seat, assigned.map_or(0, |it| it.1)..turns)
    });
    // A result lists no occupant who was replaced in a recorded log.
    let is_listed = |seat: Seat, turn| {
        let said = replay.result().and_then(|it| it.seats.get(seat.index()));
        said.is_some_and(|it| it.occupants.iter().any(|it| it.from_turn == Some(turn)))
    };
    let recorded = assignments.iter().filter(|&&(seat, turn)| !is_listed(seat, turn));
    for (seat, turns) in reissues.chain(recorded.map(|&(seat, turn)| (seat, 0..turn))) {
        reported.range_mut(turns).for_each(|(_, hashes)| hashes.retain(|it| it.0 != seat));
    }
    reported
}
