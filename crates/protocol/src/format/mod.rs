//! The version of everything that servers store or send to each other.
//!
//! One number, the [`Format`], covers all of it. A build reads every format from [`Format::FIRST`]
//! to [`Format::NEWEST`], and runs those from [`Format::FLOOR`] on, with one set of types: a field
//! or a variant that a later format added says so ([`Since`], [`OptionalSince`], [`Needs`]), and
//! takes no bytes in earlier ones. `docs/internals/formats.md` has the recipe.
//!
//! Serde cannot pass an argument down to a field, so the format being read or written is kept in
//! a thread-local for the length of [`Format::scope`]. Only serde reads it. Code that makes a
//! decision is given its format as an argument.

mod additions;
mod stamped;

pub use additions::{Needs, OptionalSince, Retyped, Since};
pub use stamped::Stamped;

use crate::frame;
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::fmt;

/// The number of a format.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, schemars::JsonSchema,
)]
#[schemars(inline, extend("minimum" = 1))]
pub struct Format(pub u8);

/// The number of [`Format::REHEARSAL`], for use as a const parameter.
pub const REHEARSAL: u8 = u8::MAX;

thread_local! {
    static CURRENT: Cell<Format> = const { Cell::new(Format::FIRST) };
}

/// Why bytes could not be read, although they are not damaged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    /// The bytes are in a later format than this node speaks.
    #[error("it is in format {found}, and this node speaks formats up to {newest}; upgrade it")]
    TooNew {
        /// The format of the bytes.
        found: Format,
        /// The newest format that this node speaks.
        newest: Format,
    },
    /// The bytes are older than the first format.
    #[error("it has no format number, so it is from before format 1, and no upgrade leads here")]
    Unversioned,
    /// The bytes name a known format, but do not decode in it.
    #[error("it is not what this build takes format {0} to be; use the build that wrote it")]
    Mismatch(Format),
}

/// Something that a node cannot read. The node then stops, and neither skips nor deletes that
/// thing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read {what}: {why}")]
pub struct Unreadable {
    /// What it is, for people.
    pub what: String,
    /// Why it cannot be read.
    pub why: FormatError,
}

/// A value cannot be written in this format, because it uses something that a later format added.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that cannot be said in format {0}; finish upgrading the cluster first")]
pub struct Inexpressible(pub Format);

/// A node speaks only formats from before [`Format::FLOOR`], of which this is the newest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "it speaks formats up to {0}, and this build runs only format {floor} and later; \
     stop the older cell, and start all of its nodes on this build",
    floor = Format::FLOOR
)]
pub struct TooOld(pub Format);

impl FormatError {
    /// Adds what was being read when this error arose.
    pub fn in_reading(self, what: impl fmt::Display) -> Unreadable {
        Unreadable { what: what.to_string(), why: self }
    }
}

impl Format {
    /// The oldest format that this build reads.
    pub const FIRST: Format = Format(1);
    /// The oldest format that this build runs. It logs nothing in an older one, and refuses the nodes that speak
    /// only those.
    pub const FLOOR: Format = Format(3);
    /// The newest format that this build speaks.
    pub const NEWEST: Format = Format(5);

    /// A made-up successor of the newest format, with a command and a checkpoint field of its
    /// own. Only tests speak it, so that one build can rehearse a whole upgrade.
    pub const REHEARSAL: Format = Format(REHEARSAL);

    /// Every real format, oldest first.
    pub fn all() -> impl Iterator<Item = Format> {
        (Format::FIRST.0..=Format::NEWEST.0).map(Format)
    }

    /// Every real format that a cell can use, oldest first.
    pub fn runnable() -> impl Iterator<Item = Format> {
        (Format::FLOOR.0..=Format::NEWEST.0).map(Format)
    }

    /// The format of the innermost [`scope`](Format::scope), or the first outside any.
    pub(crate) fn current() -> Format {
        CURRENT.get()
    }

    /// Runs `work`, in which every value is encoded and decoded in this format.
    pub fn scope<T>(self, work: impl FnOnce() -> T) -> T {
        struct Restore(Format);
        impl Drop for Restore {
            fn drop(&mut self) {
                CURRENT.set(self.0);
            }
        }
        let _restore = Restore(CURRENT.replace(self));
        work()
    }

    /// Checks that a node whose newest format is this one can read `found`.
    pub fn can_read(self, found: Format) -> Result<(), FormatError> {
        let is_defined = found <= Format::NEWEST || found == Format::REHEARSAL;
        if found < Format::FIRST {
            Err(FormatError::Unversioned)
        } else if found > self || !is_defined {
            Err(FormatError::TooNew { found, newest: self.min(Format::NEWEST) })
        } else {
            Ok(())
        }
    }

    /// Checks that this build can run beside a node whose newest format is this one.
    pub fn check_floor(self) -> Result<(), TooOld> {
        if self < Format::FLOOR { Err(TooOld(self)) } else { Ok(()) }
    }

    /// Reads a value with no tag, whose format is known by other means.
    pub fn decode<'a, T: Deserialize<'a>>(self, body: &'a [u8]) -> Result<T, FormatError> {
        self.scope(|| frame::decode(body)).map_err(|_| FormatError::Mismatch(self))
    }

    /// Appends `value` in this format, after a one-byte tag that names the format.
    ///
    /// # Panics
    /// If `value` uses something of a later format: the caller should have checked.
    pub fn put_tagged<T: Serialize + ?Sized>(self, out: &mut Vec<u8>, value: &T) {
        out.push(self.0);
        self.scope(|| frame::put_value(out, value));
    }

    /// Like [`put_tagged`](Format::put_tagged), but into a new buffer.
    pub fn tagged<T: Serialize + ?Sized>(self, value: &T) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.put_tagged(&mut bytes, value);
        bytes
    }

    /// Like [`tagged`](Format::tagged), for a caller that does not know what `value` holds.
    pub fn try_tagged<T: Serialize + ?Sized>(self, value: &T) -> Result<Vec<u8>, Inexpressible> {
        self.scope(|| postcard::to_io(value, vec![self.0])).map_err(|_| Inexpressible(self))
    }

    /// Reads a tagged value of this format or an earlier one, and says which it was.
    pub fn read_tagged<'a, T: Deserialize<'a>>(
        self,
        bytes: &'a [u8],
    ) -> Result<(Format, T), FormatError> {
        let (&tag, body) = bytes.split_first().ok_or(FormatError::Unversioned)?;
        self.can_read(Format(tag))?;
        Ok((Format(tag), Format(tag).decode(body)?))
    }
}

impl Default for Format {
    fn default() -> Format {
        Format::FLOOR
    }
}

impl fmt::Display for Format {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
