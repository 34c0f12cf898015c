//! How a [`MatchSpec`] is written. Its binary form is the same for clients, in replays and between servers.
//!
//! A spec that names a build has 0 in place of `seats`, and ends with the true number and the build. So every
//! other spec keeps the bytes that older programs read, and none of those can overlook a build.

use super::MatchSpec;
#[cfg(feature = "internal")]
use crate::format::Format;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Serialize, Deserialize)]
#[serde(
    remote = "MatchSpec",
    rename = "MatchSpec",
    default = "MatchSpec::default",
    deny_unknown_fields
)]
struct Fields {
    seats: u8,
    turn_hz: u8,
    seed: u64,
    setup: String,
    spectator_delay_turns: u32,
    hash_every_turns: u32,
    snapshot_every_turns: u32,
    snapshot_bytes_max: u32,
    seat_bytes_per_s: u32,
    start_timeout_s: u32,
    drop_after_s: u32,
    abandon_after_s: u32,
    pause_limit_s: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    build: Option<String>,
}

/// The binary fields that every spec has, and the two that may follow.
const FIELDS: &[&str] = &[
    "seats",
    "turn_hz",
    "seed",
    "setup",
    "spectator_delay_turns",
    "hash_every_turns",
    "snapshot_every_turns",
    "snapshot_bytes_max",
    "seat_bytes_per_s",
    "start_timeout_s",
    "drop_after_s",
    "abandon_after_s",
    "pause_limit_s",
    "true_seats",
    "build",
];

impl Serialize for MatchSpec {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Some(build) = self.build.as_ref().filter(|_| !to.is_human_readable()) else {
            return Fields::serialize(self, to);
        };
        // Clients' messages and replays are written outside any format's scope, which reads as the first.
        #[cfg(feature = "internal")]
        if let format @ Format(2..) = Format::current()
            && !self.fits(format)
        {
            return Err(serde::ser::Error::custom("a match that names a build needs format 4"));
        }
        (MatchSpec { seats: 0, build: None, ..self.clone() }, self.seats, build).serialize(to)
    }
}

impl<'de> Deserialize<'de> for MatchSpec {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<MatchSpec, D::Error> {
        match from.is_human_readable() {
            true => Fields::deserialize(from),
            false => from.deserialize_struct("MatchSpec", FIELDS, Binary),
        }
    }
}

struct Binary;

impl<'de> Visitor<'de> for Binary {
    type Value = MatchSpec;

    fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("a match's settings")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<MatchSpec, A::Error> {
        let mut spec = MatchSpec {
            seats: next(&mut fields)?,
            turn_hz: next(&mut fields)?,
            seed: next(&mut fields)?,
            setup: next(&mut fields)?,
            spectator_delay_turns: next(&mut fields)?,
            hash_every_turns: next(&mut fields)?,
            snapshot_every_turns: next(&mut fields)?,
            snapshot_bytes_max: next(&mut fields)?,
            seat_bytes_per_s: next(&mut fields)?,
            start_timeout_s: next(&mut fields)?,
            drop_after_s: next(&mut fields)?,
            abandon_after_s: next(&mut fields)?,
            pause_limit_s: next(&mut fields)?,
            build: None,
        };
        if spec.seats == 0 {
            (spec.seats, spec.build) = (next(&mut fields)?, Some(next(&mut fields)?));
        }
        Ok(spec)
    }
}

fn next<'de, T: Deserialize<'de>, A: SeqAccess<'de>>(fields: &mut A) -> Result<T, A::Error> {
    fields.next_element()?.ok_or_else(|| Error::custom("a match's settings are cut short"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Link, frame};

    fn named() -> MatchSpec {
        MatchSpec { seats: 3, build: Some("1.2".into()), ..MatchSpec::default() }
    }

    #[test]
    fn only_a_spec_that_names_a_build_has_other_bytes() {
        let plain = MatchSpec { build: None, ..named() };
        let common = "0a0000000ad804808080088080013c1e78ac02";
        for (spec, expected) in
            [(&plain, format!("03{common}")), (&named(), format!("00{common}0303312e32"))]
        {
            let mut bytes = Vec::new();
            frame::put_value(&mut bytes, spec);
            assert_eq!(hex::encode(&bytes), expected);
            bytes.push(7);
            assert_eq!(frame::decode(&bytes), Ok((spec.clone(), 7u8)));
            let json = serde_json::to_string(spec).unwrap();
            assert_eq!(json.contains("build"), spec.build.is_some());
            assert_eq!(serde_json::from_str::<MatchSpec>(&json).unwrap(), *spec);
        }
        assert_ne!(Link::genesis(&plain), Link::genesis(&named()));
    }

    #[cfg(feature = "internal")]
    #[test]
    fn servers_can_name_a_build_from_format_4() {
        assert!(Format(3).try_tagged(&named()).is_err());
        assert_eq!(Format(4).read_tagged(&Format(4).tagged(&named())), Ok((Format(4), named())));
    }

    #[test]
    fn a_builds_name_is_short_and_safe_in_a_ticket_and_a_url() {
        let check = |name: &str| MatchSpec { build: Some(name.into()), ..named() }.check().is_ok();
        assert!(check("1.4.2-rc_1+A7") && check(&"f".repeat(64)));
        assert!(!["", "a b", "a~b", "a/b", "é", &"f".repeat(65)].into_iter().any(check));
    }
}
