//! Compares text as people mean it, whatever its letter case or its Unicode form.

use caseless::Caseless;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use unicode_normalization::{IsNormalized, UnicodeNormalization, is_nfkc_quick};

/// Fewer hexadecimal digits than this are in too many ids by chance.
const ID_DIGITS_MIN: usize = 6;

/// The one spelling that all of a text's cases and forms share. The Turkish İ and ı count as i, since no language
/// is known, and I is the capital of either.
pub fn fold(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        let has_capital = text.bytes().any(|byte| byte.is_ascii_uppercase());
        return if has_capital { text.to_ascii_lowercase().into() } else { text.into() };
    }
    let normal = normalised(text.into());
    let folded = normal.chars().default_case_fold().map(|it| if it == 'ı' { 'i' } else { it });
    let mut text = String::with_capacity(text.len());
    for letter in folded {
        if letter != '\u{307}' || !text.ends_with('i') {
            text.push(letter);
        }
    }
    normalised(text.into())
}

fn normalised(text: Cow<str>) -> Cow<str> {
    match is_nfkc_quick(text.chars()) {
        IsNormalized::Yes => text,
        _ => text.nfkc().collect(),
    }
}

/// What someone has typed into a search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Text(pub(crate) String);

impl Text {
    pub fn new(typed: &str) -> Text {
        Text(fold(typed).into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_in(&self, text: &str) -> bool {
        self.is_empty() || fold(text).contains(&self.0)
    }

    pub(crate) fn is_hexadecimal(&self) -> bool {
        self.0.bytes().all(|byte| byte.is_ascii_hexdigit())
    }

    pub(crate) fn may_mean_id(&self) -> bool {
        self.0.len() >= ID_DIGITS_MIN && self.is_hexadecimal()
    }

    pub fn is_in_id(&self, id: MatchId) -> bool {
        let mut digits = [0; 2 * size_of::<MatchId>()];
        self.is_hexadecimal()
            && hex::encode_to_slice(id.0, &mut digits).is_ok()
            && str::from_utf8(&digits).is_ok_and(|id| id.contains(&self.0))
    }
}

/// Everybody who has had a seat in the match.
pub fn players_of(status: &MatchStatus) -> impl Iterator<Item = &str> {
    let seats = status.result.iter().flat_map(|result| &result.seats);
    let ids =
        seats.flat_map(|seat| seat.occupants.iter().map(|it| &it.player).chain([&seat.player]));
    ids.filter_map(Option::as_deref)
}
