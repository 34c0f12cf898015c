//! Results and divergences, for a backend that may itself be down for days.
//!
//! Each run of each host writes its own *stream* of numbered batches into the archive, and a cursor
//! holds a position in every stream. So no clock orders the feed, and no host has to agree with
//! another. A match leaves its replicas only after its result is in a stream: hence at least once.

mod read;
mod write;

pub use read::{ListBatches, ReadFeed};
pub use write::Feed;

use ironfield_protocol::api::FeedEvent;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct Batch {
    /// The last batch that is known to be stored. A write that failed leaves a hole in the numbers,
    /// and this tells such a hole from a batch that is only out of sight.
    previous: Option<u64>,
    events: Vec<FeedEvent>,
}
