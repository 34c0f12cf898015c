//! Every few seconds each host asks the others for their clocks, and for the runs of their processes.
//!
//! [Expiry](crate::expiry) goes by the clocks. The runs are evidence for the removal of a host that has stopped: each
//! host tells the others which runs it has last seen beside it. A host that is still in that run has not been wiped
//! since, and so remembers any group that the two shared.

use crate::{Archive, Cell};
use futures_util::future::join_all;
use ironfield_core_archive::with_failure_domains;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use tokio::sync::Notify;
use tokio::time::Instant;
use tokio::time::{sleep, timeout};

/// After any news, the gap between two rounds starts at the first of these, and grows to the second.
const ROUND_GAP_MIN: Duration = Duration::from_millis(50);
const ROUND_GAP: Duration = Duration::from_secs(5);

/// A silent host is still listed for this long, which gives it time to restart.
const GONE_AFTER: Duration = Duration::from_secs(60);

/// A random number that a host draws when it starts.
type Epoch = u64;

// The fields without a comment are read only by format 3, in a cell whose archive is in folders.

/// The hosts that run beside one.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Reliance {
    /// Each with its epoch. There is none until all have answered or gone.
    hosts: BTreeMap<NodeId, Epoch>,
    has_objects: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    /// The asker.
    from: NodeId,
    /// Its run.
    epoch: Epoch,
    /// The hosts beside it.
    reliance: Reliance,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ProbeAnswer {
    /// The answering host's run.
    epoch: Epoch,
    checked_against: Option<Epoch>,
    is_whole: bool,
    /// Its machine's clock.
    unix_s: u64,
    is_full: bool,
    lacks_folder: bool,
    /// The hosts beside it.
    reliance: Reliance,
}

/// What one running host knows that bears on the removal of another.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// Its own run.
    epoch: Epoch,
    is_folder: bool,
    has_objects: bool,
    is_sound: bool,
    /// The last list that it had from the host in question.
    reliance: Option<Reliance>,
    #[serde(default, with = "OptionalSince::<2>")]
    successors: BTreeMap<NodeId, (Epoch, Reliance)>,
}

impl Testimony {
    /// For each list that the host in question left, the hosts in it that have since stopped or restarted, or are
    /// `in_doubt`.
    pub fn restarted(all: &BTreeMap<NodeId, Testimony>, in_doubt: &[NodeId]) -> Vec<Vec<NodeId>> {
        let runs_on = |host: &NodeId, epoch: Epoch| {
            !in_doubt.contains(host) && all.get(host).is_some_and(|it| it.epoch == epoch)
        };
        let lists = all.values().filter_map(|it| Some(&it.reliance.as_ref()?.hosts));
        let restarted = |list: &BTreeMap<NodeId, Epoch>| {
            list.iter().filter(|(host, epoch)| !runs_on(host, **epoch)).map(|it| *it.0).collect()
        };
        lists.filter(|list| !list.is_empty()).map(restarted).collect()
    }
}

pub struct Probes {
    epoch: Epoch,
    state: Mutex<State>,
    /// Begins the next round at once.
    wake: Notify,
}

#[derive(Default)]
struct State {
    /// Each member's epoch and when it last answered, or else when it was first asked.
    heard: BTreeMap<NodeId, (Option<Epoch>, Instant)>,
    own: Reliance,
    /// What each member said last.
    lists: BTreeMap<NodeId, Reliance>,
}

impl Default for Probes {
    fn default() -> Probes {
        Probes { epoch: crate::random(), state: Mutex::default(), wake: Notify::new() }
    }
}

impl Probes {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl Archive {
    pub fn answer_probe(&self, probe: Probe) -> ProbeAnswer {
        let mut state = self.probes.state();
        if state.heard.get(&probe.from).is_some_and(|it| it.0 != Some(probe.epoch)) {
            self.probes.wake.notify_one();
        }
        state.lists.insert(probe.from, probe.reliance);
        let unix_s = ironfield_server_net::clock::own_unix().as_secs();
        let (epoch, reliance) = (self.probes.epoch, state.own.clone());
        ProbeAnswer { epoch, unix_s, reliance, ..ProbeAnswer::default() }
    }

    pub fn testify(&self, about: NodeId) -> Testimony {
        let reliance = self.probes.state().lists.get(&about).cloned();
        Testimony { epoch: self.probes.epoch, reliance, is_sound: true, ..Testimony::default() }
    }

    pub(crate) async fn keep_probing(&self, cell: &impl Cell) {
        let mut gap = ROUND_GAP_MIN;
        loop {
            // This host may be about to stop, so the others are told of a new list at once.
            let is_news = self.probe_all(cell).await;
            gap = if is_news { ROUND_GAP_MIN } else { ROUND_GAP.min(gap * 2) };
            if timeout(gap, self.probes.wake.notified()).await.is_ok() {
                gap = ROUND_GAP_MIN;
                sleep(gap).await;
            }
        }
    }

    /// Returns whether this host's list has changed.
    async fn probe_all(&self, cell: &impl Cell) -> bool {
        let (hosts, told) = (with_failure_domains(cell.keepers()), self.probes.state().own.clone());
        let probe = Probe { from: cell.me(), epoch: self.probes.epoch, reliance: told.clone() };
        let answers = join_all(hosts.iter().map(|it| cell.probe(it.id, probe.clone()))).await;
        let (mut clocks, mut beside, now) = (BTreeMap::new(), Vec::new(), Instant::now());
        let State { heard, own, lists } = &mut *self.probes.state();
        heard.retain(|&id, _| hosts.iter().any(|host| host.id == id));
        for (host, answer) in hosts.iter().zip(answers) {
            let (epoch, heard_at) = heard.entry(host.id).or_insert((None, now));
            if let Ok(answer) = answer {
                clocks.insert(&host.machine, answer.unix_s);
                lists.insert(host.id, answer.reliance);
                (*epoch, *heard_at) = (Some(answer.epoch), now);
            }
            if host.id != cell.me() && !host.is_leaving && heard_at.elapsed() < GONE_AFTER {
                beside.push(epoch.map(|epoch| (host.id, epoch)));
            }
        }
        lists.retain(|id, _| heard.contains_key(id));
        self.clock.set(clocks.into_values().collect());
        if let Some(hosts) = beside.into_iter().collect() {
            own.hosts = hosts;
        }
        *own != told
    }
}
