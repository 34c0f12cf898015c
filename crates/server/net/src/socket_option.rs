//! The socket options that neither the standard library nor `socket2` has.

use std::io;
use std::os::fd::AsRawFd;

pub fn set<T>(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let (value, len) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: `value` is readable for `len` bytes, and the kernel keeps no pointer to it.
    match unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, value, len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Reads an option into `value`. Bytes beyond what this kernel reports are left as they were.
pub fn get(
    socket: &impl AsRawFd,
    level: libc::c_int,
    name: libc::c_int,
    value: &mut [u8],
) -> io::Result<()> {
    let (mut len, value) = (value.len() as libc::socklen_t, value.as_mut_ptr().cast());
    // SAFETY: `value` is writable for `len` bytes, and the kernel keeps no pointer to it.
    match unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, value, &raw mut len) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
