//! When a follower stands for election, and when it helps another to do so.
//!
//! Raft's own timers are random, and their tail is over the 2 s that a failover may take. Ours are
//! fixed, and each replica waits according to its place in the line of succession, so the first
//! attempt wins.
//!
//! A follower usually learns that its leader is gone from the host's
//! [failure detector](crate::cell::failure_detector), or because a connection is reset. The group's
//! own timeout is the fallback. It covers a leader that has stopped leading on a host that is still
//! alive.
//!
//! The fixed times suit healthy hosts on a local network. Wherever a replica waits for others to
//! answer, it also allows a multiple of their measured *response time*, which is a round trip and a
//! sync. So no disk or link is too slow for an election to finish.

use fastrand::Rng;
use ironfield_protocol::upstream::{ELECTION_TIMEOUT, GROUP_HEARTBEAT_INTERVAL};
use ironfield_protocol::{NodeId, Time};
use std::ops::Range;
use std::time::Duration;

/// A follower that has heard from its leader this recently ignores pre-votes, so one follower with
/// a bad link cannot unseat a leader. It ends one heartbeat before the first in line stands.
const LEADER_STICKINESS: Duration = ELECTION_TIMEOUT.saturating_sub(GROUP_HEARTBEAT_INTERVAL);

/// An election is given this many response times, in percent. It takes a sync at the candidate and
/// one at a voter, each perhaps behind another. The spread breaks ties between slow candidates.
const ELECTION_RESPONSES_PERCENT: Range<u32> = 400..650;

/// A rival is given this many response times, in percent, to finish its pre-vote and ask for votes.
const YIELD_RESPONSES_PERCENT: u32 = 300;

const STEP_MAX: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(3);

pub struct ElectionTimer {
    /// How much later than its predecessor in the line each replica stands.
    step: Duration,
    /// The leader or candidate that this replica supports against all others, and until when.
    supports: Option<(NodeId, Time)>,
    /// When the first in line should stand.
    due: Time,
    /// Those ahead in the line are known to be unable to win.
    goes_first: bool,
    /// The rivals to which it has given way since the last election or leader.
    yielded_to: Vec<NodeId>,
    /// How many real elections in a row have brought no leader.
    failures: u32,
    /// While an election is under way, the response times that it is given, in percent.
    responses_percent: Option<u32>,
}

impl ElectionTimer {
    pub fn new(now: Time, failure_timeout: Duration) -> ElectionTimer {
        ElectionTimer {
            // Two followers suspect a host at most a quarter of its timeout apart. With a longer
            // step they never stand together, which would split the vote.
            step: (failure_timeout / 2).min(STEP_MAX),
            supports: None,
            due: now + ELECTION_TIMEOUT,
            goes_first: false,
            yielded_to: Vec::new(),
            failures: 0,
            responses_percent: None,
        }
    }

    /// When this replica should stand. `place` is the number of replicas ahead of it in the line,
    /// and it waits `extra_steps` longer still.
    pub fn due(
        &self,
        place: u32,
        extra_steps: u32,
        response_time: impl FnOnce() -> Duration,
    ) -> Time {
        let steps = extra_steps + if self.goes_first { 0 } else { place };
        let allowance = self.responses_percent.map(|percent| response_time() * percent / 100);
        self.due + self.step * steps + allowance.unwrap_or_default()
    }

    pub fn is_voting(&self) -> bool {
        self.responses_percent.is_some()
    }

    /// Whether an election is still under way after the time that healthy hosts would need.
    pub fn is_in_overtime(&self, now: Time) -> bool {
        self.is_voting() && now > self.due + ELECTION_TIMEOUT
    }

    /// The leader or candidate for whose sake this replica ignores pre-votes, if there is one.
    pub fn supported(&self, now: Time) -> Option<NodeId> {
        self.supports.filter(|&(_, until)| now < until).map(|(host, _)| host)
    }

    /// Forgets all elections and leaders so far, and waits for a whole timeout.
    pub fn reset(&mut self, now: Time) {
        *self = ElectionTimer { step: self.step, ..ElectionTimer::new(now, Duration::ZERO) };
    }

    pub fn on_leader_heard(&mut self, leader: NodeId, now: Time) {
        self.reset(now);
        self.supports = Some((leader, now + LEADER_STICKINESS));
    }

    /// The leader is gone, so the replicas stand in their order without waiting for the timeout.
    pub fn on_leader_lost(&mut self, now: Time) {
        self.supports = None;
        self.due = self.due.min(now);
    }

    /// Another replica has stood with a shorter log than this one's, so it will not get this vote.
    pub fn on_hopeless_rival(&mut self, now: Time) {
        self.on_leader_lost(now);
        (self.goes_first, self.responses_percent) = (true, None);
    }

    /// A rival with a better claim has asked for a pre-vote. Returns whether this replica gives
    /// way.
    ///
    /// Where a round trip is longer than a step, two replicas would otherwise grant each other's
    /// pre-votes and then split the vote. It gives way to each rival only once, since that one
    /// may never win.
    pub fn yield_to_rival(&mut self, rival: NodeId, now: Time) -> bool {
        let yields = !self.yielded_to.contains(&rival);
        if yields {
            self.yielded_to.push(rival);
            self.due = self.due.max(now + self.step);
            (self.goes_first, self.responses_percent) = (false, Some(YIELD_RESPONSES_PERCENT));
        }
        yields
    }

    /// A pre-vote disturbs nobody, so it can be repeated soon.
    ///
    /// A replica that stands has given up on its last candidate. The time that it allowed that one
    /// may be far from over, if it was measured while only a host with a stalled disk was heard.
    pub fn on_pre_vote_sent(&mut self, now: Time, rng: &mut Rng) {
        self.supports = None;
        self.due = now + self.step + self.step * rng.u32(..50) / 100;
        (self.goes_first, self.responses_percent) = (false, None);
    }

    /// A real election is under way, here or elsewhere.
    pub fn on_election(&mut self, now: Time, rng: &mut Rng) {
        let wait = (ELECTION_TIMEOUT * (1 << self.failures.min(4))).min(BACKOFF_MAX);
        self.due = now + wait + self.step * rng.u32(..100) / 100;
        self.goes_first = false;
        self.yielded_to.clear();
        self.responses_percent = Some(rng.u32(ELECTION_RESPONSES_PERCENT));
        self.failures += 1;
    }

    /// This replica has voted, perhaps for itself. It gives that candidate the time to win, since
    /// an old leader that wakes from a stall has the longest log, and would otherwise stand again.
    pub fn on_vote_cast(&mut self, candidate: NodeId, now: Time, response_time: Duration) {
        let to_win = self.step + response_time * ELECTION_RESPONSES_PERCENT.start / 100;
        self.supports = Some((candidate, now + to_win));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise it ignores the pre-votes of the only replica that can win, for four times as long
    /// as that disk had stalled.
    #[test]
    fn a_replica_that_stands_again_supports_nobody_however_slow_its_last_election_seemed() {
        let mut rng = Rng::with_seed(1);
        let mut timer = ElectionTimer::new(Time::ZERO, Duration::from_millis(100));
        timer.on_election(Time::ZERO, &mut rng);
        timer.on_vote_cast(NodeId(2), Time::ZERO, Duration::from_secs(11));

        let due = timer.due(0, 0, || Duration::from_millis(5));
        assert_eq!(timer.supported(due), Some(NodeId(2)));
        timer.on_pre_vote_sent(due, &mut rng);
        assert_eq!(timer.supported(due), None);
    }

    #[test]
    fn a_replica_gives_way_to_each_rival_once_between_two_elections() {
        let mut timer = ElectionTimer::new(Time::ZERO, Duration::from_millis(100));
        for _election in 0..2 {
            let yields = [2, 2, 3, 2, 3].map(|id| timer.yield_to_rival(NodeId(id), Time::ZERO));
            assert_eq!(yields, [true, false, true, false, false]);
            timer.on_election(Time::ZERO, &mut Rng::with_seed(1));
        }
    }
}
