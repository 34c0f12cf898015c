//! A model of what Ironfield adds to Raft, which the Stateright model checker searches for forks.
//!
//! A [`Scenario`] plays a fixed opening, and then allows a few elections, proposals and faults. The
//! checker tries every order of those and of the messages between them. Surveys are decided by the
//! server's own code. Each [`Rule`] can be taken out, to show that the search would notice.
//! `journal/model-checking.md` says what is left out.
#![forbid(unsafe_code)]

mod faults;
mod orders;
mod raft;
mod recovery;
pub mod scenarios;
mod state;
mod walk;

use scenarios::Scenario;
use state::{Id, Role, State};
use stateright::{Checker, HasDiscoveries, Model, Property};

/// A rule that is meant to keep a group from forking.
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
    EraIsDatedByItsOrder,
    RivalLogStopsTheGroup,
    OrderWithNoEraIsLogged,
    BetterLogBeginsAnEra,
    BetterLogAwaitsAnElection,
}

/// One atomic step. Its first number is the process that takes it, and any second is its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Campaign(Id),
    AskVote(Id, Id),
    Win(Id),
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
    /// Begins a survey, on hearing from a peer that is in a later era.
    Follow(Id, Id),

    /// An operator tells the process that the peer's disk is gone for good.
    AcceptLoss(Id, Id),
    /// The same, at a host whose clock is far ahead.
    AcceptLossEarly(Id, Id),
    /// Ends the survey of a group whose majority is lost, and makes the peer its second voter.
    Force(Id, Id),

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
#[derive(Debug)]
pub struct Outcome {
    pub states: usize,
    /// The steps from the end of the opening to a fork.
    pub fork: Option<Vec<Step>>,
    pub commits_after_its_faults: bool,
}

const NO_FORK: &str = "no fork";
const PROGRESS: &str = "an entry is committed after the last fault";

impl Spec {
    /// Visits every state, unless it finds a fork first.
    pub fn search(self, threads: usize) -> Outcome {
        let expects_a_fork = self.without.is_some();
        let checker = self.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
        // Breadth first finds the shortest fork, and depth first needs far less memory.
        if expects_a_fork { outcome(checker.spawn_bfs()) } else { outcome(checker.spawn_dfs()) }
    }

    fn has_committed_after_its_faults(&self, state: &State) -> bool {
        let mut allowances = self.scenario.allowances.iter().zip(state.spent);
        state.has_committed_since_a_fault
            && allowances.all(|(it, spent)| spent == it.times || !it.is_of_faults())
    }

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The state after `step`, if it can be taken.
    fn take(&self, state: &State, step: Step) -> Option<State> {
        match step {
            Step::Campaign(id) => self.campaign(state, id),
            Step::AskVote(id, voter) => self.ask_vote(state, id, voter),
            Step::Win(id) => self.win(state, id),
            Step::Propose(id, proposal) => self.propose(state, id, proposal),
            Step::Append(id, follower) => self.append(state, id, follower),
            Step::Commit(id) => self.commit(state, id),
            Step::Accept(id) => self.accept(state, id),
            Step::Abandon(id) => self.abandon(state, id),
            Step::Ask(id, peer) => self.ask(state, id, peer),
            Step::Recover(id, source) => self.recover(state, id, source),
            Step::Dismiss(id, peer) => self.dismiss(state, id, peer),
            Step::Follow(id, peer) => self.follow(state, id, peer),
            Step::AcceptLoss(id, peer) => self.accept_loss(state, id, peer),
            Step::AcceptLossEarly(id, peer) => self.accept_loss_early(state, id, peer),
            Step::Force(id, spare) => self.force(state, id, spare),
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
        fork: checker.discovery(NO_FORK).map(|path| path.into_actions()),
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
        steps.extend(messages(state, &self.scenario.running));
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
            Property::always(NO_FORK, |_, state: &State| !state.has_forked()),
            Property::sometimes(PROGRESS, |spec: &Spec, state: &State| {
                spec.has_committed_after_its_faults(state)
            }),
        ]
    }
}

/// The steps that no allowance limits, as far as they concern only the `running` processes.
fn messages(state: &State, running: &[Id]) -> Vec<Step> {
    let mut steps = Vec::new();
    let running = running.iter().filter_map(|&id| Some((id, state.get(id)?)));
    for (id, process) in running.clone() {
        let peers = running.clone().filter(|(_, peer)| peer.host != process.host);
        let with_peers = |step: fn(Id, Id) -> Step| peers.clone().map(move |it| step(id, it.0));
        steps.extend(with_peers(Step::Follow).filter(|_| process.is_active()));
        match process.role {
            Role::Surveying(_) => {
                steps.extend([Step::Accept(id), Step::Recover(id, id)]);
                steps.extend(with_peers(Step::Ask).chain(with_peers(Step::Recover)));
            }
            Role::Follower => {}
            Role::Candidate { .. } => {
                steps.extend(with_peers(Step::AskVote).chain([Step::Win(id)]));
            }
            Role::Leader { .. } => {
                steps.extend(with_peers(Step::Append).chain([Step::Commit(id)]));
            }
        }
    }
    steps
}

/// `Some` if the condition holds, so that `?` ends a step that cannot be taken.
fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
