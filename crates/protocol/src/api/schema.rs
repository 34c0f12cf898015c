//! The parts of the API's schemas that several fields share, or that a type cannot derive.
//!
//! The schemas of `docs/openapi.json` are generated from the types that derive `JsonSchema`, so their comments are
//! written for the API's users.

use super::{TICKET_TTL_DEFAULT_S, TICKET_TTL_MAX_S};
use crate::Seat;
use crate::limits::{INPUT_BYTES_MAX, SEATS_MAX};
use crate::registration::PLAYER_ID_BYTES_MAX;
use schemars::{JsonSchema, Schema, SchemaGenerator};
use std::borrow::Cow;
use std::marker::PhantomData;

/// For a `ticket_ttl_s`.
pub fn ticket_ttl(schema: &mut Schema) {
    schema.insert("minimum".into(), 1.into());
    schema.insert("maximum".into(), TICKET_TTL_MAX_S.into());
    schema.insert("default".into(), TICKET_TTL_DEFAULT_S.into());
}

/// For the hexadecimal of bytes that go into a turn.
pub(crate) fn game_bytes(schema: &mut Schema) {
    schema.insert("pattern".into(), "^([0-9a-fA-F]{2})*$".into());
    schema.insert("maxLength".into(), (2 * INPUT_BYTES_MAX).into());
}

/// For the backend's id for a player.
pub(crate) fn player_id(schema: &mut Schema) {
    let said = schema.get("description").and_then(|it| it.as_str()).unwrap_or_default();
    let description = format!("{said} An id has at most {PLAYER_ID_BYTES_MAX} bytes of UTF-8.");
    schema.insert("description".into(), description.into());
    schema.insert("minLength".into(), 1.into());
    schema.insert("maxLength".into(), PLAYER_ID_BYTES_MAX.into());
}

/// For a list with an id, or none, for each seat.
pub fn players(schema: &mut Schema) {
    schema.insert("maxItems".into(), SEATS_MAX.into());
    schema.get_mut("items").and_then(|it| it.try_into().ok()).map(player_id);
}

/// A [`SeatSet`](crate::SeatSet) as JSON has it.
#[derive(JsonSchema)]
#[schemars(untagged, inline)]
#[expect(dead_code, reason = "only its schema is used")]
pub(crate) enum SeatsInJson {
    Bits(u8),
    List(Vec<Seat>),
}

/// The settings `T`, of which those that are left out stay as they were. It has no defaults, which a generated
/// client would send.
pub struct Changes<T>(PhantomData<T>);

impl<T: JsonSchema> JsonSchema for Changes<T> {
    fn schema_name() -> Cow<'static, str> {
        format!("{}Changes", T::schema_name()).into()
    }

    fn json_schema(generator: &mut SchemaGenerator) -> Schema {
        let mut schema = T::json_schema(generator);
        let fields = schema.get_mut("properties").and_then(|it| it.as_object_mut());
        for field in fields.into_iter().flat_map(|it| it.values_mut()) {
            field.as_object_mut().map(|it| it.remove("default"));
        }
        schema
    }
}
