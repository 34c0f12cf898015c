//! `ironfield admin`: most commands are one request, and print the cell's health afterwards.

mod decommission;
mod destroyed;
mod drain;
mod outcome;

mod cells;

use crate::remote::Remote;
use anyhow::{Context, Result, ensure};
use ironfield_protocol::api::{AddNode, Cluster, NodeStatus};
use ironfield_protocol::{CellId, GroupId, NodeId};
use ironfield_server_api::{Client, Problem, ProblemName};
use ironfield_server_membership::{machines, zones};
use reqwest::{Method, RequestBuilder};
use std::collections::BTreeMap;
use std::process::ExitCode;
use std::time::{Duration, Instant};

/// After a loss is accepted, one group may find out this much later than another that it has stopped.
const GROUPS_STOP_WITHIN: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The cell to act on [default: that of the node asked]
    #[arg(long, global = true)]
    cell: Option<CellId>,
    /// Print the API's JSON response instead of a table
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    remote: Remote,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show the nodes, and what is wrong. Exits with 0 only if it is safe to take one more host
    /// away
    Health {
        /// Show each cell's health, region and room instead. Exits with 0 only if all are well
        #[arg(long, conflicts_with = "cell")]
        all: bool,
    },
    /// Bootstrap a new cell without waiting for its absent hosts. Only for a cell that has never run:
    /// with every host up, a cell bootstraps by itself. In the first cell of a new cluster that uses
    /// etcd, this also confirms that there are no older cells
    Init,
    /// Add a running node to the cell. One that names a member with --peer adds itself
    Add {
        /// The new node's API
        api: reqwest::Url,
    },
    /// Move a node's leaderships and clients elsewhere, until it is restarted. Refused if stopping
    /// it would cost a group its majority
    Drain {
        /// The node's id, or `self` for the one at --url
        node: Named,
        /// Wait until the cell can do without the node, for as long as that takes
        #[arg(long)]
        wait: bool,
    },
    /// Take a host out of its cell for good: copy its replicas to other hosts, drain it
    /// and remove it. Its process then exits. Safe to repeat and to interrupt, since the cell finishes by itself
    Decommission {
        /// The host's id, or `self` for the one at --url
        host: Named,
    },
    /// Say that a machine is destroyed, with its disk, once your cloud has confirmed that. The cell accepts the loss,
    /// aborts the matches that have lost two such disks, and removes the machine's nodes. Refused while any host is in
    /// contact with the machine. Safe to repeat and to interrupt, since the cell finishes by itself
    Destroyed {
        /// The ids of the nodes whose machines are destroyed
        #[arg(required_unless_present = "machine")]
        nodes: Vec<NodeId>,
        /// A destroyed machine, by the name that its nodes were given with --machine; may be repeated
        #[arg(long, value_name = "NAME", value_parser = clap::builder::NonEmptyStringValueParser::new())]
        machine: Vec<String>,
    },
    /// Rebuild a host's replicas on other hosts now, without waiting for it to come back
    GiveUp {
        host: NodeId,
        /// Let it hold replicas again, and call off its decommissioning
        #[arg(long)]
        undo: bool,
    },
    /// Forget a node that is stopped. Refused while it may have the last copy of anything
    Remove { node: NodeId },
    /// Let groups that wait for a host go on without it. Only if its disk is gone for good. It aborts no
    /// match: a group that may have lost a turn stays stopped
    AcceptLoss { host: NodeId },
    /// Give up the data that `health` reports as lost. A group that has stopped is force-closed
    /// (sealed): its live matches are aborted, and can be continued only under new ids
    AcceptDamage {
        #[arg(required_unless_present_any = ["all", "untraced"])]
        group: Option<GroupId>,
        /// List every group that has stopped, with its matches. With --yes, force-close them
        #[arg(long, conflicts_with_all = ["group", "untraced"])]
        all: bool,
        /// Force-close the groups that --all lists
        #[arg(long, requires = "all")]
        yes: bool,
        /// Give up every group of which no disk has a trace, so that unknown matches get a 404 again
        #[arg(long, conflicts_with = "group")]
        untraced: bool,
    },
    /// Go on with the archive as the hosts find it now: in the new place that all are set to use, or
    /// without the batches of the feed that `health` reports as missing. What it lacks is lost
    AcceptArchive,
    /// Close a running cell to new matches, before retiring it. Exits with 0 only once its last
    /// match is archived and their idempotency keys have expired, so that its nodes may be stopped;
    /// repeat it until then
    CloseCell {
        number: CellId,
        /// Let it take new matches again
        #[arg(long)]
        undo: bool,
        /// Do not wait the hour for the keys. A create that is retried after the cell's retirement
        /// may then make a second match
        #[arg(long, conflicts_with = "undo")]
        forget_keys: bool,
    },
    /// Record that another cell, which was closed and is stopped, is gone for good. The cell that is
    /// asked serves its replays and results from then on. Its number cannot be used again
    RetireCell {
        number: CellId,
        /// Retire it although it was not closed, or its archive is not shared. Its live matches are
        /// aborted at the turns that it has copied to a shared archive, and the rest is lost
        #[arg(long)]
        accept_loss: bool,
    },
}

/// A node, as a command names it. One that was given its id by the cell has hooks that do not know it.
#[derive(Clone, Copy)]
enum Named {
    Id(NodeId),
    Asked,
}

impl std::str::FromStr for Named {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Named, Self::Err> {
        match text {
            "self" => Ok(Named::Asked),
            _ => text.parse().map(Named::Id).map_err(|_| "expected a node's id, or `self`"),
        }
    }
}

impl Named {
    async fn id(self, client: &Client) -> Result<NodeId> {
        match self {
            Named::Id(id) => Ok(id),
            Named::Asked => Ok(client.get::<NodeStatus>("/v1/node").await?.info.id),
        }
    }
}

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
            drain::when_safe(&client, args.cell, node.id(&client).await?).await?;
            client.request(Method::GET, "/v1/cluster")
        }
        Command::Drain { node, wait: false } => {
            on(Method::POST, &node.id(&client).await?, "/drain")
        }
        Command::Decommission { host } => {
            let host = host.id(&client).await?;
            let done = decommission::run(client, args.cell, host).await?;
            match args.json {
                true => println!("{}", serde_json::to_string_pretty(&done)?),
                false => {
                    println!("Host {host} is removed. Its id can be used again, on an empty disk.")
                }
            }
            return Ok(ExitCode::SUCCESS);
        }
        Command::Destroyed { nodes, machine } => {
            destroyed::run(&client, args.cell, nodes, machine, args.json).await?;
            return Ok(ExitCode::SUCCESS);
        }
        Command::GiveUp { host, undo: false } => on(Method::POST, host, "/give-up"),
        Command::GiveUp { host, undo: true } => on(Method::DELETE, host, "/give-up"),
        Command::Remove { node } => on(Method::DELETE, node, ""),
        Command::AcceptLoss { host } => on(Method::POST, host, "/accept-loss"),
        Command::CloseCell { number, undo, forget_keys } => {
            let method = if *undo { Method::DELETE } else { Method::POST };
            client
                .request(method, &format!("/v1/cells/{number}/close"))
                .query(&[("forget_keys", forget_keys)])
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
    let answer = Client::json(request.query(&[("cell", args.cell)])).await;
    let mut cluster: Cluster = match args.command {
        Command::Health { .. } => answer?,
        _ => answer.map_err(outcome::of_order)?,
    };
    for problem in other_keys(&own_key_digests(&args.remote)?, &cluster.key_digests) {
        problem.add_to(&mut cluster.problems, &mut cluster.problem_names);
    }
    if cluster.untraced_loss {
        let problem = ProblemName::GroupsUntraced.says(Problem::UNTRACED_LOSS);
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

fn has_zones(cluster: &Cluster) -> bool {
    !zones::survivable(cluster.nodes.iter().map(|node| &node.info)).is_empty()
}

type KeyDigests = BTreeMap<String, String>;

fn own_key_digests(remote: &Remote) -> Result<KeyDigests> {
    Ok(remote.keys()?.map(|keys| keys.summary().digests).unwrap_or_default())
}

/// Nodes compare their keys only with each other's, which all agree if a copy reached none of them.
fn other_keys(ours: &KeyDigests, cells: &KeyDigests) -> Vec<Problem> {
    let differing =
        ours.iter().filter(|&(kind, ours)| cells.get(kind).is_some_and(|it| it != ours));
    let problem = |(kind, _)| {
        ProblemName::KeysDiffer.says(format!(
            "The cell's `{kind}` keys are not those of the folder in --keys. Copy it to every node."
        ))
    };
    differing.map(problem).collect()
}

const REMEDIES: &str = "Each [name] has a remedy in docs/runbook.md#alerts-and-problems.";

/// Each problem with its name.
fn named(problems: &[String], names: &[String]) -> Vec<String> {
    problems.iter().zip(names).map(|(problem, name)| format!("{problem} [{name}]")).collect()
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
        eprintln!("Group {group} has stopped. Matches to abort: {}", matches.len());
        matches.iter().for_each(|id| eprintln!("  {id}"));
    }
    ensure!(is_confirmed, "nothing changed: to force-close them, repeat the command with --yes");
    for (done, (group, _)) in stopped.into_iter().enumerate() {
        let sealed = Client::json::<Cluster>(accept_damage(client, group).query(&in_cell)).await;
        sealed.map_err(outcome::of_order).with_context(|| match done {
            0 => format!("group {group}"),
            _ => format!(
                "{done} group(s) are sealed, and the command is safe to repeat; for group {group}"
            ),
        })?;
    }
    Ok(())
}

fn print(cluster: &Cluster) {
    let Cluster { cell, cells, nodes, groups, problems, .. } = cluster;
    let matches: u64 = groups.iter().map(|group| group.rooms).sum();
    print!("Cell {cell} (of {}): {matches} matches in {} groups", cells.len(), groups.len());
    match groups.iter().filter(|group| group.stalled).map(|group| group.rooms).sum::<u64>() {
        0 => println!("\n"),
        stalled => println!("; {stalled} matches are stalled\n"),
    }
    println!(
        " node  kind     state         leads   holds  clients  build           format  machine        zone      api"
    );
    for node in nodes {
        let (info, version) = (&node.info, node.version.as_ref());
        println!(
            "{:>5}  {:<7}  {:<11}  {:>6}  {:>6}  {:>7}  {:<14}  {:<6}  {:<13}  {:<8}  {}",
            info.id,
            if info.peer_address.is_some() { "host" } else { "gateway" },
            format!("{:?}", node.state).to_lowercase(),
            node.rooms_led,
            node.rooms_held,
            node.clients,
            version.map_or("", |it| &it.build),
            version
                .map(|it| format!("{} of {}", it.format_in_use, it.newest_format))
                .unwrap_or_default(),
            info.machine,
            info.zone,
            info.api.as_deref().unwrap_or_default(),
        );
    }
    if machines::count_detected(nodes.iter().map(|node| &node.info)) == Some(1) {
        println!(
            "\nThis cell is only a trial: all of its hosts are on one machine, and would be lost with it."
        );
    }
    let has_zones = has_zones(cluster);
    if !cluster.notices.is_empty() {
        println!("\n{}", cluster.notices.join("\n"));
    }
    let verdict = if cluster.notices.is_empty() { "All is well" } else { "Play goes on" };
    match problems.is_empty() {
        true if has_zones => {
            println!("\n{verdict}. It is safe to take one host away, or one whole zone.")
        }
        true if nodes.iter().any(|node| !node.info.zone.is_empty()) => println!(
            "\n{verdict}. It is safe to take one host away, but not a zone: that needs hosts in three."
        ),
        true => println!("\n{verdict}. It is safe to take one host away."),
        false => println!(
            "\n{}\n{REMEDIES}\nDo not take another host away yet.",
            named(problems, &cluster.problem_names).join("\n")
        ),
    }
}
