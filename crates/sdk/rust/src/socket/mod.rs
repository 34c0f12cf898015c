//! Connects a session to real sockets under a `mio` poll. No call here blocks.

mod dialer;
mod fallback;
mod http;
mod network;
mod resolver;
mod stream;
mod tls;
mod udp;
mod udp_record;
mod websocket;

pub use dialer::{Dialer, Transport};

use crate::{ConnId, Effect, Session};
use dialer::{DialContext, Target};
use ironfield_protocol::{EdgeAddress, Time, TurnNumber};
use mio::Token;
use mio::event::Event;
use std::io::{self, ErrorKind};
use std::time::Duration;
use stream::Stream;

/// The most unsent bytes that a socket may hold, which is three times a full window of inputs and
/// chunks. An edge that is this far behind has stopped reading.
const UNSENT_BYTES_MAX: usize = 1 << 20;

/// One `drive` stops reading a socket after this many bytes, so that a long catch-up holds up no frame.
const READ_AT_ONCE_MAX: usize = 512 << 10;

/// How often to look whether a name has been resolved.
const RESOLVER_POLL: Duration = Duration::from_millis(5);

struct Socket {
    conn: ConnId,
    token: Token,
    target: Box<Target>,
    /// The stream, or `None` until the edge's name has been resolved.
    stream: Option<Box<dyn Stream>>,
    dialed: Time,
    connected: bool,
    /// When it connected, if that was over UDP and it has brought no byte since.
    mute_since: Option<Time>,
    /// How many turns the session had when this was dialled, and whether it has since been counted as stalled.
    turns_before: TurnNumber,
    has_stalled: bool,
    /// Whether it was dialled while UDP was shunned.
    is_tls_only: bool,
    /// Whether there has been an event since the socket last had nothing to read.
    awake: bool,
    /// When the stream next needs attention. Until then it is left alone, so that an idle standby
    /// costs a turn nothing.
    due: Time,
    unsent: Vec<u8>,
}

/// One session's sockets: a connection and its standby as a rule, and a few more during a failover.
pub struct Sockets {
    context: DialContext,
    first_token: usize,
    open: Vec<Socket>,
    /// What a viewer has in place of those.
    fetcher: Option<Box<http::Fetcher>>,
    last_driven: Time,
    last_error: Option<io::Error>,
}

impl Sockets {
    /// How many of a poll's tokens one session takes. With a token for each socket, a turn on one
    /// costs no system call on the others.
    pub const TOKENS: usize = 4;

    /// The sockets are registered with the [`TOKENS`](Self::TOKENS) tokens from `first_token` on.
    pub fn new(first_token: Token) -> Sockets {
        Sockets {
            context: DialContext::default(),
            first_token: first_token.0,
            open: Vec::new(),
            fetcher: None,
            last_driven: Time::ZERO,
            last_error: None,
        }
    }

    /// Notes an event that has one of its tokens. `drive` acts on it.
    pub fn on_event(&mut self, event: &Event) {
        if let Some(fetcher) = &mut self.fetcher {
            fetcher.wake(event.is_read_closed() || event.is_error());
        }
        for socket in self.open.iter_mut().filter(|socket| socket.token == event.token()) {
            socket.wake(event.is_read_closed() || event.is_error());
        }
    }

    /// Reads, ticks the session and carries out its effects. Call it after an event, at `deadline`,
    /// and after any call to the session. With nothing to do, it makes no system call.
    pub fn drive(&mut self, now: Time, session: &mut Session, dialer: &mut Dialer) {
        self.last_driven = now;
        if session.is_viewer() {
            let new = || http::Fetcher::new(Token(self.first_token), dialer).into();
            let error = self.fetcher.get_or_insert_with(new).drive(now, session, dialer);
            return self.last_error = error.or(self.last_error.take());
        }
        // A busy owner may not have handled this socket's event yet, so read before concluding that
        // a turn is late. A needless hedge or failover would make the owner busier still.
        if session.is_about_to_raise_an_alarm(now) {
            self.open.iter_mut().for_each(|socket| socket.wake(false));
        }
        self.each(now, session, dialer, |socket, session, dialer, context| {
            if !socket.awake && now < socket.due {
                return Ok(());
            }
            socket.due = now;
            socket.connect(now, context, session, dialer)?;
            socket.read(now, context, session, &mut dialer.buffer)
        });
        let current = self.open.iter_mut().find(|socket| session.is_current(socket.conn));
        let stream = current.as_ref().and_then(|socket| socket.stream.as_ref());
        session.set_congested(stream.is_some_and(|stream| stream.is_congested()));
        session.set_unheard_from(stream.map_or(Time::NEVER, |stream| stream.unheard_from()));
        if let Some(socket) = current {
            socket.note_stall(now, session, &mut self.context);
        }
        session.tick(now);
        // A socket that fails makes the session dial another, so go round until none does.
        loop {
            if let Some((conn, why)) = session.take_setback()
                && let Some(socket) = self.open.iter().find(|socket| socket.conn == conn)
            {
                self.last_error = Some(socket.explain(&why));
            }
            while let Some(effect) = session.next_effect() {
                self.apply(now, effect, session, dialer);
            }
            if self.each(now, session, dialer, |socket, _, dialer, _| socket.finish(now, dialer)) {
                break;
            }
        }
    }

    /// When to call `drive` if nothing else happens.
    pub fn deadline(&self, session: &Session) -> Time {
        let has_unread = |socket: &Socket| socket.awake && socket.stream.is_some();
        let deadlines = self.open.iter().map(|socket| {
            if has_unread(socket) && session.wants_bytes() { self.last_driven } else { socket.due }
        });
        deadlines.chain(self.fetcher.as_ref().map(|it| it.due)).fold(session.deadline(), Time::min)
    }

    /// Why a connection last failed.
    pub fn last_error(&self) -> Option<&io::Error> {
        self.last_error.as_ref()
    }

    /// Closes every socket without telling the session, which should then be dropped.
    #[cfg(feature = "test-hooks")]
    pub fn close(&mut self) {
        self.open.clear();
        self.fetcher = None;
    }

    /// Starts to load what the next turn will use. The depth counts from the list of sockets.
    #[cfg(feature = "test-hooks")]
    pub fn prefetch(&self, session: &Session, depth: ironfield_prefetch::Depth) {
        use ironfield_prefetch::{Depth, large_value, value};
        let current = self.open.iter().filter(|socket| session.is_current(socket.conn));
        let stream = current.filter_map(|socket| socket.stream.as_deref());
        match depth {
            Depth::Entry => value(&self.open[..]),
            Depth::Child => stream.for_each(large_value),
            Depth::Grandchild => stream.for_each(Stream::prefetch),
        }
    }

    /// Closes each socket for which `work` fails. Returns whether none did.
    fn each(
        &mut self,
        now: Time,
        session: &mut Session,
        dialer: &mut Dialer,
        mut work: impl FnMut(&mut Socket, &mut Session, &mut Dialer, &mut DialContext) -> io::Result<()>,
    ) -> bool {
        let mut failed = Vec::new();
        self.open.retain_mut(|socket| {
            let Err(error) = work(socket, session, dialer, &mut self.context) else { return true };
            self.last_error =
                Some(io::Error::new(error.kind(), format!("{}: {error}", socket.target)));
            socket.give_up(now, true, &mut self.context, dialer);
            failed.push(socket.conn);
            false
        });
        failed.iter().for_each(|&conn| session.closed(now, conn));
        failed.is_empty()
    }

    fn apply(&mut self, now: Time, effect: Effect, session: &mut Session, dialer: &mut Dialer) {
        match effect {
            Effect::Dial { conn, edge } => {
                if let Err(error) = self.dial(now, conn, &edge, session, dialer) {
                    self.last_error = Some(error);
                    session.closed(now, conn);
                }
            }
            Effect::Send { conn, bytes } => {
                if let Some(socket) = self.open.iter_mut().find(|open| open.conn == conn) {
                    socket.queue(now, bytes);
                }
            }
            Effect::Close { conn } => {
                self.open
                    .extract_if(.., |socket| socket.conn == conn)
                    .for_each(|socket| socket.give_up(now, false, &mut self.context, dialer));
            }
        }
    }

    fn dial(
        &mut self,
        now: Time,
        conn: ConnId,
        edge: &EdgeAddress,
        session: &mut Session,
        dialer: &mut Dialer,
    ) -> io::Result<()> {
        let mut target = Box::new(dialer.target(edge)?);
        self.context.forget_another_network(now);
        if session.is_congested() {
            self.context.udp.congested();
        }
        // A standby is in no hurry, so it is not worth a TLS handshake at a busy edge.
        if session.is_standby(conn) && self.context.udp.is_working(now) {
            target.drop_fallback();
        }
        // Sockets may share a token, which only wakes them needlessly.
        let mut tokens = (self.first_token..).take(Sockets::TOKENS).map(Token);
        let unused = tokens.find(|&token| self.open.iter().all(|socket| socket.token != token));
        let token = unused.unwrap_or(Token(self.first_token));
        let stream = dialer.open(now, &mut target, token, &mut self.context);
        let stream = stream.inspect_err(|_| dialer.unanswered(&target))?;
        self.open.reserve_exact(1);
        self.open.push(Socket {
            conn,
            token,
            target,
            stream,
            dialed: now,
            connected: false,
            mute_since: None,
            turns_before: session.received_turns(),
            has_stalled: false,
            is_tls_only: self.context.udp.is_shunned(now),
            awake: false,
            due: now,
            unsent: Vec::new(),
        });
        Ok(())
    }
}

impl Socket {
    fn wake(&mut self, ending: bool) {
        self.awake = true;
        if let Some(stream) = &mut self.stream {
            stream.wake(ending);
        }
    }

    fn connect(
        &mut self,
        now: Time,
        context: &mut DialContext,
        session: &mut Session,
        dialer: &mut Dialer,
    ) -> io::Result<()> {
        let Some(stream) = &mut self.stream else {
            self.stream = dialer.open(now, &mut self.target, self.token, context)?;
            return Ok(());
        };
        stream.advance(now, &mut dialer.packet)?;
        if let Some(winner) = stream.take_winner() {
            (*stream, self.awake) = (winner, true);
        }
        if !self.connected && self.awake {
            if stream.is_answered() {
                session.answered(now, self.conn);
            }
            self.connected = stream.is_connected()?;
            self.awake = self.connected;
            if self.connected {
                if stream.is_udp() {
                    self.mute_since = Some(now);
                    context.udp.opened(now);
                }
                session.connected(now, self.conn);
            }
        }
        Ok(())
    }

    fn read(
        &mut self,
        now: Time,
        context: &mut DialContext,
        session: &mut Session,
        buffer: &mut [u8],
    ) -> io::Result<()> {
        let Some(stream) = &mut self.stream else { return Ok(()) };
        let was_answered = stream.is_answered();
        let mut taken = 0;
        while self.awake && self.connected && session.wants_bytes() && taken < READ_AT_ONCE_MAX {
            match stream.read(buffer) {
                Ok(0) => return Err(io::Error::new(ErrorKind::UnexpectedEof, "the edge hung up")),
                Ok(len) => {
                    taken += len;
                    if stream.is_udp() {
                        self.mute_since = None;
                        context.udp.heard(now);
                        session.heard_over_udp();
                    }
                    session.received(now, self.conn, &buffer[..len]);
                }
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.awake = false,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        if !was_answered && stream.is_answered() {
            session.answered(now, self.conn);
        }
        Ok(())
    }

    fn queue(&mut self, now: Time, bytes: Vec<u8>) {
        self.due = now;
        if self.unsent.is_empty() { self.unsent = bytes } else { self.unsent.extend(bytes) }
    }

    /// Ends a drive: if the socket had any part in it, writes, and notes when it is next due.
    fn finish(&mut self, now: Time, dialer: &mut Dialer) -> io::Result<()> {
        if now >= self.due {
            self.write(now, &mut dialer.packet)?;
            self.due = self.stream.as_ref().map_or(now + RESOLVER_POLL, |it| it.deadline());
        }
        Ok(())
    }

    fn write(&mut self, now: Time, packet: &mut Vec<u8>) -> io::Result<()> {
        if self.unsent.len() > UNSENT_BYTES_MAX {
            return Err(io::Error::other("the edge is not reading"));
        }
        let Some(stream) = self.stream.as_mut().filter(|_| self.connected) else { return Ok(()) };
        let mut rest = &self.unsent[..];
        let outcome = loop {
            if rest.is_empty() {
                break stream.flush();
            }
            match stream.write(rest) {
                Ok(0) => break stream.flush(),
                Ok(len) => rest = &rest[len..],
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => break Err(error),
            }
        };
        self.unsent = rest.to_vec();
        match outcome {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => stream.advance(now, packet),
        }
    }

    /// Counts it against UDP if the session's connection is not heard, or has gone silent without ever
    /// bringing a turn.
    fn note_stall(&mut self, now: Time, session: &Session, context: &mut DialContext) {
        let is_unheard = session.is_unheard(now);
        let is_barren = session.received_turns() == self.turns_before && session.is_starved(now);
        if (is_unheard || is_barren)
            && self.stream.as_ref().is_some_and(|stream| stream.is_udp())
            && !std::mem::replace(&mut self.has_stalled, true)
        {
            context.udp.stalled(now, is_unheard);
            context.stalled_path = self.target.address.map(|to| (network::source_for(to), to));
        }
    }

    /// Adds what the socket knows to the session's reason for giving it up.
    fn explain(&self, why: &str) -> io::Error {
        let target = &self.target;
        io::Error::other(match self.stream.as_ref().map(|stream| stream.tls_error()) {
            None => format!("{target}: its name has not been resolved"),
            Some(Some(error)) => format!("{target}: {why} over UDP, and TLS failed: {error}"),
            Some(None) => format!("{target}: {why}"),
        })
    }

    fn give_up(&self, now: Time, has_failed: bool, context: &mut DialContext, dialer: &mut Dialer) {
        if let Some(since) = self.mute_since {
            context.udp.ended_mute(now - since, has_failed);
        }
        if !self.connected {
            dialer.unanswered(&self.target);
            if self.stream.as_ref().is_some_and(|it| !it.is_answered()) {
                context.udp.went_unanswered(self.dialed);
            }
            if self.is_tls_only {
                context.udp.stop_shunning();
            }
        }
    }
}
