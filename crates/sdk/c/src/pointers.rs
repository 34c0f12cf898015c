//! Reads the text and bytes that a caller points to.

use std::collections::BTreeSet;
use std::ffi::{CStr, c_char};
use std::sync::Mutex;

/// # Safety
/// `text` is null, or ends with a zero.
pub(crate) unsafe fn read_text<'a>(text: *const c_char) -> Option<&'a [u8]> {
    // SAFETY: as the caller promises.
    (!text.is_null()).then(|| unsafe { CStr::from_ptr(text) }.to_bytes())
}

/// # Safety
/// `bytes` is null, or points to `len` bytes.
pub(crate) unsafe fn read_bytes<'a>(bytes: *const u8, len: usize) -> &'a [u8] {
    // SAFETY: as the caller promises.
    if bytes.is_null() { &[] } else { unsafe { std::slice::from_raw_parts(bytes, len) } }
}

/// Keeps one copy of each build's name for the life of the process, which is normally of one build.
pub fn intern(name: &[u8]) -> &'static str {
    static NAMES: Mutex<BTreeSet<&str>> = Mutex::new(BTreeSet::new());
    let (name, mut names) =
        (String::from_utf8_lossy(name), NAMES.lock().expect("nothing here panics"));
    let kept = names.get(&*name).copied().unwrap_or_else(|| name.into_owned().leak());
    names.insert(kept);
    kept
}
