//! A matchmaker with an endless queue fills a model of a cell, whose hosts each run admission.

use super::*;

const GROUP: GroupId = GroupId([1; 6]);
const SEATS: u64 = 5;

#[derive(Default)]
struct Host {
    limit: Limit,
    reservations: Reservations,
    meter: EffortMeter,
    worked: Duration,
}

struct Cell {
    nodes: Vec<NodeLoad>,
    hosts: Vec<Host>,
    now: Time,
    turn_hz: u8,
    /// What a seat costs the edges in a second.
    cost: Duration,
    /// The seats that have been admitted, and those that the hosts have heard of.
    seats: u64,
    shown: u64,
    /// The matchmaker stops at this many.
    wanted: u64,
    /// A host with more players than this is short of packets.
    link_carries: u64,
}

impl Cell {
    /// Hosts of one core each, whose seats cost `cost_us` in a second. They are charged 140 at ten turns a second.
    fn new(hosts: usize, cost_us: u64) -> Cell {
        let mut cell = Cell {
            nodes: Vec::new(),
            hosts: Vec::new(),
            now: Time::ZERO,
            turn_hz: 10,
            cost: Duration::from_micros(cost_us),
            seats: 0,
            shown: 0,
            wanted: u64::MAX,
            link_carries: u64::MAX,
        };
        cell.grow_to(hosts);
        cell
    }

    /// Three hosts that have taken all that they will.
    fn full() -> Cell {
        let mut cell = Cell::new(3, 280);
        cell.run(120, 100);
        cell
    }

    fn grow_to(&mut self, hosts: usize) {
        let new = (self.nodes.len()..hosts).map(|machine| node(machine, 200_000, 200_000));
        self.nodes.extend(with_cores(new.collect(), 1, 1));
        self.hosts.resize_with(hosts, Host::default);
    }

    fn kill(&mut self, host: usize) {
        self.hosts[host] = Host::default();
        self.nodes[host].serving = false;
        let load = load(&mut self.nodes[host]);
        *load = Load { limits: load.limits, ..Load::default() };
    }

    /// The share of two cores that the seats would take.
    fn percent(&self) -> u64 {
        self.seats * self.cost.as_micros() as u64 / 20_000
    }

    /// Runs for some seconds, in which the seats seem to cost this share of what they do.
    fn run(&mut self, seconds: u64, percent: u32) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            self.report(percent);
            self.shown = self.seats;
            let coordinator = self.nodes.iter().position(|it| it.serving).unwrap();
            for at in Vec::from_iter((0..self.nodes.len()).filter(|&at| self.nodes[at].serving)) {
                self.ask(at, at == coordinator);
            }
        }
    }

    fn report(&mut self, percent: u32) {
        let (at, seats) = (self.now, self.shown as u32);
        let players = self.shown / self.nodes.iter().filter(|it| it.serving).count() as u64;
        let seat_turns = seats * packets_per_s(SEATS as u8, self.turn_hz);
        let size =
            GroupSize { id: GROUP, rooms: 0, seats, seat_turns, seat_turns_sent: seat_turns };
        for (node, host) in self.nodes.iter_mut().zip(&mut self.hosts).filter(|it| it.0.serving) {
            host.worked += self.cost * players as u32 * percent / 100;
            let (load, edge) = (load(node), host.worked);
            let link = 1000 * u64::from(players > self.link_carries);
            load.effort = host.meter.measure(at, || Reading {
                at,
                edge,
                link,
                players,
                ..Reading::default()
            });
            load.groups = host.meter.measure_groups(at, &[size]);
            (load.players, load.socket_clients) = (players, players / 1000);
            load.seat_turns_max = host.limit.kept();
        }
    }

    fn ask(&mut self, at: usize, is_coordinator: bool) {
        let Host { limit, reservations, .. } = &mut self.hosts[at];
        let mut capacity = Capacity::of(&self.nodes).unwrap();
        limit.apply(self.now, &self.nodes, &mut capacity);
        if !is_coordinator {
            return reservations.note_deferring(self.now);
        }
        let demand = Demand::Match { seats: SEATS as u8, turn_hz: self.turn_hz };
        while self.seats < self.wanted
            && !reservations.must_wait(self.now, &capacity, demand)
            && reservations.reserve(self.now, &capacity, demand, None, RequestId(0)).is_ok()
        {
            self.seats += SEATS;
        }
    }
}

#[test]
fn a_cell_fills_to_three_fifths_of_what_two_hosts_have_even_if_seats_cost_twice_their_charge() {
    for cost_us in [80, 140, 280] {
        let mut cell = Cell::new(3, cost_us);
        cell.run(60, 100);
        assert!((57..=61).contains(&cell.percent()), "{}% at {cost_us} µs", cell.percent());
    }
}

#[test]
fn a_rush_of_seats_that_cost_three_times_their_charge_leaves_two_hosts_able_to_carry_it() {
    let mut cell = Cell::new(3, 420);
    cell.run(60, 100);
    assert!(cell.percent() <= 100, "{}%", cell.percent());
}

#[test]
fn a_rush_of_slow_matches_is_charged_for_its_inputs() {
    let mut cell = Cell { turn_hz: 1, ..Cell::new(3, 80) };
    cell.run(60, 100);
    assert!((57..=61).contains(&cell.percent()), "{}%", cell.percent());
}

#[test]
fn no_lull_of_up_to_ten_seconds_lets_a_match_into_a_full_cell() {
    for (seconds, percent) in [(1, 50), (2, 0), (10, 0), (10, 90)] {
        let mut cell = Cell::full();
        let full = cell.seats;
        cell.run(seconds, percent);
        cell.run(60, 100);
        assert!(cell.seats <= full + full / 100, "{full} became {} after {seconds} s", cell.seats);
    }
}

#[test]
fn the_next_coordinator_keeps_the_limit_though_full_threads_make_seats_look_cheap() {
    let mut cell = Cell::full();
    let full = cell.seats;
    cell.kill(0);
    cell.run(600, 70);
    assert!(cell.seats <= full + full / 100, "{full} became {}", cell.seats);
}

#[test]
fn the_limit_outlasts_a_restart_of_every_host_in_turn() {
    let mut cell = Cell::full();
    let full = cell.seats;
    for host in [0, 1, 2, 0] {
        cell.kill(host);
        cell.run(3, 70);
        cell.nodes[host].serving = true;
        cell.run(8, 70);
    }
    assert!(cell.seats <= full + full / 100, "{full} became {}", cell.seats);
}

#[test]
fn a_full_cell_takes_no_more_after_all_its_hosts_restart_at_once() {
    let mut cell = Cell::full();
    let full = cell.seats;
    (0..3).for_each(|host| cell.kill(host));
    cell.nodes.iter_mut().for_each(|node| node.serving = true);
    cell.run(3, 0);
    cell.run(60, 100);
    assert!(cell.seats <= full + full / 100, "{full} became {}", cell.seats);
}

#[test]
#[should_panic(expected = "no host remembers the limit")]
fn a_full_cell_takes_no_more_after_all_its_hosts_restart_though_its_players_return_late() {
    let mut cell = Cell::full();
    let full = cell.seats;
    (0..3).for_each(|host| cell.kill(host));
    cell.nodes.iter_mut().for_each(|node| node.serving = true);
    cell.run(20, 0);
    assert!(cell.seats <= full + full / 100, "no host remembers the limit");
}

#[test]
#[should_panic(expected = "a link's limit is learnt only by passing it")]
fn a_new_cell_takes_no_more_players_than_two_of_its_three_links_carry() {
    let mut cell = Cell { link_carries: 2000, ..Cell::new(3, 140) };
    cell.run(60, 100);
    assert!(cell.seats <= 4000, "a link's limit is learnt only by passing it");
}

#[test]
fn an_idle_cell_fills_with_a_host_dead() {
    let mut cell = Cell::new(3, 140);
    cell.kill(2);
    cell.run(30, 100);
    assert!((55..=61).contains(&cell.percent()), "{}%", cell.percent());
}

#[test]
fn a_cell_that_doubles_uses_its_new_hosts_within_a_minute() {
    for wanted in [0, 1000, u64::MAX] {
        let mut cell = Cell { wanted, ..Cell::new(3, 280) };
        cell.run(120, 100);
        cell.grow_to(6);
        cell.wanted = u64::MAX;
        cell.run(60, 100);
        // Five cores are left, and a sixth of the work counts twice.
        assert!((165..=180).contains(&cell.percent()), "{}% from {wanted}", cell.percent());
    }
}

#[test]
fn the_cell_of_the_burst_takes_its_12_000_matches_within_half_a_minute() {
    let mut cell = Cell { wanted: 82_000, ..Cell::new(4, 120) };
    cell.nodes = with_cores(cell.nodes, 5, 16);
    cell.run(30, 100);
    assert_eq!(cell.seats, 82_000);
}

#[test]
fn hosts_that_miss_their_coordinator_give_out_only_a_quarter_of_the_room_between_them() {
    let (capacity, now) = (Capacity::of(&with_cores(cell(6, 0), 1, 1)).unwrap(), Time::ZERO);
    let (room, demand) = (
        capacity.load(Amount::default()).seats_free.unwrap(),
        Demand::Match { seats: 5, turn_hz: 10 },
    );
    let mut reservations = Reservations::default();
    reservations.note_deferring(now);
    while !reservations.must_wait(now, &capacity, demand) {
        reservations.reserve(now, &capacity, demand, None, RequestId(0)).unwrap();
    }
    let between_them = 6 * reservations.promised(now, &capacity).seats;
    assert!((room / 5..=room / 4 + 30).contains(&between_them), "{between_them} of {room}");
    assert!(!reservations.must_wait(now, &capacity, Demand::Spectators(100)));
    assert!(!reservations.must_wait(now + MATCH_SHOWS_WITHIN, &capacity, demand));
}
