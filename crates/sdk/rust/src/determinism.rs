//! An offline check for the bugs that make players' worlds diverge. Run it on a replay before a
//! game ships.

use ironfield_protocol::turn::{Event, Turn};
use ironfield_protocol::{MatchSpec, StateHash, TurnNumber};

/// How many turns a loaded copy plays before it is replaced by a newly loaded one. It is prime, so
/// that saves do not keep falling at the same point in a game's own cycles.
const RELOAD_EVERY_TURNS: usize = 13;

/// A deterministic game, as [`check_determinism`] needs it. Playing a match does not need this
/// trait. Each function must depend on nothing but its arguments.
pub trait Game: Sized {
    /// Creates the world from the match's seed and setup.
    fn begin(spec: &MatchSpec) -> Self;
    /// Advances the world by one turn.
    fn step(&mut self, turn: &Turn);
    /// Returns the world's hash.
    fn hash(&self) -> StateHash;
    /// Serialises the world. Equal worlds must give equal bytes.
    fn save(&self) -> Vec<u8>;
    /// Deserialises a world. Returns `None` if `state` is not something that `save` returned.
    fn load(state: &[u8]) -> Option<Self>;
    /// The name of this build of the game, as in [`Config::build`](crate::Config::build). A referee
    /// needs it for matches that name a build.
    fn build() -> Option<&'static str> {
        None
    }
}

/// A way in which a game failed [`check_determinism`]. Its message names the likely causes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Nondeterminism {
    #[error(
        "two runs from the same seed differ after turn {turn}: look for clocks, unseeded \
         randomness, globals, addresses and the order of hash maps"
    )]
    /// Two worlds that started from the same seed came to have different hashes.
    RunsDiffer {
        /// The first turn after which they differ.
        turn: TurnNumber,
    },
    #[error(
        "equal worlds save different bytes after turn {turn}, so no snapshot could win its vote: \
         look for padding and the order of hash maps"
    )]
    /// Two worlds with the same hash saved different bytes.
    BytesDiffer {
        /// The turn after which they were saved.
        turn: TurnNumber,
    },
    /// A saved state did not load, or loaded to a different hash.
    #[error("the state saved after turn {turn} does not load, or not to the same hash")]
    LoadDiffers {
        /// The turn after which it was saved.
        turn: TurnNumber,
    },
    #[error(
        "a world loaded after turn {saved} differs after turn {turn}: \
         something that the game depends on is not saved"
    )]
    /// A loaded world drifted away from the world that it was saved from.
    StateMissing {
        /// The turn after which the world was saved and loaded.
        saved: TurnNumber,
        /// The first turn after which they differ.
        turn: TurnNumber,
    },
}

/// Plays `turns` in three worlds: two from the seed, and one that keeps being saved and loaded, as
/// a late joiner's is.
///
/// Returns the final hash, to be compared with the server's `final_hashes` and between platforms.
/// That is the hash after the turn that holds `Ending`, or after the last turn if none does.
pub fn check_determinism<'a, G: Game>(
    spec: &MatchSpec,
    turns: impl IntoIterator<Item = Turn<'a>>,
) -> Result<StateHash, Nondeterminism> {
    let (mut first, mut second) = (G::begin(spec), G::begin(spec));
    let mut joiner: Option<(G, TurnNumber)> = None;
    let mut final_hash = None;
    for (index, next) in turns.into_iter().enumerate() {
        let turn = next.number();
        first.step(&next);
        second.step(&next);
        let hash = first.hash();
        if second.hash() != hash {
            return Err(Nondeterminism::RunsDiffer { turn });
        }
        if next.events().any(|event| matches!(event, Event::Ending { .. })) {
            final_hash = Some(hash);
        }
        if let Some((world, saved)) = &mut joiner {
            world.step(&next);
            if world.hash() != hash {
                return Err(Nondeterminism::StateMissing { saved: *saved, turn });
            }
        }
        if index.is_multiple_of(RELOAD_EVERY_TURNS) {
            let state = first.save();
            if second.save() != state || joiner.is_some_and(|(world, _)| world.save() != state) {
                return Err(Nondeterminism::BytesDiffer { turn });
            }
            let loaded = G::load(&state).filter(|world| world.hash() == hash);
            joiner = Some((loaded.ok_or(Nondeterminism::LoadDiffers { turn })?, turn));
        }
    }
    Ok(final_hash.unwrap_or_else(|| first.hash()))
}
