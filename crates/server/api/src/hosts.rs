//! Gives a command to every host of this cell, and finds out which hosts have stopped.

use crate::error::{Error, Result, nothing_changed};
use crate::leader::AtCore;
use crate::node::Node;
use crate::rpc::Rpc;
use ironfield_core_control::listed;
use ironfield_core_host::{Call, Overview, Refusal, Reply};
use ironfield_protocol::NodeId;
use std::time::{Duration, Instant};

/// Hosts take a moment to notice that one has stopped. A command that is given sooner waits up to
/// this long for them.
const SILENCE_NOTICED_WITHIN: Duration = Duration::from_secs(2);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Fails unless node `id` has stopped.
pub async fn ensure_stopped(node: &Node, id: NodeId) -> Result<()> {
    let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
    loop {
        let stopped = node.gather_evidence().await.check_stopped(id);
        if stopped.is_ok() || Instant::now() > deadline {
            return stopped.map_err(nothing_changed);
        }
        tokio::time::sleep(LOOK_AGAIN_AFTER).await;
    }
}

impl Node {
    /// The cell as this host's core sees it.
    pub(crate) async fn overview(&self) -> Result<Overview> {
        match AtCore(Call::Overview).handle(self).await?? {
            Reply::Overview(overview) => Ok(overview),
            _ => Err(crate::leader::unexpected()),
        }
    }

    pub(crate) async fn command_hosts(
        &self,
        call: Call,
        as_of: u64,
        subject: Option<NodeId>,
    ) -> Result<()> {
        self.call_hosts(Call::AsOf(as_of, Box::new(call)), subject).await
    }

    /// Gives a command to the core of every host. `subject` is the host that it is about, if any.
    ///
    /// It succeeds if some core acted on it, none refused it, and no running host other than the
    /// subject missed it.
    pub(crate) async fn call_hosts(&self, call: Call, subject: Option<NodeId>) -> Result<()> {
        let hosts = self.own_hosts();
        let answers = self.call_each(&hosts, &AtCore(call)).await;
        let (mut acted, mut no_effect, mut missed) = (false, None, Vec::new());
        for (host, answer) in hosts.iter().map(|host| host.id).zip(answers) {
            match answer {
                Ok(Ok(_)) => acted = true,
                Ok(Err(Refusal::NoEffect(why))) => no_effect = Some(why),
                Err(_) | Ok(Err(Refusal::Unavailable | Refusal::NotLeader { .. })) => {
                    missed.push(host)
                }
                Ok(Err(why)) => {
                    return Err(Error::conflict(format_args!("host {host} refused: {why}")));
                }
            }
        }
        missed.retain(|&host| Some(host) != subject);
        self.keep_those_still_heard(&mut missed).await;
        match no_effect {
            _ if !missed.is_empty() => Err(Error::unavailable(format_args!(
                "host(s) {} are running but did not get the order; give it again",
                listed(&missed)
            ))),
            _ if acted => Ok(()),
            Some(why) => Err(nothing_changed(why)),
            None => Err(Error::unavailable("nothing changed: no host answered")),
        }
    }

    /// Drops the hosts that have stopped from `hosts`. One that has only just stopped still counts
    /// as heard, so the others are given time to notice.
    async fn keep_those_still_heard(&self, hosts: &mut Vec<NodeId>) {
        let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
        while !hosts.is_empty() {
            let is_last_look = Instant::now() > deadline;
            let evidence = self.gather_evidence().await;
            hosts.retain(|&host| !evidence.hosts_that_hear(host).is_empty());
            if is_last_look || hosts.is_empty() {
                return;
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}
