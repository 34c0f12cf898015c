//! Checks which snapshots are served, under P15 (only attested snapshots) and P16 (colluders do not
//! win).

use super::flags::PROMPT_TURNS;
use super::model::MatchModel;
use super::{Verdict, require};
use crate::tally::Tally;
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{Digest, PassGeneration, Seat, SeatSet, Time, TurnNumber};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a client may go on playing from a snapshot that has lost its backing. It is told ahead
/// of the next turn, unless it is between connections or its edge is cut off from the leader.
const TOLD_WITHIN: Duration = Duration::from_secs(5);

/// A claim, and the pass of the player who made it.
pub struct Vouch {
    pub seat: Seat,
    pub generation: PassGeneration,
    pub claim: SnapshotClaim,
}

/// A snapshot that a client received.
#[derive(Clone, Copy, Debug)]
pub struct Served {
    pub turn: TurnNumber,
    pub digest: Digest,
    /// When the client began to ask for a snapshot.
    pub asked_at: Time,
    pub received_at: Time,
}

impl Served {
    /// Whether this was asked for after `time`, so the servers must heed what had happened by then.
    fn comes_after(self, time: Time) -> bool {
        self.asked_at > time
    }
}

/// The vouches so far for these very bytes.
fn vouches(model: &MatchModel, turn: TurnNumber, digest: Digest) -> impl Iterator<Item = &Vouch> {
    model.vouches.iter().filter(move |it| (it.claim.turn, it.claim.digest) == (turn, digest))
}

/// Checks a snapshot at the moment when a client has received it.
pub fn check_attested(model: &MatchModel, served: Served) -> Verdict {
    let stands = |it: &&Vouch| !served.comes_after(model.orders.barred_at(it.seat, it.generation));
    let standing: Vec<_> = vouches(model, served.turn, served.digest).filter(stands).collect();
    let seats: SeatSet = standing.iter().map(|it| it.seat).collect();
    // An official names a substitute by its generation, so two seats' substitutes may be one player.
    let is_own = |it: &Vouch| {
        it.generation.0 == 0 || model.orders.announcements.is_assigned(it.seat, it.generation)
    };
    let player = |it: &&Vouch| (it.generation, is_own(it).then_some(it.seat));
    let players = standing.iter().map(player).collect::<BTreeSet<_>>().len();
    let needed = usize::from(model.spec.seats).min(2);
    require("P15", seats.len() >= needed && players >= needed, || {
        format!("{players} players in {seats:?} stand behind the snapshot of turn {}", served.turn)
    })
}

/// Checks that a client in `seat`, which has been given a turn that closed at `closed`, may still be
/// playing from this snapshot: it stood a while before then, or the client's own seat backs it.
pub fn check_still_backed(
    model: &MatchModel,
    served: Served,
    seat: Option<Seat>,
    closed: Time,
) -> Verdict {
    let Served { turn, digest, .. } = served;
    let is_past = |time: Time| time < closed - TOLD_WITHIN;
    let has_recanted = |vouch: &Vouch| {
        let others = model.reports.iter().filter(|it| (it.seat, it.turn) == (vouch.seat, turn));
        let mut heard =
            others.filter(|it| it.hash != vouch.claim.hash).map(|it| model.heard_by(it));
        heard.any(|by| by.is_some_and(|by| is_past(model.closed(by))))
    };
    let stands =
        |it: &&Vouch| !is_past(model.orders.barred_at(it.seat, it.generation)) && !has_recanted(it);
    let backers: SeatSet = vouches(model, turn, digest).filter(stands).map(|it| it.seat).collect();
    let needed = usize::from(model.spec.seats).min(2);
    require("P15", backers.len() >= needed || seat.is_some_and(|it| backers.contains(it)), || {
        format!("the withdrawn snapshot of turn {turn} is in use")
    })
}

pub fn check(model: &MatchModel, tally: &mut Tally) -> Verdict {
    tally.add("snapshots served", model.served.len() as u64);
    for &served in &model.served {
        let Served { turn, digest, .. } = served;
        let backers: SeatSet = vouches(model, turn, digest).map(|it| it.seat).collect();
        let in_time = |by| by <= turn + PROMPT_TURNS || served.comes_after(model.closed(by));
        let reports = model.reports.iter().filter(|report| report.turn == turn);
        let heard = reports.filter(|report| model.heard_by(report).is_some_and(in_time));
        let mut hashes = vouches(model, turn, digest).map(|it| it.claim.hash);
        let forged_hash = hashes.find(|&hash| model.hash(turn) != Some(hash));
        // A seat that vouches for a forgery and reports another hash also speaks against it. If it does
        // so only once the snapshot is on its way, that must be withdrawn, which the client's check sees to.
        let against = heard.filter(|report| {
            let recants = forged_hash.is_some_and(|hash| hash != report.hash);
            let had_arrived = report.sent_at <= served.asked_at
                || model.heard_by(report).is_some_and(|by| model.closed(by) <= served.received_at);
            !backers.contains(report.seat) || recants && had_arrived
        });
        let rivals: SeatSet = against.map(|report| report.seat).collect();
        let rivals = rivals | (model.electorates[&turn] - backers);
        let what = || format!("{served:?} was served against {rivals:?}");
        require("P16", rivals.len() < backers.len(), what)?;
        tally.add("forgeries served before they were disputed", forged_hash.is_some().into());
    }
    for it in model.vouches.iter().filter(|it| model.hash(it.claim.turn) != Some(it.claim.hash)) {
        let backers: SeatSet =
            vouches(model, it.claim.turn, it.claim.digest).map(|it| it.seat).collect();
        let is_second = backers.iter().nth(1) == Some(it.seat);
        tally.add("snapshots that colluders vouched for", is_second.into());
    }
    Ok(())
}
