//! What a feed is told of its match when it opens, and again when a hold on that match ends.

use crate::context::Context;
use crate::feeds::{Feed, PAGE_BYTES};
use crate::group::state::{Hosted, State};
use ironfield_protocol::upstream::{ToEdge, Withdrawal};
use ironfield_protocol::{SeatSet, TurnNumber};
use std::time::Duration;

/// A feed that names no turn begins with those of this span, so that its edge can push a standby
/// what the player has missed while its first edge was being suspected.
const RECENT: Duration = Duration::from_millis(400);

/// How many seconds of missed turns are sent with a feed's opening, which covers a failover. An edge
/// that was away for longer opens all its feeds together, so it must fetch pages, a few at a time.
const BACKLOG_SECONDS_MAX: TurnNumber = 3;

/// Edges ask for a few turns more than their first client has missed.
const BACKLOG_MARGIN_TURNS: TurnNumber = 10;

impl Feed {
    /// Sends `Opened` and what must follow it, with the turns from `from` on if they are few and still
    /// in memory.
    pub fn tell_of_match(
        self,
        state: &State,
        hosted: &Hosted,
        from: Option<TurnNumber>,
        due_in: Option<Duration>,
        withdrawals: impl Iterator<Item = Withdrawal>,
        cx: &mut Context,
    ) {
        let Feed { edge, id: feed } = self;
        let (head, spec) = (hosted.turns_served(), hosted.room.spec().clone());
        let recent = RECENT.div_duration_f32(spec.period()).ceil() as TurnNumber;
        let backlog_max =
            BACKLOG_SECONDS_MAX * TurnNumber::from(spec.turn_hz) + BACKLOG_MARGIN_TURNS;
        let from = from.unwrap_or(head.saturating_sub(recent)).min(head);
        let mut missed = (head - from <= backlog_max)
            .then(|| state.turns(hosted).if_few_from(from, PAGE_BYTES))
            .flatten()
            .unwrap_or_default();
        missed.truncate((head - from) as usize);
        let from = head - missed.len() as TurnNumber;

        let ended = hosted.is_over() && hosted.cut_off.is_none();
        let (hold, due_in_ms) = (state.hold_id(), due_in.map(|it| it.as_millis() as u16));
        // This comes first, so that a client which is too old is not welcomed.
        self.tell_of_version(&hosted.room, cx);
        cx.out.edge(edge, &ToEdge::Opened { feed, spec, head, from, ended, hold, due_in_ms });
        for seat in SeatSet::all(hosted.room.spec().seats).iter() {
            self.tell_of_revocation(&hosted.room, seat, cx);
        }
        for withdrawal in withdrawals {
            cx.out.edge(edge, &ToEdge::SnapshotWithdrawn { feed, withdrawal });
        }
        for bytes in missed {
            cx.out.edge(edge, &ToEdge::Turn { feed, bytes });
        }
        if hosted.cut_off.is_some() {
            cx.out.edge(edge, &ToEdge::CutOff { feed, turns: head });
        }
    }
}
