//! The limited things that a request can take of a node, and each API key's share of them.

use crate::lane::Lane;
use ironfield_server_net::Descriptors;

/// The things of which each key has a limited number.
#[derive(Clone, Copy)]
pub enum Resource {
    Connection,
    /// An open stream of HTTP/2, beyond the few that every connection may have.
    Stream,
    Request,
    /// A call that is waiting at this host's core, for a request that came in at any node.
    CoreCall,
    /// The same for a call that this host has sent on to another's core.
    ForwardedCall,
    /// A question that this host is putting to every other, as for a listing.
    Survey,
    /// A search that this node is putting to the cells.
    Search,
    /// A read of the feed that may wait for news.
    Wait,
    Upload,
    /// Forks wait for the store, so they must not take the slots of uploads, which do not.
    Fork,
    Download,
    /// An audit line about a request that was refused.
    RefusalLine,
}

impl Resource {
    pub const ALL: [Resource; 12] = {
        use Resource::*;
        [
            Connection,
            Stream,
            Request,
            CoreCall,
            ForwardedCall,
            Survey,
            Search,
            Wait,
            Upload,
            Fork,
            Download,
            RefusalLine,
        ]
    };

    /// Each lane has this many slots of its own.
    pub fn max_for_one_key(self, lane: Lane) -> usize {
        match self {
            // The two lanes of a key of each scope must fit within the limits that are named below.
            Resource::CoreCall if lane == Lane::Background => 128,
            Resource::ForwardedCall if lane == Lane::Background => 64,
            // At least half of the connections are for callers that have shown no key. A key of each scope
            // takes an eighth, which leaves an eighth for other nodes.
            Resource::Connection => Descriptors::shares().api / 8,
            Resource::Stream => 4096,
            Resource::Request => 512,
            // A core takes 2,048 in all.
            Resource::CoreCall => 512,
            // A connection between two nodes carries 1,024 at once, and the rest wait in one queue.
            Resource::ForwardedCall | Resource::Wait => 256,
            Resource::Survey | Resource::Search => 32,
            // Each takes about 4 MiB of memory, and as much disk as its size. One that was compressed
            // with a larger Zstandard window needs that much memory too, up to 128 MiB.
            Resource::Upload | Resource::Fork => 4,
            // Each takes about 4 MiB of memory, and at most as much disk as its size.
            Resource::Download => 16,
            Resource::RefusalLine => 100,
        }
    }
}
