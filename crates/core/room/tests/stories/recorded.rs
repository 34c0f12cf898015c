use crate::table::{TRUE, Table, claim, spec};
use ironfield_core_room::{Order, PreloadError, Room, UploadPolicy};
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::Action;
use ironfield_protocol::format::Format;
use ironfield_protocol::turn::{Divergence, Event, Input, TurnWriter};
use ironfield_protocol::{Link, MatchSpec, PassGeneration, Seat, SeatSet};

/// The turns of a match that had one input and was ended after turn 1,300.
fn log() -> Vec<Vec<u8>> {
    let mut table = Table::playing(spec(3));
    table.act(0, Action::Input { seq: 5000, payload: b"old", not_before: 0 });
    table.run_through(1300);
    table.sequencer.request_end();
    table.run(30);
    table.turns
}

fn resumed() -> Table {
    let mut room = Room::new(spec(3), true);
    log()[..=1300].iter().for_each(|turn| room.preload(turn, Format::NEWEST).unwrap());
    assert_eq!(room.phase(), Phase::Loading);
    room.finish_loading();
    Table::around(room, UploadPolicy::OnDemand)
}

#[test]
fn a_recorded_match_plays_on_with_its_input_numbers() {
    let mut table = resumed();
    table.seat_everyone();
    (5000..=5001)
        .for_each(|seq| table.act(0, Action::Input { seq, payload: b"new", not_before: 0 }));
    table.run(1);
    assert_eq!(table.inputs(), [(1301, 0, 5001)]);
}

#[test]
fn a_substitute_is_not_ready_because_the_player_before_it_was() {
    let mut table = resumed();
    table.join(1);
    table.run(1);
    let (seat, token) = (Seat(1), Default::default());
    let generation = PassGeneration(table.room.pass_generation(seat).0 + 1);
    table.order(Order::Reissue { seat, generation, player: None, token }).unwrap();
    [0, 2].into_iter().for_each(|seat| table.join(seat));
    table.sequencer.attach(table.now, seat);
    table.run(10);
    assert_eq!(table.room.phase(), Phase::Waiting);
    table.act(1, Action::Ready);
    table.run(1);
    assert_eq!(table.room.phase(), Phase::Playing);
}

#[test]
fn its_snapshot_votes_stay_open_while_the_players_replay_it() {
    let mut table = resumed();
    for seat in 0..3 {
        table.run(100);
        assert_eq!(table.room.status().snapshots, [0u32; 0]);
        table.sequencer.attach(table.now, Seat(seat));
        (0..=130).for_each(|n| table.report(seat, n * 10, TRUE));
        table.act(seat, Action::Vouch(claim(1200, TRUE, b"state")));
    }
    table.run(1);
    assert_eq!((table.room.phase(), table.room.status().snapshots), (Phase::Waiting, vec![1200]));
}

#[test]
fn a_bad_log_is_refused_by_turn_and_changes_nothing() {
    let (log, mut room) = (log(), Room::new(spec(3), true));
    let mut foreign_turn = Vec::new();
    let mut writer = TurnWriter::new(&mut foreign_turn, 0);
    writer.input(Input { seat: Seat(3), seq: 1, payload: b"" });
    writer.finish(Link::genesis(&spec(3)));

    assert_eq!(room.preload(b"not a turn at all", Format::NEWEST), Err(PreloadError::Malformed(0)));
    assert_eq!(
        room.preload(&log[1], Format::NEWEST),
        Err(PreloadError::OutOfPlace { expected: 0, found: 1 })
    );
    assert_eq!(room.preload(&foreign_turn, Format::NEWEST), Err(PreloadError::BadInput(0)));
    assert_eq!(room, Room::new(spec(3), true));
    assert_eq!(
        log.iter().try_for_each(|turn| room.preload(turn, Format::NEWEST)),
        Err(PreloadError::Ends(1301))
    );

    let mut other = Room::new(MatchSpec { seed: 1, ..spec(3) }, true);
    assert_eq!(other.preload(&log[0], Format::NEWEST), Err(PreloadError::BrokenChain(0)));
    assert_eq!(
        Room::new(spec(3), false).preload(&log[0], Format::NEWEST),
        Err(PreloadError::NotLoading)
    );
}

#[test]
fn a_log_is_refused_if_an_event_names_a_seat_that_the_match_lacks() {
    let (seat, seats) = (Seat(3), SeatSet::from_bits(0b1000));
    let flag = |minority, hashes| Event::Diverged(Divergence { turn: 0, minority, hashes });
    for event in [
        Event::Left { seat: Seat(200) },
        Event::Joined { seat },
        Event::Dropped { seat },
        Event::Started { present: seats },
        Event::Lagging { seats },
        Event::PauseAsked { seats },
        flag(seats, vec![]),
        flag(SeatSet::EMPTY, vec![(seat, TRUE.into())]),
    ] {
        let mut turn = Vec::new();
        let mut writer = TurnWriter::new(&mut turn, 0);
        writer.event(event);
        writer.finish(Link::genesis(&spec(3)));
        assert_eq!(
            Room::new(spec(3), true).preload(&turn, Format::NEWEST),
            Err(PreloadError::NoSuchSeat(0))
        );
    }
}

#[test]
fn the_flags_of_a_recorded_log_are_not_the_new_matchs() {
    let hashes = vec![(Seat(0), TRUE.into()), (Seat(1), 666.into())];
    let mut turn = Vec::new();
    let mut writer = TurnWriter::new(&mut turn, 0);
    writer.event(Event::Diverged(Divergence { turn: 0, minority: SeatSet::EMPTY, hashes }));
    writer.finish(Link::genesis(&spec(2)));
    let mut room = Room::new(spec(2), true);
    room.preload(&turn, Format::NEWEST).unwrap();
    assert_eq!(room.status().divergences, []);
}
