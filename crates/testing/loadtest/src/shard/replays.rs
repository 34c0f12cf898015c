//! Downloads replays, and checks each by playing it from the start.

use crate::context::{RetryReason, ShardContext};
use crate::history::ClientLine;
use crate::plan::MatchKey;
use crate::{clock, lock};
use ironfield_demo_game::World;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchId, Time};
use std::time::Duration;

/// How long the check of a sampled replay waits for a player's final hash to compare with.
const FINAL_HASH_TIMEOUT: Duration = Duration::from_secs(5);

pub fn check_any(context: &ShardContext) -> Result<(), RetryReason> {
    let chosen = fastrand::choice(&lock(&context.known_matches).finished).map(|it| (it.key, it.id));
    let Some((key, id)) = chosen else { return Ok(()) };
    check(context, key, id, &context.api_for(key.slot).replay(id)?, |_, _| {});
    Ok(())
}

pub fn record(
    context: &ShardContext,
    key: MatchKey,
    id: MatchId,
    since: Time,
) -> Result<(), RetryReason> {
    let seen_to_end = lock(&context.known_matches).finished.iter().any(|it| it.id == id);
    if !seen_to_end && clock::now() < since + FINAL_HASH_TIMEOUT {
        return Err(RetryReason::NotYet);
    }
    let api = context.api_for(key.slot);
    let asked_at = clock::now();
    let file = api.replay(id)?;
    let (mut recorder, now) = (context.history.recorder(key, "replay".into()), clock::now());
    recorder.write(
        asked_at,
        ClientLine::Join { role: "replay", seat: None, slow: false, cheat: false, lag: 0 },
    );
    let hash_every = context.plan.match_plan(key).spec.hash_every_turns;
    check(context, key, id, &file, |turn, world| {
        recorder.turn(now, turn);
        if turn.number().is_multiple_of(hash_every) {
            recorder.write(now, ClientLine::Hash { n: turn.number(), hash: world.hash() });
        }
    });
    recorder.write(now, ClientLine::Leave { early: false });
    recorder.flush();
    Ok(())
}

/// Plays the replay in `file`, and compares its end with what the players saw, if any player of
/// this shard saw the end.
fn check(
    context: &ShardContext,
    key: MatchKey,
    id: MatchId,
    file: &[u8],
    mut each: impl FnMut(&Turn, &World),
) {
    let replay = match Replay::read(file, BODY_BYTES_MAX) {
        Ok(replay) => replay,
        Err(error) => return context.violation(key, format!("P18: {error}")),
    };
    let mut world = World::new(&replay.header().spec);
    for turn in replay.turns() {
        world.step(&turn);
        each(&turn, &world);
    }
    let Some(seen) = lock(&context.known_matches).finished.iter().rfind(|it| it.id == id).copied()
    else {
        return;
    };
    if (replay.turn_count(), replay.link()) != (seen.turns, seen.link) {
        let (has, played) = (replay.turn_count(), seen.turns);
        context.violation(
            key,
            format!("P18: the replay's {has} turns are not the {played} that were played"),
        );
    } else if Some(world.hash()) != seen.hash {
        context.violation(key, "P14: the replay does not reach the players' hash".into());
    } else {
        lock(&context.tally).populations[context.plan.population_of(key.slot)].replays_checked += 1;
    }
}
