//! The build of the game that a match needs, and how a client shows that it is of that build.
//!
//! The ticket of such a match ends with `~BUILD~`, which its signature covers. A client appends its own build.
//! So an edge needs only the ticket to refuse a game of another build, or one that names none.

/// The longest name of a build.
pub const BUILD_BYTES_MAX: usize = 64;

/// The detail of a `BadVersion` for a game that is not of the match's build.
pub const OTHER_BUILD: &str = "other build: the match needs another build of the game; update the \
    game, or give its SDK the option `build`";

/// What stands on both sides of the build in a ticket.
pub(crate) const MARK: char = '~';

/// Whether `name` can name a build. It must be safe in a URL, since a broadcast's ticket is in one.
pub fn is_valid(name: &str) -> bool {
    let is_allowed = |it: u8| it.is_ascii_alphanumeric() || b"._-+".contains(&it);
    (1..=BUILD_BYTES_MAX).contains(&name.len()) && name.bytes().all(is_allowed)
}

/// The build that a ticket's match needs, if it names one.
pub fn needed_by(ticket: &str) -> Option<&str> {
    ticket.split(MARK).nth(1)
}

/// Whether a game or a referee of the build `own` may play a match that needs the build `needed`.
pub fn fits(own: Option<&str>, needed: Option<&str>) -> bool {
    needed.is_none() || needed == own
}

/// The ticket as a game of the build `own` shows it.
pub fn shown_by(own: Option<&str>, mut ticket: String) -> String {
    if ticket.ends_with(MARK) {
        ticket.push_str(own.unwrap_or_default());
    }
    ticket
}
