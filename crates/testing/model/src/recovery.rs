//! How a replica comes to take part, and how it leaves. The server's own [`Survey`] decides.
//!
//! A register learns only what the rules promise that it does. The server's also learns from every
//! frame and from broadcasts, but those may be lost.

use crate::state::{Caveats, Disk, Id, Log, Process, Role, State, Tombstone, merge, node};
use crate::{Rule, Shortcut, Spec, require};
use ironfield_core_host::inspect::{self, Absence, Answer, Extent, Holding, Position, Survey};
use ironfield_protocol::NodeId;
use std::sync::Arc;

impl Spec {
    pub(crate) fn accept(&self, state: &State, id: Id) -> Option<State> {
        let me = state.get(id)?;
        require(!me.disk.log.exists() && me.disk.tombstone.is_none())?;
        let log = Log { entries: vec![state.committed[0].entry], commit: 1 };
        require(
            log.members().contains(node(me.host)) && me.disk.incarnation == Default::default(),
        )?;

        let mut next = state.clone();
        self.take_part(next.edit(id), log, 1);
        Some(next)
    }

    pub(crate) fn abandon(&self, state: &State, id: Id) -> Option<State> {
        require(state.get(id)?.disk.log.last() == Position::FOUNDING)?;
        Some(bury(state, id, Position::default()))
    }

    /// Tells a host that it is no member, which it believes unless it was invited later.
    pub(crate) fn dismiss(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (me, other) = (state.get(id)?, state.get(peer)?);
        let (log, host) = (&me.disk.log, node(other.host));
        require(me.is_active() && other.disk.log.exists() && self.admits(other, me))?;
        require(!log.members().contains(host))?;
        let at = log.position(log.commit);
        let invitation = other.disk.log.possible_members().invitations.remove(&host);
        require(invitation.is_none_or(|it| it.number < at))?;
        Some(bury(state, peer, at))
    }

    /// Gets one host's answer. A host that holds nothing asks only if it is taken for a member.
    pub(crate) fn ask(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (me, other) = (state.get(id)?, state.get(peer)?);
        let Role::Surveying(mut answers) = me.role.clone() else { return None };
        let counts_me =
            |it: &Process| it.is_active() && it.disk.log.members().contains(node(me.host));
        let has_begun = answers.iter().any(Option::is_some);
        require(
            has_begun || me.disk.log.exists() || state.processes.iter().any(|it| counts_me(it)),
        )?;
        // One that hears of a seal seals too, which it may do at any time.
        require(self.admits(other, me) && self.admits(me, other) && other.role != Role::Sealed)?;

        let mut next = state.clone();
        if !has_begun && !self.scenario.surveys_overlap {
            next.forget_answers();
        }
        let other = next.edit(peer);
        if self.scenario.surveys_fence {
            other.register[me.slot()] = me.disk.incarnation.max(other.register[me.slot()]);
        }
        other.disk.verdicts.on_heard(me.slot());
        if self.keeps(Rule::AskerIsSavedBeforeTheAnswer) {
            other.save_register();
        }
        if let Role::Leader { matched } = &mut other.role
            && self.keeps(Rule::LeaderForgetsTheAskersProgress)
        {
            matched[me.slot()] = 0;
        }
        let (register, is_active) = (Default::default(), other.is_active());
        let answer = Disk { register, vote: None, is_active, ..other.disk.clone() };
        let (slot, mut register) = (other.slot(), other.register);
        if self.scenario.surveys_fence {
            register[slot] = register[slot].max(answer.incarnation);
        }

        let me = next.edit(id);
        if self.keeps(Rule::AnswerCarriesTheRegister) {
            merge(&mut me.register, &register);
        }
        if self.keeps(Rule::InvitationsJoinTheRegister) {
            merge(&mut me.register, &answer.log.incarnations(answer.log.entries.len()));
        }
        me.disk.verdicts.merge(answer.verdicts);
        me.disk.verdicts.on_heard(slot);
        let is_accused = answer.old_disks[me.slot()] && !me.disk.old_disks[me.slot()];
        me.disk.is_in_doubt |= is_accused && self.keeps(Rule::WitnessPutsADiskInDoubt);
        me.disk.old_disks.iter_mut().zip(answer.old_disks).for_each(|(ours, it)| *ours |= it);
        answers[slot] = Some(Arc::new(answer));
        if self.keeps(Rule::AnswerOfADiskKnownToBeOldIsDiscarded) {
            for (host, answer) in answers.iter_mut().enumerate() {
                answer.take_if(|answer| me.disk.old_disks[host] && !answer.old_disks[host]);
            }
        }
        if self.keeps(Rule::SupersededAnswersAreDiscarded) {
            for (answer, latest) in answers.iter_mut().zip(me.register) {
                answer.take_if(|answer| answer.incarnation < latest);
            }
        }
        me.role = Role::Surveying(answers);
        Some(next)
    }

    /// Ends a survey that has the answers it needs, with the log that `source` holds by now.
    pub(crate) fn recover(&self, state: &State, id: Id, source: Id) -> Option<State> {
        let (me, source) = (state.get(id)?, state.get(source)?);
        let Role::Surveying(answers) = &me.role else { return None };
        require(source.disk.log.exists() && self.admits(me, source) && self.admits(source, me))?;
        require(source.host == me.host || answers[source.slot()].is_some())?;
        require(answers.iter().any(Option::is_some))?;
        let mut survey = self.survey(me, answers);
        let best = survey.best()?;
        let is_lost = |host: &NodeId| me.disk.verdicts.is_lost(host.0 as usize);
        let absence =
            |it| (it, if is_lost(&it) { Absence::Accepted } else { Absence::Unexplained });
        let cell = (0..self.scenario.roster).filter(|_| self.keeps(Rule::OtherHostsAreAsked));
        let mut needed = survey.needed(cell.map(node).map(absence));
        if !self.keeps(Rule::LeavingVoterIsAsked) {
            needed.retain(|&host| best.members.leaving != Some(host));
        }
        needed.retain(|host| !survey.answers.contains_key(host));
        if self.takes(Shortcut::MarksVouchBesideADeadHost) && needed.len() == 1 {
            needed.clear();
        }
        require(needed.iter().all(is_lost))?;
        require(best.members.contains(node(me.host)))?;
        require(best.holder == node(source.host) && source.disk.log.last() >= best.last)?;
        let (last, mut caveats) = (best.last, survey.caveats_after());
        let committed = self.committed_before_a_hold(&survey);
        let mut term = source.disk.term.max(survey.highest_term() as u8);
        if !self.keeps(Rule::UnprovenGroupHolds) {
            caveats = survey.caveats();
        }
        if self.keeps(Rule::HoldTakesANewTerm) {
            term = term.max(caveats.hold_from as u8);
        }
        if !self.keeps(Rule::LostVoterIsInDoubt) {
            survey.answers.extend(needed.into_iter().map(|host| (host, Answer::default())));
        }
        let is_excused = !self.keeps(Rule::GroupThatMayHaveLostATurnStops)
            || survey.known_commit() > last && !self.keeps(Rule::TombstoneOutdatesALog);
        require(!survey.may_lack_a_committed_entry() || is_excused)?;

        let keeps_its_own = me.disk.log.exists() && !self.keeps(Rule::BestLogIsCopied);
        let mut log = if keeps_its_own { &me.disk.log } else { &source.disk.log }.clone();
        if let Some(at) = committed
            && let index = at.index as usize
            && index <= log.entries.len()
            && log.position(index) == at
        {
            log.commit = log.commit.max(index);
        }
        let mut next = state.clone();
        let me = next.edit(id);
        self.take_part(me, log, term);
        me.disk.vote = Some(me.host).filter(|_| self.keeps(Rule::VoteIsSpent));
        me.disk.caveats = Caveats::of(&caveats);
        Some(next)
    }

    fn committed_before_a_hold(&self, survey: &Survey) -> Option<Position> {
        let mut answers = survey.answers.clone();
        if !self.keeps(Rule::CopiedEntryIsNotTakenForCommitted) {
            answers
                .values_mut()
                .flat_map(|it| &mut it.holding)
                .for_each(|it| it.term = it.last.term);
        }
        if !self.keeps(Rule::TermWithNoRecordedCommitProvesNothing) {
            let mut answers = answers.clone();
            let holdings = answers.values_mut().flat_map(|it| &mut it.holding);
            holdings.for_each(|it| it.committed = Position { index: 0, ..it.last });
            let on_a_majority = Survey { me: survey.me, answers }.committed_before_a_hold();
            if on_a_majority.is_some_and(|it| it.index > 0) {
                return on_a_majority.max(survey.committed_before_a_hold());
            }
        }
        Survey { me: survey.me, answers }.committed_before_a_hold()
    }

    fn survey(&self, me: &Process, answers: &[Option<Arc<Disk>>]) -> Survey {
        let theirs = (0..).zip(answers).filter_map(|(host, it)| Some((host, it.as_deref()?)));
        let disks = theirs.chain([(me.host, &me.disk)]);
        let answer = |(host, disk): (Id, &Disk)| {
            let mut holding = disk.log.exists().then(|| Holding {
                term: disk.term.into(),
                last: disk.log.last(),
                members: disk.log.possible_members(),
                committed_voters: disk.log.members().voters,
                lineage: Default::default(),
                has_taken_part: disk.has_taken_part,
                is_active: disk.is_active,
                is_saved: true,
                committed: disk.log.position(disk.log.commit),
            });
            for (member, invitation) in
                holding.iter_mut().flat_map(|it| &mut it.members.invitations)
            {
                if !self.keeps(Rule::TombstoneSpendsAnInvitation) {
                    invitation.number.term = u64::MAX;
                }
                if !self.keeps(Rule::InvitationNamesTheIncarnation)
                    && let Some((_, disk)) = disks.clone().find(|it| node(it.0) == *member)
                {
                    invitation.incarnation = disk.incarnation.real();
                }
            }
            let tombstone = disk
                .tombstone
                .filter(|_| self.keeps(Rule::DroppedReplicaLeavesATombstone))
                .map(|it| inspect::Tombstone {
                    at: Position { term: it.at_term, index: it.at_index },
                    term: it.term.into(),
                });
            let incarnation = disk.incarnation.real();
            let damage = self.damage(disk);
            let is_heard = host == me.host || self.keeps(Rule::AnswerCarriesTheHold);
            let caveats = if is_heard { disk.caveats.real() } else { Default::default() };
            (
                node(host),
                Answer { incarnation, holding, tombstone, damage, caveats, ..Answer::default() },
            )
        };
        let mut survey = Survey { me: node(me.host), answers: disks.clone().map(answer).collect() };
        let caveats = survey.caveats();
        for (&host, answer) in &mut survey.answers {
            if answer.is_refused(host, &caveats) && !self.keeps(Rule::RefusedLogIsInDoubt) {
                answer.holding = None;
            }
        }
        if self.keeps(Rule::LogThatWasGoneOnWithoutIsRefused) {
            survey.set_aside_refused_logs();
        }
        survey
    }

    fn damage(&self, disk: &Disk) -> Option<Extent> {
        let lost = disk.lost_entry.filter(|_| self.keeps(Rule::KnownLossStopsTheGroup));
        let (end, commit) = (disk.log.last(), disk.log.commit as u64);
        let last = lost.map_or(end, |term| Position { term: term.into(), index: end.index + 1 });
        let extent = Extent { term: disk.term.into(), last, commit, open_ended: disk.is_in_doubt };
        (disk.is_in_doubt || lost.is_some()).then_some(extent)
    }

    /// Starts a Raft node on `log`.
    pub(crate) fn take_part(&self, me: &mut Process, log: Log, term: u8) {
        (me.disk.log, me.disk.term, me.disk.has_taken_part) = (log, term, true);
        (me.disk.is_in_doubt, me.disk.lost_entry) = (false, None);
        (me.role, me.loss) = (Role::Follower, None);
        self.note_invitations(me, me.disk.log.entries.len());
    }

    /// Adds the incarnations in the first `end` entries to the register, and saves it with the log.
    pub(crate) fn note_invitations(&self, me: &mut Process, end: usize) {
        if self.keeps(Rule::InvitationsJoinTheRegister) {
            merge(&mut me.register, &me.disk.log.incarnations(end));
        }
        me.save_register();
    }
}

/// Drops a replica, and leaves a tombstone.
fn bury(state: &State, id: Id, at: Position) -> State {
    let mut next = state.clone();
    let me = next.edit(id);
    let Disk { incarnation, register, term, tombstone, old_disks, verdicts, .. } = me.disk;
    let old = tombstone.unwrap_or_default();
    let (at_term, at_index) = (at.term, at.index).max((old.at_term, old.at_index));
    let tombstone = Some(Tombstone { at_term, at_index, term: term.max(old.term) });
    me.disk = Disk { incarnation, register, tombstone, old_disks, verdicts, ..Disk::default() };
    me.role = Role::STARTED;
    next
}
