//! Turns, and the requests that bring them to a game.

use crate::settings::Spec;
use crate::{map, numbers, to_js};
use ironfield_client::protocol::{Seat, StateHash, turn};
use serde::Serialize;
use serde_bytes::ByteBuf;
use tsify::Tsify;
use wasm_bindgen::prelude::*;

/// Something that the game must do to stay in sync. Requests must be carried out in order.
///
/// - `begin`: make the world from the match's seed and setup.
/// - `restore`: load the world as it was after `turn`, and answer with `restored`.
/// - `play`: advance the world by this turn.
/// - `hash`: answer with `report` and the world's hash.
/// - `save`: answer with `save`, the world's hash and its bytes. Equal worlds must give equal bytes.
///
/// The first request is `begin` or `restore`. Either may come again if the world turns out to be
/// wrong, and then replaces it.
#[derive(Tsify, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Request {
    Begin {
        #[tsify(type = "MatchSpec")]
        spec: Spec,
    },
    Restore {
        turn: u32,
        state: ByteBuf,
    },
    Play {
        #[serde(with = "serde_wasm_bindgen::preserve")]
        #[tsify(type = "Turn")]
        turn: JsValue,
    },
    Hash {
        turn: u32,
    },
    Save {
        turn: u32,
    },
}

impl From<ironfield_client::Request> for Request {
    fn from(request: ironfield_client::Request) -> Request {
        use ironfield_client::Request as Core;
        match request {
            Core::Begin { spec } => Request::Begin { spec: Spec(spec) },
            Core::Restore { turn, state } => Request::Restore { turn, state: state.into() },
            Core::Play(saved) => Request::Play { turn: to_turn(saved.turn()) },
            Core::Hash { turn } => Request::Hash { turn },
            Core::Save { turn } => Request::Save { turn },
        }
    }
}

/// One step of a match. Every client gets the same turns.
#[derive(Tsify)]
#[tsify(large_number_types_as_bigints)]
#[expect(dead_code, reason = "`to_turn` makes the values")]
struct Turn {
    /// The turn's position in the match, counting from 0.
    number: u32,
    /// Inputs and events, in the order in which the game should apply them.
    #[tsify(type = "(Input | MatchEvent)[]")]
    items: Vec<JsValue>,
    /// The hash chain's value at this turn, which covers all turns so far.
    link: u64,
    /// The turn's encoded bytes, exactly as the server saved them.
    bytes: ByteBuf,
}

/// A player's command. It is acknowledged only by appearing in a turn.
#[derive(Tsify)]
#[expect(dead_code, reason = "`to_turn` makes the values")]
struct Input {
    /// Tells an input from an event among a turn's items.
    #[tsify(type = "\"input\"")]
    kind: String,
    /// The seat that sent it.
    seat: u8,
    /// Its sequence number among that seat's inputs.
    seq: u32,
    /// The bytes that the player sent. The server does not check them, so the game must.
    payload: ByteBuf,
}

// Serde crosses the boundary for each field. These do so once for each item (journal/one-client.md).
#[wasm_bindgen(inline_js = "
export const newTurn = (number, link, bytes) => ({ number, items: [], link, bytes: bytes.slice() });
export const addEvent = (turn, event) => void turn.items.push(event);
export const addInput = ({ items, bytes }, seat, seq, start, end) =>
  void items.push({ kind: 'input', seat, seq, payload: bytes.subarray(start, end) });
")]
extern "C" {
    #[wasm_bindgen(js_name = newTurn)]
    fn new_turn(number: u32, link: u64, bytes: &[u8]) -> JsValue;
    #[wasm_bindgen(js_name = addEvent)]
    fn add_event(turn: &JsValue, event: JsValue);
    #[wasm_bindgen(js_name = addInput)]
    fn add_input(turn: &JsValue, seat: u8, seq: u32, start: usize, end: usize);
}

pub fn to_turn(turn: turn::Turn) -> JsValue {
    let made = new_turn(turn.number(), u64::from_be_bytes(turn.link().0), turn.bytes());
    for item in turn.items() {
        match item {
            turn::Item::Input(turn::Input { seat, seq, payload }) => {
                let start = payload.as_ptr().addr() - turn.bytes().as_ptr().addr();
                add_input(&made, seat.0, seq, start, start + payload.len());
            }
            turn::Item::Event(event) => add_event(&made, to_js(MatchEvent::from(event)).js_value()),
        }
    }
    made
}

/// A change in the match itself. Events are in turns, so every client sees them at the same point.
///
/// - `started`: play begins, with the seats in `present` connected.
/// - `joined`, `left`, `dropped`: a seat has joined late or again, has left for good, or has been away for too long.
/// - `assigned`: the backend has given an open seat, or one that has left, to a player whom `data` describes.
/// - `backend_input`: a command from the backend. No player can forge one.
/// - `lagging`, `pause_asked`: these are now the seats that are away or far behind, or that vote for a pause.
/// - `paused`, `resumed`: the match has paused or resumed.
/// - `snapshot_due`: players should save their state after this turn.
/// - `diverged`: the players' hashes after `turn` differ. `minority` is empty if there is no majority.
/// - `ending`: no later turn has inputs. The hash after this turn is the match's final hash.
/// - `ended`: this is the last turn. It has the final hashes that the players reported.
#[derive(Tsify, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum MatchEvent {
    Started {
        present: Vec<u8>,
    },
    Joined {
        seat: u8,
    },
    Left {
        seat: u8,
    },
    Dropped {
        seat: u8,
    },
    Assigned {
        seat: u8,
        data: ByteBuf,
    },
    BackendInput {
        payload: ByteBuf,
    },
    Lagging {
        seats: Vec<u8>,
    },
    PauseAsked {
        seats: Vec<u8>,
    },
    Paused,
    Resumed,
    SnapshotDue,
    Diverged {
        turn: u32,
        minority: Vec<u8>,
        hashes: Vec<SeatHash>,
    },
    Ending {
        #[serde(with = "EndReason")]
        reason: turn::EndReason,
    },
    Ended {
        hashes: Vec<SeatHash>,
    },
}

impl From<turn::Event> for MatchEvent {
    fn from(event: turn::Event) -> MatchEvent {
        use turn::Event as Core;
        match event {
            Core::Started { present } => MatchEvent::Started { present: numbers(present) },
            Core::Joined { seat } => MatchEvent::Joined { seat: seat.0 },
            Core::Left { seat } => MatchEvent::Left { seat: seat.0 },
            Core::Dropped { seat } => MatchEvent::Dropped { seat: seat.0 },
            Core::Assigned { seat, data } => {
                MatchEvent::Assigned { seat: seat.0, data: data.into() }
            }
            Core::BackendInput { payload } => MatchEvent::BackendInput { payload: payload.into() },
            Core::Lagging { seats } => MatchEvent::Lagging { seats: numbers(seats) },
            Core::PauseAsked { seats } => MatchEvent::PauseAsked { seats: numbers(seats) },
            Core::Paused => MatchEvent::Paused,
            Core::Resumed => MatchEvent::Resumed,
            Core::SnapshotDue => MatchEvent::SnapshotDue,
            Core::Diverged(turn::Divergence { turn, minority, hashes }) => {
                MatchEvent::Diverged { turn, minority: numbers(minority), hashes: map(hashes) }
            }
            Core::Ending { reason } => MatchEvent::Ending { reason },
            Core::Ended { hashes } => MatchEvent::Ended { hashes: map(hashes) },
        }
    }
}

/// Why a match ended: the backend ended it, its players said so or all left, or all were away for too long.
#[derive(Tsify, Serialize)]
#[serde(remote = "turn::EndReason", rename_all = "snake_case")]
enum EndReason {
    Requested,
    Finished,
    Abandoned,
}

/// The hash that one seat reported for a turn.
#[derive(Tsify, Serialize)]
#[tsify(large_number_types_as_bigints)]
struct SeatHash {
    /// The seat that reported it.
    seat: u8,
    /// The hash of that seat's world.
    hash: u64,
}

impl From<(Seat, StateHash)> for SeatHash {
    fn from((seat, hash): (Seat, StateHash)) -> SeatHash {
        SeatHash { seat: seat.0, hash: hash.into() }
    }
}
