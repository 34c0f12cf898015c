//! What a check finds, and the names by which programs and the runbook know it.

macro_rules! problem_names {
    ($($name:ident),* $(,)?) => {
        /// A kind of problem. Users' programs compare these names, so none may change. Each needs a
        /// remedy in `docs/runbook.md`.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum ProblemName {
            $(#[doc = "The runbook explains it."] $name),*
        }

        #[cfg(test)]
        const NAMES: &[&str] = &[$(stringify!($name)),*];
    };
}

problem_names! {
    IdentitiesClash, NodeUnknown, NodeDown, NodeDraining, NodeNotReady,
    HostUnreachable, HostGivenUp, HostDegraded, HostsUnheard, HostNew,
    CellUnfounded, CellUnlisted, CellSilent, RegionDiffers, CertificateExpired,
    ClockSkewed, KeysUnreadable, KeysDiffer, GroupStopped, GroupAwaitsArchive,
    TurnsLost, SealedUnarchived, GroupsWaiting, NoGroups, GroupsLeaderless,
    GroupsStuck, GroupsDegraded, ReplicasTogether, Elections, TwoMachines,
    NoRoomForSeats, NoRoomForReplicas, SegmentsUnverified, SegmentsMissing, ArchiveUnsafe,
    GroupsUntraced, RecordUnread, RecordOverdue, CellsUnconfirmed, ResultsOverdue,
    FullOfResults, PlayersReturning,
}

impl ProblemName {
    /// Makes a problem of this kind, from a sentence for an operator.
    pub fn says(self, text: impl Into<String>) -> Problem {
        Problem { name: self, text: text.into() }
    }
}

/// One reason why it is not safe to take a host away.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Problem {
    pub(super) name: ProblemName,
    pub(super) text: String,
}

impl Problem {
    /// The text of `GroupsUntraced`.
    pub const UNTRACED_LOSS: &str = "A group may be gone without a trace, so searches name this cell as incomplete. \
        Once no lost disk will come back, run `ironfield admin accept-damage --untraced`.";

    /// Adds it to an answer's `problems` and `problem_names`.
    pub fn add_to(self, texts: &mut Vec<String>, names: &mut Vec<String>) {
        names.push(format!("{:?}", self.name));
        texts.push(self.text);
    }
}

/// An answer's `problems` and `problem_names`.
pub fn texts_and_names(problems: impl IntoIterator<Item = Problem>) -> (Vec<String>, Vec<String>) {
    let (mut texts, mut names) = (Vec::new(), Vec::new());
    problems.into_iter().for_each(|problem| problem.add_to(&mut texts, &mut names));
    (texts, names)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn the_runbook_has_a_remedy_for_every_alert_cause_and_problem_and_for_no_other_name() {
        let rules = include_str!("../../../../../deploy/alerts.yml");
        let words_after = |start: &'static str| {
            rules
                .split(start)
                .skip(1)
                .filter_map(|it| it.split(|c: char| !c.is_alphanumeric()).next())
        };
        let alerts = words_after("- alert: ").map(|it| it.strip_prefix("Ironfield").unwrap());
        let causes = words_after("{ cause: ").chain(words_after(r#""cause", ""#));
        let named = BTreeSet::from_iter(alerts.chain(causes).chain(NAMES.iter().copied()));

        let runbook = include_str!("../../../../../docs/runbook.md");
        let section = runbook.split("\n## ").find(|it| it.starts_with("Alerts and problems\n"));
        let rows = section.unwrap().lines().filter_map(|it| it.strip_prefix("| ")?.split_once('|'));
        let remedied: BTreeSet<_> = rows
            .filter(|(_, remedy)| remedy.contains(char::is_alphabetic))
            .flat_map(|(names, _)| names.split('`').skip(1).step_by(2))
            .collect();
        let in_only_one = Vec::from_iter(named.symmetric_difference(&remedied));
        assert!(in_only_one.is_empty(), "no remedy, or no such name: {in_only_one:?}");
    }
}
