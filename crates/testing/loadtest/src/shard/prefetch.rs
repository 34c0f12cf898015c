//! Asks the processor for the memory of several bots at once, so that the waits for it overlap.
//!
//! A thread runs thousands of bots and looks at each ten times a second. By then no cache holds
//! the bot, and waiting for its memory takes longer than its work.

/// How many bots are prefetched together. It is about as many memory loads as a processor can have
/// outstanding at once.
pub const BATCH: usize = 8;

/// Starts to load `value` into the cache. This changes nothing but the time that things take.
#[cfg(target_arch = "x86_64")]
pub fn request<T>(value: &T) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    const CACHE_LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<i8>();
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        // SAFETY: every x86-64 processor has this instruction, and it faults at no address.
        unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) }
    }
}

/// Prefetching has not been measured on other processors, so it is left out there.
#[cfg(not(target_arch = "x86_64"))]
pub fn request<T>(_: &T) {}
