//! The commands and flags of `ironfield admin`.

use crate::remote::Remote;
use ironfield_protocol::{CellId, GroupId, NodeId};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    pub(super) command: Command,
    /// The cell to act on [default: that of the node asked]
    #[arg(long, global = true)]
    pub(super) cell: Option<CellId>,
    /// Print the API's JSON response instead of a table
    #[arg(long, global = true)]
    pub(super) json: bool,
    #[command(flatten)]
    pub(super) remote: Remote,
}

#[derive(clap::Subcommand)]
pub(super) enum Command {
    /// Show the nodes, and what is wrong. Exits with 0 only if it is safe to take one more host
    /// away
    Health {
        /// Show each cell's health, region and room instead. Exits with 0 only if all are well
        #[arg(long, conflicts_with = "cell")]
        all: bool,
    },
    /// Found a new cell without waiting for its absent hosts. Only for a cell that has never run:
    /// with every host up, a cell founds itself. In a founded cell of a new cluster that uses etcd, say that
    /// there are no older cells
    Init,
    /// Add a running node to the cell. One that names a member with --peer adds itself
    Add {
        /// The new node's API
        api: reqwest::Url,
    },
    /// Move a node's leaderships and clients elsewhere, until it is restarted. Refused if stopping
    /// it would cost a group its majority
    Drain {
        node: NodeId,
        /// Wait until the cell can do without the node, for as long as that takes
        #[arg(long)]
        wait: bool,
    },
    /// Take a host out of its cell for good: give it up, wait until it has handed everything over, drain it
    /// and remove it. Its process then exits. Safe to repeat and to interrupt, since the cell finishes by itself
    Decommission { host: NodeId },
    /// Rebuild a host's replicas on other hosts now, without waiting for it to come back
    GiveUp {
        host: NodeId,
        /// Let it hold replicas again, and call off its decommissioning
        #[arg(long)]
        undo: bool,
    },
    /// Forget a node that is stopped. Refused while it may have the last copy of anything
    Remove { node: NodeId },
    /// Let groups that wait for a host go on without it. Only if its disk is gone for good. It cuts no
    /// match off: a group that may have lost a turn stays stopped
    AcceptLoss { host: NodeId },
    /// Give up the data that `health` reports as lost. A group that has stopped is sealed: its live
    /// matches are cut off for good, and can be resumed only under new ids
    AcceptDamage {
        #[arg(required_unless_present_any = ["all", "untraced"])]
        group: Option<GroupId>,
        /// List every group that has stopped, with its matches. With --yes, seal them
        #[arg(long, conflicts_with_all = ["group", "untraced"])]
        all: bool,
        /// Seal the groups that --all lists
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
    /// match is archived, so that its nodes may be stopped; repeat it until then
    CloseCell {
        number: CellId,
        /// Let it take new matches again
        #[arg(long)]
        undo: bool,
    },
    /// Record that another cell, which was closed and is stopped, is gone for good. The cell that is
    /// asked serves its replays and results from then on. Its number cannot be used again
    RetireCell {
        number: CellId,
        /// Retire it although it was not closed, or its archive is not shared: what it has not put
        /// in a shared archive is lost
        #[arg(long)]
        accept_loss: bool,
    },
}
