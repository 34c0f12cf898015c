//! Measures how soon a long match is being played again, after a suspension and a power cut of its whole cell.
//!
//! It starts three hosts, and exits with 1 if a player did not start from the last turn's snapshot, or was late.

mod recorded;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use ironfield_client::{Client, Options, Request};
use ironfield_demo_game::World;
use ironfield_loadtest::api::{Api, retry_for};
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_protocol::api::{Created, Phase};
use ironfield_protocol::{MatchSpec, TurnNumber};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

const WAIT_MAX: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Args {
    #[arg(long, env = "IRONFIELD", default_value = "target/release/ironfield")]
    binary: PathBuf,
    #[arg(long, default_value_t = 120)]
    minutes: u32,
    #[arg(long, default_value_t = 2)]
    seats: u8,
    #[arg(long, default_value_t = 10)]
    turn_hz: u8,
    #[arg(long, default_value_t = 2_000_000)]
    state_bytes: u32,
    /// The time from the request to fork until every player has a new turn.
    #[arg(long, default_value_t = 5.0)]
    bound_s: f64,
}

fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let cluster = Cluster::start(Launch::new(args.binary.canonicalize()?, dir.path()))?;
    let api = Api::new(cluster.access())?;
    let setup = ironfield_demo_game::setup(args.state_bytes);
    let spec = MatchSpec { turn_hz: args.turn_hz, setup, ..MatchSpec::with_seats(args.seats) };
    let log = recorded::record(&spec, args.minutes * 60 * u32::from(args.turn_hz))?;
    let parent = retry_for(WAIT_MAX, || api.create_from("parent", log.clone()))?;
    play(&parent)?;

    let (id, began) = (parent.status.id, Instant::now());
    let suspended = retry_for(WAIT_MAX, || api.suspend(id))?;
    let suspend_s = began.elapsed().as_secs_f64();
    cluster.cut_power()?;
    cluster.nodes().iter().try_for_each(|node| cluster.restart(node.id))?;
    cluster.nodes().iter().try_for_each(|node| cluster.await_ready(node.id))?;
    ensure!(retry_for(WAIT_MAX, || api.inspect(id))?.room.phase == Phase::Ended, "it is not over");

    let began = Instant::now();
    let fork = retry_for(WAIT_MAX, || api.fork(id, "fork"))?;
    let fork_s = began.elapsed().as_secs_f64();
    let restored = play(&fork)?;
    let playing_s = began.elapsed().as_secs_f64();
    let turns = fork.status.room.turns;
    println!(
        "{turns} turns: suspended in {suspend_s:.2} s, forked in {fork_s:.2} s, playing after {playing_s:.2} s"
    );
    let kept = &suspended.archived_snapshots;
    ensure!(
        restored.iter().all(|&it| it == Some(turns - 1)),
        "began from {restored:?}, of {kept:?}"
    );
    ensure!(playing_s <= args.bound_s, "that is over {} s", args.bound_s);
    Ok(())
}

/// Seats a player in each seat, who plays to the match's end. Once each has been given a new turn, this returns the
/// snapshots that they began from.
fn play(created: &Created) -> Result<Vec<Option<TurnNumber>>> {
    let ((started, starts), first_new) = (mpsc::channel(), created.status.room.turns);
    for pass in &created.passes {
        let (mut client, started) =
            (Client::connect(pass.clone(), Options::default())?, started.clone());
        std::thread::spawn(move || {
            let (mut world, mut restored) = (World::new(&MatchSpec::default()), None);
            while !client.is_over() {
                match client.next_request() {
                    Some(Request::Begin { spec }) => world = World::new(&spec),
                    Some(Request::Restore { turn, state }) => {
                        (world, restored) =
                            (World::decode(&state).expect("it was vouched for"), Some(turn));
                        client.restored(Some(world.hash()));
                    }
                    Some(Request::Play(turn)) => {
                        world.step(&turn.turn());
                        (turn.turn().number() == first_new).then(|| started.send(restored));
                    }
                    Some(Request::Hash { turn }) => client.report(turn, world.hash()),
                    Some(Request::Save { turn }) => client.save(turn, world.hash(), world.encode()),
                    None => client.wait(Duration::from_millis(50)),
                }
            }
        });
    }
    created
        .passes
        .iter()
        .map(|_| starts.recv_timeout(WAIT_MAX).context("a player got no new turn"))
        .collect()
}
