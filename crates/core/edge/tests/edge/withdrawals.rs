//! A snapshot is withdrawn and its match ends. Whoever has loaded it must be told before the last turn,
//! since a client reads nothing after that.

use crate::rig::*;
use ironfield_protocol::broadcast::EVERY_SNAPSHOT;

const SNAPSHOT: TurnNumber = 60;
const LOADED: ClientMessage = ClientMessage::Loaded { turn: SNAPSHOT };

/// A match of 100 turns, whose feed a player keeps open.
fn watched() -> Rig {
    let mut rig = Rig::new();
    rig.save_empty(99);
    rig.player(7, 99);
    rig.wait_ms(20);
    rig.play(1);
    rig
}

fn withdraw_through(rig: &mut Rig, host: usize) {
    let withdrawal = Withdrawal { turn: SNAPSHOT, backers: SeatSet::EMPTY };
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(host, &ToEdge::SnapshotWithdrawn { feed, withdrawal });
}

fn end(rig: &mut Rig) {
    rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
}

fn ticket(grant: Grant) -> String {
    let (match_id, generation) = (match_id(), Default::default());
    keys().sign(&Ticket { match_id, grant, expires_unix_s: 1000, generation })
}

/// Sends `Hello` and `loaded` in one write.
fn hello_with(rig: &mut Rig, client: usize, loaded: ClientMessage, start: Start) {
    let (ticket, mut bytes) = (&ticket(Grant::Seat(Seat(0))), Vec::new());
    frame::put(&mut bytes, &ClientMessage::Hello { version: VERSION, ticket, start });
    frame::put(&mut bytes, &loaded);
    rig.edge.receive(rig.now, ConnId(client), bytes.len(), &bytes);
}

fn standby(rig: &mut Rig) -> usize {
    let (client, ticket) = (rig.connect(), &ticket(Grant::Seat(Seat(0))));
    rig.says(client, &ClientMessage::Standby { version: VERSION, ticket });
    client
}

fn assert_told(rig: &Rig, client: usize) {
    let is_last = |it: &ServerMessage| match it {
        ServerMessage::Turn(bytes) => Turn::parse(bytes).unwrap().is_last(),
        _ => false,
    };
    let mut heard = rig.clients[client].messages().into_iter().take_while(|it| !is_last(it));
    let is_told = heard.any(|it| it == ServerMessage::Withdrawn { turn: SNAPSHOT });
    assert!(is_told, "it keeps a withdrawn snapshot");
}

#[test]
fn a_snapshot_that_is_named_with_the_hello_is_withdrawn_ahead_of_the_last_turn() {
    for open in [Rig::connect, standby] {
        let mut rig = watched();
        let client = open(&mut rig);
        withdraw_through(&mut rig, 0);
        end(&mut rig);
        hello_with(&mut rig, client, LOADED, Start::Turn(95));
        rig.wait_ms(100);
        assert_told(&rig, client);
    }
}

#[test]
fn a_joiner_that_has_asked_beforehand_is_told_though_it_has_yet_to_read_its_snapshot() {
    let mut rig = watched();
    rig.hosts[0].snapshot = Some((SNAPSHOT, vec![1; 1000]));
    let (client, any) = (rig.connect(), ClientMessage::Loaded { turn: ANY_SNAPSHOT });
    hello_with(&mut rig, client, any, Start::Snapshot { before: TurnNumber::MAX });
    rig.wait_ms(200);
    withdraw_through(&mut rig, 0);
    end(&mut rig);
    rig.wait_ms(100);
    assert_told(&rig, client);
}

/// A player resumes a match that has ended, and its `Loaded` arrives this long after its `Hello`.
fn name_it_late(ms: u64) {
    let mut rig = watched();
    withdraw_through(&mut rig, 0);
    end(&mut rig);
    let client = rig.player(0, 95);
    rig.wait_ms(ms);
    rig.says(client, &LOADED);
    rig.wait_ms(100);
    assert_told(&rig, client);
}

#[test]
fn the_last_turn_waits_for_a_snapshot_to_be_named_in_answer_to_the_welcome() {
    name_it_late(450);
}

#[test]
fn a_snapshot_goes_only_to_a_client_that_can_always_be_told_of_its_withdrawal() {
    let (any, start) =
        (ClientMessage::Loaded { turn: ANY_SNAPSHOT }, Start::Snapshot { before: TurnNumber::MAX });
    let mut rig = watched();
    rig.hosts[0].snapshot = Some((SNAPSHOT, vec![1; 1000]));
    let [silent, late] = [1000, 1001].map(|serial| {
        let (client, ticket) = (rig.connect(), &ticket(Grant::View { serial }));
        rig.says(client, &ClientMessage::Hello { version: VERSION, ticket, start });
        client
    });
    rig.says(late, &any);
    let prompt = rig.connect();
    hello_with(&mut rig, prompt, any, start);
    rig.wait_ms(300);
    assert_eq!(rig.clients[prompt].turns(), run(SNAPSHOT + 1..100));
    for client in [silent, late].map(|it| &rig.clients[it]) {
        assert!(client.snapshot().is_empty());
        assert_eq!(client.turns(), run(0..100));
    }
}

#[test]
fn the_last_turn_waits_only_briefly_and_only_if_a_snapshot_was_withdrawn() {
    for (is_withdrawn, wait_ms) in [(false, 50), (true, 600)] {
        let mut rig = watched();
        if is_withdrawn {
            withdraw_through(&mut rig, 0);
        }
        end(&mut rig);
        let clients = [rig.player(0, 95), rig.spectator(Start::Turn(95))];
        rig.wait_ms(wait_ms);
        assert_eq!(clients.map(|it| rig.clients[it].bye()), [Some(CloseReason::Ended); 2]);
    }
}

#[test]
fn a_standby_is_not_sent_the_last_turn_of_a_match_that_has_a_withdrawn_snapshot() {
    for (is_withdrawn, until) in [(false, 101), (true, 100)] {
        let mut rig = watched();
        let client = standby(&mut rig);
        if is_withdrawn {
            withdraw_through(&mut rig, 0);
        }
        end(&mut rig);
        rig.says(client, &ClientMessage::Fetch { from: 99, until: 200 });
        rig.wait_ms(100);
        assert_eq!(rig.clients[client].turns(), run(99..until));
    }
}

#[test]
fn a_withdrawal_from_a_follower_is_passed_on() {
    let mut rig = watched();
    let client = rig.player(0, 99);
    rig.says(client, &LOADED);
    rig.play(1);
    rig.hosts[0].silent = true;
    withdraw_through(&mut rig, 1);
    rig.wait_ms(300);
    assert_told(&rig, client);
}

#[test]
fn a_seat_is_told_once_it_is_no_backer_whatever_an_older_notice_says() {
    let mut rig = watched();
    let (client, feed) = (rig.player(0, 99), rig.hosts[0].feed.unwrap());
    rig.says(client, &LOADED);
    for backers in [1, 0, 1].map(SeatSet::from_bits) {
        let withdrawal = Withdrawal { turn: SNAPSHOT, backers };
        rig.host_says(0, &ToEdge::SnapshotWithdrawn { feed, withdrawal });
    }
    rig.play(1);
    assert_told(&rig, client);
}

#[test]
fn an_origin_is_told_of_every_withdrawal_once_and_is_no_arrival() {
    let mut rig = watched();
    let (origin, ticket) = (rig.connect(), &ticket(Grant::View { serial: 1000 }));
    let mut bytes = Vec::new();
    frame::put(
        &mut bytes,
        &ClientMessage::Hello { version: VERSION, ticket, start: Start::Turn(0) },
    );
    frame::put(&mut bytes, &ClientMessage::Loaded { turn: EVERY_SNAPSHOT });
    rig.edge.receive(rig.now, ConnId(origin), bytes.len(), &bytes);
    // Only the first of these uses its pass for the first time.
    [0, 90].into_iter().for_each(|from| _ = rig.spectator(Start::Turn(from)));
    rig.play(3);
    let stats = rig.edge.stats();
    assert_eq!((stats.spectators_arrived, stats.spectator_packets), (1, 30));

    withdraw_through(&mut rig, 0);
    rig.play(3);
    end(&mut rig);
    rig.wait_ms(1000);
    assert_told(&rig, origin);
    let withdrawal = |it| matches!(it, ServerMessage::Withdrawn { .. }).then_some(());
    assert_eq!(rig.clients[origin].pick(withdrawal).len(), 1);
    assert_eq!(rig.edge.stats().spectator_packets, 0);
}
