//! Raft, as the `raft` crate runs it: with pre-votes, and changes of members applied on commit.
//!
//! A request and its reply are one step. Acting on the replies is another, so anything may happen
//! between a vote and the victory, or between an acknowledgement and the commit.

use crate::state::{
    Body, Committed, Entry, HOSTS, Id, Process, Register, Role, SEATS, State, node, turns,
};
use crate::{Proposal, Rule, Spec, require};

/// Whether the hosts that `agree` are a majority of the voters, as `process` knows them.
fn is_majority(process: &Process, agrees: impl Fn(usize) -> bool) -> bool {
    let members = process.disk.log.members();
    members.voters.iter().filter(|voter| agrees(voter.0 as usize)).count() >= members.majority()
}

fn turn(author: Id, process: &Process) -> Body {
    Body::Turn { author, incarnation: process.disk.incarnation }
}

impl Spec {
    /// Whether `receiver` takes frames from `sender`.
    pub(crate) fn admits(&self, receiver: &Process, sender: &Process) -> bool {
        sender.disk.incarnation >= receiver.register[sender.slot()]
            || !self.keeps(Rule::SupersededFramesAreDropped)
    }

    fn would_vote(&self, voter: &Process, candidate: &Process, term: u8) -> bool {
        voter.is_active()
            && self.admits(voter, candidate)
            && (voter.disk.term, voter.disk.vote.is_some()) <= (term, false)
            && voter.disk.log.last() <= candidate.disk.log.last()
    }

    /// Stands for the first term in which a pre-vote would succeed. A refusal tells it of a later term
    /// than its own, and of nothing else.
    pub(crate) fn campaign(&self, state: &State, id: Id) -> Option<State> {
        let me = state.get(id)?;
        require(me.is_active() && me.disk.log.members().voters.contains(&node(me.host)))?;
        let would_win = |&term: &u8| {
            let supports = |it: &Process| {
                it.host == me.host || self.would_vote(it, me, term) && self.admits(me, it)
            };
            is_majority(me, |host| {
                state.processes.iter().any(|it| it.slot() == host && supports(it))
            })
        };
        let first = me.disk.term + u8::from(matches!(me.role, Role::Leader { .. }));
        let heard = state.processes.iter().filter(|it| it.is_active() && it.disk.term >= first);
        let term = heard.map(|it| it.disk.term + 1).filter(would_win).min()?;

        let mut next = state.clone();
        let me = next.edit(id);
        (me.disk.term, me.disk.vote) = (term, Some(me.host));
        me.role = Role::Candidate { votes: std::array::from_fn(|host| host == me.slot()) };
        Some(next)
    }

    pub(crate) fn ask_vote(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (me, voter) = (state.get(id)?, state.get(peer)?);
        let Role::Candidate { mut votes } = me.role else { return None };
        require(self.would_vote(voter, me, me.disk.term))?;
        require(me.disk.log.members().voters.contains(&node(voter.host)))?;
        votes[voter.slot()] |= self.admits(me, voter);

        let mut next = state.clone();
        next.edit(peer).observe(me.disk.term);
        next.edit(peer).disk.vote = Some(me.host);
        next.edit(id).role = Role::Candidate { votes };
        if self.keeps(Rule::VoteCarriesTheHold) {
            next.edit(peer).hear(me.disk.caveats);
            next.edit(id).hear(if self.admits(me, voter) { voter } else { me }.disk.caveats);
        }
        Some(next)
    }

    pub(crate) fn win(&self, state: &State, id: Id, stalls: bool) -> Option<State> {
        let me = state.get(id)?;
        let Role::Candidate { votes } = me.role else { return None };
        require(is_majority(me, |host| votes[host]) && (!stalls || me.owes_a_hold()))?;

        let mut next = state.clone();
        let body =
            if stalls { Body::Empty } else { self.opening_entry(me).unwrap_or(turn(id, me)) };
        let me = next.edit(id);
        (me.role, me.confirms) = (Role::Leader { matched: [0; HOSTS] }, [None; SEATS]);
        me.disk.log.entries.push(Entry { term: me.disk.term, body });
        Some(next)
    }

    /// Appends an entry. Members change one at a time, in any way that the server's leader might
    /// choose.
    pub(crate) fn propose(&self, state: &State, id: Id, proposal: Proposal) -> Option<State> {
        let me = state.get(id)?;
        let Role::Leader { mut matched } = me.role else { return None };
        let (log, term, members) = (&me.disk.log, me.disk.term, me.disk.log.members());
        let is_plain =
            |entry: &Entry| entry.term == term && matches!(entry.body, Body::Turn { .. });
        require(!me.owes_a_hold())?;
        require(proposal == Proposal::Turn || log.entries[log.commit..].iter().all(is_plain))?;

        let mut next = state.clone();
        let body = match proposal {
            Proposal::Turn => self.may_close_a_turn(log).then(|| turn(id, me))?,
            Proposal::Invite(peer) => {
                let spare = state.get(peer)?;
                require(members.all().count() == 3 && members.leaving.is_none())?;
                require(!members.contains(node(spare.host)))?;
                require(self.admits(me, spare))?;
                next.edit(id).register[spare.slot()] = spare.disk.incarnation;
                matched[spare.slot()] = 0;
                next.edit(id).role = Role::Leader { matched };
                // Whatever it has lost, it had not promised it under this invitation.
                next.edit(peer).loss = None;
                Body::AddLearner(spare.host, spare.disk.incarnation)
            }
            Proposal::Promote(host) => {
                require(members.learners == [node(host)] && matched[usize::from(host)] > 0)?;
                let is_carried = self.keeps(Rule::PromotionCarriesTheRegister);
                Body::Promote(host, if is_carried { me.register } else { Register::default() })
            }
            Proposal::Remove(host) => {
                let is_extra = members.voters.len() > 3 && members.contains(node(host));
                let is_leaving = members.leaving == Some(node(host));
                require(
                    host != me.host && (is_extra || is_leaving || members.learners == [node(host)]),
                )?;
                Body::Remove(host)
            }
        };
        next.edit(id).disk.log.entries.push(Entry { term, body });
        Some(next)
    }

    /// Brings a follower up to the leader's whole log, and notes its acknowledgement.
    pub(crate) fn append(&self, state: &State, id: Id, peer: Id) -> Option<State> {
        let (me, follower) = (state.get(id)?, state.get(peer)?);
        let Role::Leader { mut matched } = me.role else { return None };
        let log = &me.disk.log;
        require(follower.is_active() && follower.disk.term <= me.disk.term)?;
        require(self.admits(follower, me) && log.members().contains(node(follower.host)))?;
        if self.admits(me, follower) {
            matched[follower.slot()] = log.entries.len() as u8;
        }

        let mut next = state.clone();
        next.edit(id).role = Role::Leader { matched };
        if self.admits(me, follower) {
            next.edit(id).disk.verdicts.on_heard(follower.slot());
        }
        let follower = next.edit(peer);
        follower.observe(me.disk.term);
        follower.role = Role::Follower;
        let own = &mut follower.disk.log;
        let pairs = own.entries.iter().zip(&log.entries);
        let shared = pairs.take_while(|(ours, theirs)| ours.term == theirs.term).count();
        if shared < log.entries.len() {
            own.entries.splice(shared.., log.entries[shared..].iter().copied());
        }
        own.commit = own.commit.max(log.commit).min(own.entries.len());
        self.note_invitations(follower, follower.disk.log.commit);
        Some(next)
    }

    pub(crate) fn commit(&self, state: &State, id: Id) -> Option<State> {
        let me = state.get(id)?;
        let Role::Leader { matched } = me.role else { return None };
        let (log, term) = (&me.disk.log, me.disk.term);
        let commit = (log.commit + 1..=log.entries.len()).rev().find(|&index| {
            let holds = |host| host == me.slot() || usize::from(matched[host]) >= index;
            log.entries[index - 1].term == term && is_majority(me, holds)
        })?;
        require(!me.owes_a_hold() || !self.keeps(Rule::NothingIsCommittedBeforeTheHold))?;

        let mut next = state.clone();
        if self.scenario.returning.is_none() {
            let news = log.entries[..commit].iter().skip(state.committed.len());
            next.committed.extend(news.map(|&entry| Committed { entry, in_term: term }));
            next.has_committed_since_a_fault |= commit > state.committed.len();
        } else {
            let newest = &log.entries[commit - 1..commit];
            next.has_committed_since_a_fault |=
                newest[0].body == Body::CutOff || !turns(newest).is_empty();
        }
        let me = next.edit(id);
        me.disk.log.commit = commit;
        self.note_invitations(me, commit);
        if !me.disk.log.members().contains(node(me.host)) {
            me.role = Role::Follower;
        }
        Some(next)
    }
}
