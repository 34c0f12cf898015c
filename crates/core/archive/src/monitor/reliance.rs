//! The evidence on which a host that has stopped may be removed from its cell.
//!
//! Its folder can no longer be looked at. So while it runs, each host tells the others on whose folders
//! it last found the other copies of its objects. If those are all still there under the same epochs,
//! nothing is lost with it. Nor is it if one of those has stopped too, but had first found enough copies of all its
//! own objects without this host.

use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

pub type Epoch = u64;

/// The other hosts on which one host relies.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reliance {
    /// Each has the epoch that it had then. There is none until a first check has finished.
    pub hosts: BTreeMap<NodeId, Epoch>,
    pub has_objects: bool,
}

/// What one running host knows that bears on the removal of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Testimony {
    pub epoch: Epoch,
    pub is_folder: bool,
    /// Whether its folder has anything, or may have.
    pub has_objects: bool,
    /// Whether its folder is in its place and readable, with no file that is known to be damaged.
    pub is_sound: bool,
    /// The last word that it had from the host in question.
    pub reliance: Option<Reliance>,
    #[serde(default, with = "OptionalSince::<2>")]
    successors: Successors,
}

/// The hosts that have ceased to rely on one since its last word, each with its epoch and its own last word.
type Successors = BTreeMap<NodeId, (Epoch, Reliance)>;

type Testimonies = BTreeMap<NodeId, Testimony>;

impl Testimony {
    /// What the host in question last said to this one, if it had finished a check of its copies.
    fn last_word(&self) -> Option<&Reliance> {
        self.reliance.as_ref().filter(|it| !it.hosts.is_empty())
    }

    /// For each last word, the hosts in it that have since stopped or restarted, or are `in_doubt`.
    pub fn restarted(all: &Testimonies, in_doubt: &[NodeId]) -> Vec<Vec<NodeId>> {
        let sound = all.iter().filter(|(host, _)| !in_doubt.contains(host));
        let sound = BTreeSet::from_iter(sound.map(|(&host, it)| (host, it.epoch)));
        all.values().filter_map(Testimony::last_word).map(|it| it.beyond(&sound)).collect()
    }

    /// `None` if every object of the host in question is elsewhere too. Otherwise the hosts that cannot show
    /// that, of which there are none if it left no word.
    pub fn last_copies(all: &Testimonies) -> Option<Vec<NodeId>> {
        let words = || all.values().filter_map(Testimony::last_word);
        let is_empty = words().next().is_some()
            && words().all(|it| !it.has_objects)
            && all.values().all(|it| !it.has_objects);
        if is_empty || all.values().all(|it| !it.is_folder) {
            return None;
        }
        let intact = all.iter().filter(|(_, it)| it.is_sound).map(|(&host, it)| (host, it.epoch));
        let doubted = |testimony: &Testimony| {
            let mut safe = BTreeSet::from_iter(intact.clone());
            // Each pass adds a successor, or no later one would.
            for _ in 0..testimony.successors.len() {
                for (&host, (epoch, word)) in &testimony.successors {
                    safe.extend(word.beyond(&safe).is_empty().then_some((host, *epoch)));
                }
            }
            Some(testimony.last_word()?.beyond(&safe))
        };
        match all.values().filter_map(doubted).min_by_key(Vec::len) {
            Some(hosts) => (!hosts.is_empty()).then_some(hosts),
            None => Some(Vec::new()),
        }
    }
}

impl Reliance {
    /// The hosts that it names, but for those that it names under one of these epochs.
    fn beyond(&self, hosts: &BTreeSet<(NodeId, Epoch)>) -> Vec<NodeId> {
        let named = self.hosts.iter().map(|(&host, &epoch)| (host, epoch));
        named.filter(|it| !hosts.contains(it)).map(|(host, _)| host).collect()
    }
}

/// What each host last said that it relies on. It is kept for as long as the host is a member.
#[derive(Default)]
pub(super) struct Words {
    reliances: BTreeMap<NodeId, Reliance>,
    successors: BTreeMap<NodeId, Successors>,
}

/// How a host finds its folder when it is asked to testify.
pub struct FolderState {
    pub is_in_place: bool,
    /// Whether it has no object, unless it cannot be listed.
    pub is_empty: Option<bool>,
    pub has_damage: bool,
}

impl Words {
    /// Takes what `host` says that it relies on.
    pub(super) fn note_word(&mut self, host: NodeId, epoch: Epoch, word: Reliance) {
        self.successors.remove(&host);
        let earlier = self.reliances.get(&host);
        for &other in self.reliances.keys().filter(|&&it| it != host && !word.hosts.is_empty()) {
            let successors = self.successors.entry(other).or_default();
            let has_relied = earlier.is_some_and(|it| it.hosts.contains_key(&other))
                || successors.get(&host).is_some_and(|it| it.0 == epoch);
            if word.hosts.contains_key(&other) {
                successors.remove(&host);
            } else if has_relied {
                successors.insert(host, (epoch, word.clone()));
            }
        }
        self.reliances.insert(host, word);
    }

    pub(super) fn retain(&mut self, is_member: impl Fn(&NodeId) -> bool) {
        self.reliances.retain(|id, _| is_member(id));
        self.successors.retain(|id, _| is_member(id));
    }

    pub(super) fn assert_invariants(&self) {
        let has_spoken = |host| self.reliances.contains_key(host);
        assert!(self.successors.keys().all(has_spoken), "only a last word has successors");
    }

    pub(super) fn testify(
        &self,
        epoch: Epoch,
        about: NodeId,
        folder: Option<FolderState>,
    ) -> Testimony {
        let folder = folder.as_ref();
        Testimony {
            epoch,
            is_folder: folder.is_some(),
            has_objects: folder.is_some_and(|it| !it.is_in_place || it.is_empty != Some(true)),
            is_sound: folder
                .is_none_or(|it| it.is_in_place && it.is_empty.is_some() && !it.has_damage),
            reliance: self.reliances.get(&about).cloned(),
            successors: self.successors.get(&about).cloned().unwrap_or_default(),
        }
    }
}
