//! Reserves ports that stay free while their server is down.
//!
//! They are below the range from which the kernel gives ports to clients, and each is locked
//! against other clusters that start on this machine.

use anyhow::Context;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};

const PORTS: std::ops::Range<u16> = 10_000..32_000;
const TRIES: usize = 1000;

#[derive(Default)]
pub struct Ports {
    /// One abstract Unix socket for each port. Its name is a lock that the kernel releases however
    /// its holder ends.
    claims: Vec<UnixListener>,
}

impl Ports {
    /// Reserves and returns a loopback address that is free for both TCP and UDP.
    pub fn claim(&mut self) -> anyhow::Result<SocketAddr> {
        self.claim_at(Ipv4Addr::LOCALHOST.into())
    }

    /// The same at any address of this machine.
    pub fn claim_at(&mut self, ip: IpAddr) -> anyhow::Result<SocketAddr> {
        let try_one = |_| {
            let address = SocketAddr::from((ip, fastrand::u16(PORTS)));
            let name = format!("ironfield-port-{}", address.port());
            let claim = UnixListener::bind_addr(&net::SocketAddr::from_abstract_name(name).ok()?);
            let free = TcpListener::bind(address).is_ok() && UdpSocket::bind(address).is_ok();
            claim.ok().filter(|_| free).map(|claim| (address, claim))
        };
        let (address, claim) = (0..TRIES).find_map(try_one).context("no port is free")?;
        self.claims.push(claim);
        Ok(address)
    }
}
