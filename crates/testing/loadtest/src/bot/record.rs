//! Turns the SDK's trace of what a recorded bot sent and received into lines of the history.

use super::env::Exit;
use crate::context::{BotSpec, ShardContext};
use crate::history::{ClientLine, ClientRecorder, input_id, short};
use crate::workload::Misbehaviour::{self, *};
use ironfield_client::{Session, Trace};
use ironfield_protocol::{Digest, Seat, Time};

pub fn join(now: Time, bot_spec: &BotSpec, context: &ShardContext) -> ClientRecorder {
    let (match_plan, seat) = (&bot_spec.match_plan, bot_spec.pass.seat);
    let has = |misbehaviours: &[Misbehaviour]| {
        seat.is_some_and(|it| {
            match_plan.misbehaviours_of(it).any(|it| misbehaviours.contains(&it.what))
        })
    };
    let (role, name) = match bot_spec.visit {
        Some(visit) => ("spectator", format!("s{}", visit.number)),
        None => ("player", format!("p{}.{}", seat.unwrap_or_default(), bot_spec.incarnation)),
    };
    let delayed = seat.is_none() && match_plan.spec.spectator_delay_turns > 0;
    let slow = delayed || has(&[Slow, Deaf, Flaky, Silent]);
    let cheat = has(&[Flood, Garbage, Desync, BadSnapshot, ForgedSnapshot]);
    let mut recorder = context.history.recorder(match_plan.key, name);
    // Otherwise a large match's history would grow with the square of its seats.
    recorder.lists_inputs = !match_plan.spec.is_large() || seat == Some(Seat(0));
    recorder.write(
        bot_spec.visit.map_or(now, |it| it.asked_at),
        ClientLine::Join { role, seat, slow, cheat, lag: context.assignment.added_delay_ms },
    );
    recorder
}

/// Records the traffic of one pass over the sockets, which ran from `before` to `after`. The
/// history format requires that sent messages get the earlier time and received ones the later.
pub fn traffic(recorder: &mut ClientRecorder, session: &mut Session, before: Time, after: Time) {
    let seat = session.seat().unwrap_or_default();
    let mut incoming = Vec::new();
    while let Some((_, trace)) = session.next_trace() {
        match trace {
            Trace::Sent { seq, payload } => {
                recorder.write(before, ClientLine::Send { input: input_id(seat, seq, &payload) });
            }
            Trace::Reported { turn, hash } => {
                recorder.write(before, ClientLine::Report { n: turn, hash })
            }
            Trace::Uploaded { turn, digest } => recorder.write(before, upload(turn, digest)),
            other => incoming.push(other),
        }
    }
    for trace in incoming {
        match trace {
            Trace::Turn { turn, .. } => recorder.turn(after, &turn.turn()),
            Trace::Acked { seq, payload } => {
                recorder.write(after, ClientLine::Ack { input: input_id(seat, seq, &payload) });
            }
            Trace::Refused { seq, payload } => {
                recorder.write(after, ClientLine::Refuse { input: input_id(seat, seq, &payload) });
            }
            Trace::Snapshot { turn, digest, hash } => {
                let hash = hash.map(|hash| hash.to_string()).unwrap_or_default();
                recorder.write(
                    after,
                    ClientLine::Snapshot { n: turn, digest: short(digest, 16), hash },
                );
            }
            _ => {}
        }
    }
}

pub fn upload(turn: u32, digest: Digest) -> ClientLine {
    ClientLine::Upload { n: turn, digest: short(digest, 16) }
}

pub fn leave(recorder: &mut ClientRecorder, now: Time, exit: Exit) {
    recorder.write(now, ClientLine::Leave { early: matches!(exit, Exit::Left | Exit::Restarts) });
    recorder.flush();
}
