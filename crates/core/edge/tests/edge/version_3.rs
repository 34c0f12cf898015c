//! What version 3 implies, and who is sent lean turns.

use crate::rig::*;
use ironfield_core_edge::OtherEdge;
use ironfield_protocol::EdgeAddress;
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::lean::{self, ClientEnd};

const ORDER: &[u8] = b"send all the workers to the rich mine";

/// The most bytes in the frame of an empty lean turn.
const EMPTY: usize = 6;

fn join(rig: &mut Rig, grant: Grant, from: TurnNumber) -> usize {
    (rig.version, rig.is_chained) = (VERSION_3, true);
    let client = rig.hello(match_id(), grant, Start::Turn(from));
    rig.version = VERSION;
    rig.wait_ms(20);
    client
}

fn player(rig: &mut Rig, seat: u8, from: TurnNumber) -> usize {
    join(rig, Grant::Seat(Seat(seat)), from)
}

fn send(rig: &mut Rig, client: usize, end: &mut ClientEnd, action: Action) {
    let mut bytes = Vec::new();
    end.put(action, &mut bytes);
    rig.edge.receive(rig.now, ConnId(client), bytes.len(), &bytes);
}

fn save(rig: &mut Rig, seq: InputSeq, payload: &[u8]) {
    rig.save(|turn| turn.input(Input { seat: Seat(0), seq, payload }));
    rig.wait_ms(100);
}

/// Checks that a client's turns are those of the log from `from` on. Returns the length of each one's frame if it is lean.
fn lean_lengths(rig: &Rig, client: usize, mut end: ClientEnd, from: usize) -> Vec<Option<usize>> {
    let (mut turns, mut lengths) = (Vec::new(), Vec::new());
    for body in frame::each(&rig.clients[client].received).map(Result::unwrap) {
        if lean::is_turn(body) {
            turns.push(Vec::new());
            end.rebuild(body, turns.last_mut().unwrap()).unwrap();
            lengths.push(Some(1 + body.len()));
        } else if let ServerMessage::Turn(bytes) = frame::decode(body).unwrap() {
            end.note(&Turn::parse(bytes).unwrap());
            turns.push(bytes.to_vec());
            lengths.push(None);
        }
    }
    assert_eq!(turns, rig.log[from..]);
    lengths
}

#[test]
fn one_fan_out_serves_the_sender_the_others_and_an_older_client() {
    let mut rig = Rig::new();
    let [sender, other] = [0, 2].map(|seat| player(&mut rig, seat, 0));
    let (older, mut end) = (rig.player(1, 0), ClientEnd::new(Some(Seat(0))));
    rig.wait_ms(20);
    for seq in 1..=10 {
        send(&mut rig, sender, &mut end, Action::Input { seq, payload: ORDER, not_before: 0 });
        save(&mut rig, seq, ORDER);
    }
    assert_eq!(rig.hosts[0].actions()[9], Action::Input { seq: 10, payload: ORDER, not_before: 0 });
    assert!(lean_lengths(&rig, sender, end, 0)[2..].iter().all(|it| it.unwrap() <= EMPTY + 1));
    let packed = lean_lengths(&rig, other, ClientEnd::new(Some(Seat(2))), 0);
    assert!(packed[2..].iter().all(|it| it.unwrap() < ORDER.len() / 2), "{packed:?}");
    assert_eq!(lean_lengths(&rig, older, ClientEnd::new(None), 0), [None; 10]);
    assert!([sender, other, older].iter().all(|&it| rig.clients[it].fanned_out >= 9));
}

#[test]
fn an_input_is_echoed_unless_this_connection_carried_those_very_bytes() {
    let mut rig = Rig::new();
    let first = player(&mut rig, 0, 0);
    rig.acts(first, Action::Input { seq: 4, payload: b"4", not_before: 0 });
    let (second, mut end) = (player(&mut rig, 0, 0), ClientEnd::new(Some(Seat(0))));
    send(&mut rig, second, &mut end, Action::Input { seq: 5, payload: b"mine", not_before: 0 });
    for seq in 1..=4 {
        save(&mut rig, seq, seq.to_string().as_bytes());
    }
    save(&mut rig, 5, b"evil");
    assert!(lean_lengths(&rig, second, end, 0)[2..].iter().all(Option::is_some));
}

#[test]
fn a_connection_is_not_spared_what_the_one_before_it_carried() {
    let mut rig = Rig::new();
    let first = player(&mut rig, 0, 0);
    for seq in 1..=5 {
        rig.acts(first, Action::Input { seq, payload: ORDER, not_before: 0 });
        save(&mut rig, seq, ORDER);
    }
    let second = player(&mut rig, 0, 0);
    rig.play(3);
    let lengths = lean_lengths(&rig, second, ClientEnd::new(Some(Seat(0))), 0);
    assert!(lengths[7].is_some());
}

#[test]
fn a_late_spectator_comes_to_lean_turns_and_costs_the_players_nothing() {
    let mut rig = Rig::new();
    rig.spec.spectator_delay_turns = 0;
    let other = player(&mut rig, 1, 0);
    (1..=20).for_each(|seq| save(&mut rig, seq, ORDER));
    let spectator = join(&mut rig, Grant::View { serial: 1 }, 15);
    (21..=100).for_each(|seq| save(&mut rig, seq, ORDER));
    let lengths = lean_lengths(&rig, spectator, ClientEnd::new(None), 15);
    assert_eq!(lengths[..10], [None; 10]);
    assert!(lengths[60..].iter().all(Option::is_some));
    let lengths = lean_lengths(&rig, other, ClientEnd::new(Some(Seat(1))), 0);
    assert!(lengths[2..].iter().all(|it| it.unwrap() < ORDER.len() / 2));
}

#[test]
fn a_player_that_is_ahead_of_the_edge_is_sent_nothing_that_rests_on_turns_before_its_own() {
    for (from, is_lean) in [(8, true), (60, false)] {
        let mut rig = Rig::new();
        let (other, ahead) = (player(&mut rig, 1, 0), player(&mut rig, 2, from));
        for seq in 1..=70 {
            save(&mut rig, seq, ORDER);
            [other, ahead]
                .into_iter()
                .for_each(|it| rig.says(it, &ClientMessage::Ping { token: 0 }));
        }
        let lengths = lean_lengths(&rig, ahead, ClientEnd::new(Some(Seat(2))), from as usize);
        assert_eq!(lengths.last().unwrap().is_some(), is_lean);
        assert!(lean_lengths(&rig, other, ClientEnd::new(Some(Seat(1))), 0)[12].is_some());
    }
}

#[test]
fn the_first_turn_after_a_hold_is_whole() {
    let mut rig = Rig::new();
    let client = player(&mut rig, 0, 0);
    rig.play(10);
    rig.hold = 7;
    rig.elect(1);
    rig.wait_ms(50);
    rig.play(3);
    let lengths = lean_lengths(&rig, client, ClientEnd::new(Some(Seat(0))), 0);
    assert_eq!(Vec::from_iter(lengths[9..].iter().map(Option::is_some)), [true, false, true, true]);
}

#[test]
fn a_player_is_told_of_its_receipts_its_departure_and_the_advice_unasked() {
    let mut rig = Rig::new();
    let client = player(&mut rig, 0, 0);
    send(&mut rig, client, &mut ClientEnd::default(), Action::Report { turn: 0, hash: 7.into() });
    rig.edge.note_short_of_time(rig.now);
    rig.wait_ms(100);
    let attach = |it| if let ToHost::Attach { conn, .. } = it { Some(conn) } else { None };
    let conn = rig.hosts[0].received().into_iter().find_map(attach).unwrap();
    let (feed, seat) = (rig.hosts[0].feed.unwrap(), Seat(0));
    rig.host_says(0, &ToEdge::Receipt { feed, seat, conn, reports: 1, departure: Some(1) });
    rig.play(1);
    for message in [
        ServerMessage::Receipt { reports: 1 },
        ServerMessage::Departure { turn: 1 },
        ServerMessage::Advice { is_congested: true, down: vec![] },
    ] {
        assert!(rig.clients[client].messages().contains(&message), "{message:?}");
    }
}

#[test]
fn a_standby_forwards_a_lean_copy_with_its_aim() {
    let mut rig = Rig::new();
    let (match_id, grant, generation) = (match_id(), Grant::Seat(Seat(0)), Default::default());
    let ticket = &keys().sign(&Ticket { match_id, grant, expires_unix_s: 1000, generation });
    let standby = rig.connect();
    rig.says(standby, &ClientMessage::Standby { version: VERSION_3, ticket });
    rig.says(standby, &ClientMessage::Fetch { from: 0, until: 3 });
    rig.wait_ms(20);
    let copies = [1, 2].map(|seq| Action::Input { seq, payload: ORDER, not_before: 5 });
    copies.into_iter().for_each(|it| send(&mut rig, standby, &mut ClientEnd::default(), it));
    rig.wait_ms(20);
    let forwarded = |it| if let ToHost::Forward { action, .. } = it { Some(action) } else { None };
    assert_eq!(Vec::from_iter(rig.hosts[0].received().into_iter().filter_map(forwarded)), copies);
}

#[test]
fn a_lean_action_before_version_3_and_an_undated_leave_in_it_are_malformed() {
    let mut rig = Rig::new();
    let (older, newer) = (rig.player(0, 0), player(&mut rig, 1, 0));
    send(&mut rig, older, &mut ClientEnd::default(), input(1));
    let mut login = Vec::new();
    Aside::Login(1).put(&mut login);
    rig.edge.receive(rig.now, ConnId(newer), login.len(), &login);
    rig.acts(newer, Action::Leave);
    rig.wait_ms(20);
    assert_eq!([older, newer].map(|it| rig.clients[it].bye()), [Some(CloseReason::Malformed); 2]);
}

#[test]
fn players_that_can_be_given_a_new_home_are_until_the_share_is_full() {
    let mut rig = Rig::new();
    let edge = |node| OtherEdge {
        address: EdgeAddress { node: NodeId(node), tcp: Some(String::new()), ..Default::default() },
        is_serving: node != 6,
        is_gateway: false,
        ..OtherEdge::default()
    };
    rig.edge.set_other_edges(rig.now, [4, 5, 6, 7].map(edge).into());
    let older = rig.player(0, 0);
    rig.version = VERSION_3;
    let (spectator, player) = (rig.spectator(Start::Turn(0)), rig.player(1, 0));
    rig.wait_ms(100);
    let mut order = |node, turns_per_s| {
        let (needs, shares) =
            (Needs::met_by(Format::NEWEST).unwrap(), vec![(NodeId(node), turns_per_s)]);
        rig.host_says(0, &ToEdge::Rehome { needs, shares });
        rig.wait_ms(100);
        let homes = |message| match message {
            ServerMessage::Home { edges } => Some(Vec::from_iter(edges.iter().map(|it| it.node.0))),
            _ => None,
        };
        [older, spectator, player].map(|client| rig.clients[client].pick(homes).concat())
    };
    assert!(order(5, 2).concat().is_empty(), "the share is too small for a player");
    assert!(order(6, 100).concat().is_empty(), "that edge does not serve");
    assert_eq!(order(5, 100), [vec![], vec![], vec![5, 7, 4]]);
}

/// A serving host with one thread. Each is in a zone of its own, but for nodes 1 and 2. Node 1 is the rig's.
fn host_with(node: u32, players: usize) -> OtherEdge {
    OtherEdge {
        address: EdgeAddress { node: NodeId(node), tcp: Some(String::new()), ..Default::default() },
        is_serving: true,
        is_own: node == 1,
        place: [node.max(2), node].map(|it| it.to_string()),
        threads: 1,
        players,
        ..OtherEdge::default()
    }
}

/// The lists of all the clients' `Move`s, and those of their `Home`s.
fn moves_and_homes(rig: &Rig) -> [Vec<Vec<u32>>; 2] {
    [true, false].map(|is_move| {
        let nodes = |message| match (message, is_move) {
            (ServerMessage::Move { edges }, true) | (ServerMessage::Home { edges }, false) => {
                Some(Vec::from_iter(edges.iter().map(|it| it.node.0)))
            }
            _ => None,
        };
        rig.clients.iter().flat_map(|client| client.pick(nodes)).collect()
    })
}

#[test]
fn players_learn_of_a_replacement_without_moving_and_keep_their_standbys_in_other_zones() {
    let mut rig = Rig::new();
    let list = |rig: &mut Rig, nodes: [u32; 4]| {
        rig.edge.set_other_edges(rig.now, nodes.map(|node| host_with(node, 0)).into());
        rig.wait_ms(100);
    };
    rig.version = VERSION_3;
    (0..2).for_each(|seat| _ = rig.player(seat, 0));
    list(&mut rig, [1, 2, 3, 4]);
    list(&mut rig, [1, 2, 3, 5]);
    let [moves, mut homes] = moves_and_homes(&rig);
    homes.sort();
    assert_eq!((moves, homes), (vec![], vec![vec![1, 3, 5, 2], vec![1, 5, 2, 3]]));
}

#[test]
fn a_draining_edge_fills_an_empty_one_first_and_not_all_at_once() {
    let mut rig = Rig::new();
    (0..300).for_each(|_| _ = rig.spectator(Start::Turn(0)));
    let others = [host_with(2, 700), host_with(3, 0), host_with(4, 5000)];
    rig.edge.set_other_edges(rig.now, others.to_vec());
    rig.edge.drain(rig.now, others.map(|it| it.address).into());
    rig.wait_ms(10);
    assert!((100..300).contains(&moves_and_homes(&rig)[0].len()));
    rig.play(3);
    let [moves, _] = moves_and_homes(&rig);
    let told = |list: &[u32]| moves.iter().filter(|it| *it == list).count();
    assert_eq!([told(&[3]), told(&[3, 2])], [200, 100]);
}
