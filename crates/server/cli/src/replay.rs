//! `ironfield replay`.

use crate::remote::Remote;
use anyhow::{Context, Result, bail, ensure};
use ironfield_demo_game::World;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Header, Replay};
use ironfield_protocol::turn::{Event, Item};
use ironfield_protocol::{MatchId, Seat, SeatSet, StateHash, TurnNumber};
use ironfield_server_api::Client;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Download an ended match's replay
    Fetch {
        id: MatchId,
        /// [default: ID.replay]
        #[arg(long, short)]
        out: Option<PathBuf>,
        #[command(flatten)]
        remote: Remote,
    },
    /// Show a replay's settings and events, with the seats' hashes at each divergence
    Inspect {
        file: PathBuf,
        /// Show every input too
        #[arg(long)]
        inputs: bool,
    },
    /// Check a replay's checksum and chain, and that it is complete. Exits with 1 if not
    Verify {
        file: PathBuf,
        /// Also play it with the reference game, and say which seats' hashes were right. Exits
        /// with 1 for a match of another game
        #[arg(long)]
        simulate: bool,
    },
}

pub async fn run(command: Command) -> Result<ExitCode> {
    match command {
        Command::Fetch { id, out, remote } => {
            let path = format!("/v1/matches/{id}/replay");
            let file = Client::bytes(remote.client()?.request(reqwest::Method::GET, &path)).await?;
            let turns = Replay::read(&file, BODY_BYTES_MAX)?.turn_count();
            let out = out.unwrap_or_else(|| format!("{id}.replay").into());
            std::fs::write(&out, &file).with_context(|| out.display().to_string())?;
            println!("{}: {turns} turns in {} bytes", out.display(), file.len());
        }
        Command::Inspect { file, inputs } => {
            let replay = Replay::read(&read(&file)?, BODY_BYTES_MAX)?;
            match inspect(&replay, inputs, &mut io::stdout().lock()) {
                Err(error) if error.kind() != io::ErrorKind::BrokenPipe => bail!(error),
                _ => {}
            }
        }
        Command::Verify { file, simulate } => {
            if let Err(error) = verify(&read(&file)?, simulate) {
                println!("{}: {error:#}", file.display());
                return Ok(ExitCode::FAILURE);
            }
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| path.display().to_string())
}

fn inspect(replay: &Replay, with_inputs: bool, out: &mut impl Write) -> io::Result<()> {
    let Header { match_id, label, spec } = replay.header();
    let (turns, inputs) = (replay.turn_count(), replay.turns().flat_map(|t| t.inputs()).count());
    let seconds = turns / u32::from(spec.turn_hz);
    writeln!(out, "match {match_id} {label:?}\n{}", serde_json::to_string(spec)?)?;
    writeln!(out, "{turns} turns ({}:{:02}), {inputs} inputs\n", seconds / 60, seconds % 60)?;
    for turn in replay.turns() {
        for item in turn.items() {
            let text = match item {
                Item::Event(Event::SnapshotDue) => continue,
                Item::Event(event) => describe(&event),
                Item::Input(input) if with_inputs => {
                    let bytes: String = input.payload.iter().map(|b| format!("{b:02x}")).collect();
                    format!("seat {} input {}: {bytes}", input.seat, input.seq)
                }
                Item::Input(_) => continue,
            };
            writeln!(out, "turn {:>6}  {text}", turn.number())?;
        }
    }
    Ok(())
}

pub fn describe(event: &Event) -> String {
    let list = |seats: &SeatSet| format!("{:?}", seats.iter().map(|s| s.0).collect::<Vec<_>>());
    let table = |hashes: &[(Seat, StateHash)]| -> String {
        hashes.iter().map(|(seat, hash)| format!("\n               seat {seat}: {hash}")).collect()
    };
    match event {
        Event::Started { present } => format!("started with seats {}", list(present)),
        Event::Joined { seat } => format!("seat {seat} joined"),
        Event::Left { seat } => format!("seat {seat} left"),
        Event::Dropped { seat } => format!("seat {seat} was dropped"),
        Event::Lagging { seats } => format!("lagging: seats {}", list(seats)),
        Event::PauseAsked { seats } => format!("asking to pause or resume: seats {}", list(seats)),
        Event::Paused => "paused".into(),
        Event::Resumed => "resumed".into(),
        Event::SnapshotDue => "snapshot due".into(),
        Event::Diverged(found) if found.minority.is_empty() => {
            format!("DIVERGED at turn {}, with no majority{}", found.turn, table(&found.hashes))
        }
        Event::Diverged(found) => {
            let (minority, hashes) = (list(&found.minority), table(&found.hashes));
            format!("DIVERGED at turn {}: seats {minority} are in the minority{hashes}", found.turn)
        }
        Event::Ending { reason } => format!("ending: {reason:?}").to_lowercase(),
        Event::Ended { hashes } => format!("ended{}", table(hashes)),
    }
}

fn verify(file: &[u8], simulate: bool) -> Result<()> {
    let replay = Replay::read(file, BODY_BYTES_MAX)?;
    let turns = replay.turn_count();
    ensure!(replay.is_complete(), "its {turns} turns are sound, but the match's end is missing");
    println!("{turns} turns, chained from the seed to the end");
    if simulate { check_hashes(&replay) } else { Ok(()) }
}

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
fn check_hashes(replay: &Replay) -> Result<()> {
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
