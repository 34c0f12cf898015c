//! Each kind of fault, done and undone without root: by signal, on the disk, or by the switches
//! that a server has when it is started with `--fault-socket`.

use crate::cluster::{Cluster, Node, Role, disk};
use crate::workload::{FaultKind, word};
use anyhow::Result;
use fastrand::Rng;
use ironfield_protocol::NodeId;
use std::path::PathBuf;
use std::time::{Duration, Instant};

const CLOCK_JUMP_S: i64 = 3600;
/// How long a host that has just been started may take to open its fault socket.
const SWITCH_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct Harm {
    pub index: usize,
    pub kind: FaultKind,
    pub nodes: Vec<NodeId>,
    /// The archive is a folder, and has one way to fail: every host loses it.
    pub is_archive: bool,
}

/// What a fault comes down to, for one process.
#[derive(Clone, PartialEq)]
enum Means {
    Kill,
    Terminate,
    Freeze,
    PowerOff,
    Switch { on: String, off: String },
    Nothing,
}

impl Means {
    fn switch(name: &str) -> Means {
        Means::Switch { on: format!("{name} on"), off: format!("{name} off") }
    }

    fn ends_the_process(&self) -> bool {
        matches!(self, Means::Kill | Means::Terminate | Means::PowerOff)
    }
}

fn backup_of(node: &Node, fault: usize) -> PathBuf {
    node.data.with_extension(format!("before-fault-{fault}"))
}

/// Copies every disk, since the target is not known yet. Where that fails, the old disk is empty.
pub fn back_up(cluster: &Cluster, fault: usize) {
    for node in cluster.nodes() {
        if let Err(error) = disk::copy(&node.data, &backup_of(node, fault)) {
            eprintln!("cannot copy {}: {error}", node.data.display());
        }
    }
}

impl Harm {
    fn means(&self, node: &Node) -> Means {
        use FaultKind::*;
        let is_etcd = node.role == Role::Registry;
        match self.kind {
            _ if self.is_archive && node.role == Role::Host => Means::switch("archive_down"),
            _ if !self.nodes.contains(&node.id) => Means::Nothing,
            Kill | Wipe | OldDisk | Corrupt | FlipBit => Means::Kill,
            Drain => Means::Terminate,
            Pause => Means::Freeze,
            // etcd has no switches. To its clients, each of these looks like a freeze or a death.
            PowerLoss if is_etcd => Means::Kill,
            ClockJump if is_etcd => Means::Nothing,
            _ if is_etcd => Means::Freeze,
            PowerLoss => Means::PowerOff,
            ClockJump => {
                let [on, off] = [CLOCK_JUMP_S, -CLOCK_JUMP_S].map(|by| format!("clock_jump {by}"));
                Means::Switch { on, off }
            }
            Isolate | IsolatePeers | OneWay | SlowDisk | DiskFull => {
                Means::switch(&word(self.kind))
            }
        }
    }

    /// On all its processes at once. `others` are the faults that are in force already.
    pub fn inflict(&self, cluster: &Cluster, others: &[Harm]) -> Result<()> {
        let inflict = |node: &Node| {
            let before: Vec<_> = others.iter().map(|other| other.means(node)).collect();
            let deaf = before.iter().any(|it| it.ends_the_process() || *it == Means::Freeze);
            match self.means(node) {
                Means::Kill => cluster.kill(node.id),
                Means::Terminate => cluster.signal(node.id, libc::SIGTERM),
                Means::Freeze => cluster.signal(node.id, libc::SIGSTOP),
                Means::PowerOff if !deaf => return throw(cluster, node, "power_loss"),
                Means::Switch { on, .. } if !deaf => return throw(cluster, node, &on),
                _ => {}
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let hit = cluster.nodes().iter().filter(|node| self.means(node) != Means::Nothing);
            let threads: Vec<_> = hit.map(|node| scope.spawn(|| inflict(node))).collect();
            threads
                .into_iter()
                .try_for_each(|it| it.join().expect("a panic has been reported already"))
        })
    }

    /// `others` are the faults that stay in force, and have to outlast this one's end.
    pub fn heal(&self, cluster: &Cluster, others: &[Harm], rng: &mut Rng) -> Result<()> {
        let hit = || cluster.nodes().iter().filter(|node| self.means(node) != Means::Nothing);
        // Every disk first, so that the processes come back together.
        for node in hit().filter(|node| self.means(node).ends_the_process()) {
            cluster.kill(node.id);
            match self.kind {
                FaultKind::Wipe => disk::wipe(&node.data)?,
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
            let staying: Vec<_> = others.iter().map(|other| other.means(node)).collect();
            let frozen = staying.contains(&Means::Freeze);
            match self.means(node) {
                _ if staying.iter().any(Means::ends_the_process) => continue,
                Means::Freeze if frozen => continue,
                Means::Freeze => cluster.signal(node.id, libc::SIGCONT),
                ref means @ Means::Switch { ref off, .. } => {
                    if !staying.contains(means) {
                        // A frozen process has to be woken for a moment to be told.
                        cluster.signal(node.id, libc::SIGCONT);
                        throw(cluster, node, off)?;
                    }
                }
                _ => cluster.restart(node.id)?,
            }
            for means in &staying {
                if let Means::Switch { on, off } = means
                    && off.ends_with("off")
                {
                    throw(cluster, node, on)?;
                }
            }
            if frozen {
                cluster.signal(node.id, libc::SIGSTOP);
            }
        }
        Ok(())
    }
}

/// A process that has died is past caring. Its death is reported elsewhere.
fn throw(cluster: &Cluster, node: &Node, command: &str) -> Result<()> {
    let began = Instant::now();
    loop {
        match cluster.switch(node.id, command) {
            Err(_) if !cluster.is_running(node.id) => return Ok(()),
            Err(_) if began.elapsed() < SWITCH_PATIENCE => {
                std::thread::sleep(Duration::from_millis(10))
            }
            outcome => return outcome,
        }
    }
}
