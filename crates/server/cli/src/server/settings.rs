//! Checks the settings against each other, and turns them into each part's own configuration.

use super::advertise::Listener;
use super::args::{NodeArgs, Peer, ReplicaArgs};
use anyhow::{Context, Result, bail, ensure};
use ironfield_protocol::format::Format;
use ironfield_protocol::{EdgeAddress, NodeInfo};
use ironfield_server_membership::{Etcd, machines};
use ironfield_server_net::keys::pem_files::{certificates, private_key};
use ironfield_server_net::text::trim;
use std::net::SocketAddr;
use std::time::Duration;

/// A raw sender serves this many seats in the time that a socket takes for the usual cohort.
const RAW_SENDER_COHORT_SEATS: u32 = 2500;

/// One thread can do the rooms' work for the players of this many edge threads.
const EDGE_THREADS_FOR_A_ROOM_THREAD: usize = 4;

/// A host holds this many replicas for each such thread, if that is more than the usual limit.
const ROOMS_FOR_A_ROOM_THREAD: usize = 15_000;

/// The most threads that a node uses by default. Each edge thread keeps a connection to every host,
/// so an operator has to ask for more.
const THREADS_DEFAULT_MAX: usize = 16;

impl NodeArgs {
    /// What the rest of the cluster is told about this node.
    pub fn describe(&self, host: Option<&ReplicaArgs>) -> Result<NodeInfo> {
        self.check(host)?;
        let advertised = |listener, bound: Option<SocketAddr>| {
            bound.map(|bound| self.advertised.address(listener, bound)).transpose()
        };
        let websocket = self.websocket.map(|it| self.advertised.websocket(it, self.plaintext));
        let edge = EdgeAddress {
            node: self.id,
            tcp: advertised(Listener::Tcp, self.tcp)?,
            tls: advertised(Listener::Tls, self.tls)?,
            websocket: websocket.transpose()?,
            udp: advertised(Listener::Udp, self.udp)?,
        };
        let machine =
            self.machine.as_deref().map(trim).filter(|name| !name.is_empty()).map(String::from);
        Ok(NodeInfo {
            id: self.id,
            cell: self.cell,
            machine: machine
                .or_else(machines::detect)
                .context("cannot tell which machine this is: give --machine")?,
            zone: self.zone.as_deref().map(trim).unwrap_or_default().into(),
            peer_address: advertised(Listener::Peer, host.map(|host| host.peer_address))?,
            api: Some(self.api_url(&self.advertised.address(Listener::Api, self.api)?)),
            edge,
        })
    }

    /// The `host:port` that browsers are told to dial for WebTransport.
    pub fn advertised_webtransport(&self) -> Result<Option<String>> {
        let Some(bound) = self.webtransport else { return Ok(None) };
        let address = self.advertised.address(Listener::WebTransport, bound)?;
        if let Some(udp) = self.udp {
            ensure!(udp != bound, "--udp and --webtransport each need a UDP port of their own");
            ensure!(
                self.advertised.address(Listener::Udp, udp)? != address,
                "{address} can lead to only one of --udp and --webtransport; use --advertise-webtransport"
            );
        }
        Ok(Some(address))
    }

    fn check(&self, host: Option<&ReplicaArgs>) -> Result<()> {
        if let Some(tcp) = self.tcp.filter(|tcp| !tcp.ip().is_loopback() && !self.plaintext) {
            bail!(
                "--tcp {tcp} would carry tickets unencrypted beyond loopback; use --tls, or say --plaintext"
            );
        }
        let [tcp, tls, websocket] = [self.tcp, self.tls, self.websocket].map(|it| it.is_some());
        self.advertised.check_port_is_not_shared(tcp, tls, websocket)?;
        self.advertised_webtransport()?;
        let takes_clients = self.tcp.or(self.tls).or(self.websocket).or(self.udp).is_some();
        ensure!(
            host.is_some() || takes_clients,
            "a gateway needs --tls, --udp, --websocket or --tcp"
        );
        ensure!(
            self.peer.iter().any(|peer| peer.id != self.id)
                || !self.etcd.is_empty()
                || !self.join.is_empty(),
            "a cluster needs three hosts or more: name the others with --peer, or give --join or --etcd"
        );
        let is_rehearsal = self.format_max() == Format::REHEARSAL && self.fault_socket.is_some();
        ensure!(
            is_rehearsal || Format::runnable().any(|format| format == self.format_max()),
            "--format-max must be from {} to {}",
            Format::FLOOR,
            Format::NEWEST
        );
        for (at, peer) in self.peer.iter().enumerate() {
            let clash = |other: &&Peer| (other.id == peer.id) != (other.api == peer.api);
            if let Some(other) = self.peer[..at].iter().find(clash) {
                bail!("peers {}@{} and {}@{} clash", other.id, other.api, peer.id, peer.api);
            }
        }
        Ok(())
    }

    pub fn format_max(&self) -> Format {
        self.format_max.map_or(Format::NEWEST, Format)
    }

    pub fn api_url(&self, address: &str) -> String {
        format!("http{}://{address}", if self.plaintext { "" } else { "s" })
    }

    pub fn peers(&self) -> Vec<NodeInfo> {
        let others = self.peer.iter().filter(|peer| peer.id != self.id);
        let describe = |peer: &Peer| NodeInfo {
            id: peer.id,
            cell: self.cell,
            peer_address: peer.peer_address.clone(),
            api: Some(self.api_url(&peer.api)),
            edge: EdgeAddress { node: peer.id, ..EdgeAddress::default() },
            ..NodeInfo::default()
        };
        others.map(describe).collect()
    }

    pub fn etcd(&self) -> Result<Option<Etcd>> {
        if self.etcd.is_empty() {
            return Ok(None);
        }
        // A watch is silent for minutes, so only TCP can notice that etcd's machine has gone.
        let mut http =
            ironfield_server_api::Client::builder(None).tcp_keepalive(Duration::from_secs(30));
        if let Some(path) = &self.etcd_ca {
            http = http.tls_certs_only(reqwest::Certificate::from_pem_bundle(
                certificates(path)?.as_bytes(),
            )?);
        } else if self.etcd.iter().all(|url| url.scheme() == "http") {
            http = http.tls_certs_only([]);
        }
        if let Some(path) = &self.etcd_identity {
            let identity = certificates(path)? + &private_key(path)?;
            http = http.identity(reqwest::Identity::from_pem(identity.as_bytes())?);
        }
        for url in &self.etcd {
            ensure!(
                url.username().is_empty(),
                "--etcd takes no login: give --etcd-user and IRONFIELD_ETCD_PASSWORD"
            );
            ensure!(["http", "https"].contains(&url.scheme()), "--etcd {url} is not an HTTP URL");
        }
        let http = http.dns_resolver(ironfield_server_api::Resolver::default());
        let http = http.http2_prior_knowledge().pool_max_idle_per_host(0).build()?;
        // A secret that was made from a file ends with that file's line break.
        let password =
            self.etcd_password.as_deref().map(|it| it.trim_end_matches(['\r', '\n']).into());
        let endpoints = self.etcd.iter().map(|url| url.to_string()).collect();
        Ok(Some(Etcd::new(http, endpoints, self.etcd_user.clone().zip(password))))
    }

    /// This node's share of its machine's cores.
    pub fn cores(&self) -> ironfield_server_api::CoreShare {
        ironfield_server_api::CoreShare::of_process(self.millicores)
    }

    /// How many edge threads to start. A host leaves one core to its replica thread and its log.
    pub fn edge_threads(&self, is_host: bool) -> usize {
        let cores = self.cores().threads();
        let threads = self.threads.map_or(cores.min(THREADS_DEFAULT_MAX), usize::from);
        (threads - usize::from(is_host)).max(1)
    }

    /// How many threads of a host share the work on its rooms, counting the replica thread.
    fn room_threads(&self) -> usize {
        self.edge_threads(true).div_ceil(EDGE_THREADS_FOR_A_ROOM_THREAD)
    }

    pub fn edge_tuning(&self) -> ironfield_server_edge::Tuning {
        let mut tuning = ironfield_server_edge::Tuning::default();
        set(&mut tuning.tick, self.edge_tick_us.map(Duration::from_micros));
        set(&mut tuning.upstream_batch, self.upstream_batch_us.map(Duration::from_micros));
        set(&mut tuning.udp_sender, self.udp_sender);
        tuning.xdp_devices.clone_from(&self.udp_xdp);
        set(&mut tuning.connections_max, self.connections_max.map(|count| count as usize));
        set(&mut tuning.memory_bytes, self.edge_memory_mib.map(|mib| (mib as usize) << 20));
        tuning.budgets = !self.no_budgets;
        tuning
    }
}

impl ReplicaArgs {
    pub fn replica(&self, node: &NodeArgs) -> ironfield_core_host::Config {
        let mut config = ironfield_core_host::Config::new(node.id, node.cell, 0);
        let has_only_udp = node.tcp.or(node.tls).or(node.websocket).is_none();
        if has_only_udp
            && node.udp_sender.is_some_and(|it| it != ironfield_server_net::UdpSender::Socket)
        {
            config.cohort_seats_max = RAW_SENDER_COHORT_SEATS;
        }
        config.cohort_seats_max *= node.room_threads() as u32;
        config.rooms_max = config.rooms_max.max(ROOMS_FOR_A_ROOM_THREAD * node.room_threads());
        set(&mut config.cohort_seats_max, self.cohort_seats);
        set(&mut config.rooms_per_group, self.rooms_per_group.map(|count| count as usize));
        set(&mut config.rooms_max, self.rooms_max.map(|count| count as usize));
        set(&mut config.failure_timeout, self.failure_timeout_ms);
        set(&mut config.replace_after, self.replace_after_s);
        set(&mut config.balance_after, self.balance_after_s);
        config.balance_from.take_if(|_| self.no_balancing);
        set(&mut config.compact_every, self.compact_every_s);
        set(&mut config.linger, self.linger_s);
        set(&mut config.disband_after, self.disband_after_s);
        set(&mut config.record_due_within, self.record_due_within_s);
        config.periodic_uploads = self.periodic_uploads;
        config.avoid_leading = self.avoid_leading;
        config.format_max = node.format_max();
        config
    }

    pub fn tuning(&self, node: &NodeArgs) -> ironfield_server_host::Tuning {
        let mut tuning = ironfield_server_host::Tuning::default();
        set(&mut tuning.sync_batch, self.sync_batch_us.map(Duration::from_micros));
        set(&mut tuning.disk_reserve_bytes, self.disk_reserve_mib.map(|mib| u64::from(mib) << 20));
        tuning.budgets = !node.no_budgets;
        tuning.room_threads = node.room_threads();
        tuning
    }

    /// The URL of the cell's store. A path is refused, since each host would take its own folder for the whole archive.
    pub fn archive(&self) -> Result<&str> {
        const FORMS: &str = "s3://BUCKET/PREFIX, or ironfield://HOST:PORT for an `ironfield store`";
        const STEPS: &str = "If this cell has kept its archive in folders, first move that to the \
                             store: see \"Upgrading\" in CHANGELOG.md";
        match self.archive.as_deref() {
            Some(url) if url.contains("://") => Ok(url),
            Some(path) => bail!(
                "`archive` is the path {path}, but hosts no longer keep the archive in folders. Set \
                 it to {FORMS}. {STEPS}"
            ),
            None => bail!("a host needs the setting `archive`: {FORMS}. {STEPS}"),
        }
    }
}

fn set<T>(setting: &mut T, given: Option<T>) {
    if let Some(given) = given {
        *setting = given;
    }
}
