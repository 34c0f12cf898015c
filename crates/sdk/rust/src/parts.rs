//! Keeps the parts that a game has reported, and sends them if the room asks after a divergence.

use crate::output::{ConnId, Output};
use ironfield_protocol::client::Aside;
use ironfield_protocol::parts::{PartsError, check_names};
use ironfield_protocol::{StateHash, Time, TurnNumber, frame};
use std::collections::VecDeque;
use std::sync::Arc;

/// For how many seconds of play they are kept. A room asks for one minute.
const KEPT_S: TurnNumber = 70;

struct Reported {
    turn: TurnNumber,
    hash: StateHash,
    /// They seldom change, so one turn shares them with the next.
    names: Arc<[String]>,
    hashes: Box<[StateHash]>,
}

#[derive(Default)]
pub(crate) struct Parts {
    recent: VecDeque<Reported>,
    /// The connection that has been told that there are parts.
    offered_to: Option<ConnId>,
}

impl Parts {
    /// Checks the parts, and keeps them if the client is a player in a match of `turn_hz`.
    pub fn keep(
        &mut self,
        turn: TurnNumber,
        hash: StateHash,
        parts: &[(impl AsRef<str>, StateHash)],
        turn_hz: Option<u8>,
    ) -> Result<(), PartsError> {
        let (recent, given) = (&mut self.recent, parts.iter().map(|it| it.0.as_ref()));
        let names = match recent.back() {
            Some(last) if last.names.iter().eq(given.clone()) => last.names.clone(),
            _ => check_names(given.clone()).map(|()| given.map(String::from).collect())?,
        };
        // A flag shows a seat's first hash of a turn, so a world that plays it again changes nothing.
        let is_new = recent.back().is_none_or(|last| last.turn < turn) && !parts.is_empty();
        if let Some(turn_hz) = turn_hz.filter(|_| is_new) {
            let oldest = turn.saturating_sub(KEPT_S * TurnNumber::from(turn_hz));
            while recent.pop_front_if(|it| it.turn < oldest).is_some() {}
            recent.push_back(Reported {
                turn,
                hash,
                names,
                hashes: parts.iter().map(|it| it.1).collect(),
            });
        }
        Ok(())
    }

    pub fn offer(&mut self, now: Time, conn: ConnId, out: &mut Output) {
        if !self.recent.is_empty() && self.offered_to.replace(conn) != Some(conn) {
            out.send_aside(now, conn, Aside::HasParts);
        }
    }

    pub fn answer(&self, now: Time, conn: ConnId, turn: TurnNumber, out: &mut Output) {
        let Some(kept) = self.recent.iter().find(|it| it.turn == turn) else { return };
        let mut parts = Vec::new();
        frame::put_value(&mut parts, &Vec::from_iter(kept.names.iter().zip(&kept.hashes)));
        out.send_aside(now, conn, Aside::Parts { turn, hash: kept.hash, parts: &parts });
    }
}
