//! One QUIC thread: its socket, the handshakes that it lets in, and the sessions that they open.

use crate::http3::Session;
use crate::offers::{Offer, Offers, Write};
use crate::session::{self, Usage};
use ironfield_server_net::{Shares, clock, subscriber};
use metrics::{counter, gauge};
use quinn::{EndpointConfig, Incoming, TokioRuntime};
use std::io;
use std::net::{IpAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::sync::{Mutex, Semaphore, mpsc};
use tokio::time::{interval, sleep, timeout};

/// Where cores are short, every other transport comes first.
const NICENESS: i32 = 5;

/// A thread begins no handshake for this long after it has begun one, which leaves most of it to its sessions.
const HANDSHAKE_GAP: Duration = Duration::from_millis(1);

/// How many handshakes may be waiting or under way: at one thread, and from one address at all of them.
const HANDSHAKES_MAX: usize = 512;
const HANDSHAKES_PER_ADDRESS_MAX: usize = 32;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(8);

/// A thread with this many connections takes no more. It could not serve them, and each takes much memory.
const CONNECTIONS_MAX: usize = 5000;

const MAINTAIN_EVERY: Duration = Duration::from_millis(250);

/// The most processor time that a session's packet is taken to have cost. The rest went on strangers, and must
/// not make the cell refuse matches.
const PACKET_COST_US_MAX: u64 = 50;

/// Writes, each with the session that it is for.
pub type Batch = Vec<(mpsc::Sender<Write>, Write)>;

/// The handshakes that one address may still begin. One that opens no session keeps its place until its connection has
/// drained, since that counts against [`CONNECTIONS_MAX`], and the caller can make it take a minute.
pub struct AddressPlaces(Arc<Semaphore>);

impl Default for AddressPlaces {
    fn default() -> AddressPlaces {
        AddressPlaces(Semaphore::new(HANDSHAKES_PER_ADDRESS_MAX).into())
    }
}

pub struct Endpoint {
    index: usize,
    offers: Arc<Offers>,
    addresses: Shares<IpAddr, AddressPlaces>,
    places: Semaphore,
    /// Handshakes queue for this, and hold it for the gap.
    turn: Mutex<()>,
    pub usage: Usage,
}

impl Endpoint {
    /// Starts the thread, which ends once `batches` has no sender.
    pub fn start(
        index: usize,
        socket: UdpSocket,
        offers: Arc<Offers>,
        addresses: Shares<IpAddr, AddressPlaces>,
        batches: mpsc::Receiver<Batch>,
    ) -> io::Result<Arc<Endpoint>> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let config = Some(offers.certificate().config.clone());
        let quic = {
            let _inside = runtime.enter();
            quinn::Endpoint::new(EndpointConfig::default(), config, socket, Arc::new(TokioRuntime))?
        };
        let (places, (turn, usage)) = (Semaphore::new(HANDSHAKES_MAX), Default::default());
        let endpoint = Arc::new(Endpoint { index, offers, addresses, places, turn, usage });
        let running = endpoint.clone().run(quic, batches);
        std::thread::Builder::new().name(format!("quic-{index}")).spawn(move || {
            // Elsewhere it would lower the whole process.
            if cfg!(target_os = "linux") {
                rustix::process::nice(NICENESS).ok();
            }
            runtime.block_on(running)
        })?;
        Ok(endpoint)
    }

    async fn run(self: Arc<Self>, quic: quinn::Endpoint, mut batches: mpsc::Receiver<Batch>) {
        let (mut maintenance, mut used) = (interval(MAINTAIN_EVERY), Duration::ZERO);
        loop {
            tokio::select! {
                batch = batches.recv() => {
                    let Some(batch) = batch else { return };
                    for (session, write) in batch {
                        session.try_send(write).ok();
                    }
                }
                Some(caller) = quic.accept() => self.answer(caller, quic.open_connections()),
                _ = maintenance.tick() => {
                    self.offers.renew_certificate();
                    quic.set_server_config(Some(self.offers.certificate().config.clone()));
                    let before = std::mem::replace(&mut used, clock::thread_processor_time());
                    let most = self.usage.packets.swap(0, Relaxed) * PACKET_COST_US_MAX;
                    let spent = most.min((used - before).as_micros() as u64);
                    self.usage.processor_us.fetch_add(spent, Relaxed);
                }
            }
        }
    }

    fn answer(self: &Arc<Self>, caller: Incoming, connections: usize) {
        if connections >= CONNECTIONS_MAX || self.offers.is_empty() {
            ignore(caller);
        } else if caller.remote_address_validated() {
            tokio::spawn(self.clone().serve(Box::new(caller)));
        } else {
            // Every caller first proves its address. The round trip delays nobody, as the match is under way.
            caller.retry().ok();
        }
    }

    async fn serve(self: Arc<Self>, caller: Box<Incoming>) {
        // The handshake's state is large, and is not kept for the session's life.
        let opening = Box::pin(timeout(HANDSHAKE_TIMEOUT, self.open(*caller)));
        let Ok(Some((session, offer))) = opening.await else { return };
        let sessions = gauge!("ironfield_edge_webtransport_sessions");
        sessions.increment(1);
        offer.thread.get_or_init(|| self.index);
        session::serve(session, offer, &self.usage).await;
        sessions.decrement(1);
    }

    async fn open(&self, caller: Incoming) -> Option<(Session, Offer)> {
        let address = self.addresses.of(subscriber(caller.remote_address().ip()));
        let (Ok(its_place), Ok(_our_place)) =
            (address.0.clone().try_acquire_owned(), self.places.try_acquire())
        else {
            ignore(caller);
            return None;
        };
        let turn = self.turn.lock().await;
        sleep(HANDSHAKE_GAP).await;
        drop(turn);
        let held = Arc::new(Mutex::new(Some((its_place, address))));
        let config = self.offers.certificate().config_holding(held.clone());
        let connection = caller.accept_with(config).ok()?.await.ok()?;
        let opened = Session::accept(connection, |path| self.offers.take_by_path(path)).await?;
        held.lock().await.take();
        Some(opened)
    }
}

/// A browser that is ignored calls again by itself.
fn ignore(caller: Incoming) {
    counter!("ironfield_edge_webtransport_calls_ignored_total").increment(1);
    caller.ignore();
}

#[tokio::test]
async fn a_caller_that_hangs_up_keeps_its_place_until_its_connection_has_drained() {
    use quinn::crypto::rustls::QuicClientConfig;
    let (offers, (addresses, turn, usage)) =
        (Offers::new(String::new()).unwrap(), Default::default());
    let (config, loopback) = (offers.certificate().config.clone(), ([127, 0, 0, 1], 0).into());
    let endpoint = Endpoint { index: 0, offers, addresses, places: Semaphore::new(1), turn, usage };
    let [server, client] =
        [quinn::Endpoint::server(config, loopback), quinn::Endpoint::client(loopback)]
            .map(Result::unwrap);

    // It does not trust the server's certificate, and so hangs up.
    let mut tls = (*ironfield_server_net::Trust::default().tls()).clone();
    tls.alpn_protocols = vec![b"h3".into()];
    let distrust = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).unwrap()));
    let _call = client.connect_with(distrust, server.local_addr().unwrap(), "localhost").unwrap();
    assert!(endpoint.open(server.accept().await.unwrap()).await.is_none());

    let address = endpoint.addresses.of(loopback.ip());
    let held = || HANDSHAKES_PER_ADDRESS_MAX - address.0.available_permits();
    // The endpoint hears a moment later that a connection has drained.
    let is_held = held() == 1;
    sleep(HANDSHAKE_GAP).await;
    assert!(is_held || server.open_connections() == 0);
    server.wait_idle().await;
    assert_eq!(held(), 0);
}
