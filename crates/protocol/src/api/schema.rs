//! The limits in the API's schema that several fields share.
//!
//! The schemas of `docs/openapi.json` are generated from the types that derive `JsonSchema`, so their comments are
//! written for the API's users.

use crate::limits::{INPUT_BYTES_MAX, TICKET_TTL_DEFAULT_S, TICKET_TTL_MAX_S};
use schemars::Schema;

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
