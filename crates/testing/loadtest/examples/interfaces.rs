//! Times what a backend and a game ask of three hosts on this machine, for a small match, a long one and a wide one.
//!
//! After a release build: `cargo run --release -p ironfield-loadtest --example interfaces`. The game does nothing, so a
//! join's time is that of the SDK and the servers. `web/test/benchmark.ts` times the TypeScript SDK.

mod recorded;

use anyhow::{Result, ensure};
use clap::Parser;
use ironfield_client::{Client, Options, Request};
use ironfield_loadtest::api::{Api, retry_for};
use ironfield_loadtest::cluster::{Cluster, Launch};
use ironfield_protocol::api::{FeedPage, Pass, PassRequest};
use ironfield_protocol::{MatchSpec, Seat, TurnNumber};
use std::path::PathBuf;
use std::time::{Duration, Instant};

const WAIT_MAX: Duration = Duration::from_secs(120);

/// The seats, turns a second and minutes of each match.
const SIZES: [(u8, u8, u32); 3] = [(3, 12, 1), (2, 50, 170), (97, 24, 35)];

#[derive(Parser)]
struct Args {
    #[arg(long, env = "IRONFIELD", default_value = "target/release/ironfield")]
    binary: PathBuf,
    /// How many results the feed is to have.
    #[arg(long, default_value_t = 1300)]
    results: usize,
}

/// Prints how long `work` takes: the median, if it is done several `times`.
fn time<T>(name: &str, times: usize, mut work: impl FnMut(usize) -> Result<T>) -> Result<T> {
    let (mut took, mut last) = (Vec::new(), None);
    for number in 0..times {
        let began = Instant::now();
        last = Some(work(number)?);
        took.push(began.elapsed());
    }
    took.sort();
    println!("{:9.1} ms  {name}", 1000.0 * took[times / 2].as_secs_f64());
    Ok(last.expect("it is done at least once"))
}

fn main() -> Result<()> {
    let (args, dir) = (Args::parse(), tempfile::tempdir()?);
    let cluster = Cluster::start(Launch::new(args.binary.canonicalize()?, dir.path()))?;
    let api = Api::new(cluster.access())?;
    retry_for(WAIT_MAX, || api.create("first", &MatchSpec::default()))?;
    for (seats, turn_hz, minutes) in SIZES {
        println!("{seats} seats, {turn_hz} turns a second, {minutes} minutes");
        let spec = MatchSpec { turn_hz, ..MatchSpec::with_seats(seats) };
        time_match(&api, &spec, minutes * 60 * u32::from(turn_hz))?;
    }
    println!("{} results", args.results);
    time_feed(&api, args.results)
}

fn time_match(api: &Api, spec: &MatchSpec, turns: TurnNumber) -> Result<()> {
    let label = |name: &str| format!("{name}-{}", spec.seats);
    let new = time("create", 9, |it| Ok(api.create(&label(&it.to_string()), spec)?))?;
    let passes = |request| Ok(api.passes(new.status.id, &request)?);
    time("a seat's pass", 9, |_| {
        passes(PassRequest { seat: Some(Seat(0)), ..Default::default() })
    })?;
    time("300 spectators' passes", 1, |_| {
        passes(PassRequest { spectators: 300, ..Default::default() })
    })?;
    time("join", 1, |_| join(&new.passes[0], 0))?;

    let log = recorded::record(spec, turns)?;
    let name = format!("create from a replay of {} kB", log.len() / 1000);
    let old = time(&name, 1, |_| Ok(api.create_from(&label("old"), log.clone())?))?;
    let id = old.status.id;
    time("join, and play every turn", 1, |_| join(&old.passes[0], turns))?;
    time("status", 9, |_| Ok(api.inspect(id)?))?;
    time("fork it live", 1, |_| Ok(api.fork(id, &label("live"))?))?;
    time("end", 1, |_| Ok(api.end(id)?))?;
    time("its replay at once", 1, |_| Ok(retry_for(WAIT_MAX, || api.replay(id))?))?;
    time("its replay again", 3, |_| Ok(api.replay(id)?))?;
    time("fork it ended", 1, |_| Ok(api.fork(id, &label("ended"))?)).map(drop)
}

/// Returns once the game has been told to begin, and has been given this many turns.
fn join(pass: &Pass, turns: TurnNumber) -> Result<()> {
    let (mut client, began) = (Client::connect(pass.clone(), Options::default())?, Instant::now());
    while client.spec().is_none() || client.played_turns() < turns {
        match client.next_request() {
            Some(Request::Hash { turn }) => client.report(turn, 0u64),
            Some(_) => {}
            None => {
                ensure!(began.elapsed() < WAIT_MAX, "it has {} turns", client.played_turns());
                client.wait(Duration::from_millis(50));
            }
        }
    }
    Ok(())
}

fn time_feed(api: &Api, results: usize) -> Result<()> {
    let read = |cursor: &str, wait_s: u32| -> Result<FeedPage> {
        Ok(retry_for(WAIT_MAX, || api.get(&format!("/v1/feed?cursor={cursor}&wait={wait_s}")))?)
    };
    let read_until = |mut cursor: String, mut count: usize| {
        while count > 0 {
            let page = read(&cursor, 2)?;
            (cursor, count) = (page.cursor, count.saturating_sub(page.events.len()));
        }
        Ok(cursor)
    };
    let play = |label: String| -> Result<()> {
        let id = retry_for(WAIT_MAX, || api.create(&label, &MatchSpec::default()))?.status.id;
        Ok(retry_for(WAIT_MAX, || api.end(id)).map(drop)?)
    };
    let cursor = time("the feed, with three", 1, |_| read_until(String::new(), SIZES.len()))?;
    play("one".into())?;
    let cursor = time("from an end to its result", 1, |_| read_until(cursor.clone(), 1))?;

    const CALLERS: usize = 100;
    time("create and end them, 100 at once", 1, |_| {
        std::thread::scope(|scope| {
            let share = |first| (first..results).step_by(CALLERS).map(|it| format!("many-{it}"));
            let callers = (0..CALLERS).map(|it| scope.spawn(move || share(it).try_for_each(play)));
            Vec::from_iter(callers).into_iter().try_for_each(|it| it.join().expect("no panic"))
        })
    })?;
    time("until the feed has them", 1, |_| read_until(cursor.clone(), results))?;
    time("the feed, with all", 3, |_| read_until(String::new(), results))?;
    let search = |_| Ok(api.get::<serde_json::Value>("/v1/search?label=many-77")?);
    time("a search among them", 3, search).map(drop)
}
