//! Follows which keys `ironfield store` has, so that health can tell whether a step of a rotation has reached it.

use crate::monitor::CellMonitor;
use ironfield_core_control::health::keys::{Digests, at_the_store};
use ironfield_server_membership::KeysSummary;
use ironfield_server_net::keys::STORE_DIGEST_HEADERS;
use ironfield_server_rpc::resolver::Resolver;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The store is asked this often until it has the same keys as this host.
const ASK_EVERY: Duration = Duration::from_millis(500);

/// After that it is asked only this often, in case it has gone back to other keys.
const CONFIRM_EVERY: Duration = Duration::from_secs(10);

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

impl CellMonitor {
    /// Runs for ever, unless `archive` is the URL of a bucket, which has none of the cluster's keys.
    pub async fn keep_following_stores_keys(&self, archive: &str) {
        let Some(place) = archive.strip_prefix("ironfield://") else { return };
        let (resolver, mut due) = (Resolver::default(), Instant::now());
        loop {
            let (own, stores) =
                (self.keys.summary().digests, self.stores_keys.lock().unwrap().clone());
            let differ = stores.iter().any(|(kind, digest)| own[kind] != *digest);
            // While the store is silent, its last answer stands.
            if (differ || Instant::now() >= due)
                && let Ok(digests) = self.ask_store_for_digests(place, resolver.clone()).await
            {
                *self.stores_keys.lock().unwrap() = digests;
                due = Instant::now() + CONFIRM_EVERY;
            }
            sleep(ASK_EVERY).await;
        }
    }

    /// The store gives them to a caller with no key, and so also to a host whose key it lacks. That of 0.4 gives none.
    async fn ask_store_for_digests(
        &self,
        place: &str,
        resolver: Resolver,
    ) -> anyhow::Result<Digests> {
        let http = self.keys.http_client(&[]).dns_resolver(resolver).build()?;
        let answer = http.head(format!("https://{place}")).timeout(ANSWER_WITHIN).send().await?;
        let digest = |&(kind, header): &(&str, &str)| {
            Some((kind.into(), answer.headers().get(header)?.to_str().ok()?.into()))
        };
        Ok(STORE_DIGEST_HEADERS.iter().filter_map(digest).collect())
    }

    /// This node's keys, and those that it last found at the store.
    pub(crate) fn keys_to_report(&self) -> KeysSummary {
        let (mut summary, stores) = (self.keys.summary(), self.stores_keys.lock().unwrap().clone());
        summary.digests.extend(stores.into_iter().map(|(kind, it)| (at_the_store(&kind), it)));
        summary
    }
}
