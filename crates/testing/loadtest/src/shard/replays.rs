//! Downloads replays and plays them from the seed.

use super::Stage;
use super::matchmaker::{Later, api_for};
use crate::history::ClientLine;
use crate::plan::MatchKey;
use crate::{clock, lock};
use ironfield_demo_game::World;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Replay};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{MatchId, Time};
use std::time::Duration;

/// How long a sampled replay waits for a player's final hash to compare with.
const PLAYERS_PATIENCE: Duration = Duration::from_secs(5);

pub fn check_any(stage: &Stage) -> Result<(), Later> {
    let chosen = fastrand::choice(&lock(&stage.ledger).finished).map(|it| (it.key, it.id));
    let Some((key, id)) = chosen else { return Ok(()) };
    check(stage, key, id, &api_for(stage, key.slot).replay(id)?, |_, _| {});
    Ok(())
}

pub fn record(stage: &Stage, key: MatchKey, id: MatchId, since: Time) -> Result<(), Later> {
    let seen_to_end = lock(&stage.ledger).finished.iter().any(|it| it.id == id);
    if !seen_to_end && clock::now() < since + PLAYERS_PATIENCE {
        return Err(Later::NotYet);
    }
    let api = api_for(stage, key.slot);
    let asked_at = clock::now();
    let file = api.replay(id)?;
    let (mut pen, now) = (stage.history.pen(key, "replay".into()), clock::now());
    pen.write(asked_at, ClientLine::Join { role: "replay", seat: None, slow: false, cheat: false });
    let hash_every = stage.plan.game(key).spec.hash_every_turns;
    check(stage, key, id, &file, |turn, world| {
        pen.turn(now, turn);
        if turn.number().is_multiple_of(hash_every) {
            pen.write(now, ClientLine::Hash { n: turn.number(), hash: world.hash() });
        }
    });
    pen.write(now, ClientLine::Leave { early: false });
    pen.flush();
    Ok(())
}

/// Replays `file`, and compares its end with what the players saw, if any here has seen it.
fn check(
    stage: &Stage,
    key: MatchKey,
    id: MatchId,
    file: &[u8],
    mut each: impl FnMut(&Turn, &World),
) {
    let replay = match Replay::read(file, BODY_BYTES_MAX) {
        Ok(replay) => replay,
        Err(error) => return stage.violation(key, format!("P18: {error}")),
    };
    let mut world = World::new(&replay.header().spec);
    for turn in replay.turns() {
        world.step(&turn);
        each(&turn, &world);
    }
    let Some(seen) = lock(&stage.ledger).finished.iter().rfind(|it| it.id == id).copied() else {
        return;
    };
    if (replay.turn_count(), replay.link()) != (seen.turns, seen.link) {
        let (has, played) = (replay.turn_count(), seen.turns);
        stage.violation(
            key,
            format!("P18: the replay's {has} turns are not the {played} that were played"),
        );
    } else if Some(world.hash()) != seen.hash {
        stage.violation(key, "P14: the replay does not reach the players' hash".into());
    } else {
        lock(&stage.tally).populations[stage.plan.population_of(key.slot)].replays_checked += 1;
    }
}
