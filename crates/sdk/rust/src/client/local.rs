//! A client whose match is in its own process.

use super::{Client, Network};
use crate::{Config, ConnId, Effect, LocalError, LocalMatch, Session};
use ironfield_protocol::replay::Replay;
use ironfield_protocol::{MatchSpec, Seat, Time};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant, UNIX_EPOCH};

impl Client {
    /// Starts a match that needs no server, for a tutorial or offline play, and takes its first seat.
    ///
    /// The game's loop is the same as on a server, and so are the match's rules. It starts as soon as its clients have
    /// loaded, with its other seats empty. It runs only while a client is polled.
    pub fn local(spec: MatchSpec, config: Config) -> Result<Client, LocalError> {
        let unix_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let shared = Arc::new(Mutex::new(LocalMatch::new(spec, unix_s)?));
        // The match keeps no snapshot that a game could reload.
        Link::join(shared, Config { resync: false, ..config }, Seat(0), Instant::now())
    }

    /// Returns a client for another seat of this local match, for a bot or for a second player at this screen.
    pub fn join_local(&self, seat: Seat) -> Result<Client, LocalError> {
        let Link { shared, config, .. } = self.link()?;
        Link::join(shared.clone(), *config, seat, self.started)
    }

    /// Returns the replay of this local match so far. Once the match has ended, that has its result too.
    pub fn local_replay(&self) -> Result<Replay, LocalError> {
        Ok(self.link()?.lock().replay())
    }

    fn link(&self) -> Result<&Link, LocalError> {
        let Network::Local(link) = &self.network else { return Err(LocalError::NotLocal) };
        Ok(link)
    }
}

/// What a local client has in place of sockets.
pub(super) struct Link {
    shared: Arc<Mutex<LocalMatch>>,
    config: Config,
    seat: Seat,
    /// Each connection, as the session and as the match name it.
    conns: Vec<(ConnId, ConnId)>,
}

impl Link {
    fn lock(&self) -> MutexGuard<'_, LocalMatch> {
        self.shared.lock().expect("no client of the match has panicked")
    }

    fn join(
        shared: Arc<Mutex<LocalMatch>>,
        config: Config,
        seat: Seat,
        started: Instant,
    ) -> Result<Client, LocalError> {
        let pass = shared.lock().expect("no client of the match has panicked").pass(seat)?;
        let session = Session::new(Time::ZERO + started.elapsed(), pass, config);
        let link = Link { shared, config, seat, conns: Vec::new() };
        Ok(Client::start(session, Network::Local(link), started))
    }

    pub fn wait(&self, now: Time, timeout: Duration) {
        let due = self.conns.iter().map(|it| self.lock().deadline(it.1)).min();
        std::thread::sleep(timeout.min(due.unwrap_or(Time::NEVER) - now));
    }

    pub fn drive(&mut self, now: Time, session: &mut Session) {
        let mut local = self.shared.lock().expect("no client of the match has panicked");
        local.tick(now);
        loop {
            for &(conn, end) in &self.conns {
                let bytes = local.read(end);
                if !bytes.is_empty() {
                    session.received(now, conn, &bytes);
                }
            }
            session.tick(now);
            if !session.has_effects() {
                return;
            }
            while let Some(effect) = session.next_effect() {
                match effect {
                    Effect::Dial { conn, .. } => {
                        self.conns.push((conn, local.open()));
                        session.connected(now, conn);
                    }
                    Effect::Send { conn, bytes } => {
                        let ends = self.conns.iter().filter(|it| it.0 == conn);
                        ends.for_each(|it| local.write(it.1, &bytes));
                    }
                    Effect::Close { conn } => {
                        self.conns
                            .extract_if(.., |it| it.0 == conn)
                            .for_each(|it| local.close(it.1));
                    }
                }
            }
        }
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        if let Ok(mut local) = self.shared.lock() {
            self.conns.iter().for_each(|it| local.close(it.1));
            local.close_seat(self.seat);
        }
    }
}
