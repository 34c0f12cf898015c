//! What is searched: a scenario, and the rules that the hosts keep in it.

use crate::scenarios::Scenario;

/// A rule that is meant to keep a group from splitting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Rule {
    SurveyAfterAnUnprovenStart,
    OtherHostsAreAsked,
    DroppedReplicaLeavesATombstone,
    TombstoneOutdatesALog,
    TombstoneSpendsAnInvitation,
    InvitationNamesTheIncarnation,
    PromotionCarriesTheRegister,
    InvitationsJoinTheRegister,
    SupersededFramesAreDropped,
    SupersededAnswersAreDiscarded,
    AskerIsSavedBeforeTheAnswer,
    AnswerCarriesTheRegister,
    LeavingVoterIsAsked,
    VoteIsSpent,
    LeaderForgetsTheAskersProgress,
    BestLogIsCopied,
    BlankDiskIsInDoubt,
    DiskBehindItsMarkerIsInDoubt,
    WitnessPutsADiskInDoubt,
    AnswerOfADiskKnownToBeOldIsDiscarded,
    KnownLossStopsTheGroup,
    MarkerIsLocked,
    AcceptedLossSupersedes,
    GroupThatMayHaveLostATurnStops,
    LostVoterIsInDoubt,
    LogThatWasGoneOnWithoutIsRefused,
    RefusedLogIsInDoubt,
    SealKeepsOnlyCommittedTurns,
    CutOffIsNoTurn,
    UnprovenGroupHolds,
    HoldTakesANewTerm,
    AnswerCarriesTheHold,
    VoteCarriesTheHold,
    HoldCommitsNoTurnByItself,
    SeatThatIsAheadCutsOff,
    SeatNamesItsLink,
    HoldAwaitsTheOtherSeats,
    OnlyASeatAtTheEndConfirms,
}

/// A scenario, under all the rules or all but one.
pub struct Spec {
    pub scenario: Scenario,
    pub without: Option<Rule>,
}
