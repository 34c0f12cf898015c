//! This host's stream of the feed.

use super::Batch;
use crate::archive::Name;
use crate::leader::unexpected;
use crate::{Error, Host, Node, Result};
use ironfield_protocol::api::{FeedEvent, MatchStatus};
use ironfield_protocol::{MatchId, TurnNumber};
use ironfield_replica::{Call, Reply};
use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

const QUEUE: usize = 256;
const SCAN_GAP: Duration = Duration::from_secs(1);

/// Small, since the replica thread makes each page between two turns.
const SCAN_PAGE: usize = 200;

/// Forgetting what was announced only announces it again.
const ANNOUNCED_MAX: usize = 100_000;

type Request = (Vec<FeedEvent>, oneshot::Sender<Result<()>>);

pub struct Feed {
    queue: mpsc::Sender<Request>,
    requests: tokio::sync::Mutex<mpsc::Receiver<Request>>,
    announced: Mutex<HashSet<(MatchId, TurnNumber)>>,
}

impl Default for Feed {
    fn default() -> Feed {
        let (queue, requests) = mpsc::channel(QUEUE);
        Feed { queue, requests: requests.into(), announced: Mutex::default() }
    }
}

impl Feed {
    /// The match's divergences that this host has not put in the feed.
    pub fn unannounced(&self, status: &MatchStatus) -> Vec<FeedEvent> {
        let (announced, match_id) = (self.announced.lock().unwrap(), status.id);
        let divergences = status.room.divergences.iter().cloned();
        let new =
            divergences.filter(|divergence| !announced.contains(&(match_id, divergence.turn)));
        new.map(|divergence| FeedEvent::Divergence {
            match_id,
            label: status.label.clone(),
            divergence,
        })
        .collect()
    }

    fn note_announced(&self, events: &[FeedEvent]) {
        let mut announced = self.announced.lock().unwrap();
        if announced.len() >= ANNOUNCED_MAX {
            announced.clear();
        }
        for event in events {
            if let FeedEvent::Divergence { match_id, divergence, .. } = event {
                announced.insert((*match_id, divergence.turn));
            }
        }
    }
}

impl Node {
    /// Succeeds once the events are stored.
    pub(crate) async fn announce(&self, events: Vec<FeedEvent>) -> Result<()> {
        let stopped = || Error::unavailable("this host is stopping");
        let (sender, stored) = oneshot::channel();
        self.host()?.feed.queue.send((events, sender)).await.map_err(|_| stopped())?;
        stored.await.map_err(|_| stopped())?
    }

    pub(crate) async fn keep_writing_feed(&self) {
        let Ok(Host { feed, .. }) = self.host() else { return };
        // A new stream at every start: a restored disk could not say where the old one had got to.
        let stream = getrandom::u64().expect("the system has randomness");
        let (mut requests, mut previous) = (feed.requests.lock().await, None);
        for number in 0.. {
            let mut taken = Vec::new();
            requests.recv_many(&mut taken, QUEUE).await;
            let (events, waiting): (Vec<_>, Vec<_>) = taken.into_iter().unzip();
            let batch = Batch { previous, events: events.concat() };
            let json = serde_json::to_vec(&batch).expect("events serialise");
            let result = self.store(&Name::Batch { stream, number }, json.into(), &[]).await;
            if result.is_ok() {
                previous = Some(number);
                feed.note_announced(&batch.events);
            }
            waiting.into_iter().for_each(|waiter| drop(waiter.send(result.clone())));
        }
    }

    /// Announces divergences while their match still runs. One that a failover hides from this scan
    /// is announced with the match's result.
    pub(crate) async fn keep_announcing_divergences(&self) {
        let Ok(host) = self.host() else { return };
        let mut seen = (0, 0);
        loop {
            tokio::time::sleep(SCAN_GAP).await;
            let stats = host.core.stats();
            let now = (stats.divergences, stats.elections);
            if now != seen && self.announce_divergences().await.is_ok() {
                seen = now;
            }
        }
    }

    async fn announce_divergences(&self) -> Result<()> {
        let (host, mut after) = (self.host()?, None);
        loop {
            let list = Call::List { after, search: String::new(), phase: None, limit: SCAN_PAGE };
            let Reply::Matches(page) = host.core.call(list).await? else {
                return Err(unexpected());
            };
            let Some(last) = page.last() else { return Ok(()) };
            after = Some(last.id);
            let events: Vec<_> = page.iter().flat_map(|one| host.feed.unannounced(one)).collect();
            if !events.is_empty() {
                self.announce(events).await?;
            }
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}
