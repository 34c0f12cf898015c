//! `ironfield replay`: downloads, prints and checks replay files.

#[cfg(feature = "bots")]
mod simulate;

use crate::remote::Remote;
use anyhow::{Context, Result, bail, ensure};
use ironfield_protocol::replay::{BODY_BYTES_MAX, Header, Replay};
use ironfield_protocol::turn::{Event, Item};
use ironfield_protocol::{MatchId, Seat, SeatSet, StateHash};
use ironfield_server_api::Client;
#[cfg(feature = "bots")]
use simulate::check_hashes;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

const NO_END: &str = "the match's end is missing, as it is if the match was cut off";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Download the replay of a match that has ended or been cut off
    Fetch {
        id: MatchId,
        /// [default: ID.replay]
        #[arg(long, short)]
        out: Option<PathBuf>,
        /// Include the players, times and outcomes. That makes a file of version 2
        #[arg(long)]
        with_result: bool,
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
        Command::Fetch { id, out, with_result, remote } => {
            let query = if with_result { "?version=2" } else { "" };
            let path = format!("/v1/matches/{id}/replay{query}");
            let file = Client::bytes(remote.client()?.request(reqwest::Method::GET, &path)).await?;
            let replay = Replay::read(&file, BODY_BYTES_MAX)?;
            let (sent, turns) = (replay.header().match_id, replay.turn_count());
            anyhow::ensure!(sent == id, "the server sent the replay of match {sent}");
            let out = out.unwrap_or_else(|| format!("{id}.replay").into());
            std::fs::write(&out, &file).with_context(|| out.display().to_string())?;
            println!("{}: {turns} turns in {} bytes", out.display(), file.len());
            if !replay.is_complete() {
                println!("the match was cut off, so it has no end and no result");
            }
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
    if let Some(result) = replay.result() {
        writeln!(out, "{}", serde_json::to_string(result)?)?;
    }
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
    if !replay.is_complete() {
        writeln!(out, "{NO_END}")?;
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
        Event::Assigned { seat, data } => {
            format!("seat {seat} was assigned, with {} bytes", data.len())
        }
        Event::BackendInput { payload } => format!("{} bytes from the backend", payload.len()),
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
    ensure!(replay.is_complete(), "its {turns} turns are sound, but {NO_END}");
    println!("{turns} turns, chained from the seed to the end");
    if simulate { check_hashes(&replay) } else { Ok(()) }
}

#[cfg(not(feature = "bots"))]
fn check_hashes(_: &Replay) -> Result<()> {
    bail!("--simulate needs the reference game, which a production build leaves out")
}
