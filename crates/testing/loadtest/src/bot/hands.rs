//! A player's inputs, from when it means to send each until it finds it in a turn.

use crate::clock;
use crate::inputs::Cursor;
use crate::plan::MatchPlan;
use crate::shard::Stage;
use fastrand::Rng;
use ironfield_client::Session;
use ironfield_demo_game::Script;
use ironfield_protocol::turn::Input;
use ironfield_protocol::{InputSeq, Seat, Time, TurnNumber};
use std::collections::VecDeque;
use std::time::Duration;

/// What P9 allows for timers, over any number of turns.
const PACE_SLACK: Duration = Duration::from_millis(5);
/// How soon to try again when the SDK's window is full.
const BACKLOG_RETRY: Duration = Duration::from_millis(20);
const FLOOD_INPUT_BYTES: usize = 64;

pub struct Hands {
    cursor: Cursor,
    script: Script,
    period: Duration,
    /// The next input. One that cannot be sent yet keeps its time, and holds up the rest.
    meant_at: Time,
    size: usize,
    first_seq: Option<InputSeq>,
    waiting: VecDeque<Sent>,
    /// This turn closed no earlier than this, since it holds an input that was sent then.
    anchor: Option<(TurnNumber, Time)>,
}

struct Sent {
    seq: InputSeq,
    meant_at: Time,
    sent_at: Time,
    payload: Vec<u8>,
}

impl Hands {
    pub fn new(game: &MatchPlan, seat: Seat, life: u32, stage: &Stage) -> Hands {
        let mut rng = Rng::with_seed(game.spec.seed ^ u64::from(life + 1) << 56);
        let seed = (0..=seat.0).fold(0, |_, _| rng.u64(..));
        Hands {
            cursor: stage.plan.sources[game.population].cursor(Rng::with_seed(seed)),
            script: Script::new(seed, seat),
            period: game.spec.period(),
            meant_at: Time::NEVER,
            size: 0,
            first_seq: None,
            waiting: VecDeque::new(),
            anchor: None,
        }
    }

    pub fn begin(&mut self, now: Time, game: &MatchPlan, stage: &Stage) {
        self.meant_at = now;
        self.draw_next(game, stage);
    }

    /// Time passes faster for a player while its match surges.
    fn draw_next(&mut self, game: &MatchPlan, stage: &Stage) {
        let mut left_s;
        (left_s, self.size) = stage.plan.sources[game.population].next(&mut self.cursor);
        loop {
            let (mut speed, mut changes_at) = (1.0, Time::NEVER);
            for surge in &game.surges {
                let [from, until] = [surge.from_s, surge.until_s].map(|s| stage.timetable.at(s));
                speed *= if (from..until).contains(&self.meant_at) { surge.what } else { 1.0 };
                let later = [from, until].into_iter().filter(|&edge| edge > self.meant_at);
                changes_at = later.fold(changes_at, Time::min);
            }
            let due = self.meant_at + clock::seconds(left_s / speed);
            if due <= changes_at {
                return self.meant_at = due;
            }
            left_s -= (changes_at - self.meant_at).as_secs_f64() * speed;
            self.meant_at = changes_at;
        }
    }

    pub fn send_due(&mut self, now: Time, game: &MatchPlan, session: &mut Session, stage: &Stage) {
        while self.meant_at <= now.min(stage.timetable.end())
            && self.send(now, self.meant_at, self.size, session)
        {
            self.draw_next(game, stage);
        }
    }

    pub fn flood(&mut self, now: Time, session: &mut Session) {
        while self.send(now, now, FLOOD_INPUT_BYTES, session) {}
    }

    fn send(&mut self, now: Time, meant_at: Time, size: usize, session: &mut Session) -> bool {
        let payload = self.script.order(size);
        let Ok(seq) = session.send(now, &payload) else { return false };
        self.first_seq.get_or_insert(seq);
        self.waiting.push_back(Sent { seq, meant_at, sent_at: now, payload });
        true
    }

    pub fn wakes_at(&self, now: Time, stage: &Stage) -> Time {
        match self.meant_at {
            at if at > stage.timetable.end() => Time::NEVER,
            at if at <= now && !self.waiting.is_empty() => now + BACKLOG_RETRY,
            at => at,
        }
    }

    /// Takes an input of this seat from turn `number`. `settled` learns when each input whose fate
    /// is now known was meant to be sent, and whether it landed.
    pub fn landed(
        &mut self,
        input: &Input,
        number: TurnNumber,
        mut settled: impl FnMut(Time, bool),
    ) -> Result<(), String> {
        if self.first_seq.is_none_or(|first| input.seq < first) {
            return Ok(()); // From the recorded log, or from an earlier life.
        }
        while let Some(passed_over) = self.waiting.pop_front_if(|sent| sent.seq < input.seq) {
            settled(passed_over.meant_at, false);
        }
        let sent = self.waiting.pop_front_if(|sent| sent.seq == input.seq);
        let sent = sent.filter(|sent| sent.payload == input.payload);
        let sent =
            sent.ok_or_else(|| format!("P6: input {} is not one that was sent", input.seq))?;
        settled(sent.meant_at, true);
        if self.earliest_close(number) < sent.sent_at {
            self.anchor = Some((number, sent.sent_at));
        }
        Ok(())
    }

    fn earliest_close(&self, number: TurnNumber) -> Time {
        let later =
            |(turn, at): (TurnNumber, Time)| Some(at + self.period * number.checked_sub(turn)?);
        self.anchor.and_then(later).unwrap_or(Time::ZERO)
    }

    pub fn check_pace(&self, now: Time, number: TurnNumber) -> Result<(), String> {
        let early = self.earliest_close(number) - now;
        if early > PACE_SLACK { Err(format!("P9: the match is {early:?} fast")) } else { Ok(()) }
    }

    pub fn is_owed(&self, stage: &Stage) -> bool {
        !self.waiting.is_empty() || self.meant_at <= stage.timetable.end()
    }

    /// When each input was meant to be sent that is in no turn, whether it got out or not.
    pub fn never_arrived(mut self, game: &MatchPlan, stage: &Stage) -> impl Iterator<Item = Time> {
        let mut lost: Vec<_> = self.waiting.iter().map(|sent| sent.meant_at).collect();
        while self.meant_at <= clock::now().min(stage.timetable.end()) {
            lost.push(self.meant_at);
            self.draw_next(game, stage);
        }
        lost.into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::inputs::Source;

    fn at(ms: u64) -> Time {
        Time::ZERO + Duration::from_millis(ms)
    }

    /// Inputs 5, 6 and 7 were sent at 1,000 ms.
    fn hands() -> Hands {
        let sent =
            |seq| Sent { seq, meant_at: at(seq.into()), sent_at: at(1000), payload: vec![1] };
        Hands {
            cursor: Source::Poisson { per_s: 1.0, bytes: [1, 1] }.cursor(Rng::with_seed(0)),
            script: Script::new(0, Seat(0)),
            period: Duration::from_millis(100),
            meant_at: Time::NEVER,
            size: 1,
            first_seq: Some(5),
            waiting: (5..8).map(sent).collect(),
            anchor: None,
        }
    }

    #[test]
    fn an_input_that_is_skipped_repeated_or_altered_shows() {
        let (mut hands, mut fates) = (hands(), Vec::new());
        let mut land = |seq, payload| {
            hands.landed(&Input { seat: Seat(0), seq, payload }, 9, |at, landed| {
                fates.push((at, landed))
            })
        };
        assert!(land(4, &[9]).is_ok() && land(6, &[1]).is_ok());
        assert!(land(6, &[1]).is_err() && land(7, &[2]).is_err());
        assert_eq!(fates, [(at(5), false), (at(6), true)]);
    }

    #[test]
    fn a_turn_that_comes_too_soon_shows() {
        let mut hands = hands();
        hands.landed(&Input { seat: Seat(0), seq: 5, payload: &[1] }, 9, |_, _| {}).unwrap();
        assert!(hands.check_pace(at(1995), 19).is_ok() && hands.check_pace(at(1994), 19).is_err());
    }
}
