//! `ironfield admin`: most commands are one request, and print the cell's health afterwards.

mod args;
mod decommission;
mod drain;
mod report;

mod cells;

use anyhow::{Context, Result, ensure};
pub use args::Args;
use args::Command;
use ironfield_protocol::api::{AddNode, Cluster};
use ironfield_protocol::{CellId, GroupId, NodeId};
use ironfield_server_api::Client;
use report::{other_keys, own_key_digests, print};
use reqwest::{Method, RequestBuilder};
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// After a loss is accepted, one group may find out this much later than another that it has stopped.
const GROUPS_STOP_WITHIN: Duration = Duration::from_secs(5);

pub async fn run(args: Args) -> Result<ExitCode> {
    let client = args.remote.client()?;
    let on =
        |method, node: &NodeId, verb| client.request(method, &format!("/v1/nodes/{node}{verb}"));
    let request = match &args.command {
        Command::Health { all: true } => return cells::show(&client, &args).await,
        Command::Health { .. } => client.request(Method::GET, "/v1/cluster"),
        Command::Init => client.request(Method::POST, "/v1/cluster/init"),
        Command::Add { api } => {
            client.request(Method::POST, "/v1/nodes").json(&AddNode { api: api.to_string() })
        }
        Command::Drain { node, wait: true } => {
            drain::when_safe(&client, args.cell, *node).await?;
            client.request(Method::GET, "/v1/cluster")
        }
        Command::Drain { node, wait: false } => on(Method::POST, node, "/drain"),
        Command::Decommission { host } => {
            let done = decommission::run(client, args.cell, *host).await?;
            match args.json {
                true => println!("{}", serde_json::to_string_pretty(&done)?),
                false => {
                    println!("Host {host} is removed. Its id can be used again, on an empty disk.")
                }
            }
            return Ok(ExitCode::SUCCESS);
        }
        Command::GiveUp { host, undo: false } => on(Method::POST, host, "/give-up"),
        Command::GiveUp { host, undo: true } => on(Method::DELETE, host, "/give-up"),
        Command::Remove { node } => on(Method::DELETE, node, ""),
        Command::AcceptLoss { host } => on(Method::POST, host, "/accept-loss"),
        Command::CloseCell { number, undo } => {
            let method = if *undo { Method::DELETE } else { Method::POST };
            client.request(method, &format!("/v1/cells/{number}/close"))
        }
        Command::RetireCell { number, accept_loss } => client
            .request(Method::POST, &format!("/v1/cells/{number}/retire"))
            .query(&[("accept_loss", accept_loss)]),
        Command::AcceptArchive => client.request(Method::POST, "/v1/cluster/accept-archive"),
        Command::AcceptDamage { all: true, yes, .. } => {
            seal_all(&client, args.cell, *yes).await?;
            client.request(Method::GET, "/v1/cluster")
        }
        Command::AcceptDamage { group: None, .. } => {
            client.request(Method::POST, "/v1/cluster/accept-damage")
        }
        Command::AcceptDamage { group: Some(group), .. } => accept_damage(&client, *group),
    };
    let mut cluster: Cluster = Client::json(request.query(&[("cell", args.cell)])).await?;
    for problem in other_keys(&own_key_digests(&args.remote)?, &cluster.key_digests) {
        problem.add_to(&mut cluster.problems, &mut cluster.problem_names);
    }
    if args.json {
        println!("{}", serde_json::to_string_pretty(&cluster)?);
    } else {
        print(&cluster);
    }
    let is_unwell = matches!(args.command, Command::Health { .. }) && !cluster.problems.is_empty();
    Ok(ExitCode::from(u8::from(is_unwell)))
}

fn accept_damage(client: &Client, group: GroupId) -> RequestBuilder {
    client.request(Method::POST, &format!("/v1/groups/{group}/accept-damage"))
}

/// Lists the groups that have stopped, and seals them if that `is_confirmed`.
async fn seal_all(client: &Client, cell: Option<CellId>, is_confirmed: bool) -> Result<()> {
    let in_cell = [("cell", cell)];
    let deadline = Instant::now() + GROUPS_STOP_WITHIN;
    let cluster = loop {
        let cluster: Cluster =
            Client::json(client.request(Method::GET, "/v1/cluster").query(&in_cell)).await?;
        let may_stop = cluster.groups.iter().any(|it| it.stalled && it.stopped.is_none());
        if !may_stop || Instant::now() > deadline {
            break cluster;
        }
        tokio::time::sleep(Duration::from_millis(200)).await;
    };
    let stopped =
        Vec::from_iter(cluster.groups.into_iter().filter_map(|it| Some((it.id, it.stopped?))));
    ensure!(!stopped.is_empty(), "nothing changed: no group has stopped");
    for (group, matches) in &stopped {
        eprintln!("Group {group} has stopped. Matches to cut off: {}", matches.len());
        matches.iter().for_each(|id| eprintln!("  {id}"));
    }
    ensure!(is_confirmed, "nothing changed: to seal these groups, repeat the command with --yes");
    for (group, _) in stopped {
        let sealed = Client::json::<Cluster>(accept_damage(client, group).query(&in_cell)).await;
        sealed.with_context(|| format!("group {group}"))?;
    }
    Ok(())
}
