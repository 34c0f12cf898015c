//! Operators' commands that overlap, or that the network holds up and delivers much later.

use crate::lab::{Lab, until};
use crate::openapi::Api;
use ironfield_protocol::api::ProblemCode::Unavailable;
use ironfield_protocol::api::{NodeState, NodeStatus};
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

/// An id whose encoding is unlikely to be in any other message.
const DRAINED: u32 = 0x0bad_cafe;

/// The variant of the command to drain, and then that id.
const COMMAND: [u8; 5] = [2, 0xfe, 0x95, 0xb7, 0x5d];

#[derive(Default)]
struct Network {
    /// The first copy of the command, and the connection to the host that it was on its way to.
    held: Option<(Vec<u8>, TcpStream)>,
    /// What that host has sent on that connection since.
    answer: Vec<u8>,
}

/// Forwards connections to `host`. The first that carries the command goes dead at that point.
fn proxy(listener: TcpListener, host: SocketAddr, network: Arc<Mutex<Network>>) {
    for mut from in listener.incoming().flatten() {
        let Ok(mut to) = TcpStream::connect(host) else { continue };
        let (mut back_from, mut back_to) = (to.try_clone().unwrap(), from.try_clone().unwrap());
        let (network, also, port) = (network.clone(), network.clone(), to.local_addr().ok());
        std::thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                let is_command = buffer[..len].windows(COMMAND.len()).any(|it| it == COMMAND);
                let held = &mut network.lock().unwrap().held;
                if is_command && held.is_none() {
                    return *held = Some((buffer[..len].to_vec(), to));
                }
                to.write_all(&buffer[..len]).ok();
            }
            to.shutdown(Shutdown::Both).ok();
        });
        std::thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(len @ 1..) = back_from.read(&mut buffer) {
                let Network { held, answer } = &mut *also.lock().unwrap();
                match held.as_ref().is_some_and(|(_, it)| it.local_addr().ok() == port) {
                    true => answer.extend(&buffer[..len]),
                    false => _ = back_to.write_all(&buffer[..len]),
                }
            }
            back_to.shutdown(Shutdown::Both).ok();
        });
    }
}

#[test]
fn a_command_is_sent_once_and_a_late_drain_spares_the_nodes_next_process() {
    let (mut lab, network) = (Lab::new(false), Arc::<Mutex<Network>>::default());
    for id in 1..=3 {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let advertised = listener.local_addr().unwrap();
        lab.plan(id, "host", &format!("--advertise-api {advertised}"));
        let (host, network) = (lab.server(id).api, network.clone());
        std::thread::spawn(move || proxy(listener, host, network));
    }
    let peers: Vec<_> = (1..=3).map(|id| lab.as_peer(id)).collect();
    [4, DRAINED].into_iter().for_each(|id| lab.plan(id, "gateway", ""));
    lab.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
    [1, 2, 3, 4, DRAINED].into_iter().for_each(|id| lab.start(id));
    lab.await_members(4, 5);

    let drain = || lab.api(4).call(&format!("POST /v1/nodes/{DRAINED}/drain"));
    drain().assert_refused(503, Unavailable, "");
    until("the operator's retry is answered", || (drain().status == 200).then_some(()));
    lab.kill(DRAINED);
    lab.start(DRAINED);
    lab.await_members(4, 5);

    let deliver = |(bytes, host): &mut (Vec<u8>, TcpStream)| host.write_all(bytes).unwrap();
    deliver(network.lock().unwrap().held.as_mut().unwrap());
    until("the late copy is refused", || {
        let node: NodeStatus = lab.api(DRAINED).try_get("/v1/node")?;
        assert_ne!(node.state, NodeState::Draining);
        String::from_utf8_lossy(&network.lock().unwrap().answer).contains("restarted").then_some(())
    });
}

#[test]
fn of_two_hosts_that_are_drained_at_once_only_one_goes() {
    let mut lab = Lab::new(false).with_cell("");
    lab.plan(4, "gateway", &lab.as_peer(3));
    lab.start(4);
    lab.await_members(3, 4);
    // Each host's look at the cell now takes long enough to overlap with the other's.
    lab.signal(4, libc::SIGSTOP);
    let mut statuses = std::thread::scope(|threads| {
        let drain = |(id, api): (u32, Api)| {
            threads.spawn(move || api.call(&format!("POST /v1/nodes/{id}/drain")).status)
        };
        [1, 2].map(|id| (id, lab.api(id))).map(drain).map(|thread| thread.join().unwrap())
    });
    statuses.sort();
    assert_eq!(statuses, [200, 409]);
}
