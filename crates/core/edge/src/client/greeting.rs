//! What a client has sent in one write with its `Hello`. The edge needs that before it answers.

use ironfield_protocol::broadcast::EVERY_SNAPSHOT;
use ironfield_protocol::client::{Aside, ClientMessage, SPEAKS_VERSION_2, VERSION_2, VERSION_3};
use ironfield_protocol::{InputSeq, Link, frame};

/// How many messages after a `Hello` are looked at. Every optional one fits.
const MESSAGES_MAX: usize = 8;

#[derive(Clone, Copy, Default)]
pub struct Greeting {
    pub login: Option<InputSeq>,
    pub link: Option<Link>,
    pub has_loaded: bool,
    /// Whether it asks for every withdrawal, as the origin of a broadcast does.
    pub is_an_origin: bool,
    pub speaks_version_2: bool,
    pub speaks_version_3: bool,
}

impl Greeting {
    /// Looks at the bytes that follow a `Hello`. Their messages are still handled in turn afterwards.
    pub fn of(version: u8, rest: &[u8]) -> Greeting {
        let mut greeting = Greeting {
            speaks_version_2: version >= VERSION_2,
            speaks_version_3: version >= VERSION_3,
            ..Greeting::default()
        };
        for message in frame::each(rest).flatten().take(MESSAGES_MAX).flat_map(frame::decode) {
            greeting.has_loaded |= matches!(message, ClientMessage::Loaded { .. });
            greeting.is_an_origin |= message == ClientMessage::Loaded { turn: EVERY_SNAPSHOT };
            greeting.speaks_version_2 |= message == ClientMessage::Ping { token: SPEAKS_VERSION_2 };
            match Aside::of(message) {
                Some(Aside::Login(login)) => greeting.login = Some(login),
                Some(Aside::Link(link)) => greeting.link = Some(link),
                _ => {}
            }
        }
        greeting
    }
}
