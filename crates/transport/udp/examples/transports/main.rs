//! Measures a datagram transport on its own, on the traffic of `workloads/steady.toml`.
//!
//! ```text
//! cargo run --release -p ironfield-transport-udp --example transports -- loss
//! cargo run --release -p ironfield-transport-udp --example transports -- small | medium | large
//! cargo run --release -p ironfield-transport-udp --example transports -- cpu [CLIENTS]
//! ```

mod cpu;
mod loss;
mod repairs;
#[path = "../../tests/support/mod.rs"]
mod support;

use ironfield_protocol::Time;
use support::{ClientEnd, ServerEnd};

/// To try another transport on the same work, implement this and add it to `main`.
trait Transport: Sync {
    type Client: ClientEnd;
    type Server: ServerEnd;
    fn name(&self) -> &str;
    fn client(&self, now: Time) -> Self::Client;
    fn server(&self) -> Self::Server;
}

struct Ours;

impl Transport for Ours {
    type Client = ironfield_transport_udp::Client;
    type Server = ironfield_transport_udp::Server;
    fn name(&self) -> &str {
        "datagram"
    }
    fn client(&self, now: Time) -> Self::Client {
        support::client(now)
    }
    fn server(&self) -> Self::Server {
        support::server(1)
    }
}

fn measure(transport: &impl Transport) {
    let mut arguments = std::env::args().skip(1);
    match (arguments.next().as_deref(), arguments.next().map_or(Ok(5000), |count| count.parse())) {
        (Some("loss"), _) => loss::report(transport),
        (Some(size @ ("small" | "medium" | "large")), _) => repairs::report(transport, size),
        (Some("cpu"), Ok(clients)) => cpu::report(transport, clients),
        _ => eprintln!("usage: transports loss | small | medium | large | cpu [CLIENTS]"),
    }
}

fn main() {
    measure(&Ours);
}
