//! What a host remembers about its peers' restarts, so that it can vouch for them.

use fastrand::Rng;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A series of runs of one host, each of which found the marker of the run before.
///
/// A marker knows only about the runs that could reach it. If the host has meanwhile run from a
/// copy of its disk, on another machine or under another path, then the old disk still matches the
/// old marker. The copy had no marker, though, so it began a new incarnation, which its peers heard
/// of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    /// A random number that names the incarnation.
    pub id: u64,
    /// Whether it began in an earlier run than this one.
    pub inherited: bool,
}

/// The latest incarnation of each peer. It is saved in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, u64>);

impl Incarnations {
    /// Records that `peer` has spoken. Returns false if it has taken up an incarnation from an
    /// earlier run, and another has been heard of since.
    pub fn hear(&mut self, peer: NodeId, incarnation: Incarnation) -> bool {
        let latest = self.0.entry(peer).or_insert(incarnation.id);
        if !incarnation.inherited {
            *latest = incarnation.id;
        }
        *latest == incarnation.id
    }
}

/// A random number that acknowledges a goodbye. A disk that holds it holds all that came before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt(u64);

/// A receipt that this host has given to a peer.
struct Issued {
    receipt: Receipt,
    /// The run that said goodbye.
    run: u64,
    /// The first incarnation that has asked about it since.
    claimed_by: Option<u64>,
}

/// The receipt that this host last gave to each peer. It is kept in memory only.
#[derive(Default)]
pub struct Receipts(BTreeMap<NodeId, Issued>);

impl Receipts {
    /// Gives a receipt for a goodbye from that run of `peer`. A repeated goodbye gets the same
    /// receipt.
    ///
    /// The witness draws the number, and not the host that stops. A goodbye that is delayed until
    /// after the next start then gets a receipt that is on no disk.
    pub fn issue(&mut self, peer: NodeId, run: u64, rng: &mut Rng) -> Receipt {
        match self.0.get(&peer) {
            Some(issued) if issued.run == run => issued.receipt,
            _ => {
                let receipt = Receipt(rng.u64(..));
                self.0.insert(peer, Issued { receipt, run, claimed_by: None });
                receipt
            }
        }
    }

    /// The receipt to show to a recovering peer. Only the first incarnation that asks ever sees it,
    /// because that one may go on to promise more than the disk with the receipt holds.
    pub fn claim(&mut self, peer: NodeId, incarnation: Incarnation) -> Option<Receipt> {
        let issued = self.0.get_mut(&peer)?;
        if *issued.claimed_by.get_or_insert(incarnation.id) != incarnation.id {
            cov_mark::hit!(receipt_was_used_up);
            return None;
        }
        Some(issued.receipt)
    }
}
