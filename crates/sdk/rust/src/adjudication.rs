//! Settles a disputed match by playing its replay with the real game.
//!
//! In a duel there is no majority, so the server can say only that the seats disagree. But the
//! turns decide the game, and nobody can alter those. A backend that plays them learns the truth.

mod absences;
mod forgeries;
mod statements;
mod support;
mod unlisted;

use crate::Game;
use absences::Absences;
use forgeries::Forgeries;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::{EndReason, Event};
use ironfield_protocol::{Digest, Exit, MatchResult, Outcome, Seat, SeatSet, TurnNumber};
use statements::{Statement, Word};
use std::collections::{BTreeMap, BTreeSet};
use support::{Claim, Support};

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
    /// no-show nor a quitter, unless its player had given an outcome and gone by then.
    pub forfeits: SeatSet,
    /// If the match has no result, the `turns` to resume it from. That is so if it stopped undecided,
    /// and not by the backend's `end`, with two or more seats that do not forfeit. It is no draw, since a
    /// loser can bring that about.
    pub resume_from: Option<TurnNumber>,
    /// The players whose seat was assigned to another, in the order of seats and then of time. One that had a
    /// substitute is listed only if it forfeits, because it was absent and the substitute never came.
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
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum AdjudicationError {
    /// The replay does not have the seats' outcomes.
    #[error("the replay has no result: download it with `?version=2`")]
    NoResult,
    /// The replay stops before the match's last turn.
    #[error("the replay does not reach the end of the match")]
    Incomplete,
    /// The match names a build of the game, and [`Game::build`] is another or none.
    #[error(
        "the match needs build {needed} of the game, and this referee {}",
        own.map_or("names no `build`".into(), |it| format!("is {it}"))
    )]
    OtherBuild {
        /// The match's build.
        needed: String,
        /// The referee's.
        own: Option<&'static str>,
    },
    /// The referee would blame a seat, and no seat bears it out. Either it plays by other rules than the players did, or
    /// all who spoke were wrong. A person must find out which, and can then use [`adjudicate_regardless`].
    #[error(
        "this referee's world after turn {turn} matches no seat's: either it is another build than \
         the players', or they were all wrong"
    )]
    MatchesNoSeat {
        /// The turn of which the seats said something else.
        turn: TurnNumber,
    },
    /// One of the snapshots that the remarks have no room to list is false. The replay does not show which, so a
    /// forger cannot be told from a victim, and a person must decide.
    #[error(
        "a snapshot from turn {from} on was forged, or this referee is another build than the \
         players'; the match had too many snapshots to show which"
    )]
    UnlistedForgery {
        /// The turn of the first of those snapshots.
        from: TurnNumber,
        /// The seats that vouched for all of them, and so for the false one. Others may have too.
        vouchers: SeatSet,
    },
}

/// Plays `replay` from its seed, and compares what each seat said with what really happened.
///
/// `outcome_of` is the function that the game's players use for `finish_with`. It gives `None`
/// while the game is undecided. Its first answer other than `None` is the true outcome. A seat's
/// outcome is judged at the turn at which it was given, so one that came true only later is false.
/// The turns after `Ending` decide nothing, since nobody could play in them, but a seat that says
/// what they led to is no liar. Seats that have passed off a snapshot whose hash or bytes are false
/// are dishonest. Any other may have loaded it, so what it says of later turns is no lie, and it is no quitter if it then goes.
///
/// A referee that has been patched since the match would find honest players wrong. So it blames nobody
/// unless some seat gave the same hash as it has, for that turn or a later one.
///
/// Take the replay from your own cluster, never from a player: anyone can write a valid replay.
pub fn adjudicate<G: Game>(
    replay: &Replay,
    outcome_of: impl Fn(&G) -> Option<Vec<u8>>,
) -> Result<Ruling, AdjudicationError> {
    let (ruling, support) = judge(replay, outcome_of)?;
    let unsupported = support.first_unsupported(replay.header().spec.build.is_some());
    unsupported.map_or(Ok(ruling), |turn| Err(AdjudicationError::MatchesNoSeat { turn }))
}

/// Like [`adjudicate`], but rules even if this referee matches no seat. Use it once a person has made sure that the
/// referee is the players' build.
pub fn adjudicate_regardless<G: Game>(
    replay: &Replay,
    outcome_of: impl Fn(&G) -> Option<Vec<u8>>,
) -> Result<Ruling, AdjudicationError> {
    judge(replay, outcome_of).map(|(ruling, _)| ruling)
}

fn judge<G: Game>(
    replay: &Replay,
    outcome_of: impl Fn(&G) -> Option<Vec<u8>>,
) -> Result<(Ruling, Support), AdjudicationError> {
    if let Some(needed) = replay.header().spec.build.clone().filter(|it| G::build() != Some(it)) {
        return Err(AdjudicationError::OtherBuild { needed, own: G::build() });
    }
    let result = replay.result().ok_or(AdjudicationError::NoResult)?;
    if !replay.is_complete() {
        return Err(AdjudicationError::Incomplete);
    }
    let mut support = Support::default();
    let mut unlisted = replay
        .remarks()
        .unlisted
        .as_deref()
        .map(|it| unlisted::Check::new(it, replay.turn_count()));
    let reported = statements::by_turn(replay);
    let mut world = G::begin(&replay.header().spec);
    let (mut decided, mut forgeries) = (None, Forgeries::new(replay));
    let (mut spoke, mut mistaken, mut dishonest) = (SeatSet::EMPTY, SeatSet::EMPTY, SeatSet::EMPTY);
    let mut former_liars = BTreeSet::new();
    let mut recovered = SeatSet::EMPTY;
    let flagged = |event| if let Event::Diverged(flag) = event { Some(flag.turn) } else { None };
    let flagged =
        BTreeSet::from_iter(replay.turns().flat_map(|it| it.events().filter_map(flagged)));
    let mut true_hashes = BTreeMap::new();
    for turn in replay.turns() {
        world.step(&turn);
        true_hashes.extend(flagged.get(&turn.number()).map(|&it| (it, world.hash())));
        unlisted.iter_mut().for_each(|it| it.note(turn.number(), &world));
        forgeries.check_recorded(turn.number(), &world);
        decided = decided.or_else(|| Some((turn.number(), Outcome(outcome_of(&world)?))));
        if let Some(hashes) = reported.get(&turn.number()) {
            let truth = Word::Hash(world.hash());
            let won = replay.remarks().snapshots.iter().find(|it| it.turn == turn.number());
            let saved =
                won.and_then(|it| it.digest).map(|_| Word::Digest(Digest::of(&world.save())));
            let is_false = |word| word != truth && Some(word) != saved;
            if turn.events().any(|it| matches!(it, Event::Ending { .. })) {
                let who = |is_true| {
                    hashes.iter().filter(move |it| is_false(it.word) != is_true).map(|it| it.seat)
                };
                recovered = SeatSet::from_iter(who(true)) - who(false).collect();
            }
            for &Statement { seat, word, made_in } in hashes {
                let is_lie = is_false(word) && forgeries.first.is_none();
                let former = former_occupant(result, seat, made_in);
                if is_lie || !is_false(word) {
                    support.note((seat, former), word.claim(), turn.number(), !is_lie);
                }
                match former {
                    Some(at) => former_liars.extend(is_lie.then_some((seat, at))),
                    None if is_lie => dishonest.insert(seat),
                    None if is_false(word) => mistaken.insert(seat),
                    None => spoke.insert(seat),
                }
            }
            if won.into_iter().flat_map(Word::all_of).any(is_false) {
                forgeries.first.get_or_insert(turn.number());
            }
        }
    }
    unlisted.map_or(Ok(()), unlisted::Check::finish)?;
    let reason = |event| if let Event::Ending { reason } = event { Some(reason) } else { None };
    let ending = replay.turns().find_map(|it| Some((it.number(), it.events().find_map(reason)?)));
    let is_suspended = replay.turns().any(|turn| turn.suspends());
    // A game may take any requested `Ending` for its whistle, but a suspension's decides nothing.
    let turns_of_play = ending.map_or(TurnNumber::MAX, |(last, _)| last + u32::from(!is_suspended));
    let in_play = decided.clone().filter(|&(turn, _)| turn < turns_of_play);
    let absences = Absences::of(replay, result, &forgeries, &true_hashes);
    // Whoever is away from a suspended match may return to its fork, and that may decide the game.
    let can_be_quit = in_play.is_none() && !is_suspended;
    let (mut absent, mut contenders, mut former_occupants) = (SeatSet::EMPTY, 0, Vec::new());
    for (seat, said) in (0..).map(Seat).zip(&result.seats) {
        if let Some(given) = &said.outcome {
            spoke.insert(seat);
            let is_true = |(turn, outcome): &(TurnNumber, Outcome)| {
                outcome == given && Some(*turn) < said.turns_at_outcome
            };
            let is_true = decided.as_ref().is_some_and(is_true);
            let given_at = said.turns_at_outcome.unwrap_or(0);
            let may_be_misled = forgeries.precede(given_at, absences.left_recording.contains(seat));
            if !is_true {
                recovered.remove(seat);
                if may_be_misled { &mut mistaken } else { &mut dishonest }.insert(seat);
            }
            if is_true || !may_be_misled {
                let newest = given_at.saturating_sub(1);
                let turn = ending.map_or(newest, |(last, _)| last.min(newest));
                support.note((seat, None), Claim::Outcome, turn, is_true);
            }
        }
        let is_excused = said.removed && said.occupants.last().is_none_or(|it| it.exit.is_none());
        if !is_excused && (said.no_show || can_be_quit && absences.quitters.contains(seat)) {
            absent.insert(seat);
        }
        let is_out = (dishonest | absent | absences.left_unplayed).contains(seat);
        contenders += usize::from(!said.removed && !said.open && !is_out);
        for (at, pair) in said.occupants.windows(2).enumerate() {
            let (occupant, dishonest) = (&pair[0], former_liars.contains(&(seat, at)));
            let has_quit = can_be_quit && !absences.excused.contains(&(seat, at));
            let is_absent = occupant.exit != Some(Exit::Removed) && (occupant.no_show || has_quit);
            let is_listed = occupant.exit != Some(Exit::Substituted)
                || is_absent && absences.unrelieved.contains(&(seat, at));
            let (player, forfeits) = (occupant.player.clone(), dishonest || is_absent);
            former_occupants.extend(is_listed.then_some(FormerOccupant {
                seat,
                player,
                dishonest,
                forfeits,
            }));
        }
    }
    let outcome = in_play.map(|(_, outcome)| outcome);
    let resume_from = ending
        .filter(|&(_, reason)| {
            outcome.is_none() && contenders >= 2 && (reason != EndReason::Requested || is_suspended)
        })
        .map(|(last, _)| last);
    let ruling = Ruling {
        outcome,
        honest: spoke - mistaken - dishonest,
        dishonest,
        recovered: recovered & dishonest,
        forfeits: dishonest | absent,
        resume_from,
        former_occupants,
    };
    Ok((ruling, support))
}

/// Which of the seat's occupants had it at `turn`, unless that is the last.
fn former_occupant(result: &MatchResult, seat: Seat, turn: TurnNumber) -> Option<usize> {
    let successors = result.seats.get(seat.index())?.occupants.get(1..)?;
    successors.iter().position(|next| next.from_turn > Some(turn))
}
