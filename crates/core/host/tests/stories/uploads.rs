//! Seats upload snapshots that they never finish.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Order, Reply};
use ironfield_protocol::client::{Action, SnapshotClaim};
use ironfield_protocol::upstream::{FeedId, ToHost, Urgency};
use ironfield_protocol::{Digest, MatchSpec, NodeId, Seat};

const LEADER: NodeId = NodeId(1);
const FEED: FeedId = FeedId(1000);
const TURN: u32 = 100;
const LEN: u32 = 64 << 20;

/// A match whose eight seats have vouched for a snapshot of [`LEN`] bytes, which an edge then wants.
fn cell_that_wants_a_snapshot() -> Cell {
    let mut cell = Cell::new(3);
    let Ok(Reply::Id(match_id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec {
        seats: 8,
        snapshot_every_turns: TURN,
        snapshot_bytes_max: LEN,
        ..Default::default()
    };
    cell.call(LEADER, create_call(match_id, spec)).unwrap();
    let (feed, urgency) = (FEED, Urgency::Player);
    cell.tell(LEADER, &ToHost::Open { feed, match_id, from: Some(0), urgency });
    for seat in (0..8).map(Seat) {
        let (conn, generation) = (seat.0.into(), Default::default());
        cell.tell(
            LEADER,
            &ToHost::Attach {
                feed,
                seat,
                conn,
                epoch: None,
                generation,
                next_turn: None,
                login: None,
                link: None,
            },
        );
        cell.tell(LEADER, &ToHost::Act { feed, seat, action: Action::Ready });
    }
    cell.run_ms(100 * TURN + 500);
    let claim = SnapshotClaim { turn: TURN, hash: 7.into(), digest: Digest::of(&[]), len: LEN };
    for seat in (0..8).map(Seat) {
        cell.tell(LEADER, &ToHost::Act { feed, seat, action: Action::Vouch(claim) });
    }
    cell.run_ms(500);
    cell.tell(LEADER, &ToHost::FindSnapshot { feed, before: u32::MAX });
    cell.run_ms(100);
    cell
}

/// Five such uploads are more than a host holds. It asks for no large snapshot until it has shed one.
#[test]
fn a_host_that_is_full_of_unfinished_uploads_sheds_some_and_asks_another_seat() {
    let (mut cell, mut sent) = (cell_that_wants_a_snapshot(), [0; 8]);
    let megabyte = vec![0; 1 << 20];
    for _ in 0..15 {
        for seat in cell.asked_to_upload.clone() {
            // Each seat sends most of it at once, and then a byte a second so as not to stall.
            let sent = &mut sent[seat.index()];
            let (count, bytes) = if *sent == 0 { (55, &megabyte[..]) } else { (1, &megabyte[..1]) };
            for _ in 0..count {
                let action = Action::Upload { turn: TURN, packed_len: LEN, offset: *sent, bytes };
                cell.tell(LEADER, &ToHost::Act { feed: FEED, seat, action });
                *sent += bytes.len() as u32;
            }
        }
        cell.run_ms(1000);
    }
    assert!(cell.asked_to_upload.len() > 5, "it asked only {:?}", cell.asked_to_upload);
}

#[test]
fn a_follower_tells_of_a_withdrawal_once_and_ahead_of_the_later_turns_that_it_relays() {
    let mut cell = Cell::new(3);
    let Ok(Reply::Id(room)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { seats: 2, snapshot_every_turns: 20, ..Default::default() };
    cell.call(LEADER, create_call(room, spec)).unwrap();
    let (feed, generation) = (FeedId(1000), Default::default());
    cell.tell(LEADER, &ToHost::Open { feed, match_id: room, from: None, urgency: Urgency::Player });
    let all_say = |cell: &mut Cell, action| {
        for seat in [Seat(0), Seat(1)] {
            let conn = seat.0.into();
            cell.tell(
                LEADER,
                &ToHost::Attach {
                    feed,
                    seat,
                    conn,
                    epoch: None,
                    generation,
                    next_turn: None,
                    login: None,
                    link: None,
                },
            );
            cell.tell(LEADER, &ToHost::Act { feed, seat, action });
        }
    };
    all_say(&mut cell, Action::Ready);
    cell.run_ms(3000);
    let claim = SnapshotClaim { turn: 20, hash: 7.into(), digest: Digest::default(), len: 1 };
    all_say(&mut cell, Action::Vouch(claim));
    cell.run_ms(500);
    let from = cell.turns.len();
    cell.ask_for_relay(NodeId(2), room, from);
    let removal = Call::Officiate(room, Order::Remove(Seat(0), generation));
    let Ok(Reply::Status(status)) = cell.call(LEADER, removal) else { panic!("refused") };
    cell.run_ms(500);
    let [relayed] = cell.relayed_before_withdrawals[..] else { panic!("not told once") };
    assert!(from + relayed <= status.room.turns as usize && relayed < cell.relayed.len());
}
