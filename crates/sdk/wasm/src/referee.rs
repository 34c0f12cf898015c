//! Plays a JavaScript game for the core's `adjudicate` and `check_determinism`.

use crate::result::{MatchResult, Remarks};
use crate::settings::{Spec, intern};
use crate::{from_js, numbers, to_js};
use ironfield_client::protocol::replay::{Header, Replay};
use ironfield_client::protocol::turn::Turn;
use ironfield_client::protocol::{self, Digest, MatchSpec, StateHash};
use ironfield_client::{self as core, AdjudicationError as Error};
use js_sys::Uint8Array;
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;
use std::cell::RefCell;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

#[wasm_bindgen(typescript_custom_section)]
const RULES: &str = "
/** A game and its turns. None of these may throw, since that would skip the core's destructors. */
export interface Rules {
    build: string | undefined;
    canSave: boolean;
    begin(): unknown;
    step(world: unknown, turn: number): void;
    hash(world: unknown): bigint;
    save(world: unknown): Uint8Array;
    /** Returns `null` if the state does not load. */
    load(state: Uint8Array): unknown;
    outcome(world: unknown): Uint8Array | null;
}";

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(typescript_type = "Rules")]
    #[derive(Clone)]
    pub type Rules;
    #[wasm_bindgen(method, getter)]
    fn build(this: &Rules) -> Option<String>;
    #[wasm_bindgen(method, getter, js_name = canSave)]
    fn can_save(this: &Rules) -> bool;
    #[wasm_bindgen(method)]
    fn begin(this: &Rules) -> JsValue;
    #[wasm_bindgen(method)]
    fn step(this: &Rules, world: &JsValue, turn: u32);
    #[wasm_bindgen(method)]
    fn hash(this: &Rules, world: &JsValue) -> u64;
    #[wasm_bindgen(method)]
    fn save(this: &Rules, world: &JsValue) -> Vec<u8>;
    #[wasm_bindgen(method)]
    fn load(this: &Rules, state: Uint8Array) -> JsValue;
    #[wasm_bindgen(method)]
    fn outcome(this: &Rules, world: &JsValue) -> Option<Vec<u8>>;
}

thread_local! {
    /// The game that is being played, since `Game::begin` takes no argument that could name it.
    static RULES_IN_USE: RefCell<Option<Rules>> = RefCell::default();
}

fn playing<T>(rules: Rules, play: impl FnOnce() -> T) -> T {
    let outer = RULES_IN_USE.replace(Some(rules));
    let outcome = play();
    RULES_IN_USE.set(outer);
    outcome
}

fn rules() -> Rules {
    RULES_IN_USE.with_borrow(|rules| rules.clone().expect("worlds are made only within `playing`"))
}

struct World(Rules, JsValue);

impl core::Game for World {
    fn begin(_: &MatchSpec) -> World {
        World(rules(), rules().begin())
    }

    fn step(&mut self, turn: &Turn) {
        self.0.step(&self.1, turn.number());
    }

    fn hash(&self) -> StateHash {
        self.0.hash(&self.1).into()
    }

    fn save(&self) -> Vec<u8> {
        self.0.save(&self.1)
    }

    fn load(state: &[u8]) -> Option<World> {
        Some(World(rules(), rules().load(state.into()))).filter(|world| !world.1.is_null())
    }

    fn build() -> Option<&'static str> {
        rules().build().map(intern)
    }
}

/// What a referee takes of a `Replay`. The turns are their bytes.
#[derive(Tsify, Deserialize)]
pub struct Evidence {
    spec: Spec,
    turns: Vec<ByteBuf>,
    #[tsify(type = "MatchResult | null")]
    result: Option<MatchResult>,
    remarks: Option<Remarks>,
}

/// What really happened in a match, and which seats said so. A silent seat is in neither list, and nor
/// is one that a false snapshot may have misled. The lists of seats are about their last occupants.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "camelCase")]
#[tsify(missing_as_null)]
pub struct Ruling {
    /// The true outcome, or `null` if the match ended before the game was decided.
    outcome: Option<ByteBuf>,
    /// The seats whose outcome and hashes were all true.
    honest: Vec<u8>,
    /// The seats that gave a false outcome or a false hash, by a lie or by a bug in the game.
    dishonest: Vec<u8>,
    /// Those of them whose final hash was true, and whose outcome was not false, as after a reload. A
    /// cheat can bring that about too, so they still forfeit.
    recovered: Vec<u8>,
    /// The seats that lose whatever `outcome` says: the dishonest ones, the no-shows and, if the game
    /// was never decided, those that quit it. A seat that an official removed is neither a no-show nor
    /// a quitter, unless its player had given an outcome and gone by then.
    forfeits: Vec<u8>,
    /// If the match has no result, the `turns` to resume it from. That is so if it stopped undecided, not
    /// by the backend's `end`, with two or more seats that do not forfeit. It is no draw, since a loser
    /// can bring that about.
    resume_from: Option<u32>,
    /// The players whose seat was assigned to another, in the order of seats and then of time. One that had a
    /// substitute is listed only if it forfeits, because it was absent and the substitute never came.
    former_occupants: Vec<FormerOccupant>,
}

/// The ruling on a player whose seat was assigned to another. Neither answers for the other.
#[derive(Tsify, Serialize)]
#[tsify(missing_as_null)]
struct FormerOccupant {
    /// The seat that it had.
    seat: u8,
    /// The backend's id for it.
    player: Option<String>,
    /// Whether it gave a false hash.
    dishonest: bool,
    /// Whether it loses whatever the outcome is, for the same reasons as a seat does.
    forfeits: bool,
}

/// Why a replay cannot settle its match.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NoRulingReason {
    NoResult,
    Incomplete,
    OtherBuild,
    MatchesNoSeat,
    UnlistedForgery,
}

/// A ruling, or why there is none.
#[derive(Tsify, Serialize)]
#[serde(untagged)]
pub enum Verdict {
    Ruled(Ruling),
    Refused { why: NoRulingReason, message: String },
}

/// Rules on a match. It throws a string if the turns are not those of a replay.
#[wasm_bindgen]
pub fn adjudicate(
    rules: Rules,
    evidence: Ts<Evidence>,
    regardless: bool,
) -> Result<Ts<Verdict>, JsValue> {
    let mut replay = read(evidence)?;
    if !rules.can_save() {
        replay.set_remarks(without_digests(replay.remarks().clone(), replay.turn_count()));
    }
    let rule = if regardless { core::adjudicate_regardless } else { core::adjudicate };
    let ruling =
        playing(rules, || rule(&replay, |World(rules, world): &World| rules.outcome(world)));
    Ok(to_js(ruling.map_or_else(refused, ruled)))
}

/// Returns the final hash, or else how the game is not deterministic, as a string.
#[wasm_bindgen(js_name = checkDeterminism, unchecked_return_type = "bigint | string")]
pub fn check_determinism(rules: Rules, evidence: Ts<Evidence>) -> Result<JsValue, JsValue> {
    let Evidence { spec: Spec(spec), turns, .. } = from_js("the replay", evidence)?;
    let turns: Result<Vec<_>, _> = turns.iter().map(|turn| Turn::parse(turn)).collect();
    let turns = turns.map_err(|error| error.to_string())?;
    let checked = playing(rules, || core::check_determinism::<World>(&spec, turns));
    Ok(checked.map_or_else(|bug| bug.to_string().into(), |hash| u64::from(hash).into()))
}

fn read(evidence: Ts<Evidence>) -> Result<Replay, JsValue> {
    let Evidence { spec: Spec(spec), turns, result, remarks } = from_js("the replay", evidence)?;
    let mut replay = Replay::new(Header { spec, ..Header::default() });
    turns.iter().try_for_each(|turn| replay.push(turn)).map_err(|error| error.to_string())?;
    replay.set_result(result.map(Into::into));
    replay.set_remarks(remarks.map(Into::into).unwrap_or_default());
    Ok(replay)
}

/// The remarks for a referee that has no `save`. Its every state is empty, so only hashes can differ.
fn without_digests(mut remarks: protocol::Remarks, turns: u32) -> protocol::Remarks {
    remarks
        .snapshots
        .iter_mut()
        .chain(&mut remarks.recorded_snapshots)
        .for_each(|won| won.digest = None);
    if let Some(said) = &mut remarks.unlisted {
        let mut empty = protocol::UnlistedSnapshots::default();
        for turn in said.turns().take(turns as usize) {
            empty.add(turn, StateHash::default(), Digest::of(&[]), said.vouchers);
        }
        said.digests = empty.digests;
    }
    remarks
}

fn ruled(ruling: core::Ruling) -> Verdict {
    let former = |core::FormerOccupant { seat, player, dishonest, forfeits }| FormerOccupant {
        seat: seat.0,
        player,
        dishonest,
        forfeits,
    };
    Verdict::Ruled(Ruling {
        outcome: ruling.outcome.map(|it| it.0.into()),
        honest: numbers(ruling.honest),
        dishonest: numbers(ruling.dishonest),
        recovered: numbers(ruling.recovered),
        forfeits: numbers(ruling.forfeits),
        resume_from: ruling.resume_from,
        former_occupants: ruling.former_occupants.into_iter().map(former).collect(),
    })
}

fn refused(error: Error) -> Verdict {
    let why = match error {
        Error::NoResult => NoRulingReason::NoResult,
        Error::Incomplete => NoRulingReason::Incomplete,
        Error::OtherBuild { .. } => NoRulingReason::OtherBuild,
        Error::MatchesNoSeat { .. } => NoRulingReason::MatchesNoSeat,
        Error::UnlistedForgery { .. } => NoRulingReason::UnlistedForgery,
        _ => unreachable!("clippy finds an error that is missing here"),
    };
    Verdict::Refused { why, message: error.to_string() }
}
