//! Commands that overlap, or that the network loses, or holds up and delivers much later.

use crate::archive::{HASTY, end};
use crate::archive_faults::{archive_a_match, objects};
use crate::cells::{await_cells, join, start_etcd};
use crate::feed_gaps::catch_up;
use crate::lab::{Lab, until};
use crate::openapi::Api;
use crate::player::play;
use crate::saves::post;
use ironfield_protocol::api::ProblemCode::Unavailable;
use ironfield_protocol::api::{Created, NodeState, NodeStatus, Phase};
use serde_json::json;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

/// An id whose encoding is unlikely to be in any other message.
const DRAINED: u32 = 0x0bad_cafe;

/// The variant of the command to drain, and then that id.
const DRAIN: &[u8] = &[2, 0xfe, 0x95, 0xb7, 0x5d];
const CLOSE_CELL: &[u8] = &[7];
const REOPEN_CELL: &[u8] = &[8];
const ACCEPT_ARCHIVE: &[u8] = &[10];

#[derive(Default)]
struct Network {
    /// The first bytes of the command to hold up, once there is one.
    command: Option<Vec<u8>>,
    /// The first copy of the command, and the connection to the host that it was on its way to.
    held: Option<(Vec<u8>, TcpStream)>,
    /// What that host has sent on that connection since.
    answer: Vec<u8>,
    /// A connection breaks before it delivers these bytes.
    fatal: Option<&'static [u8]>,
    has_broken: bool,
}

/// Whether these bytes have an HTTP/2 data frame that begins with a format's number and `command`.
fn carries(bytes: &[u8], command: &[u8]) -> bool {
    let is_it =
        |it: &[u8]| matches!(it, [0, 0, _, 0, 1, 0, _, _, _, 1..=9, rest @ ..] if rest == command);
    bytes.windows(10 + command.len()).any(is_it)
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
                let Network { command, held, fatal, has_broken, .. } =
                    &mut *network.lock().unwrap();
                if fatal.is_some_and(|it| buffer[..len].windows(it.len()).any(|part| part == it)) {
                    *has_broken = true;
                    break;
                }
                if command.as_ref().is_some_and(|it| carries(&buffer[..len], it)) && held.is_none()
                {
                    return *held = Some((buffer[..len].to_vec(), to));
                }
                to.write_all(&buffer[..len]).ok();
            }
            to.shutdown(Shutdown::Both).ok();
        });
        std::thread::spawn(move || {
            let mut buffer = [0; 1 << 16];
            while let Ok(len @ 1..) = back_from.read(&mut buffer) {
                let Network { held, answer, .. } = &mut *also.lock().unwrap();
                match held.as_ref().is_some_and(|(_, it)| it.local_addr().ok() == port) {
                    true => answer.extend(&buffer[..len]),
                    false => _ = back_to.write_all(&buffer[..len]),
                }
            }
            back_to.shutdown(Shutdown::Both).ok();
        });
    }
}

fn plan_behind_proxy(lab: &mut Lab, id: u32, flags: &str, network: &Arc<Mutex<Network>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let advertised = listener.local_addr().unwrap();
    lab.plan(id, "host", &format!("--advertise-api {advertised} {flags}"));
    let (host, network) = (lab.server(id).api, network.clone());
    std::thread::spawn(move || proxy(listener, host, network));
}

/// Makes a request whose command is held up on its way to a host.
fn hold_up(network: &Mutex<Network>, command: &[u8], api: &Api, request: &str) {
    *network.lock().unwrap() = Network { command: Some(command.into()), ..Network::default() };
    until("the command is held up", || {
        api.call(request).assert_refused(503, Unavailable, "");
        network.lock().unwrap().held.is_some().then_some(())
    });
}

/// Lets that command arrive, and returns whether the host refused it with these words.
fn is_refused_late(network: &Mutex<Network>, words: &str) -> bool {
    let deliver = |(bytes, host): &mut (Vec<u8>, TcpStream)| host.write_all(bytes).unwrap();
    deliver(network.lock().unwrap().held.as_mut().unwrap());
    until("the late command is answered", || {
        let answer = String::from_utf8_lossy(&network.lock().unwrap().answer).into_owned();
        // A command that took effect is answered with the cell's health, which has addresses.
        (answer.contains(words) || answer.contains("127.0.0.1")).then(|| answer.contains(words))
    })
}

#[test]
fn a_late_order_to_close_or_reopen_a_cell_undoes_no_later_one() {
    let (mut lab, network) = (Lab::new(false), Arc::<Mutex<Network>>::default());
    let ports = [(); 2].map(|()| lab.ports.claim().unwrap());
    let _etcd = start_etcd(&lab, "etcd", ports);
    [11, 12, 13].into_iter().for_each(|id| join(&mut lab, id, "host", ports[0]));
    for id in [21, 22, 23] {
        let flags = format!("--etcd http://{} --cell 2", ports[0]);
        plan_behind_proxy(&mut lab, id, &flags, &network);
        lab.start(id);
    }
    [11, 12, 13, 21, 22, 23].into_iter().for_each(|id| await_cells(&lab, id, 2));
    let (api, close, reopen) = (lab.api(11), "POST /v1/cells/2/close", "DELETE /v1/cells/2/close");

    // The later order finds nothing to change, and must prevail all the same.
    hold_up(&network, CLOSE_CELL, &api, close);
    until("it is answered", || (api.call(reopen).status == 409).then_some(()));
    assert!(is_refused_late(&network, "has changed since"), "the cell was closed");

    until("the cell is closed", || (api.call(close).status == 200).then_some(()));
    hold_up(&network, REOPEN_CELL, &api, reopen);
    until("the cell is still closed", || (api.call(close).status == 200).then_some(()));
    assert!(is_refused_late(&network, "has changed since"), "the cell was opened");
}

#[test]
fn a_late_accept_archive_gives_up_nothing_that_went_missing_after_it() {
    let (mut lab, network) = (Lab::new(false), Arc::<Mutex<Network>>::default());
    let flags = HASTY.to_owned();
    (1..=3).for_each(|id| plan_behind_proxy(&mut lab, id, &flags, &network));
    let peers: Vec<_> = (1..=3).map(|id| lab.as_peer(id)).collect();
    lab.plan(4, "gateway", "");
    lab.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
    (1..=4).for_each(|id| lab.start(id));
    lab.await_members(4, 4);
    let (api, accept) = (lab.api(4), "POST /v1/cluster/accept-archive");

    // With more matches than hosts, some stream has a second batch, which names the first.
    ["a", "b", "c", "d"].into_iter().for_each(|label| _ = archive_a_match(&lab, label));
    hold_up(&network, ACCEPT_ARCHIVE, &api, accept);
    let second = objects(&lab.store.objects()).into_keys().find(|path| path.ends_with("0/1.json"));
    let first = lab.store.objects().join(second.unwrap()).with_file_name("0.json");
    std::fs::remove_file(&first).unwrap();
    assert_eq!(catch_up(&lab, String::new()), None);
    assert!(is_refused_late(&network, "nothing is known") && !first.exists(), "a result is gone");

    // The volume is unmounted twice, and the order is for the first time.
    let (mounted, away) = (lab.store.objects().join("cells"), lab.path("away"));
    let unmount = || {
        std::fs::rename(&mounted, &away).unwrap();
        (1..=3).for_each(|id| lab.await_problem(4, &format!("Host {id} does not find")));
    };
    unmount();
    hold_up(&network, ACCEPT_ARCHIVE, &api, accept);
    std::fs::rename(&away, &mounted).unwrap();
    lab.await_problem(4, "cannot find batches");
    unmount();
    assert!(is_refused_late(&network, "has changed since"), "the move was accepted");
}

#[test]
fn a_command_is_sent_once_and_a_late_drain_spares_the_nodes_next_process() {
    let (mut lab, network) = (Lab::new(false), Arc::<Mutex<Network>>::default());
    (1..=3).for_each(|id| plan_behind_proxy(&mut lab, id, "", &network));
    network.lock().unwrap().command = Some(DRAIN.into());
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

#[test]
fn a_fork_whose_creation_was_lost_before_a_power_cut_is_made_once_its_parent_is_no_longer_held() {
    const LABEL: &str = "only the creation carries this";
    let (mut lab, network) = (Lab::new(false), Arc::<Mutex<Network>>::default());
    (1..=3).for_each(|id| plan_behind_proxy(&mut lab, id, "", &network));
    let peers: Vec<_> = (1..=3).map(|id| lab.as_peer(id)).collect();
    lab.plan(4, "gateway", "");
    lab.servers.values_mut().for_each(|server| server.arguments.extend(peers.clone()));
    (1..=4).for_each(|id| lab.start(id));
    lab.await_members(4, 4);
    let api = lab.api(4);
    let Created { status: parent, passes } = api.create("parent", json!({}));
    post(&api, parent.id, "fork", None, json!({})).json::<Created>();
    let (line, body) = (format!("POST /v1/matches/{}/fork", parent.id), json!({ "label": LABEL }));
    let fork = || api.send(&line, Some("once"), body.to_string().into());

    network.lock().unwrap().fatal = Some(LABEL.as_bytes());
    until("the key is tied, and the creation is lost", || {
        fork().assert_refused(503, Unavailable, "");
        network.lock().unwrap().has_broken.then_some(())
    });
    (1..=3).for_each(|host| lab.switch(host, "power_loss"));
    (1..=3).for_each(|host| lab.kill(host));
    network.lock().unwrap().fatal = None;
    (1..=3).for_each(|host| lab.start(host));
    api.status_once(parent.id, |it| it.held);
    api.create("keys work again", json!({}));
    (0..3).for_each(|_| fork().assert_refused(503, Unavailable, ""));

    let players = Vec::from_iter(passes.iter().map(|pass| play(pass, true)));
    api.status_once(parent.id, |it| !it.held && it.room.phase == Phase::Playing);
    let made: Created = post(&api, parent.id, "fork", Some("once"), body.clone()).json();
    assert_eq!((made.status.parent.unwrap().id, &*made.status.label), (parent.id, LABEL));
    end(&api, parent.id);
    players.into_iter().for_each(|it| drop(it.join().unwrap()));
}
