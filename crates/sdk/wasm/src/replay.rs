//! Reads replay files.

use crate::result::{MatchResult, Remarks};
use crate::settings::Spec;
use crate::to_js;
use crate::turn::to_turn;
use ironfield_client::protocol::replay::{self, BODY_BYTES_MAX};
use serde::Serialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

/// Decodes and verifies a whole file. It throws what is wrong with it, as a string.
#[wasm_bindgen(js_name = readReplay)]
pub fn read_replay(file: &[u8]) -> Result<Ts<Replay>, String> {
    let replay = replay::Replay::read(file, BODY_BYTES_MAX).map_err(|error| error.to_string())?;
    let replay::Header { match_id, label, spec } = replay.header().clone();
    Ok(to_js(Replay {
        match_id: match_id.to_string(),
        label,
        spec: Spec(spec),
        turns: replay.turns().map(to_turn).collect(),
        result: replay.result().cloned().map(MatchResult::from),
        remarks: replay.result().map(|_| replay.remarks().clone().into()),
    }))
}

/// The complete record of a match.
#[derive(Tsify, Serialize)]
#[serde(rename_all = "camelCase")]
#[tsify(missing_as_null)]
pub struct Replay {
    /// The match's id, in hexadecimal.
    match_id: String,
    /// The label that the matchmaker gave to the match.
    label: String,
    /// The match's settings.
    #[tsify(type = "MatchSpec")]
    spec: Spec,
    /// Every turn from turn 0, each verified against the hash chain that starts at the seed.
    #[serde(with = "serde_wasm_bindgen::preserve")]
    #[tsify(type = "Turn[]")]
    turns: js_sys::Array,
    /// The players, times and outcomes, if the file was downloaded with `?version=2`.
    result: Option<MatchResult>,
    /// What a referee needs besides the result. A file has it only together with that.
    #[serde(skip_serializing_if = "Option::is_none")]
    remarks: Option<Remarks>,
}
