//! Drives this node's origin on the API's thread, so that no request for a broadcast takes time from a turn.

mod replay;
pub mod state;

use crate::matches::Matches;
use crate::origin::state::State;
use ironfield_core_origin::{Answer, Effect, Refusal, Request, RequestId, TICK, ViewId};
use ironfield_protocol::Time;
use ironfield_server_net::clock;
use ironfield_server_rpc::peers::spawn;
use std::io;
use std::sync::Arc;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::oneshot;
use tokio::task::AbortHandle;

const READ_BYTES: usize = 64 << 10;

impl Matches {
    pub async fn broadcast_file(self: &Arc<Matches>, request: Request) -> Answer {
        let (caller, answer) = oneshot::channel();
        self.drive_origin(|state, now| {
            state.requests += 1;
            state.callers.insert(RequestId(state.requests), caller);
            state.core.set_keys(self.keys.tickets(), clock::unix_s());
            state.core.request(now, RequestId(state.requests), request);
        });
        self.origin.has_work.notify_one();
        answer.await.unwrap_or_else(|_| Refusal::Unavailable.into())
    }

    pub(crate) async fn keep_origin_ticking(self: Arc<Matches>) {
        loop {
            if self.drive_origin(|state, _| state.core.is_idle()) {
                self.origin.has_work.notified().await;
            }
            tokio::time::sleep(TICK).await;
            self.drive_origin(|state, now| state.core.tick(now));
        }
    }

    /// Calls the core, and starts whatever it then wants done.
    fn drive_origin<T>(self: &Arc<Matches>, call: impl FnOnce(&mut State, Time) -> T) -> T {
        let mut state = self.origin.state.lock().unwrap();
        let outcome = call(&mut state, self.now());
        self.start_effects(&mut state);
        outcome
    }

    fn start_effects(self: &Arc<Matches>, state: &mut State) {
        while let Some(effect) = state.core.next_effect() {
            match effect {
                Effect::Answer(id, answer) => {
                    _ = state.callers.remove(&id).map(|caller| caller.send(answer));
                }
                Effect::Dial(view, hello) => {
                    let node = self.clone();
                    let task = tokio::spawn(async move {
                        node.watch(view, &hello).await.ok();
                        node.drive_origin(|state, now| state.core.closed(now, view));
                    });
                    state.views.insert(view, task.abort_handle());
                }
                Effect::Close(view) => _ = state.views.remove(&view).inspect(AbortHandle::abort),
                Effect::FindReplay(id) => spawn(self, async move |node| {
                    let found = replay::find(&node, id).await;
                    node.drive_origin(|state, now| state.core.replay_found(now, id, found));
                }),
                Effect::ReadReplay(id, chunk) => {
                    let replay = state.replays.of(id, chunk);
                    spawn(self, async move |node| {
                        let read = replay::read(&node, id, replay, chunk).await;
                        node.drive_origin(|it, now| it.core.replay_read(now, id, chunk, read));
                    });
                }
                Effect::ForgetReplay(id) => state.replays.forget(id),
            }
        }
    }

    async fn watch(self: &Arc<Matches>, view: ViewId, hello: &[u8]) -> io::Result<()> {
        let mut edge = TcpStream::connect(self.edge.local_address()).await?;
        edge.write_all(hello).await?;
        let mut bytes = vec![0; READ_BYTES];
        while let len @ 1.. = edge.read(&mut bytes).await? {
            self.drive_origin(|state, now| state.core.received(now, view, &bytes[..len]));
        }
        Ok(())
    }
}
