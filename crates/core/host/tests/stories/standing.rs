//! Which matches count as standing still.

use crate::cell::{Cell, create_call};
use ironfield_core_host::{Call, Order, Reply};
use ironfield_protocol::{MatchId, MatchSpec, NodeId};

fn standing(cell: &mut Cell, host: NodeId, id: MatchId) -> Option<u32> {
    cell.overview(host).groups.iter().find(|it| it.id == id.group())?.matches_standing
}

#[test]
fn a_survivor_counts_the_running_matches_but_not_paused_or_unstarted_ones_even_after_a_restart() {
    let mut cell = Cell::new(3);
    let (paused, _) = cell.play();
    cell.call(NodeId(1), Call::Officiate(paused, Order::Pause { limit_s: 3600, after: 0 }))
        .unwrap();
    for start_timeout_s in [0, 0, 600] {
        let Ok(Reply::Id(id)) = cell.call(NodeId(1), Call::Allocate) else { panic!("no id") };
        assert_eq!(id.group(), paused.group());
        let spec = MatchSpec { start_timeout_s, abandon_after_s: 86_400, ..Default::default() };
        cell.call(NodeId(1), create_call(id, spec)).unwrap();
    }
    cell.run_ms(3000);
    assert_eq!(standing(&mut cell, NodeId(3), paused), Some(0));

    [1, 2].into_iter().for_each(|host| cell.stop(NodeId(host)));
    cell.run_ms(2500);
    assert_eq!(standing(&mut cell, NodeId(3), paused), Some(2));
    cell.restart(NodeId(3));
    cell.run_ms(2500);
    assert_eq!(standing(&mut cell, NodeId(3), paused), Some(2));

    [1, 2].into_iter().for_each(|host| cell.restart(NodeId(host)));
    cell.run_ms(5000);
    assert_eq!(standing(&mut cell, NodeId(3), paused), Some(0));
}
