//! Has the kernel drop some callers' first packets, so that a full thread spends no time on reading them, and they take
//! no players' places in its socket's queue.

use ironfield_server_net::UdpSocket;
use mio::net::TcpListener;
use socket2::SockRef;
use std::io;

/// How many connections may wait at a listener meanwhile. A long backlog would hold only those that have given up since.
const SHORT_BACKLOG: i32 = 8;

/// What the kernel has been told.
#[derive(Default)]
pub struct Thinning {
    halvings: u32,
    is_backlog_short: bool,
}

impl Thinning {
    /// Follows [`Edge::wants_a_short_backlog`](ironfield_core_edge::Edge::wants_a_short_backlog).
    pub fn set_backlogs<'a>(
        &mut self,
        listeners: impl IntoIterator<Item = &'a TcpListener>,
        is_short: bool,
    ) -> io::Result<()> {
        if std::mem::replace(&mut self.is_backlog_short, is_short) == is_short {
            return Ok(());
        }
        // The kernel takes the largest number for its own limit.
        let backlog = if is_short { SHORT_BACKLOG } else { i32::MAX };
        listeners.into_iter().try_for_each(|it| SockRef::from(it).listen(backlog))
    }

    /// Follows [`Edge::thinning`](ironfield_core_edge::Edge::thinning).
    pub fn set_filter(&mut self, socket: &mut UdpSocket, halvings: u32) -> io::Result<()> {
        if std::mem::replace(&mut self.halvings, halvings) == halvings {
            return Ok(());
        }
        filter(socket, halvings)
    }
}

/// Lets one in two to the power of `halvings` through, of the `Init`s that have no cookie. Other packets all pass.
#[cfg(target_os = "linux")]
fn filter(socket: &mut UdpSocket, halvings: u32) -> io::Result<()> {
    use ironfield_transport_udp::{COOKIE_OFFSET, INIT_KIND};
    use libc::{BPF_ABS, BPF_B, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET, BPF_W};
    const UDP_HEADER: u32 = 8;
    let socket = SockRef::from(&*socket.source());
    if halvings == 0 {
        return socket.detach_filter();
    }
    // The last number is how many steps a test skips if it fails.
    let step = |code: u32, k, jf| socket2::SockFilter::new(code as u16, 0, jf, k);
    socket.attach_filter(&[
        step(BPF_LD | BPF_B | BPF_ABS, UDP_HEADER, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, INIT_KIND.into(), 5),
        step(BPF_LD | BPF_W | BPF_ABS, UDP_HEADER + COOKIE_OFFSET as u32, 0),
        step(BPF_JMP | BPF_JEQ | BPF_K, 0, 3),
        step(BPF_LD | BPF_W | BPF_ABS, (libc::SKF_AD_OFF + libc::SKF_AD_RANDOM) as u32, 0),
        step(BPF_JMP | BPF_JSET | BPF_K, (1 << halvings) - 1, 1),
        step(BPF_RET | BPF_K, 0, 0),
        step(BPF_RET | BPF_K, u32::MAX, 0),
    ])
}

/// Other systems have no such filters.
#[cfg(not(target_os = "linux"))]
fn filter(_: &mut UdpSocket, _: u32) -> io::Result<()> {
    Ok(())
}

#[cfg(target_os = "linux")]
#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_server_net::{Faults, Steering};
    use ironfield_transport_udp::{COOKIE_OFFSET, INIT_KIND, ROUTED_KIND};

    #[test]
    fn only_first_packets_with_no_cookie_are_thinned_out_and_only_until_that_ends() {
        let (any, steering) = (([127, 0, 0, 1], 0).into(), Steering { kind: 9, offset: 1 });
        let mut socket = UdpSocket::bind(any, 1, steering, &Faults::none()).unwrap().remove(0);
        let client = std::net::UdpSocket::bind(any).unwrap();
        client.connect(socket.local_addr().unwrap()).unwrap();
        let packet = |kind, cookie| {
            let mut packet = [0; 96];
            (packet[0], packet[COOKIE_OFFSET]) = (kind, cookie);
            packet
        };
        let packets = [packet(INIT_KIND, 0), packet(INIT_KIND, 1), packet(ROUTED_KIND, 0)];
        for (halvings, least, most) in [(2, 1, 150), (0, 200, 200)] {
            filter(&mut socket, halvings).unwrap();
            let (mut counts, began) = ([0; 3], std::time::Instant::now());
            for round in 1..=200 {
                packets.iter().for_each(|packet| _ = client.send(packet).unwrap());
                while counts[1].min(counts[2]) < round || counts[0] + 200 < round + least {
                    assert!(began.elapsed().as_secs() < 30, "only {counts:?} came");
                    for (_, got) in socket.receive() {
                        counts[packets.iter().position(|it| it == got).unwrap()] += 1;
                    }
                }
            }
            assert!(counts[0] <= most, "{counts:?}");
        }
    }
}
