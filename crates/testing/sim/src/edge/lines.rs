//! Has the edge sample its players' lines, as the server's driver does.

use super::{Client, EdgeDriver, TICK};
use crate::wire::node;
use ironfield_core_edge::{ConnId, Reading};
use ironfield_protocol::CellId;
use ironfield_protocol::line::{Endpoint, SAMPLE_EVERY, Transport};

const TICKS_PER_ROUND: usize = (SAMPLE_EVERY.as_millis() / TICK.as_millis() * 9 / 10) as usize;

impl EdgeDriver {
    pub(super) fn sample_lines(&mut self) {
        self.next_to_sample = (self.next_to_sample + 1) % TICKS_PER_ROUND;
        let due = (self.next_to_sample..self.clients.capacity()).step_by(TICKS_PER_ROUND);
        for id in due.map(ConnId).chain(self.core.take_newcomers()) {
            let (transport, (round_trip, packets, lost)) = match self.clients.get(id.0) {
                Some(Client::Udp(client)) => (Transport::Udp, self.udp.path(client)),
                _ => (Transport::Tcp, Default::default()),
            };
            let endpoint =
                Endpoint { cell: CellId(0), edge: node(self.process.machine), transport };
            self.core.sample_line(id, || Reading { endpoint, round_trip, packets, lost });
        }
    }
}
