//! What drives a session: the SDK's sockets, or the game's.

use ironfield_client::protocol::Time;
use ironfield_client::{Client, Notice, Request, Session};
use std::time::{Duration, Instant};

pub enum Driver {
    Client(Box<Client>),
    OwnSockets { session: Box<Session>, started: Instant },
}

impl From<Client> for Driver {
    fn from(client: Client) -> Driver {
        Driver::Client(client.into())
    }
}

impl From<Session> for Driver {
    fn from(session: Session) -> Driver {
        Driver::OwnSockets { session: session.into(), started: Instant::now() }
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
            Driver::OwnSockets { session, started } => {
                call(session, Time::ZERO + started.elapsed())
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
            Driver::OwnSockets { session, .. } => session.next_notice(),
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
        let Driver::Client(client) = self else { return String::new() };
        client.last_error().map(ToString::to_string).unwrap_or_default()
    }
}
