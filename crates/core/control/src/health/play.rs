//! Adds up what the nodes' reports say of the cell's players.

use crate::health::evidence::Evidence;
use ironfield_core_host::timeline::minutes::MinuteCounts;
use ironfield_protocol::api::Play;
use ironfield_protocol::smoothness::smooth_share;
use std::collections::BTreeMap;

pub fn of(evidence: &Evidence, busy_ratio: Option<f64>) -> Play {
    let (mut minutes, mut standing) = (MinuteCounts::default(), BTreeMap::new());
    let (mut live, mut by_group) = (BTreeMap::new(), BTreeMap::<_, MinuteCounts>::new());
    for (_, core) in evidence.cores() {
        minutes += core.recent_minutes;
        for &(id, counts) in &core.group_minutes {
            by_group.entry(id).or_default().raise_to(counts);
        }
        for group in &core.groups {
            let most = live.entry(group.id).or_default();
            *most = group.matches_live.max(group.matches_standing.unwrap_or(0)).max(*most);
        }
        // A replica that is only cut off sees no turns either, so the least count holds.
        for (id, count) in core.groups.iter().filter_map(|it| Some((it.id, it.matches_standing?))) {
            standing.entry(id).and_modify(|least| *least = count.min(*least)).or_insert(count);
        }
    }
    // The groups remember what a host that has stopped had counted.
    let mut of_groups = MinuteCounts::default();
    by_group.into_values().for_each(|counts| of_groups += counts);
    minutes.raise_to(of_groups);
    Play {
        players: evidence.reports.iter().map(|report| report.load.players).sum(),
        smooth_share: smooth_share(minutes.played, minutes.rough),
        player_minutes: minutes.played,
        rough_minutes: minutes.rough.min(minutes.played),
        rough_by_servers: minutes.rough_by_servers.min(minutes.played),
        matches: live.into_values().map(u64::from).sum(),
        matches_standing: standing.into_values().map(u64::from).sum(),
        busy_ratio,
    }
}
