//! What the driver of the origin keeps between calls.

use ironfield_core_origin::{Answer, Origin, RequestId, ViewId};
use ironfield_protocol::MatchId;
use ironfield_protocol::broadcast::Chunk;
use ironfield_server_archive::Blob;
use ironfield_server_net::Keys;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use tokio::sync::{Notify, OnceCell, oneshot};
use tokio::task::AbortHandle;

pub struct Driver {
    pub state: Mutex<State>,
    pub has_work: Notify,
}

pub struct State {
    pub core: Origin,
    pub requests: u64,
    pub callers: BTreeMap<RequestId, oneshot::Sender<Answer>>,
    pub views: BTreeMap<ViewId, AbortHandle>,
    pub replays: Replays,
}

impl Driver {
    pub fn new(keys: &Keys) -> Driver {
        let (requests, callers, views, replays) = Default::default();
        let core = Origin::new(keys.tickets(), fastrand::u64(..));
        let state = Mutex::new(State { core, requests, callers, views, replays });
        Driver { state, has_work: Notify::new() }
    }
}

/// A replay file that is not packed.
pub struct Unpacked {
    pub file: Blob,
    /// Where each turn's frame begins, and where the last ends.
    pub offsets: Vec<u64>,
}

#[derive(Default)]
pub struct Replays(BTreeMap<MatchId, Arc<OnceCell<Unpacked>>>);

impl Replays {
    /// The place of the replay that holds this chunk. A cut-off's may have been replaced by a longer one.
    pub fn of(&mut self, id: MatchId, chunk: Chunk) -> Arc<OnceCell<Unpacked>> {
        let place = self.0.entry(id).or_default();
        if place.get().is_some_and(|it| it.offsets.len() <= chunk.end() as usize) {
            *place = Arc::default();
        }
        place.clone()
    }

    pub fn forget(&mut self, id: MatchId) {
        self.0.remove(&id);
    }
}
