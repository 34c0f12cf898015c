//! A bot's event loop: it drives the sockets, handles the SDK's notices, and decides when the bot
//! leaves.

use super::env::{BotEnv, Exit, Next};
use super::{Bot, GIVE_UP_AFTER, record};
use crate::clock;
use crate::context::{BotSpec, Job, ShardContext};
use crate::tally::ClientLog;
use ironfield_client::{Dialer, Failure, Notice};
use ironfield_protocol::Time;
use ironfield_protocol::client::CloseReason;
use std::time::Duration;

/// How long after the measured time a bot stays, if it has caught up and all its inputs have
/// arrived.
const LINGER: Duration = Duration::from_millis(1500);

/// The reference player stays longer, so that it sees every turn that the others saw.
const REFERENCE_LINGER: Duration = Duration::from_millis(2500);

impl Bot {
    /// Does whatever is due, but at most `requests_max` of the things that the SDK asks of the
    /// game.
    pub fn step(&mut self, requests_max: usize, env: &mut BotEnv) -> Next {
        let mut now = clock::now();
        if let Some(screen) = self.screen.as_mut().filter(|_| self.caught_up)
            && !screen.begins_frame(now)
        {
            return Next::At(screen.next_frame);
        }
        if let Some(adversary) = &mut self.adversary
            && adversary.act(now, &mut self.session, self.sender.as_mut(), env.context)
        {
            self.exit = Some(Exit::Restarts);
        }
        if let Some(sender) = self.sender.as_mut().filter(|_| self.timings.is_live()) {
            sender.send_due(now, &self.match_plan, &mut self.session, env.context);
        }
        now = self.exchange(now, env.dialer);
        self.handle_notices(now, env);
        let finished = self.play(now, requests_max, env);
        if let Some(screen) = self.screen.as_mut().filter(|_| finished)
            && let Err(what) =
                screen.guess(now, &mut self.session, self.world.as_ref(), self.sender.as_ref(), env)
        {
            self.violation(env.counts, what);
        }
        self.handle_notices(now, env);
        if self.session.has_effects() {
            now = self.exchange(clock::now(), env.dialer);
        }
        self.recorder.iter_mut().for_each(|recorder| recorder.flush());
        let leaves_at = self.leaves_at(now, env.context);
        match self.exit {
            Some(exit) => Next::Gone(exit),
            None if now >= leaves_at.0 => Next::Gone(leaves_at.1),
            None if !finished => Next::Busy,
            None => Next::At(self.wakes_at(now, env.context).min(leaves_at.0)),
        }
    }

    /// Reads and writes the bot's sockets, and returns the time at which that was done.
    fn exchange(&mut self, before: Time, dialer: &mut Dialer) -> Time {
        self.sockets.drive(before, &mut self.session, dialer);
        let after = clock::now();
        if let Some(recorder) = &mut self.recorder {
            record::traffic(recorder, &mut self.session, before, after);
        }
        after
    }

    fn handle_notices(&mut self, now: Time, env: &mut BotEnv) {
        while let Some(notice) = self.session.next_notice() {
            // The SDK blames its snapshot when it is outvoted, even if the bot spoilt its own state.
            let is_spoilt = self.adversary.as_ref().is_some_and(|it| it.has_desynced());
            let trusts_snapshots = !self.match_plan.liars_can_win() && !is_spoilt;
            match notice {
                Notice::Connected { node, .. } => {
                    self.reconnecting = false;
                    self.timings.connected(now, node, env.context);
                }
                Notice::Interrupted => {
                    self.reconnecting = true;
                    self.timings.interrupted();
                }
                Notice::CaughtUp => self.caught_up = true,
                Notice::InputRefused { .. } if self.adversary.is_none() => {
                    env.counts.inputs_refused += u64::from(env.context.window.measures(now));
                }
                Notice::SnapshotRejected { turn } if trusts_snapshots => {
                    self.violation(
                        env.counts,
                        format!("P15: was served a bad snapshot of turn {turn}"),
                    );
                }
                Notice::OutOfSync { turn } if !self.match_plan.has_liars() => {
                    self.violation(env.counts, format!("P14: was outvoted at turn {turn}"));
                }
                Notice::Ended => self.exit = Some(Exit::Ended),
                Notice::Failed(failure) => self.failed(failure, env),
                _ => {}
            }
        }
        let level = self.caught_up && self.session.played_turns() == self.session.received_turns();
        if let Some(visit) = self.visit.filter(|_| level && !self.timings.has_joined()) {
            self.timings.joined(now, visit.asked_at, env);
        }
    }

    fn failed(&mut self, failure: Failure, env: &mut BotEnv) {
        let gone = failure == Failure::Closed(CloseReason::NoSuchMatch);
        if gone && self.seat.is_some() {
            env.context.post(Job::Enter(self.match_plan.key.next()));
        }
        match (failure, &mut self.adversary) {
            (Failure::BrokenChain { .. }, _) => {
                self.violation(env.counts, format!("P2: {failure}"))
            }
            // A misbehaving bot stayed away until its match had been archived, which is no fault of
            // the server.
            (_, Some(_)) if gone => return self.exit = Some(Exit::Left),
            (_, Some(adversary)) if adversary.caused(failure) => return,
            _ => eprintln!("{}: {failure}", self.name()),
        }
        self.exit = Some(Exit::Dropped);
    }

    fn wakes_at(&self, now: Time, context: &ShardContext) -> Time {
        let sends_at =
            self.sender.as_ref().map_or(Time::NEVER, |sender| sender.wakes_at(now, context));
        let draws_at =
            self.screen.as_ref().filter(|_| self.caught_up).map_or(Time::NEVER, |it| it.next_frame);
        let acts_at = self.adversary.as_ref().map_or(Time::NEVER, |it| it.wakes_at(now));
        self.sockets.deadline(&self.session).min(sends_at).min(acts_at).min(draws_at)
    }

    /// Returns whether the run is over for this bot, so that its next step will close its sockets.
    /// All bots leave together, which takes their thread long enough to delay the recorded ones.
    pub fn is_leaving(&self, context: &ShardContext) -> bool {
        if !self.timings.had_turn_since(context.window.end()) {
            return false;
        }
        let now = clock::now();
        now >= self.leaves_at(now, context).0
    }

    /// Returns when and why the bot will stop if nothing changes and its match does not end first.
    fn leaves_at(&self, now: Time, context: &ShardContext) -> (Time, Exit) {
        let end = context.window.end();
        let stays_until = self.visit.map_or(Time::NEVER, |visit| visit.leaves_at);
        if now < end.min(stays_until) {
            return (end.min(stays_until), Exit::Left);
        }
        let delayed = self.visit.is_some() && self.match_plan.spec.spectator_delay_turns > 0;
        // A recorded match is ended after the run, and its spectators see that end only after their
        // delay.
        let awaits_last_turn =
            self.recorder.is_some() || delayed && context.is_sampled(self.match_plan.key);
        let has_pending_inputs =
            self.sender.as_ref().is_some_and(|sender| sender.has_pending_inputs(context));
        let is_in = self.session.edge().is_some() && self.caught_up;
        if stays_until <= now.min(end) && self.timings.has_joined() {
            (now, Exit::Left)
        } else if is_in
            && !awaits_last_turn
            && !has_pending_inputs
            && (delayed || self.timings.had_turn_since(end))
        {
            (end + if self.checker.is_reference() { REFERENCE_LINGER } else { LINGER }, Exit::Left)
        } else {
            (end + GIVE_UP_AFTER, Exit::Dropped)
        }
    }

    /// Stops the bot and returns its log. If it is restarting, this also returns the spec of its
    /// next incarnation.
    pub fn finish(mut self, exit: Exit, env: &mut BotEnv) -> (ClientLog, Option<BotSpec>) {
        let (now, context) = (clock::now(), env.context);
        if let Some(recorder) = &mut self.recorder {
            if exit == Exit::Ended {
                // Traces are held back until a snapshot has loaded, which may have been in this last step.
                record::traffic(recorder, &mut self.session, now, now);
            }
            record::leave(recorder, now, exit);
        }
        if let Some(sender) = self.sender.take().filter(|_| exit != Exit::Ended) {
            sender
                .never_arrived(&self.match_plan, context)
                .for_each(|at| self.timings.command(at, None, env));
        }
        match self.visit.filter(|_| !self.timings.has_joined()) {
            Some(visit) if exit == Exit::Ended => self.timings.joined(now, visit.asked_at, env),
            Some(visit) => {
                env.counts.second(context.window.run_ms(visit.asked_at)).joins_failed += 1
            }
            None => {}
        }
        if self.seat.is_some() && self.match_plan.key.generation == 0 && self.incarnation == 0 {
            context.progress.seated(!self.timings.has_joined());
        }
        let next_spec = self.adversary.as_mut().and_then(|adversary| {
            adversary.settle(self.session.played_turns(), self.match_plan.key, env.counts);
            (exit == Exit::Restarts).then(|| adversary.next_incarnation())
        });
        let log =
            self.timings.finish(now, exit == Exit::Dropped, self.checker.into_fingerprints(), env);
        (log, next_spec)
    }
}
