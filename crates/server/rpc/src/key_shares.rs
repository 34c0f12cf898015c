//! What one API key may hold of a node at once. No key's use counts against another's, so a key
//! that has leaked, or a dashboard that has gone wrong, cannot shut a matchmaker out.

use crate::error::{Error, Result};
use crate::lane::Lane;
use crate::pace::Pace;
use crate::resource::Resource;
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

#[derive(Clone, Default)]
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

    /// The count of the bytes that wait to be sent to the key.
    pub fn unsent_bytes(&self, key: KeyName) -> impl AsRef<AtomicUsize> + use<> {
        UnsentBytes(self.0.of(key))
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

tokio::task_local! {
    /// The API key whose request this task is serving, at whichever node that request came in.
    pub static SERVED_KEY: KeyName;
}

/// What keeps callers from using up the API.
#[derive(Clone, Default)]
pub struct Limits {
    pub shares: KeyShares,
}

impl Limits {
    /// Runs a request of `key`, or a call that another node makes for one.
    pub async fn serve<T>(&self, key: KeyName, work: impl Future<Output = T>) -> T {
        SERVED_KEY.scope(key, self.shares.pace(key, work)).await
    }

    /// Waits for a slot in the share of the API key that this task is serving, if there is one.
    pub async fn take(&self, resource: Resource) -> Result<Option<Slot>> {
        let Ok(key) = SERVED_KEY.try_get() else { return Ok(None) };
        self.shares.take(key, resource).await.map(Some)
    }
}
