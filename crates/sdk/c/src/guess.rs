//! Prediction, as C sees it.

use crate::handle::IronfieldClient;
use crate::request::IronfieldItem;
use ironfield_client::Guess;
use std::mem::MaybeUninit;

/// The kinds of thing that a predicting game must do to its shown world.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IronfieldGuessKind {
    /// Replace the shown world with a copy of the saved one. This always comes first.
    RollBack,
    /// Apply `items` to the shown world in order, and advance it by one turn.
    Play,
}

/// Something that a predicting game must do to its *shown* world, which is only drawn. Requests are for the *saved* world,
/// which alone gives hashes, snapshots and outcomes. Its pointers are valid until the client's next guess, or until that is closed.
#[repr(C)]
pub struct IronfieldGuess {
    /// What the game must do.
    pub kind: IronfieldGuessKind,
    /// The number of the guessed turn, for `PLAY`.
    pub turn: u32,
    /// This player's own inputs in that turn.
    pub items: *const IronfieldItem,
    /// The length of `items`.
    pub item_count: usize,
}

/// Measurements of prediction, for a network display.
#[repr(C)]
pub struct IronfieldPredictionStats {
    /// How many guessed turns the shown world has played beyond the saved one.
    pub turns_ahead: u32,
    /// How many inputs were saved in the turn in which they were first shown.
    pub inputs_on_target: u32,
    /// How many were saved in another, so that the player saw their effect jump.
    pub inputs_misplaced: u32,
}

/// If a predicting game has something to do to its shown world, fills `guess` and returns true. Once a frame, after the
/// requests and that frame's inputs, call this until it returns false. The first call turns prediction on.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_guess(
    client: &mut IronfieldClient,
    guess: &mut MaybeUninit<IronfieldGuess>,
) -> bool {
    client.guess = client.call(|session, now| session.next_guess(now)).flatten();
    let (kind, turn, items) = match &client.guess {
        None => return false,
        Some(Guess::RollBack) => (IronfieldGuessKind::RollBack, 0, &[][..]),
        Some(Guess::Play(guessed)) => {
            let turn = guessed.turn();
            (IronfieldGuessKind::Play, turn.number(), client.guessed_items.of(&turn))
        }
    };
    guess.write(IronfieldGuess { kind, turn, items: items.as_ptr(), item_count: items.len() });
    true
}

/// Returns how well prediction is doing.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_prediction_stats(client: &IronfieldClient) -> IronfieldPredictionStats {
    let stats = client.driver.session().prediction_stats();
    IronfieldPredictionStats {
        turns_ahead: stats.turns_ahead,
        inputs_on_target: stats.inputs_on_target,
        inputs_misplaced: stats.inputs_misplaced,
    }
}
