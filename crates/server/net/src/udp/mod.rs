//! A server's UDP socket, which reads and writes many packets in each system call.

mod batch;
#[cfg(target_os = "linux")]
mod control;
#[cfg(target_os = "linux")]
mod diversion;
#[cfg(target_os = "linux")]
mod linux;
#[cfg(not(target_os = "linux"))]
mod portable;
#[cfg(target_os = "linux")]
mod raw;
mod steering;

#[cfg(target_os = "linux")]
use linux as sys;
#[cfg(not(target_os = "linux"))]
use portable as sys;

pub use batch::BATCH;
pub use steering::Steering;

use crate::{Faults, Traffic, wire_bytes};
use batch::{Incoming, SLOT};
use ironfield_transport_udp::{Batch, Ends};
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;

/// The size of the kernel's send and receive buffers, which must hold a few milliseconds' packets
/// of thousands of clients. Without `CAP_NET_ADMIN` the kernel grants no more than
/// `net.core.rmem_max` and `wmem_max`.
const KERNEL_BUFFER: usize = 8 << 20;

/// How packets leave.
///
/// `Packet` and `Raw` save about half of the kernel's time for each (journal/raw-sender.md). They are not the default,
/// since they need a privilege and bypass the machine's firewall. Use one where processor time limits an edge.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Sender {
    #[default]
    Socket,
    /// As frames, through `AF_PACKET` and the device's queueing discipline.
    Packet,
    /// The same, but through `AF_XDP` and straight to the device, if that has a queue to spare.
    Raw,
}

impl std::str::FromStr for Sender {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Sender, Self::Err> {
        match name {
            "socket" => Ok(Sender::Socket),
            "packet" => Ok(Sender::Packet),
            "raw" => Ok(Sender::Raw),
            _ => Err("it must be socket, packet or raw"),
        }
    }
}

/// One socket, with the buffers for a batch of packets each way.
pub struct UdpSocket {
    socket: mio::net::UdpSocket,
    faults: Faults,
    inbox: Box<[[u8; SLOT]]>,
    incoming: Vec<Incoming>,
    messages: Box<sys::Messages>,
    raw: Option<sys::RawSender>,
    diversion: Option<sys::Diversion>,
    wire_bytes: u64,
}

impl UdpSocket {
    /// Binds up to `count` sockets to one port. Only Linux can steer packets among them, so other
    /// systems get one socket.
    pub fn bind(
        mut address: SocketAddr,
        count: usize,
        steering: Steering,
        faults: &Faults,
    ) -> io::Result<Vec<UdpSocket>> {
        let mut sockets = Vec::new();
        if count > 1 && sys::STEERS {
            // Check first that the port is free. A shared bind would succeed beside another
            // process's sockets.
            address = std::net::UdpSocket::bind(address)?.local_addr()?;
        }
        for _ in 0..if sys::STEERS { count } else { 1 } {
            let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
            socket.set_nonblocking(true)?;
            sys::prepare(&socket, address.ip(), count > 1)?;
            socket.bind(&address.into())?;
            if count > 1 && sockets.is_empty() {
                sys::steer(&socket, steering)?;
            }
            sockets.push(UdpSocket {
                socket: mio::net::UdpSocket::from_std(socket.into()),
                faults: faults.clone(),
                inbox: vec![[0; SLOT]; BATCH].into(),
                incoming: Vec::new(),
                messages: sys::Messages::new(address.ip()),
                raw: None,
                diversion: None,
                wire_bytes: 0,
            });
        }
        Ok(sockets)
    }

    /// Sends this way from now on, wherever that can serve.
    pub fn set_sender(&mut self, kind: Sender) -> io::Result<()> {
        let local = self.local_addr()?;
        self.raw =
            (kind != Sender::Socket).then(|| sys::RawSender::start(local, kind)).transpose()?;
        Ok(())
    }

    /// Attaches a program to each of `devices`, which takes the packets of [diverted](Self::divert) clients before the
    /// kernel's IP code does. `sockets` are all those of one [`bind`](Self::bind). The programs last as long as they do.
    pub fn attach_xdp(
        sockets: &mut [UdpSocket],
        steering: Steering,
        devices: &[String],
    ) -> io::Result<()> {
        let local = sockets[0].local_addr()?;
        let diversions = sys::Diversion::attach(local, sockets.len(), steering, devices)?;
        sockets.iter_mut().zip(diversions).for_each(|(socket, it)| socket.diversion = Some(it));
        Ok(())
    }

    pub fn has_xdp(&self) -> bool {
        self.diversion.is_some()
    }

    /// Has this client's routed packets come through [`receive_diverted`](Self::receive_diverted), past the firewall.
    /// One that has long been silent may be forgotten, and its packets then come to the socket again.
    pub fn divert(&mut self, client: Ends) {
        if let Some(diversion) = &mut self.diversion {
            diversion.add(client);
        }
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// The socket, to register with a poller. A busy thread does better to read on a timer, since a
    /// polled socket costs a kernel callback for every packet.
    pub fn source(&mut self) -> &mut mio::net::UdpSocket {
        &mut self.socket
    }

    /// Returns the bytes given to the kernel since the last call, with their IP and UDP headers.
    pub fn take_wire_bytes(&mut self) -> u64 {
        std::mem::take(&mut self.wire_bytes)
    }

    /// Reads one batch of packets. More may be waiting if it has [`BATCH`] of them.
    pub fn receive(&mut self) -> impl ExactSizeIterator<Item = (Ends, &[u8])> + Clone {
        self.read(|it| drop(it.messages.receive(&it.socket, &mut it.inbox, &mut it.incoming)))
    }

    /// Like [`receive`](Self::receive), for the packets of diverted clients. Those wake no poller.
    pub fn receive_diverted(&mut self) -> impl ExactSizeIterator<Item = (Ends, &[u8])> + Clone {
        self.read(|it| {
            if let Some(diversion) = &mut it.diversion {
                diversion.receive(&mut it.inbox, &mut it.incoming);
            }
        })
    }

    fn read(
        &mut self,
        fill_inbox: fn(&mut UdpSocket),
    ) -> impl ExactSizeIterator<Item = (Ends, &[u8])> + Clone {
        // A cut link loses all that has arrived, and keeps none for later.
        loop {
            self.incoming.clear();
            fill_inbox(self);
            if self.incoming.is_empty() || self.faults.can_receive(Traffic::Client) {
                break;
            }
        }
        self.incoming.iter().map(|&Incoming { from, slot, len }| (from, &self.inbox[slot][..len]))
    }

    /// Sends the packets of `batch`, and empties it. Returns how many the kernel refused. Those are lost, like any
    /// that the network drops.
    pub fn send(&mut self, batch: &mut Batch) -> usize {
        for packet in &batch.packets {
            self.wire_bytes += wire_bytes::of_datagram(packet.to.client, packet.place.len());
        }
        let mut refused = 0;
        if self.faults.can_send(Traffic::Client) {
            refused += self.raw.as_mut().map_or(0, |raw| raw.send(crate::clock::now(), batch));
            refused += self.messages.send(&self.socket, batch);
        }
        batch.clear();
        refused
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn packets_for_one_address_arrive_apart_whatever_their_lengths() {
        for (bound, dialled) in [("0.0.0.0:0", "127.0.0.2"), ("127.0.0.1:0", "127.0.0.1")] {
            let steering = Steering { kind: 9, offset: 1 };
            let sockets = UdpSocket::bind(bound.parse().unwrap(), 1, steering, &Faults::none());
            let mut socket = sockets.unwrap().remove(0);
            let client = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
            client.connect((dialled, socket.local_addr().unwrap().port())).unwrap();
            client.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
            let server = (dialled != "127.0.0.1").then(|| dialled.parse().unwrap());
            let (lens, mut batch) = ([900, 900, 40, 40, 41, 1199, 1199, 1199, 7], Batch::default());
            for (index, len) in lens.into_iter().enumerate() {
                batch.bytes.extend(vec![index as u8; len]);
                batch.end_packet(Ends { client: client.local_addr().unwrap(), server }, true);
            }
            assert_eq!(socket.send(&mut batch), 0);
            for (index, len) in lens.into_iter().enumerate() {
                let mut packet = [0; 4000];
                let got = client.recv(&mut packet).unwrap();
                assert_eq!(packet[..got], vec![index as u8; len]);
            }
        }
    }

    #[test]
    fn packets_reach_the_socket_that_they_name_from_any_address_and_can_be_answered() {
        let (steering, faults) = (Steering { kind: 9, offset: 1 }, Faults::none());
        let mut shards = UdpSocket::bind(([127, 0, 0, 1], 0).into(), 3, steering, &faults).unwrap();
        let port = shards[0].local_addr().unwrap();
        assert!(UdpSocket::bind(port, 3, steering, &faults).is_err());
        let callers: Vec<_> =
            (0..100).map(|_| std::net::UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        for (index, caller) in callers.iter().enumerate() {
            caller.send_to(&[9, 2, index as u8], port).unwrap();
        }
        let (mut heard, began) = (Vec::new(), std::time::Instant::now());
        while heard.len() < callers.len() {
            assert!(began.elapsed().as_secs() < 30, "{} reached their shard", heard.len());
            heard.extend(shards[2].receive().map(|(from, packet)| (from, packet[2])));
        }
        heard.insert(50, (SocketAddr::from(([127, 0, 0, 1], 0)).into(), 0));
        let mut batch = Batch::default();
        for (to, index) in heard {
            batch.bytes.push(index);
            batch.end_packet(to, true);
        }
        assert_eq!(shards[2].send(&mut batch), 1);
        for (index, caller) in callers.iter().enumerate() {
            let mut answer = [0; 9];
            caller.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
            assert_eq!((caller.recv(&mut answer).unwrap(), answer[0]), (1, index as u8));
        }
    }
}
