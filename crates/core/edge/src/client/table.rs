//! The table of an edge's connections.

use crate::ConnId;
use crate::client::conn::{Client, Conn, ConnState};
use crate::client::standby_state::Standby;
use ironfield_prefetch as prefetch;
use ironfield_protocol::Time;

/// All of the edge's connections, indexed by [`ConnId`].
pub struct Conns {
    by_id: Vec<Option<Conn>>,
    /// For each that is [settled](crate::settled), the second until which it is. For any other, 0.
    settled_until_s: Vec<u32>,
    sockets: usize,
}

impl Conns {
    /// Reserves space for `count` connections at once. Unused space takes no physical memory,
    /// whereas growing the table would delay turns just as a crowd arrives.
    pub fn with_capacity(count: usize) -> Conns {
        Conns {
            by_id: Vec::with_capacity(count),
            settled_until_s: Vec::with_capacity(count),
            sockets: 0,
        }
    }

    /// How many of them have a socket of their own.
    pub fn sockets(&self) -> usize {
        self.sockets
    }

    /// One more than the highest id that has been used.
    pub fn span(&self) -> usize {
        self.by_id.len()
    }

    /// A connection's place in the table. Unlike `get`, this does not read it.
    pub fn entry(&self, id: ConnId) -> Option<&Option<Conn>> {
        self.by_id.get(id.0)
    }

    pub fn get(&self, id: ConnId) -> Option<&Conn> {
        self.by_id.get(id.0)?.as_ref()
    }

    /// Borrows a connection to change it, which unsettles it.
    pub fn get_mut(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.unsettle(id);
        self.get_mut_quietly(id)
    }

    /// Borrows a connection for a change that gives the sweep and the fan-out nothing to do.
    pub fn get_mut_quietly(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.by_id.get_mut(id.0)?.as_mut()
    }

    pub fn client(&mut self, id: ConnId) -> Option<&mut Client> {
        self.get_mut(id)?.client()
    }

    pub fn standby(&mut self, id: ConnId) -> Option<&mut Standby> {
        match &mut self.get_mut(id)?.state {
            ConnState::Standby(standby) => Some(standby),
            _ => None,
        }
    }

    pub fn is_settled(&self, id: ConnId) -> bool {
        self.settled_until_s.get(id.0).is_some_and(|&until| until > 0)
    }

    pub fn prefetch_settled(&self, id: ConnId) {
        prefetch::value(&self.settled_until_s[id.0]);
    }

    /// The first of these ids whose connection is not settled beyond `now`.
    pub fn first_due(&self, now: Time, ids: std::ops::Range<usize>) -> Option<ConnId> {
        let (now_s, first) = (whole_seconds(now), ids.start);
        let offset = self.settled_until_s.get(ids)?.iter().position(|&until| until <= now_s)?;
        Some(ConnId(first + offset))
    }

    pub fn settle(&mut self, id: ConnId, until: Time) {
        self.settled_until_s[id.0] = whole_seconds(until);
    }

    pub fn unsettle(&mut self, id: ConnId) {
        if let Some(until) = self.settled_until_s.get_mut(id.0) {
            *until = 0;
        }
    }

    pub fn unsettle_all(&mut self) {
        self.settled_until_s.fill(0);
    }

    pub fn insert(&mut self, id: ConnId, conn: Conn) {
        if self.by_id.len() <= id.0 {
            self.by_id.resize_with(id.0 + 1, || None);
            self.settled_until_s.resize(id.0 + 1, 0);
        }
        self.sockets += usize::from(conn.has_socket);
        assert!(self.by_id[id.0].replace(conn).is_none(), "the driver accepted {id:?} twice");
    }

    pub fn remove(&mut self, id: ConnId) -> Option<Conn> {
        self.unsettle(id);
        self.by_id
            .get_mut(id.0)?
            .take()
            .inspect(|conn| self.sockets -= usize::from(conn.has_socket))
    }
}

fn whole_seconds(time: Time) -> u32 {
    (time - Time::ZERO).as_secs() as u32
}
