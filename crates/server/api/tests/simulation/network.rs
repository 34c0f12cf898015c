//! Carries calls between the nodes' APIs, and delays, drops and repeats them.

use crate::world::{Run, World, ms};
use anyhow::{Context, bail};
use axum::body::{Body, to_bytes};
use axum::http::{Request, Response};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use ironfield_protocol::NodeId;
use ironfield_server_rpc::surroundings::Network;
use std::time::Duration;
use tokio::time::{sleep, timeout};
use tower::ServiceExt;

/// A real connection's pings show in this time that its peer is gone.
const SILENCE_NOTICED_AFTER: Duration = ms(1500);

pub fn url_of(node: NodeId) -> String {
    format!("http://node-{node}")
}

/// One process's end of the network.
pub struct Wire(pub World, pub Run);

impl Network for Wire {
    fn send(
        &self,
        request: Request<reqwest::Body>,
        _: Duration,
        limit: Duration,
    ) -> BoxFuture<'_, anyhow::Result<reqwest::Response>> {
        Box::pin(async move {
            let (Wire(world, from), (head, body)) = (self, request.into_parts());
            let to = NodeId(
                head.uri
                    .host()
                    .and_then(|it| it.strip_prefix("node-"))
                    .context("no such name")?
                    .parse()?,
            );
            let request = Request::from_parts(head, to_bytes(Body::new(body), usize::MAX).await?);
            let (is_stormy, reaches) = (world.lock().is_stormy, || world.lock().reaches(*from, to));
            let one_in = |n: u32| is_stormy && fastrand::u32(..n) == 0;
            let delay =
                || if one_in(30) { ms(fastrand::u64(..1200)) } else { ms(fastrand::u64(1..4)) };
            let slow = world.lock().slow_calls.filter(|it| request.uri().path().ends_with(it.0));
            let call = async {
                sleep(slow.map_or_else(delay, |(_, takes)| takes)).await;
                // A call that has failed for its caller may arrive long afterwards.
                if reaches() && one_in(100) {
                    world.count("calls delivered late");
                    deliver_later(world, to, &request);
                    return None;
                }
                if !reaches() || one_in(100) {
                    world.count("calls lost");
                    return None;
                }
                // No connection repeats a call by itself, and an operator's command is sent only once.
                if one_in(50) && request.uri().path() != "/internal/rpc/order" {
                    world.count("calls repeated");
                    deliver_later(world, to, &request);
                }
                let answer = deliver(world, to, request.clone()).await;
                sleep(delay()).await;
                answer.filter(|_| !one_in(100))
            };
            let answer = tokio::select! {
                biased;
                answer = timeout(limit, call) => answer?,
                () = async { while reaches() { sleep(ms(100)).await } } => None,
            };
            let Some(answer) = answer.filter(|_| reaches()) else {
                sleep(SILENCE_NOTICED_AFTER).await;
                bail!("timed out");
            };
            Ok(answer.into())
        })
    }
}

fn deliver_later(world: &World, to: NodeId, request: &Request<Bytes>) {
    let (world, request) = (world.clone(), request.clone());
    tokio::spawn(async move {
        sleep(ms(fastrand::u64(..15_000))).await;
        deliver(&world, to, request).await
    });
}

/// Has a node serve a request. There is no answer if it is down, or stops meanwhile.
pub async fn deliver(
    world: &World,
    to: NodeId,
    request: Request<Bytes>,
) -> Option<Response<Bytes>> {
    let (run, router) = world.lock().hosts.get(&to).map(|it| (it.run, it.router.clone()))?;
    let Ok(response) = router.oneshot(request.map(Body::from)).await;
    let (head, body) = response.into_parts();
    let body = to_bytes(body, usize::MAX).await.ok()?;
    world.lock().is_running(run).then(|| Response::from_parts(head, body))
}
