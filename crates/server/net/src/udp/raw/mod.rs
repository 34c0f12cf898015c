//! Sends datagrams as whole Ethernet frames, which spares each the kernel's UDP, IP and routing code.
//!
//! The kernel still decides where they go. A [`watcher`] thread asks it for each client's next hop, and follows its
//! changes. A packet whose way is not known, or is not plain Ethernet, is left to the socket.

mod device;
mod frame;
mod kernel;
mod routes;
mod watcher;
mod xdp;

use super::Sender;
use device::Device;
use frame::Frame;
use ironfield_protocol::Time;
use ironfield_transport_udp::{Batch, Outgoing};
use kernel::Path;
use routes::{Interface, Route, Routes};
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The kernel checks that a neighbour is still there only while it has packets for it. So the socket sends one to each
/// hop this often.
const CHECK_HOP_EVERY: Duration = Duration::from_secs(1);

pub struct RawSender {
    local: SocketAddr,
    routes: Arc<Mutex<Routes>>,
    /// The hop of each packet of the batch.
    hops: Vec<Option<u16>>,
    sent: metrics::Counter,
}

impl RawSender {
    /// Sends as the socket that is bound to `local` would.
    pub fn start(local: SocketAddr, kind: Sender) -> io::Result<RawSender> {
        device::packet_socket().map_err(|error| {
            io::Error::new(error.kind(), format!("the raw sender needs CAP_NET_RAW: {error}"))
        })?;
        let routes = Arc::default();
        watcher::spawn(Arc::clone(&routes), local.port(), kind)?;
        let sent = metrics::counter!("ironfield_edge_raw_datagrams_total");
        Ok(RawSender { local, routes, hops: Vec::new(), sent })
    }

    /// Takes the packets that it can send out of `batch`. Returns how many of those the kernel refused.
    pub fn send(&mut self, now: Time, batch: &mut Batch) -> usize {
        // The watcher may have been preempted, and turns do not wait for it.
        let Ok(mut routes) = self.routes.try_lock() else { return 0 };
        let Routes { paths, new_paths, hops, devices } = &mut *routes;
        let path = |it: &Outgoing| Path {
            from: it.to.server.unwrap_or(self.local.ip()).to_canonical(),
            to: it.to.client.ip().to_canonical(),
        };
        // In a loop of their own, the lookups wait for memory together.
        self.hops.extend(batch.packets.iter().map(|packet| {
            let route = paths.entry(packet.is_verified.then(|| path(packet))?);
            let route = route.or_insert_with_key(|&path| {
                new_paths.push(path);
                Route { hop: None, is_used: true }
            });
            route.is_used = true;
            route.hop
        }));
        let (count, mut next_hops) = (batch.packets.len(), self.hops.drain(..));
        let mut queue = |packet: &Outgoing| {
            let hop = &mut hops[next_hops.next()??.into()];
            let Interface { link: Some(link), device: Some(device), .. } = &mut devices[hop.device]
            else {
                return None;
            };
            if now >= hop.check_at {
                hop.check_at = now + CHECK_HOP_EVERY;
                return None;
            }
            let frame = Frame {
                macs: (link.mac, hop.mac?),
                path: path(packet),
                ports: (self.local.port(), packet.to.client.port()),
                payload: &batch.bytes[packet.place.clone()],
            };
            (frame.ip_len() <= link.mtu && device.queue(&frame)).then_some(())
        };
        batch.packets.retain(|packet| queue(packet).is_none());
        self.sent.increment((count - batch.packets.len()) as u64);
        devices.iter_mut().filter_map(|(_, it)| it.device.as_mut()).map(Device::flush).sum()
    }
}
