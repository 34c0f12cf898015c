//! A cell retires in two steps, so that none of its replays or results is lost.
//!
//! First the running cell is closed, and records in etcd when it has archived its last match. Then
//! it is stopped, and another cell, which that record must name as sharing its archive, becomes its
//! heir. Silence proves nothing here, because a cell that is cut off is silent too.

use ironfield_core_host::{Overview, Role};
use ironfield_core_membership::{Bequest, Stage, View};
use ironfield_protocol::CellId;

/// Says why this node's cell may not be closed, if it may not.
pub fn check_closing(view: &View) -> Result<(), &'static str> {
    let is_open = |other| other != view.me().info.cell && *view.stage(other) == Stage::Open;
    let has_another = view.cells().into_iter().any(is_open);
    has_another.then_some(()).ok_or("no other cell is open to take the new matches")
}

/// Says why a host cannot be sure that it holds no match, if it cannot.
pub fn check_empty(host: &Overview, is_draining: bool) -> Result<(), String> {
    let rooms = host.groups.iter().map(|group| group.rooms as usize);
    if let rooms @ 1.. = rooms.sum::<usize>() + host.sealed_matches.len() {
        return Err(format!("it holds {rooms} match(es) that are live or wait for the archive"));
    }
    let is_recovering = host.groups.iter().any(|group| group.role == Role::Recovering);
    if is_recovering || host.is_in_doubt || !host.ready && !is_draining {
        return Err("it has not caught up".into());
    }
    if host.untraced != 0 {
        let why = "disks have forgotten together, so a group may be gone without a trace; bring \
                   them back, or run `ironfield admin accept-damage --untraced` in that cell";
        return Err(why.into());
    }
    Ok(())
}

/// Whether a host that sees these `tokens` in its archive, and keeps replays so long, can take over all the `bequests`.
pub fn could_inherit(bequests: &[Bequest], tokens: &[u64], retention_s: u64) -> bool {
    bequests.iter().all(|it| tokens.contains(&it.token) && it.retention_s <= retention_s)
}

/// What `heir` must take over from `cell`, or why the `stage` of that cell's record does not let it.
pub fn bequests_to(heir: CellId, cell: CellId, stage: &Stage) -> Result<&[Bequest], String> {
    let Stage::Empty { sharers, bequests } = stage else {
        return Err(format!(
            "cell {cell} may hold matches that are not archived; start it, and run `close-cell` \
             until that succeeds. If its disks are gone, say `--accept-loss`"
        ));
    };
    if !sharers.contains(&heir) {
        let sharers = Vec::from_iter(sharers.iter().map(|cell| cell.0));
        return Err(format!(
            "cell {heir} does not share the archive of cell {cell}, or keeps replays less long, so \
             they would be lost; ask one of the cells that could take them over, which are \
             {sharers:?}, or say `--accept-loss`"
        ));
    }
    Ok(bequests)
}
