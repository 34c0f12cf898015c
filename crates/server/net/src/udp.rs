//! A server's UDP socket, which reads and writes many packets in each system call.

use crate::{Faults, Traffic, wire_bytes};
use ironfield_transport_udp::Ends;
use socket2::{Domain, SockAddr, Socket, Type};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr};

/// The most packets in one system call. With this many, the cost of the call itself no longer
/// shows.
pub const BATCH: usize = 64;

/// The size of the buffer for one incoming packet. It is longer than any valid packet, so one that
/// was truncated is never taken for whole.
const SLOT: usize = 1280;

/// The size of the kernel's send and receive buffers, which must hold a few milliseconds' packets
/// of thousands of clients. Without `CAP_NET_ADMIN` the kernel grants no more than
/// `net.core.rmem_max` and `wmem_max`.
const KERNEL_BUFFER: usize = 8 << 20;

/// How the kernel chooses among the sockets that share a port. A packet whose first byte is `kind`
/// has its socket's number at `offset`. Other packets are spread by their sender's address.
#[derive(Clone, Copy)]
pub struct Steering {
    pub kind: u8,
    pub offset: usize,
}

/// One socket, with the buffers for a batch of packets each way.
pub struct UdpSocket {
    socket: mio::net::UdpSocket,
    faults: Faults,
    inbox: Box<[[u8; SLOT]]>,
    incoming: Vec<Incoming>,
    outbox: Vec<u8>,
    outgoing: Vec<Outgoing>,
    wire_bytes: u64,
}

/// One of the packets in the inbox.
struct Incoming {
    from: Ends,
    slot: usize,
    len: usize,
}

/// One of the packets in the outbox.
struct Outgoing {
    to: SockAddr,
    /// The address to send it from. Only Linux reports one, and so only Linux has one to use.
    #[cfg_attr(not(target_os = "linux"), expect(dead_code))]
    from: Option<IpAddr>,
    /// Where in the outbox it ends.
    end: usize,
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
                outbox: Vec::new(),
                outgoing: Vec::new(),
                wire_bytes: 0,
            });
        }
        Ok(sockets)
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
        self.incoming.clear();
        sys::receive(&self.socket, &mut self.inbox, &mut self.incoming).ok();
        // A cut link loses all that has arrived, and keeps none for later.
        while !self.faults.can_receive(Traffic::Client) && !self.incoming.is_empty() {
            self.incoming.clear();
            sys::receive(&self.socket, &mut self.inbox, &mut self.incoming).ok();
        }
        self.incoming.iter().map(|&Incoming { from, slot, len }| (from, &self.inbox[slot][..len]))
    }

    /// Sends packets for as long as `next` appends one and says where it goes. Returns how many
    /// the kernel refused. Those are lost, like any that the network drops.
    pub fn send(&mut self, mut next: impl FnMut(&mut Vec<u8>) -> Option<Ends>) -> usize {
        let mut refused = 0;
        loop {
            self.outbox.clear();
            self.outgoing.clear();
            while self.outgoing.len() < BATCH
                && let Some(Ends { client: to, server: from }) = next(&mut self.outbox)
            {
                let start = self.outgoing.last().map_or(0, |last| last.end);
                self.wire_bytes += wire_bytes::of_datagram(to, self.outbox.len() - start);
                self.outgoing.push(Outgoing { to: to.into(), from, end: self.outbox.len() });
            }
            let mut done = 0;
            while done < self.outgoing.len() && self.faults.can_send(Traffic::Client) {
                let start = done.checked_sub(1).map_or(0, |last| self.outgoing[last].end);
                let left = &self.outgoing[done..];
                let (sent, lost) = match sys::send(&self.socket, &self.outbox, start, left) {
                    Ok(sent) => (sent, 0),
                    Err(error) if error.kind() == ErrorKind::WouldBlock => (0, left.len()),
                    // One address that cannot be reached must not cost the others their packets.
                    Err(_) => (0, 1),
                };
                (done, refused) = (done + sent + lost, refused + lost);
            }
            if self.outgoing.len() < BATCH {
                return refused;
            }
        }
    }
}

#[cfg(target_os = "linux")]
mod sys {
    use super::*;
    use crate::packet_info::{self, PacketInfo};
    use crate::socket_option;
    use socket2::SockAddrStorage;
    use std::os::fd::AsRawFd;

    pub const STEERS: bool = true;

    fn count(result: libc::c_int) -> io::Result<usize> {
        result.try_into().map_err(|_| io::Error::last_os_error())
    }

    pub fn prepare(socket: &Socket, bound_to: IpAddr, shared: bool) -> io::Result<()> {
        if bound_to.is_unspecified() {
            packet_info::enable(socket, bound_to)?;
        }
        socket.set_recv_buffer_size(KERNEL_BUFFER)?;
        socket.set_send_buffer_size(KERNEL_BUFFER)?;
        for forced in [libc::SO_RCVBUFFORCE, libc::SO_SNDBUFFORCE] {
            socket_option::set(socket, libc::SOL_SOCKET, forced, &(KERNEL_BUFFER as libc::c_int))
                .ok();
        }
        // Linux reports twice what it has granted.
        let bytes = socket.recv_buffer_size()?.min(socket.send_buffer_size()?) / 2;
        if bytes < KERNEL_BUFFER {
            static WARNING: std::sync::Once = std::sync::Once::new();
            WARNING.call_once(|| {
                tracing::warn!(
                    bytes,
                    "UDP buffers are small, so a burst may lose packets; set net.core.rmem_max and \
                     net.core.wmem_max to {KERNEL_BUFFER}"
                );
            });
        }
        // Packets are never fragmented, so the kernel need not draw an IP id for each. They are small
        // enough for any path. This fails harmlessly on a socket that takes only IPv6.
        socket_option::set(
            socket,
            libc::IPPROTO_IP,
            libc::IP_MTU_DISCOVER,
            &libc::IP_PMTUDISC_PROBE,
        )
        .ok();
        socket.set_reuse_port(shared)
    }

    pub fn steer(socket: &Socket, Steering { kind, offset }: Steering) -> io::Result<()> {
        use libc::{BPF_A, BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET};
        let step = |code: u32, k, jf| libc::sock_filter { code: code as u16, jt: 0, jf, k };
        let mut steps = [
            step(BPF_LD | BPF_B | BPF_ABS, 0, 0),
            step(BPF_JMP | BPF_JEQ | BPF_K, kind.into(), 2),
            step(BPF_LD | BPF_B | BPF_ABS, offset as u32, 0),
            step(BPF_RET | BPF_A, 0, 0),
            // A number that no socket has leaves the choice to the kernel's hash.
            step(BPF_RET | BPF_K, u32::MAX, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        socket_option::set(socket, libc::SOL_SOCKET, libc::SO_ATTACH_REUSEPORT_CBPF, &program)
    }

    fn blank() -> ([libc::mmsghdr; BATCH], [libc::iovec; BATCH]) {
        // SAFETY: both are C structures of integers and pointers, for which zero is valid.
        unsafe { std::mem::zeroed() }
    }

    pub fn receive(
        socket: &mio::net::UdpSocket,
        inbox: &mut [[u8; SLOT]],
        incoming: &mut Vec<Incoming>,
    ) -> io::Result<()> {
        let (mut headers, mut parts) = blank();
        let mut senders: [_; BATCH] = std::array::from_fn(|_| SockAddrStorage::zeroed());
        let slots = parts.iter_mut().zip(&mut senders).zip(&mut inbox[..BATCH]);
        for (libc::mmsghdr { msg_hdr: header, .. }, ((part, sender), slot)) in
            headers.iter_mut().zip(slots)
        {
            *part = libc::iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: SLOT };
            (header.msg_iov, header.msg_iovlen) = (part, 1);
            header.msg_namelen = sender.size_of();
            header.msg_name = std::ptr::from_mut(sender).cast();
        }
        let mut infos = [PacketInfo::empty(); BATCH];
        for (header, info) in headers.iter_mut().zip(&mut infos) {
            info.attach_for_receiving(&mut header.msg_hdr);
        }
        let (fd, no_timeout) = (socket.as_raw_fd(), std::ptr::null_mut());
        // SAFETY: every header points at buffers of the stated sizes that outlive the call.
        let received =
            count(unsafe { libc::recvmmsg(fd, headers.as_mut_ptr(), BATCH as _, 0, no_timeout) })?;
        let slots = senders.into_iter().zip(&infos).enumerate();
        for (header, (slot, (sender, info))) in headers[..received].iter().zip(slots) {
            // SAFETY: the kernel has written an address of that length.
            let sender = unsafe { SockAddr::new(sender, header.msg_hdr.msg_namelen) };
            if let Some(client) = sender.as_socket() {
                let from = Ends { client, server: info.local_address() };
                incoming.push(Incoming { from, slot, len: header.msg_len as usize });
            }
        }
        Ok(())
    }

    /// Sends at least the first of `packets`, which begins at `start` of `outbox`, and returns how
    /// many it sent.
    pub fn send(
        socket: &mio::net::UdpSocket,
        outbox: &[u8],
        mut start: usize,
        packets: &[Outgoing],
    ) -> io::Result<usize> {
        let (mut headers, mut parts) = blank();
        let mut infos = [PacketInfo::empty(); BATCH];
        let slots = parts.iter_mut().zip(&mut infos).zip(packets);
        for (libc::mmsghdr { msg_hdr: header, .. }, ((part, info), Outgoing { to, from, end })) in
            headers.iter_mut().zip(slots)
        {
            let packet = &outbox[std::mem::replace(&mut start, *end)..*end];
            *part =
                libc::iovec { iov_base: packet.as_ptr().cast_mut().cast(), iov_len: packet.len() };
            (header.msg_iov, header.msg_iovlen) = (part, 1);
            (header.msg_name, header.msg_namelen) = (to.as_ptr().cast_mut().cast(), to.len());
            if let Some(from) = *from {
                info.attach_for_sending(header, from);
            }
        }
        let len = packets.len().min(BATCH) as _;
        // SAFETY: the first `len` headers point at buffers that outlive the call and are only read.
        count(unsafe { libc::sendmmsg(socket.as_raw_fd(), headers.as_mut_ptr(), len, 0) })
    }
}

#[cfg(not(target_os = "linux"))]
mod sys {
    use super::*;

    pub const STEERS: bool = false;

    pub fn prepare(socket: &Socket, _bound_to: IpAddr, _shared: bool) -> io::Result<()> {
        // These kernels refuse a size over their limit rather than lower it.
        socket.set_recv_buffer_size(KERNEL_BUFFER / 4).ok();
        Ok(())
    }

    pub fn steer(_: &Socket, _: Steering) -> io::Result<()> {
        Ok(())
    }

    pub fn receive(
        socket: &mio::net::UdpSocket,
        inbox: &mut [[u8; SLOT]],
        incoming: &mut Vec<Incoming>,
    ) -> io::Result<()> {
        for (slot, buffer) in inbox.iter_mut().enumerate() {
            match socket.recv_from(buffer) {
                Ok((len, from)) => incoming.push(Incoming { from: from.into(), slot, len }),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(error),
                // Windows reports here that an earlier packet was refused.
                Err(_) => {}
            }
        }
        Ok(())
    }

    pub fn send(
        socket: &mio::net::UdpSocket,
        outbox: &[u8],
        start: usize,
        packets: &[Outgoing],
    ) -> io::Result<usize> {
        let Outgoing { to, end, .. } = &packets[0];
        socket
            .send_to(&outbox[start..*end], to.as_socket().ok_or(ErrorKind::InvalidInput)?)
            .map(|_| 1)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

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
        let refused =
            shards[2].send(|out| heard.pop().inspect(|&(_, index)| out.push(index)).map(|h| h.0));
        assert_eq!(refused, 1);
        for (index, caller) in callers.iter().enumerate() {
            let mut answer = [0; 9];
            caller.set_read_timeout(Some(std::time::Duration::from_secs(30))).unwrap();
            assert_eq!((caller.recv(&mut answer).unwrap(), answer[0]), (1, index as u8));
        }
    }
}
