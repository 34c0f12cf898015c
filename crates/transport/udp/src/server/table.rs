//! A server's connections, by slot. Unlike a `Slab`, it gives an entry's address without reading the entry,
//! which is what a prefetch needs.

use crate::channel::Channel;
use crate::cipher::Cipher;
use crate::server::interface::Ends;
use crate::server::pacer::LossShares;
use crate::wire::ConnectionId;
use std::ops::{Index, IndexMut};

/// Room that is never used is never resident, but it does take addresses.
const RESERVED_MAX: usize = 1 << 16;

pub(super) struct Table {
    slots: Vec<Option<Connection>>,
    vacant: Vec<usize>,
}

impl Table {
    /// Growing would copy every connection just as a crowd arrives, and leave the old copies resident.
    pub fn new(len_max: usize) -> Table {
        Table { slots: Vec::with_capacity(len_max.min(RESERVED_MAX)), vacant: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.vacant.len()
    }

    pub fn place(&self, slot: usize) -> &Option<Connection> {
        &self.slots[slot]
    }

    pub fn get_mut(&mut self, slot: usize) -> Option<&mut Connection> {
        self.slots[slot].as_mut()
    }

    pub fn insert(&mut self, connection: Connection) -> usize {
        let slot = self.vacant.pop().unwrap_or(self.slots.len());
        self.slots.resize_with(self.slots.len().max(slot + 1), || None);
        self.slots[slot] = Some(connection);
        slot
    }

    pub fn remove(&mut self, slot: usize) -> Connection {
        self.vacant.push(slot);
        self.slots[slot].take().expect("the slot is in use")
    }
}

impl Index<usize> for Table {
    type Output = Connection;

    fn index(&self, slot: usize) -> &Connection {
        self.slots[slot].as_ref().expect("the slot is in use")
    }
}

impl IndexMut<usize> for Table {
    fn index_mut(&mut self, slot: usize) -> &mut Connection {
        self.get_mut(slot).expect("the slot is in use")
    }
}

/// Its fields are in this order so that sending touches only those before `id`.
#[repr(C, align(64))]
pub(super) struct Connection {
    /// The last address at which the client has proved that it receives. Data goes nowhere else.
    pub(super) ends: Ends,
    pub(super) owner: u32,
    /// Whether [`Event::Opened`] has been reported.
    pub(super) announced: bool,
    pub(super) in_events: bool,
    pub(super) in_senders: bool,
    pub(super) wants_room: bool,
    /// The application has closed it, and no longer knows its handle.
    pub(super) released: bool,
    pub(super) channel: Channel,
    pub(super) cipher: Cipher,
    pub(super) id: ConnectionId,
    /// How often the address has changed. A challenge includes it, so that none can be replayed.
    pub(super) moves: u64,
    pub(super) loss_shares: LossShares,
}
