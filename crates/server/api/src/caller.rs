//! What is known of the other end of one HTTP connection.

use ironfield_server_listener::Standing;
use ironfield_server_net::keys::KeyName;
use ironfield_server_net::{Faults, Keys, Traffic};
use ironfield_server_rpc::key_shares::Slot;
use ironfield_server_rpc::pace::Pace;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::task::Poll;
use std::time::Duration;
use tokio::time::sleep;

/// The most that is read from a kept connection before the others have their turn. It is less than for a new one,
/// since it may go on for as long as it likes.
pub const KEPT_RATION: usize = 1024;
/// One that is sending a replay has more. A key has only a few of those.
pub const UPLOAD_RATION: usize = 12 << 10;
/// A ration of costly headers may take many slices, and is then followed by as many rounds without one.
const ROUNDS_OFF_MAX: u64 = 64;

/// How often a connection that a fault test has cut checks whether it has been healed.
pub const HEAL_CHECK: Duration = Duration::from_millis(50);

/// Where a connection comes from, and which kind of key it has presented so far.
pub struct Caller {
    pub ip: IpAddr,
    /// Its slot in the share of the last key that had one for it.
    slot: Mutex<Option<(KeyName, Slot)>>,
    /// The last key that it has shown, whether or not that had a slot.
    key: Mutex<Option<KeyName>>,
    /// The pace of that key's connections.
    pace: Mutex<Option<Arc<Pace>>>,
    is_peer: AtomicBool,
    /// Each request in progress that has shown an API key holds a clone of this.
    requests: Arc<()>,
    /// The same for each upload that has a slot.
    uploads: Arc<()>,
    /// How many bytes have been read since a request with a key was last in progress.
    pub read_without_key: AtomicUsize,
    /// Set when the connection has read its ration, until it has waited for its turn.
    pub has_had_ration: AtomicBool,
}

impl Standing for Caller {
    fn unknown(ip: IpAddr) -> Caller {
        Caller::new(ip)
    }

    fn ip(&self) -> IpAddr {
        self.ip
    }

    fn is_kept(&self) -> bool {
        self.is_peer() || self.slot.lock().unwrap().is_some()
    }

    fn is_being_served(&self) -> bool {
        Arc::strong_count(&self.requests) > 1
    }
}

impl Caller {
    pub fn new(ip: IpAddr) -> Caller {
        Caller {
            ip,
            slot: Mutex::default(),
            key: Mutex::default(),
            pace: Mutex::default(),
            is_peer: false.into(),
            requests: Arc::default(),
            uploads: Arc::default(),
            read_without_key: 0.into(),
            has_had_ration: false.into(),
        }
    }

    /// The connection counts as being served until the returned value is dropped.
    pub fn begin_request(&self) -> Arc<()> {
        self.read_without_key.store(0, Relaxed);
        self.requests.clone()
    }

    /// The connection has the larger ration until the returned value is dropped.
    pub fn begin_upload(&self) -> Arc<()> {
        self.uploads.clone()
    }

    pub fn kept_ration(&self) -> usize {
        if Arc::strong_count(&self.uploads) > 1 { UPLOAD_RATION } else { KEPT_RATION }
    }

    /// Runs the connection. After each ration it waits for its key's turn, so that a round of the thread is
    /// no longer for a key with many connections than for a key with a few.
    pub async fn take_turns<T>(&self, connection: impl Future<Output = T>) -> T {
        let mut connection = pin!(connection);
        loop {
            let turn = poll_fn(|cx| {
                let polled = match self.reading_pace() {
                    Some(pace) => pace.charge(|| connection.as_mut().poll(cx)),
                    None => connection.as_mut().poll(cx),
                };
                match polled {
                    Poll::Pending if self.has_had_ration.swap(false, Relaxed) => Poll::Ready(None),
                    polled => polled.map(Some),
                }
            });
            if let Some(outcome) = turn.await {
                return outcome;
            }
            tokio::task::yield_now().await;
            if let Some(pace) = self.reading_pace() {
                pace.await_turn(ROUNDS_OFF_MAX).await;
            }
        }
    }

    pub fn read_at(&self, pace: Arc<Pace>) {
        *self.pace.lock().unwrap() = Some(pace);
    }

    pub fn reading_pace(&self) -> Option<Arc<Pace>> {
        self.pace.lock().unwrap().clone()
    }

    /// Moves the connection to the share of `key` if `take_slot` finds it a slot there, and returns
    /// whether it is kept.
    pub fn keep(&self, key: KeyName, take_slot: impl FnOnce() -> Option<Slot>) -> bool {
        *self.key.lock().unwrap() = Some(key);
        let mut held = self.slot.lock().unwrap();
        if held.as_ref().is_none_or(|(holder, _)| *holder != key)
            && let Some(slot) = take_slot()
        {
            *held = Some((key, slot));
        }
        held.is_some()
    }

    /// The key in whose share it is kept.
    pub fn keeper(&self) -> Option<KeyName> {
        self.slot.lock().unwrap().as_ref().map(|(key, _)| *key)
    }

    pub fn release_if_retired(&self, keys: &Keys) {
        self.slot.lock().unwrap().take_if(|(key, _)| !keys.api_key_names().contains(key));
    }

    pub fn has_shown_a_current_key(&self, keys: &Keys) -> bool {
        self.key.lock().unwrap().is_some_and(|key| keys.api_key_names().contains(&key))
    }

    pub fn note_peer(&self) {
        self.is_peer.store(true, Relaxed);
    }

    pub fn is_peer(&self) -> bool {
        self.is_peer.load(Relaxed)
    }

    pub fn traffic(&self) -> Traffic {
        if self.is_peer.load(Relaxed) { Traffic::Peer } else { Traffic::Client }
    }

    pub async fn until_connected(&self, faults: &Faults) {
        while !faults.can_receive(self.traffic()) {
            sleep(HEAL_CHECK).await;
        }
    }
}
