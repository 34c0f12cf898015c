//! Reading and writing replays, as C sees it.

use crate::error::{attempt, create, destroy};
use crate::pointers::{read_bytes, read_text};
use crate::request::{FlatItems, IronfieldRequest};
use crate::spec::IronfieldSpec;
use ironfield_client::protocol::replay::{BODY_BYTES_MAX, Codec, Header, Replay};
use ironfield_client::protocol::turn::Turn;
use std::collections::BTreeMap;
use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::ops::Range;

/// A match's settings and turns, in memory. The turns are known to be consecutive, and chained to the seed.
pub struct IronfieldReplay {
    pub(crate) replay: Replay,
    pub(crate) playback: Playback,
    /// Where each turn is in the replay's frames.
    turns: Vec<Range<usize>>,
    /// The rest is what C has been given pointers to. Each string ends with a zero.
    items: FlatItems,
    match_id: String,
    label: String,
    result: Option<String>,
    remarks: String,
    file: Vec<u8>,
}

impl IronfieldReplay {
    pub(crate) fn new(replay: Replay) -> IronfieldReplay {
        let place = |turn: Turn| {
            let start = turn.bytes().as_ptr().addr() - replay.framed().as_ptr().addr();
            start..start + turn.bytes().len()
        };
        let (result, remarks) = result_and_remarks(&replay);
        IronfieldReplay {
            playback: Playback::default(),
            turns: replay.turns().map(place).collect(),
            items: FlatItems::default(),
            match_id: format!("{}\0", replay.header().match_id),
            label: format!("{}\0", replay.header().label),
            result,
            remarks,
            file: Vec::new(),
            replay,
        }
    }

    pub(crate) fn request_to_play(&mut self, turn: u32) -> Option<IronfieldRequest> {
        let bytes = &self.replay.framed()[self.turns.get(turn as usize)?.clone()];
        Some(self.items.play(&self.replay.header().spec, &Turn::parse(bytes).ok()?))
    }
}

fn result_and_remarks(replay: &Replay) -> (Option<String>, String) {
    use serde_json::json;
    (replay.result().map(|it| format!("{}\0", json!(it))), format!("{}\0", json!(replay.remarks())))
}

/// What a replay says about its match. Its pointers are valid until the replay is changed or closed.
#[repr(C)]
pub struct IronfieldReplayInfo {
    /// The match's id, in hexadecimal.
    pub match_id: *const c_char,
    /// The matchmaker's own name for the match.
    pub label: *const c_char,
    /// The match's settings.
    pub spec: IronfieldSpec,
    /// How many turns the replay has.
    pub turn_count: u32,
    /// Whether it reaches the match's last turn.
    pub complete: bool,
    /// The players, times and outcomes, like `result` in the match's status. It is null unless the file was
    /// downloaded with `?version=2`.
    pub result_json: *const c_char,
    /// What a referee needs besides, like `remarks` in the match's status.
    pub remarks_json: *const c_char,
}

/// Reads the bytes of a replay file, and verifies its checksum and the hash chain of all its turns. It unpacks no
/// more than `body_bytes_max`, or 512 MiB if that is 0. Returns null if the file is not valid, and `ironfield_error` says why.
///
/// # Safety
///
/// `file` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_open_replay(
    file: *const u8,
    len: usize,
    body_bytes_max: usize,
) -> *mut IronfieldReplay {
    // SAFETY: as the caller promises.
    let file = unsafe { read_bytes(file, len) };
    let limit = if body_bytes_max == 0 { BODY_BYTES_MAX } else { body_bytes_max };
    create(|| Replay::read(file, limit).map(IronfieldReplay::new).map_err(|it| it.to_string()))
}

/// Makes a replay with no turns yet, for a game that records its own. `match_id` and `label` may be null. Returns null if an argument is
/// not valid, and `ironfield_error` says why.
///
/// # Safety
///
/// Every string must end with a zero, and `setup` must point to `setup_len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_new_replay(
    spec: &IronfieldSpec,
    match_id: *const c_char,
    label: *const c_char,
) -> *mut IronfieldReplay {
    // SAFETY: as the caller promises.
    let (spec, id, label) = unsafe { (spec.read(), read_text(match_id), read_text(label)) };
    create(|| {
        let match_id = id.map(|id| String::from_utf8_lossy(id).parse()).transpose();
        let match_id =
            match_id.map_err(|_| "a match's id is 32 hexadecimal digits")?.unwrap_or_default();
        let label =
            str::from_utf8(label.unwrap_or_default()).map_err(|_| "the label is not UTF-8")?;
        Ok(IronfieldReplay::new(Replay::new(Header { match_id, label: label.into(), spec: spec? })))
    })
}

/// Frees a replay, which may be null.
///
/// # Safety
///
/// The replay must not be used again.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_close_replay(replay: *mut IronfieldReplay) {
    // SAFETY: as the caller promises.
    unsafe { destroy(replay) }
}

/// Returns what a replay says about its match.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_replay_info(replay: &IronfieldReplay) -> IronfieldReplayInfo {
    IronfieldReplayInfo {
        match_id: replay.match_id.as_ptr().cast(),
        label: replay.label.as_ptr().cast(),
        spec: (&replay.replay.header().spec).into(),
        turn_count: replay.replay.turn_count(),
        complete: replay.replay.is_complete(),
        result_json: replay.result.as_ref().map_or(std::ptr::null(), |it| it.as_ptr().cast()),
        remarks_json: replay.remarks.as_ptr().cast(),
    }
}

/// Fills `request` with the `PLAY` of any one turn, or returns false if the replay has no such turn. It does not move the
/// playback of `ironfield_replay_next_request`.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_replay_turn(
    replay: &mut IronfieldReplay,
    turn: u32,
    request: &mut MaybeUninit<IronfieldRequest>,
) -> bool {
    replay.request_to_play(turn).map(|found| request.write(found)).is_some()
}

/// Adds the next turn, from the `bytes` of its `PLAY` request. Returns false if it does not follow the replay's last,
/// and then nothing has changed.
///
/// # Safety
///
/// `turn` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_replay_push(
    replay: &mut IronfieldReplay,
    turn: *const u8,
    len: usize,
) -> bool {
    // SAFETY: as the caller promises.
    let turn = unsafe { read_bytes(turn, len) };
    let pushed = attempt(|| {
        replay.replay.push(turn).map_err(|error| error.to_string())?;
        let end = replay.replay.framed().len();
        replay.turns.push(end - turn.len()..end);
        Ok(())
    });
    pushed.is_some()
}

/// Gives a replay the `result` and the `remarks` of its match's status, as JSON. Null takes either away. Returns false if
/// one is not valid, and then nothing has changed.
///
/// # Safety
///
/// Every string must end with a zero.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_replay_set_result(
    replay: &mut IronfieldReplay,
    result_json: *const c_char,
    remarks_json: *const c_char,
) -> bool {
    // SAFETY: as the caller promises.
    let (result, remarks) = unsafe { (read_text(result_json), read_text(remarks_json)) };
    let set = attempt(|| {
        let result = ironfield_json::from_slice(result.unwrap_or(b"null"));
        let result = result.map_err(|error| format!("the result is not valid: {error}"))?;
        let remarks = ironfield_json::from_slice(remarks.unwrap_or(b"{}"));
        let remarks = remarks.map_err(|error| format!("the remarks are not valid: {error}"))?;
        replay.replay.set_result(result);
        replay.replay.set_remarks(remarks);
        (replay.result, replay.remarks) = result_and_remarks(&replay.replay);
        Ok(())
    });
    set.is_some()
}

/// Returns the replay as a file of `len` bytes, which are valid until this is called again or the replay is closed.
/// A browser can read it only if it is not `compressed`.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_replay_file(
    replay: &mut IronfieldReplay,
    compressed: bool,
    len: &mut MaybeUninit<usize>,
) -> *const u8 {
    replay.file = replay.replay.write(if compressed { Codec::Zstd } else { Codec::Plain });
    len.write(replay.file.len());
    replay.file.as_ptr()
}

pub(crate) struct Playback {
    /// How many turns the game's world has played, if it has a world.
    pub(crate) played: Option<u32>,
    pub(crate) is_save_due: bool,
    /// The saved states, by how many turns they had played.
    pub(crate) states: BTreeMap<u32, Vec<u8>>,
    pub(crate) state_bytes: usize,
    pub(crate) save_every: u32,
}
