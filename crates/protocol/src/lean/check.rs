//! How a lean turn begins: with its check, the first bytes of its link.

/// How much of its link a lean turn carries.
pub const CHECK_BYTES: usize = 4;

/// Every other message of an edge has a tag below this. So a lean turn needs none, unless its check begins with
/// such a byte. This one then goes in front.
pub const ESCAPE: u8 = 31;

/// Whether a frame from an edge holds a lean turn, and no [`ServerMessage`](crate::client::ServerMessage).
pub fn is_turn(body: &[u8]) -> bool {
    body.first() >= Some(&ESCAPE)
}

/// Splits a lean turn into its check and its items.
pub fn split(body: &[u8]) -> Option<(&[u8; CHECK_BYTES], &[u8])> {
    body.strip_prefix(&[ESCAPE]).unwrap_or(body).split_first_chunk()
}
