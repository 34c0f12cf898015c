//! Showing a replay with the requests of a live match, and seeking in it.

use crate::pointers::read_bytes;
use crate::replay::IronfieldReplay;
use crate::replay::Playback;
use crate::request::{IronfieldRequest, IronfieldRequestKind};
use std::mem::MaybeUninit;

/// How far apart the saved states are at first. That doubles whenever they outgrow `STATE_BYTES_MAX`.
const SAVE_EVERY_TURNS: u32 = 256;
const STATE_BYTES_MAX: usize = 128 << 20;

impl Default for Playback {
    fn default() -> Playback {
        let (played, is_save_due, states, state_bytes) = Default::default();
        Playback { played, is_save_due, states, state_bytes, save_every: SAVE_EVERY_TURNS }
    }
}

impl Playback {
    /// The kind, the turn and the state of the next request on the way to `target` played turns.
    fn next(&mut self, target: u32) -> Option<(IronfieldRequestKind, u32, &[u8])> {
        use IronfieldRequestKind as Kind;
        if std::mem::take(&mut self.is_save_due) {
            return Some((Kind::Save, self.played? - 1, &[]));
        }
        let nearest = self.states.range(..=target).next_back();
        let start = nearest.map_or(0, |(&turns, _)| turns);
        let is_near = |played| played <= target && start.saturating_sub(played) < self.save_every;
        match self.played.filter(|&played| is_near(played)) {
            Some(played) if played == target => None,
            Some(turn) => {
                let played = *self.played.insert(turn + 1);
                self.is_save_due =
                    played.is_multiple_of(self.save_every) && !self.states.contains_key(&played);
                Some((Kind::Play, turn, &[]))
            }
            None => {
                self.played = Some(start);
                Some(nearest.map_or((Kind::Begin, 0, &[]), |it| (Kind::Restore, start - 1, it.1)))
            }
        }
    }

    fn keep(&mut self, turn: u32, state: &[u8], bytes_max: usize) {
        let played = turn.saturating_add(1);
        self.state_bytes += state.len();
        self.state_bytes -= self.states.insert(played, state.into()).map_or(0, |old| old.len());
        while self.state_bytes > bytes_max {
            self.save_every = self.save_every.saturating_mul(2);
            self.states.retain(|turns, _| turns.is_multiple_of(self.save_every));
            self.state_bytes = self.states.values().map(Vec::len).sum();
        }
    }
}

/// Shows a replay. If the game has something to do before its world has played exactly `turns` turns, or all that there
/// are, this fills `request` and returns true. To play, raise `turns` as time passes. To seek, give any other number.
///
/// The requests are `BEGIN`, `PLAY`, `SAVE` and `RESTORE`, and none needs an answer. But a game that ignores `SAVE` can
/// go back only by playing from the start.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_replay_next_request(
    replay: &mut IronfieldReplay,
    turns: u32,
    request: &mut MaybeUninit<IronfieldRequest>,
) -> bool {
    let spec = &replay.replay.header().spec;
    let next = match replay.playback.next(turns.min(replay.replay.turn_count())) {
        Some((IronfieldRequestKind::Play, turn, _)) => replay.request_to_play(turn),
        Some((kind @ IronfieldRequestKind::Begin, ..)) => {
            Some(IronfieldRequest::new(spec, kind, 0, spec.setup.as_bytes()))
        }
        other => other.map(|(kind, turn, state)| IronfieldRequest::new(spec, kind, turn, state)),
    };
    next.map(|next| request.write(next)).is_some()
}

/// Answers a replay's `SAVE` request with its turn and the world's bytes, so that a later seek can start from them. The
/// answer may come after further requests. A replay keeps up to 128 MiB of states, evenly spread.
///
/// # Safety
///
/// `state` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_replay_save(
    replay: &mut IronfieldReplay,
    turn: u32,
    state: *const u8,
    len: usize,
) {
    // SAFETY: as the caller promises.
    replay.playback.keep(turn, unsafe { read_bytes(state, len) }, STATE_BYTES_MAX);
}

#[test]
fn a_seek_starts_from_the_nearest_state_that_there_is_space_for() {
    use IronfieldRequestKind as Kind;
    // The world is the number of turns that it has played, in four bytes.
    for (states_max, plays_max) in [(100, 2 * 256), (5, 2 * 2048), (0, 10_000)] {
        let (mut playback, mut world) = (Playback::default(), u32::MAX);
        let targets =
            [10_000, 0, 1, 256, 255, 257].into_iter().chain((1..50).map(|n| n * 3779 % 10_000));
        for (seek, target) in targets.enumerate() {
            let mut plays = 0;
            while let Some((kind, turn, state)) = playback.next(target) {
                match kind {
                    Kind::Begin => world = 0,
                    Kind::Restore => world = u32::from_le_bytes(state.try_into().unwrap()),
                    Kind::Play => (world, plays) = (world + 1, plays + 1),
                    Kind::Save => playback.keep(turn, &world.to_le_bytes(), 4 * states_max),
                    Kind::Hash => unreachable!(),
                }
                assert_eq!(world.saturating_sub(1), turn);
            }
            assert_eq!(world, target);
            assert!(playback.states.len() <= states_max && (seek == 0 || plays <= plays_max));
        }
    }
}

#[test]
fn a_late_answer_is_kept_for_the_turn_that_asked_for_it() {
    let (mut playback, turn) = (Playback::default(), SAVE_EVERY_TURNS - 1);
    while playback.next(300).is_some() {}
    playback.keep(turn, b"world", STATE_BYTES_MAX);
    while playback.next(400).is_some() {}
    assert!(matches!(playback.next(350), Some((IronfieldRequestKind::Restore, 255, b"world"))));
}
