//! One of an origin's connections to its edge, as a spectator.

use crate::context::Context;
use crate::{Effect, ViewId};
use ironfield_protocol::broadcast::EVERY_SNAPSHOT;
use ironfield_protocol::client::{ClientMessage, Start, VERSION_2};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{MatchId, PassGeneration, Time, frame};
use std::time::Duration;

/// A working edge speaks more often than this, at any rate of turns.
const SILENCE_MAX: Duration = Duration::from_millis(1500);

const TICKET_LIFETIME_S: u64 = 3600;

pub struct View {
    pub id: ViewId,
    /// The beginning of a frame that has not all come.
    pub partial: Vec<u8>,
    pub heard_at: Time,
}

impl View {
    pub fn dial(match_id: MatchId, start: Start, cx: &mut Context) -> View {
        cx.serial = cx.serial.wrapping_add(1);
        let (id, mut hello) = (ViewId { match_id, serial: cx.serial }, Vec::new());
        let ticket = &cx.keys.sign(&Ticket {
            match_id,
            grant: Grant::View { serial: id.serial },
            expires_unix_s: cx.unix_s + TICKET_LIFETIME_S,
            generation: PassGeneration::default(),
        });
        frame::put(&mut hello, &ClientMessage::Hello { version: VERSION_2, ticket, start });
        frame::put(&mut hello, &ClientMessage::Loaded { turn: EVERY_SNAPSHOT });
        cx.effects.push_back(Effect::Dial(id, hello));
        View { id, partial: Vec::new(), heard_at: cx.now }
    }

    pub fn is_silent(&self, now: Time) -> bool {
        now - self.heard_at > SILENCE_MAX
    }

    pub fn close(self, cx: &mut Context) {
        cx.effects.push_back(Effect::Close(self.id));
    }
}
