use super::*;
use crate::admission::blocks::{Block, Grant, PLACES, RENEW_EVERY};
use ironfield_protocol::limits::spectator_packets_per_s;
use ironfield_protocol::{MatchId, NodeId};

const HOUR_S: u32 = 3600;

struct Cell {
    nodes: Vec<NodeLoad>,
    reservations: Reservations,
    now: Time,
}

fn match_of(cell: u16, seats: u8, turn_hz: u8) -> Watched {
    let id = MatchId::new(CellId(cell), GroupId([1; 6]), seats.into());
    Watched { id, packets_per_s: spectator_packets_per_s(seats, turn_hz), lifetime_s: HOUR_S }
}

impl Cell {
    /// Cell 0, of hosts with two cores.
    fn of_small_hosts(hosts: usize) -> Cell {
        Cell::of(with_cores(cell(hosts, 0), 1, 2))
    }

    fn of(mut nodes: Vec<NodeLoad>) -> Cell {
        nodes.iter_mut().zip(1..).for_each(|(node, id)| node.info.id = NodeId(id));
        Cell { nodes, reservations: Reservations::default(), now: Time::ZERO }
    }

    fn issues(&mut self, count: u32, watched: Watched) -> bool {
        let (capacity, demand) = (Capacity::of(&self.nodes).unwrap(), Demand::Spectators(count));
        self.reservations.reserve(self.now, &capacity, demand, Some(watched), RequestId(0)).is_ok()
    }

    /// Issues passes until they are refused, and returns how many.
    fn fill(&mut self, watched: Watched) -> usize {
        10 * (0..100_000).take_while(|_| self.issues(10, watched)).count()
    }

    fn unused(&mut self) -> u64 {
        self.reservations.promised(self.now, &Capacity::of(&self.nodes).unwrap());
        self.reservations.passes.count()
    }
}

#[test]
fn spectators_stop_where_a_host_would_give_them_more_than_their_part_of_its_thread() {
    for watched in [match_of(0, 2, 10), match_of(0, 160, 60)] {
        let at_each_of_two = Cell::of_small_hosts(3).fill(watched) as u64 / 2;
        let ms_per_s = at_each_of_two * u64::from(watched.packets_per_s) * STREAM.edge / 1_000_000;
        assert!((130..=150).contains(&ms_per_s), "{at_each_of_two} take {ms_per_s} ms a second");
    }
}

#[test]
fn spectators_get_no_time_that_players_would_need_after_a_failover() {
    let mut cell = Cell::of_small_hosts(3);
    cell.nodes.iter_mut().for_each(|node| load(node).effort.edge = 667);
    assert_eq!(cell.fill(match_of(0, 2, 10)), 0);
}

#[test]
fn an_unused_pass_counts_until_it_expires_or_its_match_is_over() {
    let (mut cell, watched) = (Cell::of_small_hosts(3), match_of(0, 2, 10));
    let room = cell.fill(watched);
    cell.now += Duration::from_secs(u64::from(HOUR_S) - 1);
    assert_eq!(cell.fill(watched), 0);
    cell.now += Duration::from_secs(1);
    assert_eq!(cell.fill(watched), room);

    let (passes, later) = (&mut cell.reservations.passes, cell.now + Duration::from_secs(5));
    let checks = [cell.now, later, later].map(|now| passes.next_to_check(now));
    assert_eq!(checks, [None, Some(watched.id), None]);
    passes.release_match(watched.id);
    assert_eq!(cell.fill(watched), room);
}

#[test]
fn spectators_who_come_and_go_leave_only_the_unused_passes_counted() {
    let mut cell = Cell::of_small_hosts(3);
    for _ in 0..100 {
        assert!(cell.issues(1000, match_of(0, 2, 10)));
        load(&mut cell.nodes[1]).spectators_arrived += 990;
    }
    assert_eq!(cell.unused(), 1000);
    // The node is silent for a while, is heard again, and then restarts.
    for (arrived, unused) in [(0, 1000), (99_000, 1000), (5, 1000), (15, 990)] {
        load(&mut cell.nodes[1]).spectators_arrived = arrived;
        assert_eq!(cell.unused(), unused);
    }
}

#[test]
fn a_busy_cell_of_the_league_takes_its_largest_audiences_and_keeps_room_for_its_own() {
    let mut cell = Cell::of_small_hosts(5);
    let effort = Effort { edge: 400, host: 100, players: 1500, ..Effort::default() };
    cell.nodes.iter_mut().for_each(|node| load(node).effort = effort);
    // No host of the league gets more than 800, of all matches together.
    let guests = cell.fill(match_of(7, 8, 10));
    assert!(guests >= 5 * 800, "{guests}");
    assert!(cell.fill(match_of(0, 8, 10)) >= guests);
}

#[test]
fn four_small_gateways_take_a_final_of_30_000() {
    let gateways = (3..7).map(|machine| node(machine, SOCKETS, 0));
    let nodes = with_cores(cell(3, 0).into_iter().chain(gateways).collect(), 1, 2);
    assert!(Cell::of(nodes).fill(match_of(0, 2, 10)) >= 30_000);
}

impl Cell {
    /// Issues one pass at a node as the server does. Returns whether it came from the block, or `None` if it is refused.
    fn issue_at(&mut self, block: &mut Block, watched: Watched) -> Option<bool> {
        let is_from_block =
            block.take(self.now, Grant { count: 1, watched, request: RequestId(0) });
        (is_from_block || self.issues(1, watched)).then_some(is_from_block)
    }

    fn renew(&mut self, node: u32, block: &mut Block) {
        let Some(renewal) = block.renew(NodeId(node)) else { return };
        let capacity = Capacity::of(&self.nodes).unwrap();
        let is_granted = self.reservations.renew_block(self.now, &capacity, &renewal);
        block.on_renewed(self.now, &renewal, is_granted);
    }
}

#[test]
fn nodes_with_blocks_fill_a_cell_exactly_and_seldom_ask_the_coordinator() {
    let watched = match_of(0, 2, 10);
    let mut plain = Cell::of_small_hosts(8);
    let room = (0..).take_while(|_| plain.issues(1, watched)).count();
    let (mut cell, mut blocks) = (Cell::of_small_hosts(8), <[Block; 3]>::default());
    let mut issued = Vec::new();
    for _each_second in 0..60 {
        for (node, block) in (1..).zip(&mut blocks) {
            issued.extend((0..100).filter_map(|_| cell.issue_at(block, watched)));
            assert!(issued.len() <= room);
            cell.renew(node, block);
        }
        cell.now += RENEW_EVERY;
    }
    assert_eq!(issued.len(), room);
    assert!(3 * issued.iter().filter(|&&is_from_block| is_from_block).count() > 2 * room);
}

#[test]
fn a_block_is_no_good_for_a_costlier_match_or_after_its_time() {
    let (mut cell, mut block) = (Cell::of_small_hosts(8), Block::default());
    let (cheap, costly) = (match_of(0, 2, 10), match_of(0, 2, 20));
    assert_eq!(cell.issue_at(&mut block, cheap), Some(false));
    cell.renew(1, &mut block);
    assert_eq!([cheap, costly].map(|it| cell.issue_at(&mut block, it)), [Some(true), Some(false)]);
    cell.now += 2 * RENEW_EVERY;
    assert_eq!(cell.issue_at(&mut block, cheap), Some(false));
}

#[test]
fn spectators_who_come_before_their_passes_are_reported_leave_none_unused() {
    let (mut cell, mut block, watched) =
        (Cell::of_small_hosts(8), Block::default(), match_of(0, 2, 10));
    cell.issue_at(&mut block, watched);
    cell.renew(1, &mut block);
    (0..99).for_each(|_| assert_eq!(cell.issue_at(&mut block, watched), Some(true)));
    load(&mut cell.nodes[1]).spectators_arrived = 100;
    assert_eq!(cell.unused(), u64::from(PLACES));
    cell.renew(1, &mut block);
    cell.now += Duration::from_secs(10);
    assert_eq!(cell.unused(), 0);
}
