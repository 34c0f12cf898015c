use super::*;

const SEATS_MAX: u32 = 1500;
const GROUP: Load = Load { rooms: 100, seats: 500, seats_on_tcp: 0 };

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A host that leads groups of 100 rooms of five, reduced to their schedules.
struct Host {
    now: Time,
    cohorts: Cohorts,
    /// Each group's rate and schedule, and the number of turns that it has closed.
    groups: Vec<(u8, Pace, u32)>,
}

impl Host {
    /// Each group is given as its rate and the microsecond of its first close.
    fn new(groups: impl IntoIterator<Item = (u8, u64)>) -> Host {
        let now = Time::ZERO + ms(1000);
        let group = |(hz, first_us): (u8, u64)| {
            let first = now + Duration::from_micros(first_us);
            (hz, Pace::after(Time::ZERO, first, ms(1000) / hz.into()), 0)
        };
        Host {
            now,
            cohorts: Cohorts::new(SEATS_MAX),
            groups: groups.into_iter().map(group).collect(),
        }
    }

    /// Runs for `seconds`, waking `late()` after each deadline. Returns the fewest turns of a group.
    fn run(&mut self, seconds: u64, mut late: impl FnMut() -> Duration) -> u32 {
        let turns_per_s = self.groups.iter().map(|group| GROUP.rooms * u32::from(group.0)).sum();
        self.cohorts.set_host_load(turns_per_s);
        let until = self.now + ms(1000 * seconds);
        self.groups.iter_mut().for_each(|group| group.2 = 0);
        loop {
            self.groups.sort_by_key(|group| group.1.due());
            self.now = self.now.max(self.groups[0].1.due()) + late();
            if self.now >= until {
                return self.groups.iter().map(|group| group.2).min().unwrap();
            }
            for (hz, pace, turns) in self.groups.iter_mut().filter(|it| it.1.due() <= self.now) {
                pace.closed(self.now);
                self.cohorts.book(*hz, pace, GROUP);
                *turns += 1;
            }
        }
    }

    /// The next close of each cohort, with its number of groups.
    fn cohorts(&self) -> Vec<(Time, usize)> {
        let together = self.groups.chunk_by(|a, b| a.1.due() == b.1.due());
        together.map(|groups| (groups[0].1.due(), groups.len())).collect()
    }

    fn sizes(&self) -> Vec<usize> {
        self.cohorts().into_iter().map(|(_, groups)| groups).collect()
    }
}

#[test]
fn groups_that_a_stall_has_bunched_move_apart_in_full_cohorts_and_then_lose_no_time() {
    let mut host = Host::new([(10, 0); 15]);
    host.run(10, Duration::default);
    assert_eq!(host.sizes(), [3; 5]);
    assert!(host.cohorts().windows(2).all(|pair| pair[1].0 - pair[0].0 >= ms(15)));
    assert!(host.run(400, Duration::default) >= 3998);
}

#[test]
fn a_host_without_idle_time_spreads_its_cohorts_over_the_period() {
    let mut host = Host::new([(10, 0); 39]);
    host.run(10, Duration::default);
    assert_eq!(host.sizes(), [3; 13]);
    assert!(host.cohorts().windows(2).all(|pair| pair[1].0 - pair[0].0 >= ms(6)));
    assert_eq!(host.cohorts.vacancy(host.now, 10, Load { seats: 1, ..Load::default() }), None);
    assert!(host.run(400, Duration::default) >= 3998);
}

#[test]
fn scattered_groups_gather_for_a_thousandth_of_their_turns_and_then_stop() {
    let mut rng = fastrand::Rng::with_seed(1);
    for groups in (2..=16).cycle().take(90) {
        let spacing_us = 100_000 / groups;
        let starts = (0..groups).map(|n| (10, n * spacing_us + rng.u64(..spacing_us / 5)));
        let mut host = Host::new(starts.collect::<Vec<_>>());
        let turns = host.run(200, Duration::default);
        assert!(turns >= 1996, "{groups} groups: {turns} turns");

        let sizes = host.sizes();
        let neighbours = sizes.iter().zip(sizes.iter().cycle().skip(1));
        let could_merge = neighbours.filter(|(a, b)| *a + *b <= 3).count();
        assert!(sizes.len() == 1 || could_merge == 0, "{sizes:?}");
        assert!(sizes.iter().all(|&size| size <= 3), "{sizes:?}");
        assert!(host.run(400, Duration::default) >= 3998, "{groups} groups still move");
    }
}

#[test]
fn a_slip_costs_a_cohort_only_the_time_that_it_was_late() {
    let mut host = Host::new([(10, 0); 3]);
    let mut wakes = 0..;
    // One wake in ten is 1 ms later than a schedule tolerates, which loses 0.1% of the time.
    let turns = host.run(100, || if wakes.next().unwrap() % 10 == 0 { ms(5) } else { ms(0) });
    assert_eq!((turns, host.sizes()), (999, vec![3]));
}

#[test]
fn a_new_schedule_is_offered_the_fullest_cohort_that_has_room_for_it() {
    let mut host = Host::new([0, 0, 0, 25, 50, 50, 75, 75, 75].map(|at_ms| (10, at_ms * 1000)));
    host.run(1, Duration::default);
    let of_size = |size| host.cohorts().into_iter().find(|it| it.1 == size).map(|it| it.0);
    let vacancy = |seats| host.cohorts.vacancy(host.now, 10, Load { seats, ..GROUP });
    assert_eq!([500, 1000, 1001].map(vacancy), [of_size(2), of_size(1), None]);
}

#[test]
fn seats_on_tcp_count_twice_only_on_a_small_host() {
    for (turns_per_s, has_room) in [(7000, false), (30_000, true)] {
        let (mut cohorts, group) = (Cohorts::new(1400), Load { seats_on_tcp: 500, ..GROUP });
        cohorts.set_host_load(turns_per_s);
        let mut pace = Pace::after(Time::ZERO, Time::ZERO, ms(100));
        pace.closed(pace.due());
        cohorts.book(10, &mut pace, group);
        assert_eq!(cohorts.vacancy(Time::ZERO, 10, group).is_some(), has_room);
    }
}

#[test]
fn a_large_cohort_is_limited_by_its_rooms_too() {
    let (mut cohorts, solos) = (Cohorts::new(10_000), Load { seats: 100, ..GROUP });
    for groups in 1..=20 {
        let mut pace = Pace::after(Time::ZERO, Time::ZERO, ms(100));
        pace.closed(pace.due());
        cohorts.book(10, &mut pace, solos);
        assert_eq!(cohorts.vacancy(Time::ZERO, 10, solos).is_some(), groups < 20);
    }
}

#[test]
fn groups_of_different_rates_do_not_slow_each_other() {
    let mut host = Host::new([7, 10, 10, 25, 60, 60, 60, 60].map(|hz| (hz, 0)));
    host.run(5, Duration::default);
    host.run(10, Duration::default);
    for (hz, _, turns) in host.groups {
        assert!(turns + 1 >= 10 * u32::from(hz), "{turns} turns at {hz} Hz");
    }
}

#[test]
fn a_thread_that_is_always_6_ms_late_still_closes_every_group_each_period() {
    assert!(Host::new([(10, 0); 40]).run(10, || ms(6)) >= 95);
}

#[test]
fn a_host_gathers_its_groups_as_it_fills_and_parts_them_as_it_empties() {
    let mut host = Host::new((0..12).map(|group| (10, group * 8000)));
    host.cohorts.set_seats_max(seats_worth_gathering(12_000));
    host.run(200, Duration::default);
    assert!(host.sizes().len() <= 6, "{:?}", host.sizes());

    host.groups.truncate(5);
    host.cohorts.set_seats_max(seats_worth_gathering(5000));
    assert!(host.run(100, Duration::default) >= 998);
    assert_eq!(host.sizes(), [1; 5]);
}
