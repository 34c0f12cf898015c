//! A host on real sockets with no replicas: it leads one match, and puts each input in a turn.

use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::turn::{Event, Input, TurnWriter};
use ironfield_protocol::upstream::{Epoch, FeedId, ToEdge, ToHost};
use ironfield_protocol::*;
use ironfield_server_membership::Membership;
use ironfield_server_net::{
    ConnectionId, Faults, Keys, PeerConfig, PeerConnections, PeerEvent, clock,
};
use std::sync::Arc;
use std::time::Duration;

/// The match starts with this many turns of a kilobyte: more than any socket's buffers hold.
pub const OLD_TURNS: u32 = 12_000;

const GROUP: GroupId = GroupId([7; 6]);

pub struct FakeHost {
    pub info: NodeInfo,
    _alive: Arc<()>,
}

struct Leader {
    peer_connections: PeerConnections,
    feeds: Vec<(ConnectionId, FeedId)>,
    log: Vec<Vec<u8>>,
}

impl FakeHost {
    pub fn start(cell: CellId, keys: Option<Keys>) -> FakeHost {
        let listener = ironfield_server_net::listen(([127, 0, 0, 1], 0).into(), false).unwrap();
        let peer_address = Some(listener.local_addr().unwrap().to_string());
        let id = NodeId(100 + u32::from(cell.0));
        let info = NodeInfo { id, cell, peer_address, ..NodeInfo::default() };
        let mut poll = mio::Poll::new().unwrap();
        let config = PeerConfig {
            membership: Membership::new(info.clone()),
            keys,
            faults: Faults::none(),
            dial: Vec::new(),
            listener: Some(listener),
            first_token: 0,
        };
        let peer_connections = PeerConnections::new(poll.registry(), config).unwrap();
        let mut leader = Leader { peer_connections, feeds: Vec::new(), log: Vec::new() };
        let old = Input { seat: Seat(7), seq: 0, payload: &[5; 1000] };
        (0..OLD_TURNS).for_each(|_| leader.save(|turn| turn.input(old)));
        let alive = Arc::new(());
        let owner = Arc::downgrade(&alive);
        std::thread::spawn(move || {
            let mut events = mio::Events::with_capacity(64);
            while owner.strong_count() > 0 {
                poll.poll(&mut events, Some(Duration::from_millis(10))).ok();
                events.iter().for_each(|event| _ = leader.peer_connections.ready(event));
                leader.step();
            }
        });
        FakeHost { info, _alive: alive }
    }

    pub fn match_id(&self) -> MatchId {
        MatchId::new(self.info.cell, GROUP, 1)
    }
}

impl Leader {
    fn step(&mut self) {
        let mut heard = Vec::new();
        self.peer_connections.poll(clock::now(), |event| match event {
            PeerEvent::Up { connection, .. } => heard.push((connection, None)),
            PeerEvent::Frame { connection, body, .. } => {
                heard.push((connection, Some(body.to_vec())))
            }
            PeerEvent::Upcoming { .. } | PeerEvent::Down { .. } => {}
        });
        for (connection, body) in heard {
            match body {
                None => self.say(connection, &ToEdge::Leads { group: GROUP, term: 1 }),
                Some(body) => self.answer(connection, Format::NEWEST.decode(&body).unwrap()),
            }
        }
        self.peer_connections.flush(clock::now());
    }

    fn answer(&mut self, connection: ConnectionId, message: ToHost) {
        match message {
            ToHost::Ping => self.say(connection, &ToEdge::Pong { connected: true }),
            ToHost::Open { feed, .. } => {
                self.feeds.push((connection, feed));
                let (spec, head) = (MatchSpec::default(), self.log.len() as u32);
                self.say(
                    connection,
                    &ToEdge::Opened {
                        feed,
                        spec,
                        head,
                        from: head,
                        ended: false,
                        hold: 0,
                        due_in_ms: None,
                    },
                );
            }
            ToHost::Attach { feed, seat, conn, .. } => {
                let epoch = Epoch { term: 1, count: conn };
                self.say(connection, &ToEdge::Attached { feed, seat, conn, epoch, first_seq: 1 });
            }
            ToHost::Fetch { feed, from, .. } => {
                let mut turns = Vec::new();
                let page = self.log.iter().skip(from as usize).take(64);
                page.for_each(|turn| frame::put_bytes(&mut turns, turn));
                self.say(connection, &ToEdge::Page { feed, from, turns: &turns });
            }
            ToHost::Act { seat, action: Action::Input { seq, payload, .. }, .. } => {
                self.save(|turn| turn.input(Input { seat, seq, payload }));
            }
            ToHost::Act { action: Action::Finish, .. } => {
                self.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
            }
            _ => {}
        }
    }

    fn save(&mut self, write: impl FnOnce(&mut TurnWriter)) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, self.log.len() as u32);
        write(&mut turn);
        turn.finish(Link::default());
        for (connection, feed) in self.feeds.clone() {
            self.say(connection, &ToEdge::Turn { feed, bytes: &bytes });
        }
        self.log.push(bytes);
    }

    fn say(&mut self, connection: ConnectionId, message: &ToEdge) {
        if let Some(out) = self.peer_connections.out(connection) {
            Format::NEWEST.scope(|| frame::put(out, message));
        }
    }
}
