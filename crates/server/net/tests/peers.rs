//! Real peer connections on loopback, all polled from the test's own thread.

use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Identity, NodeId, NodeInfo, frame};
use ironfield_server_membership::{Member, Membership, Status};
use ironfield_server_net::keys::{self, Kind, RotationStep};
use ironfield_server_net::*;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::time::Duration;

struct Node {
    poll: mio::Poll,
    peer_connections: PeerConnections,
    membership: Membership,
    faults: Faults,
    received: Vec<Vec<u8>>,
    downs: usize,
    versions: Vec<Format>,
}

fn host_in(cell: u16, id: u32, keys: Option<&Keys>) -> Node {
    host_dialing(Purpose::PeerLive, cell, id, keys)
}

fn host_dialing(purpose: Purpose, cell: u16, id: u32, keys: Option<&Keys>) -> Node {
    let listener = listen(([127, 0, 0, 1], 0).into(), false).unwrap();
    let peer_address = Some(format!("localhost:{}", listener.local_addr().unwrap().port()));
    let (id, cell, machine) = (NodeId(id), CellId(cell), format!("machine-{id}"));
    let me = NodeInfo { id, cell, machine, peer_address, ..NodeInfo::default() };
    let (membership, faults, poll) =
        (Membership::new(me), Faults::none(), mio::Poll::new().unwrap());
    let config = PeerConfig {
        membership: membership.clone(),
        keys: keys.cloned(),
        faults: faults.clone(),
        dial: vec![purpose],
        listener: Some(listener),
        first_token: 7,
    };
    let peer_connections = PeerConnections::new(poll.registry(), config).unwrap();
    Node {
        poll,
        peer_connections,
        membership,
        faults,
        received: Vec::new(),
        downs: 0,
        versions: Vec::new(),
    }
}

fn host(id: u32, keys: Option<&Keys>) -> Node {
    host_in(0, id, keys)
}

impl Node {
    fn step(&mut self) {
        let mut events = mio::Events::with_capacity(64);
        self.poll.poll(&mut events, Some(Duration::from_millis(1))).unwrap();
        events.iter().for_each(|event| assert!(self.peer_connections.ready(event)));
        self.peer_connections.poll(clock::now(), |event| match event {
            PeerEvent::Frame { body, .. } => self.received.push(body.to_vec()),
            PeerEvent::Upcoming { .. } => {}
            PeerEvent::Down { .. } => self.downs += 1,
            PeerEvent::Up { format, .. } => self.versions.push(format),
        });
        self.peer_connections.flush(clock::now());
    }

    fn seed(&self, other: &Node) {
        self.seed_as(other.membership.me().id, other);
    }

    /// Names `other` as a flag would, which takes it for node `id` of this node's own cell.
    fn seed_as(&self, id: NodeId, other: &Node) {
        let (cell, peer_address) =
            (self.membership.me().cell, other.membership.me().peer_address.clone());
        let seed = NodeInfo { id, cell, peer_address, ..NodeInfo::default() };
        self.membership.update(|view| view.add_seed(seed));
    }

    /// How many other nodes have told this one who they are.
    fn described_peers(&self) -> usize {
        self.membership.view().members().iter().filter(|node| !node.machine.is_empty()).count() - 1
    }

    fn connection(&self, to: u32) -> Option<ConnectionId> {
        self.peer_connections.connection_to(NodeId(to), Purpose::PeerLive)
    }

    fn send(&mut self, to: u32, body: &[u8]) {
        frame::put_bytes(self.peer_connections.out(self.connection(to).unwrap()).unwrap(), body);
    }
}

/// Runs until `done`, and says whether that came within `seconds`.
fn run(nodes: &mut [Node], seconds: f32, mut done: impl FnMut(&[Node]) -> bool) -> bool {
    let end = clock::now() + Duration::from_secs_f32(seconds);
    while clock::now() < end {
        nodes.iter_mut().for_each(Node::step);
        if done(nodes) {
            return true;
        }
    }
    false
}

fn pair(first: Node, second: Node) -> [Node; 2] {
    first.seed(&second);
    [first, second]
}

fn linked(nodes: &[Node]) -> bool {
    nodes[0].connection(2).is_some() && nodes[1].connection(1).is_some()
}

fn new_keys() -> (tempfile::TempDir, Keys) {
    let dir = tempfile::tempdir().unwrap();
    let keys = Keys::generate(dir.path(), &["game.example".into()]).unwrap();
    (dir, keys)
}

#[test]
fn frames_of_any_size_arrive_in_order_with_and_without_tls() {
    let (_dir, keys) = new_keys();
    for keys in [None, Some(&keys)] {
        let mut nodes = pair(host(1, keys), host(2, keys));
        assert!(run(&mut nodes, 30.0, linked));
        let bodies: Vec<Vec<u8>> = [1, 200, 9 << 20, 3, 70_000]
            .map(|len| (0..len).map(|i| (i % 251) as u8).collect())
            .into();
        bodies.iter().for_each(|body| nodes[0].send(2, body));
        assert!(run(&mut nodes, 30.0, |nodes| nodes[1].received.len() == bodies.len()));
        assert!(nodes[1].received == bodies);
    }
}

#[test]
fn a_bulk_frame_leaves_in_slices_and_its_sender_does_not_sleep_between_them() {
    let (_dir, keys) = new_keys();
    let host = |id| host_dialing(Purpose::PeerBulk, 0, id, Some(&keys));
    let bulk = |node: &Node| node.peer_connections.connection_to(NodeId(2), Purpose::PeerBulk);
    let mut nodes = pair(host(1), host(2));
    assert!(run(&mut nodes, 30.0, |nodes| bulk(&nodes[0]).is_some()));
    let (id, body) = (bulk(&nodes[0]).unwrap(), vec![7; 4 << 20]);
    frame::put_bytes(nodes[0].peer_connections.out(id).unwrap(), &body);
    let (mut went_on_at_once, end) = (0, clock::now() + Duration::from_secs(60));
    while nodes[1].received.is_empty() {
        let (sender, now) = (&mut nodes[0].peer_connections, clock::now());
        assert!(now < end, "the frame has not arrived");
        let before = sender.backlog(id);
        sender.flush(now);
        let (written, left) = (before - sender.backlog(id), sender.backlog(id));
        assert!(written <= 128 << 10, "one pass wrote {written} bytes");
        if written == 128 << 10 && left > 0 {
            assert!(sender.deadline() <= now);
            went_on_at_once += 1;
        }
        nodes.iter_mut().for_each(Node::step);
    }
    assert!(went_on_at_once > 0 && nodes[1].received == [body]);
}

#[test]
fn threads_that_share_a_flush_give_each_peer_its_own_frames() {
    let (_dir, keys) = new_keys();
    let mut nodes = Vec::from_iter((1..=12).map(|id| host(id, Some(&keys))));
    nodes[1..].iter().for_each(|other| nodes[0].seed(other));
    assert!(run(&mut nodes, 120.0, |nodes| (2..=12).all(|id| nodes[0].connection(id).is_some())));
    for id in 2..=12 {
        let (connection, mut frames) = (nodes[0].connection(id).unwrap(), Vec::new());
        frame::put_bytes(&mut frames, &[id as u8]);
        nodes[0].peer_connections.send_buffer(connection, frames.clone());
        nodes[0].peer_connections.send_buffer(connection, frames);
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
    nodes[0].peer_connections.flush_on(Some(&pool), clock::now());
    let others = &mut nodes[1..];
    assert!(run(others, 120.0, |others| others.iter().all(|it| it.received.len() == 2)));
    assert!((2..).zip(&*others).all(|(id, node)| node.received == [[id]; 2]));
}

#[test]
fn a_connection_speaks_the_newest_version_that_both_ends_know() {
    for (theirs, agreed) in [(3u8, Format(3)), (200, Format::NEWEST)] {
        let mut nodes = [host(1, None)];
        let (me, mut hello) = (NodeInfo { id: NodeId(2), ..NodeInfo::default() }, vec![0]);
        let (from, to) = (Membership::new(me).view().me().clone(), Identity::default());
        frame::put(&mut hello, &(3u8, (1u8, theirs), Purpose::Edge, from, to));
        let address = nodes[0].membership.me().peer_address.clone().unwrap();
        let mut caller = std::net::TcpStream::connect(address).unwrap();
        caller.write_all(&hello).unwrap();
        assert!(run(&mut nodes, 30.0, |nodes| !nodes[0].versions.is_empty()));
        assert_eq!(nodes[0].versions, [agreed]);
    }
}

#[test]
fn hosts_that_share_one_seed_find_each_other() {
    let mut nodes = [host(1, None), host(2, None), host(3, None)];
    nodes[0].seed(&nodes[2]);
    nodes[1].seed(&nodes[2]);
    assert!(run(&mut nodes, 30.0, linked));
}

#[test]
fn another_cluster_or_cell_or_a_second_node_with_one_id_is_kept_out() {
    let ((_a, ours), (_b, theirs)) = (new_keys(), new_keys());
    let callers = [host(1, Some(&theirs)), host(1, None), host_in(9, 1, Some(&ours))];
    for caller in callers {
        let mut nodes = pair(caller, host(2, Some(&ours)));
        assert!(!run(&mut nodes, 0.4, |nodes| nodes[1].described_peers() > 0));
    }
    let mut twins = [host(2, None), host(2, None)];
    twins[0].seed_as(NodeId(3), &twins[1]);
    assert!(!run(&mut twins, 0.4, |nodes| nodes[0].connection(3).is_some() || nodes[1].downs > 0));
}

#[test]
fn a_cut_connection_stalls_in_silence_then_is_dropped_and_redialed() {
    let mut nodes = pair(host(1, None), host(2, None));
    assert!(run(&mut nodes, 30.0, linked));
    nodes[1].faults.apply("isolate on").unwrap();
    nodes[0].send(2, b"held");
    assert!(!run(&mut nodes, 0.2, |nodes| !nodes[1].received.is_empty()));
    nodes[1].faults.apply("isolate off").unwrap();
    assert!(run(&mut nodes, 30.0, |nodes| nodes[1].received == [b"held"]));

    nodes[1].faults.apply("one_way on").unwrap();
    assert!(run(&mut nodes, 30.0, |nodes| nodes[0].membership.view().connected().len() == 1));
    nodes[1].faults.apply("one_way off").unwrap();
    assert!(run(&mut nodes, 30.0, linked));
}

#[test]
fn a_caller_that_talks_nonsense_or_nothing_is_hung_up_on() {
    for words in [&b"GET / HTTP/1.1\r\n\r\n"[..], &[0xff; 64], b"\x01x", b""] {
        let mut nodes = [host(1, None)];
        let mut caller =
            std::net::TcpStream::connect(nodes[0].membership.me().peer_address.clone().unwrap())
                .unwrap();
        caller.write_all(words).unwrap();
        caller.set_nonblocking(true).unwrap();
        assert!(run(&mut nodes, 30.0, |_| caller.read(&mut [0; 64]).is_ok_and(|read| read == 0)));
        assert!(nodes[0].received.is_empty());
    }
}

#[test]
fn servers_one_stage_apart_in_a_rotation_still_connect_and_the_retired_authority_does_not() {
    let (dir, ahead) = new_keys();
    let copy = || {
        let behind = tempfile::tempdir().unwrap();
        for file in std::fs::read_dir(dir.path()).unwrap().flatten() {
            std::fs::copy(file.path(), behind.path().join(file.file_name())).unwrap();
        }
        (Keys::open(behind.path()).unwrap(), behind)
    };
    let (original, _kept) = copy();
    for step in [RotationStep::Add, RotationStep::Use, RotationStep::Retire] {
        let (behind, _kept) = copy();
        keys::rotate(dir.path(), Kind::Authority, step).unwrap();
        ahead.reload().unwrap();
        assert!(run(&mut pair(host(1, Some(&ahead)), host(2, Some(&behind))), 30.0, linked));
    }
    let mut nodes = pair(host(1, Some(&original)), host(2, Some(&ahead)));
    assert!(!run(&mut nodes, 0.4, |nodes| nodes[1].described_peers() > 0));
}

/// Replaces the keys in `to` with those in `from`.
fn copy_keys(from: &tempfile::TempDir, to: &tempfile::TempDir) {
    for file in std::fs::read_dir(from.path()).unwrap().flatten() {
        std::fs::copy(file.path(), to.path().join(file.file_name())).unwrap();
    }
}

#[test]
fn retiring_an_authority_closes_a_thiefs_connections_and_no_honest_one() {
    let (source, _) = new_keys();
    let copies = [(); 3].map(|()| {
        let dir = tempfile::tempdir().unwrap();
        copy_keys(&source, &dir);
        (Keys::open(dir.path()).unwrap(), dir)
    });
    let mut nodes = [1, 2, 3].map(|id| host(id, Some(&copies[id as usize - 1].0)));
    nodes[0].seed(&nodes[1]);
    nodes[2].seed(&nodes[1]);
    let honest = |nodes: &[Node]| [nodes[0].connection(2), nodes[1].connection(1)];
    let thiefs = |nodes: &[Node]| {
        [(2, 1), (2, 2), (0, 3), (1, 3)].map(|(from, to)| nodes[from].connection(to).is_some())
    };
    assert!(run(&mut nodes, 30.0, |nodes| linked(nodes) && thiefs(nodes) == [true; 4]));
    let before = honest(&nodes);

    for step in [RotationStep::Add, RotationStep::Use, RotationStep::Retire] {
        assert_eq!(thiefs(&nodes), [true; 4]);
        keys::rotate(source.path(), Kind::Authority, step).unwrap();
        for (at, (keys, dir)) in copies[..2].iter().enumerate() {
            copy_keys(&source, dir);
            keys.reload().unwrap();
            // A message that follows the change shows that the other end has dealt with it.
            nodes[at].step();
            nodes[at].send(2 - at as u32, b"after");
            let count = nodes[1 - at].received.len();
            assert!(run(&mut nodes, 30.0, |nodes| nodes[1 - at].received.len() > count));
        }
    }
    assert!(run(&mut nodes, 30.0, |nodes| thiefs(nodes) == [false; 4]), "the thief is still in");
    assert_eq!(honest(&nodes), before);
}

#[test]
fn callers_that_have_not_said_who_they_are_are_read_one_in_each_pass() {
    let mut node = host(1, None);
    let address = node.membership.me().peer_address.clone().unwrap();
    let mut callers: Vec<_> =
        (0..8).map(|_| std::net::TcpStream::connect(&address).unwrap()).collect();
    for caller in &mut callers {
        // This announces a frame that is too long, so a caller is closed as soon as it is read.
        caller.write_all(&[0xff, 0xff, 0x7f]).unwrap();
        caller.set_nonblocking(true).unwrap();
    }
    let is_open = |mut caller: &std::net::TcpStream| {
        caller.read(&mut [0; 99]).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
    };
    for passes in 1.. {
        node.step();
        let open = callers.iter().filter(|caller| is_open(caller)).count();
        assert!(callers.len() - open <= passes, "{open} are left after {passes} passes");
        if open == 0 {
            break;
        }
    }
}

#[test]
fn a_node_that_is_cut_off_sleeps_while_callers_wait() {
    let mut node = host(1, None);
    node.faults.apply("isolate on").unwrap();
    let address = node.membership.me().peer_address.clone().unwrap();
    let mut callers = [(); 2].map(|()| std::net::TcpStream::connect(&address).unwrap());
    callers.iter_mut().for_each(|caller| caller.write_all(b"hello").unwrap());
    (0..20).for_each(|_| node.step());
    let now = clock::now();
    node.peer_connections.poll(now, |_| {});
    assert!(node.peer_connections.deadline() > now);
}

/// A TLS 1.3 `ClientHello` that offers early data and no key share. The server asks for another,
/// and until that comes it skips application records, as the standard requires.
fn hello_with_early_data() -> Vec<u8> {
    let sized = |bytes: &[u8]| [&(bytes.len() as u16).to_be_bytes(), bytes].concat();
    let versions = [0, 43, 0, 3, 2, 3, 4];
    let groups = [0, 10, 0, 4, 0, 2, 0, 0x1d];
    let signatures = [0, 13, 0, 8, 0, 6, 4, 3, 8, 7, 8, 4];
    let (no_key_share, early_data) = ([0, 51, 0, 2, 0, 0], [0, 42, 0, 0]);
    let extensions = [&versions[..], &groups, &signatures, &no_key_share, &early_data].concat();
    let suites = sized(&[0x13, 1, 0x13, 2, 0x13, 3]);
    let hello = [&[3, 3][..], &[0; 33], &suites, &[1, 0], &sized(&extensions)].concat();
    [&[0x16, 3, 1][..], &sized(&[&[1, 0][..], &sized(&hello)].concat())].concat()
}

#[test]
fn an_unauthenticated_peer_whose_tls_records_carry_nothing_is_read_only_a_little_in_each_pass() {
    let (_dir, keys) = new_keys();
    let mut node = host(1, Some(&keys));
    let mut caller =
        std::net::TcpStream::connect(node.membership.me().peer_address.clone().unwrap()).unwrap();
    // That is 60 KB of records to be skipped, and then one that ends the connection.
    let skipped = [0x17, 3, 3, 0, 1, 0].repeat(10_000);
    caller.write_all(&[hello_with_early_data(), skipped, vec![0xff; 5]].concat()).unwrap();
    caller.set_nonblocking(true).unwrap();
    let mut passes_since_answered = 0;
    loop {
        node.step();
        let mut answer = Vec::new();
        let outcome = caller.read_to_end(&mut answer);
        passes_since_answered += usize::from(passes_since_answered > 0 || !answer.is_empty());
        if !outcome.is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock) {
            break;
        }
    }
    assert!(passes_since_answered >= 7, "it was all read in {passes_since_answered} passes");
}

#[test]
fn unauthenticated_peers_get_one_handshake_in_each_pass() {
    let (_dir, keys) = new_keys();
    let mut node = host(1, Some(&keys));
    let address = node.membership.me().peer_address.clone().unwrap();
    let mut unanswered = Vec::from_iter((0..6).map(|_| {
        let mut caller = std::net::TcpStream::connect(&address).unwrap();
        caller.write_all(&hello_with_early_data()).unwrap();
        caller.set_nonblocking(true).unwrap();
        caller
    }));
    let mut passes_with_an_answer = 0;
    while !unanswered.is_empty() {
        node.step();
        let before = unanswered.len();
        unanswered.retain(|caller| caller.peek(&mut [0]).is_err());
        passes_with_an_answer += usize::from(unanswered.len() < before);
    }
    // On a busy machine one answer may be seen a pass late, together with the next.
    assert!(passes_with_an_answer >= 3, "six were answered in {passes_with_an_answer} passes");
}

/// A node of cell 0 that dials a host of `cell`, and a bare listener at that host's address.
fn dialing_into(cell: u16) -> ([Node; 1], TcpListener) {
    let (mut node, listener) = (host(1, None), TcpListener::bind("127.0.0.1:0").unwrap());
    listener.set_nonblocking(true).unwrap();
    let (cell, peer_address) = (CellId(cell), Some(listener.local_addr().unwrap().to_string()));
    let info = NodeInfo { id: NodeId(2), cell, peer_address, ..NodeInfo::default() };
    if cell == CellId(0) {
        node.membership.update(|view| view.add_seed(info));
    } else {
        let members = [Member { info, status: Status::default() }];
        node.membership.update(|view| view.set_members_of_other_cell(cell, members.into()));
        node.peer_connections.dial_cells([cell].into_iter());
    }
    ([node], listener)
}

#[test]
fn a_dead_host_is_dialed_rarely_if_it_is_foreign_and_nothing_waits_for_it() {
    let late_dials = |cell, is_awaited: bool| {
        let (mut nodes, listener) = dialing_into(cell);
        let mut dials = 0;
        run(&mut nodes, 60.0, |_| {
            dials += listener.accept().iter().count();
            dials == 8
        });
        let (end, mut dials) = (clock::now() + Duration::from_secs(2), 0);
        while clock::now() < end {
            if is_awaited {
                nodes[0].peer_connections.hurry(CellId(cell));
            }
            nodes[0].step();
            dials += listener.accept().iter().count();
        }
        dials
    };
    assert_eq!(late_dials(3, false), 0);
    for (cell, is_awaited) in [(3, true), (0, false)] {
        let dials = late_dials(cell, is_awaited);
        assert!((4..=8).contains(&dials), "cell {cell} was dialed {dials} times in 2 s");
    }
}

#[test]
fn only_the_first_handshake_with_another_cell_may_take_seconds() {
    let mut unanswered = Vec::new();
    let mut is_dialed_within = |seconds, (nodes, listener): &mut ([Node; 1], TcpListener)| {
        run(nodes, seconds, |_| listener.accept().map(|it| unanswered.push(it)).is_ok())
    };
    let mut foreign = dialing_into(3);
    assert!(is_dialed_within(30.0, &mut foreign));
    assert!(!is_dialed_within(5.0, &mut foreign), "a slow first handshake was abandoned");
    assert!(is_dialed_within(30.0, &mut foreign));
    assert!(is_dialed_within(5.0, &mut foreign));
    let mut own = dialing_into(0);
    assert!(is_dialed_within(30.0, &mut own));
    assert!(is_dialed_within(5.0, &mut own));
}

/// Copies bytes from one socket to another, each of them `delay` late.
fn forward_late(mut from: std::net::TcpStream, mut to: std::net::TcpStream, delay: Duration) {
    let (queue, queued) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let mut bytes = [0; 4096];
        while let Ok(len @ 1..) = from.read(&mut bytes) {
            queue.send((clock::now() + delay, bytes[..len].to_vec())).ok();
        }
    });
    std::thread::spawn(move || {
        for (due, bytes) in queued {
            std::thread::sleep(clock::until(due));
            to.write_all(&bytes).ok();
        }
    });
}

#[test]
fn a_link_with_a_round_trip_of_over_a_second_is_made() {
    let (_dir, keys) = new_keys();
    let mut nodes = [1, 2].map(|id| host(id, Some(&keys)));
    let slow = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer_address = Some(slow.local_addr().unwrap().to_string());
    let seed = NodeInfo { id: NodeId(2), peer_address, ..NodeInfo::default() };
    nodes[0].membership.update(|view| view.add_seed(seed));
    let target = nodes[1].membership.me().peer_address.clone().unwrap();
    std::thread::spawn(move || {
        for outer in slow.incoming().flatten() {
            let Ok(inner) = std::net::TcpStream::connect(&target) else { return };
            let delay = Duration::from_millis(600);
            forward_late(outer.try_clone().unwrap(), inner.try_clone().unwrap(), delay);
            forward_late(inner, outer, delay);
        }
    });
    assert!(run(&mut nodes, 30.0, linked));
}

#[test]
fn a_flood_from_one_address_displaces_no_other_addresss_handshake() {
    let mut node = host(1, None);
    let address = node.membership.me().peer_address.clone().unwrap();
    let port: u16 = address.rsplit(':').next().unwrap().parse().unwrap();
    let mut call_from = |last: u8| {
        use socket2::{Domain, Socket, Type};
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&SocketAddr::from(([127, 0, 0, last], 0)).into()).unwrap();
        socket.connect(&SocketAddr::from(([127, 0, 0, 1], port)).into()).unwrap();
        socket.set_nonblocking(true).unwrap();
        // The clock stands still, so no handshake times out.
        let mut events = mio::Events::with_capacity(64);
        node.poll.poll(&mut events, Some(Duration::from_secs(1))).unwrap();
        events.iter().for_each(|event| assert!(node.peer_connections.ready(event)));
        node.peer_connections.poll(ironfield_protocol::Time::ZERO, |_| {});
        std::net::TcpStream::from(socket)
    };
    let honest = call_from(2);
    let count = 2 * Descriptors::shares().unauthenticated_peers;
    let flood = Vec::from_iter((0..count).map(|_| call_from(3)));
    let is_closed = |socket: &std::net::TcpStream| socket.peek(&mut [0]).is_ok_and(|len| len == 0);
    assert!(is_closed(&flood[0]) && !is_closed(&honest));
}

/// The hello that opens a connection also names no format that such a node lacks, since that would stop it.
#[test]
fn a_node_from_before_the_floor_is_refused_and_told_why() {
    let mut nodes = [host(1, None)];
    let (me, mut hello) = (NodeInfo { id: NodeId(2), ..NodeInfo::default() }, vec![0]);
    let (from, to) = (Membership::new(me).view().me().clone(), Identity::default());
    frame::put(&mut hello, &(3u8, (2u8, 2u8), Purpose::Edge, from, to));
    let address = nodes[0].membership.me().peer_address.clone().unwrap();
    let mut caller = std::net::TcpStream::connect(address).unwrap();
    caller.write_all(&hello).unwrap();
    let answer = std::thread::spawn(move || {
        let mut answer = Vec::new();
        std::io::Read::read_to_end(&mut caller, &mut answer).ok();
        String::from_utf8_lossy(&answer).into_owned()
    });
    assert!(run(&mut nodes, 30.0, |_| answer.is_finished()));
    let answer = answer.join().unwrap();
    assert!(answer.contains("node 2 is too old: it speaks formats up to 2"), "{answer}");
    assert_eq!(nodes[0].versions, []);
    assert_eq!(nodes[0].membership.versions().for_a_stranger(), Format::FIRST);
}
