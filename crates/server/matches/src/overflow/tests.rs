use super::*;
use futures_util::FutureExt;
use ironfield_protocol::{GroupId, NodeId, NodeInfo};
use ironfield_server_membership::Status;
use ironfield_server_rpc::Error;
use std::collections::BTreeSet;

/// A cell whose nodes each have a machine and one edge thread. Matches `100 * cell + n` is a host if
/// `n` is below 5.
fn cell(cell: u16, gateways: u32) -> Arc<[Member]> {
    let member = |n| {
        let id = NodeId(100 * u32::from(cell) + n);
        let edge = EdgeAddress { node: id, udp: Some(String::new()), ..EdgeAddress::default() };
        let (machine, peer_address) = (id.to_string(), (n < 5).then(String::new));
        let cell = CellId(cell);
        let info = NodeInfo { id, cell, machine, peer_address, edge, ..NodeInfo::default() };
        Member { info, status: Status { serving: true, edge_threads: 1, shunned: false } }
    };
    (0..5 + gateways).map(member).collect()
}

/// Issues the passes of a whole audience, and returns the nodes that each lists.
fn passes(
    cells: &[Arc<[Member]>],
    (home, serial): (usize, u64),
    audience: u32,
    is_full: impl Fn(CellId) -> bool,
) -> Result<Vec<Vec<u32>>> {
    let id = MatchId::new(CellId(home as u16), GroupId([1; 6]), serial);
    let all = (0..cells.len() as u16).map(CellId).collect();
    let asked = cells_to_ask(id, all, &cells[home], audience);
    let others: Vec<_> = asked.iter().map(|cell| cells[cell.0 as usize].clone()).collect();
    let admit = async |cell, _| if is_full(cell) { Err(Error::overloaded("full")) } else { Ok(()) };
    let mut sharing = Sharing::new(id, &cells[home], &others, audience);
    let lists = sharing.place(audience, admit).now_or_never().unwrap()?;
    Ok(lists.iter().map(|list| list.iter().map(|edge| edge.node.0).collect()).collect())
}

fn firsts(passes: &[Vec<u32>]) -> BTreeMap<u32, u32> {
    let mut counts = BTreeMap::new();
    passes.iter().for_each(|pass| *counts.entry(pass[0]).or_default() += 1);
    counts
}

/// The audiences are those of `league.toml`, whose two populations have their most watched matches
/// in the same cells.
#[test]
fn a_league_of_a_thousand_small_hosts_stays_within_every_limit() {
    fastrand::seed(1);
    let cells: Vec<_> = (0..200).map(|it| cell(it, 0)).collect();
    let (mut load, mut watched) = (BTreeMap::<_, u32>::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for (matches, zipf) in [(285_000, 0.8), (15_000, 1.1)] {
        let weight = |rank: usize| (rank as f64 + 1.0).powf(-zipf);
        let (total, mut due, mut issued) = ((0..matches).map(weight).sum::<f64>(), 0.0, 0);
        for rank in 0..matches {
            due += 100_000.0 * weight(rank) / total;
            let (home, audience) = (rank % 200, due as u32 - issued);
            issued += audience;
            let passes =
                passes(&cells, (home, (matches + rank) as u64), audience, |_| false).unwrap();
            let listed: BTreeSet<_> = passes.iter().flatten().copied().collect();
            assert!(listed.len() <= 80, "{} feeds", listed.len());
            for edge in listed {
                watched.entry(edge).or_default().insert(home);
            }
            assert!(
                passes.iter().all(|it| it.len() >= 5 && it.len() == BTreeSet::from_iter(it).len())
            );
            for (edge, count) in firsts(&passes) {
                assert!(count <= 260, "{count} of {audience} are at one host");
                *load.entry(edge).or_default() += count;
            }
        }
    }
    let mut load: Vec<_> = load.into_values().collect();
    load.sort();
    let foreign_cells = watched.values().map(|cells| cells.len() - 1).max().unwrap();
    println!(
        "spectators: median {}, worst {}; {foreign_cells} foreign cells",
        load[500], load[999]
    );
    assert!(foreign_cells <= 4 && load[999] <= 800);
}

#[test]
fn a_small_audience_spreads_over_its_own_cell() {
    let counts = firsts(&passes(&[cell(0, 0), cell(1, 4)], (0, 1), 1000, |_| false).unwrap());
    assert!(counts.keys().copied().eq(0..5) && counts.values().all(|&it| it > 120), "{counts:?}");
}

#[test]
fn hosts_get_spectators_only_when_there_are_too_few_gateways() {
    let cells = [cell(0, 4), cell(1, 0), cell(2, 4), cell(3, 4)];
    let at_hosts = |audience| {
        let counts = firsts(&passes(&cells, (0, 1), audience, |_| false).unwrap());
        counts.into_keys().filter(|node| node % 100 < 5).count()
    };
    assert_eq!((at_hosts(13_000), at_hosts(14_000)), (0, 5));
}

#[test]
fn no_audience_needs_more_feeds_than_a_leader_writes() {
    let cells: Vec<_> = (0..50).map(|it| cell(it, 4)).collect();
    let id = MatchId::new(CellId(0), GroupId([1; 6]), 1);
    assert_eq!(Sharing::new(id, &cells[0], &cells[1..], u32::MAX).foreign.len(), THREADS_MAX);
}

#[test]
fn a_full_cell_refuses_only_the_spectators_that_have_nowhere_else_to_go() {
    let cells = [cell(0, 0), cell(1, 0), cell(2, 0)];
    for full in 0..3 {
        let passes = passes(&cells, (0, 1), 3000, |cell| cell.0 == full).unwrap();
        assert!(passes.len() == 3000 && passes.iter().all(|it| it[0] / 100 != u32::from(full)));
    }
    assert!(passes(&cells, (0, 1), 3000, |_| true).is_err());
    assert!(passes(&cells, (0, 1), 500, |cell| cell.0 == 0).is_err());
}
