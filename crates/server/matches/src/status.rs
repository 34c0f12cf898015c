//! Looks up and ends matches. A match that has left its replicas is looked for in the archive.

use crate::archive::error::failed;
use crate::matches::Matches;
use ironfield_core_host::{Call, Refusal};
use ironfield_protocol::api::{MatchStatus, ProblemCode};
use ironfield_protocol::{CutOff, MatchId};
use ironfield_server_archive::{Lookup, Name, Part, read_json};
use ironfield_server_rpc::leader::{AtLeader, status_in};
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

/// Asks a host of the match's cell for the match's status.
#[derive(Clone, Serialize, Deserialize)]
pub struct Inspect(pub MatchId);

impl Rpc for Inspect {
    const NAME: &str = "inspect";
    type Server = Matches;
    type Response = MatchStatus;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<MatchStatus> {
        status_after(node, self.0, Call::Inspect(self.0)).await
    }
}

/// Has a host of the match's cell end the match, and return its status.
#[derive(Clone, Serialize, Deserialize)]
pub struct End(pub MatchId);

impl Rpc for End {
    const NAME: &str = "end";
    type Server = Matches;
    type Response = MatchStatus;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Matches) -> Result<MatchStatus> {
        status_after(node, self.0, Call::End(self.0)).await
    }
}

pub(crate) async fn status_after(node: &Matches, id: MatchId, call: Call) -> Result<MatchStatus> {
    let archive = &node.host()?.archive;
    let (view, own) = (node.membership.view(), node.info.cell);
    if view.is_lost(id.cell()) {
        return status_in_a_lost_cell(node, id).await;
    } else if id.cell() != own && !view.is_retired(id.cell()) {
        return Err(Error::unavailable(format_args!(
            "cell {own} has not taken over the retired cell yet"
        )));
    }
    let lookup = async {
        let otherwise = match AtLeader(call).handle(node).await {
            Ok(Ok(reply)) => return unless_outranked(node, status_in(reply)?).await,
            Ok(Err(lost @ (Refusal::Sealed | Refusal::MayBeLost))) => {
                let archived = match lost {
                    Refusal::Sealed => rescued_status(node, id, gone(lost.clone())).await,
                    _ => archived_status(node, id, gone(lost.clone())).await,
                };
                return archived.map_err(|error| match error.code() {
                    ProblemCode::NotFound => Error::conflict(lost),
                    _ => error,
                });
            }
            // That is also said of a group which no disk remembers, once it has been given up.
            Ok(Err(unknown @ Refusal::NoSuchMatch)) => {
                return rescued_status(node, id, gone(unknown)).await;
            }
            Ok(Err(refusal)) => gone(refusal),
            Err(error) => error,
        };
        archived_status(node, id, otherwise).await
    };
    without_a_stale_denial(lookup, || archive.has_checked_founding()).await
}

/// Nothing can show that a lost cell never had a match, so none of its ids gets a 404.
async fn status_in_a_lost_cell(node: &Matches, id: MatchId) -> Result<MatchStatus> {
    let found = rescued_status(node, id, Error::not_found("it is not archived")).await;
    found.map_err(|error| match error.code() {
        ProblemCode::NotFound => Error::conflict(format_args!(
            "cell {} was lost, and the store has nothing of this match: it was too young to have been copied, \
             or it has expired, or it never existed",
            id.cell()
        )),
        _ => error,
    })
}

/// The archived status of a match that no replica knows. It is not denied while its group's live copy lists it.
pub async fn rescued_status(node: &Matches, id: MatchId, otherwise: Error) -> Result<MatchStatus> {
    let denial = match archived_status(node, id, otherwise).await {
        Err(error) if error.code() == ProblemCode::NotFound => error,
        found => return found,
    };
    if node.host()?.archive.awaits_rescue(node, id).await.map_err(failed)? {
        return Err(Error::unavailable(
            "the match's hosts were lost, and it is on its way from their live copy to the archive",
        ));
    }
    // The rescue may have ended between those two requests.
    archived_status(node, id, denial).await
}

pub async fn archived_status(node: &Matches, id: MatchId, otherwise: Error) -> Result<MatchStatus> {
    let json = node.find_archived(id, Part::Status, otherwise).await?;
    let mut status: MatchStatus =
        read_json(json).await.map_err(|error| Error::caused_by("the archived status", error))?;
    // A stored status never changes, but a sealed replica adds the replay if its turns come back.
    if status.turns_lost && status.result.is_some() {
        let [replay, _] = Name::of_match(&status);
        status.turns_lost =
            !matches!(node.host()?.archive.find(node, replay).await, Ok(Lookup::Found(_)));
    }
    Ok(status)
}

/// The status that a leader gave, unless the match is held or cut off and the archive has a better one. A leader on a
/// backup may have held or cut off a match that had ended, or had been cut off with more turns.
pub async fn unless_outranked(node: &Matches, mut status: MatchStatus) -> Result<MatchStatus> {
    let kept = status.cut_off.as_ref().map(|it| it.turns);
    if kept.is_none() && !status.held {
        return Ok(status);
    }
    match archived_status(node, status.id, Error::not_found("it is not archived")).await {
        Ok(other) if other.cut_off.as_ref().is_none_or(|it| Some(it.turns) > kept) => Ok(other),
        Err(error) if error.code() != ProblemCode::NotFound => Err(Error::unavailable(
            "the match is held or cut off, and the archive is out of reach, which may have its result",
        )),
        _ => {
            node.host()?.archive.qualify_cut_off(&mut status).await.map_err(failed)?;
            Ok(status)
        }
    }
}

/// Runs a lookup that asks the cell and then the archive. If the host checks its founding meanwhile, the
/// cell may have denied the match before it knew that it had been founded before.
async fn without_a_stale_denial<T>(
    lookup: impl Future<Output = Result<T>>,
    has_checked_founding: impl Fn() -> bool,
) -> Result<T> {
    let had_checked = has_checked_founding();
    lookup.await.map_err(|error| match !had_checked && has_checked_founding() {
        true => Error::unavailable("this host is starting"),
        false => error,
    })
}

/// Refuses a request that needs the match to go on, if it has been cut off.
pub fn unless_cut_off(status: MatchStatus) -> Result<MatchStatus> {
    match status.cut_off {
        Some(CutOff { turns, .. }) => Err(Error::conflict(format_args!(
            "the match was cut off after {turns} turns, and has no result; to go on, fork it, or send its replay to \
             POST /v1/matches/from-replay"
        ))),
        None => Ok(status),
    }
}

/// The error to give if a match is not on its replicas, and turns out not to be in the archive
/// either.
pub fn gone(refusal: Refusal) -> Error {
    match refusal {
        Refusal::Archived => Error::not_found("the archive no longer has it: see its retention"),
        // Only `Inspect` may call it lost, once the whole archive has been read.
        Refusal::Sealed | Refusal::MayBeLost => Error::not_found(refusal),
        other => other.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[tokio::test]
    async fn a_denial_is_withheld_if_the_founding_was_checked_during_the_lookup() {
        for (before, code) in [(false, ProblemCode::Unavailable), (true, ProblemCode::NotFound)] {
            let has_checked = Cell::new(before);
            let lookup = async {
                has_checked.set(true);
                Err::<(), _>(Error::not_found("there is no such match"))
            };
            let answer = without_a_stale_denial(lookup, || has_checked.get()).await;
            assert_eq!(answer.unwrap_err().code(), code);
        }
    }
}
