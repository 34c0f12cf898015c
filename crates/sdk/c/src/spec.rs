//! A match's settings, as C sees them.

use crate::handle::IronfieldClient;
use crate::pointers::read_bytes;
use ironfield_client::protocol::MatchSpec;
use std::mem::MaybeUninit;

/// A match's settings. `setup` is valid until the next call that changes their client, or until their replay is closed.
#[repr(C)]
pub struct IronfieldSpec {
    /// How many players the match has.
    pub seats: u8,
    /// How many turns close each second.
    pub turn_hz: u8,
    /// The seed for the game's random numbers.
    pub seed: u64,
    /// The game's own description of the match, as UTF-8. It is not followed by a zero.
    pub setup: *const u8,
    /// The length of `setup`.
    pub setup_len: usize,
    /// How many turns behind the players the spectators are kept.
    pub spectator_delay_turns: u32,
    /// Players report their state hash after each turn whose number is a multiple of this.
    pub hash_every_turns: u32,
    /// How often players are asked to vouch for a snapshot, or 0 for never.
    pub snapshot_every_turns: u32,
    /// The largest game state that can be a snapshot.
    pub snapshot_bytes_max: u32,
    /// The rate at which a seat's inputs go into turns. Inputs beyond that rate wait, in order.
    pub seat_bytes_per_s: u32,
    /// The match starts this long after it was created, even if someone is missing.
    pub start_timeout_s: u32,
    /// A seat that has been away this long is dropped. It may still rejoin.
    pub drop_after_s: u32,
    /// The match ends once every seat has been away this long.
    pub abandon_after_s: u32,
    /// The total time that the players may keep the match paused.
    pub pause_limit_s: u32,
    /// The build of the game that the match needs as UTF-8, or null if it names none. It is not followed by a zero.
    pub build: *const u8,
    /// The length of `build`.
    pub build_len: usize,
}

/// Makes one form of the settings from the other.
macro_rules! convert {
    ($from:ident => $to:ident { $($setup:tt)* }) => {
        $to {
            seats: $from.seats,
            turn_hz: $from.turn_hz,
            seed: $from.seed,
            spectator_delay_turns: $from.spectator_delay_turns,
            hash_every_turns: $from.hash_every_turns,
            snapshot_every_turns: $from.snapshot_every_turns,
            snapshot_bytes_max: $from.snapshot_bytes_max,
            seat_bytes_per_s: $from.seat_bytes_per_s,
            start_timeout_s: $from.start_timeout_s,
            drop_after_s: $from.drop_after_s,
            abandon_after_s: $from.abandon_after_s,
            pause_limit_s: $from.pause_limit_s,
            $($setup)*
        }
    };
}

impl From<&MatchSpec> for IronfieldSpec {
    fn from(spec: &MatchSpec) -> IronfieldSpec {
        let (setup, setup_len) = (spec.setup.as_ptr(), spec.setup.len());
        let (build, build_len) =
            spec.build.as_ref().map_or((std::ptr::null(), 0), |it| (it.as_ptr(), it.len()));
        convert!(spec => IronfieldSpec { setup, setup_len, build, build_len })
    }
}

impl IronfieldSpec {
    /// # Safety
    /// `setup` and `build` are each null, or point to as many bytes as their lengths say.
    pub(crate) unsafe fn read(&self) -> Result<MatchSpec, String> {
        // SAFETY: as the caller promises.
        let (setup, build) = unsafe {
            (read_bytes(self.setup, self.setup_len), read_bytes(self.build, self.build_len))
        };
        let build = String::from_utf8(build.into()).map_err(|_| "the build is not UTF-8")?;
        let build = Some(build).filter(|_| !self.build.is_null());
        let setup = String::from_utf8(setup.into()).map_err(|_| "the setup is not UTF-8")?;
        let spec = convert!(self => MatchSpec { setup, build });
        spec.check().map_err(|error| error.to_string())?;
        Ok(spec)
    }
}

/// Fills `spec` with the match's settings, or returns false if the match has not been joined yet.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_spec(
    client: &IronfieldClient,
    spec: &mut MaybeUninit<IronfieldSpec>,
) -> bool {
    client.driver.session().spec().map(|found| spec.write(found.into())).is_some()
}
