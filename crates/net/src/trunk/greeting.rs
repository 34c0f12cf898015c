//! Reads a link: admits the other end by its hello, and hands on its messages once it is in.

use super::link::{Control, Incoming, Link, Remote, VERSIONS};
use super::{Purpose, TrunkEvent};
use crate::Roster;
use ironfield_protocol::trunk::Version;
use ironfield_protocol::{NodeId, NodeInfo};
use std::io;

pub(super) fn hello(roster: &Roster, purpose: Purpose) -> Control {
    Control::Hello { versions: VERSIONS, purpose, node: Box::new(roster.me()) }
}

/// Deals with every whole frame that `link` has read.
pub(super) fn deliver(
    link: &mut Link,
    roster: &Roster,
    handle: &mut impl FnMut(TrunkEvent),
) -> io::Result<()> {
    loop {
        let max = link.frame_max();
        match (link.inbox.next(max).map_err(io::Error::other)?, link.remote) {
            (None, _) => return Ok(()),
            (Some(Incoming::Message(body)), Some(Remote { node, purpose })) => {
                handle(TrunkEvent::Frame { link: link.id, node, purpose, body });
            }
            (Some(Incoming::Control(Control::KeepAlive)), Some(_)) => {}
            (Some(Incoming::Control(Control::Nodes(nodes))), Some(_)) => roster.hear_of(nodes),
            (Some(Incoming::Control(Control::Hello { versions, purpose, node })), None) => {
                admit(link, roster, versions, purpose, &node)?;
                let (dialed, version) =
                    (link.dialed.is_some(), Version(versions.1.min(VERSIONS.1)));
                handle(TrunkEvent::Up { link: link.id, node: &node, purpose, dialed, version });
            }
            (Some(Incoming::Control(Control::Refused(why))), _) => {
                return Err(io::Error::other(format!("refused: {why}")));
            }
            _ => return Err(io::Error::other("a hello must come first, and only once")),
        }
    }
}

fn admit(
    link: &mut Link,
    roster: &Roster,
    versions: (u8, u8),
    purpose: Purpose,
    node: &NodeInfo,
) -> io::Result<()> {
    let (me, remote) = (roster.me(), Remote { node: node.id, purpose });
    let objection = if versions.0 > VERSIONS.1 || versions.1 < VERSIONS.0 {
        Some(format!("trunk versions {versions:?} and {VERSIONS:?} have none in common"))
    } else if node.cell != me.cell && purpose != Purpose::Edge {
        Some(format!("node {} is in cell {}, not {}", node.id, node.cell, me.cell))
    } else if node.id == NodeId(0) || node.id == me.id && (purpose != Purpose::Edge || *node != me)
    {
        Some(format!("node id {} is reserved or taken", node.id))
    } else {
        let meant = link.dialed.filter(|&meant| meant != remote);
        meant.map(|meant| format!("node {} answered in place of node {}", node.id, meant.node))
    };
    if let Some(why) = objection {
        link.say(&Control::Refused(why.clone()));
        return Err(io::Error::other(why));
    }
    if node.id == me.id {
        link.stream.mark_local();
    }
    link.remote = Some(remote);
    link.is_foreign = node.cell != me.cell;
    if link.dialed.is_none() {
        link.say(&hello(roster, purpose));
    }
    if !link.is_foreign {
        roster.link_up(node);
        if link.dialed.is_none() {
            link.say(&Control::Nodes(roster.linked()));
        }
    }
    Ok(())
}
