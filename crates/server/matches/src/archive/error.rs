//! How a failure of the archive reaches a caller.

use ironfield_server_rpc::Error;

/// Turns a failure of the archive into an error that is worth another try.
pub fn failed(error: impl Into<anyhow::Error>) -> Error {
    Error::caused_by("the archive failed", error)
}
