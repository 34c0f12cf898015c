//! Reads JSON as other languages' libraries write it.
//!
//! A whole number may be spelt `2.0` or `2e0`, a member that is `null` counts as left out, and a byte order mark is
//! ignored. An error names the field that it is about.
//!
//! It is no part of `ironfield-protocol`, since linking `serde_json` there would upset type inference in games.

#![forbid(unsafe_code)]

use serde::Deserialize;
use serde::de::{self, DeserializeOwned, Deserializer, MapAccess, SeqAccess};
use serde_json::{Map, Value};
use std::fmt;

/// From this size on, a number with a point or an exponent may have been rounded, so it is not taken for an integer.
const INEXACT_FROM: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Why some JSON was refused.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Error(String);

/// Reads a value, such as a pass, from JSON.
pub fn from_slice<T: DeserializeOwned>(json: &[u8]) -> Result<T, Error> {
    if json.iter().take(4).any(|&byte| byte == 0) {
        return Err(Error("JSON must be in UTF-8, not UTF-16".into()));
    }
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let mut text = serde_json::Deserializer::from_slice(json);
    let Plain(value) = naming_fields(&mut text)?;
    text.end().map_err(|error| Error(error.to_string()))?;
    naming_fields(value)
}

fn naming_fields<'de, T: Deserialize<'de>>(from: impl Deserializer<'de>) -> Result<T, Error> {
    serde_path_to_error::deserialize(from).map_err(|error| match error.path().iter().next() {
        Some(serde_path_to_error::Segment::Unknown) | None => Error(error.inner().to_string()),
        Some(_) => Error(format!("`{}`: {}", error.path(), error.inner())),
    })
}

/// A value with its whole numbers as integers, and without its `null` members.
struct Plain(Value);

impl<'de> Deserialize<'de> for Plain {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Plain, D::Error> {
        from.deserialize_any(Visitor).map(Plain)
    }
}

struct Visitor;

impl<'de> de::Visitor<'de> for Visitor {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, value: bool) -> Result<Value, E> {
        Ok(value.into())
    }

    fn visit_i64<E>(self, number: i64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_u64<E>(self, number: u64) -> Result<Value, E> {
        Ok(number.into())
    }

    fn visit_f64<E>(self, number: f64) -> Result<Value, E> {
        let is_whole = number.fract() == 0.0 && number.abs() < INEXACT_FROM;
        Ok(if is_whole { (number as i64).into() } else { number.into() })
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut from: A) -> Result<Value, A::Error> {
        std::iter::from_fn(|| from.next_element().transpose())
            .map(|it| it.map(|Plain(it)| it))
            .collect()
    }

    fn visit_map<A: MapAccess<'de>>(self, mut from: A) -> Result<Value, A::Error> {
        let mut members = Map::new();
        while let Some((name, Plain(value))) = from.next_entry::<String, _>()? {
            if members.contains_key(&name) {
                return Err(de::Error::custom(format_args!("duplicate field `{name}`")));
            }
            members.insert(name, value);
        }
        members.retain(|_, value| !value.is_null());
        Ok(members.into())
    }
}
