//! The error of a failed request. It has the same form for the API's callers and for other nodes.

use axum::Json;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use ironfield_core_host::{OrderFailure, Refusal};
use ironfield_protocol::api::{Problem, ProblemCode};
use serde::{Deserialize, Serialize};
use std::fmt::Display;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{}", .0.message)]
pub struct Error(pub Problem);

impl Error {
    pub fn new(code: ProblemCode, message: impl Display) -> Error {
        Error(Problem { code, message: message.to_string(), unreachable_cell: None })
    }

    pub fn bad_request(message: impl Display) -> Error {
        Error::new(ProblemCode::BadRequest, message)
    }

    pub fn not_found(message: impl Display) -> Error {
        Error::new(ProblemCode::NotFound, message)
    }

    pub fn conflict(message: impl Display) -> Error {
        Error::new(ProblemCode::Conflict, message)
    }

    pub fn overloaded(message: impl Display) -> Error {
        Error::new(ProblemCode::Overloaded, message)
    }

    pub fn unavailable(message: impl Display) -> Error {
        Error::new(ProblemCode::Unavailable, message)
    }

    /// An `unavailable` error, which is worth another try, with the chain of its causes in the
    /// message.
    pub fn caused_by(what: impl Display, cause: impl Into<anyhow::Error>) -> Error {
        Error::unavailable(format_args!("{what}: {:#}", cause.into()))
    }

    pub fn code(&self) -> ProblemCode {
        self.0.code
    }
}

/// The error of an operator's command that had no effect.
pub fn nothing_changed(why: impl Display) -> Error {
    Error::conflict(format_args!("nothing changed: {why}"))
}

/// The error of a command that may have taken effect, or has in part.
pub fn in_doubt(why: impl Display) -> Error {
    Error::unavailable(format_args!("in doubt, and safe to repeat: {why}"))
}

impl From<OrderFailure> for Error {
    fn from(failure: OrderFailure) -> Error {
        match failure {
            OrderFailure::Refused(why) => nothing_changed(why),
            OrderFailure::Unheard(why) => Error::unavailable(nothing_changed(why)),
            OrderFailure::InDoubt(why) => in_doubt(why),
        }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Error {
        let code = match refusal {
            Refusal::NotLeader { .. } | Refusal::Unavailable => ProblemCode::Unavailable,
            Refusal::LogLost(_) | Refusal::NoTrace(_) | Refusal::Held => ProblemCode::Unavailable,
            Refusal::LoadingInterrupted | Refusal::Disbanded(_) => ProblemCode::Unavailable,
            Refusal::MayBeLost => ProblemCode::Unavailable,
            Refusal::TurnsLost | Refusal::Sealed => ProblemCode::Conflict,
            Refusal::Full => ProblemCode::Overloaded,
            Refusal::NoSuchMatch => ProblemCode::NotFound,
            Refusal::Archived | Refusal::NotEnded | Refusal::KeyReused => ProblemCode::Conflict,
            Refusal::NoEffect(_) => ProblemCode::Conflict,
            Refusal::Invalid(_) => ProblemCode::BadRequest,
        };
        Error::new(code, refusal)
    }
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Error {
        Error::caused_by("this node's disk failed", error)
    }
}

impl IntoResponse for Error {
    fn into_response(self) -> Response {
        let status = match self.code() {
            ProblemCode::BadRequest => StatusCode::BAD_REQUEST,
            ProblemCode::Unauthorized => StatusCode::UNAUTHORIZED,
            ProblemCode::NotFound => StatusCode::NOT_FOUND,
            ProblemCode::Conflict => StatusCode::CONFLICT,
            ProblemCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ProblemCode::Overloaded | ProblemCode::Unavailable => {
                let retry = [(header::RETRY_AFTER, "1")];
                return (StatusCode::SERVICE_UNAVAILABLE, retry, Json(self.0)).into_response();
            }
        };
        (status, Json(self.0)).into_response()
    }
}
