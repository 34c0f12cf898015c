//! The check for determinism, and rulings on disputes, as C sees them.

use crate::error::{attempt, create, destroy, set_error};
use crate::game::{IronfieldGame, World, with_game};
use crate::replay::IronfieldReplay;
use crate::seats::IronfieldSeats;
use ironfield_client::{
    Nondeterminism, Ruling, adjudicate, adjudicate_regardless, check_determinism,
};
use std::ptr::null;

/// What the check for determinism has found.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IronfieldDeterminismKind {
    /// The game has passed.
    Deterministic,
    /// Two worlds that started from the same seed have different hashes after `turn`.
    RunsDiffer,
    /// Two worlds with the same hash saved different bytes after `turn`.
    BytesDiffer,
    /// The state that was saved after `turn` did not load, or loaded to a different hash.
    LoadDiffers,
    /// A world that was saved and loaded after turn `saved` has drifted away after `turn`.
    StateMissing,
    /// The check could not be made, as when the game lacks a function.
    NotChecked,
}

/// The result of `ironfield_check_determinism`. Fields that its kind does not use are 0.
#[repr(C)]
pub struct IronfieldDeterminism {
    /// What was found. Unless it is `DETERMINISTIC`, `ironfield_error` names the likely causes.
    pub kind: IronfieldDeterminismKind,
    /// The first turn after which the fault shows.
    pub turn: u32,
    /// The turn after which the world was saved and loaded.
    pub saved: u32,
    /// The hash after the turn that holds `ENDING`, or after the last turn if none does. Compare it with the server's
    /// `final_hashes`, and between platforms.
    pub final_hash: u64,
}

/// Plays a replay in three worlds: two from the seed, and one that keeps being saved and loaded, as a late joiner's is.
/// Run it before a game ships.
///
/// # Safety
///
/// The game's functions must do what `IronfieldGame` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_check_determinism(
    replay: &IronfieldReplay,
    game: &IronfieldGame,
) -> IronfieldDeterminism {
    use IronfieldDeterminismKind as Kind;
    let (spec, turns) = (&replay.replay.header().spec, replay.replay.turns());
    let checked = attempt(|| {
        game.load.ok_or("the game needs `load`")?;
        // SAFETY: as the caller promises.
        let found = unsafe { with_game(game, spec, || check_determinism::<World>(spec, turns)) }?;
        Ok(found.inspect_err(|fault| set_error(fault)))
    });
    let (kind, turn, saved) = match checked {
        Some(Ok(_)) => (Kind::Deterministic, 0, 0),
        Some(Err(Nondeterminism::RunsDiffer { turn })) => (Kind::RunsDiffer, turn, 0),
        Some(Err(Nondeterminism::BytesDiffer { turn })) => (Kind::BytesDiffer, turn, 0),
        Some(Err(Nondeterminism::LoadDiffers { turn })) => (Kind::LoadDiffers, turn, 0),
        Some(Err(Nondeterminism::StateMissing { turn, saved })) => {
            (Kind::StateMissing, turn, saved)
        }
        None => (Kind::NotChecked, 0, 0),
    };
    let final_hash = checked.and_then(Result::ok).map_or(0, u64::from);
    IronfieldDeterminism { kind, turn, saved, final_hash }
}

/// What really happened in a match, and which seats said so.
///
/// A seat of which the replay shows no outcome and no hash is neither honest nor dishonest, and nor is one that a false
/// snapshot may have misled. The sets are about each seat's last occupant.
#[repr(C)]
pub struct IronfieldRuling {
    /// The true outcome, or null if the match ended before the game was decided.
    pub outcome: *const u8,
    /// The length of `outcome`.
    pub outcome_len: usize,
    /// The seats whose outcome and hashes were all true.
    pub honest: IronfieldSeats,
    /// The seats that gave a false outcome or a false hash. That may be a bug in the game, and no lie.
    pub dishonest: IronfieldSeats,
    /// Those of them whose final hash was true, and whose outcome was not false, as after a reload. They still forfeit.
    pub recovered: IronfieldSeats,
    /// The seats that lose whatever `outcome` says: the dishonest ones, the no-shows and, if the game was never
    /// decided, those that quit it.
    pub forfeits: IronfieldSeats,
    /// Whether the match has no result, and should be resumed. It is no draw, since a loser can bring that about.
    pub resume: bool,
    /// If so, the `turns` to resume it from.
    pub resume_from: u32,
    /// The players whose seat was assigned to another, in the order of seats and then of time.
    pub former_occupants: *const IronfieldFormerOccupant,
    /// The length of `former_occupants`.
    pub former_occupant_count: usize,
}

/// The ruling on a player whose seat was assigned to another. Neither answers for the other.
#[repr(C)]
pub struct IronfieldFormerOccupant {
    /// The seat that it had.
    pub seat: u8,
    /// The backend's id for it as UTF-8, or null. It is not followed by a zero.
    pub player: *const u8,
    /// The length of `player`.
    pub player_len: usize,
    /// Whether it gave a false hash.
    pub dishonest: bool,
    /// Whether it loses whatever the outcome is, for the same reasons as a seat does.
    pub forfeits: bool,
}

/// A ruling, followed by what it points to. C sees only the first field.
#[repr(C)]
struct OwnedRuling {
    flat: IronfieldRuling,
    pointed_to: (Ruling, Vec<IronfieldFormerOccupant>),
}

impl From<Ruling> for OwnedRuling {
    fn from(ruling: Ruling) -> OwnedRuling {
        let split = |bytes: Option<&[u8]>| bytes.map_or((null(), 0), |it| (it.as_ptr(), it.len()));
        let former = Vec::from_iter(ruling.former_occupants.iter().map(|it| {
            let (player, player_len) = split(it.player.as_ref().map(String::as_bytes));
            let (seat, dishonest, forfeits) = (it.seat.0, it.dishonest, it.forfeits);
            IronfieldFormerOccupant { seat, player, player_len, dishonest, forfeits }
        }));
        let (outcome, outcome_len) = split(ruling.outcome.as_ref().map(|it| &it.0[..]));
        let flat = IronfieldRuling {
            outcome,
            outcome_len,
            honest: ruling.honest.into(),
            dishonest: ruling.dishonest.into(),
            recovered: ruling.recovered.into(),
            forfeits: ruling.forfeits.into(),
            resume: ruling.resume_from.is_some(),
            resume_from: ruling.resume_from.unwrap_or(0),
            former_occupants: former.as_ptr(),
            former_occupant_count: former.len(),
        };
        OwnedRuling { flat, pointed_to: (ruling, former) }
    }
}

/// Plays a replay from its seed, and compares what each seat said with what really happened. Free the ruling with
/// `ironfield_free_ruling`. Returns null if the replay cannot settle its match, and `ironfield_error` says why.
///
/// A referee that has been patched since the match would find honest players wrong. So it gives no ruling that blames a seat unless
/// some seat gave the same hash as it has. Once a person has made sure that it is the players' build, `regardless` lifts that rule.
///
/// Download the replay with `?version=2` from your own cluster, never from a player: anyone can write a valid replay.
///
/// # Safety
///
/// The game's functions must do what `IronfieldGame` says.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_adjudicate(
    replay: &IronfieldReplay,
    game: &IronfieldGame,
    regardless: bool,
) -> *mut IronfieldRuling {
    let spec = &replay.replay.header().spec;
    let rule = || match regardless {
        true => adjudicate_regardless(&replay.replay, World::outcome),
        false => adjudicate(&replay.replay, World::outcome),
    };
    let made = create(|| {
        game.outcome.ok_or("the game needs `outcome`")?;
        // SAFETY: as the caller promises.
        let ruling = unsafe { with_game(game, spec, rule) }?;
        ruling.map(OwnedRuling::from).map_err(|error| error.to_string())
    });
    made.cast()
}

/// Frees a ruling, which may be null, and all that it points to.
///
/// # Safety
///
/// It must have come from `ironfield_adjudicate`, and must not be used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_free_ruling(ruling: *mut IronfieldRuling) {
    // SAFETY: as the caller promises.
    unsafe { destroy(ruling.cast::<OwnedRuling>()) }
}
