//! How a type says that a field or a variant belongs to format `N` and later ones.

use super::Format;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::marker::PhantomData;

/// Whether a field that format `added_in` introduced is written and read. JSON names its fields, so
/// it can always carry all of them. Postcard has only their order to go by.
fn is_present(added_in: u8, is_self_describing: bool) -> bool {
    is_self_describing || Format::current() >= Format(added_in)
}

/// For a field that must never be lost: `#[serde(default, with = "Since::<4>")]`.
///
/// In an earlier format it takes no bytes and reads as its default. Writing any other value in
/// such a format is an error.
pub struct Since<const N: u8>;

impl<const N: u8> Since<N> {
    /// Writes the field. Serde calls this.
    pub fn serialize<T, S>(value: &T, to: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if !is_present(N, to.is_human_readable()) && *value != T::default() {
            return Err(ser::Error::custom(format_args!("a field of format {N} is set")));
        }
        OptionalSince::<N>::serialize(value, to)
    }

    /// Reads the field. Serde calls this.
    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        OptionalSince::<N>::deserialize(from)
    }
}

/// For a field that an older reader can do without, such as a figure in a report:
/// `#[serde(default, with = "OptionalSince::<4>")]`. An earlier format leaves it out, whatever its
/// value. It has no place in anything that is replicated.
pub struct OptionalSince<const N: u8>;

impl<const N: u8> OptionalSince<N> {
    /// Writes the field. Serde calls this.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        match is_present(N, to.is_human_readable()) {
            true => value.serialize(to),
            false => to.serialize_unit(),
        }
    }

    /// Reads the field. Serde calls this.
    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        match is_present(N, from.is_human_readable()) {
            true => T::deserialize(from),
            false => Ok(T::default()),
        }
    }
}

/// For a field whose type changed in format `N`: `#[serde(with = "Retyped::<4, Old>")]`. An earlier format stores it
/// as an `Old`.
pub struct Retyped<const N: u8, Old>(PhantomData<Old>);

impl<const N: u8, Old> Retyped<N, Old> {
    /// Writes the field. Serde calls this.
    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error>
    where
        Old: Serialize + for<'a> From<&'a T>,
    {
        match is_present(N, to.is_human_readable()) {
            true => value.serialize(to),
            false => Old::from(value).serialize(to),
        }
    }

    /// Reads the field. Serde calls this.
    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de>,
        Old: Deserialize<'de> + Into<T>,
        D: Deserializer<'de>,
    {
        match is_present(N, from.is_human_readable()) {
            true => T::deserialize(from),
            false => Old::deserialize(from).map(Old::into),
        }
    }
}

/// The first field of a variant that format `N` added. It takes no bytes.
///
/// The only way to get one is to show a format that has the variant, so the sender cannot forget
/// to check. An earlier format neither writes nor reads it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Needs<const N: u8>(());

impl<const N: u8> Needs<N> {
    /// The marker, if `format` is `N` or later.
    pub fn met_by(format: Format) -> Option<Needs<N>> {
        (format >= Format(N)).then_some(Needs(()))
    }

    /// Fails unless the variant may be written or read.
    fn check(is_self_describing: bool) -> Result<(), String> {
        match is_present(N, is_self_describing) {
            true => Ok(()),
            false => Err(format!("a variant of format {N} is used")),
        }
    }
}

impl<const N: u8> Serialize for Needs<N> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        Self::check(to.is_human_readable()).map_err(ser::Error::custom)?;
        to.serialize_unit()
    }
}

impl<'de, const N: u8> Deserialize<'de> for Needs<N> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Needs<N>, D::Error> {
        Self::check(from.is_human_readable()).map_err(de::Error::custom)?;
        <()>::deserialize(from).map(Needs)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::format::{FormatError, Inexpressible, REHEARSAL};

    const OLD: Format = Format::NEWEST;
    const NEW: Format = Format::REHEARSAL;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Before {
        Move { x: u32, y: u32 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum After {
        Move {
            x: u32,
            #[serde(default, with = "Since::<REHEARSAL>")]
            z: u32,
            #[serde(default, with = "OptionalSince::<REHEARSAL>")]
            note: u32,
            y: u32,
        },
        Jump(Needs<REHEARSAL>),
    }

    #[test]
    fn an_earlier_format_is_byte_for_byte_what_the_earlier_build_wrote() {
        let earlier = OLD.tagged(&Before::Move { x: 1, y: 2 });
        assert_eq!(OLD.tagged(&After::Move { x: 1, z: 0, note: 9, y: 2 }), earlier);
        let read = After::Move { x: 1, z: 0, note: 0, y: 2 };
        assert_eq!(NEW.read_tagged(&earlier), Ok((OLD, read)));
    }

    #[test]
    fn a_later_format_carries_the_additions_and_an_earlier_node_refuses_it() {
        let jump = After::Jump(Needs::met_by(NEW).unwrap());
        for value in [After::Move { x: 1, z: 3, note: 9, y: 2 }, jump] {
            let bytes = NEW.tagged(&value);
            assert_eq!(OLD.try_tagged(&value), Err(Inexpressible(OLD)));
            assert_eq!(NEW.read_tagged(&bytes), Ok((NEW, value)));
            let too_new = FormatError::TooNew { found: NEW, newest: OLD };
            assert_eq!(OLD.read_tagged::<Before>(&bytes), Err(too_new));
        }
        assert_eq!(Needs::<REHEARSAL>::met_by(OLD), None);
    }

    #[test]
    fn json_carries_every_field_and_reads_an_earlier_record() {
        let value = After::Move { x: 1, z: 3, note: 9, y: 2 };
        let json = serde_json::to_string(&value).unwrap();
        assert_eq!(serde_json::from_str::<After>(&json).unwrap(), value);
        assert!(serde_json::from_str::<After>(r#"{"Move":{"x":1,"y":2}}"#).is_ok());
    }
}
