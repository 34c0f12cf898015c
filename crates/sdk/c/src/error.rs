//! The last error of each thread, and the barrier that turns a panic into such an error.

use std::cell::Cell;
use std::ffi::c_char;
use std::panic::{AssertUnwindSafe, catch_unwind};

/// The most bytes of an error's text, with its final zero.
const ERROR_BYTES: usize = 1024;

thread_local! {
    /// An array has no destructor, so this still works in an `atexit` handler, by which time a
    /// thread's other variables have been destroyed.
    static ERROR: Cell<[u8; ERROR_BYTES]> = const { Cell::new([0; ERROR_BYTES]) };
}

pub fn set_error(error: impl ToString) {
    let (text, mut bytes) = (error.to_string().replace('\0', ""), [0; ERROR_BYTES]);
    let len = text.floor_char_boundary(ERROR_BYTES - 1);
    bytes[..len].copy_from_slice(&text.as_bytes()[..len]);
    ERROR.set(bytes);
}

pub fn last_error() -> *const c_char {
    ERROR.with(|error| error.as_ptr().cast())
}

/// Runs `work`, and returns the message of its panic if it has one. A panic that reached C would
/// abort the game.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> Result<T, String> {
    catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
        let formatted = panic.downcast_ref::<String>().map(String::as_str);
        let message = formatted.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
        format!("the SDK has a bug: {message}")
    })
}

/// Runs `work`. If it fails or panics, sets the error and returns `None`.
pub fn attempt<T>(work: impl FnOnce() -> Result<T, String>) -> Option<T> {
    catch_panic(work).flatten().map_err(set_error).ok()
}

/// Makes something that C will own, or sets the error and returns null.
pub fn create<T>(make: impl FnOnce() -> Result<T, String>) -> *mut T {
    attempt(make).map_or(std::ptr::null_mut(), |made| Box::into_raw(Box::new(made)))
}

/// # Safety
/// `made` is null or came from `create`, and is not used again.
pub unsafe fn destroy<T>(made: *mut T) {
    if !made.is_null() {
        // SAFETY: as the caller promises.
        let made = unsafe { Box::from_raw(made) };
        catch_panic(|| drop(made)).unwrap_or_else(set_error);
    }
}
