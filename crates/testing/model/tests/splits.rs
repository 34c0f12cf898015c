//! The small scenarios have no split, and each safety rule is what keeps one of them from splitting.

use clap::ValueEnum;
use ironfield_model::{Rule, Spec, scenarios};

#[test]
fn no_small_scenario_splits_and_each_commits_after_its_faults() {
    for scenario in scenarios::small() {
        let name = scenario.name;
        let outcome = Spec { scenario, without: None }.search(1);
        assert!(
            outcome.split.is_none()
                && outcome.needless_stop.is_none()
                && outcome.commits_after_its_faults,
            "{name}: {outcome:?}"
        );
    }
}

/// The small scenario that splits without this rule.
fn scenario_that_needs(rule: Rule) -> Option<&'static str> {
    use Rule::*;
    Some(match rule {
        SurveyAfterAnUnprovenStart | InvitationNamesTheIncarnation | BestLogIsCopied => "lost-disk",
        VoteIsSpent => "lost-vote",
        AskerIsSavedBeforeTheAnswer | SupersededFramesAreDropped => "twin",
        AnswerCarriesTheRegister | SupersededAnswersAreDiscarded => "twin-then-wipe",
        LeavingVoterIsAsked => "twin-beside-a-removed-voter",
        PromotionCarriesTheRegister => "learner-invited-again",
        InvitationsJoinTheRegister => "twin-invited",
        OtherHostsAreAsked => "two-old-disks",
        BlankDiskIsInDoubt => "two-wiped",
        DiskBehindItsMarkerIsInDoubt => "two-behind-their-markers",
        WitnessPutsADiskInDoubt | AnswerOfADiskKnownToBeOldIsDiscarded => "two-witnessed",
        KnownLossStopsTheGroup => "damaged-beside-a-backup",
        MarkerIsLocked => "twin-on-a-copy",
        AcceptedLossSupersedes => "withdrawn-loss",
        GroupThatMayHaveLostATurnStops => "two-wiped",
        LostVoterIsInDoubt => "lost-beside-a-wiped",
        LogThatWasGoneOnWithoutIsRefused => "lost-host-returns",
        RefusedLogIsInDoubt => "lost-but-running",
        SealKeepsOnlyCommittedTurns | CutOffIsNoTurn => "seal",
        UnprovenGroupHolds | SeatThatIsAheadCutsOff | HoldAwaitsTheOtherSeats => "two-backups",
        HoldTakesANewTerm | AnswerCarriesTheHold | VoteCarriesTheHold => "two-backups",
        HoldCommitsNoTurnByItself | CopiedEntryIsNotTakenForCommitted => {
            "backups-beside-an-unsaved-turn"
        }
        NothingIsCommittedBeforeTheHold => "first-leader-stalls",
        TermWithNoRecordedCommitProvesNothing => "power-cut-before-the-hold",
        SeatNamesItsLink => "backups-within-an-unsaved-turn",
        OnlyASeatAtTheEndConfirms => "backups-and-a-straggler",
        DroppedReplicaLeavesATombstone | TombstoneOutdatesALog => "moved-and-forgotten",
        // No split is known without these two. `journal/model-checking.md` says why.
        TombstoneSpendsAnInvitation | LeaderForgetsTheAskersProgress => return None,
    })
}

#[test]
fn a_split_is_found_when_any_safety_rule_is_taken_out() {
    for &rule in Rule::value_variants() {
        let Some(name) = scenario_that_needs(rule) else { continue };
        let scenario = scenarios::small().into_iter().find(|it| it.name == name).unwrap();
        let outcome = Spec { scenario, without: Some(rule) }.search(1);
        assert!(outcome.split.is_some(), "{name} does not need {rule:?}");
    }
}

#[test]
fn each_limit_of_the_fault_model_splits() {
    for scenario in scenarios::limits() {
        let name = scenario.name;
        assert!(Spec { scenario, without: None }.search(1).split.is_some(), "{name}");
    }
}

#[test]
fn each_shortcut_splits_a_scenario_that_is_safe_without_it() {
    for scenario in scenarios::shortcuts() {
        let splits = |scenario| Spec { scenario, without: None }.search(1).split.is_some();
        let (name, plain) =
            (scenario.name, scenarios::Scenario { shortcut: None, ..scenario.clone() });
        assert_eq!((splits(scenario), splits(plain)), (true, false), "{name}");
    }
}
