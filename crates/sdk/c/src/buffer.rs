//! How a callback returns bytes.

use crate::pointers::read_bytes;

/// Collects the bytes that one of the game's functions gives to `ironfield_write`. It is valid until that function returns.
pub struct IronfieldBuffer {
    bytes: Vec<u8>,
}

impl IronfieldBuffer {
    pub(crate) fn fill<T>(write: impl FnOnce(*mut IronfieldBuffer) -> T) -> (Vec<u8>, T) {
        let mut buffer = IronfieldBuffer { bytes: Vec::new() };
        let returned = write(&raw mut buffer);
        (buffer.bytes, returned)
    }
}

/// Adds bytes to the end of a buffer.
///
/// # Safety
///
/// `bytes` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_write(
    buffer: &mut IronfieldBuffer,
    bytes: *const u8,
    len: usize,
) {
    // SAFETY: as the caller promises.
    buffer.bytes.extend_from_slice(unsafe { read_bytes(bytes, len) });
}
