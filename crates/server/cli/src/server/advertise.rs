//! The addresses that a node tells others to dial. Behind a NAT, a container's port mapping or a
//! proxy, they differ from the addresses that it listens on.

use anyhow::{Result, bail, ensure};
use ironfield_server_net::text::trim;
use reqwest::Url;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::str::FromStr;

/// For each listener, the most specific of these settings wins.
#[derive(clap::Args)]
#[command(next_help_heading = "Advertising")]
pub struct AdvertiseArgs {
    /// The name or address by which others reach this node, if not the one that it listens on
    #[arg(long, value_name = "HOST", value_parser = host_only)]
    advertise: Option<Endpoint>,
    /// The same for clients alone, if it differs
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise_clients: Option<Endpoint>,
    /// Where other nodes reach --api
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise_api: Option<Endpoint>,
    /// Where other nodes reach a host's --peer-address
    #[arg(long, value_name = "HOST[:PORT]")]
    advertise_peer_address: Option<Endpoint>,
    /// Where clients reach --tls
    #[arg(long, value_name = "HOST[:PORT]", requires = "tls")]
    advertise_tls: Option<Endpoint>,
    /// Where clients reach --udp
    #[arg(long, value_name = "HOST[:PORT]", requires = "udp")]
    advertise_udp: Option<Endpoint>,
    /// Where clients reach --tcp
    #[arg(long, value_name = "HOST[:PORT]", requires = "tcp")]
    advertise_tcp: Option<Endpoint>,
    /// Where browsers reach --websocket, such as wss://play.example.com/edge-1 behind a proxy
    #[arg(long, value_name = "URL", requires = "websocket", value_parser = websocket_url)]
    advertise_websocket: Option<Url>,
    /// Where browsers reach --webtransport. No HTTP proxy can stand in front of it
    #[arg(long, value_name = "HOST[:PORT]", requires = "webtransport")]
    advertise_webtransport: Option<Endpoint>,
}

#[derive(Clone, Copy)]
pub enum Listener {
    Api,
    Peer,
    Tls,
    Udp,
    Tcp,
    WebSocket,
    WebTransport,
}

impl AdvertiseArgs {
    /// Stands in for `--advertise`, unless that was given.
    pub fn default_to(&mut self, find: impl FnOnce() -> Result<IpAddr>) -> Result<()> {
        if self.advertise.is_none() {
            self.advertise = Some(find()?.to_string().parse().map_err(anyhow::Error::msg)?);
        }
        Ok(())
    }

    /// Returns the `host:port` at which others reach the listener that is bound to `bound`.
    pub fn address(&self, listener: Listener, bound: SocketAddr) -> Result<String> {
        let for_clients = match listener {
            Listener::Api | Listener::Peer => None,
            _ => self.advertise_clients.as_ref(),
        };
        match self.own_endpoint(listener).or(for_clients).or(self.advertise.as_ref()) {
            Some(Endpoint { host, port }) => Ok(format!("{host}:{}", port.unwrap_or(bound.port()))),
            None if check_address(bound.ip()).is_err() => {
                bail!("nobody can dial {bound}: say with --advertise how this node is reached")
            }
            None => Ok(bound.to_string()),
        }
    }

    /// Returns the URL at which browsers reach the WebSocket listener that is bound to `bound`.
    pub fn websocket(&self, bound: SocketAddr, is_plaintext: bool) -> Result<String> {
        let Some(url) = &self.advertise_websocket else {
            let scheme = if is_plaintext { "ws" } else { "wss" };
            return Ok(format!("{scheme}://{}", self.address(Listener::WebSocket, bound)?));
        };
        ensure!(
            is_plaintext || url.scheme() == "wss",
            "{url} would carry tickets unencrypted; use wss://, or say --plaintext"
        );
        Ok(url.to_string())
    }

    /// Refuses to advertise one TCP port for two of the clients' listeners. UDP may share its
    /// number with one of them.
    pub fn check_port_is_not_shared(&self, tcp: bool, tls: bool, websocket: bool) -> Result<()> {
        let Some(port) = self.advertise_clients.as_ref().and_then(|it| it.port) else {
            return Ok(());
        };
        let takes_the_port = [
            tcp && self.advertise_tcp.is_none(),
            tls && self.advertise_tls.is_none(),
            websocket && self.advertise_websocket.is_none(),
        ];
        ensure!(
            takes_the_port.into_iter().filter(|&takes| takes).count() <= 1,
            "port {port} of --advertise-clients can lead to only one of --tls, --tcp and \
             --websocket; use --advertise-tls, --advertise-tcp or --advertise-websocket for the rest"
        );
        Ok(())
    }

    fn own_endpoint(&self, listener: Listener) -> Option<&Endpoint> {
        match listener {
            Listener::Api => self.advertise_api.as_ref(),
            Listener::Peer => self.advertise_peer_address.as_ref(),
            Listener::Tls => self.advertise_tls.as_ref(),
            Listener::Udp => self.advertise_udp.as_ref(),
            Listener::Tcp => self.advertise_tcp.as_ref(),
            Listener::WebSocket => None,
            Listener::WebTransport => self.advertise_webtransport.as_ref(),
        }
    }
}

/// A host name or an IP address, with a port if that differs from the bound one.
#[derive(Clone, Debug, PartialEq)]
struct Endpoint {
    /// An IPv6 address is kept in brackets, so that a port can follow it.
    host: String,
    port: Option<u16>,
}

impl FromStr for Endpoint {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Endpoint, Self::Err> {
        const EXPECTED: &str = "expected a host and perhaps a port, such as play.example.com:443";
        let text = trim(text);
        if text.parse::<Ipv6Addr>().is_ok() {
            return format!("[{text}]").parse();
        }
        let (host, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((host, port)) => {
                (host, Some(port.parse().ok().filter(|&port| port != 0).ok_or(EXPECTED)?))
            }
            None => (text, None),
        };
        if host.is_empty() || !host.starts_with('[') && host.contains([':', '/', '@']) {
            return Err(EXPECTED);
        }
        check_host(host).map(|()| Endpoint { host: host.into(), port })
    }
}

/// Refuses what cannot be one machine's name or address. An IPv6 address has its brackets.
fn check_host(host: &str) -> Result<(), &'static str> {
    let in_brackets = host.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    let address = match in_brackets {
        Some(address) => address.parse::<Ipv6Addr>().map(IpAddr::from),
        None => host.parse::<Ipv4Addr>().map(IpAddr::from),
    };
    // A URL's parser knows the odd spellings, such as `10.1`, that resolvers take for addresses.
    let is_name = ironfield_server_net::is_host_name(host)
        && Url::parse(&format!("ws://{host}")).is_ok_and(|url| url.domain().is_some());
    match address {
        Ok(address) => check_address(address),
        Err(_) if is_name => Ok(()),
        Err(_) if !host.is_ascii() => Err(
            "it has a character that is not ASCII; write an international name in its xn-- form",
        ),
        Err(_) => Err("it is neither a host name nor an IP address"),
    }
}

fn check_address(address: IpAddr) -> Result<(), &'static str> {
    let is_nobodys = match address.to_canonical() {
        IpAddr::V4(ip) => ip.octets()[0] == 0 || ip.is_multicast() || ip.is_broadcast(),
        IpAddr::V6(ip) => ip.is_unspecified() || ip.is_multicast() || ip.is_unicast_link_local(),
    };
    if is_nobodys { Err("nobody can dial that address") } else { Ok(()) }
}

/// `--advertise` covers listeners on several ports, so no one port can be right for it.
fn host_only(text: &str) -> Result<Endpoint, &'static str> {
    match text.parse()? {
        endpoint @ Endpoint { port: None, .. } => Ok(endpoint),
        _ => Err("give a port to one listener's own flag instead, such as --advertise-tls"),
    }
}

fn websocket_url(text: &str) -> Result<Url, &'static str> {
    let url = trim(text).parse::<Url>().ok().filter(|url| {
        // Browsers refuse a fragment, and a password would be in every pass.
        let is_bare =
            url.fragment().is_none() && url.username().is_empty() && url.password().is_none();
        ["ws", "wss"].contains(&url.scheme()) && url.port() != Some(0) && is_bare
    });
    let url = url.ok_or("expected a URL such as wss://play.example.com/edge-1")?;
    check_host(url.host_str().unwrap_or_default()).map(|()| url)
}

/// Where a listener is reached from its own machine. One on `[::]` takes IPv4 too, and that is all
/// that it takes where IPv6 is turned off.
pub fn from_this_machine(bound: SocketAddr, has_ipv6: bool) -> SocketAddr {
    match bound {
        _ if !bound.ip().is_unspecified() => bound,
        SocketAddr::V6(_) if has_ipv6 => (Ipv6Addr::LOCALHOST, bound.port()).into(),
        _ => (Ipv4Addr::LOCALHOST, bound.port()).into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wildcard_is_reached_at_a_loopback_address_that_the_machine_has() {
        for (bound, has_ipv6, reached) in [
            ("10.0.0.1:7", true, "10.0.0.1:7"),
            ("0.0.0.0:7", true, "127.0.0.1:7"),
            ("[::]:7", true, "[::1]:7"),
            ("[::]:7", false, "127.0.0.1:7"),
        ] {
            assert_eq!(from_this_machine(bound.parse().unwrap(), has_ipv6).to_string(), reached);
        }
    }

    #[test]
    fn an_endpoint_is_a_name_or_an_address_with_or_without_a_port() {
        for (text, host, port) in [
            ("example.com", "example.com", None),
            (" my_host.example.\u{a0}\u{200b}", "my_host.example.", None),
            ("example.com:443", "example.com", Some(443)),
            ("10.0.0.1:7000", "10.0.0.1", Some(7000)),
            ("2001:db8::1", "[2001:db8::1]", None),
            ("[2001:db8::1]", "[2001:db8::1]", None),
            ("[2001:db8::1]:443", "[2001:db8::1]", Some(443)),
        ] {
            assert_eq!(text.parse(), Ok(Endpoint { host: host.into(), port }));
        }
        for text in ["", ":443", "a:", "a:0", "a:65536", "a:1:2", "https://a", "a/b", "[a]:1"] {
            assert!(text.parse::<Endpoint>().is_err(), "{text}");
        }
    }
}
