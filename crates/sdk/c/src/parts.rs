//! The parts of a state, as C sees them.

use crate::error::set_error;
use crate::handle::IronfieldClient;
use crate::pointers::read_text;
use std::ffi::c_char;

/// Adds named hashes for the parts of the world that has this `hash`, beside `ironfield_report` or
/// `ironfield_save`. This is optional. They are sent only after a divergence, and the HTTP API then names
/// the first that differs.
///
/// There may be 200 parts, with different names of 1 to 64 bytes of UTF-8. Otherwise it returns false, and
/// `ironfield_error` says why.
///
/// # Safety
///
/// `names` must point to `count` strings that end with a zero, and `hashes` to `count` hashes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_report_parts(
    client: &mut IronfieldClient,
    turn: u32,
    hash: u64,
    names: *const *const c_char,
    hashes: *const u64,
    count: usize,
) -> bool {
    let part = |at| {
        // SAFETY: as the caller promises.
        let (name, hash) = unsafe { (read_text(*names.add(at)), *hashes.add(at)) };
        str::from_utf8(name.unwrap_or_default()).map(|name| (name, hash.into()))
    };
    let Ok(parts) = (0..count).map(part).collect::<Result<Vec<_>, _>>() else {
        set_error("a part's name is not UTF-8");
        return false;
    };
    let kept = client.call(|session, _| session.report_parts(turn, hash.into(), &parts));
    kept.is_some_and(|kept| kept.map_err(set_error).is_ok())
}
