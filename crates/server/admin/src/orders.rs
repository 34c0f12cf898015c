//! Gives an operator's order to the hosts' cores, by the rule of [`OrderCase`].

use crate::admin::Admin;
use crate::stopped::{LOOK_AGAIN_AFTER, SILENCE_NOTICED_WITHIN};
use ironfield_core_control::health::evidence::Evidence;
use ironfield_core_host::{Call, OrderAnswers, OrderCase, OrderFailure, Refusal};
use ironfield_protocol::NodeId;
use ironfield_server_cell::health::gather;
use ironfield_server_membership::zones;
use ironfield_server_rpc::Result;
use ironfield_server_rpc::leader::AtCore;
use tokio::time::Instant;

impl Admin {
    /// Gives an order that counts only if nothing has been decided since the version `as_of`.
    pub(crate) async fn command_hosts(&self, order: Call, as_of: u64) -> Result<()> {
        self.call_hosts(Call::AsOf(as_of, Box::new(order))).await
    }

    pub(crate) async fn call_hosts(&self, order: Call) -> Result<()> {
        self.host()?;
        let evidence = self.evidence_that_allows(&order).await?;
        let case = self.order_case(&order, &evidence);
        let mut answers = self.tell(case.arbiter().as_slice(), &order).await;
        answers.extend(self.tell(&case.rest(&answers), &order).await);
        let running = self.still_heard(case.missed(&answers)).await;
        Ok(case.outcome(&answers, &running)?)
    }

    /// A busy host may be late with one report, so it is asked again.
    async fn evidence_that_allows(&self, order: &Call) -> Result<Evidence> {
        let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
        loop {
            let evidence = gather(self).await;
            match self.order_case(order, &evidence).check() {
                Ok(()) => return Ok(evidence),
                Err(OrderFailure::Unheard(_)) if Instant::now() < deadline => {}
                Err(failure) => return Err(failure.into()),
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    fn order_case<'a>(&self, order: &'a Call, evidence: &'a Evidence) -> OrderCase<'a> {
        let nodes = || evidence.reports.iter().map(|it| &it.status);
        let hosts = || nodes().map(|it| &it.info).filter(|it| it.peer_address.is_some());
        let has_zones = !zones::survivable(hosts()).is_empty();

        OrderCase {
            order,
            hosts: hosts().map(|it| (it.id, zones::of(it).filter(|_| has_zones))).collect(),
            cores: evidence.cores().collect(),
            given_up: self.host.as_ref().map(|it| it.core.given_up()).unwrap_or_default(),
        }
    }

    async fn tell(&self, ids: &[NodeId], order: &Call) -> OrderAnswers {
        let hosts = Vec::from_iter(ids.iter().filter_map(|&id| self.own_host(id)));
        let answers = self.call_each(&hosts, &AtCore(order.clone())).await;
        let answers = answers.into_iter().map(|it| it.unwrap_or(Err(Refusal::Unavailable)));
        hosts.iter().map(|host| host.id).zip(answers).collect()
    }

    /// Those of `hosts` that have not stopped. One that has only just stopped still counts
    /// as heard, so the others are given time to notice.
    async fn still_heard(&self, mut hosts: Vec<NodeId>) -> Vec<NodeId> {
        let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
        while !hosts.is_empty() {
            let is_last_look = Instant::now() > deadline;
            let evidence = gather(self).await;
            hosts.retain(|&host| !evidence.hosts_that_hear(host).is_empty());
            if is_last_look || hosts.is_empty() {
                break;
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
        hosts
    }
}
