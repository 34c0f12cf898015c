//! Asks the kernel about routes, neighbours and links, and hears of their changes, over netlink.

use netlink_packet_core::{Emitable, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::link::{LinkAttribute, LinkFlags, LinkLayerType, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage};
use netlink_packet_route::route::{
    RouteAddress, RouteAttribute, RouteMessage, RouteType, RouteVia,
};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};
use netlink_sys::Socket;
use socket2::SockRef;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::time::Duration;

/// The longest wait for an answer or a change.
const PATIENCE: Duration = Duration::from_millis(200);

const GROUPS: [u32; 7] = [
    libc::RTNLGRP_LINK,
    libc::RTNLGRP_NEIGH,
    libc::RTNLGRP_IPV4_ROUTE,
    libc::RTNLGRP_IPV6_ROUTE,
    libc::RTNLGRP_IPV4_RULE,
    libc::RTNLGRP_IPV6_RULE,
    libc::RTNLGRP_NEXTHOP,
];

pub type Mac = [u8; 6];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Path {
    pub from: IpAddr,
    pub to: IpAddr,
}

/// A gateway, or a client on the same link.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Neighbour {
    pub link: u32,
    pub ip: IpAddr,
}

#[derive(Clone, Copy)]
pub struct Link {
    pub mac: Mac,
    pub mtu: usize,
    pub queues: u32,
}

/// What may be different now.
pub enum Change {
    Link(u32),
    Neighbour(Neighbour),
    Routes(ipnet::IpNet),
    Anything,
}

/// The value of the first attribute that matches a pattern.
macro_rules! attribute {
    ($message:expr, $($pattern:pat => $value:expr),+) => {
        $message.attributes.iter().find_map(|it| match it {
            $($pattern => Some($value),)+
            _ => None,
        })
    };
}

pub struct Kernel {
    questions: Socket,
    changes: Socket,
    sequence: u32,
    buffer: Vec<u8>,
}

impl Kernel {
    pub fn connect() -> io::Result<Kernel> {
        let open = || {
            let socket = Socket::new(libc::NETLINK_ROUTE)?;
            SockRef::from(&socket).set_read_timeout(Some(PATIENCE))?;
            socket.bind_auto().map(|_| socket)
        };
        let (questions, changes) = (open()?, open()?);
        GROUPS.into_iter().try_for_each(|group| changes.add_membership(group))?;
        Ok(Kernel { questions, changes, sequence: 0, buffer: vec![0; 32 << 10] })
    }

    fn ask(&mut self, question: Message) -> Option<Message> {
        self.sequence = self.sequence.wrapping_add(1);
        let (mut header, mut bytes) = (NetlinkHeader::default(), Vec::new());
        (header.flags, header.sequence_number) = (NLM_F_REQUEST, self.sequence);
        NetlinkMessage::new(header, NetlinkPayload::from(question)).emit(&mut bytes).ok()?;
        self.questions.send(&bytes, 0).ok()?;
        loop {
            let len = self.questions.recv(&mut self.buffer, 0).ok()?;
            let (header, payload) =
                NetlinkMessage::deserialize(&self.buffer[..len]).ok()?.into_parts();
            match payload {
                _ if header.sequence_number != self.sequence => {}
                NetlinkPayload::InnerMessage(answer) => return Some(answer),
                _ => return None,
            }
        }
    }

    /// Where a packet from `port` goes first, unless it stays on this machine, is wrapped, or has no route.
    pub fn next_hop(&mut self, Path { from, to }: Path, port: u16) -> Option<Neighbour> {
        // Such an address does not say which link it is on.
        let is_scoped = matches!(to, IpAddr::V6(ip) if ip.is_unicast_link_local());
        if is_scoped || from.is_unspecified() || from.is_ipv4() != to.is_ipv4() {
            return None;
        }
        let (mut question, bits) = (RouteMessage::default(), if to.is_ipv4() { 32 } else { 128 });
        question.header.address_family = family(to);
        question.header.destination_prefix_length = bits;
        question.header.source_prefix_length = bits;
        question.attributes = vec![
            RouteAttribute::Destination(to.into()),
            RouteAttribute::Source(from.into()),
            RouteAttribute::IpProtocol(IpProtocol::Udp),
            RouteAttribute::Sport(port),
        ];
        let Message::NewRoute(route) = self.ask(Message::GetRoute(question))? else { return None };
        let is_wrapped = attribute!(route, RouteAttribute::EncapType(_) => ()).is_some();
        let gateway = attribute!(route,
            RouteAttribute::Gateway(address) => ip_of(address),
            RouteAttribute::Via(RouteVia::Inet6(ip)) => Some(IpAddr::V6(*ip)),
            RouteAttribute::Via(_) => None
        );
        let (link, ip) =
            (attribute!(route, RouteAttribute::Oif(it) => *it)?, gateway.unwrap_or(Some(to))?);
        (route.header.kind == RouteType::Unicast && !is_wrapped).then_some(Neighbour { link, ip })
    }

    /// The kernel gives an address only for as long as it would use it itself.
    pub fn mac(&mut self, Neighbour { link, ip }: Neighbour) -> Option<Mac> {
        let mut question = NeighbourMessage::default();
        (question.header.family, question.header.ifindex) = (family(ip), link);
        question.attributes.push(NeighbourAttribute::Destination(ip.into()));
        let Message::NewNeighbour(entry) = self.ask(Message::GetNeighbour(question))? else {
            return None;
        };
        attribute!(entry, NeighbourAttribute::LinkLayerAddress(mac) => mac[..].try_into().ok())?
    }

    /// Describes a link, if it is Ethernet and running.
    pub fn link(&mut self, index: u32) -> Option<Link> {
        let mut question = LinkMessage::default();
        question.header.index = index;
        let Message::NewLink(link) = self.ask(Message::GetLink(question))? else { return None };
        let is_usable = link.header.link_layer_type == LinkLayerType::Ether
            && link.header.flags.contains(LinkFlags::Up | LinkFlags::LowerUp);
        is_usable.then_some(Link {
            mac: attribute!(link, LinkAttribute::Address(mac) => mac[..].try_into().ok())??,
            mtu: attribute!(link, LinkAttribute::Mtu(it) => *it as usize)?,
            queues: attribute!(link, LinkAttribute::NumTxQueues(it) => *it)?,
        })
    }

    /// The next change, if there is one by now, or soon if it `may_wait`.
    pub fn next_change(&mut self, may_wait: bool) -> Option<Change> {
        let len = match self
            .changes
            .recv(&mut self.buffer, if may_wait { 0 } else { libc::MSG_DONTWAIT })
        {
            Ok(len) => len,
            Err(error)
                if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) =>
            {
                return None;
            }
            // The kernel has had to drop some.
            Err(_) => return Some(Change::Anything),
        };
        Some(change_in(&self.buffer[..len]).unwrap_or(Change::Anything))
    }
}

fn change_in(bytes: &[u8]) -> Option<Change> {
    let NetlinkPayload::InnerMessage(message) = NetlinkMessage::deserialize(bytes).ok()?.payload
    else {
        return None;
    };
    Some(match message {
        Message::NewLink(link) | Message::DelLink(link) => Change::Link(link.header.index),
        Message::NewNeighbour(entry) | Message::DelNeighbour(entry) => {
            let ip = attribute!(entry,
                NeighbourAttribute::Destination(NeighbourAddress::Inet(ip)) => IpAddr::V4(*ip),
                NeighbourAttribute::Destination(NeighbourAddress::Inet6(ip)) => IpAddr::V6(*ip)
            );
            // A bridge's entries have no IP address, and concern no hop.
            Change::Neighbour(Neighbour {
                link: entry.header.ifindex,
                ip: ip.unwrap_or([0; 4].into()),
            })
        }
        // An address has gone, and IPv4 drops the routes that depended on it without a word.
        Message::DelRoute(route)
            if route.header.kind == RouteType::Local
                && route.header.address_family == AddressFamily::Inet =>
        {
            return None;
        }
        Message::NewRoute(route) | Message::DelRoute(route) => {
            let ip = attribute!(route, RouteAttribute::Destination(address) => ip_of(address))??;
            Change::Routes(ipnet::IpNet::new(ip, route.header.destination_prefix_length).ok()?)
        }
        _ => return None,
    })
}

fn family(ip: IpAddr) -> AddressFamily {
    if ip.is_ipv4() { AddressFamily::Inet } else { AddressFamily::Inet6 }
}

fn ip_of(address: &RouteAddress) -> Option<IpAddr> {
    match *address {
        RouteAddress::Inet(ip) => Some(ip.into()),
        RouteAddress::Inet6(ip) => Some(ip.into()),
        _ => None,
    }
}
