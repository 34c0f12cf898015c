use super::*;
use crate::entry::RunId;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const CELL: CellId = CellId(0);

/// A host as it describes itself. Its address is the name of its machine.
fn host(id: u32, machine: &str) -> NodeInfo {
    NodeInfo { machine: machine.into(), ..seed(id, machine) }
}

/// A host as a `--peer` flag describes it.
fn seed(id: u32, address: &str) -> NodeInfo {
    NodeInfo { id: NodeId(id), peer_address: Some(address.into()), ..NodeInfo::default() }
}

/// The view of a process that has just started.
fn view(id: u32, machine: &str) -> View {
    view_of(host(id, machine))
}

fn view_of(info: NodeInfo) -> View {
    static RUNS: AtomicU64 = AtomicU64::new(1);
    let run = RunId(RUNS.fetch_add(1, Relaxed));
    View::new(Entry { info, run, version: NEWCOMER, ..Entry::default() })
}

fn exchange(a: &mut View, b: &mut View) {
    for _ in 0..2 {
        a.merge_all(b.entries().cloned());
        b.merge_all(a.entries().cloned());
    }
    assert_eq!(a.digest(), b.digest());
}

fn dialed(view: &View) -> Vec<String> {
    view.hosts_to_dial(CELL).into_iter().filter_map(|host| host.peer_address).collect()
}

#[test]
fn a_node_that_lost_its_disk_and_moved_corrects_the_others() {
    let (mut a, mut b) = (view(1, "a"), view(2, "b"));
    exchange(&mut a, &mut b);
    let mut moved = view(2, "c");
    b.establish();
    exchange(&mut a, &mut b);
    moved.merge_all(a.entries().cloned());
    assert!(moved.outbid(b.me()));
    exchange(&mut a, &mut moved);
    assert_eq!(a.members(), [host(1, "a"), host(2, "c")]);
}

#[test]
fn only_a_removed_node_itself_can_bring_it_back() {
    let [mut a, mut b, mut c] =
        [(1, "a"), (2, "b"), (3, "c")].map(|(id, machine)| view(id, machine));
    exchange(&mut a, &mut c);
    exchange(&mut a, &mut b);
    assert!(a.remove(NodeId(3)));
    a.add_seed(seed(3, "c"));
    a.merge(c.me().clone());
    exchange(&mut a, &mut b);
    assert_eq!(b.members(), [host(1, "a"), host(2, "b")]);
    assert_eq!(dialed(&a), ["a", "b"]);
    exchange(&mut b, &mut c);
    assert_eq!(b.members().len(), 3);
}

#[test]
fn the_members_of_another_cluster_cell_or_founding_are_not_merged() {
    let (mut ours, theirs) = (view(1, "a"), view(2, "b").me().clone());
    let info = NodeInfo { cell: CellId(7), ..host(2, "b") };
    let of_founding = Entry { founding: Some(FoundingId([2; 6])), ..theirs.clone() };
    assert!(ours.merge(of_founding.clone()), "a node that knows no founding cannot tell yet");
    ours.set_founding(FoundingId([1; 6]));
    let cluster = ironfield_protocol::ClusterId([9; 8]);
    ours.merge_all([Entry { info, ..theirs.clone() }, Entry { cluster, ..theirs }, of_founding]);
    assert_eq!(ours.members(), [host(1, "a")]);
}

#[test]
fn a_node_counts_as_connected_until_its_last_connection_ends() {
    let (mut a, b) = (view(1, "a"), view(2, "b"));
    a.merge(b.me().clone());
    assert_eq!([(); 2].map(|()| a.on_connected(NodeId(2))), [true, false]);
    assert!(!a.on_disconnected(NodeId(2)));
    assert_eq!(a.connected(), [a.me().clone(), b.me().clone()]);
    assert!(a.on_disconnected(NodeId(2)));
    assert_eq!(a.connected(), [a.me().clone()]);
}

#[test]
fn a_seed_is_dialed_at_its_configured_address_and_only_by_the_node_that_names_it() {
    let (mut a, mut b) = (view(1, "a"), view(2, "b"));
    a.add_seed(seed(3, "proxy"));
    exchange(&mut a, &mut b);
    assert_eq!(dialed(&b), ["a", "b"]);
    b.merge(view(3, "c").me().clone());
    exchange(&mut a, &mut b);
    assert_eq!(dialed(&b), ["a", "b", "c"]);
    assert_eq!(dialed(&a), ["a", "b", "proxy"]);
    assert_eq!(a.hosts_to_dial(CELL)[2].machine, "c");
}

#[test]
fn any_number_of_gateways_can_come_and_go() {
    let (mut a, mut b) = (view(1, "a"), view(2, "b"));
    for id in (100..1200).rev().map(NodeId) {
        let info = NodeInfo { id, ..NodeInfo::default() };
        assert!(a.merge(Entry { info, version: 2, ..Entry::default() }), "no room for {id}");
        if id.0 % 50 == 0 {
            exchange(&mut a, &mut b);
        }
        assert!(a.remove(id));
    }
    exchange(&mut a, &mut b);
    assert_eq!(b.members(), [host(1, "a"), host(2, "b")]);
    assert_eq!(b.removed().count(), 256);
}

#[test]
fn a_host_stays_removed_whatever_becomes_of_a_gateway_with_its_id() {
    let (mut a, id) = (view(1, "a"), NodeId(3));
    let gateway = |id| NodeInfo { id, ..NodeInfo::default() };
    a.merge(view(3, "c").me().clone());
    assert!(a.remove(id));
    for _each_start in 0..2 {
        let mut view = view_of(gateway(id));
        let earlier = a.entry(id).unwrap().clone();
        assert!(view.merge(earlier.clone()) && view.outbid(&earlier));
        exchange(&mut a, &mut view);
        assert!(a.members().contains(&gateway(id)) && a.removed().eq([id]));
    }
    assert!(a.remove(id));
    for id in (100..400).map(NodeId) {
        assert!(
            a.merge(Entry { info: gateway(id), version: 2, ..Entry::default() }) && a.remove(id)
        );
    }
    assert!(a.removed().any(|it| it == id));

    let (mut host, earlier) = (view(3, "c"), a.entry(id).unwrap().clone());
    assert!(host.merge(earlier.clone()) && host.outbid(&earlier) && a.merge(host.me().clone()));
    assert!(a.removed().all(|it| it != id));
}

#[test]
fn a_flag_that_names_a_removed_host_does_not_make_a_host_of_the_gateway_with_its_id() {
    let info = NodeInfo { id: NodeId(3), ..NodeInfo::default() };
    let gateway = Entry { info, version: 4, was_host: true, ..Entry::default() };
    let mut a = view(1, "a");
    a.add_seed(seed(3, "c"));
    assert!(a.merge(gateway));
    assert_eq!(dialed(&a), ["a"]);
    a.add_seed(seed(3, "c"));
    assert_eq!(dialed(&a), ["a"]);
}

#[test]
fn a_version_that_could_never_be_outbid_is_ignored() {
    let mut a = view(1, "a");
    assert!(!a.merge(Entry { version: u64::MAX, ..view(2, "b").me().clone() }));
    assert!(!a.merge_record(CellRecord { version: u64::MAX, ..CellRecord::default() }));
}

#[test]
fn neither_a_hosts_call_nor_a_saved_copy_shows_which_cells_there_are() {
    let mut starting = view(1, "a");
    starting.merge(view(2, "b").me().clone());
    assert!(!starting.is_only_cell());
    starting.merge_record(CellRecord::default());
    assert!(!starting.knows_cells());
}

#[test]
fn a_retired_cells_matches_have_been_held_by_each_cell_in_its_line_of_heirs() {
    let mut ours = view(1, "a");
    for (cell, heir) in [(1, 0), (2, 1), (3, 0)] {
        let (identity, heir) = (ours.identity_of(CellId(cell), None), Some(CellId(heir)));
        assert!(ours.merge_record(CellRecord {
            identity,
            retired: true,
            heir,
            ..CellRecord::default()
        }));
    }
    assert_eq!(ours.former_holders(CellId(2)), [2, 1].map(CellId));
    assert_eq!(ours.former_holders(CellId(3)), [CellId(3)]);
}
