//! Logins, dated goodbyes, and players that fall silent.

use crate::rig::*;

fn aside(rig: &mut Rig, client: usize, aside: Aside) {
    let mut bytes = Vec::new();
    aside.put(&mut bytes);
    rig.edge.receive(rig.now, ConnId(client), bytes.len(), &bytes);
}

/// Connects to seat 0 as a game that has had it before.
fn come_back(rig: &mut Rig, login: InputSeq, generation: u32) -> usize {
    let (match_id, grant, generation) =
        (match_id(), Grant::Seat(Seat(0)), PassGeneration(generation));
    let ticket = &keys().sign(&Ticket { match_id, grant, expires_unix_s: 1000, generation });
    let (client, mut bytes) = (rig.connect(), Vec::new());
    frame::put(
        &mut bytes,
        &ClientMessage::Hello { version: VERSION, ticket, start: Start::Turn(0) },
    );
    Aside::Login(login).put(&mut bytes);
    rig.edge.receive(rig.now, ConnId(client), bytes.len(), &bytes);
    rig.wait_ms(50);
    client
}

#[test]
fn an_earlier_game_does_not_displace_a_later_one_at_its_edge_unless_it_has_a_reissued_pass() {
    let mut rig = Rig::new();
    let later = rig.player(0, 0);
    rig.wait_ms(50);
    aside(&mut rig, later, Aside::Login(600));
    let earlier = come_back(&mut rig, 5, 0);
    let refusal = ServerMessage::Bye { why: CloseReason::Displaced, detail: SUPERSEDED };
    assert_eq!(rig.clients[earlier].messages(), [refusal]);
    assert_eq!(rig.clients[later].bye(), None);
    assert_eq!(rig.hosts[0].count(|it| matches!(it, ToHost::Login { login: 600, .. })), 1);
    rig.elect(1);
    rig.wait_ms(50);
    assert_eq!(rig.hosts[1].count(|it| matches!(it, ToHost::Attach { login: Some(600), .. })), 1);
    let reissued = come_back(&mut rig, 5, 1);
    assert_eq!(rig.clients[reissued].bye(), None);
}

#[test]
fn dates_reach_each_new_leader_and_a_refused_leave_reaches_none() {
    let mut rig = Rig::new();
    let player = rig.player(0, 0);
    rig.wait_ms(50);
    aside(&mut rig, player, Aside::Played(7));
    rig.says(player, &ClientMessage::Outcome(b"won"));
    aside(&mut rig, player, Aside::Played(9));
    rig.acts(player, Action::Leave);
    rig.wait_ms(50);
    rig.elect(1);
    rig.wait_ms(50);
    let leaves = |host: &Host| host.count(|it| matches!(it, ToHost::DatedLeave { played: 9, .. }));
    for host in &rig.hosts {
        let outcomes = host.count(|it| matches!(it, ToHost::Outcome { played: Some(7), .. }));
        assert_eq!((outcomes, leaves(host), host.actions()), (1, 1, vec![]));
    }
    let refusal = rig.hosts[1].received().into_iter().find_map(|it| match it {
        ToHost::Attach { feed, seat, conn, .. } => Some(ToEdge::LeaveRefused { feed, seat, conn }),
        _ => None,
    });
    rig.host_says(1, &refusal.unwrap());
    rig.elect(0);
    rig.wait_ms(50);
    assert!(rig.clients[player].messages().contains(&ServerMessage::LeaveRefused));
    assert_eq!((leaves(&rig.hosts[0]), rig.hosts[0].actions()), (1, vec![]));
}

#[test]
fn an_undated_outcome_or_leave_is_refused_unless_the_game_is_still_loading() {
    let leave = ClientMessage::Act(Action::Leave);
    for message in [leave, ClientMessage::Outcome(b"won"), ClientMessage::EarlyOutcome(b"won")] {
        for (has_login, is_ready) in [(false, false), (false, true), (true, true), (true, false)] {
            let mut rig = Rig::new();
            let player = rig.player(0, 0);
            rig.wait_ms(50);
            if has_login {
                aside(&mut rig, player, Aside::Login(1));
            }
            if is_ready {
                rig.acts(player, Action::Ready);
            }
            rig.says(player, &message);
            rig.wait_ms(50);
            let passed_on = rig.hosts[0].count(|it| {
                matches!(
                    it,
                    ToHost::DatedLeave { .. }
                        | ToHost::Outcome { .. }
                        | ToHost::Act { action: Action::Leave, .. }
                )
            });
            let says_why = |it: &ServerMessage| matches!(it, ServerMessage::Bye { why: CloseReason::Malformed, detail } if detail.contains("Played"));
            let is_refused = rig.clients[player].messages().iter().any(says_why);
            let is_loading = has_login && !is_ready;
            assert_eq!((is_refused, passed_on), (!is_loading, is_loading.into()), "{message:?}");
        }
    }
}

/// It is `Ready` by then, if it leaves while it reloads after a desync, or repeats a `Leave` from before it had caught up.
#[test]
fn the_undated_leave_of_an_sdk_of_fd37aaa1_is_passed_on() {
    for has_login in [true, false] {
        let mut rig = Rig::new();
        let player = rig.player(0, 0);
        rig.wait_ms(50);
        if has_login {
            aside(&mut rig, player, Aside::Login(1));
        }
        rig.acts(player, Action::Ready);
        rig.says(player, &ClientMessage::WantDeparture);
        rig.acts(player, Action::Leave);
        rig.wait_ms(50);
        let leaves = rig.hosts[0].count(|it| matches!(it, ToHost::DatedLeave { .. }));
        assert_eq!(leaves, usize::from(has_login));
    }
}

#[test]
fn the_leader_is_told_since_when_a_frozen_player_has_been_silent() {
    for (drop_after_s, timeout_ms) in [(30, 16_000), (10, 10_000), (1, 8000)] {
        let mut rig = Rig::new();
        rig.spec.drop_after_s = drop_after_s;
        let player = rig.player(0, 0);
        rig.wait_ms(u64::from(timeout_ms) - 100);
        assert_eq!(rig.clients[player].bye(), None);
        rig.wait_ms(200);
        let is_told = |it: &ToHost| matches!(*it, ToHost::Detach { silent_ms, .. } if silent_ms / 100 == timeout_ms / 100);
        assert_eq!(rig.hosts[0].count(is_told), 1, "{drop_after_s}");
    }
}
