//! Reads the text and bytes that a caller points to.

use std::ffi::{CStr, c_char};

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
