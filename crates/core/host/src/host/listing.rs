//! Lists and searches the matches that this host leads.

use crate::api::call::Listing;
use crate::group::state::Hosted;
use crate::host::state::Host;
use ironfield_core_search::{Filter, Findings, Key, Text, Version, fold};
use ironfield_protocol::MatchId;
use ironfield_protocol::api::{MatchPage, MatchStatus, Phase};

const LIST_MAX: usize = 1000;

impl Host {
    fn rooms_led(&self) -> impl Iterator<Item = &Hosted> {
        let led = self.replicas.active().filter(|group| group.leader().is_some());
        led.flat_map(|group| group.state.rooms()).map(|(_, hosted)| hosted)
    }

    pub(super) fn list(
        &mut self,
        after: Option<MatchId>,
        search: &str,
        phase: Option<Phase>,
        limit: usize,
    ) -> Listing {
        let search = Text::new(search);
        let mut ids: Vec<_> = self
            .rooms_led()
            .filter(|hosted| Some(hosted.id) > after)
            .filter(|hosted| phase.is_none_or(|phase| hosted.phase() == phase))
            .filter(|hosted| {
                search.is_in(&hosted.label)
                    || hosted.room.players().any(|id| search.is_in(id))
                    || search.is_in_id(hosted.id)
            })
            .map(|hosted| hosted.id)
            .collect();
        ids.sort_unstable();
        let status = |id: MatchId| {
            let leading = self.replicas.leading(id.group(), &mut self.cx)?;
            Some(leading.status(leading.state.find(id).ok()?.1))
        };
        let (matches, _) = MatchPage::fill(ids.into_iter().filter_map(status), limit.min(LIST_MAX));
        self.listing(matches)
    }

    pub(super) fn listing(&self, matches: Vec<MatchStatus>) -> Listing {
        let groups = self.replicas.iter().filter(|it| it.1.sealed().is_none()).map(|it| it.0);
        let groups_led = self.replicas.led().map(|(id, _)| id);
        Listing { matches, groups: groups.collect(), groups_led: groups_led.collect() }
    }

    pub(super) fn search(&self, filter: &Filter, limit: usize) -> Findings {
        let mut found = Findings::default();
        for hosted in self.rooms_led() {
            let (room, phase) = (&hosted.room, hosted.phase());
            let ended = room.ended_unix_s().filter(|_| phase != Phase::CutOff);
            let key = Key::new(hosted.id, room.created_unix_s(), ended);
            if found.wants(key)
                && filter.accepts(key, phase.is_over())
                && filter.fits(key, &hosted.label, room.players(), fold)
            {
                found.add(key, Version::OnReplicas, limit);
            }
        }
        found
    }
}
