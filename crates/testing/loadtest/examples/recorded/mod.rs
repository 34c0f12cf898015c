//! Makes the replay of a match that has been played for a while, without playing it.

use anyhow::Result;
use ironfield_demo_game::Script;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::{Event, Input, TurnWriter};
use ironfield_protocol::{MatchSpec, SeatSet, TurnNumber};

/// How many inputs each seat has sent in a second of the match so far.
const INPUTS_PER_S: u32 = 3;

pub fn record(spec: &MatchSpec, turns: TurnNumber) -> Result<Vec<u8>> {
    let (all, apart) = (SeatSet::all(spec.seats), (u32::from(spec.turn_hz) / INPUTS_PER_S).max(1));
    let mut scripts = Vec::from_iter(all.iter().map(|seat| Script::new(spec.seed, seat)));
    let mut log = Replay::new(Header { spec: spec.clone(), ..Header::default() });
    for number in 0..turns {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, number);
        if number == 0 {
            turn.event(Event::Started { present: all });
        }
        for seat in all.iter().filter(|it| (number + u32::from(it.0)).is_multiple_of(apart)) {
            turn.input(Input { seat, seq: number, payload: &scripts[seat.index()].order(20) });
        }
        turn.finish(log.link());
        log.push(&bytes)?;
    }
    Ok(log.write(Codec::Zstd))
}
