//! What one host knows of its cell's archive, and what it keeps of that in its data directory.

use super::absence::Absence;
use super::provenance::{Checkers, Comparers, Provenance, Restore};
use super::renewal::{MarkWatches, Proof, Renewal};
use super::roster::{History, Roster, Stage, Versions};
use super::verdict::{Record, Whereabouts};
use crate::keeper::Keeper;
use crate::lookup::Lookup;
use crate::standing::{FOLDERS, Standing};
use fastrand::Rng;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

pub(super) const IS_CHECKING: &str = "is checking that its archive is the cell's";

/// While a host is in doubt, the gap between its rounds of asking grows from the first to the second.
const DOUBT_GAP_MIN: Duration = Duration::from_millis(20);
const DOUBT_GAP_MAX: Duration = Duration::from_secs(1);
const ROUND_GAP: Duration = Duration::from_secs(5);

/// How a host is set to keep the archive.
pub struct Config {
    pub me: NodeId,
    pub cell: CellId,
    pub cluster: String,
    /// [`FOLDERS`], or the bucket with its prefix.
    pub place: String,
    /// By which it reaches the bucket.
    pub endpoint: String,
    /// How long it would keep replays. `None` is for ever.
    pub retention: Option<Duration>,
}

/// The cell as one host sees it at some moment.
pub struct CellView {
    /// Every host, this one included, whether or not it is up.
    pub keepers: Vec<Keeper>,
    /// The hosts that are known to have learnt that the cell has been founded.
    pub joined: Vec<NodeId>,
    /// The retired cells whose objects this one has taken over.
    pub inherited: Vec<CellId>,
    pub format: Format,
}

/// The contents of the record's file.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Saved {
    #[serde(flatten)]
    record: Record,
    right_at: Option<u64>,
    /// By which endpoint it then reached the bucket, if that was recorded.
    endpoint: Option<String>,
    #[serde(default)]
    roster: Roster,
    #[serde(default)]
    feed_expired_before: u64,
    comparers: Comparers,
    restore: Option<Restore>,
}

impl Saved {
    /// Whether it says that the disk is known to be old.
    pub fn is_old(&self) -> bool {
        self.comparers.is_old()
    }
}

/// What a host finds in its data directory when it starts.
#[derive(Clone, Default)]
pub struct Recalled {
    pub saved: Option<Saved>,
    /// A doubt about the disk that there was no room to save, and whether the disk was known to be old.
    pub unsaved_doubt: Option<bool>,
}

/// How long to wait for the next round.
pub struct Rest {
    pub at_most: Duration,
    /// Whether a [`Wakes`](crate::Wakes) ends it.
    pub is_wakeable: bool,
}

/// What the identity's latest steps ask for.
#[derive(Default)]
pub(crate) struct Prompts {
    pub identify: bool,
    pub monitor: bool,
    /// Every host must compare its folder with this one again.
    pub renew_epoch: bool,
}

/// Decides whether this host's store is its cell's archive, and so gives the store its [`Standing`].
pub struct Identity {
    pub(crate) config: Config,
    pub(super) standing: Standing,
    /// What it tells others, but for what `provenance` has.
    pub(super) own: Whereabouts,
    /// What the data directory has.
    pub(super) saved: Option<Saved>,
    /// The roster, with what has yet to be saved.
    pub(super) roster: Roster,
    pub(super) provenance: Provenance,
    pub renewal: Renewal,
    pub(super) absence: Absence,
    /// How long each host would keep replays, when it last answered.
    pub(super) retentions: BTreeMap<NodeId, Option<Duration>>,
    pub(super) problem: Option<String>,
    /// The store's error that went with the last verdict.
    pub(super) failure: Option<String>,
    /// Whether this run has looked in the archive for an earlier founding of its cell.
    pub(super) has_checked_founding: bool,
    /// Whether the folder has the cell's mark, and counts as having none since it is not the last that was written to.
    pub(super) is_earlier_copy: bool,
    /// The id of a folder that held no object at that stage.
    pub(super) empty_at: Option<(u64, Stage)>,
    pub(super) began_with_record: bool,
    /// When this run began, until other hosts have had their say on the record that it began with.
    pub(super) unconfirmed_since: Option<Time>,
    /// Whether this run has found that a command gave up the host's folders, and that it had had none since.
    pub(super) has_begun_life: bool,
    doubt_gap: Duration,
    pub(super) rng: Rng,
    pub(crate) prompts: Prompts,
}

impl Identity {
    pub(crate) fn new(config: Config, recalled: Recalled, mut rng: Rng, now: Time) -> Identity {
        let (Recalled { saved, unsaved_doubt }, is_folder) = (recalled, config.place == FOLDERS);
        let by_this_endpoint = saved
            .as_ref()
            .filter(|it| it.endpoint.as_ref().is_none_or(|it| *it == config.endpoint));
        let roster = saved.as_ref().map(|it| it.roster.clone()).unwrap_or_default();
        let own = Whereabouts {
            place: config.place.clone(),
            mark: Lookup::Unreadable,
            folder: None,
            record: saved.as_ref().map(|it| it.record.clone()),
            right_at: by_this_endpoint.and_then(|it| it.right_at),
            retention: config.retention,
            feed_expired_before: saved.as_ref().map_or(0, |it| it.feed_expired_before),
            sees_token: false,
            episode: rng.u64(..),
            history: History::Unwitnessed,
            may_have_last_copies: false,
            is_beside_lost_host: false,
            is_beside_old_disk: false,
            comparers: Comparers::All,
            checkers: Checkers::All,
            restore: None,
            awaits_command: false,
            roster: roster.clone(),
            is_covered: false,
        };
        // Without a record, nothing shows that the folder is not an earlier copy. So it counts as old, unless it proves new here.
        let comparers = saved.as_ref().map_or(Comparers::unrecorded(), |it| it.comparers.clone());
        let restore = match unsaved_doubt {
            Some(true) => Some(Restore { number: rng.u64(..), is_late: true }),
            _ => saved.as_ref().and_then(|it| it.restore),
        };
        let mut provenance = Provenance::new(comparers, restore.filter(|_| is_folder));
        unsaved_doubt.into_iter().for_each(|is_old| provenance.doubt(is_old));
        Identity {
            began_with_record: saved.is_some(),
            unconfirmed_since: (saved.is_some() && !is_folder).then_some(now),
            renewal: Renewal::default(),
            config,
            standing: Standing::Doubted,
            own,
            saved,
            roster,
            provenance,
            absence: Absence::default(),
            retentions: BTreeMap::new(),
            problem: Some(IS_CHECKING.into()),
            failure: None,
            has_checked_founding: false,
            is_earlier_copy: false,
            empty_at: None,
            has_begun_life: false,
            doubt_gap: DOUBT_GAP_MIN,
            rng,
            prompts: Prompts::default(),
        }
    }

    pub(crate) fn assert_invariants(&self) {
        match self.standing {
            Standing::Alone => panic!("a store that has an identity is a part of a cell"),
            Standing::Confirmed(_) => assert!(
                self.own.record.is_some()
                    && self.own.right_at.is_some()
                    && self.has_checked_founding,
                "only a store that has been judged right may deny"
            ),
            Standing::Filling { .. } => assert!(self.is_folder(), "only a folder is filled"),
            Standing::Doubted => {}
        }
        assert!(
            self.is_folder() || self.provenance.restore().is_none(),
            "no backup has the bucket"
        );
        assert!(
            !(self.own.awaits_command && self.standing.is_confirmed()),
            "a backup that waits for an operator denies nothing"
        );
        let saved_moves = self.saved.as_ref().map_or(0, |it| it.record.moves);
        assert!(saved_moves <= self.moves(), "no move is forgotten");
    }

    pub(super) fn me(&self) -> NodeId {
        self.config.me
    }

    pub(crate) fn is_folder(&self) -> bool {
        self.config.place == FOLDERS
    }

    pub fn standing(&self) -> &Standing {
        &self.standing
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn comparers(&self) -> &Comparers {
        self.provenance.comparers()
    }

    /// What to tell a host that asks where this one keeps the archive.
    pub fn whereabouts(&self, sees_token: bool) -> Whereabouts {
        let (comparers, checkers) = (self.comparers().clone(), self.provenance.checkers());
        let restore = self.provenance.restore();
        Whereabouts { sees_token, comparers, checkers, restore, ..self.own.clone() }
    }

    /// What the data directory should have, if it has not. Call [`on_saved`](Self::on_saved) once it has.
    pub fn unsaved(&self) -> Option<Saved> {
        // An endpoint that was a slip must not replace the one that was right.
        let (right_at, endpoint) = match (self.own.right_at, &self.saved) {
            (None, Some(old)) => (old.right_at, old.endpoint.clone()),
            (right_at, _) => (right_at, Some(self.config.endpoint.clone())),
        };
        let saved = Saved {
            record: self.own.record.clone()?,
            right_at,
            endpoint,
            roster: self.roster.clone(),
            feed_expired_before: self.own.feed_expired_before,
            comparers: self.comparers().clone(),
            restore: self.provenance.restore(),
        };
        Some(saved).filter(|it| Some(it) != self.saved.as_ref())
    }

    pub fn on_saved(&mut self, saved: Saved) {
        (self.own.roster, self.saved) = (saved.roster.clone(), Some(saved));
    }

    /// Notes, before the first round, that the disk may be a backup, or `is_old` for sure. Returns what must be
    /// saved before the host's log is written to.
    pub fn doubt_folder(&mut self, is_old: bool) -> Option<Saved> {
        let saved = self.saved.clone()?;
        if is_old && self.is_folder() {
            self.provenance.begin_restore(Restore { number: self.rng.u64(..), is_late: false });
        }
        self.provenance.doubt(is_old);
        let (comparers, restore) = (self.comparers().clone(), self.provenance.restore());
        Some(Saved { comparers, restore, ..saved })
    }

    /// Call it after each round.
    pub fn rest(&mut self) -> Rest {
        if self.provenance.restore().is_none() && self.standing.is_confirmed() {
            self.doubt_gap = DOUBT_GAP_MIN;
            return Rest { at_most: ROUND_GAP, is_wakeable: true };
        }
        let next = DOUBT_GAP_MAX.min(self.doubt_gap * 5 / 4);
        Rest { at_most: std::mem::replace(&mut self.doubt_gap, next), is_wakeable: false }
    }

    /// Notes that the mark is about to be put back on this proof. Most hosts must hear of that first.
    pub fn begin_watch(&mut self, since_unix_s: u64, proof: Proof) {
        self.roster.watches.add(self.me(), (since_unix_s, proof));
    }

    pub(crate) fn watches(&self) -> &MarkWatches {
        &self.roster.watches
    }

    /// The text with which to mark a bucket as an archive of its own.
    pub fn new_mark(&mut self) -> String {
        format!("{} {:016x}\n", self.config.cluster, self.rng.u64(..))
    }

    pub fn problem(&self) -> Option<String> {
        let problem = self.problem.as_ref()?;
        Some(match &self.failure {
            Some(cause) => format!("{problem}. The archive's last error: {cause}"),
            None => problem.clone(),
        })
    }

    /// The end of a sentence that begins "Host 1", while the others have yet to make up for a restore.
    pub(crate) fn restore_problem(&self) -> Option<String> {
        let waits = "is on a backup, and waits for every host whose loss is not accepted to compare folders with it";
        self.provenance.restore().map(|_| waits.into())
    }

    /// Likewise, while its disk counts as old or blank, or would after a restart. Another host's loss would then
    /// need an operator.
    pub(crate) fn record_problem(&self) -> Option<String> {
        let is_sound = |it: &Saved| !it.is_old() && it.restore.is_none();
        let is_settled = self.saved.as_ref().is_some_and(is_sound) && !self.provenance.is_old();
        (!is_settled).then(|| "has yet to record that its archive folder is whole".into())
    }

    /// Likewise, until this host has every cover on its disk.
    pub(crate) fn cover_problem(&self, keepers: &[Keeper]) -> Option<String> {
        let saved = &self.own.roster;
        let owing = keepers.iter().find(|it| !it.is_leaving && saved.is_cover_owed(it.id, keepers));
        owing.map(|it| format!("waits for host {} to check its copies in other zones", it.id))
    }

    /// Whether this host has told its cell of any earlier founding that the archive shows.
    pub fn has_checked_founding(&self) -> bool {
        self.has_checked_founding
    }

    pub fn is_recorded_as_folders(&self) -> bool {
        self.own.record.as_ref().is_some_and(|record| record.place == FOLDERS)
    }

    /// How often the archive has moved.
    pub fn moves(&self) -> u64 {
        self.own.record.as_ref().map_or(0, |record| record.moves)
    }

    pub fn stage(&self) -> Stage {
        self.roster.stage(self.me())
    }

    /// What to tell a host of format 1 that asks for this folder's versions of some matches.
    pub fn versions(&self, is_in_use: bool) -> Versions {
        self.roster.versions(self.me(), is_in_use)
    }

    /// Whether a loss or a move may have left `host` with the only copy of an object.
    pub fn may_have_last_copies(&self, host: NodeId) -> bool {
        self.is_folder() && self.roster.may_have_last_copies(host)
    }

    /// Whether these hosts are of one zone, and other zones have all that they had.
    pub(crate) fn are_covered(&self, hosts: &[NodeId]) -> bool {
        self.roster.are_covered(hosts)
    }

    /// Whether this host has yet to hear of a folder of `host` that may have last copies. If so, it asks at once.
    pub(crate) fn lacks_folder_of(&mut self, host: NodeId) -> bool {
        let is_lacking = self.is_folder() && self.roster.lacks_folder_of(host);
        self.prompts.identify |= is_lacking;
        is_lacking
    }

    /// Whether that folder would be missed, even after a restart of this host. Until then it is not read.
    pub fn has_saved_folder_of(&mut self, host: NodeId) -> bool {
        !self.lacks_folder_of(host) && !self.own.roster.lacks_folder_of(host)
    }

    /// Notes that all of this host's objects were on others too, at that stage. That proves nothing while one of the
    /// `keepers` that is not `lost` could still show the disk to be a backup.
    pub fn note_copied(&mut self, stage: Stage, keepers: &[Keeper], lost: &[NodeId]) {
        let awaited = keepers.iter().map(|it| it.id).filter(|it| !lost.contains(it));
        self.prompts.identify |=
            self.is_disk_checked_by(awaited) && self.roster.note_copied(self.me(), stage);
    }

    /// Whether none of these hosts can still show this one's disk to be a backup.
    pub(crate) fn is_disk_checked_by(&self, mut hosts: impl Iterator<Item = NodeId>) -> bool {
        let checkers = self.provenance.checkers();
        hosts.all(|it| it == self.me() || checkers.include(it))
    }

    /// Notes that all of this host's objects had enough copies among the `checked` hosts, at that stage.
    pub(crate) fn note_checked(&mut self, stage: Stage, checked: &[Keeper], keepers: &[Keeper]) {
        self.prompts.identify |= self.standing.is_confirmed()
            && self.roster.note_checked(self.me(), stage, checked, keepers);
    }

    pub(crate) fn note_comparers(&mut self, keepers: &[Keeper], new: Vec<NodeId>) {
        self.prompts.identify |= self.provenance.note_comparers(self.me(), keepers, new);
    }

    /// The count of moves, if the archive has yet to be read back after the last.
    pub fn unread_move(&self) -> Option<u64> {
        self.roster.unread_move()
    }

    pub fn note_read_back(&mut self, moves: u64) {
        self.roster.note_read_back(moves);
        self.prompts.identify = true;
    }

    pub(crate) fn feed_expired_before(&self) -> u64 {
        self.own.feed_expired_before
    }

    pub(crate) fn note_feed_expired_before(&mut self, unix_s: u64) {
        if unix_s > self.own.feed_expired_before {
            (self.own.feed_expired_before, self.prompts.identify) = (unix_s, true);
        }
    }

    /// How long this host keeps replays. `None` is for ever.
    pub fn own_retention(&self) -> Option<Duration> {
        self.config.retention
    }

    /// The longest retention of any host, so that one host's setting deletes nothing for all.
    pub(crate) fn retention(&self, keepers: &[Keeper]) -> Result<Duration, String> {
        keepers.iter().try_fold(Duration::ZERO, |longest, Keeper { id, .. }| {
            match self.retentions.get(id) {
                Some(&Some(retention)) => Ok(longest.max(retention)),
                Some(None) => Err(format!("host {id} keeps replays for ever")),
                None => Err(format!("host {id} has yet to say how long it keeps replays")),
            }
        })
    }
}
