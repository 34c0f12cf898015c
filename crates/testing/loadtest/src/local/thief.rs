//! Steals a share of one machine's time in short pieces, as a crowded hypervisor does.
//!
//! It stops and continues the machine's servers with signals. That needs no privileges, and leaves the bots
//! their time even where they share the servers' cores.

use crate::cluster::Cluster;
use fastrand::Rng;
use ironfield_protocol::NodeId;
use std::thread::sleep;
use std::time::Duration;

/// The pieces' lengths are exponentially distributed with this mean, so hardly any counts as a failure.
const PIECE: Duration = Duration::from_millis(10);

/// Steals `share` of the nodes' time for as long as `goes_on`, and leaves them running.
pub fn steal(
    cluster: &Cluster,
    nodes: &[NodeId],
    share: f64,
    mut rng: Rng,
    goes_on: impl Fn() -> bool,
) {
    let signal_all = |signal| nodes.iter().for_each(|&id| cluster.signal(id, signal));
    while goes_on() {
        signal_all(libc::SIGSTOP);
        sleep(PIECE.mul_f64(-(1.0 - rng.f64()).ln()));
        signal_all(libc::SIGCONT);
        sleep(PIECE.mul_f64(1.0 / share - 1.0));
    }
}
