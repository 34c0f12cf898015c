//! The situations that are searched. Hosts 0, 1 and 2 found the group, and host 0 leads it first.
//! Hosts are alike, so a scenario names one where any would do.

use crate::Draw::{High, Low};
use crate::Fault::{Reboot, Restart, StartOver, Swap, Twin};
use crate::Proposal::{Invite, Promote, Remove, Turn};
use crate::Shortcut;
use crate::Source::{self, BehindItsMarker, Damaged, Empty, HeardBy, Old};
use crate::Step::{self, *};
use crate::state::{Id, TWIN};

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    /// The steps that lead to the state where the search begins.
    pub opening: Vec<Step>,
    /// The processes that take steps after the opening. The others are down or cut off.
    pub running: Vec<Id>,
    /// The elections, proposals and faults that may happen. Messages are not limited.
    pub allowances: Vec<Allowance>,
    /// How many hosts, counted from 0, the cell is known to have.
    pub roster: Id,
    /// How many hosts may be on old disks at once.
    pub old_disks: u32,
    /// If this is not set, a survey that begins makes every other one begin again.
    pub surveys_overlap: bool,
    /// If this is not set, nobody notes the incarnations that ask and answer. That allows more
    /// behaviours in far fewer states, and is safe enough where no host has two processes.
    pub surveys_fence: bool,
    /// If the match has seats, those that return while it is held. Then only the match must not split,
    /// and any number of disks may be old.
    pub returning: Option<&'static [u8]>,
    /// If this is not set, a fault waits until the last one is over, and must cause no hold.
    pub may_hold: bool,
    pub may_cut_off: bool,
    pub shortcut: Option<Shortcut>,
}

/// Any of these steps may be taken, so many times in all.
#[derive(Clone)]
pub struct Allowance {
    pub times: u8,
    pub steps: Vec<Step>,
}

impl Allowance {
    pub fn is_of_faults(&self) -> bool {
        matches!(self.steps[0], PowerCut | Fault(_, Restart | Reboot | Swap(..) | Twin(..)))
    }
}

impl Scenario {
    fn new(name: &'static str, opening: &[&[Step]], running: &[Id]) -> Scenario {
        let (opening, running, allowances) = (opening.concat(), running.to_vec(), Vec::new());
        Scenario {
            name,
            opening,
            running,
            allowances,
            roster: 6,
            old_disks: 1,
            surveys_overlap: true,
            surveys_fence: true,
            returning: None,
            may_hold: true,
            may_cut_off: true,
            shortcut: None,
        }
    }

    fn allow(mut self, times: u8, steps: &[Step]) -> Scenario {
        self.allowances.push(Allowance { times, steps: steps.to_vec() });
        self
    }

    /// Lets any running process take any of the steps that `steps` lists for it.
    fn allow_any<const N: usize>(self, times: u8, steps: fn(Id) -> [Step; N]) -> Scenario {
        let steps: Vec<_> = self.running.iter().copied().flat_map(steps).collect();
        self.allow(times, &steps)
    }

    fn elections(self, times: u8) -> Scenario {
        self.allow_any(times, |id| [Campaign(id)])
    }

    fn turns(self, times: u8) -> Scenario {
        self.allow_any(times, |id| [Propose(id, Turn)])
    }

    fn changes(self, times: u8) -> Scenario {
        let changes = self.running.iter().flat_map(|&id| [Invite(id), Promote(id), Remove(id)]);
        let by = |&id: &Id| changes.clone().map(move |change| Propose(id, change));
        let steps: Vec<_> = self.running.iter().flat_map(by).collect();
        self.allow(times, &steps)
    }

    fn losses(self, times: u8) -> Scenario {
        self.allow_any(times, |id| [Swap(Empty, High), Swap(Old, High)].map(|it| Fault(id, it)))
    }

    fn restarts(self, times: u8) -> Scenario {
        self.allow_any(times, |id| [Fault(id, Restart), Fault(id, Reboot)])
    }

    fn dismissals(self, times: u8) -> Scenario {
        self.allow_any(times, |id| [0, 1, 2, 3, 4, 5, TWIN].map(|peer| Dismiss(id, peer)))
    }

    fn seals(self, times: u8) -> Scenario {
        self.allow_any(times, |id| [Seal(id)])
    }

    fn seats(self, returning: &'static [u8]) -> Scenario {
        Scenario { returning: Some(returning), ..self }
    }

    fn never_held(self) -> Scenario {
        Scenario { may_hold: false, ..self }
    }

    fn never_cut_off(self) -> Scenario {
        Scenario { may_cut_off: false, ..self }
    }

    /// The cell has only the three founders.
    fn alone(self) -> Scenario {
        Scenario { roster: 3, ..self }
    }

    fn unfenced(self) -> Scenario {
        Scenario { surveys_fence: false, ..self }
    }

    fn one_survey_at_a_time(self) -> Scenario {
        Scenario { surveys_overlap: false, ..self }
    }
}

/// Host 0 leads, all three hold its first entry, and each has a backup from now.
pub(crate) fn led() -> Vec<Step> {
    let founding = [Accept(0), Accept(1), Accept(2)];
    [&founding[..], &elect(0, 1, &[1, 2]), &[Backup(0), Backup(1), Backup(2)]].concat()
}

fn elect(leader: Id, voter: Id, followers: &[Id]) -> Vec<Step> {
    [vec![Campaign(leader), AskVote(leader, voter), Win(leader)], spread(leader, followers)]
        .concat()
}

/// The leader commits its log with these followers, and tells them so.
fn spread(leader: Id, followers: &[Id]) -> Vec<Step> {
    let appends: Vec<_> = followers.iter().map(|&it| Append(leader, it)).collect();
    [&appends[..], &[Commit(leader)], &appends].concat()
}

pub(crate) fn decide(leader: Id, proposal: crate::Proposal, followers: &[Id]) -> Vec<Step> {
    [vec![Propose(leader, proposal)], spread(leader, followers)].concat()
}

/// The process asks these peers, and takes the log of the last.
fn survey(id: Id, peers: &[Id]) -> Vec<Step> {
    peers.iter().map(|&peer| Ask(id, peer)).chain([Recover(id, peers[peers.len() - 1])]).collect()
}

/// The leader and one follower make `new` a learner.
fn invite(leader: Id, follower: Id, new: Id) -> Vec<Step> {
    let invited = decide(leader, Invite(new), &[follower]);
    [invited, survey(new, &[leader, follower]), vec![Append(leader, new)]].concat()
}

/// The leader and one follower put the learner `new` in the place of `old`, which is not told.
fn swap(leader: Id, follower: Id, old: Id, new: Id) -> Vec<Step> {
    [Promote(new), Remove(old), Remove(old)].map(|it| decide(leader, it, &[follower, new])).concat()
}

/// The group has moved to hosts 3, 4 and 5. Host 2 has heard nothing of it, and hosts 0 and 1 have
/// tombstones.
fn moved() -> Vec<Step> {
    let replace = |by, with, old, new| [invite(by, with, new), swap(by, with, old, new)].concat();
    let first_two = [replace(0, 1, 2, 3), replace(0, 3, 1, 4)].concat();
    let last = [elect(3, 4, &[4]), replace(3, 4, 0, 5), vec![Dismiss(3, 0), Dismiss(3, 1)]];
    [led(), first_two, last.concat()].concat()
}

fn swapped(id: Id, source: Source) -> Step {
    Fault(id, Swap(source, High))
}

/// Host 0 is cut off, and seat 1 has so many turns that hosts 1 and 2 have saved without it.
fn deposed(turns: usize) -> Vec<Step> {
    let later_turns = vec![decide(1, Turn, &[2]); turns - 1].concat();
    [elect(1, 2, &[2]), later_turns, vec![Deliver(1, 1)]].concat()
}

/// Hosts 1 and 2 come back on their backups, and nothing shows it.
fn restored() -> Vec<Step> {
    vec![swapped(1, Old), swapped(2, Old)]
}

/// A cell of three hosts, whose match has seats.
fn seated(name: &'static str, opening: &[&[Step]], returning: &'static [u8]) -> Scenario {
    let scenario = Scenario::new(name, &[&led(), &opening.concat()], &[0, 1, 2]);
    scenario.alone().unfenced().one_survey_at_a_time().seats(returning)
}

/// A second process of host 1 starts on an empty disk.
const SECOND: Step = Fault(1, Twin(Empty, High));

/// The scenarios that `cargo test` searches.
pub fn small() -> Vec<Scenario> {
    [of_members_and_disks(), of_commands(), of_holds()].concat()
}

fn of_commands() -> Vec<Scenario> {
    let (led, new) = (&led()[..], Scenario::new);
    let three = |name, opening: &[Step]| {
        new(name, &[led, opening], &[0, 1, 2]).alone().one_survey_at_a_time()
    };
    // Hosts 0 and 2 have come to a term that host 1 has not heard of, and have sent no seat anything.
    let later_term = vec![[elect(2, 0, &[0]), elect(0, 2, &[2])].concat(); 2].concat();
    let without_0 = [swapped(2, Old), AcceptLoss(2, 0), Ask(2, 1), Recover(2, 2)];
    let returns = [Fault(0, Reboot)];
    let confirmed = [Attach(2, 0), Attach(2, 1), EndHold(2)];
    let played_on =
        [&elect(2, 1, &[1])[..], &confirmed, &decide(2, Turn, &[1]), &[Deliver(2, 0)]].concat();
    vec![
        three("seal", &[]).seals(2).turns(1).elections(1),
        three("lost-beside-a-wiped", &[])
            .allow(1, &[AcceptLoss(1, 0)])
            .allow(1, &[swapped(1, Empty), Fault(1, Reboot)])
            .turns(1)
            .elections(1),
        three("withdrawn-loss", &[AcceptLoss(0, 2), AcceptLoss(1, 2)])
            .allow(1, &[Fault(2, StartOver)])
            .allow(1, &[swapped(0, Empty), swapped(0, Old)])
            .turns(1)
            .elections(1),
        three("lost-but-running", &[Fault(2, Reboot), AcceptLoss(2, 0), Ask(2, 1), Recover(2, 2)])
            .allow(1, &[Fault(0, StartOver)])
            .allow(1, &[swapped(1, Empty)])
            .turns(1)
            .elections(1),
        seated("lost-host-returns", &[&later_term, &without_0, &played_on, &returns], &[0, 1])
            .elections(1),
    ]
}

fn of_holds() -> Vec<Scenario> {
    let (led, new) = (&led()[..], Scenario::new);
    let (ahead, restored) = (&deposed(2)[..], &restored()[..]);
    let unsaved = &[Propose(0, Turn)][..];
    let at_the_end = &[Deliver(0, 0)][..];
    let four_voters = &[invite(0, 2, 3), decide(0, Promote(3), &[1, 2, 3])].concat()[..];
    let single_faults = |id| [Reboot, Swap(Empty, High), Swap(Old, High)].map(|it| Fault(id, it));
    // Host 0 has the turn that was replaced, and wins the first election after the restore.
    let recovered = [survey(1, &[2, 0]), survey(2, &[0, 1]), vec![Campaign(0), AskVote(0, 1)]];
    let stalled = &[unsaved, ahead, restored, &recovered.concat(), &[WinAndStall(0)]].concat()[..];
    vec![
        seated("first-leader-stalls", &[stalled], &[0, 1]).elections(1),
        seated("power-cut-before-the-hold", &[stalled, &[Append(0, 1), PowerCut]], &[0, 1])
            .elections(1),
        seated("two-backups", &[at_the_end, ahead, restored], &[0, 1]).turns(1).elections(1),
        seated("three-backups", &[at_the_end, ahead, restored, &[swapped(0, Old)]], &[0, 1])
            .turns(1)
            .elections(1),
        seated("backups-and-a-straggler", &[ahead, restored], &[0]).turns(1).elections(1),
        seated("backups-beside-an-unsaved-turn", &[unsaved, ahead, restored], &[0, 1])
            .elections(1)
            .seals(1),
        seated("backups-within-an-unsaved-turn", &[unsaved, &deposed(1), restored], &[0, 1])
            .turns(1)
            .elections(1),
        seated("power-cut-with-seats", &[&decide(0, Turn, &[1]), at_the_end, &[PowerCut]], &[0])
            .never_cut_off()
            .turns(1)
            .elections(1),
        new("rolling-reboot", &[led], &[0, 1, 2])
            .alone()
            .unfenced()
            .never_held()
            .allow_any(2, single_faults)
            .elections(1),
        Scenario { roster: 4, ..new("reboot-during-a-move", &[led, four_voters], &[0, 1, 2, 3]) }
            .unfenced()
            .never_held()
            .allow(1, &[Fault(1, Reboot)])
            .allow(1, &[Propose(0, Remove(2))])
            .allow(1, &[Dismiss(0, 2)]),
        new("replacing-a-dead-host", &[led], &[0, 1, 3])
            .never_held()
            .allow(4, &[Invite(3), Promote(3), Remove(2)].map(|it| Propose(0, it)))
            .elections(1),
    ]
}

fn of_members_and_disks() -> Vec<Scenario> {
    let (led, moved, new) = (&led()[..], &moved()[..], Scenario::new);
    let wiped = |id| Fault(id, Swap(Empty, High));
    let twin_asks = &[SECOND, Ask(TWIN, 0), Ask(TWIN, 2)][..];
    let twinned = &[twin_asks, &[Recover(TWIN, 2)]].concat()[..];
    let learner = &invite(0, 2, 3)[..];
    let promoted = &decide(0, Promote(3), &[2, 3])[..];
    let removed = [Propose(0, Remove(2)), Append(0, 2), Append(0, 3), Commit(0), Append(0, 3)];
    let replaces_2 = &[&[Append(0, 3)], promoted, &removed].concat()[..];
    let unaware = [Propose(0, Remove(2)), Append(0, 1), Append(0, 2), Append(0, 3), Commit(0)];
    let leaving = &[learner, promoted, &unaware, &[SECOND]].concat()[..];
    let invited_again = &[decide(0, Remove(3), &[2]), twinned.to_vec(), decide(0, Invite(3), &[2])];
    let twin_replaces_2 =
        &[invite(0, 2, TWIN), decide(0, Promote(1), &[3, TWIN]), decide(0, Remove(2), &[3, TWIN])]
            .concat()[..];
    // Hosts 0, 1 and 3 are the voters, so each of the twins could make a majority.
    let contest =
        |name, opening: &[&[Step]]| new(name, opening, &[0, 1, 3, TWIN]).turns(1).elections(1);
    // Hosts 0 and 1 have committed a turn that host 2 lacks.
    let ahead = &[led, &decide(0, Turn, &[1])].concat()[..];
    let forgetful = |name, faults: &[Step]| {
        new(name, &[led], &[0, 1, 2]).alone().one_survey_at_a_time().allow(2, faults).elections(1)
    };
    let old_disks = [swapped(0, Old), swapped(1, Old)];
    vec![
        forgetful("two-wiped", &[wiped(0), wiped(1)]).turns(1),
        forgetful("two-behind-their-markers", &[0, 1].map(|id| swapped(id, BehindItsMarker)))
            .turns(1),
        forgetful("two-witnessed", &[0, 1].map(|id| swapped(id, HeardBy(2)))).turns(1),
        Scenario {
            opening: ahead.to_vec(),
            ..forgetful("damaged-beside-a-backup", &[swapped(0, Damaged), swapped(1, Old)])
        },
        new("twin-on-a-copy", &[led, &[Fault(2, Twin(Source::Copy, High))]], &[0, 1, 2, TWIN])
            .alone()
            .one_survey_at_a_time()
            .allow(1, &[Propose(0, Turn)])
            .allow(1, &[Campaign(1)]),
        Scenario { old_disks: 2, ..new("two-old-disks", &[moved, &old_disks], &[0, 1, 2, 3, 4]) }
            .unfenced()
            .one_survey_at_a_time()
            .allow(1, &[Propose(3, Turn)])
            .allow(1, &[Campaign(2)]),
        new("lost-disk", &[led], &[0, 1, 2]).losses(1).turns(1).elections(1),
        new("lost-vote", &[led], &[0, 1, 2]).allow(1, &[wiped(0)]).elections(2),
        new("two-copies", &[&[Accept(0), Accept(1)]], &[0, 1, 2])
            .one_survey_at_a_time()
            .allow(1, &[Abandon(1), wiped(1), Fault(2, Reboot)])
            .elections(2),
        new("twin", &[led, &[SECOND]], &[0, 1, 2, TWIN])
            .one_survey_at_a_time()
            .allow(1, &[Fault(2, Restart), Fault(1, Restart)])
            .allow(1, &[Propose(0, Turn)])
            .allow(1, &[Campaign(1), Campaign(2)]),
        new("twin-then-wipe", &[led, twinned], &[0, 1, 2, TWIN])
            .allow(1, &[wiped(0)])
            .turns(1)
            .elections(1),
        contest(
            "twin-beside-a-learner",
            &[led, learner, &[Propose(0, Turn)], twin_asks, replaces_2],
        ),
        contest("learner-invited-again", &[led, learner, &invited_again.concat(), replaces_2]),
        new("twin-beside-a-removed-voter", &[led, leaving], &[0, 1, 2, 3, TWIN])
            .allow(1, &[Campaign(2)])
            .allow(1, &[Campaign(TWIN)]),
        contest("twin-invited", &[led, learner, &swap(0, 2, 1, 3), &[SECOND], twin_replaces_2]),
        new("moved-and-wiped", &[moved, &[wiped(0), wiped(1), PowerCut]], &[0, 1, 2, 3, 4, 5])
            .unfenced()
            .one_survey_at_a_time()
            .allow(1, &[Campaign(2), Campaign(3)]),
        Scenario { roster: 3, ..new("moved-and-forgotten", &[moved], &[0, 1, 2, 3, 4]) }
            .one_survey_at_a_time()
            .allow(1, &[Fault(2, Restart), Fault(2, Reboot)])
            .allow(1, &[Propose(3, Turn)])
            .allow(1, &[Campaign(2)]),
    ]
}

/// The scenarios that split under every rule. `docs/guarantees.md` puts each outside the fault model.
pub fn limits() -> Vec<Scenario> {
    let old_disks = [swapped(0, Old), swapped(1, Old)];
    let smaller = Scenario::new("backups-of-a-smaller-cell", &[&moved(), &old_disks], &[0, 1, 2]);
    let (ahead, restored) = (&deposed(1)[..], &restored()[..]);
    let absent = seated("only-an-absent-seat-is-ahead", &[&[Deliver(0, 0)], ahead, restored], &[0]);
    let without_0 = [swapped(2, Old), AcceptLoss(2, 0), Ask(2, 1), Recover(2, 2)];
    let running = seated(
        "a-lost-host-runs-beside-a-backup",
        &[&[Deliver(0, 0)], &decide(0, Turn, &[2]), &without_0],
        &[0],
    );
    vec![
        absent.turns(1).elections(1),
        running.allow(1, &[Deliver(0, 1)]).turns(1).elections(1),
        Scenario { old_disks: 2, ..smaller }.alone().elections(2),
    ]
}

/// The scenarios that split only because they take a shortcut.
pub fn shortcuts() -> Vec<Scenario> {
    let (at_the_end, restored) = (&[Deliver(0, 0)][..], &restored()[..]);
    let with = |shortcut, scenario: Scenario| {
        Scenario { shortcut: Some(shortcut), ..scenario }.turns(1).elections(1)
    };
    // Host 0 is cut off with seat 1, and host 1 has lost the turn that those two have committed.
    let partitioned = &[decide(0, Turn, &[1]), vec![Deliver(0, 1), swapped(1, Old)]].concat()[..];
    let beside_a_dead_host = Scenario {
        running: vec![1, 2],
        ..seated("reboot-beside-a-dead-host", &[at_the_end, partitioned], &[0])
    };
    let unproven = seated("a-claim-with-no-proof", &[at_the_end, &deposed(1), restored], &[0, 1]);
    let unconfirmed = seated("nobody-confirms", &[&deposed(1), restored], &[0]);
    vec![
        with(Shortcut::MarksVouchBesideADeadHost, beside_a_dead_host),
        with(Shortcut::ClaimNeedsProof(1), unproven),
        with(Shortcut::MarksConfirmTheLog, unconfirmed),
    ]
}

/// The scenarios that take minutes.
pub fn large() -> Vec<Scenario> {
    let (led, moved, new) = (&led()[..], &moved()[..], Scenario::new);
    let twins = [Twin(Empty, High), Twin(Old, Low)].map(|it| [Fault(0, it), Fault(1, it)]).concat();
    let four_voters = &[led, &invite(0, 2, 3), &decide(0, Promote(3), &[2, 3])].concat()[..];
    let reboots = |id| [Fault(id, Reboot), swapped(id, Old)];
    vec![
        seated("backups-at-any-time", &[&decide(0, Turn, &[1]), &[Deliver(0, 0)]], &[0])
            .allow_any(3, reboots)
            .turns(1)
            .elections(1),
        new("seals-beside-a-loss", &[led], &[0, 1, 2])
            .alone()
            .one_survey_at_a_time()
            .allow(1, &[AcceptLoss(1, 0)])
            .allow_any(1, |id| [swapped(id, Empty)])
            .seals(1)
            .turns(1)
            .elections(1),
        new("two-losses", &[led], &[0, 1, 2]).losses(2).turns(1).elections(1),
        new("two-copies-with-faults", &[&[Accept(0), Accept(1)]], &[0, 1, 2])
            .one_survey_at_a_time()
            .allow_any(1, |id| [Abandon(id)])
            .allow_any(1, |id| [Restart, Reboot, Swap(Empty, High)].map(|it| Fault(id, it)))
            .elections(2),
        Scenario { roster: 4, ..new("power-cut", &[led], &[0, 1, 2]) }
            .one_survey_at_a_time()
            .unfenced()
            .allow(1, &[PowerCut])
            .losses(1)
            .turns(1)
            .elections(1),
        new("twins-take-turns", &[led], &[0, 1, 2, TWIN])
            .one_survey_at_a_time()
            .allow(1, &twins)
            .allow(1, &[Fault(0, StartOver), Fault(1, StartOver), Fault(TWIN, StartOver)])
            .turns(1)
            .elections(1),
        new("replacement", &[led], &[0, 1, 2, 3])
            .one_survey_at_a_time()
            .unfenced()
            .allow(2, &[Invite(3), Promote(3)].map(|it| Propose(0, it)))
            .losses(1)
            .elections(1),
        new("removal", &[four_voters], &[0, 1, 2, 3])
            .one_survey_at_a_time()
            .allow(2, &[Propose(0, Remove(2))])
            .dismissals(1)
            .losses(1)
            .elections(1),
        new("replacement-beside-a-twin", &[led], &[0, 1, 2, 3, TWIN])
            .one_survey_at_a_time()
            .allow(1, &[SECOND])
            .allow(2, &[Invite(3), Promote(3)].map(|it| Propose(0, it)))
            .allow(1, &[Campaign(1), Campaign(3)]),
        new("promotion-beside-a-twin", &[led, &invite(0, 2, 3), &[SECOND]], &[0, 1, 2, 3, TWIN])
            .one_survey_at_a_time()
            .allow(3, &[Promote(3), Remove(2)].map(|it| Propose(0, it)))
            .allow(1, &[Campaign(3)]),
        new("removal-beside-a-twin", &[four_voters], &[0, 1, 2, 3, TWIN])
            .one_survey_at_a_time()
            .allow(1, &[SECOND])
            .allow(2, &[Propose(0, Remove(2))])
            .allow(1, &[Campaign(2)])
            .allow(1, &[Campaign(TWIN)]),
        new("moved-then-power-cut", &[moved, &[PowerCut]], &[0, 1, 2, 3, 4, 5])
            .unfenced()
            .one_survey_at_a_time()
            .losses(1)
            .elections(1),
    ]
}

/// Everything at once on six hosts, for random walks.
pub fn everything() -> Scenario {
    Scenario::new("everything", &[&led()], &[0, 1, 2, 3, 4, 5, TWIN])
        .allow_any(1, |id| [Twin(Empty, High), Twin(Old, Low)].map(|it| Fault(id, it)))
        .allow_any(4, |id| [Fault(id, StartOver), Backup(id)])
        .losses(2)
        .restarts(3)
        .changes(12)
        .dismissals(3)
        .allow_any(3, |id| [Seal(id)])
        .turns(3)
        .elections(6)
}
