//! A model of what Ironfield adds to Raft, which the Stateright model checker searches for splits.
//!
//! A [`Scenario`] plays a fixed opening, and then allows a few elections, proposals and faults. The
//! checker tries every order of those and of the messages between them. Surveys are decided by the
//! server's own code. Each [`Rule`] can be taken out, to show that the search would notice.
//! `journal/model-checking.md` says what is left out.
#![forbid(unsafe_code)]

mod commands;
mod faults;
mod hold;
mod raft;
mod recovery;
pub mod scenarios;
mod state;
#[cfg(test)]
mod tests;
mod walk;

use scenarios::Scenario;
use state::{Body, Id, Role, State};
use stateright::{Checker, HasDiscoveries, Model, Property};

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
    CopiedEntryIsNotTakenForCommitted,
    NothingIsCommittedBeforeTheHold,
    TermWithNoRecordedCommitProvesNothing,
    SeatThatIsAheadCutsOff,
    SeatNamesItsLink,
    HoldAwaitsTheOtherSeats,
    OnlyASeatAtTheEndConfirms,
}

/// A change that would cure a known issue, and that the server does not make. `journal/cures-that-change-turns.md` has each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortcut {
    /// A survey does without one voter, since the store has not shown the others' disks to be old.
    MarksVouchBesideADeadHost,
    /// This seat has lost the proof of its turns, so its claim to later ones is ignored.
    ClaimNeedsProof(u8),
    /// A hold ends in play if no seat objects, since the store has not shown any disk to be old.
    MarksConfirmTheLog,
}

/// One atomic step. Its first number is the process that takes it, and any second is its peer or a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Campaign(Id),
    AskVote(Id, Id),
    Win(Id),
    /// Wins while a hold is due, and never logs that, as when it cannot apply its log or soon dies.
    WinAndStall(Id),
    Propose(Id, Proposal),
    Append(Id, Id),
    Commit(Id),

    /// Takes up the founder's invitation, with no survey.
    Accept(Id),
    /// Drops a founding that has elected nobody.
    Abandon(Id),
    Ask(Id, Id),
    /// Ends the survey, and goes on from the peer's log, or from its own if it names itself.
    Recover(Id, Id),
    Dismiss(Id, Id),

    Deliver(Id, u8),
    Attach(Id, u8),
    EndHold(Id),

    /// An operator tells the process that the peer's disk is gone for good.
    AcceptLoss(Id, Id),
    /// An operator's `accept-damage` reaches the process.
    Seal(Id),

    Backup(Id),
    Fault(Id, Fault),
    /// Every process makes an unproven start. A host that boots late is one that takes no step.
    PowerCut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Proposal {
    Turn,
    /// Invites the incarnation of this process.
    Invite(Id),
    Promote(Id),
    Remove(Id),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A start whose marker proves the disk. For the first of two twins, this is its directory
    /// being moved back.
    Restart,
    /// An unproven start on the same disk.
    Reboot,
    /// An unproven start on another disk.
    Swap(Source, Draw),
    /// The same, while the first process keeps running.
    Twin(Source, Draw),
    /// The process hears of a later incarnation of its host, and takes a higher one.
    StartOver,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Empty,
    /// A backup that nothing shows to be old.
    Old,
    /// A backup on a machine whose restart marker is ahead of it.
    BehindItsMarker,
    /// A backup that this other process has heard the host go beyond.
    HeardBy(Id),
    /// The same disk without its last entry, of which a summary is left.
    Damaged,
    /// The disk as it is now, on the same machine.
    Copy,
}

/// Whether a new incarnation's random part is above or below all of its host's earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Draw {
    High,
    Low,
}

/// A scenario, under all the rules or all but one.
pub struct Spec {
    pub scenario: Scenario,
    pub without: Option<Rule>,
}

/// What a search found.
#[derive(Debug, Default)]
pub struct Outcome {
    pub states: usize,
    /// The steps from the end of the opening to a split.
    pub split: Option<Vec<Step>>,
    /// The same, to a hold or a cut-off that the scenario's faults do not justify.
    pub needless_stop: Option<Vec<Step>>,
    pub commits_after_its_faults: bool,
}

const NO_SPLIT: &str = "no split";
const NO_NEEDLESS_STOP: &str = "no needless hold or cut-off";
const PROGRESS: &str = "an entry is committed after the last fault";

impl Spec {
    /// Visits every state, unless it finds a split first.
    pub fn search(self, threads: usize) -> Outcome {
        let expects_a_split = self.without.is_some();
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        // Breadth first finds the shortest split, and depth first needs far less memory.
        if expects_a_split { outcome(checker.spawn_bfs()) } else { outcome(checker.spawn_dfs()) }
    }

    fn has_committed_after_its_faults(&self, state: &State) -> bool {
        let mut allowances = self.scenario.allowances.iter().zip(state.spent);
        state.has_committed_since_a_fault
            && allowances.all(|(it, spent)| spent == it.times || !it.is_of_faults())
    }

    fn has_split(&self, state: &State) -> bool {
        self.scenario.returning.is_none() && state.has_two_logs() || self.has_two_histories(state)
    }

    fn has_stopped_needlessly(&self, state: &State) -> bool {
        let mut disks = state.processes.iter().map(|it| &it.disk);
        let Scenario { may_hold, may_cut_off, .. } = self.scenario;
        disks.any(|disk| {
            !may_hold && disk.caveats.hold_from > 0
                || !may_cut_off && disk.log.entries.iter().any(|it| it.body == Body::CutOff)
        })
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn takes(&self, shortcut: Shortcut) -> bool {
        self.scenario.shortcut == Some(shortcut)
    }

    /// The state after `step`, if it can be taken.
    fn take(&self, state: &State, step: Step) -> Option<State> {
        match step {
            Step::Campaign(id) => self.campaign(state, id),
            Step::AskVote(id, voter) => self.ask_vote(state, id, voter),
            Step::Win(id) => self.win(state, id, false),
            Step::WinAndStall(id) => self.win(state, id, true),
            Step::Propose(id, proposal) => self.propose(state, id, proposal),
            Step::Append(id, follower) => self.append(state, id, follower),
            Step::Commit(id) => self.commit(state, id),
            Step::Accept(id) => self.accept(state, id),
            Step::Abandon(id) => self.abandon(state, id),
            Step::Ask(id, peer) => self.ask(state, id, peer),
            Step::Recover(id, source) => self.recover(state, id, source),
            Step::Dismiss(id, peer) => self.dismiss(state, id, peer),
            Step::Deliver(id, seat) => self.deliver(state, id, seat),
            Step::Attach(id, seat) => self.attach(state, id, seat),
            Step::EndHold(id) => self.end_hold(state, id),
            Step::AcceptLoss(id, peer) => self.accept_loss(state, id, peer),
            Step::Seal(id) => self.seal(state, id),
            Step::Backup(id) => self.backup(state, id),
            Step::Fault(id, fault) => self.fault(state, id, fault),
            Step::PowerCut => self.power_cut(state),
        }
    }
}

fn outcome(checker: impl Checker<Spec>) -> Outcome {
    let checker = checker.join();
    Outcome {
        states: checker.unique_state_count(),
        split: checker.discovery(NO_SPLIT).map(|path| path.into_actions()),
        needless_stop: checker.discovery(NO_NEEDLESS_STOP).map(|path| path.into_actions()),
        commits_after_its_faults: checker.discovery(PROGRESS).is_some(),
    }
}

impl Model for Spec {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let play = |state, &step: &Step| {
            self.take(&state, step).unwrap_or_else(|| panic!("the opening cannot take {step:?}"))
        };
        let state = self.scenario.opening.iter().fold(State::founded(), play);
        vec![State { has_committed_since_a_fault: false, ..state }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.messages(state, &self.scenario.running));
        for (allowance, spent) in self.scenario.allowances.iter().zip(state.spent) {
            steps.extend(allowance.steps.iter().filter(|_| spent < allowance.times));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = self.take(state, step)?;
        if let Some(used) = self.scenario.allowances.iter().position(|it| it.steps.contains(&step))
        {
            next.spent[used] += 1;
        }
        (next != *state && self.is_within_the_assumption(&next)).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Spec>> {
        vec![
            Property::always(NO_SPLIT, |spec: &Spec, state| !spec.has_split(state)),
            Property::always(NO_NEEDLESS_STOP, |spec: &Spec, state| {
                !spec.has_stopped_needlessly(state)
            }),
            Property::sometimes(PROGRESS, |spec: &Spec, state: &State| {
                spec.has_committed_after_its_faults(state)
            }),
        ]
    }
}

impl Spec {
    /// The steps that no allowance limits, as far as they concern only the `running` processes.
    fn messages(&self, state: &State, running: &[Id]) -> Vec<Step> {
        let mut steps = Vec::new();
        let running = running.iter().filter_map(|&id| Some((id, state.get(id)?)));
        for (id, process) in running.clone() {
            let peers = running.clone().filter(|(_, peer)| peer.host != process.host);
            let with_peers = |step: fn(Id, Id) -> Step| peers.clone().map(move |it| step(id, it.0));
            match process.role {
                Role::Surveying(_) => {
                    steps.extend([Step::Accept(id), Step::Recover(id, id)]);
                    steps.extend(with_peers(Step::Ask).chain(with_peers(Step::Recover)));
                }
                Role::Follower | Role::Sealed => {}
                Role::Candidate { .. } => {
                    steps.extend(with_peers(Step::AskVote).chain([Step::Win(id)]));
                }
                Role::Leader { .. } => {
                    steps.extend(with_peers(Step::Append).chain([Step::Commit(id)]));
                    if let Some(seats) = self.scenario.returning {
                        steps.extend(seats.iter().map(|&seat| Step::Attach(id, seat)));
                        steps.push(Step::EndHold(id));
                    }
                }
            }
        }
        steps
    }
}

/// `Some` if the condition holds, so that `?` ends a step that cannot be taken.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
