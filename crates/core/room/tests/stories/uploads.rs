//! Large snapshots, whose uploads together are more than their host has room for.

use crate::table::{TRUE, Table, claim, spec};
use ironfield_core_room::Sequencer;
use ironfield_protocol::client::Action;
use ironfield_protocol::{Digest, TurnNumber};
use std::sync::LazyLock;

const LEN: usize = 12_000_000;
/// The bytes of a tick, at which an upload takes 15 s.
const RATE: usize = 80_000;

/// A state that does not compress, and its packed form.
static STATE: LazyLock<[Vec<u8>; 2]> = LazyLock::new(|| {
    let state = Vec::from_iter((0u32..).flat_map(|at| Digest::of(&at.to_le_bytes()).0).take(LEN));
    let packed = lz4_flex::block::compress(&state);
    [state, packed]
});

/// A match whose seats all have the state of turn 600, and upload it whenever they are asked.
struct Match {
    table: Table,
    /// For each request, how much has been sent.
    sent: Vec<usize>,
}

impl Match {
    fn new(seats: u8) -> Match {
        let mut table = Table::playing(spec(seats));
        table.run_through(600);
        let claim = claim(600, TRUE, &STATE[0]);
        (0..seats).for_each(|seat| table.act(seat, Action::Vouch(claim)));
        table.run(10);
        Match { table, sent: Vec::new() }
    }

    fn tick(&mut self, rate: usize) {
        let packed = &STATE[1];
        self.sent.resize(self.table.asked.len(), 0);
        for (at, sent) in self.sent.iter_mut().enumerate() {
            let (seat, turn) = self.table.asked[at];
            let is_replaced = self.table.asked[at + 1..].contains(&(seat, turn));
            let (offset, bytes) = (*sent as u32, &packed[*sent..packed.len().min(*sent + rate)]);
            if !bytes.is_empty() && !is_replaced {
                let packed_len = packed.len() as u32;
                self.table.act(seat, Action::Upload { turn, packed_len, offset, bytes });
                *sent += bytes.len();
            }
        }
        self.table.run(1);
    }

    /// Asks for the snapshot to be archived, and returns whether that has been answered, and how.
    fn save(&mut self) -> Option<bool> {
        let Table { sequencer, room, now, .. } = &mut self.table;
        match sequencer.archive_snapshot(*now, room, 601) {
            std::task::Poll::Ready(turn) => Some(turn.is_some()),
            std::task::Poll::Pending => None,
        }
    }

    fn shed_all(&mut self) {
        Sequencer::shed_uploads(&mut [&mut self.table.sequencer], self.table.now, 0);
    }
}

fn run_within(matches: &mut [Match], len_max: usize, ticks: u32) {
    for _ in 0..ticks {
        matches.iter_mut().for_each(|it| it.tick(RATE));
        let now = matches[0].table.now;
        let mut rooms = Vec::from_iter(matches.iter_mut().map(|it| &mut it.table.sequencer));
        assert!(Sequencer::shed_uploads(&mut rooms, now, len_max as u32) as usize <= len_max);
    }
}

#[test]
fn only_one_more_seat_is_asked_while_an_upload_is_steady() {
    let mut game = [Match::new(32)];
    game[0].table.find_snapshot(TurnNumber::MAX);
    run_within(&mut game, 32 * LEN, 155);
    assert_eq!((&game[0].table.found[..], game[0].table.asked.len()), (&[Some(600)][..], 2));
}

#[test]
fn a_host_with_room_for_one_upload_of_each_match_delays_none() {
    let mut matches = [(); 4].map(|()| Match::new(8));
    matches.iter_mut().for_each(|it| it.table.find_snapshot(TurnNumber::MAX));
    run_within(&mut matches, 4 * STATE[1].len(), 155);
    assert!(matches.iter().all(|it| it.table.found == [Some(600)]));
}

#[test]
fn a_host_with_room_for_a_few_uploads_lets_those_finish() {
    let mut matches = [(); 6].map(|()| Match::new(8));
    matches.iter_mut().for_each(|it| it.table.find_snapshot(TurnNumber::MAX));
    run_within(&mut matches, 2 * STATE[1].len(), 155);
    assert!(matches.iter().any(|it| it.table.found == [Some(600)]));
}

#[test]
fn a_save_waits_for_the_seats_whose_uploads_the_host_had_no_room_for() {
    let mut game = Match::new(2);
    for tick in 0.. {
        // This is for longer than a search goes on.
        if tick < 500 && tick % 30 == 29 {
            game.shed_all();
        }
        match game.save() {
            Some(is_saved) => return assert!(is_saved, "given up at tick {tick}"),
            None => game.tick(RATE),
        }
    }
}

#[test]
fn a_save_whose_uploads_are_always_given_up_ends_after_ten_minutes() {
    let mut game = Match::new(2);
    let is_over = |_: &u32| {
        game.tick(RATE);
        game.shed_all();
        game.save().is_some()
    };
    let ticks = (0..7000).find(is_over);
    assert!(matches!(ticks, Some(5990..6020)), "{ticks:?}");
}

#[test]
fn a_save_goes_on_with_another_seat_when_its_uploaders_leave_late() {
    let mut game = Match::new(8);
    for tick in 0.. {
        if tick == 450 {
            game.table.asked.clone().into_iter().take(2).for_each(|it| game.table.vanish(it.0));
            game.sent[..2].fill(STATE[1].len());
        }
        match game.save() {
            Some(is_saved) => return assert!(is_saved && tick > 450, "over at tick {tick}"),
            None => game.tick(25_000),
        }
    }
}
