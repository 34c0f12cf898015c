//! A sampled bot's lines in the history, made from what its session says crossed the wire.

use super::{Entry, Exit};
use crate::history::{ClientLine, History, Pen, input_id, short};
use crate::workload::Vice::{self, *};
use ironfield_client::{Session, Trace};
use ironfield_protocol::{Digest, Time};

pub fn join(now: Time, entry: &Entry, history: &History) -> Pen {
    let (game, seat) = (&entry.game, entry.pass.seat);
    let has = |vices: &[Vice]| {
        seat.is_some_and(|it| game.vices_of(it).any(|it| vices.contains(&it.what)))
    };
    let (role, name) = match entry.visit {
        Some(visit) => ("spectator", format!("s{}", visit.number)),
        None => ("player", format!("p{}.{}", seat.unwrap_or_default(), entry.life)),
    };
    let delayed = seat.is_none() && game.spec.spectator_delay_turns > 0;
    let slow = delayed || has(&[Slow, Deaf, Flaky, Silent]);
    let cheat = has(&[Flood, Garbage, Desync, BadSnapshot, ForgedSnapshot]);
    let mut pen = history.pen(game.key, name);
    pen.write(
        entry.visit.map_or(now, |it| it.asked_at),
        ClientLine::Join { role, seat, slow, cheat },
    );
    pen
}

/// The session's sockets were driven between `before` and `after`. What went out is stamped with
/// the first and what came in with the second, as the format requires.
pub fn traffic(pen: &mut Pen, session: &mut Session, before: Time, after: Time) {
    let seat = session.seat().unwrap_or_default();
    let mut incoming = Vec::new();
    while let Some((_, trace)) = session.next_trace() {
        match trace {
            Trace::Sent { seq, payload } => {
                pen.write(before, ClientLine::Send { input: input_id(seat, seq, &payload) });
            }
            Trace::Reported { turn, hash } => {
                pen.write(before, ClientLine::Report { n: turn, hash })
            }
            Trace::Uploaded { turn, digest } => pen.write(before, upload(turn, digest)),
            other => incoming.push(other),
        }
    }
    for trace in incoming {
        match trace {
            Trace::Turn { turn, .. } => pen.turn(after, &turn.turn()),
            Trace::Acked { seq, payload } => {
                pen.write(after, ClientLine::Ack { input: input_id(seat, seq, &payload) });
            }
            Trace::Refused { seq, payload } => {
                pen.write(after, ClientLine::Refuse { input: input_id(seat, seq, &payload) });
            }
            Trace::Snapshot { turn, digest, hash } => {
                let hash = hash.map(|hash| hash.to_string()).unwrap_or_default();
                pen.write(after, ClientLine::Snapshot { n: turn, digest: short(digest, 16), hash });
            }
            _ => {}
        }
    }
}

pub fn upload(turn: u32, digest: Digest) -> ClientLine {
    ClientLine::Upload { n: turn, digest: short(digest, 16) }
}

pub fn leave(pen: &mut Pen, now: Time, exit: Exit) {
    pen.write(now, ClientLine::Leave { early: matches!(exit, Exit::Left | Exit::Restarts) });
    pen.flush();
}
