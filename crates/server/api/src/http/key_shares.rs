//! What one API key may hold of a node at once. No key's use counts against another's, so a key
//! that has leaked, or a dashboard that has gone wrong, cannot shut a matchmaker out.

use crate::http::pace::Pace;
use crate::http::unsent::Unsent;
use crate::rpc::background::Lane;
use crate::rpc::resource::Resource;
use crate::{Error, Result};
use ironfield_server_net::keys::KeyName;
use ironfield_server_net::{Share, Shares};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How long a request waits for a slot. After that, a refusal is
/// more use to the caller than more waiting.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(20);

/// One key's share: for each lane, a semaphore for each [`Resource`] and its part of the thread's time.
struct Allowance {
    slots: [[Arc<Semaphore>; Resource::ALL.len()]; Lane::ALL.len()],
    requests: [Pace; Lane::ALL.len()],
    reading: Arc<Pace>,
    unsent_bytes: AtomicUsize,
}

struct UnsentBytes(Share<KeyName, Allowance>);

impl AsRef<AtomicUsize> for UnsentBytes {
    fn as_ref(&self) -> &AtomicUsize {
        &self.0.unsent_bytes
    }
}

impl Default for Allowance {
    fn default() -> Allowance {
        Allowance {
            slots: Lane::ALL.map(|lane| {
                Resource::ALL.map(|it| Arc::new(Semaphore::new(it.max_for_one_key(lane))))
            }),
            requests: Default::default(),
            reading: Arc::default(),
            unsent_bytes: 0.into(),
        }
    }
}

/// One unit of a resource, which is given back when this is dropped.
pub struct Slot {
    _permit: OwnedSemaphorePermit,
    _share: Share<KeyName, Allowance>,
}

#[derive(Default)]
pub struct KeyShares(Shares<KeyName, Allowance>);

impl KeyShares {
    /// Runs a request at the key's pace.
    pub async fn pace<T>(&self, key: KeyName, request: impl Future<Output = T>) -> T {
        self.0.of(key).requests[Lane::current() as usize].run(request).await
    }

    /// The pace at which the key's connections are read.
    pub fn reading_pace(&self, key: KeyName) -> Arc<Pace> {
        self.0.of(key).reading.clone()
    }

    pub fn unsent(&self, key: KeyName) -> Unsent {
        Unsent::counted_in(UnsentBytes(self.0.of(key)))
    }

    /// Takes a slot if the key has one free.
    pub fn try_take(&self, key: KeyName, resource: Resource) -> Option<Slot> {
        self.try_take_in(Lane::current(), key, resource)
    }

    /// The same for work that is about to move to `lane`.
    pub fn try_take_in(&self, lane: Lane, key: KeyName, resource: Resource) -> Option<Slot> {
        let share = self.0.of(key);
        let permit =
            share.slots[lane as usize][resource as usize].clone().try_acquire_owned().ok()?;
        Some(Slot { _permit: permit, _share: share })
    }

    /// Waits a while for one of the key's slots to be free.
    pub async fn take(&self, key: KeyName, resource: Resource) -> Result<Slot> {
        let share = self.0.of(key);
        let permit =
            share.slots[Lane::current() as usize][resource as usize].clone().acquire_owned();
        match tokio::time::timeout(QUEUE_TIMEOUT, permit).await {
            Ok(Ok(permit)) => Ok(Slot { _permit: permit, _share: share }),
            _ => Err(Error::overloaded("this key has too many such requests in hand at this node")),
        }
    }
}
