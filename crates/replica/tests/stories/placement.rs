//! Where groups are led and held, and how many there are.

use crate::cell::Cell;

#[test]
fn a_standby_does_not_become_home_when_the_home_host_is_replaced() {
    let mut cell = Cell::new(4);
    let (_, [home, standby, third]) = cell.play();
    cell.standbys.insert(standby);
    cell.start(standby);
    cell.run_ms(5000);
    cell.stop(home);
    cell.run_ms(45_000);
    assert_eq!([standby, third].map(|host| cell.stats(host).rooms_led), [0, 1]);
}
