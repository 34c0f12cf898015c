//! The settings of a local cluster.

use super::cores::Cores;
use super::disk;
use crate::workload::{Shape, Transport};
use anyhow::{Context, Result};
use ironfield_protocol::NodeId;
use std::net::{IpAddr, Ipv4Addr};
use std::path::PathBuf;

/// The settings with which a local cluster is started.
#[derive(Clone, Debug)]
pub struct Launch {
    /// The `ironfield` program.
    pub binary: PathBuf,
    /// Another build of it for the hosts and gateways, which then reach the store as a bucket.
    pub servers: Option<PathBuf>,
    /// The folder that gets `keys/`, `data/`, `store/` and `logs/`. All four are emptied at the
    /// start.
    pub dir: PathBuf,
    /// Keys that outlast the cluster, to which `keys/` is a link. Without them it makes its own.
    pub keys: Option<PathBuf>,
    /// The address at which clients connect. Everything else is on loopback.
    pub listen: IpAddr,
    pub shape: Shape,
    /// Whether nodes find each other through an `etcd`, from the `PATH`, instead of a static list.
    pub etcd: bool,
    /// Whether nodes take WebSockets as well, on a port of their own.
    pub browsers: bool,
    pub host_flags: Vec<String>,
    pub gateway_flags: Vec<String>,
    /// The cores to which the servers are pinned, or `None` if they may use any.
    pub cores: Option<Cores>,
}

impl Launch {
    /// Returns the settings for three hosts with one edge thread each.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Launch {
        let shape = Shape { hosts: 3, threads: 1, ..Shape::default() };
        let (binary, dir) = (binary.into(), dir.into());
        Launch {
            binary,
            servers: None,
            dir,
            keys: None,
            listen: Ipv4Addr::LOCALHOST.into(),
            shape,
            etcd: false,
            browsers: false,
            cores: None,
            host_flags: vec![],
            gateway_flags: vec![],
        }
    }

    /// Returns the cores to which a machine's servers are pinned, or `None` if they may use any.
    pub fn cores_of(&self, machine: NodeId) -> Result<Option<Cores>> {
        let Shape { cores_per_machine: each, hosts, sidecars, .. } = self.shape;
        if each == 0 {
            return Ok(self.cores.clone());
        }
        let Cores(all) = self.cores.clone().map_or_else(Cores::allowed, Ok)?;
        // Sidecars are numbered between the hosts and the gateways, and are no machines.
        let number = machine.0 as usize;
        let position = if number > hosts { number - hosts * sidecars } else { number } - 1;
        let own = all.rchunks_exact(each).nth(position).with_context(|| {
            format!("the servers' {} cores are too few for {each} on each machine", all.len())
        })?;
        Ok(Some(Cores(own.to_vec())))
    }

    pub(super) fn is_plaintext(&self) -> bool {
        self.shape.transport != Transport::Tls
    }

    /// Removes everything but the logs.
    pub fn clean(&self) -> std::io::Result<()> {
        ["keys", "data", "store"].iter().try_for_each(|it| disk::wipe(&self.dir.join(it)))
    }
}
