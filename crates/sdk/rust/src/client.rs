//! [`Client`] joins a [`Session`] to real sockets and a clock, which is all that a game needs.

#[cfg(feature = "local")]
#[expect(clippy::disallowed_methods, reason = "it drives the session")]
mod local;

use crate::socket::{Dialer, Sockets};
use crate::{
    Config, JoinWarning, Notice, Request, SavedState, SendError, Session, Signal, SignalError,
    Stats, Transport, Trust, WrongPass,
};
use ironfield_protocol::Pass;
use ironfield_protocol::{InputSeq, MatchSpec, Seat, SeatSet, StateHash, Time, TurnNumber};
use mio::{Events, Poll, Token};
use std::io;
use std::time::{Duration, Instant};

/// How often the network is polled while requests keep coming, as they do when catching up.
const NETWORK_EVERY: Duration = Duration::from_millis(5);

/// Settings for [`Client::connect`]. Every one has a default.
#[derive(Clone, Debug, Default)]
pub struct Options {
    /// How to connect to an edge.
    pub transport: Transport,
    /// Which certificates to trust. For a cluster with its own authority, use its `trust.pem`.
    pub trust: Trust,
    /// Settings that do not concern the network.
    pub config: Config,
}

/// A player's or a spectator's connection to one match. It fails over and resends by itself.
///
/// A client has no thread, and does its work only inside its methods. So call
/// [`next_request`](Self::next_request) on every frame, in menus and pauses too. Only
/// [`wait`](Self::wait) ever blocks.
pub struct Client {
    session: Session,
    network: Network,
    started: Instant,
    polled: Time,
    join_warning: JoinWarning,
}

#[cfg_attr(feature = "local", expect(clippy::large_enum_variant, reason = "most have sockets"))]
enum Network {
    Sockets {
        sockets: Sockets,
        dialer: Dialer,
        poll: Poll,
        events: Events,
    },
    #[cfg(feature = "local")]
    Local(local::Link),
}

impl Client {
    /// Starts joining a match. [`Notice::Connected`] says when that has worked.
    ///
    /// # Errors
    ///
    /// It fails only if the process has run out of file descriptors.
    pub fn connect(pass: Pass, options: Options) -> io::Result<Client> {
        let poll = Poll::new()?;
        let network = Network::Sockets {
            sockets: Sockets::new(Token(0)),
            dialer: Dialer::new(poll.registry(), options.transport, options.trust)?,
            poll,
            events: Events::with_capacity(32),
        };
        Ok(Client::start(Session::new(Time::ZERO, pass, options.config), network, Instant::now()))
    }

    fn start(session: Session, network: Network, started: Instant) -> Client {
        let polled = Time::ZERO + started.elapsed();
        let join_warning = JoinWarning::new(polled);
        let mut client = Client { session, network, started, polled, join_warning };
        client.poll_network(Duration::ZERO);
        client
    }

    /// Does the pending network I/O, and returns the next thing that the game must do.
    ///
    /// Once a frame, call this until it returns `None`, and carry out each request before asking
    /// for the next. A game that is catching up may stop early in order to draw.
    pub fn next_request(&mut self) -> Option<Request> {
        let now = self.now();
        if now < self.session.next_request_at() || now >= self.polled + NETWORK_EVERY {
            self.poll_network(Duration::ZERO);
        }
        let request = self.session.next_request(self.now());
        if request.is_none() && self.session.has_effects() {
            self.poll_network(Duration::ZERO);
        }
        request
    }

    /// Returns the next thing that a predicting game must do to its shown world. See [`Guess`](crate::Guess).
    ///
    /// Once a frame, after the requests and that frame's inputs, call this until it returns `None`.
    /// The first call turns prediction on.
    pub fn next_guess(&mut self) -> Option<crate::Guess> {
        self.session.next_guess(self.now())
    }

    /// How well prediction is doing.
    pub fn prediction_stats(&self) -> crate::PredictionStats {
        self.session.prediction_stats()
    }

    /// Returns the oldest unread notice. If thousands go unread, the oldest are dropped.
    pub fn next_notice(&mut self) -> Option<Notice> {
        self.join_warning.next_notice(self.polled, &mut self.session)
    }

    /// Blocks until there may be a request or a notice, or for `timeout` at most. It is for
    /// programs that have no frame loop.
    pub fn wait(&mut self, timeout: Duration) {
        let due = self.sockets().map_or(self.session.deadline(), |it| it.deadline(&self.session));
        self.poll_network(timeout.min(due.min(self.session.next_request_at()) - self.now()));
    }

    /// Queues an input, and returns the sequence number by which notices will name it. Whatever
    /// fails, the input appears in at most one turn, and after all of this client's earlier inputs.
    pub fn send(&mut self, payload: &[u8]) -> Result<InputSeq, SendError> {
        self.call(|session, now| session.send(now, payload))
    }

    /// Sends up to 256 bytes to the players who now hold the seats `to`, even in a pause or before the
    /// start. A signal is in no turn and may be lost, so it must not change the game's world.
    pub fn signal(&mut self, to: SeatSet, payload: &[u8]) -> Result<(), SignalError> {
        self.call(|session, now| session.signal(now, to, payload))
    }

    /// Returns the oldest unread signal. If a thousand go unread, the oldest are dropped.
    pub fn next_signal(&mut self) -> Option<Signal> {
        self.session.next_signal()
    }

    /// Answers [`Request::Hash`] with the world's hash after `turn`.
    pub fn report(&mut self, turn: TurnNumber, hash: impl Into<StateHash>) {
        self.call(|session, now| session.report(now, turn, hash.into()));
    }

    /// Adds named hashes for the parts of the world that has this `hash`, beside a `report` or a `save`. This is
    /// optional. They are sent only after a divergence, and the HTTP API then names the first that differs.
    ///
    /// # Errors
    ///
    /// There may be 200 parts, with different names of 1 to 64 bytes.
    pub fn report_parts(
        &mut self,
        turn: TurnNumber,
        hash: impl Into<StateHash>,
        parts: &[(impl AsRef<str>, StateHash)],
    ) -> Result<(), crate::PartsError> {
        self.session.report_parts(turn, hash.into(), parts)
    }

    /// Answers [`Request::Save`] with the world's hash and bytes.
    pub fn save(
        &mut self,
        turn: TurnNumber,
        hash: impl Into<StateHash>,
        state: impl Into<SavedState>,
    ) {
        self.call(|session, now| session.save(now, turn, hash.into(), state));
    }

    /// Answers [`Request::Restore`] with the loaded world's hash, or `None` if it did not load.
    pub fn restored(&mut self, hash: Option<StateHash>) {
        self.call(|session, now| session.restored(now, hash));
    }

    /// Votes to pause the match, or to resume it. The other players must agree.
    pub fn want_pause(&mut self, paused: bool) {
        self.call(|session, now| session.want_pause(now, paused));
    }

    /// Says that the game is over. The match ends when the other players say so too.
    pub fn finish(&mut self) {
        self.call(Session::finish);
    }

    /// Says that the whole game is decided, and how. The match's result shows `outcome`, which may
    /// be 1,024 bytes long, and whether the other players gave the same bytes. Only the first one
    /// counts.
    ///
    /// Once enough players have called this, the match ends after its `finish_timeout_s`. If it goes
    /// on, a loser is holding it open, and `leave` ends that.
    pub fn finish_with(&mut self, outcome: &[u8]) -> Result<(), SendError> {
        self.call(|session, now| session.finish_with(now, outcome))
    }

    /// Gives up the seat for good, or stops watching. [`Notice::Ended`] says when that is done, or
    /// [`Notice::LeaveRefused`] that the player's rivals have come back meanwhile.
    pub fn leave(&mut self) {
        self.call(Session::leave);
    }

    /// Switches to a new pass for the same seat or spectator. A client that has failed tries again,
    /// and takes its seat back if another game had taken it. A pass of a later assignment takes back
    /// the inputs that are in no turn, and any outcome, `finish`, `leave` or vote to pause.
    pub fn renew(&mut self, pass: Pass) -> Result<(), WrongPass> {
        self.call(|session, now| session.renew(now, pass))
    }

    /// Imitates a worse network from now on, for trying a game out. See [`Session::imitate`].
    pub fn imitate(&mut self, conditions: crate::Conditions) {
        self.call(|session, now| session.imitate(now, conditions));
    }

    /// Whether the client has ended or failed.
    pub fn is_over(&self) -> bool {
        self.session.is_over()
    }

    /// The game's hash after the turn that held `Ending`, or `None` until that turn has been
    /// played.
    ///
    /// This is the hash that the server records in `final_hashes`. A few more turns follow that
    /// one, so in a game with a clock the world's hash after the very last turn is different.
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

    /// The ping and lag of a seat, this client's own included. A spectator is told of none.
    pub fn seat_stats(&self, seat: Seat) -> crate::SeatStats {
        self.session.seat_stats(seat)
    }

    /// The underlying session, which has a few more details, such as the current edge.
    pub fn session(&self) -> &Session {
        &self.session
    }

    /// Calls the session with the current time, and sends whatever that queues. It is for bindings to other languages.
    pub fn with_session<T>(&mut self, call: impl FnOnce(&mut Session, Time) -> T) -> T {
        self.call(call)
    }

    /// Calls the session with the current time, and then sends whatever that call queued.
    fn call<T>(&mut self, call: impl FnOnce(&mut Session, Time) -> T) -> T {
        let now = self.now();
        let outcome = call(&mut self.session, now);
        if self.session.has_effects() {
            self.poll_network(Duration::ZERO);
        }
        outcome
    }

    /// Why a connection last failed. Look here when a client never manages to join.
    pub fn last_error(&self) -> Option<&io::Error> {
        self.sockets()?.last_error()
    }

    fn sockets(&self) -> Option<&Sockets> {
        match &self.network {
            Network::Sockets { sockets, .. } => Some(sockets),
            #[cfg(feature = "local")]
            Network::Local(_) => None,
        }
    }

    fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    /// Reads from the sockets, runs the session's timers, and writes. Reading comes first, so that
    /// after a long frame the unread turns are not mistaken for a silent edge.
    fn poll_network(&mut self, timeout: Duration) {
        let now = || Time::ZERO + self.started.elapsed();
        match &mut self.network {
            Network::Sockets { sockets, dialer, poll, events } => {
                // Only a signal can make a poll fail, and that can be treated as a timeout.
                if poll.poll(events, Some(timeout)).is_ok() {
                    events.iter().for_each(|event| sockets.on_event(event));
                }
                self.polled = now();
                sockets.drive(self.polled, &mut self.session, dialer);
            }
            #[cfg(feature = "local")]
            Network::Local(link) => {
                link.wait(now(), timeout);
                self.polled = now();
                link.drive(self.polled, &mut self.session);
            }
        }
    }
}
