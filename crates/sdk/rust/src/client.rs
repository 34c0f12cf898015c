//! A session with its own sockets and clock: all that a game needs.

use crate::{
    Config, Dialer, Notice, Request, SavedState, SendError, Session, Sockets, Stats, Transport,
    Trust,
};
use ironfield_protocol::Pass;
use ironfield_protocol::{InputSeq, MatchSpec, Seat, StateHash, Time, TurnNumber};
use mio::{Events, Poll, Token};
use std::io;
use std::time::{Duration, Instant};

/// While requests keep coming, as in a long replay, the network still gets a look this often.
const NETWORK_EVERY: Duration = Duration::from_millis(5);

/// A wrong address or certificate must not pass in silence.
const JOIN_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub struct Options {
    pub transport: Transport,
    pub trust: Trust,
    pub config: Config,
}

/// It works only inside its calls, so call `next_request` every frame, in menus and pauses too.
/// Only `wait` ever blocks.
pub struct Client {
    session: Session,
    sockets: Sockets,
    dialer: Dialer,
    poll: Poll,
    events: Events,
    born: Instant,
    polled: Time,
    /// When to say that it has not got in yet.
    overdue_at: Time,
}

impl Client {
    /// Starts joining. It fails only if the system has no descriptor to spare.
    pub fn connect(pass: Pass, options: Options) -> io::Result<Client> {
        let poll = Poll::new()?;
        let mut client = Client {
            session: Session::new(Time::ZERO, pass, options.config),
            sockets: Sockets::new(Token(0)),
            dialer: Dialer::new(poll.registry(), options.transport, options.trust)?,
            poll,
            events: Events::with_capacity(32),
            born: Instant::now(),
            polled: Time::ZERO,
            overdue_at: Time::ZERO + JOIN_PATIENCE,
        };
        client.turn_over(Duration::ZERO);
        Ok(client)
    }

    /// Call it until it gives `None`, and do each request before asking for the next.
    pub fn next_request(&mut self) -> Option<Request> {
        let now = self.now();
        if now < self.session.next_request_at() || now >= self.polled + NETWORK_EVERY {
            self.turn_over(Duration::ZERO);
        }
        let request = self.session.next_request(self.now());
        if request.is_none() && self.session.has_effects() {
            self.turn_over(Duration::ZERO);
        }
        request
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        if self.session.spec().is_none() && !self.is_over() && self.polled >= self.overdue_at {
            self.overdue_at = Time::NEVER;
            return Some(Notice::Interrupted);
        }
        self.session.next_notice()
    }

    /// Sleeps until there may be a request or a notice, or for `timeout`. For loops with no frames.
    pub fn wait(&mut self, timeout: Duration) {
        let due = self.sockets.deadline(&self.session).min(self.session.next_request_at());
        self.turn_over(timeout.min(due - self.now()));
    }

    /// See [`Session::send`].
    pub fn send(&mut self, payload: &[u8]) -> Result<InputSeq, SendError> {
        self.with_session(|session, now| session.send(now, payload))
    }

    /// The answer to [`Request::Hash`].
    pub fn report(&mut self, turn: TurnNumber, hash: impl Into<StateHash>) {
        self.with_session(|session, now| session.report(now, turn, hash.into()));
    }

    /// The answer to [`Request::Save`].
    pub fn save(
        &mut self,
        turn: TurnNumber,
        hash: impl Into<StateHash>,
        state: impl Into<SavedState>,
    ) {
        self.with_session(|session, now| session.save(now, turn, hash.into(), state));
    }

    /// The answer to [`Request::Restore`]: the loaded world's hash, or `None` if it did not load.
    pub fn restored(&mut self, hash: Option<StateHash>) {
        self.with_session(|session, now| session.restored(now, hash));
    }

    /// See [`Session::want_pause`].
    pub fn want_pause(&mut self, paused: bool) {
        self.with_session(|session, now| session.want_pause(now, paused));
    }

    /// See [`Session::finish`].
    pub fn finish(&mut self) {
        self.with_session(Session::finish);
    }

    /// See [`Session::leave`].
    pub fn leave(&mut self) {
        self.with_session(Session::leave);
    }

    /// See [`Session::renew`].
    pub fn renew(&mut self, pass: Pass) {
        self.with_session(|session, now| session.renew(now, pass));
    }

    /// Whether it has ended or failed.
    pub fn is_over(&self) -> bool {
        self.session.is_over()
    }

    /// See [`Session::final_hash`].
    pub fn final_hash(&self) -> Option<StateHash> {
        self.session.final_hash()
    }

    /// The match's settings, or `None` until the match has been joined.
    pub fn spec(&self) -> Option<&MatchSpec> {
        self.session.spec()
    }

    /// This client's seat, or `None` for a spectator.
    pub fn seat(&self) -> Option<Seat> {
        self.session.seat()
    }

    /// How many turns the game has played, which is also the number of the next turn to play.
    pub fn played_turns(&self) -> TurnNumber {
        self.session.played_turns()
    }

    /// Returns the current measurements of the connection and the queues.
    pub fn stats(&self) -> Stats {
        self.session.stats()
    }

    /// The underlying session, which has a few more details, such as the current edge.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// Calls the session with the time, and sends what that call gave it to send.
    pub fn with_session<T>(&mut self, call: impl FnOnce(&mut Session, Time) -> T) -> T {
        let now = self.now();
        let outcome = call(&mut self.session, now);
        if self.session.has_effects() {
            self.turn_over(Duration::ZERO);
        }
        outcome
    }

    /// Why a connection last failed: the place to look when a client never gets in.
    pub fn last_error(&self) -> Option<&io::Error> {
        self.sockets.last_error()
    }

    fn now(&self) -> Time {
        Time::ZERO + self.born.elapsed()
    }

    /// Events come first: after a long frame, unread turns must not pass for silence.
    fn turn_over(&mut self, timeout: Duration) {
        // A signal is the only thing that can fail a poll, and is as good as a timeout.
        if self.poll.poll(&mut self.events, Some(timeout)).is_ok() {
            self.events.iter().for_each(|event| self.sockets.on_event(event));
        }
        self.polled = self.now();
        self.sockets.drive(self.polled, &mut self.session, &mut self.dialer);
    }
}
