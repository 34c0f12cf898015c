//! Keeps an accepted loss from bringing archived matches back to life.
//!
//! After a loss, a group goes on in a new era from the best log that is left. That log may show a
//! match as live although it has since ended and been archived. So the era's first leader asks the
//! archive about every live match, releases those that it has, and then commits `BeginEra`. Until
//! that entry is applied no replica leads or relays, so nothing is played or reported. A later
//! leader that finds it missing asks again.

use crate::context::Context;
use crate::group::command::Command;
use crate::group::state::State;
use crate::interface::InArchive;
use crate::raft::consensus::Consensus;
use crate::raft::position::era;
use ironfield_protocol::{MatchId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// The progress of one term's check.
#[derive(Default)]
pub struct ArchiveCheck {
    /// The matches that the archive lacks, or whose release has been proposed.
    settled: BTreeSet<MatchId>,
    /// When to ask again, if the archive has been unreadable.
    retry_at: Option<Time>,
    is_finished: bool,
}

impl ArchiveCheck {
    /// Asks about the matches that are not settled, and begins the era once there are none.
    pub fn tick(&mut self, consensus: &mut Consensus, state: &State, cx: &mut Context) {
        if self.is_finished || self.retry_at.is_some_and(|at| cx.now < at) {
            return;
        }
        let live = state.rooms().filter(|(_, hosted)| !hosted.room.is_ended());
        let mut unsettled =
            live.map(|(_, hosted)| hosted.id).filter(|id| !self.settled.contains(id)).peekable();
        if unsettled.peek().is_none() {
            let begin = Command::BeginEra(era(consensus.term()));
            self.is_finished = consensus.propose(&begin, cx).is_some();
        }
        unsettled.for_each(|room| cx.ask_archive(room, consensus.term()));
    }

    pub fn on_answer(
        &mut self,
        room: MatchId,
        answer: InArchive,
        consensus: &mut Consensus,
        cx: &Context,
    ) {
        let is_settled = match answer {
            InArchive::Yes => consensus.propose(&Command::FoundInArchive(room), cx).is_some(),
            InArchive::No => true,
            InArchive::Unknown => {
                self.retry_at = Some(cx.now + RETRY_AFTER);
                false
            }
        };
        self.settled.extend(is_settled.then_some(room));
    }

    pub fn has_been_held_up(&self) -> bool {
        self.retry_at.is_some()
    }
}
