//! A host that is in none of a cell's groups must not keep them from resuming.

use crate::witness::with_a_store;
use ironfield_protocol::NodeId;

#[derive(Clone, Copy, PartialEq)]
enum Bystander {
    Well,
    Off,
    WithoutTheStore,
}

fn resumes_after_a_power_cut(bystander: Bystander) -> bool {
    let mut cell = with_a_store(4, |_| {});
    let (_, voters) = cell.play();
    cell.run_ms(5000);
    let other = (1..=4).map(NodeId).find(|host| !voters.contains(host)).unwrap();
    if bystander == Bystander::WithoutTheStore {
        cell.far_from_the_bucket.insert(other);
    }
    (1..=4).for_each(|host| cell.start(NodeId(host)));
    if bystander == Bystander::Off {
        cell.stop(other);
    }
    let before = cell.turns.len();
    cell.run_ms(30_000);
    cell.turns.len() > before + 5
}

#[test]
#[should_panic(expected = "the match waits for a host that is not in its group")]
fn a_match_resumes_after_a_power_cut_though_a_bystander_cannot_reach_the_store() {
    assert!(resumes_after_a_power_cut(Bystander::Well));
    assert!(resumes_after_a_power_cut(Bystander::Off));
    assert!(
        resumes_after_a_power_cut(Bystander::WithoutTheStore),
        "the match waits for a host that is not in its group"
    );
}
