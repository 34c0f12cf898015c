//! One round of asking: the host looks at its store, hears the others, and judges the store.
//!
//! The driver gathers a [`Round`] in the order of the methods here, and hands it to
//! [`Custodian::conclude`](crate::Custodian::conclude).

use super::absence::Volume;
use super::provenance::have_checked_each_other;
use super::roster::{History, Roster};
use super::state::{CellView, Identity};
use super::verdict::{Record, Setting, Verdict, Whereabouts, judge};
use crate::keeper::{Keeper, with_failure_domains};
use crate::lookup::Lookup;
use crate::standing::{FOLDERS, Standing};
use ironfield_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a host has found in its store. A bucket has only a mark.
#[derive(Default)]
pub struct Look {
    /// A folder that is not the one which this host last wrote to counts as having none.
    pub mark: Option<String>,
    /// The id of a folder that has no mark.
    pub id: Option<u64>,
    pub volume: Option<Volume>,
    /// Whether the host had no record, and no host with its number has written to the folder.
    pub is_new_here: bool,
    /// Whether the folder has a mark that does not count.
    pub is_earlier_copy: bool,
    /// Whether this run has found a folder with this host's stamp, and had no count to judge that by.
    pub has_inherited_stamp: bool,
}

/// What one host asks another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inquiry {
    /// A bucket charges for each request, so its mark is read again only if that is asked for.
    afresh: bool,
    /// The asker has just left this in its bucket.
    pub token: Option<u64>,
    record: Option<Record>,
    roster: Roster,
}

impl Inquiry {
    /// Has the other host read its mark again, and look for any `token`.
    pub fn afresh(token: Option<u64>) -> Inquiry {
        Inquiry { afresh: true, token, ..Inquiry::default() }
    }
}

/// All that a round has brought.
#[derive(Default)]
pub struct Round {
    /// The hosts when it began. One may be removed after the others have answered.
    pub members: Vec<Keeper>,
    pub answers: BTreeMap<NodeId, Whereabouts>,
    /// The hosts whose loss is accepted, if this one [needs to know](Identity::needs_lost).
    pub lost: Vec<NodeId>,
    /// The folder's id, if it holds no object and [stays so](Identity::would_stay_empty).
    pub empty_folder: Option<u64>,
    pub is_unwritable: bool,
    /// The store's latest error since the last round.
    pub failure: Option<String>,
}

impl Identity {
    /// Whether the data directory has no record.
    pub fn is_unrecorded(&self) -> bool {
        self.saved.is_none()
    }

    /// Takes in a look at the store, or `None` if that failed.
    pub fn on_look(&mut self, now: Time, look: Option<Look>) {
        let Some(look) = look else { return self.own.mark = Lookup::Unreadable };
        let (me, id) = (self.me(), look.id);
        self.is_earlier_copy = look.is_earlier_copy;
        self.prompts.renew_epoch |=
            self.provenance.note_stamp(look.has_inherited_stamp, look.is_new_here);
        if let Some(volume) = look.volume {
            // The canary may have missed a short absence.
            self.prompts.renew_epoch |=
                self.absence.note(now, volume, look.mark.as_deref() == Some(FOLDERS));
        }
        // It was another folder that has been filled, and the canary may not have shown that yet.
        self.prompts.renew_epoch |= id.is_some() && id != self.own.folder;
        if look.mark.is_some() && self.own.mark == Lookup::Absent {
            self.own.episode = self.rng.u64(..);
        }
        // A backup goes by the number of its restore, which shows whether the host had a folder before it.
        let restore = self.provenance.restore().map(|it| it.number);
        let known_as = if look.mark.is_none() { id } else { restore };
        (self.own.mark, self.own.folder) = (look.mark.map_or(Lookup::Absent, Lookup::Found), id);
        self.has_begun_life |= self.roster.has_no_folder(me);
        self.prompts.identify |= self.is_folder() && self.roster.note(me, known_as);
        if matches!(self.own.history, History::New(_)) && self.roster.only_folder(me).is_none() {
            self.own.history = History::Used;
        }
    }

    pub fn is_readable(&self) -> bool {
        self.own.is_readable()
    }

    /// Whether to leave a token in the bucket before asking.
    pub fn needs_token(&self) -> bool {
        self.own.needs_proof(&self.config.cluster)
    }

    pub fn inquiry(&self, token: Option<u64>) -> Inquiry {
        let (record, roster) = (self.own.record.clone(), self.roster.clone());
        Inquiry { afresh: false, token, record, roster }
    }

    /// Returns whether to look at the store before answering with the [`whereabouts`](Self::whereabouts).
    pub fn on_inquiry(&mut self, inquiry: Inquiry) -> bool {
        self.take_in(inquiry.record, &inquiry.roster);
        inquiry.afresh || self.is_folder()
    }

    /// If this host cannot read the bucket, the others' word that they can may be from before an outage. Returns
    /// one to ask [afresh](Inquiry::afresh), for [`Round::on_asked_afresh`].
    pub fn host_to_ask_afresh(&mut self, round: &Round) -> Option<NodeId> {
        if self.is_folder() || self.is_readable() {
            return None;
        }
        let in_reach = round.answers.iter().filter(|(_, it)| it.is_readable());
        self.rng.choice(Vec::from_iter(in_reach.map(|it| *it.0)))
    }

    /// Whether the verdict may depend on whose loss is accepted.
    pub fn needs_lost(&self) -> bool {
        self.own.mark == Lookup::Absent || self.provenance.is_old()
    }

    /// Whether the folder has no mark, and can take no object before this round's verdict.
    pub fn would_stay_empty(&self) -> bool {
        self.own.mark == Lookup::Absent && self.standing == Standing::Doubted
    }

    /// If all of a cell's disks are wiped, only its archive shows that it is not new. The cell must hear
    /// that before this host calls anything absent.
    pub fn is_founding_check_due(&self, cell: &CellView, round: &Round) -> bool {
        let all = Vec::from_iter(round.answers.values().chain([&self.own]));
        !self.has_checked_founding
            && judge(&self.own, &all, &self.setting(cell)).1 == Verdict::Right
    }

    pub fn on_founding_checked(&mut self) {
        self.has_checked_founding = true;
    }

    /// Judges the store, and gives it the standing that follows. This host's own answer joins the round's.
    pub(crate) fn judge_store(&mut self, now: Time, cell: &CellView, round: &mut Round) -> Verdict {
        self.take_stock(cell, round);
        let Round { members, answers, lost, .. } = round;
        answers.insert(self.me(), self.whereabouts(false));
        self.retentions.extend(answers.iter().map(|(&host, it)| (host, it.retention)));
        let all = Vec::from_iter(answers.values());
        let (record, mut verdict) = judge(&self.own, &all, &self.setting(cell));
        if verdict == Verdict::Right && !self.has_checked_founding {
            verdict = Verdict::Unknown;
        }
        self.roster.begin_move(record.as_ref().map_or(0, |record| record.moves));
        self.own.record = record;
        if verdict == Verdict::Right {
            verdict = self.judge_restore(now, members, answers, lost);
        }
        if !self.is_record_confirmed(now, members, answers) && verdict == Verdict::Right {
            verdict = Verdict::Unconfirmed;
        }
        self.own.awaits_command = verdict == Verdict::Restored;
        self.heed(now, &verdict, &all);
        if round.is_unwritable {
            self.problem = Some("cannot write to its archive".into());
        }
        self.failure = round.failure.take();
        verdict
    }

    /// Works out what this host may have lost, and what the others may have beside it.
    fn take_stock(&mut self, cell: &CellView, round: &Round) {
        let me = self.me();
        for (&host, answer) in &round.answers {
            self.note_feed_expired_before(answer.feed_expired_before);
            self.roster.hear(me, host, &answer.roster);
        }
        self.own.history = self.roster.history(me, cell.keepers.clone());
        self.empty_at = round.empty_folder.map(|id| (id, self.stage())).or(self.empty_at);
        // A host whose only folder was empty after a loss was left with no last copy by it.
        if let Some((id, stage)) = self.empty_at
            && self.own.history == History::New(id)
        {
            self.roster.note_copied(me, stage);
        }
        self.own.may_have_last_copies = self.roster.may_have_last_copies(me);
        self.own.is_beside_lost_host =
            round.members.iter().any(|it| it.id != me && round.lost.contains(&it.id));
        self.own.is_beside_old_disk =
            round.answers.values().any(|it| it.comparers.is_old() && !it.comparers.include(me));
        self.review_covers(round);
    }

    /// Works out whether other zones have all that this host had, and all that the empty and the old among the
    /// other folders had.
    fn review_covers(&mut self, round: &Round) {
        // A host that is in doubt writes nothing, and may have yet to learn of the other zones.
        if self.standing != Standing::Doubted {
            self.roster.covers.review(&with_failure_domains(round.members.clone()));
        }
        let has_lost = |it: &Whereabouts| {
            it.may_have_lost_folder() || it.restore.is_some() || it.comparers.is_old()
        };
        let others = round.answers.iter().filter(|(_, it)| has_lost(it)).map(|(&host, _)| host);
        self.own.is_covered = self.are_covered(&Vec::from_iter(others.chain([self.me()])));
    }

    /// Whether a folder that has been filled may be marked. What a lost folder had may now be only on a silent host,
    /// even one that has been given up. Or its other copy was on a backup that has yet to be exposed.
    pub(crate) fn may_mark(&self, now: Time, Round { members, answers, lost, .. }: &Round) -> bool {
        let is_accounted_for = |host| answers.contains_key(&host) || lost.contains(&host);
        let checkers = answers.iter().map(|(&host, it)| (host, &it.checkers));
        let is_sure = members.iter().all(|it| is_accounted_for(it.id))
            && have_checked_each_other(checkers, lost);
        !self.absence.is_recent(now) && (self.own.history != History::Used || is_sure)
    }

    pub(super) fn setting(&self, cell: &CellView) -> Setting<'_> {
        let hosts = || cell.keepers.iter().filter(|it| !it.is_leaving).map(|it| it.id);
        let is_unheard =
            |host: &NodeId| cell.joined.contains(host) && !self.retentions.contains_key(host);
        Setting {
            cluster: &self.config.cluster,
            is_founded: cell.joined.contains(&self.me()),
            hosts: hosts().count(),
            unheard: hosts().find(is_unheard),
        }
    }

    fn heed(&mut self, now: Time, verdict: &Verdict, all: &[&Whereabouts]) {
        let is_any_in_reach = all.iter().any(|host| host.mark != Lookup::Unreadable);
        let recorded = self.own.record.as_ref().map(|it| Standing::Confirmed(it.mark.clone()));
        let is_let_in = matches!(
            verdict,
            Verdict::Right
                | Verdict::Unfilled
                | Verdict::Wiped
                | Verdict::Restored
                | Verdict::Unheard
        ) || matches!(verdict, Verdict::Displaced(_)) && self.is_earlier_copy;
        if is_let_in && self.standing == Standing::Doubted && self.is_folder() {
            // The folder has been compared with no other meanwhile.
            self.prompts.renew_epoch = true;
        }
        let problem = match verdict {
            Verdict::Right => {
                if Some(&self.standing) != recorded.as_ref() {
                    self.own.episode = self.rng.u64(..);
                }
                self.own.right_at = self.own.record.as_ref().map(|record| record.moves);
                (self.standing, self.problem) = (recorded.expect("it was judged by one"), None);
                return;
            }
            Verdict::Unfilled => {
                let only_id =
                    if let History::New(id) = self.own.history { Some(id) } else { None };
                let waits = "finds its folder empty and on another volume, and waits a minute for its own";
                let problem = self.absence.is_recent(now).then(|| waits.into());
                (self.standing, self.problem) = (Standing::Filling { only_id }, problem);
                return;
            }
            Verdict::Wiped => {
                let problem = "has lost its archive folder, beside another host's loss or soon after a move. \
                               The only copies of some matches may be gone. Bring a disk back, or run \
                               `ironfield admin accept-archive`";
                (self.standing, self.problem) =
                    (Standing::Filling { only_id: None }, Some(problem.into()));
                return;
            }
            Verdict::Restored => {
                let problem = "is on a backup, beside another old disk, or after a loss or a move. The only \
                               copies of some archived matches may be gone. Bring a newer disk back, or run \
                               `ironfield admin accept-archive`";
                (self.standing, self.problem) =
                    (Standing::Filling { only_id: None }, Some(problem.into()));
                return;
            }
            Verdict::Displaced(why) if self.is_earlier_copy => {
                let problem = format!(
                    "{why}. Archiving goes on, but the folder that it used last may have the only copies of some \
                     matches. Copy them in, and run `ironfield admin accept-archive`"
                );
                (self.standing, self.problem) = (Standing::Filling { only_id: None }, Some(problem));
                return;
            }
            Verdict::Unheard => {
                (self.standing, self.problem) = (Standing::Filling { only_id: None }, None);
                return;
            }
            // An outage changes nothing of what was known.
            Verdict::Unknown if Some(&self.standing) == recorded.as_ref() => {
                let is_cut_off = is_any_in_reach && !self.is_folder();
                self.problem = is_cut_off.then(|| "cannot read its archive".into());
                return;
            }
            Verdict::Unknown if self.own.right_at.is_none() && !self.is_folder() => {
                Some("has never been able to use its bucket".into())
            }
            // A bucket that is down for all makes no host harder to spare.
            Verdict::Unknown if !is_any_in_reach && !self.is_folder() => None,
            Verdict::Unknown => Some("cannot read its archive".into()),
            Verdict::Unwitnessed => Some("waits for other hosts to record its empty folder".into()),
            Verdict::Unconfirmed => {
                Some("waits for another host to confirm that its bucket is still the cell's".into())
            }
            Verdict::Unproven => Some(
                "cannot show that its bucket is the cell's, and not a copy, since no host that is known \
                 to use the cell's sees what it writes. Until `AWS_ENDPOINT` is right and such a host \
                 runs, or `ironfield admin accept-archive` is run, it archives nothing"
                    .into(),
            ),
            Verdict::Unmarked => Some("has yet to mark its archive as the cell's".into()),
            // A write under a bare mount point would turn the volume that belongs there into an earlier copy.
            Verdict::Wrong(why) | Verdict::Displaced(why) => Some(format!(
                "{why}. Until `--archive` is right, or `ironfield admin accept-archive` is run, it \
                 archives nothing"
            )),
        };
        // A host that has heard no other yet may only have an empty folder, which they will fill.
        let is_sure = recorded.is_some() && all.len() > 1;
        if matches!(verdict, Verdict::Wrong(_) | Verdict::Displaced(_))
            && is_sure
            && problem != self.problem
        {
            tracing::error!(problem, "this host's archive is not the cell's");
        }
        (self.standing, self.problem) = (Standing::Doubted, problem);
    }
}

impl Round {
    /// Unless the host that was asked afresh can read the bucket, none is believed to.
    pub fn on_asked_afresh(&mut self, answer: Option<Whereabouts>) {
        if !answer.is_some_and(|it| it.is_readable()) {
            self.answers.values_mut().for_each(|it| it.mark = Lookup::Unreadable);
        }
    }
}
