//! A caller on the peer connection port of a host that runs without TLS: its hello, and the gossip
//! after it.
#![no_main]

use ironfield_fuzz::Edit;
use ironfield_protocol::{Identity, NodeId, NodeInfo, frame};
use ironfield_server_membership::{Entry, Membership};
use ironfield_server_net::{Faults, PeerConfig, PeerConnections, PeerEvent, Purpose, clock};
use std::io::Write;
use std::time::Duration;

libfuzzer_sys::fuzz_target!(|edits: Vec<Edit>| {
    let node = |id| NodeInfo {
        id: NodeId(id),
        peer_address: Some("[::1]:1".into()),
        ..Default::default()
    };
    let entry = |id| Entry { info: node(id), version: 1, ..Default::default() };
    let mut bytes = vec![0];
    frame::put(&mut bytes, &(3u8, (1u8, 1u8), Purpose::Edge, entry(2), Identity::default()));
    bytes.push(0);
    frame::put(&mut bytes, &(1u8, vec![entry(3), entry(4)]));
    frame::put_bytes(&mut bytes, b"message");
    edits.iter().for_each(|edit| edit.apply(&mut bytes));

    let listener = ironfield_server_net::listen(([127, 0, 0, 1], 0).into(), false).unwrap();
    let mut caller = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    // A reset leaves no port waiting to be used again.
    socket2::SockRef::from(&caller).set_linger(Some(Duration::ZERO)).unwrap();
    caller.write_all(&bytes).unwrap();
    let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(4));
    let (membership, listener, faults) = (Membership::new(node(1)), Some(listener), Faults::none());
    let config = PeerConfig {
        membership: membership.clone(),
        keys: None,
        faults,
        dial: vec![],
        listener,
        first_token: 0,
    };
    let mut peer_connections = PeerConnections::new(poll.registry(), config).unwrap();
    let mut up = false;
    for _ in 0..3 {
        poll.poll(&mut events, Some(Duration::ZERO)).ok();
        events.iter().for_each(|event| _ = peer_connections.ready(event));
        peer_connections.poll(clock::now(), |event| match event {
            PeerEvent::Upcoming { .. } => {}
            PeerEvent::Up { .. } => assert!(!std::mem::replace(&mut up, true)),
            PeerEvent::Frame { body, .. } => assert!(up && !body.is_empty()),
            PeerEvent::Down { .. } => assert!(up),
        });
        peer_connections.flush(clock::now());
    }
    // A member of the cell becomes known by its hello, even if it has dialled the wrong node. Its gossip does not.
    assert!(up || membership.view().members().len() <= 2);
    drop(caller);
});
