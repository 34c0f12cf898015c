//! The lowest layer of the control plane: calls between nodes, and each API key's share of a node.
//!
//! Any node answers any request. A request about another cell is forwarded to a host of that cell (see [`any_host`]), and
//! a request about a match is forwarded to the match's leader (see [`leader`]). Each higher layer adds its own
//! [calls](call::Rpc), and says with [`layer!`] which layers it builds on.

pub mod any_host;
pub mod background;
pub mod call;
pub mod client;
pub mod clocks;
pub mod envelope;
pub mod error;
pub mod key_shares;
pub mod lane;
mod layer;
pub mod leader;
mod leader_cache;
pub mod members;
pub mod pace;
pub mod peer_client;
pub mod peers;
mod reach;
pub mod resolver;
pub mod resource;
pub mod roll_call;
pub mod surroundings;
pub mod transfer;
mod wanted_cells;

pub use call::Rpc;
pub use error::{Error, Result};

use peers::{Peers, spawn};
use std::sync::Arc;

/// Starts this layer's tasks, which run for as long as the current Tokio runtime.
pub fn start(peers: &Arc<Peers>) {
    spawn(peers, async |node| node.keep_looking_up_cells().await);
    spawn(peers, async |node| node.keep_probing_unreachable_cells().await);
    spawn(peers, async |node| node.keep_clock_right().await);
}
