use crate::rig::*;

const REFUSED: Option<CloseReason> = Some(CloseReason::BadTicket);

fn ticket(generation: u32) -> String {
    let (grant, generation) = (Grant::Seat(Seat(0)), PassGeneration(generation));
    keys().sign(&Ticket { match_id: match_id(), grant, expires_unix_s: 1000, generation })
}

fn player(rig: &mut Rig, generation: u32) -> usize {
    let (client, ticket) = (rig.connect(), &ticket(generation));
    rig.says(client, &ClientMessage::Hello { version: VERSION, ticket, start: Start::Turn(0) });
    rig.wait_ms(20);
    client
}

fn fetching_standby(rig: &mut Rig, generation: u32) -> usize {
    let client = rig.connect();
    rig.says(client, &ClientMessage::Standby { version: VERSION, ticket: &ticket(generation) });
    rig.says(client, &ClientMessage::Fetch { from: 0, until: 99 });
    rig.wait_ms(20);
    client
}

#[test]
fn a_revocation_closes_the_seats_connection_and_its_standby_and_keeps_them_out() {
    let mut rig = Rig::new();
    let before = [player(&mut rig, 0), fetching_standby(&mut rig, 0)];
    let other_seat = rig.player(1, 0);
    rig.play(1);
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(0, &ToEdge::Revoked { feed, seat: Seat(0), below: PassGeneration(1) });
    let after = [player(&mut rig, 0), fetching_standby(&mut rig, 0)];
    rig.play(2);
    let got = |client: usize| (rig.clients[client].turns(), rig.clients[client].bye());
    assert_eq!(before.map(got), [(vec![0], REFUSED), (vec![0], REFUSED)]);
    assert_eq!(after.map(got), [(vec![], REFUSED), (vec![], REFUSED)]);
    assert_eq!(got(other_seat), (vec![0, 1, 2], None));
}

#[test]
fn an_old_pass_cannot_displace_the_substitute_at_an_edge_that_no_leader_has_told() {
    let mut rig = Rig::new();
    let old = player(&mut rig, 0);
    let new = [player(&mut rig, 1), fetching_standby(&mut rig, 1)];
    let old = [old, player(&mut rig, 0), fetching_standby(&mut rig, 0)];
    rig.acts(new[1], input(7));
    rig.play(1);
    assert_eq!(old.map(|client| rig.clients[client].bye()), [REFUSED; 3]);
    assert_eq!(new.map(|client| rig.clients[client].turns()), [[0], [0]]);
    let is_new = |message: &ToHost| match message {
        ToHost::Attach { generation, .. } | ToHost::Forward { generation, .. } => generation.0 == 1,
        _ => false,
    };
    assert_eq!(rig.hosts[0].count(is_new), 2);
}

#[test]
fn a_revocation_from_a_follower_stops_the_turns_that_it_relays() {
    let mut rig = Rig::new();
    let (thief, other_seat) = (player(&mut rig, 0), rig.player(1, 0));
    rig.play(1);
    rig.hosts[0].silent = true;
    rig.save_empty(1);
    let (feed, bytes) = (rig.hosts[0].feed.unwrap(), &rig.log[1].clone());
    rig.host_says(1, &ToEdge::Revoked { feed, seat: Seat(0), below: PassGeneration(1) });
    rig.host_says(1, &ToEdge::Relayed { feed, bytes });
    let standby = fetching_standby(&mut rig, 0);
    let got = |client: usize| (rig.clients[client].turns(), rig.clients[client].bye());
    let expected = [(vec![0], REFUSED), (vec![], REFUSED), (vec![0, 1], None)];
    assert_eq!([thief, standby, other_seat].map(got), expected);
}

#[test]
fn a_ticket_that_was_forged_ahead_of_a_reissue_goes_with_its_key() {
    let mut rig = Rig::new();
    let honest = rig.player(1, 0);
    let (idle, ticket) = (rig.connect(), &ticket(1));
    rig.says(idle, &ClientMessage::Standby { version: VERSION, ticket });
    let thief = [idle, player(&mut rig, 15)];
    rig.edge.set_keys(rig.now, TicketKeys::new([2; 32], vec![[1; 32]]));
    rig.play(1);
    assert_eq!(thief.map(|client| rig.clients[client].bye()), [None; 2]);

    rig.edge.set_keys(rig.now, TicketKeys::new([2; 32], Vec::new()));
    // The rig signs with the first key, so that one stands for the next.
    rig.edge.set_keys(rig.now, TicketKeys::new([2; 32], vec![[1; 32]]));
    let feed = rig.hosts[0].feed.unwrap();
    rig.host_says(0, &ToEdge::Revoked { feed, seat: Seat(0), below: PassGeneration(1) });
    let owner = player(&mut rig, 1);
    rig.play(1);
    assert_eq!(thief.map(|client| rig.clients[client].bye()), [Some(CloseReason::Unreachable); 2]);

    rig.edge.set_keys(rig.now, keys());
    rig.play(1);
    let got = |client: usize| (rig.clients[client].turns(), rig.clients[client].bye());
    assert_eq!([honest, owner].map(got), [(run(0..3), None), (run(0..3), None)]);
}
