//! Counts the bytes of real commands in whole turns and in lean ones, and times both ends. `traces/commands` makes the file.
//!
//!     cargo run --release -p ironfield-protocol --features internal --example lean_turns -- commands.csv

use ironfield_protocol::client::{Action, ServerMessage};
use ironfield_protocol::lean::{ClientEnd, Encoder, put_without_own};
use ironfield_protocol::turn::{Input, Turn, TurnWriter};
use ironfield_protocol::{Link, Seat, frame};
use std::collections::BTreeMap;
use std::error::Error;
use std::time::Instant;

const PERIOD_MS: usize = 100;

/// Each player's commands, and when it gave them.
type Players = BTreeMap<u32, Vec<(usize, Vec<u8>)>>;

fn main() -> Result<(), Box<dyn Error>> {
    let text = std::fs::read_to_string(std::env::args().nth(1).ok_or("name a file of commands")?)?;
    let mut matches = BTreeMap::<&str, Players>::new();
    for line in text.lines().skip(1) {
        let [name, player, ms, payload] = Vec::from_iter(line.split(','))[..] else {
            return Err("the columns must be match,player,ms,payload".into());
        };
        let commands = matches.entry(name).or_default().entry(player.parse()?).or_default();
        commands.push((ms.parse()?, hex::decode(payload)?));
    }
    println!("match: bytes a player-turn, whole and lean; ns a turn, to encode and to rebuild");
    for (name, players) in &matches {
        println!("{name}: {}", measure(&log_of(players), players.len() as u8)?);
    }
    Ok(())
}

fn log_of(players: &Players) -> Vec<Vec<u8>> {
    let mut turns: Vec<Vec<Input>> = Vec::new();
    for (seat, commands) in (0..).map(Seat).zip(players.values()) {
        for (seq, (ms, payload)) in (512..).zip(commands) {
            turns.resize(turns.len().max(ms / PERIOD_MS + 1), Vec::new());
            turns[ms / PERIOD_MS].push(Input { seat, seq, payload });
        }
    }
    let mut link = Link::default();
    let save = |(number, inputs): (u32, Vec<Input>)| {
        let mut bytes = Vec::new();
        let mut writer = TurnWriter::new(&mut bytes, number);
        inputs.into_iter().for_each(|input| writer.input(input));
        link = writer.finish(link);
        bytes
    };
    (0..).zip(turns).map(save).collect()
}

fn measure(log: &[Vec<u8>], seats: u8) -> Result<String, Box<dyn Error>> {
    let turns = log.iter().map(|it| Turn::parse(it)).collect::<Result<Vec<_>, _>>()?;
    let (mut whole, mut shared, mut encoder) = (Vec::new(), Vec::new(), Encoder::default());
    turns.iter().for_each(|turn| frame::put(&mut whole, &ServerMessage::Turn(turn.bytes())));
    let began = Instant::now();
    turns.iter().for_each(|turn| _ = encoder.put(turn, &mut shared));
    let (encoding, began, mut lean_bytes) = (began.elapsed(), Instant::now(), 0);
    for own in (0..seats).map(Seat) {
        let (mut end, mut lean, mut rebuilt) = (ClientEnd::new(Some(own)), Vec::new(), Vec::new());
        end.note(&turns[0]);
        for (turn, body) in turns.iter().zip(frame::each(&shared)).skip(1) {
            for Input { seq, payload, .. } in turn.inputs().filter(|it| it.seat == own) {
                end.put(Action::Input { seq, payload, not_before: 0 }, &mut lean);
            }
            lean.clear();
            put_without_own(body?, own, &mut lean);
            lean_bytes += lean.len();
            frame::each(&lean).try_for_each(|body| end.rebuild(body?, &mut rebuilt))?;
            assert_eq!(rebuilt, turn.bytes());
        }
    }
    let (count, seats) = (turns.len() as f64, f64::from(seats));
    Ok(format!(
        "{:.1} {:.1}; {:.0} {:.0}",
        whole.len() as f64 / count,
        lean_bytes as f64 / count / seats,
        encoding.as_nanos() as f64 / count,
        began.elapsed().as_nanos() as f64 / count / seats,
    ))
}
