use crate::rig::Rig;
use ironfield_client::Trace;
use ironfield_protocol::client::{CloseReason, ServerMessage};

#[test]
fn a_false_alarm_costs_no_turn_and_plays_none_twice() {
    let mut rig = Rig::playing(5);
    rig.wait(500);
    rig.live(0, 3);
    assert_eq!((rig.conns.len(), rig.played.len()), (2, 8));
    rig.bye(0, CloseReason::Displaced);
    rig.welcome(1);
    rig.deliver(1, 5);
    rig.live(1, 2);
    assert_eq!(rig.played, (0..10).collect::<Vec<_>>());
    let repeats =
        rig.traces.iter().filter(|trace| matches!(trace, Trace::Turn { repeat: true, .. }));
    assert_eq!(repeats.count(), 3);
}

#[test]
fn an_attempt_that_connects_runs_alone_for_longer_only_in_an_outage() {
    let mut rig = Rig::playing(5);
    rig.hang_up(0);
    for (conn, wait_ms) in [(1, 0), (2, 1700), (3, 450)] {
        rig.wait(wait_ms);
        rig.session.connected(rig.now, rig.conns[conn].id);
    }
    assert_eq!(rig.conns[3].dialed_ms - rig.conns[2].dialed_ms, 250);
    rig.hang_up(1);
    rig.wait(1990);
    assert_eq!(rig.conns.len(), 4);
    rig.wait(20);
    assert_eq!(rig.conns.len(), 5);
}

#[test]
fn a_client_that_is_not_reading_does_not_blame_the_edge_and_pings_when_silent() {
    let mut rig = Rig::playing(0);
    let before = rig.conns[0].messages().len();
    rig.session.hold_reading(rig.now, true);
    rig.wait(11_000);
    rig.session.hold_reading(rig.now, false);
    rig.wait(300);
    assert_eq!((rig.conns.len(), rig.conns[0].messages().len() - before), (1, 2));
}

#[test]
fn inputs_that_waited_out_an_outage_get_time_to_be_acknowledged() {
    let mut rig = Rig::playing(5);
    rig.wait(1200);
    rig.session.set_unheard_from(rig.now);
    rig.say(0, ServerMessage::Alive);
    rig.hang_up(1);
    let before = rig.conns.len();
    rig.live(0, 24);
    assert_eq!(rig.conns.len(), before);
    rig.live(0, 2);
    assert_eq!(rig.conns.len(), before + 1);
}
