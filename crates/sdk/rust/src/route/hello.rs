//! What a client says of itself on each new connection.

use super::conn::Conn;
use crate::output::Output;
use ironfield_protocol::client::{
    ANY_SNAPSHOT, Aside, ClientMessage, SPEAKS_VERSION_2, Start, VERSION, version_for,
};
use ironfield_protocol::{InputSeq, Link, Time, TurnNumber};

#[derive(Default)]
pub(crate) struct Hello {
    /// The turn of the snapshot that the world came from.
    pub loaded: Option<TurnNumber>,
    /// A player's login, once it has one.
    pub login: Option<InputSeq>,
    /// The link of a player's last turn, if it resumes.
    pub link: Option<Link>,
}

impl Hello {
    pub(super) fn send(&self, now: Time, attempt: &Conn, ticket: &str, out: &mut Output) {
        let (&Conn { id, start, .. }, version) = (attempt, version_for(ticket));
        out.send(now, id, ClientMessage::Hello { version, ticket, start });
        if version == VERSION {
            out.send(now, id, ClientMessage::Ping { token: SPEAKS_VERSION_2 });
        }
        out.send(now, id, ClientMessage::WantAdvice);
        // After the `Welcome` it could be too late, since the rest of the match may come with that.
        let loaded = match start {
            Start::Turn(_) => self.loaded,
            Start::Snapshot { .. } => Some(ANY_SNAPSHOT),
        };
        if let Some(turn) = loaded {
            out.send(now, id, ClientMessage::Loaded { turn });
        }
        if let Some(login) = self.login {
            out.send_aside(now, id, Aside::Login(login));
        }
        if let Some(link) = self.link {
            out.send_aside(now, id, Aside::Link(link));
        }
    }
}
