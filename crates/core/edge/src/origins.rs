//! Stops a client that sends no `Loaded`, if its world came from a snapshot that is withdrawn.
//!
//! No message that such a client knows can make it start again, unless hashes differ, and it does not
//! say where its world came from. So the room saves which pass is given which snapshot, before the edge
//! sends a byte of it. After a withdrawal, each edge asks the leader about its clients of this kind.

use crate::conn::Cursor;
use crate::feed::{FeedKey, FeedState};
use crate::from_client::Disconnect;
use crate::{ConnId, Edge};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

/// How long a client has to send `Loaded` after all, or to start again because of a `Diverged`.
const STOP_AFTER: Duration = Duration::from_secs(3);

/// This is the one reason after which a client does not resume with the world that it has.
const WITHDRAWN: Disconnect =
    (CloseReason::Malformed, "the snapshot that you loaded has been withdrawn: join afresh");

/// What an edge has said and heard about the world of one client that has sent no `Loaded`.
#[derive(Default)]
pub struct Origin {
    /// The last start that a leader was told of: through which feed, from which snapshot, and after how
    /// many `Confirm`s.
    pub told: Option<(FeedId, Option<TurnNumber>, u32)>,
    /// The feed through which the leader was last asked about it, and the last withdrawal until then.
    asked: Option<(FeedId, TurnNumber)>,
    stop_at: Option<Time>,
}

impl Edge {
    /// Fails if the client must be stopped, and asks the leader if there is a new reason to.
    pub(crate) fn check_origin(&mut self, now: Time, id: ConnId) -> Result<(), Disconnect> {
        let Some(client) = self.conns.client(id) else { return Ok(()) };
        let (Some(origin), Cursor::Turn(1..)) = (&mut client.origin, client.cursor) else {
            return Ok(());
        };
        if origin.stop_at.is_some_and(|at| now >= at) {
            return Err(WITHDRAWN);
        }
        let feed = &self.feeds[client.feed];
        if let Some(turn) = feed.snapshot_lookups.last_withdrawn()
            && let FeedState::Open(route) = feed.state
            && origin.asked.replace((route.id, turn)) != origin.asked
        {
            let grant = client.role.grant();
            self.upstream(route).send(&ToHost::CheckOrigin { feed: route.id, grant });
        }
        Ok(())
    }

    pub(crate) fn on_origin_withdrawn(&mut self, now: Time, key: FeedKey, grant: Grant) {
        let holder = self.feeds[key].holder(grant).and_then(|id| self.conns.client(id));
        // A connection that has not asked is a later one, which may have begun a new world.
        if let Some(origin) =
            holder.and_then(|it| it.origin.as_mut()).filter(|it| it.asked.is_some())
        {
            origin.stop_at.get_or_insert(now + STOP_AFTER);
        }
    }
}
