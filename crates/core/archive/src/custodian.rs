//! One host's judgement of its cell's archive: joins its identity, its monitor, what it knows of the feed, and the time.

use crate::expiry::{CellClock, FEED_RETENTION};
use crate::gaps::{Gaps, HeldUp};
use crate::identity::roster::Stage;
use crate::identity::round::Round;
use crate::identity::state::{CellView, Config, Identity, Recalled};
use crate::identity::verdict::Verdict;
use crate::keeper::{Keeper, with_failure_domains};
use crate::layout;
use crate::lookup::Lookup;
use crate::monitor::reliance::Reliance;
use crate::monitor::{Check, Monitor, Probe, ProbeAnswer};
use crate::name::Name;
use crate::standing::Standing;
use crate::tracker::Tracker;
use fastrand::Rng;
use ironfield_protocol::{CellId, NodeId, Time};
use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

const TIME_IS_UNKNOWN: &str = "no other machine has confirmed the time yet";

/// The driver runs two loops around it, one of [`Round`]s of asking and one of [`Patrol`]s. After each call it
/// takes the [`wakes`](Self::wakes), and gives the store the identity's standing.
pub struct Custodian {
    pub identity: Identity,
    pub monitor: Monitor,
    pub gaps: Gaps,
    pub tracker: Tracker,
    clock: CellClock,
}

/// The loops whose next round should begin at once.
pub struct Wakes {
    pub identity: bool,
    pub monitor: bool,
}

/// What a round of asking has the driver write to the store.
#[derive(Debug, PartialEq, Eq)]
pub enum Inscription {
    /// Stamp a folder that has no stamp, so that this host would notice a change to any other.
    Stamp,
    /// Mark the store. Another host may be quicker, and the next round shows how it went.
    Mark(String),
}

/// One round of the monitor: every host is probed, and then copies are checked.
pub struct Patrol {
    pub stage: Stage,
    /// The hosts to probe.
    pub keepers: Vec<Keeper>,
    /// When they had been, and on whom this host then relied.
    probed: (Time, Reliance),
}

impl Custodian {
    /// `seed` must be new at every start.
    pub fn new(config: Config, recalled: Recalled, seed: u64, now: Time) -> Custodian {
        let mut rng = Rng::with_seed(seed);
        let identity = Identity::new(config, recalled, rng.fork(), now);
        Custodian {
            monitor: Monitor::new(identity.config.me, rng.fork()),
            tracker: Tracker::new(identity.config.cell, identity.moves(), rng),
            identity,
            gaps: Gaps::default(),
            clock: CellClock::default(),
        }
    }

    /// Takes what the calls since the last have asked for.
    pub fn wakes(&mut self) -> Wakes {
        self.renew_epoch_if_prompted();
        let has_batch =
            self.identity.standing().is_confirmed() && !self.tracker.heads().0.is_empty();
        self.identity.prompts.identify |= has_batch && self.identity.renewal.on_batch_known();
        if cfg!(debug_assertions) {
            self.identity.assert_invariants();
            self.monitor.assert_invariants();
        }
        let prompts = take(&mut self.identity.prompts);
        Wakes {
            identity: prompts.identify,
            monitor: take(&mut self.monitor.is_due) || prompts.monitor,
        }
    }

    fn renew_epoch_if_prompted(&mut self) {
        if take(&mut self.identity.prompts.renew_epoch) {
            self.monitor.renew_epoch();
        }
    }

    /// Ends a round of asking. The driver then writes any inscription, and saves what is
    /// [unsaved](Identity::unsaved).
    pub fn conclude(
        &mut self,
        now: Time,
        cell: &CellView,
        mut round: Round,
    ) -> Option<Inscription> {
        let verdict = self.identity.judge_store(now, cell, &mut round);
        self.renew_epoch_if_prompted();
        if verdict == Verdict::Right {
            // A move accepts whatever the archive lacks, so the host forgets what a restart would have it forget.
            if self.tracker.follow_move(self.identity.moves()) {
                (self.gaps, self.identity.renewal) = Default::default();
            }
            self.monitor.is_due |= self.identity.may_have_last_copies(self.me());
            return Some(Inscription::Stamp);
        }
        let is_filled = verdict == Verdict::Unfilled
            && self.monitor.problem(now, &cell.keepers, &cell.inherited).is_none()
            && self.identity.may_mark(now, &round);
        (is_filled || verdict == Verdict::Unmarked)
            .then(|| Inscription::Mark(self.identity.new_mark()))
    }

    /// Notes that the canary shows the folder to have been emptied or restored while this host runs.
    pub fn on_folder_replaced(&mut self) {
        self.monitor.renew_epoch();
        self.identity.prompts.identify = true;
    }

    pub fn begin_patrol(&self, keepers: Vec<Keeper>) -> Patrol {
        let (stage, keepers) = (self.identity.stage(), with_failure_domains(keepers));
        Patrol { stage, keepers, probed: Default::default() }
    }

    /// `unix_s` is the time by this machine alone.
    pub fn answer_probe(&mut self, probe: Probe, unix_s: u64) -> ProbeAnswer {
        let lacks_folder = self.identity.lacks_folder_of(probe.from);
        let may_vouch = self.identity.standing().is_confirmed()
            && self.identity.is_disk_checked_by(self.monitor.checked_hosts())
            && (!self.identity.awaits_copies_from(probe.from)
                || self.monitor.shares_machine_with(probe.from));
        self.monitor.answer(probe, may_vouch, lacks_folder, unix_s)
    }

    /// Takes in the answer of each of the patrol's hosts.
    pub fn on_probed(
        &mut self,
        now: Time,
        cell: &CellView,
        patrol: &mut Patrol,
        answers: Vec<Option<ProbeAnswer>>,
    ) {
        self.clock.set(now, self.monitor.on_answers(now, &patrol.keepers, answers));
        self.identity.note_comparers(&cell.keepers, self.monitor.comparers());
        patrol.probed = (now, self.monitor.reliance());
        self.advance_feed_expiry(now).ok();
    }

    /// The check that the patrol makes, if it can make one.
    pub fn begin_check(
        &mut self,
        now: Time,
        patrol: &Patrol,
        inherited: &[CellId],
    ) -> Option<Check> {
        let is_folder = self.identity.is_folder();
        if is_folder && *self.identity.standing() == Standing::Doubted {
            return None;
        }
        self.monitor.begin_check(now, patrol.stage, inherited, is_folder)
    }

    /// Notes that the copies of all of the check's partitions have been restored. If the folder that was judged right
    /// is no longer in its place, it may be another that was checked.
    pub fn finish_check(&mut self, check: Check, is_in_place: bool) {
        if is_in_place || !self.identity.standing().is_confirmed() {
            self.monitor.finish_check(check);
        } else {
            self.identity.prompts.identify = true;
        }
    }

    /// Whether the patrol has passed on any last copies. If the folder is still in its place, the driver then calls
    /// [`Identity::note_copied`].
    pub fn has_passed_on_last_copies(&self, now: Time, patrol: &Patrol) -> bool {
        self.identity.may_have_last_copies(self.me()) && self.monitor.is_copied(now, patrol.stage)
    }

    /// Returns how long to rest, unless woken.
    pub fn end_patrol(
        &mut self,
        now: Time,
        cell: &CellView,
        patrol: Patrol,
        damaged: &BTreeSet<Name>,
    ) -> Duration {
        let Patrol { stage, keepers, probed: (began, told) } = patrol;
        // This host may be about to stop, so the others are told at once.
        self.monitor.is_due |= self.monitor.reliance() != told;
        if self.keeps_covers(cell) && self.monitor.is_copied(now, stage) {
            self.identity.note_checked(stage, &self.monitor.checked_keepers(), &keepers);
        }
        let has_problem = self.problem(now, cell, damaged).is_some();
        self.monitor.rest(now, has_problem, now - began)
    }

    /// Whether hosts record covers. One of format 1 would write with no regard to zones.
    fn keeps_covers(&self, cell: &CellView) -> bool {
        self.identity.is_folder() && cell.format.0 >= 2
    }

    fn me(&self) -> NodeId {
        self.identity.config.me
    }

    /// Why it may not be safe to take a host away, as the end of a sentence that begins "Host 1". The folder's
    /// `damaged` files have yet to be replaced.
    pub fn problem(&self, now: Time, cell: &CellView, damaged: &BTreeSet<Name>) -> Option<String> {
        let (identity, hosts, own) = (&self.identity, &cell.keepers, self.identity.config.cell);
        let of_either_kind = identity.problem().or_else(|| self.gaps.problem(own));
        if of_either_kind.is_some() || !identity.is_folder() {
            return of_either_kind;
        }
        if let Some(&first) = damaged.first() {
            let (count, path) = (damaged.len(), layout::path(own, first));
            return Some(format!(
                "has damaged files in its archive, not yet replaced: {count}, such as {path}"
            ));
        }
        let unmarked = || {
            let waits = "has yet to mark its archive as the cell's, and waits for any silent host whose loss is not accepted";
            matches!(identity.standing(), Standing::Filling { .. }).then(|| waits.into())
        };
        let unsent = || {
            let mut others = hosts.iter().filter(|it| it.id != self.me() && !it.is_leaving);
            let Keeper { id, .. } = others.find(|it| !identity.comparers().include(it.id))?;
            Some(format!("waits for host {id} to send the archive copies that it lacks"))
        };
        let last_copies = || {
            let Keeper { id, is_leaving, .. } =
                hosts.iter().find(|it| identity.may_have_last_copies(it.id))?;
            let way_out = format!(". Start it, or run `ironfield admin accept-loss {id}`");
            let way_out = if *is_leaving { &way_out[..] } else { "" };
            Some(format!("waits for host {id} to check its copies after a loss or a move{way_out}"))
        };
        let uncovered = || {
            identity.cover_problem(
                &self.keeps_covers(cell).then(|| with_failure_domains(hosts.clone()))?,
            )
        };
        let unchecked = self.monitor.problem(now, hosts, &cell.inherited);
        unchecked
            .or_else(|| identity.restore_problem())
            .or_else(unmarked)
            .or_else(unsent)
            .or_else(last_copies)
            .or_else(uncovered)
            .or_else(|| identity.record_problem())
    }

    /// Likewise, if the feed waits for a silent host that has been given up, and is not among the `lost`.
    pub fn problem_with_given_up(&self, lost: &[NodeId]) -> Option<String> {
        let is_awaited =
            |id: &NodeId| !self.identity.comparers().include(*id) && !lost.contains(id);
        let id = self.monitor.silent_and_given_up().find(is_awaited)?;
        self.identity.is_folder().then(|| {
            format!(
                "has rebooted or been restored since host {id} last compared folders with it, so the \
                 feed waits for that host. Start it, or run `ironfield admin accept-loss {id}`"
            )
        })
    }

    /// Decides whether a reader may pass a batch, given how a look for it went. `date` is the one that the next
    /// batch gives it. Without one, it has just been listed.
    pub fn on_batch_sought<T>(
        &mut self,
        now: Time,
        name: Name,
        date: Option<u64>,
        found: &Lookup<T>,
    ) -> Result<(), HeldUp> {
        let was_gap = self.gaps.weigh((name, date), found, self.feed_swept_before(now))?;
        if was_gap && matches!(found, Lookup::Found(_)) {
            // It has been copied back by hand, perhaps into one folder. A new epoch makes every host look.
            self.monitor.renew_epoch();
        }
        Ok(())
    }

    /// A time that is not before the true one.
    pub fn latest_unix_s(&self, now: Time) -> Result<u64, String> {
        self.clock.latest_unix_s(now).ok_or_else(|| TIME_IS_UNKNOWN.into())
    }

    /// A batch from before this time that cannot be found may have been swept.
    pub fn feed_swept_before(&self, now: Time) -> u64 {
        self.clock.feed_swept_before(now, self.identity.feed_expired_before())
    }

    /// The batches without which the bucket may deny nothing, since its mark has lately been put back.
    pub fn watched_batches(&self, now: Time, unix_s: u64) -> BTreeSet<Name> {
        self.identity.watches().batches(unix_s, self.feed_swept_before(now))
    }

    /// Has the hosts remember how far the feed may be swept by now, and returns that.
    pub fn advance_feed_expiry(&mut self, now: Time) -> Result<u64, String> {
        let cutoff = self.clock.feed_cutoff(now).ok_or(TIME_IS_UNKNOWN)?;
        self.identity.note_feed_expired_before(cutoff);
        Ok(cutoff)
    }

    /// A match's objects have expired if they were archived before this time.
    pub fn match_cutoff(&self, now: Time, keepers: &[Keeper]) -> Result<u64, String> {
        Ok(self.clock.cutoff(now, self.identity.retention(keepers)?).ok_or(TIME_IS_UNKNOWN)?)
    }

    /// Whether the next sweep will delete the object. If so, repair must not bring it back.
    pub fn is_expired(
        &self,
        now: Time,
        keepers: &[Keeper],
        name: Name,
        archived_unix_s: u64,
    ) -> bool {
        let cutoff = match name.as_written() {
            Name::Batch { .. } => self.clock.cutoff(now, FEED_RETENTION),
            _ => self.match_cutoff(now, keepers).ok(),
        };
        cutoff.is_some_and(|cutoff| archived_unix_s < cutoff)
    }
}
