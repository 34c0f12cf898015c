//! Decides which nodes are so slow that the cell should do without them.
//!
//! Every replica thread and edge thread [reports its late beats](ironfield_protocol::beat) to every host. A host
//! *accuses* a node that is late, and much later than its peers, if those have the time to take over its work. A
//! node that most hosts accuse is *shunned*: it loses its groups and its clients, and gets no new ones. It keeps
//! its replicas and its votes, and leads where no other host can, so a wrong verdict costs only time.
//!
//! Clients are dear to move, and slow to come back. So a node keeps them unless each of its peers has room for its share,
//! and if its peers have lately been slow too.

use crate::ids::EdgeId;
use ironfield_protocol::beat::{Beats, ProcessorUse, SLOW_FROM};
use ironfield_protocol::{NodeId, Time};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

/// A slow node must also be this many times as late as the median of its peers. In a cell that is late throughout, nothing is gained by a move.
const TIMES_AS_LATE: u32 = 3;

/// No verdict may be expected to make the peers' threads busier than this, in percent.
const BUSY_MAX: u32 = Beats::FULL as u32;

/// A node that uses this much of its processors itself, in percent, has lost less than a third of their time. If it is
/// late, it has too much to do, and so would any other node that was given its work.
const MERELY_BUSY_FROM: u8 = 70;

/// No move of clients may be expected to leave a peer's cores busier than this, in percent. A cell that admission has filled
/// must be within it: that stops at 80%, and leaves some work out.
const CORES_BUSY_MAX: usize = 90;

/// A verdict is lifted if the peers' threads have been busier than `BUSY_MAX` for this long all the same, as after a death.
const TOO_BUSY_FOR: Duration = Duration::from_secs(5);

/// A report or an accusation counts for this long. Both are repeated every 150 ms or sooner.
const FRESH_FOR: Duration = Duration::from_millis(1000);

/// While a node has been silent for this long, its clients may be crowding some edges more than others. It begins as soon as
/// a report is overdue, since an edge that the crowd overloads is slow within a fifth of a second.
const BURST_AFTER: Range<Duration> = Duration::from_millis(180)..Duration::from_secs(5);

/// How long a node stays shunned after it was last slow. That doubles with each relapse.
const TERM: Range<Duration> = Duration::from_secs(10)..Duration::from_secs(320);

/// A verdict is a relapse if the last has ended less than this ago.
const RELAPSE_WITHIN: Duration = Duration::from_secs(600);

/// A node is compared with the worst that the others have been in this time. Otherwise the last to recover from
/// a bad moment of the whole cell would stand out, and two that are slow by turns would trade their clients for ever.
const WORST_KEPT_FOR: Duration = Duration::from_secs(10);

/// A node is *unsteady* for this long after it was last slow. Crowded hypervisors take time from one machine after
/// another, and a crowd that flees to such machines makes them late as well (journal/crowded-cells.md).
const UNSTEADY_FOR: Duration = Duration::from_secs(300);

/// A spell of slowness that has lasted this long will probably go on. Peers that have been prompt for as long then count as steady.
const LASTING: Duration = Duration::from_secs(45);

/// A verdict that a host learns of this soon after its start is older than the host, since a new cell has none yet.
const INHERITED_WITHIN: Duration = Duration::from_secs(2);

/// A spell ends with a break of this length.
const SPELL_BREAK: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thread {
    Replica,
    Edge(EdgeId),
}

/// A node's present or last verdict.
struct Verdict {
    since: Time,
    term: Duration,
    until: Time,
    too_busy_since: Option<Time>,
    /// Whether the peers have had room for its clients. They seem to have less once those are on their way.
    had_room: bool,
}

#[derive(Default)]
pub struct Shunning {
    reports: BTreeMap<(NodeId, Thread), (Beats, Time)>,
    reported_at: BTreeMap<NodeId, Time>,
    /// The nodes that each other host accuses, and when it said so.
    accusations: BTreeMap<NodeId, (Vec<NodeId>, Time)>,
    /// Each node's greatest recent lateness, and when it had that.
    worst: BTreeMap<NodeId, (u8, Time)>,
    /// Each unsteady node's latest spell of slowness.
    spells: BTreeMap<NodeId, Range<Time>>,
    verdicts: BTreeMap<NodeId, Verdict>,
    /// When this host first heard what another accuses.
    first_heard: Option<Time>,
    /// A node that has not said counts as idle.
    pub processors: BTreeMap<NodeId, ProcessorUse>,
    /// The nodes that this host accuses.
    pub accused: Vec<NodeId>,
    pub shunned: Vec<NodeId>,
    /// The nodes whose clients are not moved for slowness, because a peer has no room, or half or more of them are unsteady.
    pub keep_clients: Vec<NodeId>,
    /// Whether something has been heard that should be reviewed at once.
    pub has_news: bool,
}

/// The cell's hosts that have not been given up, each with whether it is well apart from any verdict.
pub type Hosts = BTreeMap<NodeId, bool>;

/// The nodes that have lately reported, each with the worst of its threads' figures.
struct Nodes<'a> {
    beats: BTreeMap<NodeId, Beats>,
    with_edges: BTreeSet<NodeId>,
    hosts: &'a Hosts,
}

impl Nodes<'_> {
    /// The nodes that would take over this one's work: the other well hosts, or the other gateways if there are any.
    fn peers(&self, node: NodeId, except: &[NodeId]) -> Vec<NodeId> {
        let kind =
            if self.kin(node) > 1 && !self.hosts.contains_key(&node) { None } else { Some(&true) };
        let is_peer =
            |it: &NodeId| *it != node && !except.contains(it) && self.hosts.get(it) == kind;
        self.beats.keys().copied().filter(is_peer).collect()
    }

    /// How many nodes of its kind there are, with itself.
    fn kin(&self, node: NodeId) -> usize {
        let is_another_gateway = |it: &&NodeId| **it != node && !self.hosts.contains_key(it);
        match self.hosts.contains_key(&node) {
            true => self.hosts.len(),
            false => 1 + self.beats.keys().filter(is_another_gateway).count(),
        }
    }

    /// Whether this many peers are enough: most of the hosts, or half of the gateways.
    fn are_enough(&self, node: NodeId, peers: usize) -> bool {
        2 * peers >= self.kin(node) + usize::from(self.hosts.contains_key(&node))
    }

    /// Whether half of the edges are left without this node and the `accused`. One can always be spared.
    fn keep_enough_edges(&self, node: NodeId, accused: &[NodeId]) -> bool {
        let gone = accused.iter().chain([&node]).filter(|it| self.with_edges.contains(it)).count();
        gone <= 1 || 2 * gone <= self.with_edges.len()
    }
}

/// The median of one figure, or the greater of the two in the middle.
fn median(peers: &[NodeId], figure: impl Fn(&NodeId) -> u8) -> u32 {
    let mut figures = Vec::from_iter(peers.iter().map(figure));
    figures.sort_unstable();
    figures.get(figures.len() / 2).map_or(0, |&it| it.into())
}

impl Shunning {
    pub fn on_beats(&mut self, now: Time, node: NodeId, thread: Thread, beats: Beats) {
        self.reports.insert((node, thread), (beats, now));
        self.reported_at.insert(node, now);
        self.has_news |= u32::from(beats.lateness) >= SLOW_FROM && !self.accused.contains(&node);
    }

    pub fn on_accusation(&mut self, now: Time, host: NodeId, accused: Vec<NodeId>) {
        self.has_news |= accused.iter().any(|node| !self.shunned.contains(node));
        self.accusations.insert(host, (accused, now));
        self.first_heard.get_or_insert(now);
    }

    pub fn is_shunned(&self, node: NodeId) -> bool {
        self.shunned.contains(&node)
    }

    pub fn shunned_since(&self, node: NodeId) -> Option<Time> {
        self.is_shunned(node).then(|| self.verdicts[&node].since)
    }

    /// The shunned nodes that are to lose their clients. An edge obeys any one host, so a host that has not seen how a
    /// verdict came about leaves that to those which have.
    pub fn losing_clients(&self) -> Vec<NodeId> {
        let known_from = self.first_heard.map_or(Time::ZERO, |at| at + INHERITED_WITHIN);
        let loses = |node: &NodeId| {
            !self.keep_clients.contains(node) && self.verdicts[node].since >= known_from
        };
        self.shunned.iter().copied().filter(loses).collect()
    }

    /// The greatest lateness that this node has had in the last few seconds.
    pub fn worst(&self, node: &NodeId) -> u8 {
        self.worst.get(node).map_or(0, |it| it.0)
    }

    fn processors(&self, node: NodeId) -> ProcessorUse {
        self.processors.get(&node).copied().unwrap_or_default()
    }

    pub fn is_merely_busy(&self, node: NodeId) -> bool {
        self.processors(node).own >= MERELY_BUSY_FROM
    }

    /// Brings `accused`, `shunned` and `keep_clients` up to date.
    pub fn review(&mut self, now: Time, hosts: &Hosts) {
        self.has_news = false;
        self.reports.retain(|_, (_, at)| now - *at < FRESH_FOR);
        self.accusations.retain(|host, (_, at)| now - *at < FRESH_FOR && hosts.contains_key(host));
        let mut nodes = Nodes { beats: BTreeMap::new(), with_edges: BTreeSet::new(), hosts };
        for (&(node, thread), (beats, _)) in &self.reports {
            nodes.with_edges.extend((thread != Thread::Replica).then_some(node));
            let worst = nodes.beats.entry(node).or_default();
            (worst.lateness, worst.busy) =
                (worst.lateness.max(beats.lateness), worst.busy.max(beats.busy));
        }
        self.reported_at.retain(|_, at| now - *at < BURST_AFTER.end);
        self.worst.retain(|_, (_, at)| now - *at < WORST_KEPT_FOR);
        for (&node, beats) in &nodes.beats {
            let worst = self.worst.entry(node).or_default();
            *worst = (beats.lateness, now).max(*worst);
            if u32::from(beats.lateness) >= SLOW_FROM {
                let spell = self.spells.get(&node).filter(|it| now - it.end < SPELL_BREAK);
                self.spells.insert(node, spell.map_or(now, |it| it.start)..now);
            }
        }
        self.spells.retain(|_, spell| now - spell.end < UNSTEADY_FOR);
        self.extend_verdicts(now, &nodes);
        self.accused = self.accuse(now, &nodes);
        self.count_accusations(now, &nodes);
        self.keep_clients.clear();
        for &node in nodes.beats.keys() {
            let are_steady = !self.has_unsteady_peers(now, node, &nodes);
            let mut has_room = are_steady && self.have_peers_room(node, &nodes);
            if let Some(it) = self.verdicts.get_mut(&node).filter(|_| self.shunned.contains(&node))
            {
                it.had_room |= has_room;
                has_room = it.had_room;
            }
            self.keep_clients.extend((!are_steady || !has_room).then_some(node));
        }
    }

    fn has_unsteady_peers(&self, now: Time, node: NodeId, nodes: &Nodes) -> bool {
        let lasts = |it: &Range<Time>| now - it.end < SPELL_BREAK && it.end - it.start >= LASTING;
        let span = if self.spells.get(&node).is_some_and(lasts) { LASTING } else { UNSTEADY_FOR };
        let was_slow = |peer: &NodeId| self.spells.get(peer).is_some_and(|it| now - it.end < span);
        median(&self.comparable_peers(node, nodes), |peer| was_slow(peer).into()) > 0
    }

    /// Whether each peer, and each gateway, could take its share of this node's clients. They go to their standbys, which
    /// are everywhere. The cores of one that is slow itself are full too, but no more so than where the clients are.
    fn have_peers_room(&self, node: NodeId, nodes: &Nodes) -> bool {
        let is_gateway =
            |it: &&NodeId| !nodes.hosts.contains_key(it) && **it != node && !self.is_shunned(**it);
        let mut takers = BTreeSet::from_iter(self.comparable_peers(node, nodes));
        takers.extend(nodes.with_edges.iter().filter(is_gateway));
        let fits = |busy: u8, max| usize::from(busy) * (takers.len() + 1) <= max * takers.len();
        takers.iter().all(|&it| {
            fits(nodes.beats[&it].busy, BUSY_MAX as usize)
                && (fits(self.processors(it).all, CORES_BUSY_MAX) || self.is_slow(it, nodes))
        })
    }

    /// A node with an edge is compared with the peers that have one, if any do, since only those could take its clients.
    fn comparable_peers(&self, node: NodeId, nodes: &Nodes) -> Vec<NodeId> {
        let has_edge = |node: &NodeId| nodes.with_edges.contains(node);
        let mut peers = nodes.peers(node, &self.shunned);
        if has_edge(&node) && peers.iter().any(has_edge) {
            peers.retain(has_edge);
        }
        peers
    }

    fn is_slow(&self, node: NodeId, nodes: &Nodes) -> bool {
        let lateness = nodes.beats.get(&node).map_or(0, |it| u32::from(it.lateness));
        let lateness = if self.is_shunned(node) { 2 * lateness } else { lateness };
        lateness >= SLOW_FROM
            && !self.is_merely_busy(node)
            && lateness
                >= TIMES_AS_LATE * median(&self.comparable_peers(node, nodes), |it| self.worst(it))
    }

    /// Whether a node has just fallen silent, other than one that is only slow to report.
    fn may_be_in_a_burst(&self, now: Time) -> bool {
        let mut silent =
            self.reported_at.iter().filter(|&(_, &at)| BURST_AFTER.contains(&(now - at)));
        silent.any(|(node, _)| u32::from(self.worst(node)) < SLOW_FROM)
    }

    fn extend_verdicts(&mut self, now: Time, nodes: &Nodes) {
        for &node in &self.shunned {
            let is_slow = self.is_slow(node, nodes);
            let is_too_busy =
                median(&nodes.peers(node, &self.shunned), |it| nodes.beats[it].busy) > BUSY_MAX;
            let verdict = self.verdicts.get_mut(&node).expect("each shunned node has one");
            if is_slow {
                verdict.until = now + verdict.term;
            }
            verdict.too_busy_since = verdict.too_busy_since.or(Some(now)).filter(|_| is_too_busy);
        }
    }

    /// Takes the slow nodes and the shunned, from the worst on, for as long as the cell has room. A node takes
    /// the place of a shunned one only if it is twice as late.
    fn accuse(&self, now: Time, nodes: &Nodes) -> Vec<NodeId> {
        let stays = |node: &&NodeId| {
            let Verdict { until, too_busy_since, .. } = self.verdicts[node];
            now < until && too_busy_since.is_none_or(|since| now - since < TOO_BUSY_FOR)
        };
        let old = self
            .shunned
            .iter()
            .filter(stays)
            .map(|it| (Reverse(2 * u32::from(self.worst(it))), *it));
        let new = nodes
            .beats
            .iter()
            .filter(|&(&node, _)| !self.is_shunned(node) && self.is_slow(node, nodes))
            .filter(|_| !self.may_be_in_a_burst(now));
        let mut suspects =
            Vec::from_iter(old.chain(new.map(|(&node, it)| (Reverse(it.lateness.into()), node))));
        suspects.sort_unstable();
        let mut accused = Vec::new();
        for (_, node) in suspects {
            let (working, left) =
                (nodes.peers(node, &self.shunned), nodes.peers(node, &accused).len());
            let sharers = working.len() + usize::from(!self.is_shunned(node));
            let busy = median(&working, |it| nodes.beats[it].busy);
            let has_time = left >= sharers || busy as usize * sharers <= BUSY_MAX as usize * left;
            if nodes.are_enough(node, left) && nodes.keep_enough_edges(node, &accused) && has_time {
                accused.push(node);
            }
        }
        accused.sort_unstable();
        accused
    }

    fn count_accusations(&mut self, now: Time, nodes: &Nodes) {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        for &node in self.accusations.values().flat_map(|it| &it.0).chain(&self.accused) {
            *counts.entry(node).or_default() += 1;
        }
        counts.retain(|_, count| 2 * *count > nodes.hosts.len());
        let before = std::mem::replace(&mut self.shunned, counts.into_keys().collect());
        self.verdicts.retain(|node, it| now - it.until < RELAPSE_WITHIN || before.contains(node));
        for &node in self.shunned.iter().filter(|node| !before.contains(node)) {
            let lateness = Vec::from_iter(nodes.beats.iter().map(|(id, it)| (id.0, it.lateness)));
            tracing::warn!(%node, ?lateness, "shunning a slow node");
            let term = self.verdicts.get(&node).map_or(TERM.start, |it| TERM.end.min(2 * it.term));
            let verdict = Verdict {
                since: now,
                term,
                until: now + term,
                too_busy_since: None,
                had_room: false,
            };
            self.verdicts.insert(node, verdict);
        }
        for node in before.iter().filter(|node| !self.shunned.contains(node)) {
            tracing::info!(%node, "no longer shunning a node");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts 3 and 4 have no edge, and host 2 has just returned.
    #[test]
    fn a_returning_edge_is_not_left_alone_with_an_overloaded_cells_clients() {
        let (mut shunning, now) = (Shunning::default(), Time::ZERO);
        let hosts = Hosts::from_iter((1..=4).map(|id| (NodeId(id), true)));
        for &host in hosts.keys() {
            shunning.on_beats(now, host, Thread::Replica, Beats::default());
        }
        for (node, lateness, busy) in [(1, 61, 100), (2, 6, 10), (5, 92, 100)] {
            let thread = Thread::Edge(EdgeId(node.into()));
            shunning.on_beats(now, NodeId(node), thread, Beats { lateness, busy });
        }
        (2..=4).for_each(|host| shunning.on_accusation(now, NodeId(host), vec![NodeId(1)]));
        shunning.review(now, &hosts);
        assert_eq!(shunning.shunned, [NodeId(1)]);
        shunning.review(now, &hosts);
        assert!(shunning.accused.len() < 2, "most edges are accused");
    }

    /// Five hosts with edges, of which all the others agree with this one. Host 1 is late.
    struct Scene(Shunning, Time);

    impl Scene {
        fn new() -> Scene {
            Scene(Shunning::default(), Time::ZERO)
        }

        /// Plays a second with these uses of their processors. Returns whether host 1 loses its groups, and its clients.
        fn play(&mut self, own: u8, all: [u8; 4], busy: [u8; 4]) -> [bool; 2] {
            let (Scene(shunning, now), late) = (self, NodeId(1));
            let hosts = Hosts::from_iter((1..=5).map(|id| (NodeId(id), true)));
            let peers = (2..).map(NodeId).zip(all.map(|all| ProcessorUse { own: 30, all }));
            shunning.processors = peers.chain([(late, ProcessorUse { own, all: 100 })]).collect();
            for _ in 0..10 {
                *now += Duration::from_millis(100);
                for (&host, busy) in hosts.keys().zip([90].into_iter().chain(busy)) {
                    let beats = Beats { lateness: if host == late { 50 } else { 2 }, busy };
                    shunning.on_beats(*now, host, Thread::Edge(EdgeId(host.0.into())), beats);
                }
                shunning.review(*now, &hosts);
                let accused = shunning.accused.clone();
                (3..=5)
                    .for_each(|host| shunning.on_accusation(*now, NodeId(host), accused.clone()));
            }
            let is_shunned = shunning.is_shunned(late);
            [is_shunned, is_shunned && !shunning.keep_clients.contains(&late)]
        }
    }

    #[test]
    fn idle_hosts_shun_a_starved_host_and_not_one_that_is_merely_busy() {
        assert_eq!(Scene::new().play(50, [5; 4], [5; 4]), [true, true]);
        assert_eq!(Scene::new().play(90, [5; 4], [5; 4]), [false, false]);
    }

    #[test]
    fn a_host_that_has_just_started_moves_no_clients_on_the_others_verdict() {
        let losing = |has_run_for| {
            let mut scene = Scene::new();
            scene.0.on_accusation(Time::ZERO, NodeId(3), Vec::new());
            scene.1 += Duration::from_secs(has_run_for);
            assert!(scene.play(30, [40; 4], [45; 4])[0]);
            scene.0.losing_clients()
        };
        assert_eq!([0, 5].map(losing), [vec![], vec![NodeId(1)]]);
    }

    #[test]
    fn a_shunned_host_keeps_its_clients_unless_every_peer_has_room() {
        assert_eq!(Scene::new().play(30, [70; 4], [45; 4]), [true, true]);
        assert_eq!(Scene::new().play(30, [75; 4], [45; 4]), [true, false], "the machines are full");
        assert_eq!(Scene::new().play(30, [40, 40, 40, 90], [45; 4]), [true, false], "one is");
        assert_eq!(
            Scene::new().play(30, [40; 4], [45, 45, 45, 95]),
            [true, false],
            "one's link is"
        );
    }

    #[test]
    fn a_shunned_host_keeps_its_clients_if_they_would_go_to_a_full_gateway() {
        let mut scene = Scene::new();
        let full = Beats { lateness: 10, busy: 100 };
        scene.0.on_beats(Time::ZERO + FRESH_FOR / 2, NodeId(9), Thread::Edge(EdgeId(9)), full);
        assert_eq!(scene.play(30, [40; 4], [45; 4]), [true, false]);
    }

    #[test]
    fn clients_go_once_there_is_room_and_their_own_load_does_not_call_them_back() {
        let mut scene = Scene::new();
        let lose_clients = [75, 70, 88].map(|all| scene.play(30, [all; 4], [45; 4])[1]);
        assert_eq!(lose_clients, [false, true, true]);
    }
}
