//! Calls whichever host of a cell answers.

use crate::call::{FAILOVER_TIMEOUT, Rpc};
use crate::error::{Error, Result};
use crate::members::ListMembers;
use crate::peer_client::Target;
use crate::peers::Peers;
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::{CellId, Identity};
use ironfield_server_membership::Liveness;
use tokio::time::Instant;

impl Peers {
    /// Calls any host of `cell` that answers, other than this node.
    pub async fn call_any_host<R: Rpc>(&self, cell: CellId, request: &R) -> Result<R::Response> {
        if !R::IS_REPEATABLE {
            let probe = |to| async move { self.call_at(&to, &ListMembers).await.map(|_| to) };
            return self.call_at(&self.at_any_host_of(cell, probe).await?, request).await;
        }
        let call = |to: Target| async move {
            let response = self.call_at(&to, request).await?;
            if R::falls_short(&response) {
                self.membership.liveness().on_fell_short(&to.url);
            }
            Ok(response)
        };
        self.at_any_host_of(cell, call).await
    }

    pub fn is_host_of(&self, cell: CellId) -> bool {
        cell == self.info.cell && self.host.is_some()
    }

    /// Makes `call` to one host of `cell` after another, until one of them answers.
    pub async fn at_any_host_of<T, F: Future<Output = Result<T>>>(
        &self,
        cell: CellId,
        call: impl Fn(Target) -> F,
    ) -> Result<T> {
        self.ensure_cell_exists(cell)?;
        let meant = self.membership.view().identity_of(cell, None);
        let liveness = self.membership.liveness();
        let urls = self.entry_points_of(cell);
        let head_start = self.head_start(&urls);
        // A call may rightly take long. Its host is passed over only if another answers a later probe first.
        let overtaken = async {
            tokio::time::sleep(head_start).await;
            let urls = self.entry_points_of(cell);
            match self.probe(cell, &urls).await {
                Some(at @ 1..) => (urls, at),
                _ => std::future::pending().await,
            }
        };
        let (mut urls, at) = tokio::select! {
            biased;
            answer = call_in_turn(urls, meant, liveness, &call) => return answer,
            first = overtaken => first,
        };
        liveness.on_call(&urls[0], false);
        urls.rotate_left(at);
        call_in_turn(urls, meant, liveness, &call).await
    }

    /// The URLs of the hosts of `cell`, in the order in which to try them. Each node has a stable
    /// order of its own, so it needs only one connection to a cell, and the callers spread over
    /// that cell's hosts.
    pub fn entry_points_of(&self, cell: CellId) -> Vec<String> {
        let view = self.membership.view();
        let mut urls: Vec<_> = view.hosts(cell).into_iter().filter_map(|h| h.api).collect();
        urls.extend(view.record(cell).into_iter().flat_map(|record| record.contacts.clone()));
        urls.sort_by_cached_key(|url| rendezvous(&self.info.id.0.to_be_bytes(), url.as_bytes()));
        urls.dedup();
        self.membership.liveness().put_failed_last(&mut urls);
        urls
    }
}

/// Makes `call` to each of one cell's `urls` in turn, until one of them is available.
async fn call_in_turn<T, F: Future<Output = Result<T>>>(
    urls: Vec<String>,
    meant: Identity,
    liveness: &Liveness,
    call: impl Fn(Target) -> F,
) -> Result<T> {
    let (deadline, mut unanswered) = (Instant::now() + FAILOVER_TIMEOUT, 0);
    let mut last = Error::unavailable(format_args!("no host of cell {} is known here", meant.cell));
    for url in urls {
        match call(Target { url: url.clone(), meant, unanswered }).await {
            Err(error) if error.code() == ProblemCode::Unavailable => last = error,
            answer => return answer,
        }
        match liveness.suspects_url(&url) {
            true => unanswered += 1,
            false => liveness.on_fell_short(&url),
        }
        if Instant::now() > deadline {
            break;
        }
    }
    Err(last)
}

/// Rendezvous hashing. Sorting candidates by this gives each subject an order of its own, which
/// stays the same when other candidates come and go.
pub fn rendezvous(subject: &[u8], candidate: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(subject).update(candidate).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::Mutex;
    use std::time::Duration;

    #[tokio::test]
    async fn the_time_to_connect_grows_only_with_hosts_that_do_not_answer() {
        let (liveness, allowed_ms) = (&Liveness::default(), &Mutex::new(Vec::new()));
        let call = |to: Target| async move {
            allowed_ms.lock().unwrap().push(to.connect_timeout().as_millis());
            let is_reached = to.url == "busy" || to.connect_timeout() > Duration::from_secs(3);
            liveness.on_call(&to.url, is_reached);
            (is_reached && to.url != "busy").then_some(()).ok_or(Error::unavailable("no answer"))
        };
        let urls = ["busy", "slow 1", "slow 2", "slow 3"].map(String::from).into();
        assert!(call_in_turn(urls, Identity::default(), liveness, call).await.is_ok());
        assert_eq!(*allowed_ms.lock().unwrap(), [1100, 1100, 2200, 4400]);
    }

    #[tokio::test]
    async fn a_host_that_answers_but_cannot_serve_is_tried_last_and_not_taken_for_dead() {
        let (liveness, mut urls) = (&Liveness::default(), ["cut off", "sound"].map(String::from));
        let call = |to: Target| async move {
            liveness.on_call(&to.url, true);
            (to.url == "sound").then_some(()).ok_or(Error::unavailable("no leader"))
        };
        call_in_turn(urls.to_vec(), Identity::default(), liveness, call).await.unwrap();
        assert!(!liveness.suspects_url("cut off"));
        // It still answers probes.
        liveness.on_call("cut off", true);
        liveness.put_failed_last(&mut urls);
        assert_eq!(urls, ["sound", "cut off"]);
    }
}
