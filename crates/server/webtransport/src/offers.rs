//! What edge threads and QUIC threads share: the offers that no browser has taken up yet, and what the two
//! ends of a session pass each other.

use crate::certificate::Certificate;
use ironfield_protocol::Time;
use ironfield_server_net::clock;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};
use tokio::sync::mpsc;

/// How many writes may wait for one session's task.
const WRITES_QUEUED_MAX: usize = 8;

/// The secret in an offer's URL. Whoever has it speaks for that WebSocket.
pub type Token = [u8; 16];

/// Bytes that an edge has written to a WebSocket.
pub struct Write {
    pub at: Time,
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// How many packets the WebSocket has had to send again. It wraps around.
    pub retransmissions: u16,
}

/// A copy that has come from a browser.
pub struct Arrival {
    /// The edge's id for the WebSocket. Another may have that id by now.
    pub owner: usize,
    pub(crate) token: Token,
    pub(crate) offset: u64,
    pub(crate) data: Vec<u8>,
}

/// A QUIC thread's end of a session.
pub struct Offer {
    pub token: Token,
    pub owner: usize,
    pub writes: mpsc::Receiver<Write>,
    pub arrivals: crossbeam_channel::Sender<Arrival>,
    /// The QUIC thread that serves it, once the session is open.
    pub thread: Arc<OnceLock<usize>>,
}

/// An edge thread's end of a session. Dropping it withdraws the offer, or closes the session.
pub struct Offered {
    pub token: Token,
    pub writes: mpsc::Sender<Write>,
    pub thread: Arc<OnceLock<usize>>,
    offers: Arc<Offers>,
}

impl Drop for Offered {
    fn drop(&mut self) {
        self.offers.take(self.token);
    }
}

pub struct Offers {
    /// The `host:port` that browsers dial.
    address: String,
    certificate: Mutex<Arc<Certificate>>,
    open: Mutex<HashMap<Token, Offer>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Offers {
    pub fn new(address: String) -> io::Result<Arc<Offers>> {
        let certificate = Arc::new(Certificate::new(clock::unix()).map_err(io::Error::other)?);
        Ok(Arc::new(Offers { address, certificate: certificate.into(), open: Mutex::default() }))
    }

    /// Makes an offer, and returns it with the text that tells the browser.
    pub fn make(
        self: &Arc<Self>,
        owner: usize,
        arrivals: crossbeam_channel::Sender<Arrival>,
    ) -> Option<(Offered, String)> {
        let mut token = Token::default();
        getrandom::fill(&mut token).ok()?;
        let ((sender, writes), thread) = (mpsc::channel(WRITES_QUEUED_MAX), Arc::default());
        let offer = Offer { token, owner, writes, arrivals, thread: Arc::clone(&thread) };
        lock(&self.open).insert(token, offer);
        let url = format!("https://{}/{}", self.address, hex::encode(token));
        let text = serde_json::json!({ "url": url, "sha256": self.certificate().sha256 });
        metrics::counter!("ironfield_edge_webtransport_offers_total").increment(1);
        Some((Offered { token, writes: sender, thread, offers: self.clone() }, text.to_string()))
    }

    pub fn is_empty(&self) -> bool {
        lock(&self.open).is_empty()
    }

    /// Takes the offer whose URL has this path. It can be taken only once.
    pub fn take_by_path(&self, path: &str) -> Option<Offer> {
        self.take(hex::FromHex::from_hex(path.strip_prefix('/')?).ok()?)
    }

    fn take(&self, token: Token) -> Option<Offer> {
        lock(&self.open).remove(&token)
    }

    pub fn certificate(&self) -> Arc<Certificate> {
        lock(&self.certificate).clone()
    }

    /// Replaces the certificate if it is due. An offer that named the old one fails, and is made again.
    pub fn renew_certificate(&self) {
        if self.certificate().is_stale(clock::unix()) {
            match Certificate::new(clock::unix()) {
                Ok(new) => *lock(&self.certificate) = Arc::new(new),
                Err(error) => tracing::warn!(%error, "cannot renew WebTransport's certificate"),
            }
        }
    }
}
