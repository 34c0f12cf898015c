//! The seed of a new match, when its creator leaves it out.

use ironfield_server_rpc::{Error, Result};
use serde_json::Value;

/// JavaScript holds whole numbers of up to this many bits exactly, so no JSON reader rounds a seed
/// that the server chose.
const RANDOM_SEED_BITS: u32 = 53;

/// Where a new match's seed comes from.
#[derive(Clone, Copy, PartialEq, Eq, serde::Serialize)]
pub enum Seed {
    /// The request's spec has it.
    Given,
    /// The request left it out.
    Random,
}

impl Seed {
    /// Looks at the body of a create, since a parsed spec cannot tell a missing seed from 0.
    pub fn of_request(body: &Value) -> Result<Seed> {
        // Serde takes a list for a struct, and the seed in one would go unseen.
        if body.is_array() || body["spec"].is_array() {
            return Err(Error::bad_request("the body and its `spec` must be objects"));
        }
        Ok(if body.pointer("/spec/seed").is_some() { Seed::Given } else { Seed::Random })
    }

    /// Each retry of a create draws another seed. That is harmless: they all name the same match,
    /// the first to be saved creates it, and every answer is read from what was saved.
    pub fn choose(self, given: u64) -> u64 {
        match self {
            Seed::Given => given,
            Seed::Random => fastrand::u64(..1 << RANDOM_SEED_BITS),
        }
    }
}
