//! Checks P17 (divergence flagged): every run of disagreement between two seats is flagged in time,
//! and nothing else is flagged.

use super::model::{MatchModel, Report};
use super::{Verdict, require};
use crate::tally::Tally;
use ironfield_protocol::{Seat, Time, TurnNumber};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub const PROMPT_TURNS: TurnNumber = 10;
const FLAG_TURNS: TurnNumber = 40;

/// A flag may be late only if one of its reports was sent before the end of `lost`, and it fell due after the start.
pub fn check(model: &MatchModel, lost: Option<RangeInclusive<Time>>, tally: &mut Tally) -> Verdict {
    let mut by_turn = BTreeMap::<_, Vec<_>>::new();
    model.reports.iter().for_each(|report| by_turn.entry(report.turn).or_default().push(report));
    by_turn.values_mut().for_each(|reports| reports.sort_by_key(|report| report.seat));
    let differ = |reports: &Vec<&Report>| reports.iter().any(|r| r.hash != reports[0].hash);
    for (n, _) in model.flags.iter().filter(|(_, told)| *told >= model.fresh) {
        // A fork's reports are also compared with the vouches for the snapshot that it has inherited.
        let disputes_inherited = |reports: &Vec<&Report>| {
            let mut inherited =
                model.vouches.iter().filter(|it| it.claim.turn == *n && *n < model.fresh);
            inherited.any(|it| it.claim.hash != reports[0].hash)
        };
        let grounds = by_turn.get(n).is_some_and(|it| differ(it) || disputes_inherited(it));
        require("P17", grounds, || format!("turn {n} was flagged, but no reports for it differ"))?;
    }
    if !by_turn.values().any(differ) {
        return Ok(());
    }
    let seats = (0..model.spec.seats).flat_map(|b| (0..b).map(move |a| (Seat(a), Seat(b))));
    for Run { after, before, deadline } in seats.flat_map(|pair| runs(model, &by_turn, pair, &lost))
    {
        let Some(deadline) = deadline.filter(|&deadline| deadline < model.turns()) else {
            continue;
        };
        let mut in_time = model.flags.iter().filter(|(_, told)| *told <= deadline);
        let flagged = in_time.any(|&(n, _)| after < Some(n) && n < before);
        let what = || format!("no flag by turn {deadline} for a divergence after turn {after:?}");
        require("P17", flagged, what)?;
        tally.add("divergences flagged in time", 1);
    }
    Ok(())
}

/// A run of turns on which two seats disagree, between two turns on which they agreed.
struct Run {
    after: Option<TurnNumber>,
    before: TurnNumber,
    deadline: Option<TurnNumber>,
}

fn runs(
    model: &MatchModel,
    by_turn: &BTreeMap<TurnNumber, Vec<&Report>>,
    (a, b): (Seat, Seat),
    lost: &Option<RangeInclusive<Time>>,
) -> Vec<Run> {
    let mut runs = Vec::new();
    let mut run = Run { after: None, before: TurnNumber::MAX, deadline: None };
    for (&n, reports) in by_turn {
        let of = |seat| {
            let first = reports.partition_point(|report| report.seat < seat);
            reports[first..].iter().take_while(move |report| report.seat == seat)
        };
        let pairs = || of(a).flat_map(|x| of(b).map(move |y| (x, y)));
        let conflicts = || pairs().filter(|(x, y)| x.hash != y.hash);
        if conflicts().next().is_some() {
            let deadline = conflicts().filter_map(|(x, y)| {
                let heard = model.heard_by(x)?.max(model.heard_by(y)?);
                let deadline = FLAG_TURNS + if heard <= n + PROMPT_TURNS { n } else { heard };
                let may_be_lost = lost.as_ref().is_some_and(|lost| {
                    x.sent_at.min(y.sent_at) <= *lost.end()
                        && model.closed(deadline) >= *lost.start()
                });
                (!may_be_lost).then_some(deadline)
            });
            run.deadline = run.deadline.into_iter().chain(deadline).min();
        } else if pairs().next().is_some() {
            runs.push(Run { before: n, ..run });
            run = Run { after: Some(n), before: TurnNumber::MAX, deadline: None };
        }
    }
    runs.push(run);
    runs
}
