use crate::rig::*;

#[test]
fn a_late_joiner_goes_from_pages_to_live_turns_without_a_seam() {
    let mut rig = Rig::new();
    rig.save_empty(2550);
    let player = rig.player(0, 7);
    for _ in 0..200 {
        rig.save_empty(1);
        rig.wait_ms(5);
    }
    assert_eq!(rig.clients[player].turns(), run(7..2750));
}

#[test]
fn a_reader_that_stops_is_sent_nothing_and_later_gets_it_all() {
    let mut rig = Rig::new();
    let (deaf, other) = (rig.player(0, 0), rig.player(1, 0));
    rig.wait_ms(20);
    rig.edge.blocked(rig.now, ConnId(deaf));
    rig.play(120);
    assert_eq!((rig.clients[deaf].turns(), rig.clients[other].turns()), (vec![], run(0..120)));

    rig.edge.unblocked(rig.now, ConnId(deaf));
    rig.wait_ms(50);
    assert_eq!(rig.clients[deaf].turns(), run(0..120));
    assert!(rig.hosts[0].count(|m| matches!(m, ToHost::Fetch { .. })) > 0, "the ring never forgot");
}

#[test]
fn the_end_comes_after_every_turn_even_for_one_who_joins_after_it() {
    let mut rig = Rig::new();
    let early = rig.player(0, 0);
    rig.wait_ms(20);
    rig.save_empty(300);
    rig.save(|turn| turn.event(Event::Ended { hashes: Vec::new() }));
    rig.wait_ms(2000);
    assert_eq!(rig.edge.stats().feeds, 0);
    let late = rig.player(1, 0);
    rig.wait_ms(100);
    for client in [early, late].map(|client| &rig.clients[client]) {
        assert_eq!((client.turns(), client.bye()), (run(0..301), Some(CloseReason::Ended)));
    }
}

#[test]
fn the_page_cache_keeps_to_its_budget_and_still_serves() {
    let mut rig = Rig::with(Settings { page_cache_bytes: 8000, ..Settings::default() });
    rig.save_empty(5000);
    let players = [rig.player(0, 0), rig.player(1, 2500)];
    rig.wait_ms(1000);
    assert!(rig.edge.stats().cache_bytes <= 8000);
    assert_eq!(players.map(|player| rig.clients[player].turns()), [run(0..5000), run(2500..5000)]);
}
