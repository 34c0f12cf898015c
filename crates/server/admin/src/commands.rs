//! The commands that an operator can give a cell. One that took effect is answered with the cell's
//! health. One that changed nothing is answered with an error that says so. Any other is in doubt, and
//! is answered with a 503. Repeating a command is harmless.

use crate::acceptance::Loss;
use crate::admin::Admin;
use crate::drain::Drain;
use crate::stopped::ensure_stopped;
use crate::{removal, retirement};
use ironfield_core_host::{Call, Refusal};
use ironfield_protocol::api::Cluster;
use ironfield_protocol::format::{Format, OptionalSince};
use ironfield_protocol::{CellId, GroupId, NodeId};
use ironfield_server_cell::health::CheckHealth;
use ironfield_server_membership::RunId;
use ironfield_server_membership::gossip::Introduction;
use ironfield_server_rpc::error::nothing_changed;
use ironfield_server_rpc::leader::AtCore;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

/// An operator's command, which any host of the cell can carry out.
#[derive(Clone, Serialize, Deserialize)]
pub enum AdminCommand {
    Init {
        as_of: u64,
    },
    Add {
        api: String,
    },
    Drain(NodeId, RunId),
    GiveUp {
        host: NodeId,
        given_up: bool,
        as_of: u64,
    },
    AcceptLoss {
        host: NodeId,
        as_of: u64,
    },
    AcceptDamage {
        group: GroupId,
        as_of: u64,
    },
    Remove(NodeId, RunId),
    CloseCell {
        as_of: u64,
        /// A build of format 3 never waits for the keys, so it need not be told.
        #[serde(default, with = "OptionalSince::<4>")]
        forgets_keys: bool,
    },
    ReopenCell {
        as_of: u64,
    },
    RetireCell {
        cell: CellId,
        accepts_loss: bool,
        as_of: u64,
    },
    AcceptArchive(Loss),
    AcceptUntraced {
        as_of: u64,
    },
}

impl Rpc for AdminCommand {
    const NAME: &str = "order";
    const IS_REPEATABLE: bool = false;
    type Server = Admin;
    type Response = Cluster;

    /// A newer build must hear of `forgets_keys` even if it is held at format 3.
    fn is_shown(&self) -> bool {
        matches!(self, AdminCommand::CloseCell { .. })
    }

    fn needs(&self) -> Format {
        match self {
            AdminCommand::CloseCell { forgets_keys: false, .. } => Format(4),
            _ => Format::FLOOR,
        }
    }

    async fn handle(self, node: &Admin) -> Result<Cluster> {
        match self {
            AdminCommand::Init { as_of } => init(node, as_of).await?,
            AdminCommand::Add { api } => add(node, api.trim_end_matches('/')).await?,
            AdminCommand::Drain(id, run) => node.call(&node.own_member(id)?, &Drain(run)).await?,
            AdminCommand::GiveUp { host, given_up, as_of } => {
                ensure_host(node, host)?;
                node.command_hosts(Call::GiveUp { host, given_up }, as_of).await?;
            }
            AdminCommand::AcceptLoss { host: id, as_of } => {
                // An old log may still name a host that has been removed.
                if !node.membership.view().removed().any(|removed| removed == id) {
                    ensure_host(node, id)?;
                }
                ensure_stopped(node, id).await?;
                node.command_hosts(Call::AcceptLoss(id), as_of).await?;
                tracing::warn!(host = %id, "an operator has accepted the loss of a host's disk");
            }
            AdminCommand::AcceptDamage { group, as_of } => {
                node.command_hosts(Call::AcceptDamage(group), as_of).await?;
                tracing::warn!(%group, "an operator has accepted the loss of a group's damaged data");
            }
            AdminCommand::AcceptUntraced { as_of } => {
                node.command_hosts(Call::AcceptUntraced, as_of).await?;
                tracing::warn!("an operator has given up every group of which no disk has a trace");
            }
            AdminCommand::AcceptArchive(loss) => node.accept_archive(loss).await?,
            AdminCommand::Remove(id, run) => removal::remove(node, id, run).await?,
            AdminCommand::CloseCell { as_of, forgets_keys } => {
                retirement::close(node, as_of, forgets_keys).await?
            }
            AdminCommand::ReopenCell { as_of } => retirement::reopen(node, as_of).await?,
            AdminCommand::RetireCell { cell, accepts_loss, as_of } => {
                retirement::retire(node, cell, accepts_loss, as_of).await?;
            }
        }
        CheckHealth.handle(node).await
    }
}

fn ensure_host(node: &Admin, id: NodeId) -> Result<()> {
    if node.own_host(id).is_some() {
        return Ok(());
    }
    node.own_member(id)?;
    Err(nothing_changed(format_args!("node {id} is a gateway, and holds no replicas")))
}

/// Only one host gets the order, since two that do not hear each other would found two cells. It is
/// the lowest that is heard, so that orders which are given at two hosts at once meet there.
async fn init(node: &Admin, as_of: u64) -> Result<()> {
    // A command that founds a cell does not also say that it is the first: it may only have lacked a host.
    let view = node.membership.view();
    if view.me().founding.is_some() && as_of == 0 {
        node.ensure_listed()?;
        if view.me().has_registry && !view.knows_a_confirmed_cell() {
            let mut draft =
                node.registry.draft(node.info.cell).await.map_err(Error::unavailable)?;
            draft.record.is_provisional = false;
            return draft.save().await.map_err(Error::unavailable);
        }
    }
    let overview = node.overview().await?;
    let heard = overview.hosts.iter().filter(|host| host.heard).map(|host| host.id);
    let founder = node.own_member(heard.fold(node.info.id, NodeId::min))?;
    match node.call(&founder, &AtCore(Call::AsOf(as_of, Box::new(Call::Init)))).await? {
        Ok(_) => Ok(()),
        Err(Refusal::NoEffect(why) | Refusal::Invalid(why)) => Err(nothing_changed(why)),
        Err(refusal) => Err(refusal.into()),
    }
}

async fn add(node: &Admin, url: &str) -> Result<()> {
    match node.membership.introduce(&*node.cell, url).await? {
        Introduction::Made => Ok(()),
        Introduction::NoRoom => Err(nothing_changed("the cell is full; remove its dead nodes")),
        Introduction::AlreadyKnown(id) => {
            Err(nothing_changed(format_args!("node {id} is already a member")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_build_of_format_3_is_told_to_close_its_cell_only_if_the_keys_may_be_forgotten() {
        let reaches_it = |forgets_keys| {
            let order = AdminCommand::CloseCell { as_of: 1, forgets_keys };
            order.needs() <= Format(3) && Format(3).try_tagged(&order).is_ok()
        };
        assert_eq!([true, false].map(reaches_it), [true, false]);
    }
}
