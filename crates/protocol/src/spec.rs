//! A match's settings, and their limits.

mod encoding;

use crate::build::{self, BUILD_BYTES_MAX};
use crate::limits::{SEATS_MAX, SEATS_MIN, SETUP_BYTES_MAX, SMALL_MATCH_SEATS, TURN_HZ_MAX};
use std::time::Duration;

/// The default rate of each seat's inputs, and the most that the default rates of a match add up to.
const SEAT_BYTES_PER_S: u32 = 16 << 10;
const MATCH_BYTES_PER_S: u32 = 512 << 10;

/// A match's settings, fixed when it is created.
#[derive(Clone, Debug, PartialEq, Eq)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[cfg_attr(feature = "internal", schemars(default, transform = MatchSpec::add_limits))]
pub struct MatchSpec {
    /// How many players the match has.
    pub seats: u8,
    /// How many turns close each second.
    pub turn_hz: u8,
    /// The seed for the game's random numbers. It has 64 bits, and JavaScript's `JSON.parse` rounds those above 2^53. A
    /// request that gives none gets a random one below 2^53.
    pub seed: u64,
    /// The game's own description of the match. The server only passes it on. Its limit counts bytes of UTF-8.
    pub setup: String,
    /// How many turns behind the players the spectators are kept.
    // It keeps a spectator from passing live news to a player: a rule, with no gain to measure. Off
    // by default, since it only delays a casual audience. Turn it on for ranked matches that are
    // broadcast. No journal entry weighs it; journal/edge.md describes the edge that applies it.
    pub spectator_delay_turns: u32,
    /// Players report their state hash after each turn whose number is a multiple of this.
    pub hash_every_turns: u32,
    /// How often players are asked to vouch for a snapshot, or 0 for never.
    pub snapshot_every_turns: u32,
    /// The largest game state that can be a snapshot.
    pub snapshot_bytes_max: u32,
    /// The rate at which a seat's inputs go into turns. Inputs beyond that rate wait, in order. The default is 16,384, or
    /// 524,288 divided by `seats` if that is less.
    pub seat_bytes_per_s: u32,
    /// The match starts this long after it was created, even if someone is missing.
    pub start_timeout_s: u32,
    /// A seat that has been away this long is dropped. It may still rejoin.
    pub drop_after_s: u32,
    /// The match ends once every seat has been away this long.
    pub abandon_after_s: u32,
    /// The total time that the players may keep the match paused.
    pub pause_limit_s: u32,
    /// The build of the game that plays this match. Games and referees of any other build are refused, and so are
    /// those that name none.
    pub build: Option<String>,
}

impl Default for MatchSpec {
    fn default() -> MatchSpec {
        MatchSpec {
            seats: 2,
            turn_hz: 10,
            seed: 0,
            setup: String::new(),
            spectator_delay_turns: 0,
            hash_every_turns: 10,
            snapshot_every_turns: 600,
            snapshot_bytes_max: 16 << 20,
            seat_bytes_per_s: SEAT_BYTES_PER_S,
            start_timeout_s: 60,
            drop_after_s: 30,
            abandon_after_s: 120,
            pause_limit_s: 300,
            build: None,
        }
    }
}

/// A setting is outside its limits.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(transparent)]
pub struct SpecError(Problem);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
enum Problem {
    #[error("`{field}` is {value}, but must be from {min} to {max}")]
    Range { field: &'static str, value: u64, min: u64, max: u64 },
    #[error("`build` must be 1 to {BUILD_BYTES_MAX} ASCII letters, digits, `.`, `_`, `-` or `+`")]
    Build,
}

impl MatchSpec {
    /// The default settings of a match with this many seats. Every client is sent every input, so
    /// above 32 seats each has a lower `seat_bytes_per_s`.
    pub fn with_seats(seats: u8) -> MatchSpec {
        let seat_bytes_per_s = SEAT_BYTES_PER_S.min(MATCH_BYTES_PER_S / u32::from(seats.max(1)));
        MatchSpec { seats, seat_bytes_per_s, ..MatchSpec::default() }
    }

    /// The time between turns. It is rounded up, so that a match never runs fast.
    pub fn period(&self) -> Duration {
        Duration::from_nanos(1_000_000_000u64.div_ceil(self.turn_hz.max(1).into()))
    }

    /// Whether the match has more than [`SMALL_MATCH_SEATS`] seats.
    pub fn is_large(&self) -> bool {
        self.seats > SMALL_MATCH_SEATS
    }

    /// The oldest format that can hold the match. The first has only matches of two to eight seats.
    #[cfg(feature = "internal")]
    pub fn oldest_format(&self) -> crate::format::Format {
        crate::format::Format(if self.seats == 1 || self.is_large() { 2 } else { 1 })
    }

    /// Whether servers can store or send these settings in `format`.
    #[cfg(feature = "internal")]
    pub fn fits(&self, format: crate::format::Format) -> bool {
        self.build.is_none() || format.0 >= 4
    }

    /// The seats by which servers size what grows with them. Every small match counts as a full one.
    #[cfg(feature = "internal")]
    pub fn seats_provided_for(&self) -> usize {
        self.seats.max(SMALL_MATCH_SEATS).into()
    }

    /// Each setting that has limits, with its value and its least and greatest ones.
    fn bounds(&self) -> [(&'static str, u64, u64, u64); 11] {
        const DAY_S: u64 = 86_400;
        [
            ("seats", self.seats.into(), SEATS_MIN.into(), SEATS_MAX.into()),
            ("turn_hz", self.turn_hz.into(), 1, TURN_HZ_MAX.into()),
            ("setup's length", self.setup.len() as u64, 0, SETUP_BYTES_MAX as u64),
            ("spectator_delay_turns", self.spectator_delay_turns.into(), 0, 108_000),
            // With rarer hashes, a divergence could not be flagged within 40 turns of its start.
            ("hash_every_turns", self.hash_every_turns.into(), 1, 20),
            ("snapshot_bytes_max", self.snapshot_bytes_max.into(), 1, 64 << 20),
            ("seat_bytes_per_s", self.seat_bytes_per_s.into(), 256, 256 << 10),
            ("start_timeout_s", self.start_timeout_s.into(), 0, DAY_S),
            ("drop_after_s", self.drop_after_s.into(), 1, DAY_S),
            ("abandon_after_s", self.abandon_after_s.into(), 1, DAY_S),
            ("pause_limit_s", self.pause_limit_s.into(), 0, DAY_S),
        ]
    }

    /// Puts those limits in the API's schema, and takes out the defaults that depend on the request.
    #[cfg(feature = "internal")]
    fn add_limits(schema: &mut schemars::Schema) {
        let Some(fields) = schema.get_mut("properties") else { return };
        for (name, _, min, max) in MatchSpec::default().bounds() {
            match name.strip_suffix("'s length") {
                Some(text) => fields[text]["maxLength"] = max.into(),
                None => {
                    (fields[name]["minimum"], fields[name]["maximum"]) = (min.into(), max.into())
                }
            }
        }
        fields["build"]["pattern"] = "^[A-Za-z0-9._+-]+$".into();
        fields["build"]["maxLength"] = BUILD_BYTES_MAX.into();
        fields["seat_bytes_per_s"].as_object_mut().map(|field| field.remove("default"));
        // OpenAPI has no unsigned integer. A client that took every seed for a signed one could not read the largest.
        let seed = schemars::json_schema!({
            "description": fields["seed"]["description"],
            "anyOf": [
                { "type": "integer", "format": "int64", "minimum": 0 },
                { "type": "number", "format": "double", "minimum": 1u64 << 63, "multipleOf": 1 },
            ],
        });
        fields["seed"] = seed.into();
    }

    /// Checks that every setting is within its limits.
    pub fn check(&self) -> Result<(), SpecError> {
        match self.bounds().into_iter().find(|(_, value, min, max)| !(min..=max).contains(&value)) {
            Some((field, value, min, max)) => {
                Err(SpecError(Problem::Range { field, value, min, max }))
            }
            None if !self.build.as_deref().is_none_or(build::is_valid) => {
                Err(SpecError(Problem::Build))
            }
            None => Ok(()),
        }
    }
}
