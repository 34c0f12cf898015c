//! Gives a viewer's game the turns of a broadcast at an even pace, though they come a chunk at a time.

use ironfield_protocol::broadcast::{Stage, step};
use ironfield_protocol::{MatchSpec, Time};

/// How many turns behind the head a viewer plays. The next step may be named only after a cache has kept the
/// old head for two seconds, and is then found a second later.
pub(crate) fn reserve(spec: &MatchSpec) -> u32 {
    step(spec) + (7 * u32::from(spec.turn_hz)).div_ceil(2)
}

#[derive(Default)]
pub(crate) struct Pacing {
    /// When the next turn is due, unless the game is catching up.
    due: Option<Time>,
    /// Whether any turn has been paced. A viewer that comes after the end gets the match at once.
    has_begun: bool,
}

impl Pacing {
    /// The time at which to play a turn that has just come, and is `behind` the head's last by so many.
    pub fn release(&mut self, now: Time, spec: &MatchSpec, behind: u32, stage: Stage) -> Time {
        let (period, reserve, is_live) = (spec.period(), reserve(spec), stage == Stage::Live);
        // The end lifts the spectators' delay, and the match's last minutes must not be rushed for that.
        let lag_max = period * (3 * reserve + spec.spectator_delay_turns);
        let on_pace = self.due.filter(|&due| due >= now && (due - now) + period * behind < lag_max);
        let afresh = (is_live && behind < reserve).then(|| now + period * (reserve - behind));
        let to_the_end = (!is_live && self.has_begun && period * behind < lag_max).then_some(now);
        let release = on_pace.or(afresh).or(to_the_end);
        self.has_begun |= release.is_some();
        self.due = release.map(|at| at + period);
        release.unwrap_or(now)
    }
}
