//! Decides when to dial one host again, and how long to wait for it. The first retry comes soon,
//! since a failover may be waiting for the connection. Retries slow down to four a second within a
//! cell, and much further between cells, because any number of other cells' edges may be dialing.

use super::connection::{HANDSHAKE_TIMEOUT, ROUND_TRIP_MAX};
use super::interface::ConnectionId;
use crate::Lookup;
use ironfield_protocol::{Identity, Time};
use mio::net::TcpStream;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_millis(250);
/// The longest pause for a host of another cell. It is short enough to keep the path in use.
const FOREIGN_PAUSE_MAX: Duration = Duration::from_secs(4);
const LOOKUP_POLL: Duration = Duration::from_millis(5);
/// How long a lookup is waited for when an earlier answer is at hand.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(50);

const FIRST_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// The time between an outage's first two warnings. Each later interval is six times the last, up
/// to 36 minutes.
const SECOND_WARNING_AFTER: Duration = Duration::from_secs(10);

/// What has happened since the connection was last up.
#[derive(Default)]
struct Outage {
    failures: u32,
    warnings: u32,
    warning_due: Time,
}

/// One address at which the host may be.
struct Route {
    address: String,
    /// The lookup that is under way, and when it began.
    lookup: Option<(Lookup, Time)>,
    /// What the last successful lookup of `address` found.
    known: Vec<SocketAddr>,
    attempts: usize,
}

#[derive(Default)]
pub(super) struct Dialer {
    /// The first is in use. They take turns while attempts fail.
    routes: Vec<Route>,
    /// Who must answer there.
    pub meant: Identity,
    /// Whether the host is in another cell.
    pub is_foreign: bool,
    /// The connection that is being made, or that is up.
    pub connection: Option<ConnectionId>,
    /// The round trip of the last connection that was up.
    pub round_trip: Duration,
    due: Time,
    /// When an attempt or a connection last failed, if any has.
    failed_at: Option<Time>,
    outage: Outage,
}

impl Dialer {
    /// Takes the latest news of the host, and dials at once if it is not connected. The news may
    /// be that one end has just taken over its id, so that the other will now accept it.
    pub fn aim(&mut self, addresses: impl IntoIterator<Item = String>, meant: Identity) {
        let addresses = Vec::from_iter(addresses);
        self.routes.retain(|route| addresses.contains(&route.address));
        for address in addresses {
            if self.routes.iter().all(|route| route.address != address) {
                let known = Lookup::recall(&address);
                self.routes.push(Route { address, lookup: None, known, attempts: 0 });
            }
        }
        (self.meant, self.due) = (meant, Time::ZERO);
    }

    pub fn deadline(&self) -> Time {
        if self.connection.is_some() { Time::NEVER } else { self.due }
    }

    /// Starts a connection if one is due and the address is known.
    pub fn poll(&mut self, now: Time) -> Option<io::Result<TcpStream>> {
        if now < self.deadline() {
            return None;
        }
        // The name is resolved afresh each time, because a replaced host keeps its name but not its
        // address. If that fails or is slow, the last answer is used, so that no link depends on a
        // name server. Should another process have that address now, the hellos show it.
        let route = &mut self.routes[0];
        let (lookup, began) =
            route.lookup.get_or_insert_with(|| (Lookup::start(&route.address), now));
        match lookup.poll() {
            Some(found) => {
                route.lookup = None;
                match found {
                    Ok(all) => route.known = all,
                    Err(error) if route.known.is_empty() => return Some(Err(error)),
                    Err(_) => {}
                }
            }
            None if route.known.is_empty() || now - *began < LOOKUP_PATIENCE => {
                self.due = now + LOOKUP_POLL;
                return None;
            }
            None => {}
        }
        let attempt = route.attempts;
        Some(TcpStream::connect(route.known[attempt % route.known.len()]))
    }

    /// How long each step of the handshake that is starting may take.
    ///
    /// A network may hold the first packet to a new peer for seconds, so the first attempt at
    /// another cell's host waits that out. Retries keep the path in use, and are given up sooner,
    /// because TCP backs off within an attempt and would be slow to find a host that has returned.
    pub fn handshake_timeout(&self) -> Duration {
        let is_first = self.is_foreign && self.failed_at.is_none();
        let usual = if is_first { FIRST_HANDSHAKE_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        // No round trip is known before the first connection, so now and then a long one is allowed for.
        let is_trial = self.round_trip.is_zero() && self.outage.failures % 4 == 3;
        usual + if is_trial { HANDSHAKE_TIMEOUT } else { self.round_trip.min(ROUND_TRIP_MAX) }
    }

    /// Makes the next attempt no later than it would be within a cell.
    pub fn hurry(&mut self) {
        self.due = self.due.min(self.failed_at.unwrap_or_default() + PAUSE_MAX);
    }

    pub fn succeeded(&mut self) {
        self.outage = Outage::default();
    }

    pub fn failed(&mut self, now: Time, error: &io::Error) {
        let Outage { failures, warnings, warning_due } = &mut self.outage;
        let route = &mut self.routes[0];
        if now >= *warning_due {
            tracing::warn!(address = route.address, %error, "cannot connect to this host; still trying");
            *warning_due = now + SECOND_WARNING_AFTER * 6u32.pow((*warnings).min(3));
            *warnings += 1;
        }
        // The loss of a connection that was up says nothing against its address.
        if *failures > 0 {
            route.attempts += 1;
            self.routes.rotate_left(1);
        }
        let pause_max = if self.is_foreign { FOREIGN_PAUSE_MAX } else { PAUSE_MAX };
        self.due = now + (PAUSE_MIN * (1 << (*failures).min(8))).min(pause_max);
        *failures = failures.wrapping_add(1);
        (self.connection, self.failed_at) = (None, Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn aimed() -> Dialer {
        let mut dialer = Dialer::default();
        dialer.aim(["host:1".into()], Identity::default());
        dialer
    }

    #[test]
    fn a_host_whose_name_no_longer_resolves_is_dialed_at_its_last_address() {
        let host = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let dial = |dialer: &mut Dialer| loop {
            if let Some(tcp) = dialer.poll(crate::clock::now()) {
                return tcp;
            }
            std::thread::sleep(LOOKUP_POLL);
        };
        let mut dialer = Dialer::default();
        dialer.aim([host.local_addr().unwrap().to_string()], Identity::default());
        assert!(dial(&mut dialer).is_ok());
        // Without a port, this fails at once on any machine.
        dialer.routes[0].address = "unresolvable".into();
        assert!(dial(&mut dialer).is_ok());
        dialer.aim(["moved".into()], Identity::default());
        assert!(dial(&mut dialer).is_err());
    }

    #[test]
    fn a_first_connection_is_now_and_then_given_time_for_any_round_trip_that_a_link_can_bear() {
        let mut dialer = aimed();
        let mut attempt = || {
            dialer.failed(Time::ZERO, &io::ErrorKind::TimedOut.into());
            dialer.handshake_timeout() > super::super::SILENCE_MAX
        };
        assert_eq!([(); 4].map(|()| attempt()), [false, false, true, false]);
    }

    #[test]
    fn an_outage_is_logged_once_and_then_rarely_whatever_its_errors() {
        let mut dialer = aimed();
        let errors = [io::ErrorKind::TimedOut, io::ErrorKind::HostUnreachable];
        let mut warned_at = Vec::new();
        for second in 0..3000 {
            let before = dialer.outage.warnings;
            let now = Time::ZERO + Duration::from_secs(second);
            dialer.failed(now, &errors[second as usize % 2].into());
            warned_at.extend((dialer.outage.warnings > before).then_some(second));
        }
        assert_eq!(warned_at, [0, 10, 70, 430, 2590]);

        dialer.succeeded();
        dialer.failed(Time::ZERO + Duration::from_secs(3000), &errors[0].into());
        assert_eq!(dialer.outage.warnings, 1);
    }
}
