//! Tells a new host's empty folder, which has lost nothing, from one that has been wiped.
//!
//! A wiped host does not know that it was wiped, so the others must. A folder with no mark has a random
//! id, and every host records the ids that it hears of. A host is new for as long as it has had one id
//! and no mark. It takes no object until enough others have recorded it, and passes for new only once
//! so many have that one of them would be among those.
//!
//! The roster also remembers each loss of a folder that an operator has accepted. Any other host may then
//! have the last copy of an object, until it has compared its folder with those that are left. Its own loss leaves
//! a host with no last copy, even if it returns with its folder: the other copies are still where they were,
//! unless another host may be on a backup. The loss then counts as that one's too.

use ironfield_core_archive::{Covers, Keeper, with_failure_domains};
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{MatchId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

/// What is known of each host's folders, since the archive last moved.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Roster {
    /// The record's count of moves. A move accepts whatever the folders had lost before it.
    moves: u64,
    /// Each host's folders in its present life.
    folders: BTreeMap<NodeId, (Life, Folders)>,
    /// The hosts that have saved a roster with this host in it.
    witnesses: BTreeSet<NodeId>,
    /// A number for each accepted loss, so that hosts which accept them apart count them all, with the hosts
    /// whose folders it covers.
    losses: BTreeMap<u64, BTreeSet<NodeId>>,
    /// The latest [`Stage`] at which each host found all of its objects on other hosts too.
    copied_at: BTreeMap<NodeId, Stage>,
    /// The restores that an operator's order has covered.
    excused: BTreeSet<u64>,
    /// Whether some host has read the whole archive since the move, and found no damage.
    is_read_back: bool,
    #[serde(default, with = "OptionalSince::<2>")]
    pub covers: Covers,
}

/// How many moves there have been, and how many losses of other hosts' folders since the last. Either may leave
/// a host with the only copy of an object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stage {
    moves: u64,
    losses: u64,
}

/// The answer to a call of format 1, in which a match could end twice. During an upgrade, an older host
/// reads from a folder that has seen a loss or a move only once it is told that this has no stale version.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Versions {
    reconciled: Option<Tenure>,
    is_in_use: bool,
    fingerprints: Vec<[Option<u64>; 2]>,
    live: Vec<MatchId>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Tenure {
    moves: u64,
    losses: u64,
    life: Life,
}

/// A host begins a new life when it is removed, or when the loss of its folders is accepted.
type Life = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Folders {
    #[default]
    None,
    /// One, with this id and no mark.
    Only(u64),
    Used,
}

/// What a host may have lost, if its folder has no mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum History {
    /// Too few hosts have recorded it, so nobody might know if it were wiped later.
    Unwitnessed,
    /// The hosts that could know of an earlier folder are silent.
    Unsure,
    /// It has never had another folder than the one with this id.
    New(u64),
    /// It has had another folder.
    Used,
}

impl Roster {
    pub fn begin_move(&mut self, moves: u64) {
        if moves > self.moves {
            *self = Roster { moves, ..Roster::default() };
        }
    }

    /// Notes a folder of `host`, by its id unless it has a mark or no id. Returns whether that is news.
    pub fn note(&mut self, host: NodeId, folder: Option<u64>) -> bool {
        self.add(host, (self.of(host).0, folder.map_or(Folders::Used, Folders::Only)))
    }

    /// Forgets the folders that `host` has had.
    pub fn begin_life(&mut self, host: NodeId) {
        self.add(host, (self.of(host).0.saturating_add(1), Folders::None));
    }

    pub fn write_off(&mut self, hosts: &[NodeId], loss: u64) {
        if let Entry::Vacant(entry) = self.losses.entry(loss) {
            entry.insert(hosts.iter().copied().collect());
            hosts.iter().for_each(|&host| self.begin_life(host));
        }
    }

    /// Has a loss that was written off also cover the copies which these hosts may lack without knowing.
    pub fn widen_loss(&mut self, loss: u64, hosts: &[NodeId]) {
        self.losses.entry(loss).and_modify(|covered| covered.extend(hosts));
    }

    /// The count of moves, if the archive has yet to be read back after the last.
    pub fn unread_move(&self) -> Option<u64> {
        (self.moves > 0 && !self.is_read_back).then_some(self.moves)
    }

    pub fn note_read_back(&mut self, moves: u64) {
        self.is_read_back |= moves == self.moves;
    }

    pub fn excuse(&mut self, restore: u64) {
        self.excused.insert(restore);
    }

    /// Whether an order covers this restore of `host`. One that came before it does if it gave up the host's
    /// folders, and the host has had no other since.
    pub fn is_excused(&self, host: NodeId, restore: u64) -> bool {
        self.excused.contains(&restore) || self.only_folder(host) == Some(restore)
    }

    pub fn stage(&self, host: NodeId) -> Stage {
        let of_others = self.losses.values().filter(|lost| lost.iter().any(|&it| it != host));
        Stage { moves: self.moves, losses: of_others.count() as u64 }
    }

    pub fn versions(&self, host: NodeId, is_in_use: bool) -> Versions {
        let (moves, losses, life) = (self.moves, self.losses.len() as u64, self.of(host).0);
        Versions {
            reconciled: Some(Tenure { moves, losses, life }),
            is_in_use,
            ..Versions::default()
        }
    }

    /// Notes that other hosts had all of this one's objects at that stage. Returns whether that is news.
    pub fn note_copied(&mut self, host: NodeId, stage: Stage) -> bool {
        let is_news = stage > self.copied_at.get(&host).copied().unwrap_or_default();
        self.copied_at.extend(is_news.then_some((host, stage)));
        is_news
    }

    /// Notes that `host` had enough copies of all its objects among the `checked` hosts, at that stage. Returns
    /// whether that gave it a new cover.
    pub fn note_checked(
        &mut self,
        host: NodeId,
        stage: Stage,
        checked: &[Keeper],
        keepers: &[Keeper],
    ) -> bool {
        stage == self.stage(host) && self.covers.note_checked(host, stage.losses, checked, keepers)
    }

    pub fn is_cover_owed(&self, host: NodeId, keepers: &[Keeper]) -> bool {
        self.covers.is_owed(host, self.stage(host).losses, keepers)
    }

    /// Whether these hosts are of one zone, and other zones have all that they had.
    pub fn are_covered(&self, hosts: &[NodeId]) -> bool {
        hosts.iter().all(|&host| self.covers.outlasts(host, self.stage(host).losses, hosts))
    }

    pub fn may_have_last_copies(&self, host: NodeId) -> bool {
        self.of(host).1 != Folders::None && !self.is_copied(host)
    }

    /// Whether `host` may have brought last copies in a folder that is not known here, and so would not be
    /// missed. That is so when it returns whole after its loss was accepted.
    pub fn lacks_folder_of(&self, host: NodeId) -> bool {
        self.of(host).1 == Folders::None && !self.is_copied(host)
    }

    pub fn has_no_folder(&self, host: NodeId) -> bool {
        self.of(host).1 == Folders::None
    }

    fn is_copied(&self, host: NodeId) -> bool {
        self.copied_at.get(&host).copied().unwrap_or_default() >= self.stage(host)
    }

    fn of(&self, host: NodeId) -> (Life, Folders) {
        self.folders.get(&host).copied().unwrap_or_default()
    }

    fn add(&mut self, host: NodeId, heard: (Life, Folders)) -> bool {
        let known = self.of(host);
        let merged = match (known.1, heard.1) {
            _ if heard.0 != known.0 => std::cmp::max_by_key(known, heard, |it| it.0),
            (Folders::None, _) => heard,
            (_, Folders::None) => known,
            (one, other) => (known.0, if one == other { one } else { Folders::Used }),
        };
        self.folders.insert(host, merged);
        merged != known
    }

    /// Takes in another host's roster. Returns whether it had news.
    pub fn merge(&mut self, other: &Roster) -> bool {
        let before = self.clone();
        self.begin_move(other.moves);
        if other.moves == self.moves {
            self.excused.extend(&other.excused);
            self.is_read_back |= other.is_read_back;
            self.covers.merge(&other.covers);
            for (&loss, hosts) in &other.losses {
                self.losses.entry(loss).or_default().extend(hosts);
            }
            for (&host, &folders) in &other.folders {
                self.add(host, folders);
            }
            for (&host, &stage) in &other.copied_at {
                self.note_copied(host, stage);
            }
        }
        *self != before
    }

    /// Takes in the roster that `host` has on its disk.
    pub fn hear(&mut self, me: NodeId, host: NodeId, saved: &Roster) {
        self.merge(saved);
        if saved.moves == self.moves {
            self.covers.hear(me, host, &saved.covers);
        }
        if saved.moves == self.moves && saved.of(me).1 != Folders::None {
            self.witnesses.insert(host);
        }
    }

    pub fn is_copied_since_move(&self, host: NodeId) -> bool {
        self.copied_at.get(&host).map_or(0, |stage| stage.moves) >= self.moves
    }

    /// The id of the only folder that `host` has had, as far as is known here.
    pub fn only_folder(&self, host: NodeId) -> Option<u64> {
        if let Folders::Only(id) = self.of(host).1 { Some(id) } else { None }
    }

    pub fn history(&self, me: NodeId, keepers: Vec<Keeper>) -> History {
        let mut others = with_failure_domains(keepers);
        others.retain(|it| it.id != me);
        let machines = |is_wanted: &dyn Fn(&Keeper) -> bool| {
            let wanted = others.iter().filter(|it| is_wanted(it));
            BTreeSet::from_iter(wanted.map(|it| &it.machine)).len()
        };
        // With two, a host can both join and pass for new while one machine is down. A cell of three
        // can have only one of those, and must go on archiving.
        let needed = if machines(&|it| !it.is_leaving) > 2 { 2 } else { 1 };
        match self.only_folder(me) {
            _ if machines(&|it| self.witnesses.contains(&it.id)) < needed => History::Unwitnessed,
            None => History::Used,
            // Readers in the other zones would not know that its folder is missing.
            Some(_) if self.covers.are_of_one_zone(&self.witnesses, &others) => {
                History::Unwitnessed
            }
            Some(_) if machines(&|it| !self.witnesses.contains(&it.id)) >= needed => {
                History::Unsure
            }
            Some(id) => History::New(id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Host 1 of so many has the folder 7, and hears hosts 2, 3 and so on, which had saved these of it.
    fn history(hosts: u32, known: &[Option<u64>]) -> History {
        let (me, mut own) = (NodeId(1), Roster::default());
        own.note(me, Some(7));
        for (host, &folder) in (2..).zip(known) {
            let mut saved = Roster::default();
            saved.note(me, folder);
            own.hear(me, NodeId(host), &saved);
        }
        let keeper = |id| Keeper::alone(NodeId(id));
        own.history(me, (1..=hosts).map(keeper).collect())
    }

    #[test]
    fn a_newcomer_that_only_one_zone_of_three_has_recorded_takes_no_object() {
        let keeper =
            |(id, zone): (u32, char)| Keeper { zone: zone.into(), ..Keeper::alone(NodeId(id)) };
        let keepers = Vec::from_iter((1..).zip("aabbccbc".chars()).map(keeper));
        let (me, earlier, mut own) = (NodeId(7), &keepers[..6], Roster::default());
        earlier.iter().for_each(|it| assert!(own.covers.note_checked(it.id, 0, earlier, earlier)));
        own.note(me, Some(7));
        let histories = [1, 2, 8, 3].map(|host| {
            own.hear(me, NodeId(host), &own.clone());
            own.history(me, keepers.clone()) == History::Unwitnessed
        });
        assert_eq!(histories, [true, true, true, false]);
    }

    #[test]
    fn a_host_passes_for_new_only_if_one_of_any_earlier_witnesses_would_have_been_heard() {
        let (same, other, marked) = (Some(7), Some(8), None);
        assert_eq!(history(3, &[]), History::Unwitnessed);
        assert_eq!(history(3, &[same]), History::Unsure);
        assert_eq!(history(3, &[same, same]), History::New(7));
        assert_eq!(history(4, &[same]), History::Unwitnessed);
        assert_eq!(history(4, &[same, same]), History::New(7));
        assert_eq!(history(5, &[same, same]), History::Unsure);
        assert_eq!(history(4, &[same, other]), History::Used);
        assert_eq!(history(4, &[marked, same, same]), History::Used);
    }

    #[test]
    fn a_host_that_is_written_off_may_be_new_once_more() {
        let (host, mut own, mut other) = (NodeId(1), Roster::default(), Roster::default());
        own.note(host, None);
        other.write_off(&[host], 1);
        assert!(!other.merge(&own) && own.merge(&other) && own.of(host).1 == Folders::None);
        own.note(host, Some(7));
        assert!(!own.merge(&other) && own.only_folder(host) == Some(7));
    }

    #[test]
    fn a_host_has_no_last_copies_from_its_own_loss() {
        let (host, mut roster) = (NodeId(1), Roster::default());
        roster.write_off(&[host], 1);
        roster.note(host, None);
        assert!(!roster.may_have_last_copies(host), "it is blamed");
        let mut apart = Roster::default();
        apart.write_off(&[NodeId(2), host], 1);
        assert!(roster.merge(&apart) && roster.may_have_last_copies(host), "it covered another");
    }

    #[test]
    fn a_loss_is_remembered_for_each_host_until_it_has_been_copied() {
        let (kept, lost) = (NodeId(1), NodeId(2));
        let (mut own, mut apart) = (Roster::default(), Roster::default());
        own.note(kept, None);
        assert!(!own.may_have_last_copies(kept));
        own.write_off(&[lost], 1);
        own.note(lost, None);
        own.begin_life(lost);
        assert!(own.may_have_last_copies(kept), "the lost host was filled, and then removed");
        assert!(own.note_copied(kept, own.stage(kept)) && !own.may_have_last_copies(kept));
        apart.write_off(&[lost], 2);
        assert!(own.merge(&apart) && own.may_have_last_copies(kept), "that is another loss");
        let before_the_move = own.stage(kept);
        own.begin_move(1);
        own.note(kept, None);
        own.note_copied(kept, before_the_move);
        assert!(own.may_have_last_copies(kept));
    }

    #[test]
    fn a_move_forgets_the_folders_from_before_it() {
        let (mut before, mut after) = (Roster::default(), Roster::default());
        before.note(NodeId(1), None);
        after.begin_move(1);
        after.note(NodeId(1), Some(7));
        assert!(!after.merge(&before) && before.merge(&after));
        assert_eq!(before, after);
    }
}
