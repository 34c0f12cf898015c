//! What a command that has failed says of its effect.

use super::decommission::may_pass;
use ironfield_protocol::api::Problem;
use ironfield_server_api::ClientError;

pub const IN_DOUBT: &str = "in doubt, and safe to repeat";

pub fn says_it_is_in_doubt(problem: &Problem) -> bool {
    problem.message.starts_with(IN_DOUBT)
}

/// The error of an order. Unless it was refused, or never sent, that says that it is in doubt.
pub fn of_order(error: ClientError) -> anyhow::Error {
    let is_clear = match &error {
        ClientError::Refused(problem) => {
            says_it_is_in_doubt(problem) || problem.message.starts_with("nothing changed")
        }
        ClientError::Http(error) => error.is_connect(),
        ClientError::Garbled(_) => false,
    };
    match is_clear || !may_pass(&error) {
        true => error.into(),
        false => anyhow::Error::new(error).context(IN_DOUBT),
    }
}
