//! The results feed (`GET /v1/feed`): the results and divergences of matches, kept for a backend
//! that may itself be down for days.
//!
//! Each run of each host writes its own *stream* of numbered batches into the archive, and a cursor
//! holds a position in every stream. So no clock orders the results, and no host has to agree with
//! another. A match leaves its replicas only after its result is in a stream, so each result is
//! delivered at least once. The `ironfield-core-archive` crate writes the streams, and this module
//! reads them.

mod cursor;
pub mod read;
pub mod request;
