//! The handshake between two servers. Each sends a hello, and accepts or refuses the other's. After
//! that, messages are passed on to the driver.

use super::connection::{Connection, Control, Hello, Incoming, Remote};
use super::{PeerEvent, Purpose};
use ironfield_prefetch::GROUP;
use ironfield_protocol::Identity;
use ironfield_protocol::format::Format;
use ironfield_server_membership::{Membership, Rejection};
use std::io;

/// This node's hello to the node `to`, for a connection with this purpose.
fn hello(membership: &Membership, purpose: Purpose, to: Identity) -> Control {
    hello_in(membership.versions().in_use(), membership, purpose, to)
}

/// The hello that opens a connection, before the other end has said what it speaks.
pub(super) fn first_hello(membership: &Membership, purpose: Purpose, to: Identity) -> Control {
    hello_in(membership.versions().for_a_stranger(), membership, purpose, to)
}

fn hello_in(in_use: Format, membership: &Membership, purpose: Purpose, to: Identity) -> Control {
    let newest = membership.versions().newest();
    let from = membership.view().me().clone();
    Control::Hello(Box::new(Hello { in_use, newest, purpose, from, to }))
}

/// Handles every whole frame that the connection has read.
pub(super) fn deliver(
    connection: &mut Connection,
    membership: &Membership,
    handle: &mut impl FnMut(PeerEvent),
) -> io::Result<()> {
    let mut delivered = 0;
    loop {
        let max = connection.frame_max();
        if delivered % GROUP == 0
            && let Some(Remote { node, purpose: Purpose::Edge, .. }) = connection.remote
            && let bodies @ [[_, ..], ..] = &connection.inbox.peek(max)
        {
            handle(PeerEvent::Upcoming { connection: connection.id, node, bodies });
        }
        delivered += 1;
        let incoming = connection.format.scope(|| connection.inbox.next(max));
        match (incoming.map_err(io::Error::other)?, connection.remote) {
            (None, _) => return Ok(()),
            (Some(Incoming::Message(body)), Some(Remote { node, purpose, .. })) => {
                handle(PeerEvent::Frame { connection: connection.id, node, purpose, body });
            }
            (Some(Incoming::Control(Control::KeepAlive)), Some(_)) => {}
            (Some(Incoming::Control(Control::Certificate(proof))), Some(_)) => {
                connection.on_proof(proof)?;
            }
            (Some(Incoming::Control(Control::Nodes(nodes))), Some(_)) => {
                membership.update(|view| view.merge_all(nodes))
            }
            (Some(Incoming::Control(Control::Hello(hello))), None) => {
                admit(connection, membership, &hello)?;
                let Hello { from, purpose, .. } = &*hello;
                let (dialed, format) = (connection.dialed.is_some(), connection.format);
                handle(PeerEvent::Up {
                    connection: connection.id,
                    node: &from.info,
                    purpose: *purpose,
                    dialed,
                    format,
                });
            }
            (Some(Incoming::Control(Control::Refused(rejection))), _) => {
                membership.on_rejected(&rejection);
                return Err(io::Error::other(format!("refused: {rejection}")));
            }
            _ => return Err(io::Error::other("a hello must come first, and only once")),
        }
    }
}

fn refuse(connection: &mut Connection, rejection: Box<Rejection>) -> io::Result<()> {
    connection.send_control(&Control::Refused(rejection.clone()));
    Err(io::Error::other(rejection))
}

/// Checks that this node and the other, which is in the same cell, both speak the cell's format. A
/// node that does not learns so from the other's hello, and stops.
fn check_formats(
    connection: &mut Connection,
    membership: &Membership,
    theirs: &Hello,
) -> io::Result<()> {
    let (versions, id) = (membership.versions(), theirs.from.info.id);
    versions.advance_to(theirs.in_use);
    if let Some(unreadable) = versions.halted() {
        return Err(io::Error::other(unreadable.clone()));
    }
    let in_use = versions.in_use();
    if theirs.newest < in_use {
        if connection.dialed.is_none() {
            connection.send_control(&hello(membership, theirs.purpose, theirs.from.identity()));
        }
        let why = format!("node {id} does not speak format {in_use}, which its cell uses");
        return refuse(connection, membership.view().reject(why));
    }
    Ok(())
}

/// Accepts or refuses the other end's hello.
fn admit(connection: &mut Connection, membership: &Membership, theirs: &Hello) -> io::Result<()> {
    let (me, node, purpose) = (membership.me(), &theirs.from.info, theirs.purpose);
    if let Err(why) = theirs.newest.check_floor() {
        let why = format!("node {} is too old: {why}", node.id);
        tracing::error!("{why}");
        return refuse(connection, membership.view().reject(why));
    }
    let verdict = match connection.meant {
        Some(meant) => membership.admit_callee(&theirs.from, meant),
        None if node.cell != me.cell && purpose != Purpose::Edge => {
            let why = format!("node {} is in cell {}, not {}", node.id, node.cell, me.cell);
            Err(membership.view().reject(why))
        }
        None => membership.admit_caller(&theirs.from, theirs.to),
    };
    if let Err(rejection) = verdict {
        return refuse(connection, rejection);
    }
    if node.cell == me.cell {
        check_formats(connection, membership, theirs)?;
    }
    if node == me {
        connection.stream.mark_local();
    }
    super::priority::mark(connection.stream.tcp(), purpose);
    connection.remote = Some(Remote { cell: node.cell, node: node.id, purpose });
    connection.process = Some(Box::new(theirs.from.clone()));
    connection.is_foreign = node.cell != me.cell;
    if connection.dialed.is_none() {
        connection.send_control(&hello(membership, purpose, theirs.from.identity()));
    }
    connection.format = theirs.newest.min(membership.versions().newest());
    if !connection.is_foreign {
        membership.update(|view| view.on_connected(node.id));
        if connection.dialed.is_none() {
            connection.send_control(&Control::Nodes(membership.view().connected()));
        }
    }
    Ok(())
}
