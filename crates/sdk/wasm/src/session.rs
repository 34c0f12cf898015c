//! A session's methods. Every `now` is in milliseconds, as `performance.now()` gives them.

use crate::guess::{Guess, PredictionStats};
use crate::notice::{News, SeatStats, SendReason, SessionStats, Signal, SignalReason};
use crate::settings::{GivenPass, Settings, Spec};
use crate::turn::Request;
use crate::{at, from_js, to_js};
use ironfield_client::protocol::{Seat, StateHash};
use ironfield_client::{self as core, ConnId};
use serde::Serialize;
use serde_bytes::ByteBuf;
use serde_wasm_bindgen::Serializer;
use std::time::Duration;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

/// Something that the network must do for a session, or should know.
#[derive(Tsify, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Effect {
    Dial { id: u32, url: String },
    Send { id: u32, bytes: ByteBuf },
    Close { id: u32 },
    Fetch { id: u32, url: String, limit: u32 },
    Setback { id: u32, why: String },
}

/// The whole logic of one client in one match, without a clock or I/O.
#[wasm_bindgen]
pub struct Session(core::Session);

fn conn(id: u32) -> ConnId {
    ConnId(id.into())
}

fn send_reason(error: core::SendError) -> JsValue {
    SendReason::serialize(&error, &Serializer::new()).unwrap_or_default()
}

/// The half that faces the network.
#[wasm_bindgen]
impl Session {
    #[wasm_bindgen(constructor)]
    pub fn new(
        now: f64,
        pass: Ts<GivenPass>,
        settings: Ts<Settings>,
        seed: u32,
    ) -> Result<Session, JsValue> {
        let config = from_js("an option", settings)?.into_config(seed.into());
        Ok(Session(core::Session::new(at(now), from_js("the pass", pass)?.0, config)))
    }

    pub fn renew(&mut self, now: f64, pass: Ts<GivenPass>) -> Result<(), JsValue> {
        Ok(self.0.renew(at(now), from_js("the pass", pass)?.0).map_err(JsError::from)?)
    }

    /// A setback comes first, while its connection is still known.
    #[wasm_bindgen(js_name = nextEffect)]
    pub fn next_effect(&mut self) -> Option<Ts<Effect>> {
        let id = |conn: ConnId| conn.0 as u32;
        Some(to_js(if let Some((conn, why)) = self.0.take_setback() {
            Effect::Setback { id: id(conn), why }
        } else if let Some(core::Fetch { id: conn, url }) = self.0.next_fetch() {
            Effect::Fetch { id: id(conn), url, limit: core::Fetch::BODY_BYTES_MAX as u32 }
        } else {
            match self.0.next_effect()? {
                core::Effect::Dial { conn, edge } => {
                    Effect::Dial { id: id(conn), url: edge.websocket.unwrap_or_default() }
                }
                core::Effect::Send { conn, bytes } => {
                    Effect::Send { id: id(conn), bytes: bytes.into() }
                }
                core::Effect::Close { conn } => Effect::Close { id: id(conn) },
            }
        }))
    }

    /// Whether it still uses the network, and so needs `tick`.
    #[wasm_bindgen(getter, js_name = isReceiving)]
    pub fn is_receiving(&self) -> bool {
        self.0.is_receiving()
    }

    /// Whether this is the connection that carries the match.
    #[wasm_bindgen(js_name = isCurrent)]
    pub fn is_current(&self, id: u32) -> bool {
        self.0.is_current(conn(id))
    }

    pub fn tick(&mut self, now: f64) {
        self.0.tick(at(now));
    }

    pub fn connected(&mut self, now: f64, id: u32) {
        self.0.connected(at(now), conn(id));
    }

    pub fn received(&mut self, now: f64, id: u32, bytes: &[u8]) {
        self.0.received(at(now), conn(id), bytes);
    }

    #[wasm_bindgen(js_name = noteSource)]
    pub fn note_source(&mut self, now: f64, id: u32, is_copy: bool) {
        self.0.note_source(at(now), conn(id), is_copy);
    }

    pub fn closed(&mut self, now: f64, id: u32) {
        self.0.closed(at(now), conn(id));
    }

    #[wasm_bindgen(js_name = fetchProgressed)]
    pub fn fetch_progressed(&mut self, now: f64, id: u32) {
        self.0.fetch_progressed(at(now), conn(id));
    }

    #[wasm_bindgen(js_name = fetchFailed)]
    pub fn fetch_failed(&mut self, now: f64, id: u32) {
        self.0.fetch_failed(at(now), conn(id));
    }

    pub fn fetched(&mut self, now: f64, id: u32, status: u16, body: &[u8]) {
        self.0.fetched(at(now), conn(id), status, body);
    }

    pub fn imitate(&mut self, now: f64, round_trip_ms: u32, jitter_ms: u32, loss_percent: u8) {
        let [round_trip, jitter] =
            [round_trip_ms, jitter_ms].map(|ms| Duration::from_millis(ms.into()));
        self.0.imitate(at(now), core::Conditions { round_trip, jitter, loss_percent });
    }

    pub fn close(&mut self) {
        self.0.close();
    }
}

/// The half that faces the game. A method that refuses throws its reason, as a string.
#[wasm_bindgen]
impl Session {
    #[wasm_bindgen(js_name = nextRequest)]
    pub fn next_request(&mut self, now: f64) -> Option<Ts<Request>> {
        Some(to_js(self.0.next_request(at(now))?.into()))
    }

    #[wasm_bindgen(js_name = nextGuess)]
    pub fn next_guess(&mut self, now: f64) -> Option<Ts<Guess>> {
        Some(to_js(self.0.next_guess(at(now))?.into()))
    }

    #[wasm_bindgen(js_name = predictionStats)]
    pub fn prediction_stats(&self) -> Ts<PredictionStats> {
        to_js(self.0.prediction_stats().into())
    }

    #[wasm_bindgen(js_name = nextNotice)]
    pub fn next_notice(&mut self) -> Option<Ts<News>> {
        Some(to_js(self.0.next_notice()?.into()))
    }

    #[wasm_bindgen(js_name = nextSignal)]
    pub fn next_signal(&mut self) -> Option<Ts<Signal>> {
        let core::Signal { from, payload } = self.0.next_signal()?;
        Some(to_js(Signal { from: from.0, payload: payload.into() }))
    }

    pub fn restored(&mut self, now: f64, hash: Option<u64>) {
        self.0.restored(at(now), hash.map(StateHash::from));
    }

    pub fn report(&mut self, now: f64, turn: u32, hash: u64) {
        self.0.report(at(now), turn, hash.into());
    }

    #[wasm_bindgen(js_name = reportParts)]
    pub fn report_parts(
        &mut self,
        turn: u32,
        hash: u64,
        names: Vec<String>,
        hashes: &[u64],
    ) -> Result<(), JsValue> {
        let parts = Vec::from_iter(names.iter().zip(hashes.iter().map(|&it| StateHash::from(it))));
        let reported = self.0.report_parts(turn, hash.into(), &parts);
        reported.map_err(|error| js_sys::RangeError::new(&error.to_string()).into())
    }

    /// Keeps `state`, which must not change. It stays outside the module's memory, where all clients share 4 GiB.
    pub fn save(&mut self, now: f64, turn: u32, hash: u64, state: js_sys::Uint8Array) {
        self.0.save(at(now), turn, hash.into(), core::SavedState::lazy(move || state.to_vec()));
    }

    pub fn send(&mut self, now: f64, payload: &[u8]) -> Result<u32, JsValue> {
        self.0.send(at(now), payload).map_err(send_reason)
    }

    pub fn signal(&mut self, now: f64, seats: &[u8], payload: &[u8]) -> Result<(), JsValue> {
        let sent = self.0.signal(at(now), seats.iter().copied().map(Seat).collect(), payload);
        sent.map_err(|error| {
            SignalReason::serialize(&error, &Serializer::new()).unwrap_or_default()
        })
    }

    #[wasm_bindgen(js_name = wantPause)]
    pub fn want_pause(&mut self, now: f64, pause: bool) {
        self.0.want_pause(at(now), pause);
    }

    pub fn finish(&mut self, now: f64) {
        self.0.finish(at(now));
    }

    #[wasm_bindgen(js_name = finishWith)]
    pub fn finish_with(&mut self, now: f64, outcome: &[u8]) -> Result<(), JsValue> {
        self.0.finish_with(at(now), outcome).map_err(send_reason)
    }

    pub fn leave(&mut self, now: f64) {
        self.0.leave(at(now));
    }

    #[wasm_bindgen(getter)]
    pub fn spec(&self) -> Option<Ts<Spec>> {
        Some(to_js(Spec(self.0.spec()?.clone())))
    }

    #[wasm_bindgen(getter)]
    pub fn seat(&self) -> Option<u8> {
        self.0.seat().map(|seat| seat.0)
    }

    #[wasm_bindgen(getter, js_name = playedTurns)]
    pub fn played_turns(&self) -> u32 {
        self.0.played_turns()
    }

    #[wasm_bindgen(getter)]
    pub fn head(&self) -> u32 {
        self.0.head()
    }

    #[wasm_bindgen(getter)]
    pub fn edge(&self) -> Option<u32> {
        self.0.edge().map(|node| node.0)
    }

    #[wasm_bindgen(getter, js_name = canSend)]
    pub fn can_send(&self) -> bool {
        self.0.can_send()
    }

    #[wasm_bindgen(getter, js_name = finalHash)]
    pub fn final_hash(&self) -> Option<u64> {
        self.0.final_hash().map(u64::from)
    }

    #[wasm_bindgen(getter, js_name = isOver)]
    pub fn is_over(&self) -> bool {
        self.0.is_over()
    }

    #[wasm_bindgen(getter, js_name = isEndingNext)]
    pub fn is_ending_next(&self) -> bool {
        self.0.is_ending_next()
    }

    pub fn stats(&self) -> Ts<SessionStats> {
        to_js(self.0.stats().into())
    }

    #[wasm_bindgen(js_name = seatStats)]
    pub fn seat_stats(&self, seat: u8) -> Ts<SeatStats> {
        to_js(self.0.seat_stats(Seat(seat)).into())
    }
}
