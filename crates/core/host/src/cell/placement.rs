//! Choosing the hosts for new matches and new replicas.

use crate::api::call::{Health, Refusal};
use crate::cell::incarnation::Incarnation;
use crate::cell::{Cell, Peer};
use crate::interface::Member;
use crate::raft::consensus::Consensus;
use crate::raft::members::{Members, REPLICAS};
use fastrand::Rng;
use ironfield_protocol::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};

fn admitted(cell: &Cell) -> impl Iterator<Item = (NodeId, &Peer)> {
    cell.hosts().filter(|&(id, _)| !cell.awaits_admission(id))
}

fn with_room(cell: &Cell, now: Time) -> impl Iterator<Item = (NodeId, &Peer)> {
    admitted(cell)
        .filter(move |&(id, peer)| cell.health(now, id) == Health::Up && !peer.status.full)
}

fn able_to_lead(cell: &Cell, now: Time) -> impl Iterator<Item = (NodeId, &Peer)> {
    with_room(cell, now).filter(move |&(id, _)| cell.can_lead(now, id))
}

/// A sort key by which hosts are chosen to lead new matches, lowest first. A host that is still
/// getting its own groups back comes late, because it would found a needless group for the match.
fn reluctance(Peer { status, .. }: &Peer) -> (bool, bool) {
    (status.avoid_leading, status.awaits_a_group || status.groups_recovering > 0)
}

/// Whether some other host has room, and no reason to avoid leading a new match.
pub fn has_another_eager_leader(cell: &Cell, now: Time) -> bool {
    able_to_lead(cell, now).any(|(id, peer)| id != cell.me && reluctance(peer) == (false, false))
}

/// Chooses the host to lead a new match: the less loaded of two drawn at random. Always taking the
/// least loaded would send every match to whichever host has just come back.
pub fn leader(cell: &mut Cell, now: Time, rng: &mut Rng) -> Result<NodeId, Refusal> {
    let least = able_to_lead(cell, now).map(|(_, peer)| reluctance(peer)).min();
    let willing = able_to_lead(cell, now).filter(|(_, peer)| Some(reluctance(peer)) == least);
    let mut hosts: Vec<_> = willing.map(|(id, peer)| (peer.status.rooms_led, id)).collect();
    rng.shuffle(&mut hosts);
    let Some(&(_, chosen)) = hosts.iter().take(2).min_by_key(|host| host.0) else {
        let full = cell.hosts().any(|(_, peer)| peer.status.full);
        return Err(if full { Refusal::Full } else { Refusal::Unavailable });
    };
    // Count the new match at once. The host's next status will include it.
    if let Some(peer) = cell.get_mut(chosen) {
        peer.status.rooms_led = peer.status.rooms_led.saturating_add(1);
    }
    Ok(chosen)
}

/// Chooses the replicas of a group that this host founds, with `home` first. A majority are working hosts with room,
/// and so is the last if such a host is left. A slow host is taken only for want of any other. In a cell of three
/// zones each is in a different one, even if that is down, so no zone can start a group without the others' knowledge.
///
/// `siblings` are the other groups whose home is this host. Their successors are spread evenly, so
/// that this host's load spreads over the cell when it dies.
pub fn members(
    cell: &Cell,
    now: Time,
    rng: &mut Rng,
    home: NodeId,
    siblings: &[&Members],
) -> Option<Members> {
    if cell.awaits_admission(cell.me) {
        return None;
    }
    let (mut voters, needs_three_zones) = (vec![home], cell.has_two_other_zones_than(home));
    for place in 1..REPLICAS {
        let mut taken = BTreeMap::new();
        for &host in siblings.iter().flat_map(|other| other.voters.iter().skip(1).take(place)) {
            *taken.entry(host).or_insert(0) += 1;
        }
        let is_in_a_used_zone = |&host: &NodeId| {
            needs_three_zones && voters.iter().any(|&it| cell.zone_of(it) == cell.zone_of(host))
        };
        let has_majority = voters.len() > REPLICAS / 2;
        let is_unfit = |host: &NodeId| {
            is_in_a_used_zone(host) || !has_majority && cell.register.rifts.is_between(home, *host)
        };
        let unfit = Vec::from_iter(cell.hosts().map(|(id, _)| id).filter(is_unfit));
        let spare = spare_except(cell, now, rng, &voters, &unfit, |host| taken.get(&host).copied());
        let stand_in = if has_majority { absent } else { slow };
        voters.push(spare.or_else(|| stand_in(cell, now, &voters, &unfit))?);
        if has_majority && spare.is_none() {
            cov_mark::hit!(founded_with_an_absent_voter);
        }
    }
    Some(Members::founders(voters.into_iter().map(|host| (host, cell.incarnation_of(host)))))
}

/// Chooses the best host for one more replica of a group that has replicas on `beside`. Among
/// equally distant hosts, one that edges reach and that is not shunned wins, and then the one with the least `burden`.
pub fn spare<K: Ord>(
    cell: &Cell,
    now: Time,
    rng: &mut Rng,
    beside: &[NodeId],
    burden: impl Fn(NodeId) -> K,
) -> Option<NodeId> {
    spare_except(cell, now, rng, beside, &[], burden)
}

/// Like [`spare`], but it chooses none of `unfit`.
pub fn spare_except<K: Ord>(
    cell: &Cell,
    now: Time,
    rng: &mut Rng,
    beside: &[NodeId],
    unfit: &[NodeId],
    burden: impl Fn(NodeId) -> K,
) -> Option<NodeId> {
    with_room(cell, now)
        .filter(|(id, _)| !unfit.contains(id))
        .filter_map(|(id, peer)| {
            // The random factor keeps leaders that choose at the same moment from all choosing the
            // same host.
            let load = (u64::from(peer.status.rooms_held) + 100) * rng.u64(100..150);
            let closeness = closeness(cell, beside, &peer.member)?;
            let is_poor = peer.status.unreached || cell.shunning.is_shunned(id);
            Some(((closeness, is_poor, burden(id), load), id))
        })
        .min()
        .map(|(_, id)| id)
}

/// Chooses the quickest of the degraded hosts that have room, and still save what they are sent.
fn slow(cell: &Cell, now: Time, beside: &[NodeId], unfit: &[NodeId]) -> Option<NodeId> {
    let able = admitted(cell).filter(|&(id, peer)| {
        cell.is_merely_slow(now, id)
            && !unfit.contains(&id)
            && !peer.status.full
            && closeness(cell, beside, &peer.member).is_some()
    });
    able.map(|(id, _)| id).min_by_key(|&id| cell.response_time(id))
}

/// Chooses, among the hosts that cannot take a replica now, the one that is likeliest to take one
/// later.
///
/// One that has never been heard comes last, since its invitation would name no incarnation. Its blank
/// disk would then count as one that has forgotten the group, and a second such disk stops a group.
///
/// One that is not admitted comes later still, and only if it is lost or has never been heard. It then counts
/// only once both other voters have saved its name. Any other would count at once, and is about to be admitted.
///
/// One that is being decommissioned may be removed at any moment, unless too few hosts would stay.
fn absent(cell: &Cell, now: Time, beside: &[NodeId], unfit: &[NodeId]) -> Option<NodeId> {
    let stays = |host| cell.register.departures.requested().all(|it| it != host);
    let needs_all = cell.hosts().filter(|&(id, _)| stays(id)).count() < REPLICAS;
    let ranked = cell.hosts().filter(|&(id, _)| needs_all || stays(id)).filter_map(|(id, peer)| {
        let is_given_up = cell.health(now, id) == Health::GivenUp;
        let is_unknown = cell.incarnation_of(id) == Incarnation::default();
        if unfit.contains(&id) || cell.awaits_admission(id) && !is_unknown && !cell.is_lost(id) {
            return None;
        }
        let closeness = closeness(cell, beside, &peer.member)?;
        Some((
            cell.awaits_admission(id),
            is_unknown,
            is_given_up,
            closeness,
            peer.status.draining,
            id,
        ))
    });
    ranked.min().map(|(.., id)| id)
}

/// A voter, other than this host, that shares a machine with another, or a zone with both, although the cell now
/// has enough of those. A cell that has grown from fewer has such voters.
pub fn crowding(cell: &Cell, voters: &[NodeId]) -> Option<NodeId> {
    voters.iter().copied().filter(|&host| host != cell.me).rfind(|&host| {
        let others: Vec<_> = voters.iter().copied().filter(|&other| other != host).collect();
        cell.get(host).is_some_and(|peer| closeness(cell, &others, &peer.member).is_none())
    })
}

/// Whether a group's replicas would be at least as far apart with the one on `from` moved to `to`. The new one must also
/// be allowed beside all of them, since the old one goes last.
pub fn is_as_safe(cell: &Cell, voters: &[NodeId], from: NodeId, to: NodeId) -> bool {
    let staying = Vec::from_iter(voters.iter().copied().filter(|&host| host != from));
    let of = |beside: &[NodeId], host| closeness(cell, beside, &cell.get(host)?.member);
    let is_no_closer = |(old, new): ((bool, bool), (bool, bool))| new.0 <= old.0 && new.1 <= old.1;
    voters.contains(&from)
        && of(&staying, from).zip(of(&staying, to)).is_some_and(is_no_closer)
        && of(voters, to).is_some()
}

/// Whether that voter is in the zone of another.
pub fn shares_a_zone(cell: &Cell, voters: &[NodeId], host: NodeId) -> bool {
    let zone = |host| cell.get(host).map(|peer| &peer.member.zone);
    voters.iter().any(|&other| other != host && zone(other) == zone(host))
}

/// Whether the cell has hosts in other zones than this one's, and they are all silent.
pub fn hears_only_its_zone(cell: &Cell, now: Time) -> bool {
    let mut beyond = cell.others().filter(|&it| !shares_a_zone(cell, &[cell.me], it)).peekable();
    beyond.peek().is_some() && beyond.all(|host| cell.is_silent(now, host))
}

/// The hosts that could add a zone to a group of which two voters share one. There are some once a zone
/// is back whose replicas were replaced. A learner counts while it is up, though its copy unsettles it and
/// may fill it.
pub fn in_other_zones(cell: &Cell, now: Time, members: &Members) -> Vec<NodeId> {
    let Members { voters, learners, .. } = members;
    if !voters.iter().any(|&host| shares_a_zone(cell, voters, host)) {
        return Vec::new();
    }
    let able = admitted(cell).filter(|&(id, peer)| {
        let is_fit = match learners.contains(&id) {
            true => cell.health(now, id) == Health::Up,
            false => cell.is_settled(now, id) && !peer.status.full,
        };
        is_fit && closeness(cell, voters, &peer.member) == Some((false, false))
    });
    able.map(|(id, _)| id).collect()
}

/// Whether `host` shares a machine, and a zone, with any of `beside`. `None` if it is too close to
/// them to hold a replica of the same group.
fn closeness(cell: &Cell, beside: &[NodeId], host: &Member) -> Option<(bool, bool)> {
    let others = || beside.iter().filter_map(|&other| Some(&cell.get(other)?.member));
    let shares_machine = others().any(|other| other.machine == host.machine);
    let shares_zone = others().any(|other| other.zone == host.zone);
    // A cell with fewer machines than replicas is a development setup, where replicas have to share
    // a machine.
    let machines = || cell.hosts().map(|(_, peer)| &peer.member.machine).collect::<BTreeSet<_>>();
    let fills_a_zone = others().filter(|other| other.zone == host.zone).count() >= REPLICAS - 1
        && cell.has_two_other_zones_than(host.id);
    let is_allowed = !beside.contains(&host.id)
        && !fills_a_zone
        && (!shares_machine || machines().len() < REPLICAS);
    is_allowed.then_some((shares_machine, shares_zone))
}

/// Whether a group's replicas can take more. A host that `is_full` counts against that only while it keeps up with
/// the group, or if no majority has room.
pub fn replicas_have_room(
    consensus: &Consensus,
    now: Time,
    is_full: impl Fn(NodeId) -> bool,
) -> bool {
    let would_overflow = |host| is_full(host) && consensus.keeps_up(host, now);
    let with_room = consensus.members.voters.iter().filter(|&&host| !is_full(host));
    !consensus.members.all().any(would_overflow)
        && with_room.count() >= consensus.members.majority()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;
    use crate::cell::Status;
    use ironfield_protocol::CellId;

    fn cell(hosts: &[(&str, &str)]) -> Cell {
        let mut cell = Cell::new(&Config::new(NodeId(1), CellId(0), 0));
        let member = |(id, &(machine, zone)): (u32, &(&str, &str))| Member {
            id: NodeId(id),
            machine: machine.into(),
            zone: zone.into(),
        };
        cell.set_roster(Time::ZERO, (1..).zip(hosts).map(member).collect());
        for id in 1..=hosts.len() as u32 {
            cell.on_status(Time::ZERO, NodeId(id), Status::default());
        }
        cell
    }

    fn found(cell: &Cell, count: usize) -> Vec<Members> {
        let (mut rng, mut groups) = (Rng::with_seed(1), Vec::new());
        for _ in 0..count {
            let next =
                members(cell, Time::ZERO, &mut rng, cell.me, &groups.iter().collect::<Vec<_>>());
            groups.push(next.unwrap());
        }
        groups
    }

    #[test]
    fn replicas_keep_off_each_others_machines_and_zones() {
        let cell = cell(&[("a", "x"), ("a", "y"), ("b", "x"), ("c", "y"), ("d", "z")]);
        for group in found(&cell, 10) {
            assert_eq!(group.all().map(|id| id.0).collect::<BTreeSet<_>>(), [1, 4, 5].into());
        }
    }

    #[test]
    fn a_host_that_avoids_leading_leads_new_matches_only_when_nobody_else_can() {
        let (mut cell, mut rng) = (cell(&[("a", ""), ("b", "")]), Rng::with_seed(1));
        cell.on_status(Time::ZERO, NodeId(2), Status { avoid_leading: true, ..Status::default() });
        assert!((0..20).all(|_| leader(&mut cell, Time::ZERO, &mut rng) == Ok(NodeId(1))));
        cell.on_status(Time::ZERO, NodeId(1), Status { draining: true, ..Status::default() });
        assert_eq!(leader(&mut cell, Time::ZERO, &mut rng), Ok(NodeId(2)));
    }

    #[test]
    fn a_dead_hosts_groups_would_spread_evenly() {
        let groups = found(&cell(&[("a", ""), ("b", ""), ("c", ""), ("d", "")]), 30);
        for successor in 2..=4 {
            let inherited = groups.iter().filter(|group| group.voters[1] == NodeId(successor));
            assert_eq!(inherited.count(), 10);
        }
    }
}
