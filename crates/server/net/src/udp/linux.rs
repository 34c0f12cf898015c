//! Linux's calls for many datagrams at once, and its steering among sockets that share a port.

use super::control::{self, Control};
use super::{BATCH, Incoming, KERNEL_BUFFER, SLOT, Steering};
use crate::socket_option;
use ironfield_transport_udp::{Batch, Ends, Outgoing};
use socket2::Socket;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, SocketAddrV6};
use std::os::fd::AsRawFd;

pub use super::diversion::Diversion;
pub use super::raw::RawSender;

/// The most packets that the kernel is given as one, to split as late as it can.
const SEGMENTS_MAX: usize = 8;

pub const STEERS: bool = true;

fn count(result: libc::c_int) -> io::Result<usize> {
    result.try_into().map_err(|_| io::Error::last_os_error())
}

pub fn enlarge_buffers(socket: &Socket) -> io::Result<()> {
    socket.set_recv_buffer_size(KERNEL_BUFFER)?;
    socket.set_send_buffer_size(KERNEL_BUFFER)?;
    for forced in [libc::SO_RCVBUFFORCE, libc::SO_SNDBUFFORCE] {
        socket_option::set(socket, libc::SOL_SOCKET, forced, &(KERNEL_BUFFER as libc::c_int)).ok();
    }
    Ok(())
}

pub fn prepare(socket: &Socket, bound_to: IpAddr, shared: bool) -> io::Result<()> {
    if bound_to.is_unspecified() {
        control::enable(socket, bound_to)?;
    }
    enlarge_buffers(socket)?;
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
    socket_option::set(socket, libc::IPPROTO_IP, libc::IP_MTU_DISCOVER, &libc::IP_PMTUDISC_PROBE)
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

/// An address as the kernel takes it. It is a fifth of the size of `socket2`'s.
#[repr(C)]
#[derive(Clone, Copy)]
union Name {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

impl Name {
    fn get(&self) -> SocketAddr {
        // SAFETY: both fields hold only integers, and every byte has been zeroed or written.
        let (v4, v6) = unsafe { (self.v4, self.v6) };
        let port = u16::from_be(v4.sin_port);
        if i32::from(v4.sin_family) == libc::AF_INET {
            return (v4.sin_addr.s_addr.to_ne_bytes(), port).into();
        }
        SocketAddrV6::new(v6.sin6_addr.s6_addr.into(), port, v6.sin6_flowinfo, v6.sin6_scope_id)
            .into()
    }

    /// Returns its length.
    fn set(&mut self, address: SocketAddr) -> libc::socklen_t {
        match address {
            SocketAddr::V4(it) => {
                self.v4.sin_family = libc::AF_INET as _;
                self.v4.sin_port = it.port().to_be();
                self.v4.sin_addr.s_addr = u32::from_ne_bytes(it.ip().octets());
                size_of::<libc::sockaddr_in>() as _
            }
            SocketAddr::V6(it) => {
                self.v6 = libc::sockaddr_in6 {
                    sin6_family: libc::AF_INET6 as _,
                    sin6_port: it.port().to_be(),
                    sin6_flowinfo: it.flowinfo(),
                    sin6_addr: libc::in6_addr { s6_addr: it.ip().octets() },
                    sin6_scope_id: it.scope_id(),
                };
                size_of::<libc::sockaddr_in6>() as _
            }
        }
    }
}

/// What one system call is told of its messages. It is kept, so that a call fills in only what it uses.
pub struct Messages {
    is_bound_to_any: bool,
    headers: [libc::mmsghdr; BATCH],
    parts: [libc::iovec; BATCH],
    names: [Name; BATCH],
    controls: [Control; BATCH],
}

// SAFETY: its pointers are set before each system call, and mean nothing after it.
unsafe impl Send for Messages {}

impl Messages {
    pub fn new(bound_to: IpAddr) -> Box<Messages> {
        // SAFETY: it holds only a flag and C structures of integers and pointers, for which zero is valid.
        let blank = unsafe { std::mem::zeroed() };
        Box::new(Messages { is_bound_to_any: bound_to.is_unspecified(), ..blank })
    }

    fn describe(&mut self, index: usize, bytes: *mut [u8]) {
        let header = &mut self.headers[index].msg_hdr;
        self.parts[index] = libc::iovec { iov_base: bytes.cast(), iov_len: bytes.len() };
        (header.msg_iov, header.msg_iovlen) = (&raw mut self.parts[index], 1);
        header.msg_name = (&raw mut self.names[index]).cast();
        (header.msg_namelen, header.msg_controllen) = (size_of::<Name>() as _, 0);
    }

    pub fn receive(
        &mut self,
        socket: &mio::net::UdpSocket,
        inbox: &mut [[u8; SLOT]],
        incoming: &mut Vec<Incoming>,
    ) -> io::Result<()> {
        for (index, slot) in inbox[..BATCH].iter_mut().enumerate() {
            self.describe(index, slot);
            if self.is_bound_to_any {
                self.controls[index].attach_for_receiving(&mut self.headers[index].msg_hdr);
            }
        }
        let (fd, headers) = (socket.as_raw_fd(), self.headers.as_mut_ptr());
        // SAFETY: every header points at buffers of the stated sizes that outlive the call.
        let received = unsafe { libc::recvmmsg(fd, headers, BATCH as _, 0, std::ptr::null_mut()) };
        incoming.extend((0..count(received)?).map(|slot| {
            let server = self.is_bound_to_any.then(|| self.controls[slot].local_address());
            let from = Ends { client: self.names[slot].get(), server: server.flatten() };
            Incoming { from, slot, len: self.headers[slot].msg_len as usize }
        }));
        Ok(())
    }

    /// Returns how many packets the kernel refused.
    pub fn send(&mut self, socket: &mio::net::UdpSocket, batch: &Batch) -> usize {
        let (mut left, mut refused, mut segments_max) = (&batch.packets[..], 0, SEGMENTS_MAX);
        while !left.is_empty() {
            match self.send_some(socket, &batch.bytes, left, segments_max) {
                Ok(sent) => left = &left[sent..],
                Err(error) if error.kind() == ErrorKind::WouldBlock => return refused + left.len(),
                // Not every route can split a message, and the last packet may fit where the others do not.
                Err(_) if run_len(left, segments_max) > 1 => segments_max = 1,
                // One address that cannot be reached must not cost the others their packets.
                Err(_) => (left, refused) = (&left[1..], refused + 1),
            }
        }
        refused
    }

    /// Sends at least the first of `packets`, and returns how many it sent.
    fn send_some(
        &mut self,
        socket: &mio::net::UdpSocket,
        bytes: &[u8],
        mut packets: &[Outgoing],
        segments_max: usize,
    ) -> io::Result<usize> {
        let (mut runs, mut len) = ([0u8; BATCH], 0);
        while let Some(Outgoing { to, place, .. }) = packets.first().filter(|_| len < BATCH) {
            let (run, rest) = packets.split_at(run_len(packets, segments_max));
            let whole = &bytes[place.start..run[run.len() - 1].place.end];
            self.describe(len, std::ptr::from_ref(whole).cast_mut());
            let header = &mut self.headers[len].msg_hdr;
            header.msg_namelen = self.names[len].set(to.client);
            let segment_len = (run.len() > 1).then_some(place.len() as u16);
            self.controls[len].attach_for_sending(header, to.server, segment_len);
            runs[len] = run.len() as u8;
            (packets, len) = (rest, len + 1);
        }
        // SAFETY: so many point into `bytes`.
        let sent = unsafe { self.send_first(socket, len) }?;
        Ok(runs[..sent].iter().map(|&run| usize::from(run)).sum())
    }

    /// Sends at least the first of `frames` on a socket that needs no address, and returns how many it sent.
    pub fn send_frames<'a>(
        &mut self,
        socket: &Socket,
        frames: impl Iterator<Item = &'a [u8]>,
    ) -> io::Result<usize> {
        let mut len = 0;
        for frame in frames.take(BATCH) {
            self.describe(len, std::ptr::from_ref(frame).cast_mut());
            self.headers[len].msg_hdr.msg_namelen = 0;
            len += 1;
        }
        // SAFETY: so many point at the frames.
        unsafe { self.send_first(socket, len) }
    }

    /// # Safety
    ///
    /// The first `len` messages must have been described since `self` last moved, with bytes that are still there.
    unsafe fn send_first(&mut self, socket: &impl AsRawFd, len: usize) -> io::Result<usize> {
        // SAFETY: those headers point at buffers that outlive the call and are only read.
        count(unsafe { libc::sendmmsg(socket.as_raw_fd(), self.headers.as_mut_ptr(), len as _, 0) })
    }
}

/// How many packets from the first on can be one message. They lie end to end and go the same way, and only the last
/// may be shorter.
fn run_len(packets: &[Outgoing], max: usize) -> usize {
    let len = packets[0].place.len();
    let follows = |[one, next]: &&[Outgoing; 2]| {
        one.to == next.to
            && one.place.end == next.place.start
            && one.place.len() == len
            && next.place.len() <= len
    };
    let pairs = packets.windows(2).filter_map(<[_]>::first_chunk);
    1 + pairs.take(max - 1).take_while(follows).count()
}
