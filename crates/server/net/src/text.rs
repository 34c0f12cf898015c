//! Text files that people have saved.

use std::io;
use std::path::Path;

/// Reads UTF-8, or UTF-16 with a byte order mark. The marks are dropped, also those of files that were joined.
/// Bytes that are no text become U+FFFD.
pub fn read(path: &Path) -> io::Result<String> {
    Ok(encoding_rs::UTF_8.decode(&std::fs::read(path)?).0.replace('\u{feff}', ""))
}

/// Takes off what comes along unseen when a value is pasted.
pub fn trim(text: &str) -> &str {
    text.trim_matches(|it: char| {
        it.is_whitespace() || matches!(it, '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}')
    })
}
