//! One client's cache of TLS sessions, with which it resumes at whichever edge it dials next.
//!
//! rustls's own cache keeps sessions by server name, but after a failure the client dials a
//! different server. So this cache ignores the name. That is safe, because only a holder of the
//! cluster's keys can resume one of its sessions.

use rustls::NamedGroup;
use rustls::client::{ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::pki_types::ServerName;
use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard, PoisonError};

/// How many sessions are kept, which is the number that an edge issues after each handshake.
const KEPT_MAX: usize = 2;

#[derive(Debug, Default)]
pub(crate) struct Sessions(Mutex<VecDeque<Tls13ClientSessionValue>>);

impl Sessions {
    fn kept(&self) -> MutexGuard<'_, VecDeque<Tls13ClientSessionValue>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl ClientSessionStore for Sessions {
    fn insert_tls13_ticket(&self, _: ServerName<'static>, session: Tls13ClientSessionValue) {
        let mut kept = self.kept();
        kept.truncate(KEPT_MAX - 1);
        kept.push_front(session);
    }

    fn take_tls13_ticket(&self, _: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.kept().pop_front()
    }

    fn set_kx_hint(&self, _: ServerName<'static>, _: NamedGroup) {}

    fn kx_hint(&self, _: &ServerName<'_>) -> Option<NamedGroup> {
        None
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
