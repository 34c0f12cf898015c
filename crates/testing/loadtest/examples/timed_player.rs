//! The native players of `scripts/browser-loss`. `web/test/support/timed-players.ts` does the same in Chromium.
//!
//! Its arguments are the seconds to play for, a `trust.pem` and passes. It prints a line of JSON for each pass.

use anyhow::{Context, Result};
use ironfield_client::{Client, Options, Request, Trust};
use serde_json::{Value, json};
use std::collections::VecDeque;
use std::time::{Duration, UNIX_EPOCH};

const POLL_EVERY: Duration = Duration::from_millis(4);
const COMMAND_GAP_MS_MAX: u128 = 200;

fn main() -> Result<()> {
    let args = Vec::from_iter(std::env::args().skip(1));
    let ([seconds, trust], passes) = args.split_first_chunk().context("too few arguments")?;
    let (until, trust) = (unix_ms() + seconds.parse::<u128>()? * 1000, &std::fs::read(trust)?);
    std::thread::scope(|scope| {
        let players = passes.iter().map(|pass| scope.spawn(move || play(pass, trust, until)));
        for player in Vec::from_iter(players) {
            println!("{}", player.join().expect("a player panicked")?);
        }
        Ok(())
    })
}

fn unix_ms() -> u128 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis()
}

fn play(pass: &str, trust: &[u8], until: u128) -> Result<Value> {
    let options = Options { trust: Trust::from_pem(trust)?, ..Options::default() };
    let mut client = Client::connect(serde_json::from_str(pass)?, options)?;
    let (mut waiting, mut commands, mut turns) = (VecDeque::new(), Vec::new(), Vec::new());
    let mut next_command = 0;
    while let Some(now) = Some(unix_ms()).filter(|&now| now < until) {
        while let Some(request) = client.next_request() {
            match request {
                Request::Play(saved) => {
                    let own =
                        saved.turn().inputs().filter(|it| Some(it.seat) == client.seat()).count();
                    commands.extend(waiting.drain(..own).map(|sent| [sent, now]));
                    turns.push(now);
                }
                Request::Hash { turn } => client.report(turn, 0),
                Request::Save { turn } => client.save(turn, 0, vec![0]),
                Request::Begin { .. } | Request::Restore { .. } => {}
            }
        }
        if !turns.is_empty() && now >= next_command && client.send(&[0; 8]).is_ok() {
            waiting.push_back(now);
            next_command = now + fastrand::u128(..COMMAND_GAP_MS_MAX);
        }
        std::thread::sleep(POLL_EVERY);
    }
    Ok(json!({ "commands": commands, "turns": turns, "until": until }))
}
