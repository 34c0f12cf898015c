//! Shares a large audience between the match's own cell and the edges of other cells.
//!
//! Every node picks the same edges for a match, so the feeds that its leader writes stay bounded.
//! `journal/overflow.md` has the reasoning.

#[cfg(test)]
mod tests;

use futures_util::future::join_all;
use ironfield_core_control::edge_list::edges;
use ironfield_protocol::{CellId, EdgeAddress, EdgeOrder, MatchId, keep_neighbours_apart};
use ironfield_server_membership::Member;
use ironfield_server_rpc::Result;
use ironfield_server_rpc::any_host::rendezvous;
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many spectators of one match an edge should get. A host's share is small, because it has
/// its own matches to carry, and may be picked for a second audience as well.
const GATEWAY_SHARE: u32 = 1000;
const HOST_THREAD_SHARE: u32 = 200;

const HOSTS_IN_CELL_MIN: u32 = 3;
const CELLS_MAX: usize = 32;
/// Another cell keeps the rest of its gateways for its own matches.
const GATEWAYS_PER_CELL_MAX: usize = 4;
/// Each edge thread is one feed. A leader writes at most 256, and its own cell needs some.
const THREADS_MAX: usize = 192;

/// How many more edges of other cells a pass lists after its first, before those of the match's cell.
const FALLBACKS: usize = 3;
/// Spectators whom a cell refuses are drawn again without it, this many times in all.
const DRAWS_MAX: usize = 2;

fn share(edge: &Member) -> u32 {
    match edge.info.peer_address {
        _ if !edge.status.is_fit() || !edge.info.edge.takes_clients() => 0,
        None => GATEWAY_SHARE,
        Some(_) => GATEWAY_SHARE.min(HOST_THREAD_SHARE * edge.status.edge_threads.max(1) as u32),
    }
}

fn excess(home: &[Member], audience: u32) -> u32 {
    audience.saturating_sub(home.iter().map(share).sum())
}

/// Returns enough of `cells` for the audience, even if all of them are as small as a cell can be.
pub fn cells_to_ask(
    id: MatchId,
    mut cells: Vec<CellId>,
    home: &[Member],
    audience: u32,
) -> Vec<CellId> {
    let wanted = excess(home, audience).div_ceil(HOSTS_IN_CELL_MIN * HOST_THREAD_SHARE) as usize;
    cells.retain(|&cell| wanted > 0 && cell != id.cell());
    cells.sort_by_cached_key(|cell| rendezvous(&id.0, &cell.0.to_be_bytes()));
    cells.truncate(wanted.min(CELLS_MAX));
    cells
}

/// The edges that share one match's audience.
pub struct Sharing<'a> {
    home_cell: CellId,
    home: &'a [Member],
    /// The sum of the shares at home, or zero once that cell has refused.
    home_share: u32,
    foreign: Vec<&'a Member>,
}

impl<'a> Sharing<'a> {
    /// `others` holds the members of the [`cells_to_ask`], in the same order.
    pub fn new(
        id: MatchId,
        home: &'a [Member],
        others: &'a [Arc<[Member]>],
        audience: u32,
    ) -> Sharing<'a> {
        let (mut gateways, mut hosts) = (Vec::new(), Vec::new());
        for members in others {
            let mut edges: Vec<_> = members.iter().filter(|edge| share(edge) > 0).collect();
            edges.sort_by_cached_key(|edge| rendezvous(&id.0, &edge.info.id.0.to_be_bytes()));
            let is_host = |edge: &&Member| edge.info.peer_address.is_some();
            hosts.extend(edges.iter().copied().filter(is_host));
            gateways
                .extend(edges.into_iter().filter(|it| !is_host(it)).take(GATEWAYS_PER_CELL_MAX));
        }
        let (mut foreign, mut left, mut threads) = (Vec::new(), excess(home, audience), 0);
        for edge in gateways.into_iter().chain(hosts) {
            threads += edge.status.edge_threads.max(1);
            if left == 0 || threads > THREADS_MAX {
                break;
            }
            left = left.saturating_sub(share(edge));
            foreign.push(edge);
        }
        Sharing { home_cell: id.cell(), home, home_share: home.iter().map(share).sum(), foreign }
    }

    /// Returns a list of edges for each of `count` spectators. `admit` sets room aside in a cell,
    /// and is asked only about the spectators whose first edge is there.
    pub async fn place<F: Future<Output = Result<()>>>(
        &mut self,
        count: u32,
        admit: impl Fn(CellId, u32) -> F,
    ) -> Result<Vec<Vec<EdgeAddress>>> {
        let mut firsts = Vec::new();
        for _ in 0..DRAWS_MAX {
            if self.foreign.is_empty() {
                break;
            }
            let mut drawn = BTreeMap::<CellId, Vec<_>>::new();
            for first in (firsts.len()..count as usize).map(|_| self.draw()) {
                drawn
                    .entry(first.map_or(self.home_cell, |it| it.info.cell))
                    .or_default()
                    .push(first);
            }
            let asked: Vec<_> =
                drawn.iter().map(|(&cell, it)| admit(cell, it.len() as u32)).collect();
            for (decision, (cell, drawn)) in join_all(asked).await.into_iter().zip(drawn) {
                match decision {
                    Ok(()) => firsts.extend(drawn),
                    Err(_) if cell == self.home_cell => self.home_share = 0,
                    Err(_) => self.foreign.retain(|edge| edge.info.cell != cell),
                }
            }
        }
        if firsts.len() < count as usize {
            admit(self.home_cell, count - firsts.len() as u32).await?;
            firsts.resize(count as usize, None);
        }
        fastrand::shuffle(&mut firsts);
        Ok(firsts.into_iter().map(|first| self.list(first)).collect())
    }

    /// Draws an edge of another cell in proportion to its share, or `None` for the match's own cell.
    fn draw(&self) -> Option<&'a Member> {
        let abroad: u32 = self.foreign.iter().map(|edge| share(edge)).sum();
        let (point, mut sum) = (fastrand::u32(..abroad + self.home_share), 0);
        self.foreign.iter().copied().find(|edge| {
            sum += share(edge);
            point < sum
        })
    }

    /// A spectator that is sent abroad falls back to other edges abroad, so that the audience of a
    /// slow or dead edge does not all come home.
    fn list(&self, first: Option<&Member>) -> Vec<EdgeAddress> {
        let mut abroad = Vec::from_iter(first);
        if let Some(first) = first {
            let mut apart = self.foreign.clone();
            apart.retain(|edge| edge.info.machine != first.info.machine);
            fastrand::shuffle(&mut apart);
            apart.sort_by_key(|edge| edge.info.zone == first.info.zone);
            apart.truncate(FALLBACKS);
            keep_neighbours_apart(&mut abroad, apart, |edge| edge.info.place());
        }
        // Many spectators on the leader's machine would slow the match, so it is not preferred.
        let home = edges(self.home, None, EdgeOrder::drawn(fastrand::u128(..)));
        abroad.iter().map(|edge| edge.info.edge.clone()).chain(home).collect()
    }
}
