//! The SDK's core as WebAssembly, which `web/sdk` wraps in the npm package's interface.
//!
//! This crate decides nothing. It gives the core's values the shapes that TypeScript expects, and
//! their TypeScript declarations are generated from it. So a documentation comment on a type here
//! is written for a TypeScript reader.

// A variant that the core gains must get a shape here.
#![warn(clippy::wildcard_enum_match_arm)]
#![cfg_attr(not(all(feature = "client", feature = "referee")), allow(dead_code))]

#[cfg(feature = "client")]
mod copies;
#[cfg(feature = "client")]
mod guess;
#[cfg(feature = "local")]
mod local;
#[cfg(feature = "client")]
mod notice;
#[cfg(feature = "referee")]
mod referee;
#[cfg(feature = "client")]
mod replay;
mod result;
#[cfg(feature = "client")]
mod session;
mod settings;
#[cfg(feature = "client")]
mod turn;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

fn to_js<T: Tsify + Serialize>(value: T) -> Ts<T> {
    let serializer = serde_wasm_bindgen::Serializer::new()
        .serialize_missing_as_null(true)
        .serialize_large_number_types_as_bigints(true);
    Ts::new_unchecked(value.serialize(&serializer).expect("these types have no value that fails"))
}

/// Reads a value that the game has given. It throws a `TypeError` that names `what` is wrong.
fn from_js<T: Tsify + DeserializeOwned>(what: &str, value: Ts<T>) -> Result<T, JsValue> {
    serde_wasm_bindgen::from_value(value.js_value()).map_err(|error| {
        let why = JsValue::from(error).unchecked_into::<js_sys::Error>().message();
        js_sys::TypeError::new(&format!("{what} is not valid: {}", String::from(why))).into()
    })
}

/// Takes a time in milliseconds, as `performance.now()` gives them.
fn at(now: f64) -> ironfield_client::protocol::Time {
    ironfield_client::protocol::Time::from_nanos((now * 1e6) as u64)
}

fn numbers(seats: ironfield_client::protocol::SeatSet) -> Vec<u8> {
    seats.iter().map(|seat| seat.0).collect()
}

fn map<T, U: From<T>>(all: impl IntoIterator<Item = T>) -> Vec<U> {
    all.into_iter().map(U::from).collect()
}
