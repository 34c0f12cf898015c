//! Checks which snapshots are served, under P15 (only attested snapshots) and P16 (colluders do not
//! win).

use super::flags::PROMPT_TURNS;
use super::model::MatchModel;
use super::{Verdict, require};
use crate::tally::Tally;
use ironfield_protocol::{Digest, SeatSet, StateHash, TurnNumber};

/// Returns the seats that have vouched for these very bytes so far, and the hash that they gave.
fn backing(model: &MatchModel, turn: TurnNumber, digest: Digest) -> (SeatSet, Option<StateHash>) {
    let vouches = model.vouches.iter().filter(|(_, c)| (c.turn, c.digest) == (turn, digest));
    (vouches.clone().map(|(seat, _)| *seat).collect(), vouches.map(|(_, c)| c.hash).next())
}

/// Checks a snapshot with this digest, at the moment when a client has received it.
pub fn check_attested(model: &MatchModel, turn: TurnNumber, digest: Digest) -> Verdict {
    let backers = backing(model, turn, digest).0.len();
    require("P15", backers >= 2, || {
        format!("{backers} seats vouched for the snapshot of turn {turn}")
    })
}

pub fn check(model: &MatchModel, tally: &mut Tally) -> Verdict {
    tally.add("snapshots served", model.served.len() as u64);
    for &(turn, digest) in &model.served {
        let (backers, Some(hash)) = backing(model, turn, digest) else { continue };
        let prompt =
            |report: &&_| model.heard_by(report).is_some_and(|by| by <= turn + PROMPT_TURNS);
        let against =
            model.reports.iter().filter(|report| report.turn == turn && report.hash != hash);
        let rivals: SeatSet = against.filter(prompt).map(|report| report.seat).collect();
        let forged = model.hash(turn) != Some(hash);
        let what = || format!("a forged snapshot of turn {turn} was served against {rivals:?}");
        require("P16", !forged || rivals.len() < backers.len(), what)?;
    }
    for (seat, claim) in model.vouches.iter().filter(|(_, c)| model.hash(c.turn) != Some(c.hash)) {
        let is_second = backing(model, claim.turn, claim.digest).0.iter().nth(1) == Some(*seat);
        tally.add("snapshots that colluders vouched for", is_second.into());
    }
    Ok(())
}
