//! Looks for an object on every host, as the server's `finder` does.

use super::disk::Object;
use super::process::{Process, id};
use ironfield_core_archive::{Asked, Lookup, Name, News};
use ironfield_protocol::NodeId;

impl Process {
    async fn news_of(&self, hosts: &[NodeId]) -> Vec<(NodeId, News)> {
        self.hear(hosts, |it| Some(it.core(|core, _| core.identity.news_for(id(self.host))))).await
    }

    pub async fn hear_news(&self) -> Asked {
        let at = self.world.tasks.now();
        if let Some(asked) = self.asked.borrow().clone().filter(|it| it.is_fresh(at)) {
            return asked;
        }
        let news = self.news_of(&self.others()).await;
        self.asked.borrow_mut().insert(self.core(|core, _| core.identity.on_news(at, news))).clone()
    }

    pub async fn are_disks_checked(&self, hosts: &[NodeId]) -> bool {
        let mut hosts = hosts.to_vec();
        hosts.extend(Some(id(self.host)).filter(|it| !hosts.contains(it)));
        let news = self.news_of(&hosts).await;
        news.len() == hosts.len() && News::show_disks_checked(&news, &self.lost())
    }

    pub async fn may_have_left_bucket(&self) -> bool {
        !self.hear_news().await.has_quorum(&self.view().keepers, &self.lost())
            || self.watched_batches().into_iter().any(|batch| self.get(batch).found().is_none())
            || self.is_doubted()
    }

    pub async fn find(&self, name: Name) -> Lookup<Object> {
        if !self.world.has_folders() {
            return match self.get(name) {
                Lookup::Absent if self.may_have_left_bucket().await => Lookup::Unreadable,
                other => other,
            };
        }
        let own = self.get(name);
        if let Lookup::Found(_) = own {
            return own;
        }
        let mut is_denied = matches!(own, Lookup::Absent);
        for (host, answer) in self.ask(&self.others(), |it| it.get(name)).await {
            match answer {
                Some(found @ Lookup::Found(_))
                    if self.core(|core, _| core.identity.has_saved_folder_of(host)) =>
                {
                    return found;
                }
                other => is_denied &= matches!(other, Some(Lookup::Absent)),
            }
        }
        if is_denied && self.are_disks_checked(&self.all()).await {
            Lookup::Absent
        } else {
            Lookup::Unreadable
        }
    }
}
