//! What drives a session: the SDK's sockets, or the game's.

use ironfield_client::protocol::Time;
use ironfield_client::{Client, JoinWarning, Notice, Request, Session};
use std::time::{Duration, Instant};

pub enum Driver {
    Client(Box<Client>),
    OwnSockets {
        session: Box<Session>,
        started: Instant,
        join_warning: JoinWarning,
        last_error: String,
    },
}

impl From<Client> for Driver {
    fn from(client: Client) -> Driver {
        Driver::Client(client.into())
    }
}

impl From<Session> for Driver {
    fn from(session: Session) -> Driver {
        Driver::OwnSockets {
            session: session.into(),
            started: Instant::now(),
            join_warning: JoinWarning::new(Time::ZERO),
            last_error: String::new(),
        }
    }
}

impl Driver {
    pub fn session(&self) -> &Session {
        match self {
            Driver::Client(client) => client.session(),
            Driver::OwnSockets { session, .. } => session,
        }
    }

    pub fn with_session<T>(&mut self, call: impl FnOnce(&mut Session, Time) -> T) -> T {
        match self {
            Driver::Client(client) => client.with_session(call),
            Driver::OwnSockets { session, started, last_error, .. } => {
                let outcome = call(session, Time::ZERO + started.elapsed());
                if let Some((conn, why)) = session.take_setback() {
                    *last_error = format!("stream {}: {why}", conn.0);
                }
                outcome
            }
        }
    }

    pub fn next_request(&mut self) -> Option<Request> {
        match self {
            Driver::Client(client) => client.next_request(),
            Driver::OwnSockets { .. } => self.with_session(|session, now| {
                session.tick(now);
                session.next_request(now)
            }),
        }
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        match self {
            Driver::Client(client) => client.next_notice(),
            Driver::OwnSockets { session, started, join_warning, .. } => {
                join_warning.next_notice(Time::ZERO + started.elapsed(), session)
            }
        }
    }

    pub fn wait(&mut self, timeout: Duration) {
        match self {
            Driver::Client(client) => client.wait(timeout),
            Driver::OwnSockets { .. } => self.with_session(|session, now| {
                let due = session.deadline().min(session.next_request_at());
                std::thread::sleep(timeout.min(due - now));
            }),
        }
    }

    pub fn last_error(&self) -> String {
        match self {
            Driver::Client(client) => {
                client.last_error().map(ToString::to_string).unwrap_or_default()
            }
            Driver::OwnSockets { last_error, .. } => last_error.clone(),
        }
    }
}
