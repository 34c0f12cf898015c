//! Turns a timeline into the API's answer.

use super::data::{SeatTimeline, Timeline};
use super::episodes::{SeatView, usual_round_trip_ms};
use super::findings;
use super::note::Absence;
use super::roster::Roster;
use ironfield_protocol::Seat;
use ironfield_protocol::timeline::{self as json, TimelineReport};
use std::cmp::Reverse;

const SEAT_STALLS_LISTED: usize = 16;

impl Timeline {
    /// The answer to `GET /v1/matches/{id}/timeline`, at the time `now_ms`.
    pub fn report(&self, standing_since_ms: Option<u64>, now_ms: u64) -> TimelineReport {
        let (no_roster, unused) = (Roster::default(), SeatTimeline::default());
        let roster = self.roster.as_deref().unwrap_or(&no_roster);
        let end_ms = roster.ended_unix_s.map_or(now_ms, |ended_s| now_ms.min(1000 * (ended_s + 1)));
        let seats = (0..=u8::MAX).map(Seat).take(self.seats.len().max(roster.seats.len()));
        let seats = Vec::from_iter(seats.map(|seat| {
            let line = self.seats.get(seat.index()).unwrap_or(&unused);
            let members = roster.seats.get(seat.index()).map(Vec::as_slice);
            let mut view = SeatView { seat, line, members, episodes: Vec::new() };
            view.find_episodes(self, end_ms);
            view
        }));
        let stalls = self.stalls.iter().map(|it| json::RoomStall {
            turn: it.turn,
            from_unix_ms: it.from_ms,
            until_unix_ms: it.until_ms,
        });
        let leaders = self.leaders.iter().map(|it| json::Leadership {
            node: it.host,
            from_unix_ms: it.at_ms,
            failover: it.is_failover,
        });
        TimelineReport {
            standing_since_unix_ms: standing_since_ms,
            findings: findings::find(self, roster, &seats, standing_since_ms, end_ms),
            stalls: stalls.collect(),
            leaders: leaders.collect(),
            seats: seats.iter().map(SeatView::report).collect(),
        }
    }
}

impl SeatView<'_> {
    fn report(&self) -> json::SeatTimeline {
        let line = self.line;
        let connections = line.connections.iter().map(|it| {
            let is_its_end = |absence: &&Absence| {
                absence.from_ms >= it.from_ms && absence.noticed_ms >= it.until_ms
            };
            let next_ms =
                line.connections.iter().map(|next| next.from_ms).find(|&at| at > it.from_ms);
            let lost = line.troubles.absences.iter().find(is_its_end);
            let lost_ms =
                lost.map(|it| it.from_ms).filter(|&at| next_ms.is_none_or(|next| at < next));
            json::SeatConnection {
                player: self.player_at(it.from_ms).map(String::from),
                cell: it.endpoint.cell,
                edge: it.endpoint.edge,
                transport: it.endpoint.transport,
                from_unix_ms: it.from_ms,
                until_unix_ms: lost_ms.unwrap_or(it.until_ms),
            }
        });
        let mut listed = self.episodes.clone();
        listed.sort_by_key(|it| Reverse(it.wait.len_ms()));
        listed.truncate(SEAT_STALLS_LISTED);
        listed.sort_by_key(|it| it.wait);
        let stalls = listed.iter().map(|it| json::SeatStall {
            player: it.player.map(String::from),
            turn: it.wait.turn,
            from_unix_ms: it.wait.from_ms,
            until_unix_ms: it.wait.until_ms,
            cause: it.cause,
            disconnected: it.absence.is_some(),
        });
        let reported: u32 = self.spans().map(|it| u32::from(it.stalls)).sum();
        let unreported = self.episodes.iter().filter(|it| !it.is_reported).count() as u32;
        let newcomers =
            line.troubles.arrivals.windows(2).filter(|it| it[0].player != it[1].player).count();
        let minutes = line.minutes.total();
        let members = self.members.unwrap_or_default();
        json::SeatTimeline {
            players: members.iter().filter_map(|it| it.player.clone()).collect(),
            open: self.members.is_some_and(<[_]>::is_empty),
            minutes: minutes.played,
            rough_minutes: minutes.rough,
            rough_by_servers: minutes.rough_by_servers,
            round_trip_ms: usual_round_trip_ms(self.spans()),
            reconnections: line.connection_count.saturating_sub(1 + newcomers as u32),
            stall_count: reported + unreported,
            connections: connections.collect(),
            stalls: stalls.collect(),
            spans: self.spans().collect(),
        }
    }
}
