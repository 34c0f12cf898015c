//! The handshake between two servers. Each sends a hello, and accepts or refuses the other's. After
//! that, messages are passed on to the driver.

use super::connection::{Connection, Control, Hello, Incoming, Remote};
use super::{PeerEvent, Purpose};
use ironfield_protocol::NodeId;
use ironfield_server_membership::Membership;
use std::io;

/// This node's hello, for a connection with this purpose.
pub(super) fn hello(membership: &Membership, purpose: Purpose) -> Control {
    let (in_use, newest) = (membership.versions().in_use(), membership.versions().newest());
    Control::Hello(Box::new(Hello { in_use, newest, purpose, node: membership.me().clone() }))
}

/// Handles every whole frame that the connection has read.
pub(super) fn deliver(
    connection: &mut Connection,
    membership: &Membership,
    handle: &mut impl FnMut(PeerEvent),
) -> io::Result<()> {
    loop {
        let max = connection.frame_max();
        let incoming = connection.format.scope(|| connection.inbox.next(max));
        match (incoming.map_err(io::Error::other)?, connection.remote) {
            (None, _) => return Ok(()),
            (Some(Incoming::Message(body)), Some(Remote { node, purpose })) => {
                handle(PeerEvent::Frame { connection: connection.id, node, purpose, body });
            }
            (Some(Incoming::Control(Control::KeepAlive)), Some(_)) => {}
            (Some(Incoming::Control(Control::Nodes(nodes))), Some(_)) => {
                membership.update(|view| view.hear_of(nodes))
            }
            (Some(Incoming::Control(Control::Hello(hello))), None) => {
                admit(connection, membership, &hello)?;
                let Hello { node, purpose, .. } = &*hello;
                let (dialed, format) = (connection.dialed.is_some(), connection.format);
                handle(PeerEvent::Up {
                    connection: connection.id,
                    node,
                    purpose: *purpose,
                    dialed,
                    format,
                });
            }
            (Some(Incoming::Control(Control::Refused(why))), _) => {
                return Err(io::Error::other(format!("refused: {why}")));
            }
            _ => return Err(io::Error::other("a hello must come first, and only once")),
        }
    }
}

fn refuse(connection: &mut Connection, why: String) -> io::Result<()> {
    connection.send_control(&Control::Refused(why.clone()));
    Err(io::Error::other(why))
}

/// Checks that this node and the other, which is in the same cell, both speak the cell's format. A
/// node that does not learns so from the other's hello, and stops.
fn check_formats(
    connection: &mut Connection,
    membership: &Membership,
    theirs: &Hello,
) -> io::Result<()> {
    let (versions, id) = (membership.versions(), theirs.node.id);
    versions.advance_to(theirs.in_use);
    if let Some(unreadable) = versions.halted() {
        return Err(io::Error::other(unreadable.clone()));
    }
    let in_use = versions.in_use();
    if theirs.newest < in_use {
        if connection.dialed.is_none() {
            connection.send_control(&hello(membership, theirs.purpose));
        }
        return refuse(
            connection,
            format!("node {id} does not speak format {in_use}, which its cell uses"),
        );
    }
    Ok(())
}

/// Accepts or refuses the other end's hello.
fn admit(connection: &mut Connection, membership: &Membership, theirs: &Hello) -> io::Result<()> {
    let (node, purpose) = (&theirs.node, theirs.purpose);
    let (me, remote) = (membership.me(), Remote { node: node.id, purpose });
    let objection = if node.cell != me.cell && purpose != Purpose::Edge {
        Some(format!("node {} is in cell {}, not {}", node.id, node.cell, me.cell))
    } else if node.id == NodeId(0) || node.id == me.id && (purpose != Purpose::Edge || node != me) {
        Some(format!("node id {} is reserved or taken", node.id))
    } else {
        let meant = connection.dialed.filter(|&meant| meant != remote);
        meant.map(|meant| format!("node {} answered in place of node {}", node.id, meant.node))
    };
    if let Some(why) = objection {
        return refuse(connection, why);
    }
    if node.cell == me.cell {
        check_formats(connection, membership, theirs)?;
    }
    if node.id == me.id {
        connection.stream.mark_local();
    }
    connection.remote = Some(remote);
    connection.is_foreign = node.cell != me.cell;
    if connection.dialed.is_none() {
        connection.send_control(&hello(membership, purpose));
    }
    connection.format = theirs.newest.min(membership.versions().newest());
    if !connection.is_foreign {
        membership.update(|view| view.on_connected(node));
        if connection.dialed.is_none() {
            connection.send_control(&Control::Nodes(membership.view().connected()));
        }
    }
    Ok(())
}
