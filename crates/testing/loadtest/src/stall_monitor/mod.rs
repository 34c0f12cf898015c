//! The stall monitor, `ironfield league witness`: a small process that records what its machine and its
//! network did to a run, independently of the server and of the bots.
//!
//! Its threads run at real-time priority, so the run's own load cannot delay them. Whatever does
//! delay them is the machine's doing. They pass their entries to the main thread, which alone
//! touches the file, so that a slow disk never looks like a stall.

mod beats;
pub mod cpu;
pub mod entry;
mod log;
mod probes;
pub mod record;
pub mod rule;

use crate::cluster::Cores;
use anyhow::{Context, Result};
use entry::{Entry, LOG_FILE};
use log::{Log, unix_us};
use std::fs::File;
use std::io::Write;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::path::PathBuf;
use std::thread::spawn;
use std::time::Instant;

#[derive(Debug, clap::Args)]
pub struct Options {
    /// This machine's place in the list of machines, from 0
    #[arg(long, value_name = "K")]
    machine: u32,
    /// The UDP address at which the other stall monitors reach this one
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The stall monitor of another machine in this cell
    #[arg(long, value_name = "K@ADDRESS", value_parser = parse_peer)]
    peer: Vec<(u32, SocketAddr)>,
    /// A folder on the disk that is under test
    #[arg(long, value_name = "DIR")]
    disk: PathBuf,
    /// This machine's folder of results. The record is added to any that is there
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
}

fn parse_peer(text: &str) -> Result<(u32, SocketAddr)> {
    let (machine, address) = text.split_once('@').context("expected K@ADDRESS")?;
    Ok((machine.parse()?, address.to_socket_addrs()?.next().context("no such address")?))
}

/// Gives real-time priority to this thread and to those that it starts, if the system allows that.
fn become_real_time() -> bool {
    // SAFETY: `sched_param` holds only integers, and the pointer is to a live one.
    unsafe {
        let mut priority: libc::sched_param = std::mem::zeroed();
        priority.sched_priority = 50;
        libc::pthread_setschedparam(libc::pthread_self(), libc::SCHED_FIFO, &priority) == 0
    }
}

/// Records until the process is killed.
pub fn run(options: Options) -> Result<()> {
    let Options { machine, listen, peer: peers, disk, out } = options;
    let socket = UdpSocket::bind(listen).with_context(|| format!("cannot listen on {listen}"))?;
    let probe = File::create(disk.join("witness.probe"))
        .with_context(|| format!("cannot write to {}", disk.display()))?;
    let mut file = std::fs::create_dir_all(&out)
        .and_then(|()| File::options().create(true).append(true).open(out.join(LOG_FILE)))
        .with_context(|| format!("cannot write to {}", out.display()))?;
    let is_real_time = become_real_time();
    if !is_real_time {
        eprintln!(
            "warning: without real-time priority, what this stall monitor sees excuses nothing"
        );
    }
    let (sender, entries) = crossbeam_channel::unbounded();
    let log = Log { began: Instant::now(), entries: sender };
    log.add(Entry::Begin { machine, unix_ms: unix_us() / 1000, is_real_time });
    for core in Cores::allowed()?.0 {
        let log = log.clone();
        spawn(move || probes::watch_core(core, &log));
    }
    let (disk_log, cpu_log) = (log.clone(), log.clone());
    spawn(move || probes::watch_disk(&probe, &disk_log));
    spawn(move || cpu::watch(&cpu_log));
    spawn(move || beats::exchange(machine, &socket, &peers, &log));
    for entry in entries {
        file.write_all(entry.line().as_bytes())?;
    }
    Ok(())
}
