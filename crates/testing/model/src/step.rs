//! The steps that lead from one state to the next.

use crate::state::Id;

/// One atomic step. Its first number is the process that takes it, and any second is its peer or a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Campaign(Id),
    AskVote(Id, Id),
    Win(Id),
    Propose(Id, Proposal),
    Append(Id, Id),
    Commit(Id),

    /// Takes up the creator's invitation, with no survey.
    Accept(Id),
    /// Drops a bootstrap that has elected nobody.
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

/// `Some` if the condition holds, so that `?` ends a step that cannot be taken.
pub(crate) fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}
