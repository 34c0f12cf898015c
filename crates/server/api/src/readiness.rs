//! The answer to `/readyz`. That route needs no key, and its answer comes from the thread
//! that closes turns. However many requests arrive, that thread is asked only ten times a second.

use ironfield_protocol::api::NodeState;
use std::sync::atomic::AtomicBool;
use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::Instant;

const GOOD_FOR: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Readiness {
    last: Mutex<Option<(Instant, Option<NodeState>)>>,
    pub has_caught_up: AtomicBool,
}

impl Readiness {
    /// The last answer if it is recent, and otherwise what `look` finds.
    pub async fn get(&self, look: impl Future<Output = Option<NodeState>>) -> Option<NodeState> {
        let mut last = self.last.lock().await;
        let known = last.and_then(|(_, state)| state);
        if last.is_some_and(|(at, _)| at.elapsed() < GOOD_FOR) {
            return known;
        }
        // The time is noted first. Otherwise a caller who hangs up at once would cancel this
        // future, and could cause any number of looks.
        *last = Some((Instant::now(), known));
        let state = look.await;
        *last = Some((Instant::now(), state));
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_costs_one_look_in_each_interval() {
        let (readiness, began, mut looks) = (Readiness::default(), Instant::now(), 0);
        for _ in 0..1000 {
            let look = async {
                looks += 1;
                Some(NodeState::Ready)
            };
            assert_eq!(readiness.get(look).await, Some(NodeState::Ready));
        }
        assert!(looks <= 1 + began.elapsed().as_millis() / GOOD_FOR.as_millis());
        tokio::time::sleep(GOOD_FOR).await;
        assert_eq!(readiness.get(async { None }).await, None);
    }
}
