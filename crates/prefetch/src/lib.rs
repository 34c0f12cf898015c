//! Asks for the memory of several clients at once, so that the waits overlap.
//!
//! A client is looked at ten times a second, and by then no cache holds it. Each pointer followed
//! costs some 400 ns, or more than the work. [`together`] follows the first pointer of every client
//! in a batch, then the second of each, and so on. It changes nothing but the time that things take.

use std::collections::VecDeque;

/// As many as the processor can wait for at once.
pub const BATCH: usize = 8;

/// The longest chain of pointers that is followed.
const HOPS_MAX: u8 = 4;
const LINE_BYTES: usize = 64;

pub trait Prefetch {
    /// Shows `hint` what this value points to, and will soon need.
    fn prefetch(&self, _: Hint) {}
}

pub fn together<'a, T: Prefetch + 'a>(batch: impl Iterator<Item = &'a T> + Clone) {
    for hops in 0..HOPS_MAX {
        batch.clone().for_each(|value| Hint { hops }.follow(value));
    }
}

/// One round of [`together`]. It asks for what lies this many more pointers away.
#[derive(Clone, Copy)]
pub struct Hint {
    hops: u8,
}

impl Hint {
    /// For memory whose address is at hand.
    pub const NOW: Hint = Hint { hops: 0 };

    /// For a value behind a pointer, which has pointers of its own.
    #[inline]
    pub fn follow<T: Prefetch + ?Sized>(self, value: &T) {
        match self.hops.checked_sub(1) {
            None => self.fetch(value),
            Some(hops) => value.prefetch(Hint { hops }),
        }
    }

    /// For a value behind a pointer, which leads no further.
    #[inline]
    pub fn fetch<T: ?Sized>(self, value: &T) {
        self.span(Span::of(value));
    }

    /// For the place where the next item will go.
    #[inline]
    pub fn end_of<T>(self, items: &[T]) {
        self.span(Span { start: items.as_ptr_range().end.addr(), len: size_of::<T>() });
    }

    /// For the places where the next item will come out and go in.
    #[inline]
    pub fn ends_of<T>(self, queue: &VecDeque<T>) {
        if self.hops == 0 && queue.capacity() > 0 {
            let (front, back) = queue.as_slices();
            front.first().into_iter().for_each(|first| self.fetch(first));
            self.end_of(if back.is_empty() { front } else { back });
        }
    }

    #[inline]
    pub fn span(self, Span { start, len }: Span) {
        if self.hops == 0 {
            (start - start % LINE_BYTES..start + len).step_by(LINE_BYTES).for_each(ask_for);
        }
    }
}

/// Where something lay. It is never read, so it may outlive the thing.
#[derive(Clone, Copy, Default, Debug, PartialEq, Eq)]
pub struct Span {
    start: usize,
    len: usize,
}

impl Span {
    #[inline]
    pub fn of<T: ?Sized>(value: &T) -> Span {
        Span { start: std::ptr::from_ref(value).addr(), len: size_of_val(value) }
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
fn ask_for(address: usize) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has the instruction, and it faults at no address.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(std::ptr::without_provenance(address)) }
}

/// Other processors have not been measured.
#[cfg(not(target_arch = "x86_64"))]
fn ask_for(_: usize) {}
