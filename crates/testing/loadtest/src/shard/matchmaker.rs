//! A shard's dealings with the API: creating, finding, watching and ending matches.
//!
//! Shards that share a match never talk. Each asks for it under the same idempotency key, so the
//! first creates it and the rest are given it, and none has to wait for a shard that has died.
//! Only an aged match is left to its home shard for a while, which spares the others its log.

use super::{Finished, Stage, replays};
use crate::api::{Api, ApiError};
use crate::bot::{self, Entry, Visit};
use crate::clock::{self, seconds};
use crate::history::Line;
use crate::plan::{Draw, MatchKey, MatchPlan, Viewer};
use crate::{inputs, lock};
use ironfield_protocol::api::{MatchStatus, Pass, PassRequest, Phase};
use ironfield_protocol::{MatchId, Seat, Time};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(1);
/// How long the home shard has to create an aged match before the others look, and then step in.
const HOME_HEAD_START: Duration = Duration::from_secs(2);
const HOME_PATIENCE: Duration = Duration::from_secs(20);
const FINISHED_KEPT_MAX: usize = 1000;

#[derive(Clone, Copy)]
pub enum Job {
    /// Put this shard's players into the match, creating it if need be.
    Enter(MatchKey),
    Watch(Viewer),
    End(MatchKey, MatchId),
    Replace(Finished),
    /// Check the replay of any finished match.
    Replay,
    /// Put a sampled match's replay into the history.
    Record(MatchKey, MatchId),
}

pub struct Attempt {
    job: Job,
    since: Time,
    failures: u32,
}

#[derive(Default)]
pub struct Ledger {
    /// The newest generation that has been entered, or is being, in each slot.
    entered: FxHashMap<u32, u32>,
    /// A match for spectators, and until when it cannot have reached its length.
    showing: FxHashMap<u32, (Arc<MatchPlan>, MatchId, Time)>,
    /// This shard's sampled matches that are still to be ended.
    sampled: BTreeMap<MatchKey, Sampled>,
    pub finished: VecDeque<Finished>,
}

struct Sampled {
    id: MatchId,
    asked_at: Time,
    created_at: Time,
}

/// Why a job has to be tried again.
pub enum Later {
    NotYet,
    Api(ApiError),
}

impl From<ApiError> for Later {
    fn from(error: ApiError) -> Later {
        Later::Api(error)
    }
}

impl Attempt {
    pub fn first(job: Job) -> Attempt {
        Attempt { job, since: Time::NEVER, failures: 0 }
    }
}

fn label(run: &str, key: MatchKey) -> String {
    format!("{run}-{key}")
}

pub fn plan_first_matches(stage: &Stage) {
    let (ramp, me) = (stage.assignment.ramp, stage.assignment.index);
    for key in (0..stage.plan.slot_count()).map(MatchKey::first) {
        let cell_of = |shard| stage.assignment.layout.cell_of(shard);
        let home = stage.placement.home(key.slot);
        let seats = if cell_of(home) == cell_of(me) { own_seats(stage, key).len() } else { 0 };
        if seats > 0 {
            let share = stage.plan.rng(Draw::Ramp, key.slot, 0).f64();
            let waits = home != me && stage.plan.game(key).age > 0;
            let due = Time::from_nanos(ramp.from_ns) + ramp.length.mul_f64(share);
            stage.progress.expect_seats(seats);
            stage
                .agenda
                .post(due + HOME_HEAD_START * u32::from(waits), Attempt::first(Job::Enter(key)));
        }
    }
}

pub fn plan_measured_time(stage: &Stage) {
    let post = |run_s, job| stage.agenda.post(stage.timetable.at(run_s), Attempt::first(job));
    stage.viewers.iter().for_each(|viewer| post(viewer.join_s, Job::Watch(*viewer)));
    let (workload, layout) = (&stage.plan.workload, &stage.assignment.layout);
    let per_s: f64 = workload.replays.iter().map(|replays| replays.per_s).sum();
    let ours = (stage.assignment.index..).step_by(layout.shards as usize);
    let times = ours.map(|number| f64::from(number + 1) / per_s);
    times
        .take_while(|run_s| (0.0..workload.duration_s).contains(run_s))
        .for_each(|run_s| post(run_s, Job::Replay));
}

pub fn end_sampled_matches(stage: &Stage) {
    lock(&stage.ledger).sampled.iter().for_each(|(key, it)| stage.post(Job::End(*key, it.id)));
}

pub fn serve(stage: &Stage) {
    stage.agenda.serve(|Attempt { job, since, failures }| {
        let since = since.min(clock::now());
        let outcome = match job {
            Job::Enter(key) => enter(stage, key, since, failures),
            Job::Watch(viewer) => watch(stage, &viewer),
            Job::End(key, id) => end(stage, key, id),
            Job::Replace(finished) => replace(stage, finished),
            Job::Replay => replays::check_any(stage),
            Job::Record(key, id) => replays::record(stage, key, id, since),
        };
        let Err(why) = outcome else { return };
        let is_final = matches!(&why, Later::Api(error) if error.is_final());
        if let Later::Api(error) = &why {
            stage.progress.trouble(error.to_string());
        }
        if is_final || clock::now() > last_chance(stage, job, since) {
            return give_up(stage, job, since, &why);
        }
        let pause = RETRY_MAX.min(RETRY_MIN.saturating_mul(failures + 1));
        stage.agenda.post(clock::now() + pause, Attempt { job, since, failures: failures + 1 });
    });
}

fn last_chance(stage: &Stage, job: Job, since: Time) -> Time {
    let end = stage.timetable.end();
    match job {
        Job::Enter(_) => end,
        Job::Replay => end.min(since + Duration::from_secs(10)),
        Job::End(key, _) if !stage.placement.is_sampled(key) => end,
        _ => end + bot::GIVE_UP_AFTER,
    }
}

fn give_up(stage: &Stage, job: Job, since: Time, why: &Later) {
    let why = match why {
        Later::NotYet => "it was not ready".into(),
        Later::Api(error) => error.to_string(),
    };
    match job {
        Job::Watch(viewer) => {
            lock(&stage.tally).populations[stage.plan.population_of(viewer.slot)].joins_failed += 1;
        }
        // A replacement that was asked for just before the end is no loss.
        Job::Enter(key)
            if since + bot::GIVE_UP_AFTER < stage.timetable.end() || key.generation == 0 =>
        {
            stage.violation(key, format!("the match could not be created ({why})"));
            own_seats(stage, key).iter().for_each(|_| stage.progress.seated(key.generation == 0));
        }
        Job::Record(key, _) => {
            stage.violation(key, format!("P18: no replay could be fetched ({why})"))
        }
        _ => {}
    }
}

fn own_seats(stage: &Stage, key: MatchKey) -> Vec<Seat> {
    let shards = stage.placement.players_of(&stage.plan, key.slot).zip(0..);
    shards
        .filter(|(shard, _)| *shard == stage.assignment.index)
        .map(|(_, seat)| Seat(seat))
        .collect()
}

/// Asks the hosts of the slot's cell: this shard's nearest first if it has one, else any.
pub fn api_for(stage: &Stage, slot: u32) -> Api {
    let super::Assignment { layout, index, .. } = &stage.assignment;
    let first = if layout.scattered { layout.rank(*index) } else { fastrand::u32(..) };
    stage.api_of(stage.placement.home(slot), first)
}

fn enter(stage: &Stage, key: MatchKey, since: Time, failures: u32) -> Result<(), Later> {
    let entered_before = {
        let entered = &mut lock(&stage.ledger).entered;
        let before = entered.get(&key.slot).copied();
        entered.insert(key.slot, before.unwrap_or(0).max(key.generation));
        before >= Some(key.generation)
    };
    if failures == 0 && (entered_before || clock::now() >= stage.timetable.end()) {
        return Ok(());
    }
    let (game, seats) = (Arc::new(stage.plan.game(key)), own_seats(stage, key));
    let (status, passes) = obtain(stage, &game, &seats, since)?;
    if status.room.phase == Phase::Ended {
        // This shard was frozen or cut off for a whole match.
        stage.post(Job::Enter(key.next()));
        return Ok(());
    }
    let (recorded, now) = (stage.placement.is_sampled(key), clock::now());
    if recorded && stage.placement.home(key.slot) == stage.assignment.index {
        // Another shard may have asked first, though not before its turn in the ramp.
        let scattered = stage.assignment.layout.scattered;
        let asked_at =
            if scattered { Time::from_nanos(stage.assignment.ramp.from_ns) } else { since };
        lock(&stage.ledger)
            .sampled
            .insert(key, Sampled { id: status.id, asked_at, created_at: now });
        lock(&stage.tally).rooms.push((key, status.id.group()));
        if now >= stage.timetable.end() {
            stage.post(Job::End(key, status.id));
        }
    }
    show(stage, &game, &status);
    for pass in passes.into_iter().filter(|pass| pass.seat.is_some_and(|it| seats.contains(&it))) {
        stage.admit(Entry { game: game.clone(), pass, visit: None, recorded, life: 0 });
    }
    Ok(())
}

fn obtain(
    stage: &Stage,
    game: &MatchPlan,
    seats: &[Seat],
    since: Time,
) -> Result<(MatchStatus, Vec<Pass>), Later> {
    let (api, label) = (api_for(stage, game.key.slot), label(&stage.assignment.run, game.key));
    if game.age > 0 && stage.placement.home(game.key.slot) != stage.assignment.index {
        let found = api.search(&label)?.into_iter().find(|status| status.label == label);
        if let Some(status) = found.filter(|status| status.room.phase != Phase::Loading) {
            let mut passes = Vec::new();
            for &seat in seats {
                passes.extend(
                    api.passes(status.id, &PassRequest { seat: Some(seat), ..Default::default() })?,
                );
            }
            return Ok((status, passes));
        }
        if clock::now() < since + HOME_PATIENCE * (1 + u32::from(seats[0].0)) / 2 {
            return Err(Later::NotYet);
        }
    }
    let created = match game.age {
        0 => api.create(&label, &game.spec)?,
        _ => api.create_from(&label, make_up_log(stage, game, &label))?,
    };
    Ok((created.status, created.passes))
}

/// In idle time alone: hundreds are made at once, which no real matchmaker does on the servers' and
/// players' cores. A thread cannot raise its priority again, so each gets its own.
fn make_up_log(stage: &Stage, game: &MatchPlan, label: &str) -> Vec<u8> {
    let make = || {
        let unranked = libc::sched_param { sched_priority: 0 };
        // SAFETY: the kernel only reads `unranked`. On Linux it concerns only this thread.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &unranked) };
        inputs::recorded_log(game, &stage.plan.sources[game.population], label)
    };
    std::thread::scope(|scope| scope.spawn(make).join().expect("a panic has been reported already"))
}

fn show(stage: &Stage, game: &Arc<MatchPlan>, status: &MatchStatus) {
    let turns_left = game.length.saturating_sub(status.room.turns);
    let until = clock::now() + game.spec.period() * turns_left - RETRY_MAX;
    lock(&stage.ledger).showing.insert(game.key.slot, (game.clone(), status.id, until));
}

fn watch(stage: &Stage, viewer: &Viewer) -> Result<(), Later> {
    let api = api_for(stage, viewer.slot);
    let known = lock(&stage.ledger).showing.get(&viewer.slot).cloned();
    let (game, id) = match known.filter(|(_, _, until)| clock::now() < *until) {
        Some((game, id, _)) => (game, id),
        None => find_newest(stage, &api, viewer.slot)?,
    };
    let request = PassRequest { spectators: 1, ..PassRequest::default() };
    let pass = api.passes(id, &request)?.pop().ok_or(Later::NotYet)?;
    let asked_at = stage.timetable.at(viewer.join_s);
    let visit =
        Visit { number: viewer.number, asked_at, leaves_at: asked_at + seconds(viewer.stay_s) };
    let recorded = stage.placement.is_sampled(game.key) && stage.placement.records(viewer);
    stage.admit(Entry { game, pass, visit: Some(visit), recorded, life: 0 });
    Ok(())
}

fn find_newest(stage: &Stage, api: &Api, slot: u32) -> Result<(Arc<MatchPlan>, MatchId), Later> {
    let prefix = format!("{}-{slot}.", stage.assignment.run);
    let numbered =
        |it: MatchStatus| Some((it.label.strip_prefix(&prefix)?.parse::<u32>().ok()?, it));
    // No replacement comes after the measured time, so then an ended match has to do.
    let over = clock::now() >= stage.timetable.end();
    let watchable = |it: &MatchStatus| match it.room.phase {
        Phase::Loading => false,
        Phase::Ending | Phase::Ended => over,
        _ => true,
    };
    let found = api.search(&prefix)?.into_iter().filter(watchable).filter_map(numbered);
    let (generation, status) =
        found.max_by_key(|(generation, _)| *generation).ok_or(Later::NotYet)?;
    let game = Arc::new(stage.plan.game(MatchKey { slot, generation }));
    show(stage, &game, &status);
    Ok((game, status.id))
}

fn end(stage: &Stage, key: MatchKey, id: MatchId) -> Result<(), Later> {
    close_record(stage, key);
    Ok(api_for(stage, key.slot).end(id).map(drop)?)
}

fn replace(stage: &Stage, finished: Finished) -> Result<(), Later> {
    close_record(stage, finished.key);
    let known = &mut lock(&stage.ledger).finished;
    let is_news = !known.iter().rev().take(64).any(|it| it.id == finished.id);
    if finished.hash.is_some() && is_news {
        known.push_back(finished);
        known.drain(..known.len().saturating_sub(FINISHED_KEPT_MAX));
    }
    stage.post(Job::Enter(finished.key.next()));
    Ok(())
}

/// Writes a sampled match's own lines, the first time that its end is asked for or seen.
fn close_record(stage: &Stage, key: MatchKey) {
    let Some(Sampled { id, asked_at, created_at }) = lock(&stage.ledger).sampled.remove(&key)
    else {
        return;
    };
    let (game, history, room, now) =
        (stage.plan.game(key), &stage.history, &key.to_string(), clock::now());
    let (rate, seats, preloaded) = (game.spec.turn_hz, game.spec.seats, game.age);
    // A first match may wait for its players until the measured time begins; a replacement may not.
    let due =
        if key.generation == 0 { stage.timetable.start().max(created_at) } else { created_at };
    history.write(&Line::Room {
        t: history.t(asked_at),
        room,
        rate,
        seats,
        preloaded,
        id: id.to_string(),
    });
    history.write(&Line::Start { t: history.t(due.min(now)), room });
    history.write(&Line::End { t: history.t(now), room });
    stage.post(Job::Record(key, id));
}
