//! Plays the part of a matchmaker: it creates, finds and ends matches through the API, and starts
//! the bots.
//!
//! Shards that share a match never talk to each other. Each asks for the match under the same
//! idempotency key, so the first creates it, the rest are given it, and none has to wait for a
//! shard that has died. A match that starts with old turns is the exception. The others leave it to
//! its home shard for a while, which spares them building and uploading its log.

use super::{anywhere, replays};
use crate::bot;
use crate::clock::{self, seconds};
use crate::context::{
    Assignment, Attempt, BotSpec, Finished, Job, JobQueue, RetryReason, Sampled, ShardContext,
    Visit,
};
use crate::history::Line;
use crate::plan::{MatchKey, MatchPlan, Spectator};
use crate::{lock, synthetic_log};
use ironfield_protocol::api::{MatchStatus, Pass, PassRequest, Phase};
use ironfield_protocol::{MatchId, Seat, Time};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(1);

/// A spectator that a full cell has refused for this long gives up, and counts as a failed join.
const FULL_CELL_RETRY_FOR: Duration = Duration::from_secs(2);
/// The same for a match that is meant to fill the cell. By then admission has measured the others.
const FILLING_RETRY_FOR: Duration = Duration::from_secs(12);
/// How long the home shard has to create a match with old turns before the other shards look for
/// it.
const HOME_HEAD_START: Duration = Duration::from_secs(2);
/// About how long the other shards look for it before they create it themselves. Later seats wait
/// longer.
const HOME_TIMEOUT: Duration = Duration::from_secs(20);
/// How long before a spectator asks the shard prepares for it. A real matchmaker knows its own
/// matches and is connected to their cells, whereas a search asks every host, and a first packet to
/// a machine can take seconds. The time is drawn from this range, so that the shards do not all
/// search for a famous match at once.
pub const PREPARE_AHEAD_S: Range<u32> = 12..27;
/// It prepares again this long before, which is recent enough for its connection to stay open.
const PREPARE_AGAIN_AHEAD_S: u32 = 3;
/// It prepares for one slot at most this often, or a large audience would swamp that slot's cell.
const PREPARED_FOR: Duration = Duration::from_secs(8);
const FINISHED_KEPT_MAX: usize = 1000;

/// The first matches in which this shard has players, each with their number.
fn own_first_matches(context: &ShardContext) -> impl Iterator<Item = (MatchKey, usize)> {
    let cell_of = |shard| context.assignment.layout.cell_of(shard);
    let is_near = move |&slot: &u32| {
        cell_of(context.placement.home(slot)) == cell_of(context.assignment.index)
    };
    let keys = (0..context.plan.slot_count()).filter(is_near).map(MatchKey::first);
    keys.map(|key| (key, own_seats(context, key).len())).filter(|&(_, seats)| seats > 0)
}

pub fn plan_first_matches(context: &ShardContext) {
    let (ramp, me) = (context.assignment.ramp, context.assignment.index);
    for (key, seats) in own_first_matches(context) {
        if context.plan.arrives_s(key.slot).is_none() {
            let share = context.plan.arrival_share(key.slot);
            let waits =
                context.placement.home(key.slot) != me && context.plan.match_plan(key).age > 0;
            let due = Time::from_nanos(ramp.from_ns) + ramp.length.mul_f64(share);
            context.progress.expect_seats(seats);
            context
                .jobs
                .post(due + HOME_HEAD_START * u32::from(waits), Attempt::first(Job::Enter(key)));
        }
    }
}

pub fn plan_preparations(context: &ShardContext) {
    for spectator in &context.spectators {
        for ahead_s in [fastrand::u32(PREPARE_AHEAD_S), PREPARE_AGAIN_AHEAD_S] {
            let due = context.window.at(spectator.join_s - f64::from(ahead_s));
            if due > clock::now() {
                context.jobs.post(due, Attempt::first(Job::Prepare(spectator.slot)));
            }
        }
    }
}

pub fn plan_measured_time(context: &ShardContext) {
    let post = |run_s, job| context.jobs.post(context.window.at(run_s), Attempt::first(job));
    for spectator in &context.spectators {
        post(spectator.join_s, Job::Watch(*spectator));
    }
    for (key, seats) in own_first_matches(context) {
        if let Some(due) = context.plan.arrives_s(key.slot).map(|run_s| context.window.at(run_s)) {
            context.progress.expect_seats(seats);
            context.jobs.post(due, Attempt { since: due, ..Attempt::first(Job::Enter(key)) });
        }
    }
    let (workload, layout) = (&context.plan.workload, &context.assignment.layout);
    let per_s: f64 = workload.replays.iter().map(|replays| replays.per_s).sum();
    let ours = (context.assignment.index..).step_by(layout.shards as usize);
    let times = ours.map(|number| f64::from(number + 1) / per_s);
    times
        .take_while(|run_s| (0.0..workload.duration_s).contains(run_s))
        .for_each(|run_s| post(run_s, Job::Replay));
}

pub fn end_sampled_matches(context: &ShardContext) {
    lock(&context.known_matches)
        .sampled
        .iter()
        .for_each(|(key, it)| context.post(Job::End(*key, it.id)));
}

pub fn serve(context: &ShardContext, queue: &JobQueue<Attempt>) {
    queue.serve(|Attempt { job, since, failures }| {
        let since = since.min(clock::now());
        let outcome = match job {
            Job::Enter(key) => enter(context, key, since, failures),
            Job::Prepare(slot) => return prepare(context, slot),
            Job::Watch(spectator) => watch(context, &spectator),
            Job::End(key, id) => end(context, key, id),
            Job::Replace(finished) => replace(context, finished),
            Job::Replay => replays::check_any(context),
            Job::Record(key, id) => replays::record(context, key, id, since),
        };
        let Err(why) = outcome else { return };
        let is_final = matches!(&why, RetryReason::Api(error) if error.is_final());
        if let RetryReason::Api(error) = &why {
            context.progress.last_error(error.to_string());
        }
        let is_turned_away = matches!((job, &why), (Job::Watch(_), RetryReason::Api(error)) if error.is_cell_full())
            && clock::now() > since + FULL_CELL_RETRY_FOR;
        if let (Job::Enter(key), RetryReason::Api(error)) = (job, &why)
            && let population = context.plan.population_of(key.slot)
            && context.plan.workload.matches[population].fills_the_cell
            && error.is_cell_full()
            && clock::now() > since + FILLING_RETRY_FOR
        {
            lock(&context.tally).populations[population].matches_refused += 1;
            return stop_expecting(context, key);
        }
        if is_final || is_turned_away || clock::now() > last_chance(context, job, since) {
            return give_up(context, job, since, &why);
        }
        let pause = RETRY_MAX.min(RETRY_MIN.saturating_mul(failures + 1));
        context.jobs.post(clock::now() + pause, Attempt { job, since, failures: failures + 1 });
    });
}

fn last_chance(context: &ShardContext, job: Job, since: Time) -> Time {
    let end = context.window.end();
    match job {
        Job::Enter(_) => end,
        Job::Replay => end.min(since + Duration::from_secs(10)),
        Job::End(_, id) if context.is_doomed(id) => since,
        Job::End(key, _) if !context.placement.is_sampled(key) => end,
        _ => end + bot::GIVE_UP_AFTER,
    }
}

fn give_up(context: &ShardContext, job: Job, since: Time, why: &RetryReason) {
    let why = match why {
        RetryReason::NotYet => "it was not ready".into(),
        RetryReason::Api(error) => error.to_string(),
    };
    match job {
        Job::Watch(spectator) => {
            lock(&context.tally).populations[context.plan.population_of(spectator.slot)]
                .second((spectator.join_s * 1e3) as u32)
                .joins_failed += 1;
        }
        // A replacement that was asked for just before the end is no loss.
        Job::Enter(key)
            if since + bot::GIVE_UP_AFTER < context.window.end() || key.generation == 0 =>
        {
            context.violation(key, format!("the match could not be created ({why})"));
            stop_expecting(context, key);
        }
        Job::Record(key, _) => {
            context.violation(key, format!("P18: no replay could be fetched ({why})"))
        }
        _ => {}
    }
}

fn stop_expecting(context: &ShardContext, key: MatchKey) {
    own_seats(context, key).iter().for_each(|_| context.progress.seated(key.generation == 0));
}

fn own_seats(context: &ShardContext, key: MatchKey) -> Vec<Seat> {
    let shards = context.placement.players_of(&context.plan, key.slot).zip(0..);
    shards
        .filter(|(shard, _)| *shard == context.assignment.index)
        .map(|(_, seat)| Seat(seat))
        .collect()
}

fn enter(
    context: &ShardContext,
    key: MatchKey,
    since: Time,
    failures: u32,
) -> Result<(), RetryReason> {
    let entered_before = {
        let entered = &mut lock(&context.known_matches).entered;
        let before = entered.get(&key.slot).copied();
        entered.insert(key.slot, before.unwrap_or(0).max(key.generation));
        before >= Some(key.generation)
    };
    if failures == 0 && (entered_before || clock::now() >= context.window.end()) {
        return Ok(());
    }
    let (match_plan, seats) = (Arc::new(context.plan.match_plan(key)), own_seats(context, key));
    let (status, passes) = obtain(context, &match_plan, &seats, since)?;
    if status.room.phase == Phase::Ended {
        // This shard was frozen or cut off for a whole match.
        context.post(Job::Enter(key.next()));
        return Ok(());
    }
    let (recorded, now) =
        (context.placement.is_sampled(key) && !context.is_doomed(status.id), clock::now());
    if recorded && context.placement.home(key.slot) == context.assignment.index {
        // Another shard may have asked first, though not before its turn in the ramp.
        let scattered = context.assignment.layout.scattered;
        let asked_at =
            if scattered { Time::from_nanos(context.assignment.ramp.from_ns) } else { since };
        lock(&context.known_matches)
            .sampled
            .insert(key, Sampled { id: status.id, asked_at, created_at: now });
        lock(&context.tally).rooms.push((key, status.id.group()));
        if now >= context.window.end() {
            context.post(Job::End(key, status.id));
        }
    }
    remember_for_spectators(context, &match_plan, &status);
    for pass in passes.into_iter().filter(|pass| pass.seat.is_some_and(|it| seats.contains(&it))) {
        context.admit(BotSpec {
            match_plan: match_plan.clone(),
            pass,
            visit: None,
            recorded,
            incarnation: 0,
        });
    }
    Ok(())
}

fn obtain(
    context: &ShardContext,
    match_plan: &MatchPlan,
    seats: &[Seat],
    since: Time,
) -> Result<(MatchStatus, Vec<Pass>), RetryReason> {
    if context.assignment.layout.anywhere {
        let created = anywhere::create(context, match_plan.key, since)?;
        return Ok((created.status, created.passes));
    }
    let (api, label) = (context.api_for(match_plan.key.slot), context.label(match_plan.key));
    if match_plan.age > 0 && context.placement.home(match_plan.key.slot) != context.assignment.index
    {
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
        if clock::now() < since + HOME_TIMEOUT * (1 + u32::from(seats[0].0)) / 2 {
            return Err(RetryReason::NotYet);
        }
    }
    let created = match match_plan.age {
        0 => api.create(&label, &match_plan.spec)?,
        _ => api.create_from(&label, build_log_when_idle(context, match_plan, &label))?,
    };
    Ok((created.status, created.passes))
}

/// Builds a match's old turns at idle priority. Hundreds of logs are built at once, and a real
/// matchmaker would not do that on the cores of servers and players. Each gets its own thread,
/// because a thread cannot raise its priority again.
fn build_log_when_idle(context: &ShardContext, match_plan: &MatchPlan, label: &str) -> Vec<u8> {
    let make = || {
        let unranked = libc::sched_param { sched_priority: 0 };
        // SAFETY: the kernel only reads `unranked`. On Linux it concerns only this thread.
        unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &unranked) };
        synthetic_log::build(match_plan, &context.plan.sources[match_plan.population], label)
    };
    std::thread::scope(|scope| scope.spawn(make).join().expect("a panic has been reported already"))
}

fn remember_for_spectators(
    context: &ShardContext,
    match_plan: &Arc<MatchPlan>,
    status: &MatchStatus,
) {
    let turns_left = match_plan.length.saturating_sub(status.room.turns);
    let until = clock::now() + match_plan.spec.period() * turns_left - RETRY_MAX;
    lock(&context.known_matches)
        .spectated
        .insert(match_plan.key.slot, (match_plan.clone(), status.id, until));
}

/// Finds the slot's match, and opens a connection to its cell. If this fails, the spectator's own
/// job does both.
fn prepare(context: &ShardContext, slot: u32) {
    let Assignment { layout, index, .. } = &context.assignment;
    {
        let (now, prepared) = (clock::now(), &mut lock(&context.known_matches).prepared);
        if prepared.get(&slot).is_some_and(|&at| now < at + PREPARED_FOR) {
            return;
        }
        prepared.insert(slot, now);
    }
    if layout.cell_of(context.placement.home(slot)) != layout.cell_of(*index) {
        let _ = context.api_for(slot).node();
    }
    let _ = locate(context, slot);
}

fn watch(context: &ShardContext, spectator: &Spectator) -> Result<(), RetryReason> {
    let (match_plan, id) = locate(context, spectator.slot)?;
    if context.is_doomed(id) {
        return Ok(());
    }
    // A league knows which of its matches will draw a crowd.
    let request =
        PassRequest { spectators: 1, audience: spectator.audience, ..PassRequest::default() };
    let pass =
        context.api_for(spectator.slot).passes(id, &request)?.pop().ok_or(RetryReason::NotYet)?;
    let asked_at = context.window.at(spectator.join_s);
    let visit = Visit {
        number: spectator.number,
        asked_at,
        leaves_at: asked_at + seconds(spectator.stay_s),
    };
    let recorded =
        context.placement.is_sampled(match_plan.key) && context.placement.records(spectator);
    context.admit(BotSpec { match_plan, pass, visit: Some(visit), recorded, incarnation: 0 });
    Ok(())
}

/// Returns the newest match in a slot, which it searches for unless the shard knows it.
fn locate(context: &ShardContext, slot: u32) -> Result<(Arc<MatchPlan>, MatchId), RetryReason> {
    let known = lock(&context.known_matches).spectated.get(&slot).cloned();
    if let Some((match_plan, id, _)) =
        known.filter(|&(_, id, until)| clock::now() < until || context.is_doomed(id))
    {
        return Ok((match_plan, id));
    }
    if context.assignment.layout.anywhere {
        return Err(RetryReason::NotYet);
    }
    let prefix = format!("{}-{slot}.", context.assignment.run);
    let numbered =
        |it: MatchStatus| Some((it.label.strip_prefix(&prefix)?.parse::<u32>().ok()?, it));
    // No replacement comes after the measured time, so then an ended match has to do.
    let over = clock::now() >= context.window.end();
    let watchable = |it: &MatchStatus| match it.room.phase {
        Phase::Loading => false,
        Phase::Ending | Phase::Ended => over,
        _ => true,
    };
    let found =
        context.api_for(slot).search(&prefix)?.into_iter().filter(watchable).filter_map(numbered);
    let (generation, status) =
        found.max_by_key(|(generation, _)| *generation).ok_or(RetryReason::NotYet)?;
    let match_plan = Arc::new(context.plan.match_plan(MatchKey { slot, generation }));
    remember_for_spectators(context, &match_plan, &status);
    Ok((match_plan, status.id))
}

fn end(context: &ShardContext, key: MatchKey, id: MatchId) -> Result<(), RetryReason> {
    close_record(context, key);
    Ok(context.api_for(key.slot).end(id).map(drop)?)
}

fn replace(context: &ShardContext, finished: Finished) -> Result<(), RetryReason> {
    close_record(context, finished.key);
    remember_end(context, finished);
    context.enter_next(finished.key);
    anywhere::repeat(context, finished);
    Ok(())
}

fn remember_end(context: &ShardContext, finished: Finished) {
    let known = &mut lock(&context.known_matches).finished;
    let is_news = !known.iter().rev().take(64).any(|it| it.id == finished.id);
    if finished.hash.is_some() && is_news && !context.is_doomed(finished.id) {
        known.push_back(finished);
        known.drain(..known.len().saturating_sub(FINISHED_KEPT_MAX));
    }
}

/// Writes a sampled match's own lines, the first time that its end is asked for or seen.
fn close_record(context: &ShardContext, key: MatchKey) {
    let Some(Sampled { id, asked_at, created_at }) =
        lock(&context.known_matches).sampled.remove(&key)
    else {
        return;
    };
    let (match_plan, history, room, now) =
        (context.plan.match_plan(key), &context.history, &key.to_string(), clock::now());
    let (rate, seats, preloaded) = (match_plan.spec.turn_hz, match_plan.spec.seats, match_plan.age);
    // A first match may wait for its players until the measured time begins; a replacement may not.
    let due = if key.generation == 0 { context.window.start().max(created_at) } else { created_at };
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
    context.post(Job::Record(key, id));
}
