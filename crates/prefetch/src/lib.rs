//! Group prefetching: loads the memory of several items at once, so that the waits for it overlap.
//!
//! A thread has thousands of connections and looks at each ten times a second. By then no cache
//! holds it, and waiting for its memory takes far longer than its work. Nothing here changes
//! anything but the time that things take.

#![no_std]
#![deny(missing_docs)]

/// How many items are prefetched together.
pub const GROUP: usize = 16;

const LINE_BYTES: usize = 64;

/// How many pointers lie between a table and some memory. A pointer cannot be followed until it has
/// been loaded, so a whole group is loaded to one depth before any of it is loaded to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Depth {
    /// An item's entry in its table.
    Entry,
    /// What the entry points at.
    Child,
    /// What those point at in turn.
    Grandchild,
}

/// Calls `request` for each of `items` at each depth, shallowest first.
pub fn group<T>(items: impl Iterator<Item = T> + Clone, mut request: impl FnMut(T, Depth)) {
    for depth in [Depth::Entry, Depth::Child, Depth::Grandchild] {
        items.clone().for_each(|item| request(item, depth));
    }
}

/// For a loop that is about to work on `items[at]`: calls `request` for one later item at each depth, the
/// furthest at the shallowest. Each item is thus loaded while those before it are worked on.
#[inline(always)]
pub fn ahead<T>(items: &[T], at: usize, mut request: impl FnMut(&T, Depth)) {
    for (distance, depth) in [(6, Depth::Entry), (3, Depth::Child), (1, Depth::Grandchild)] {
        let first = if at == 0 { 0 } else { at + distance };
        items.iter().take(at + distance + 1).skip(first).for_each(|item| request(item, depth));
    }
}

/// Starts to load all of `value`.
#[inline]
pub fn value<T: ?Sized>(value: &T) {
    start_of(value, size_of_val(value));
}

/// Starts to load the first `len` bytes of `value`.
#[inline]
pub fn start_of<T: ?Sized>(value: &T, len: usize) {
    let start = core::ptr::from_ref(value).cast::<u8>();
    let before = start.addr() % LINE_BYTES;
    for offset in (0..before + len).step_by(LINE_BYTES) {
        line(start.wrapping_sub(before).wrapping_add(offset));
    }
}

/// Like [`value`], for kilobytes. A processor drops hints when it is given hundreds at once, so this
/// really reads a byte of each line.
#[cfg(target_arch = "x86_64")]
pub fn large_value<T: ?Sized>(value: &T) {
    let read = |offset: usize| {
        // SAFETY: the byte is part of `value`. It may be padding, which only assembly may read.
        unsafe {
            core::arch::asm!(
                "movzx {:e}, byte ptr [{} + {}]",
                out(reg) _,
                in(reg) core::ptr::from_ref(value).cast::<u8>(),
                in(reg) offset,
                options(nostack, readonly, preserves_flags),
            );
        }
    };
    (0..size_of_val(value)).step_by(LINE_BYTES).for_each(read);
    size_of_val(value).checked_sub(1).into_iter().for_each(read);
}

#[cfg(not(target_arch = "x86_64"))]
pub use value as large_value;

/// Starts to load the memory just after `items`, where the next one will be appended.
pub fn end<T>(items: &[T]) {
    line(items.as_ptr_range().end.cast());
}

/// Like [`end`], for the two halves that `VecDeque::as_slices` returns.
pub fn end_of_ring<T>((front, back): (&[T], &[T])) {
    end(if back.is_empty() { front } else { back });
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn line(address: *const u8) {
    use core::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has this instruction, and it faults at no address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

/// Prefetching has not been measured on other processors, so it is left out there.
#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
fn line(_: *const u8) {}
