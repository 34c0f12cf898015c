//! What a predicting game is handed.

use crate::turn::to_turn;
use js_sys::Reflect;
use serde::Serialize;
use tsify::Tsify;
use wasm_bindgen::JsValue;

/// Something that a predicting game must do to its shown world.
///
/// - `roll_back`: replace the shown world with a copy of the saved one. This always comes first.
/// - `play`: advance the shown world by this turn.
#[derive(Tsify, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Guess {
    RollBack,
    Play { turn: GuessedTurn },
}

/// A turn as it will be if it has only this player's inputs. The saved turn of that number may differ.
#[derive(Tsify, Serialize)]
pub struct GuessedTurn {
    /// A saved `Turn` lacks this, so neither passes for the other.
    #[tsify(type = "true")]
    guessed: bool,
    /// The turn's position in the match, counting from 0.
    number: u32,
    /// This player's inputs. A guess has no events.
    #[serde(with = "serde_wasm_bindgen::preserve")]
    #[tsify(type = "Input[]")]
    items: JsValue,
}

impl From<ironfield_client::Guess> for Guess {
    fn from(guess: ironfield_client::Guess) -> Guess {
        let ironfield_client::Guess::Play(guess) = guess else { return Guess::RollBack };
        let items = Reflect::get(&to_turn(guess.turn()), &"items".into()).unwrap_or_default();
        Guess::Play { turn: GuessedTurn { guessed: true, number: guess.turn().number(), items } }
    }
}

/// Measurements of prediction, for a game's network display.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "camelCase")]
pub struct PredictionStats {
    /// How many guessed turns the shown world has played beyond the saved one.
    turns_ahead: u32,
    /// How many inputs were saved in the turn in which they were first shown.
    inputs_on_target: u32,
    /// How many were saved in another, so that the player saw their effect jump.
    inputs_misplaced: u32,
}

impl From<ironfield_client::PredictionStats> for PredictionStats {
    fn from(stats: ironfield_client::PredictionStats) -> PredictionStats {
        PredictionStats {
            turns_ahead: stats.turns_ahead,
            inputs_on_target: stats.inputs_on_target,
            inputs_misplaced: stats.inputs_misplaced,
        }
    }
}
