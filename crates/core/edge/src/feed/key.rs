//! The name by which connections and queued work refer to a feed.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FeedKey(pub usize);
