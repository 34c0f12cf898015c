//! Tells a game that it has not joined yet, so that a wrong address or certificate does not go unnoticed.

use crate::{Notice, Session};
use ironfield_protocol::Time;
use std::time::Duration;

const WARN_AFTER: Duration = Duration::from_secs(3);

/// Adds one [`Notice::Interrupted`] to the notices of a session that has not joined after 3 s. It is for the
/// owner of a [`Session`]. A `Client` has its own.
pub struct JoinWarning {
    due: Time,
}

impl JoinWarning {
    /// Starts to count, for a session that has begun `now`.
    pub fn new(now: Time) -> JoinWarning {
        JoinWarning { due: now + WARN_AFTER }
    }

    /// Use this in place of [`Session::next_notice`].
    pub fn next_notice(&mut self, now: Time, session: &mut Session) -> Option<Notice> {
        if session.spec().is_none() && !session.is_over() && now >= self.due {
            self.due = Time::NEVER;
            return Some(Notice::Interrupted);
        }
        session.next_notice()
    }
}
