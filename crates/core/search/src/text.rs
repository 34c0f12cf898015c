//! Compares text as people mean it, whatever its letter case or its Unicode form.

use caseless::Caseless;
use ironfield_protocol::MatchId;
use ironfield_protocol::api::MatchStatus;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use std::iter::once;
use std::sync::OnceLock;
use unicode_normalization::char::canonical_combining_class;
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
    fold_simply(text).unwrap_or_else(|| fold_fully(text)).into()
}

fn fold_fully(text: &str) -> String {
    let mut folded = String::with_capacity(text.len());
    for letter in text.nfkc() {
        match letter {
            'ı' | 'İ' => folded.push('i'),
            '\u{307}' if folded.ends_with('i') => {}
            _ if letter.is_ascii() => folded.push(letter.to_ascii_lowercase()),
            _ => folded.extend(once(letter).default_case_fold()),
        }
    }
    if is_normal(folded.chars()) { folded } else { folded.nfkc().collect() }
}

fn is_normal(text: impl Iterator<Item = char>) -> bool {
    is_nfkc_quick(text) == IsNormalized::Yes
}

/// The same for a text whose letters can be folded one by one, as nearly all can. Turns wait while a leader searches
/// its rooms, and Unicode's own tables are too slow for that.
fn fold_simply(text: &str) -> Option<String> {
    let (mut folded, mut last_class) = (String::with_capacity(text.len()), 0);
    for letter in text.chars() {
        let (letter, class) = simple_fold(letter).filter(|&(_, it)| it == 0 || it >= last_class)?;
        folded.push(letter);
        last_class = class;
    }
    Some(folded)
}

/// What a letter becomes, and its combining class, unless that depends on its neighbours or is several letters.
fn simple_fold(letter: char) -> Option<(char, u8)> {
    const BLOCK: usize = 64;
    type Block = Box<[Option<(char, u8)>; BLOCK]>;
    static KNOWN: [OnceLock<Block>; 0x20000 / BLOCK] = [const { OnceLock::new() }; _];
    let look_up = |letter: char| {
        let folded: char = fold_fully(letter.encode_utf8(&mut [0; 4])).parse().ok()?;
        let [class, new_class] = [letter, folded].map(canonical_combining_class);
        (is_normal([letter, folded].into_iter()) && class == new_class).then_some((folded, class))
    };
    let (block, place) = (letter as usize / BLOCK, letter as usize % BLOCK);
    let of_place = |place| look_up(char::from_u32((block * BLOCK + place) as u32)?);
    KNOWN.get(block)?.get_or_init(|| Box::new(std::array::from_fn(of_place)))[place]
}

/// What someone has typed into a search.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Text(pub(crate) String);

impl Text {
    pub fn new(typed: &str) -> Text {
        Text(fold(typed).into())
    }

    /// The same without white space at its ends, which folding makes of a spacing accent too.
    pub fn trimmed(typed: &str) -> Text {
        Text(fold(typed).trim().into())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn is_in(&self, text: &str) -> bool {
        self.is_empty() || self.is_in_folded(&fold(text))
    }

    pub fn is_in_folded(&self, folded: &str) -> bool {
        folded.contains(&self.0)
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

#[test]
fn folding_letter_by_letter_changes_no_answer() {
    for letter in '\0'..'\u{20000}' {
        let text = format!("I{letter}\u{94d}가{letter}Σ");
        assert_eq!(fold(&text), fold_fully(&text));
    }
}
