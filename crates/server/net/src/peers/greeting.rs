//! Reads a link: admits the other end by its hello, and hands on its messages once it is in.

use super::link::{Control, Hello, Incoming, Link, Remote};
use super::{PeerEvent, Purpose};
use ironfield_protocol::NodeId;
use ironfield_server_membership::Membership;
use std::io;

pub(super) fn hello(membership: &Membership, purpose: Purpose) -> Control {
    let (in_use, newest) = (membership.versions().in_use(), membership.versions().newest());
    Control::Hello(Box::new(Hello { in_use, newest, purpose, node: membership.me().clone() }))
}

/// Deals with every whole frame that `link` has read.
pub(super) fn deliver(
    link: &mut Link,
    membership: &Membership,
    handle: &mut impl FnMut(PeerEvent),
) -> io::Result<()> {
    loop {
        let max = link.frame_max();
        let incoming = link.format.scope(|| link.inbox.next(max));
        match (incoming.map_err(io::Error::other)?, link.remote) {
            (None, _) => return Ok(()),
            (Some(Incoming::Message(body)), Some(Remote { node, purpose })) => {
                handle(PeerEvent::Frame { link: link.id, node, purpose, body });
            }
            (Some(Incoming::Control(Control::KeepAlive)), Some(_)) => {}
            (Some(Incoming::Control(Control::Nodes(nodes))), Some(_)) => {
                membership.update(|view| view.hear_of(nodes))
            }
            (Some(Incoming::Control(Control::Hello(hello))), None) => {
                admit(link, membership, &hello)?;
                let Hello { node, purpose, .. } = &*hello;
                let (dialed, format) = (link.dialed.is_some(), link.format);
                handle(PeerEvent::Up { link: link.id, node, purpose: *purpose, dialed, format });
            }
            (Some(Incoming::Control(Control::UnversionedHello)), None) => {
                return refuse(link, "builds from before format 1 cannot join this cluster".into());
            }
            (Some(Incoming::Control(Control::Refused(why))), _) => {
                return Err(io::Error::other(format!("refused: {why}")));
            }
            _ => return Err(io::Error::other("a hello must come first, and only once")),
        }
    }
}

fn refuse(link: &mut Link, why: String) -> io::Result<()> {
    link.say(&Control::Refused(why.clone()));
    Err(io::Error::other(why))
}

/// Whether the other node, which is of this cell, and this one both speak the cell's format.
/// Whichever does not learns so from the other's hello, and stops.
fn check_formats(link: &mut Link, membership: &Membership, theirs: &Hello) -> io::Result<()> {
    let (versions, id) = (membership.versions(), theirs.node.id);
    versions.advance_to(theirs.in_use);
    if let Some(unreadable) = versions.halted() {
        return Err(io::Error::other(unreadable.clone()));
    }
    let in_use = versions.in_use();
    if theirs.newest < in_use {
        if link.dialed.is_none() {
            link.say(&hello(membership, theirs.purpose));
        }
        return refuse(
            link,
            format!("node {id} does not speak format {in_use}, which its cell uses"),
        );
    }
    Ok(())
}

fn admit(link: &mut Link, membership: &Membership, theirs: &Hello) -> io::Result<()> {
    let (node, purpose) = (&theirs.node, theirs.purpose);
    let (me, remote) = (membership.me(), Remote { node: node.id, purpose });
    let objection = if node.cell != me.cell && purpose != Purpose::Edge {
        Some(format!("node {} is in cell {}, not {}", node.id, node.cell, me.cell))
    } else if node.id == NodeId(0) || node.id == me.id && (purpose != Purpose::Edge || node != me) {
        Some(format!("node id {} is reserved or taken", node.id))
    } else {
        let meant = link.dialed.filter(|&meant| meant != remote);
        meant.map(|meant| format!("node {} answered in place of node {}", node.id, meant.node))
    };
    if let Some(why) = objection {
        return refuse(link, why);
    }
    if node.cell == me.cell {
        check_formats(link, membership, theirs)?;
    }
    if node.id == me.id {
        link.stream.mark_local();
    }
    link.remote = Some(remote);
    link.is_foreign = node.cell != me.cell;
    if link.dialed.is_none() {
        link.say(&hello(membership, purpose));
    }
    link.format = theirs.newest.min(membership.versions().newest());
    if !link.is_foreign {
        membership.update(|view| view.on_connected(node));
        if link.dialed.is_none() {
            link.say(&Control::Nodes(membership.view().connected()));
        }
    }
    Ok(())
}
