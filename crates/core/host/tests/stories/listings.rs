//! A leader keeps its matches' names for listings, which must still show every change.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Order, Reply};
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{MatchId, MatchSpec, NodeId, PassGeneration, Seat};

const LEADER: NodeId = NodeId(1);

fn create(cell: &mut Cell, players: [&str; 2]) -> MatchId {
    let Ok(Reply::Id(id)) = cell.call(LEADER, Call::Allocate) else { panic!("no id") };
    let spec = MatchSpec { start_timeout_s: 0, ..MatchSpec::with_seats(2) };
    let mut call = create_call(id, spec);
    if let Call::Create { registration, .. } = &mut call {
        let players = players.map(String::from).into();
        *registration = Registration { players, ..Registration::default() };
    }
    cell.call(LEADER, call).unwrap();
    id
}

fn list(cell: &mut Cell, search: &str) -> Vec<MatchId> {
    let list = Call::List { after: None, search: search.into(), phase: None, limit: 10 };
    let Ok(Reply::Matches(listing)) = cell.call(LEADER, list) else { panic!("no listing") };
    listing.matches.iter().map(|status| status.id).collect()
}

#[test]
fn a_crowd_of_listings_walks_the_rooms_once_and_misses_no_new_match_or_player() {
    let mut cell = Cell::configured(3, |it| it.compact_every = std::time::Duration::from_secs(600));
    let first = create(&mut cell, ["ada", "bob"]);
    assert_eq!(list(&mut cell, "ada"), [first]);
    {
        cov_mark::check_count!(names_of_a_group_gathered, 0);
        for _ in 0..20 {
            cell.run_ms(100);
            assert_eq!((list(&mut cell, "Bob"), list(&mut cell, "cy")), (vec![first], vec![]));
        }
    }
    let second = create(&mut cell, ["cy", "dee"]);
    assert_eq!(list(&mut cell, "cy"), [second]);

    let (seat, generation, player) = (Seat(0), PassGeneration(1), Some("eve".into()));
    let reissue = Order::Reissue { seat, generation, player, token: 1 };
    cell.call(LEADER, Call::Officiate(first, reissue)).unwrap();
    assert_eq!(list(&mut cell, "eve"), [first]);
    assert_eq!(list(&mut cell, ""), [first.min(second), first.max(second)]);
}
