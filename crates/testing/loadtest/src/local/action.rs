//! Applies and undoes each kind of fault without root privileges. It uses signals, changes to the
//! data folder, and the switches that a server offers when it is started with `--fault-socket`.

use crate::cluster::{Cluster, Node, Role, disk};
use crate::workload::{FaultKind, word};
use anyhow::Result;
use fastrand::Rng;
use ironfield_protocol::NodeId;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const CLOCK_JUMP_S: i64 = 3600;
/// How long a host that has just been started may take to open its fault socket.
const SWITCH_TIMEOUT: Duration = Duration::from_secs(5);

/// One fault of the workload, together with the nodes that were chosen for it.
#[derive(Clone)]
pub struct FaultAction {
    pub index: usize,
    pub kind: FaultKind,
    pub nodes: Vec<NodeId>,
    /// Whether the target is the archive. Its only fault is that every host loses access to it.
    pub is_archive: bool,
}

/// What is done to one process to bring a fault about.
#[derive(Clone, PartialEq)]
enum Mechanism {
    Kill,
    Terminate,
    Freeze,
    PowerOff,
    Switch { on: String, off: String },
    Nothing,
}

impl Mechanism {
    fn switch(name: &str) -> Mechanism {
        Mechanism::Switch { on: format!("{name} on"), off: format!("{name} off") }
    }

    fn ends_the_process(&self) -> bool {
        matches!(self, Mechanism::Kill | Mechanism::Terminate | Mechanism::PowerOff)
    }
}

fn backup_of(node: &Node, fault: usize) -> PathBuf {
    node.data.with_extension(format!("before-fault-{fault}"))
}

/// Backs up every node's data for an `old_disk` fault, whose target is not known yet. A node whose
/// backup fails gets an empty or partial disk instead.
pub fn back_up(cluster: &Cluster, fault: usize) {
    for node in cluster.nodes() {
        if let Err(error) = disk::copy(&node.data, &backup_of(node, fault)) {
            eprintln!("cannot copy {}: {error}", node.data.display());
        }
    }
}

impl FaultAction {
    fn mechanism(&self, node: &Node) -> Mechanism {
        use FaultKind::*;
        let is_etcd = node.role == Role::Registry;
        match self.kind {
            _ if self.is_archive && node.role == Role::Host => Mechanism::switch("archive_down"),
            _ if !self.nodes.contains(&node.id) => Mechanism::Nothing,
            Kill | Wipe | OldDisk | Corrupt | FlipBit => Mechanism::Kill,
            Drain => Mechanism::Terminate,
            Pause => Mechanism::Freeze,
            // etcd has no fault switches. To its clients, each remaining fault looks like a freeze
            // or a crash.
            PowerLoss | Reboot | NewMachine if is_etcd => Mechanism::Kill,
            // The injector runs a thief for as long as this fault lasts.
            Starve => Mechanism::Nothing,
            ClockJump if is_etcd => Mechanism::Nothing,
            _ if is_etcd => Mechanism::Freeze,
            PowerLoss | Reboot | NewMachine => Mechanism::PowerOff,
            ClockJump => {
                let [on, off] = [CLOCK_JUMP_S, -CLOCK_JUMP_S].map(|by| format!("clock_jump {by}"));
                Mechanism::Switch { on, off }
            }
            Isolate | IsolatePeers | OneWay | SlowDisk | DiskFull => {
                Mechanism::switch(&word(self.kind))
            }
        }
    }

    /// Applies the fault to all its processes at once. `others` are the faults that are already in
    /// force.
    pub fn apply(&self, cluster: &Cluster, others: &[FaultAction]) -> Result<()> {
        let apply = |node: &Node| {
            let before: Vec<_> = others.iter().map(|other| other.mechanism(node)).collect();
            let is_unreachable =
                before.iter().any(|it| it.ends_the_process() || *it == Mechanism::Freeze);
            match self.mechanism(node) {
                Mechanism::Kill => cluster.kill(node.id),
                Mechanism::Terminate => cluster.signal(node.id, libc::SIGTERM),
                Mechanism::Freeze => cluster.signal(node.id, libc::SIGSTOP),
                Mechanism::PowerOff if !is_unreachable => {
                    return set_switch(cluster, node, "power_loss");
                }
                Mechanism::Switch { on, .. } if !is_unreachable => {
                    return set_switch(cluster, node, &on);
                }
                _ => {}
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let hit =
                cluster.nodes().iter().filter(|node| self.mechanism(node) != Mechanism::Nothing);
            let threads: Vec<_> = hit.map(|node| scope.spawn(|| apply(node))).collect();
            threads
                .into_iter()
                .try_for_each(|it| it.join().expect("a panic has been reported already"))
        })
    }

    /// Undoes the fault. `others` are the faults that stay in force, and are applied again where
    /// undoing this one would end them.
    pub fn heal(&self, cluster: &Cluster, others: &[FaultAction], rng: &mut Rng) -> Result<()> {
        let hit =
            || cluster.nodes().iter().filter(|node| self.mechanism(node) != Mechanism::Nothing);
        // Change all the disks first, so that the processes then come back together.
        for node in hit().filter(|node| self.mechanism(node).ends_the_process()) {
            cluster.kill(node.id);
            match self.kind {
                FaultKind::Wipe => disk::wipe(&node.data)?,
                FaultKind::Reboot => cluster.lose_marker(node.id)?,
                FaultKind::NewMachine => {
                    cluster.lose_marker(node.id)?;
                    disk::wipe(&node.data)?;
                }
                FaultKind::Corrupt => disk::corrupt(&node.data, rng)?,
                FaultKind::FlipBit => disk::flip_bit_in_log(&node.data, rng)?,
                FaultKind::OldDisk => {
                    disk::wipe(&node.data)?;
                    std::fs::rename(backup_of(node, self.index), &node.data)?;
                }
                _ => {}
            }
        }
        for node in hit() {
            let staying: Vec<_> = others.iter().map(|other| other.mechanism(node)).collect();
            let frozen = staying.contains(&Mechanism::Freeze);
            match self.mechanism(node) {
                _ if staying.iter().any(Mechanism::ends_the_process) => continue,
                Mechanism::Freeze if frozen => continue,
                Mechanism::Freeze => cluster.signal(node.id, libc::SIGCONT),
                ref mechanism @ Mechanism::Switch { ref off, .. } => {
                    if !staying.contains(mechanism) {
                        // A frozen process must run for a moment to receive the command.
                        cluster.signal(node.id, libc::SIGCONT);
                        set_switch(cluster, node, off)?;
                    }
                }
                _ => cluster.restart(node.id)?,
            }
            for mechanism in &staying {
                if let Mechanism::Switch { on, off } = mechanism
                    && off.ends_with("off")
                {
                    set_switch(cluster, node, on)?;
                }
            }
            if frozen {
                cluster.signal(node.id, libc::SIGSTOP);
            }
        }
        Ok(())
    }
}

/// Sends a command to a node's fault switches, retrying while the node starts. A node that has died
/// is ignored here, since its crash is reported elsewhere.
fn set_switch(cluster: &Cluster, node: &Node, command: &str) -> Result<()> {
    let began = Instant::now();
    loop {
        match cluster.switch(node.id, command) {
            Err(_) if !cluster.is_running(node.id) => return Ok(()),
            Err(_) if began.elapsed() < SWITCH_TIMEOUT => {
                std::thread::sleep(Duration::from_millis(10))
            }
            outcome => return outcome,
        }
    }
}
