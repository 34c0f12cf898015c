//! Plays a replay with the reference game, to say which seats reported the right hashes.

use anyhow::{Result, ensure};
use ironfield_demo_game::World;
use ironfield_protocol::replay::Replay;
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Seat, StateHash, TurnNumber};

/// The hashes that seats reported for one turn, beside the reference game's own.
struct Comparison {
    turn: TurnNumber,
    simulated: StateHash,
    reported: Vec<(Seat, StateHash)>,
}

impl Comparison {
    fn has_match(&self) -> bool {
        self.reported.iter().any(|&(_, hash)| hash == self.simulated)
    }

    fn print(&self) {
        let Comparison { turn, simulated, reported } = self;
        let wrong = reported.iter().filter(|(_, hash)| hash != simulated).map(|(seat, _)| seat.0);
        match wrong.collect::<Vec<_>>() {
            wrong if wrong.is_empty() => {
                println!("turn {turn}: {simulated}, as {} seats reported", reported.len())
            }
            wrong => println!("turn {turn}: {simulated}; seats {wrong:?} reported otherwise"),
        }
    }
}

/// Says which seats' hashes were the reference game's. That verdict means nothing for another game,
/// so it is given only if the match's setup or a matching hash shows that this game was played.
pub fn check_hashes(replay: &Replay) -> Result<()> {
    let comparisons = simulate(replay);
    ensure!(
        ironfield_demo_game::is_setup(&replay.header().spec.setup)
            || comparisons.iter().any(Comparison::has_match),
        "this seems to be a match of another game: neither its setup nor any reported hash is the \
         reference game's. Check it with `check_determinism` from the SDK"
    );
    comparisons.iter().for_each(Comparison::print);
    let ended_well = |last: &Comparison| last.reported.is_empty() || last.has_match();
    ensure!(
        comparisons.last().is_some_and(ended_well),
        "no seat ended on the reference game's hash"
    );
    Ok(())
}

/// Plays the reference game, and gives a comparison for each divergence and then one for the end.
fn simulate(replay: &Replay) -> Vec<Comparison> {
    let (mut world, mut hashes) = (World::new(&replay.header().spec), Vec::new());
    let (mut ending, mut reports, mut final_hashes) = (0, Vec::new(), Vec::new());
    for turn in replay.turns() {
        world.step(&turn);
        hashes.push(world.hash());
        for event in turn.events() {
            match event {
                Event::Diverged(found) => reports.push((found.turn, found.hashes)),
                Event::Ending { .. } => ending = turn.number(),
                Event::Ended { hashes } => final_hashes = hashes,
                _ => {}
            }
        }
    }
    reports.push((ending, final_hashes));
    let compare = |(turn, reported)| {
        Some(Comparison { turn, simulated: *hashes.get(turn as usize)?, reported })
    };
    reports.into_iter().filter_map(compare).collect()
}
