//! Builds the log from which a match with `age_turns` is created, so that a short run can include
//! matches that are hours old.

use crate::inputs::Source;
use crate::plan::MatchPlan;
use fastrand::Rng;
use ironfield_demo_game::Script;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_protocol::turn::{Event, Input, TurnWriter};
use ironfield_protocol::{Seat, SeatSet};

/// Returns a replay file with the turns that the match is supposed to have played before the run.
/// It depends only on the plan, so every shard builds the same bytes.
pub fn build(match_plan: &MatchPlan, source: &Source, label: &str) -> Vec<u8> {
    let spec = &match_plan.spec;
    let mut rng = Rng::with_seed(spec.seed);
    let player = |seat: Seat| {
        let mut cursor = source.cursor(rng.fork());
        let next = source.next(&mut cursor);
        (seat, Script::new(spec.seed, seat), cursor, next, 0)
    };
    let mut players: Vec<_> = match_plan.seats().map(player).collect();
    let header = Header { label: label.into(), spec: spec.clone(), ..Header::default() };
    let (mut log, mut bytes) = (Replay::new(header), Vec::new());
    for number in 0..match_plan.age {
        bytes.clear();
        let mut turn = TurnWriter::new(&mut bytes, number);
        if number == 0 {
            turn.event(Event::Started { present: SeatSet::all(spec.seats) });
        }
        let closes_s = f64::from(number) / f64::from(spec.turn_hz);
        for (seat, script, cursor, (due_s, next), seq) in &mut players {
            // As in a live room, what does not fit a turn waits for the next.
            let mut room = (spec.seat_bytes_per_s / u32::from(spec.turn_hz)) as usize;
            while *due_s < closes_s && room > 0 {
                let payload = &next.bytes(script);
                turn.input(Input { seat: *seat, seq: *seq, payload });
                room = room.saturating_sub(payload.len() + 1);
                let (gap_s, following) = source.next(cursor);
                (*due_s, *next, *seq) = (*due_s + gap_s, following, *seq + 1);
            }
        }
        if number > 0 && number.is_multiple_of(spec.snapshot_every_turns) {
            turn.event(Event::SnapshotDue);
        }
        turn.finish(log.link());
        log.push(&bytes).expect("the turn was chained to the log just now");
    }
    log.write(Codec::Zstd)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::{MatchKey, tests::plan};

    #[test]
    fn a_log_has_its_age_its_inputs_and_its_snapshots() {
        let plan = plan("matches = [{ name = 'old', age_turns = [2000, 2000] }]");
        let file = build(&plan.match_plan(MatchKey::first(0)), &plan.sources[0], "old");
        let log = Replay::read(&file, usize::MAX).unwrap();
        assert_eq!(log.turn_count(), 2000);
        assert!((900..1100).contains(&log.turns().flat_map(|turn| turn.inputs()).count()));
        let events = log.turns().flat_map(|turn| turn.events());
        assert_eq!(events.filter(|event| *event == Event::SnapshotDue).count(), 3);
    }
}
