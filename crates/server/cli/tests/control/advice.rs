//! What real edges tell their clients of each other.

use crate::lab::{Lab, until};
use crate::season::order;
use ironfield_protocol::api::Passes;
use ironfield_protocol::client::{ClientMessage, ServerMessage, Start, VERSION};
use ironfield_protocol::{NodeId, frame};
use serde_json::json;
use std::io::{Read, Write};
use std::net::TcpStream;

/// Gateways never call each other, so each must hear of the others from the hosts.
#[test]
fn a_gateway_advises_its_clients_of_just_those_gateways_that_are_down() {
    let mut lab = Lab::new(false).with_cell("");
    for id in 4..=6 {
        lab.plan(id, "gateway", &lab.as_peer(1));
        lab.start(id);
    }
    lab.await_members(4, 6);
    let id = lab.api(1).create("a", json!({ "spec": { "start_timeout_s": 600 } })).status.id;
    let Passes { passes } = order(&lab.api(1), id, "passes", json!({ "spectators": 1 }));
    let edge = passes[0].edges.iter().find(|edge| edge.node == NodeId(4)).unwrap();
    let mut socket = TcpStream::connect(edge.tcp.as_ref().unwrap()).unwrap();
    let (mut hello, ticket, start) = (Vec::new(), &passes[0].ticket, Start::Turn(0));
    frame::put(&mut hello, &ClientMessage::Hello { version: VERSION, ticket, start });
    frame::put(&mut hello, &ClientMessage::WantAdvice);
    socket.write_all(&hello).unwrap();
    socket.set_nonblocking(true).unwrap();

    let mut received = Vec::new();
    let mut await_only_down = |id| {
        until("only that gateway is said to be down", || {
            _ = socket.read_to_end(&mut received);
            let down = |body| match frame::decode(body) {
                Ok(ServerMessage::Advice { down, .. }) => Some(down),
                _ => None,
            };
            let last = frame::each(&received).flatten().filter_map(down).last();
            last.filter(|down| *down == [NodeId(id)])
        })
    };
    lab.kill(5);
    await_only_down(5);
    lab.start(5);
    lab.kill(6);
    await_only_down(6);
}
