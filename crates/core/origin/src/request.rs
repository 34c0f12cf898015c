//! Who may have a file, and for how long a cache may keep the answer.
//!
//! The ticket is in the path, which every cache keys on, so a cached file is as private as one that is not. All
//! viewers of a match share the ticket, since one each would leave a cache nothing to share.

use bytes::Bytes;
use ironfield_protocol::broadcast::{File, PATH};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::ticket::{Grant, Ticket, TicketKeys};
use ironfield_protocol::{MatchId, PassGeneration};
use std::time::Duration;

/// How long a cache may keep a file that never changes. So it is also how long a retired key's tickets work there.
const KEPT_S: u64 = 600;

/// A ticket for a match's broadcast. Its expiry is rounded down by less than a quarter of `lifetime`, so
/// that those which are issued at about one time are one ticket, at whichever node.
pub fn ticket(
    keys: &TicketKeys,
    match_id: MatchId,
    build: Option<&str>,
    unix_s: u64,
    lifetime: Duration,
) -> String {
    let grain = 1 << (lifetime.as_secs() / 4).max(1).ilog2();
    let ticket = Ticket {
        match_id,
        grant: Grant::View { serial: 0 },
        expires_unix_s: (unix_s + lifetime.as_secs()) / grain * grain,
        generation: PassGeneration::default(),
    };
    keys.for_broadcasts().sign_for(&ticket, false, build)
}

/// A request whose ticket has been checked.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub(crate) match_id: MatchId,
    pub(crate) file: File,
    /// For how many more whole seconds its ticket is valid.
    valid_s: u64,
}

impl Request {
    /// Checks the target of a GET, as it was sent and with any query.
    pub fn check(target: &str, keys: &TicketKeys, unix_s: u64) -> Result<Request, Refusal> {
        let rest = target.strip_prefix(PATH).ok_or(Refusal::BadName)?;
        let [id, ticket, name] = *Vec::from_iter(rest.splitn(3, '/')) else {
            return Err(Refusal::BadName);
        };
        let ticket = match keys.for_broadcasts().verify(ticket, unix_s) {
            Ok(ticket) if ticket.match_id.to_string() == id => ticket,
            Err(CloseReason::ExpiredTicket) => return Err(Refusal::ExpiredTicket),
            Err(CloseReason::BadVersion) => return Err(Refusal::OtherBuild),
            _ => return Err(Refusal::BadTicket),
        };
        let file = File::named(name).ok_or(Refusal::BadName)?;
        Ok(Request { match_id: ticket.match_id, file, valid_s: ticket.expires_unix_s - unix_s - 1 })
    }

    /// The answer to this request, which has `waited` so long. No cache keeps it beyond the ticket's expiry.
    pub(crate) fn answer(self, waited: Duration, body: Bytes) -> Answer {
        let valid_s = Duration::from_secs(self.valid_s).saturating_sub(waited).as_secs();
        let cache_control = match self.file {
            _ if valid_s < 2 => "no-store".into(),
            // A browser's own cache would only add to its age.
            File::Head | File::Offer => {
                "public, s-maxage=1, max-age=0, stale-while-revalidate=1".into()
            }
            _ => format!("public, max-age={}, immutable", valid_s.min(KEPT_S)),
        };
        Answer { status: 200, cache_control, body }
    }
}

/// Why a request gets no file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("a broadcast has no file of that name, and takes no query")]
    BadName,
    #[error("the ticket has expired")]
    ExpiredTicket,
    #[error("that is no ticket for this match's broadcast")]
    BadTicket,
    #[error("{}", ironfield_protocol::build::OTHER_BUILD)]
    OtherBuild,
    #[error("neither the head nor the offer names that file at present")]
    NotNamed,
    #[error("those turns are damaged or missing on every disk")]
    TurnsLost,
    #[error("there is no such match, or the archive no longer has it")]
    NoSuchMatch,
    #[error("this node is serving all that it may; viewers must come through a cache")]
    Busy,
    #[error("this node cannot get that file just now; try again")]
    Unavailable,
}

/// An HTTP response.
#[derive(Clone, Debug)]
pub struct Answer {
    pub status: u16,
    pub cache_control: String,
    /// A file, or else the reason in words.
    pub body: Bytes,
}

impl From<Refusal> for Answer {
    fn from(refusal: Refusal) -> Answer {
        let status = match refusal {
            Refusal::BadName => 400,
            Refusal::ExpiredTicket => 401,
            Refusal::BadTicket | Refusal::OtherBuild => 403,
            Refusal::NotNamed => 404,
            Refusal::TurnsLost => 409,
            Refusal::NoSuchMatch => 410,
            Refusal::Busy | Refusal::Unavailable => 503,
        };
        Answer { status, cache_control: "no-store".into(), body: format!("{refusal}\n").into() }
    }
}
