//! Paces the large answers that need no key, such as the console's pages.
//!
//! A request of 40 bytes draws 150 kB, which the server must encrypt, and send on the link that carries turns.

use ironfield_server_net::{Shares, subscriber};
use std::net::IpAddr;
use std::time::Duration;
use tokio::sync::Mutex;

/// What all callers together are sent. It is enough to load the console 35 times a second.
const BYTES_PER_S: u64 = 10_000_000;

/// The line in which those answers wait. Each address has one answer in it at a time, so a crowd from one address
/// delays another's answer by one file.
#[derive(Default)]
pub struct PublicFiles {
    addresses: Shares<IpAddr, Mutex<()>>,
    line: Mutex<()>,
}

impl PublicFiles {
    /// Waits until an answer of that many bytes may be sent to `ip`.
    pub async fn await_turn(&self, ip: IpAddr, bytes: u64) {
        let address = self.addresses.of(subscriber(ip));
        let _turns = (address.lock().await, self.line.lock().await);
        tokio::time::sleep(Duration::from_micros(bytes * 1_000_000 / BYTES_PER_S)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_crowd_from_one_address_is_paced_and_hardly_delays_another() {
    let (files, began) = (std::sync::Arc::new(PublicFiles::default()), tokio::time::Instant::now());
    let mut crowd = tokio::task::JoinSet::new();
    for files in std::iter::repeat_n(files.clone(), 1000) {
        crowd.spawn(async move { files.await_turn([10, 0, 0, 1].into(), BYTES_PER_S / 100).await });
    }
    tokio::task::yield_now().await;
    files.await_turn([10, 0, 0, 2].into(), BYTES_PER_S / 100).await;
    assert!(began.elapsed() < Duration::from_millis(40));
    crowd.join_all().await;
    assert!(began.elapsed() >= Duration::from_secs(10));
}
