use super::*;

const CELL: CellId = CellId(0);

/// A host as it describes itself. Its address is the name of its machine.
fn host(id: u32, machine: &str) -> NodeInfo {
    NodeInfo { machine: machine.into(), ..seed(id, machine) }
}

/// A host as a `--peer` flag describes it.
fn seed(id: u32, address: &str) -> NodeInfo {
    NodeInfo { id: NodeId(id), peer_address: Some(address.into()), ..NodeInfo::default() }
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
    let (mut a, mut b) = (View::new(host(1, "a")), View::new(host(2, "b")));
    exchange(&mut a, &mut b);
    exchange(&mut a, &mut View::new(host(2, "c")));
    assert_eq!(a.members(), [host(1, "a"), host(2, "c")]);
}

#[test]
fn only_a_removed_node_itself_can_bring_it_back() {
    let [mut a, mut b, mut c] =
        [(1, "a"), (2, "b"), (3, "c")].map(|(id, machine)| View::new(host(id, machine)));
    exchange(&mut a, &mut c);
    exchange(&mut a, &mut b);
    assert!(a.remove(NodeId(3)));
    a.add_seed(seed(3, "c"));
    a.hear_of(vec![host(3, "c")]);
    exchange(&mut a, &mut b);
    assert_eq!(b.members(), [host(1, "a"), host(2, "b")]);
    assert_eq!(dialed(&a), ["a", "b"]);
    exchange(&mut b, &mut c);
    assert_eq!(b.members().len(), 3);
}

#[test]
fn other_cells_members_are_not_merged() {
    let info = NodeInfo { cell: CellId(7), ..host(2, "b") };
    assert!(!View::new(host(1, "a")).merge(Entry { info, version: 1, removed: false }));
}

#[test]
fn a_nodes_own_hello_outranks_what_others_say_for_as_long_as_it_is_connected() {
    let mut view = View::new(host(1, "a"));
    exchange(&mut view, &mut View::new(host(2, "old")));
    assert!(view.on_connected(&host(2, "new")));
    assert!(!view.on_connected(&host(2, "new")));
    assert!(!view.hear_of(vec![host(1, "wrong"), host(2, "wrong")]));
    assert!(!view.on_disconnected(NodeId(2)));
    assert_eq!(dialed(&view), ["a", "new"]);
    assert!(view.on_disconnected(NodeId(2)));
    assert_eq!(view.connected(), [host(1, "a")]);
}

#[test]
fn a_seed_is_dialed_at_its_configured_address_and_only_by_the_node_that_names_it() {
    let (mut a, mut b) = (View::new(host(1, "a")), View::new(host(2, "b")));
    a.add_seed(seed(3, "proxy"));
    exchange(&mut a, &mut b);
    assert_eq!(dialed(&b), ["a", "b"]);
    b.hear_of(vec![host(3, "c")]);
    exchange(&mut a, &mut b);
    assert_eq!(dialed(&b), ["a", "b", "c"]);
    assert_eq!(dialed(&a), ["a", "b", "proxy"]);
    assert_eq!(a.hosts_to_dial(CELL)[2].machine, "c");
}
