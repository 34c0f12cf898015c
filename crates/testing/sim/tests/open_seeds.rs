//! Seeds that fail for causes which docs/known-issues.md lists, and which no script reproduces yet.
//!
//! A change to the cores' timing can make one pass without curing it. Then find another seed that fails in the same way.

fn play(seed: u64, mix: &str) {
    let scenario = ironfield_sim::Scenario::mixed(seed, mix).unwrap();
    ironfield_sim::run(&scenario).unwrap_or_else(|violation| panic!("{violation}"));
}

#[test]
#[should_panic(expected = "kind: State } is not in the archive")]
fn a_desyncs_state_is_collected_though_its_players_edge_is_partitioned() {
    play(82_000_349, "plain,desyncs,predict");
}

#[test]
#[should_panic(expected = "match 0 is not archived")]
fn a_force_closed_groups_match_is_archived_after_two_more_wipes() {
    play(58_004_921, "plain,forget,saves");
}

/// This seed showed `damaged-segment-stays` until the timing of upgrades changed. The cause has not been cured, and no
/// other seed is known.
#[test]
fn a_force_closed_groups_damaged_segment_is_deleted() {
    play(58_015_090, "upgrade,officials,predict");
}

#[test]
#[should_panic(expected = "GivenUp is false of host 3")]
fn a_loss_that_is_accepted_amid_undos_stays_in_effect() {
    play(82_007_927, "restarts,gentle,commands");
}

#[test]
#[should_panic(expected = "the cell is not whole")]
fn a_host_that_returns_soon_drops_every_replica_that_was_replaced() {
    play(82_060_101, "growth,departures");
}
