//! A host's frames stand for the heartbeats of the edge in its process.

use crate::cell::Cell;
use crate::ms;
use ironfield_core_host::{EdgeId, Input};
use ironfield_protocol::NodeId;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::ToHost;

const HOST: NodeId = NodeId(2);
const ITS_EDGE: EdgeId = EdgeId(102);

/// The edge sends heartbeats to its own host alone.
fn beat_for_ms(cell: &mut Cell, ms: u32) {
    for _ in 0..ms / 25 {
        cell.tell_from(ITS_EDGE, HOST, &ToHost::Heartbeat);
        cell.run_ms(25);
    }
}

fn vouching() -> Cell {
    let mut cell = Cell::new(3);
    cell.play();
    let (edge, format) = (ITS_EDGE, Format::NEWEST);
    cell.give(HOST, Input::EdgeOpened { edge, node: HOST, format, foreign: false });
    assert!(cell.vouches_until(HOST) < cell.now, "it has yet to hear its edge");
    beat_for_ms(&mut cell, 1000);
    assert!((cell.now + ms(25)..cell.now + ms(50)).contains(&cell.vouches_until(HOST)));
    cell
}

#[test]
fn every_host_suspects_a_vouched_for_edge_once_it_falls_silent_and_no_sooner() {
    let mut cell = vouching();
    assert_eq!(cell.suspected_edges, [].into());
    cell.run_ms(160);
    assert!(cell.vouches_until(HOST) < cell.now);
    assert_eq!(cell.suspected_edges, [1, 2, 3].map(|by| (NodeId(by), HOST)).into());
}

#[test]
fn a_host_stops_vouching_before_a_cut_link_has_its_edge_suspected() {
    let mut cell = vouching();
    cell.cut_links.push([HOST, NodeId(3)]);
    beat_for_ms(&mut cell, 50);
    assert!(cell.vouches_until(HOST) < cell.now);
    assert_eq!(cell.suspected_edges, [].into());
}
