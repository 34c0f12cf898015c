//! Saying goodbye before a clean stop, so that the disk can be proven current after a reboot.
//!
//! It is said only for the groups that have already lost a voter, to the one peer that is left. A
//! goodbye binds the replica to that peer, which would be a needless risk in a healthy group.
//!
//! The order matters. The host first stops taking part, then saves who its witnesses are, then asks
//! them for receipts, and last saves those. So any disk that could pass as current at the next
//! start knows whom it must ask, and a disk with a receipt holds everything that the host ever
//! promised.

use crate::api::call::{CallId, Refusal, Reply};
use crate::host::state::{Departure, Host};
use crate::interface::Input;
use crate::raft::members::REPLICAS;
use crate::recovery::restart::peers::Receipt;
use crate::recovery::restart::standing::{Goodbye, Standing};
use crate::wire::{self, PeerMessage};
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const ASK_EVERY: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_secs(3);

impl Departure {
    pub fn next_deadline(&self) -> Time {
        self.next_ask
    }
}

impl Host {
    /// Begins the goodbye, or answers at once if no group needs one.
    pub(super) fn say_goodbye(&mut self, call: CallId) {
        let cx = &mut self.cx;
        let (mut awaited, mut batch) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for (group, replica) in self.replicas.iter() {
            let is_current = cx.wal.notes.standing(group) == Standing::CURRENT;
            let Some(log) = replica.log().filter(|_| is_current) else { continue };
            let voters = log.possible_members().voters;
            let is_heard = |host: &&NodeId| **host != cx.me() && !cx.cell.is_silent(cx.now, **host);
            let heard: Vec<_> = voters.iter().filter(is_heard).collect();
            if let (&[&witness], REPLICAS) = (&heard[..], voters.len()) {
                let goodbye = Some(Goodbye { witness, receipt: None });
                cx.wal.notes.standings.insert(group, Standing { current: true, goodbye });
                batch = cx.wal.base(cx.now, group, log);
                awaited.entry(witness).or_default().push(group);
            }
        }
        if awaited.is_empty() {
            return cx.out.reply(call, Ok(Reply::Done));
        }
        let (call, deadline) = (Some(call), cx.now + TIMEOUT);
        self.departure = Some(Departure { call, deadline, awaited, batch, next_ask: cx.now });
    }

    /// Takes the place of `handle` once the goodbye has begun.
    pub(super) fn handle_while_departing(&mut self, input: Input) {
        match input {
            Input::Logged(batch) => self.cx.wal.on_logged(self.cx.now, batch, &mut Vec::new()),
            Input::Call(call, _) => self.cx.out.reply(call, Err(Refusal::Unavailable)),
            Input::Peer { from, frame } => {
                if let Ok(PeerMessage::Receipt { run, receipt }) = wire::decode(frame)
                    && run == self.cx.wal.notes.run
                {
                    self.save_receipt(from, receipt);
                }
            }
            _ => {}
        }
    }

    fn save_receipt(&mut self, witness: NodeId, receipt: Receipt) {
        let Some(departure) = &mut self.departure else { return };
        cov_mark::hit!(goodbye_was_confirmed);
        let goodbye = Some(Goodbye { witness, receipt: Some(receipt) });
        for group in departure.awaited.remove(&witness).unwrap_or_default() {
            departure.batch = self.cx.wal.set_standing(group, Standing { current: true, goodbye });
        }
    }

    /// Takes the place of `tick` once the goodbye has begun.
    pub(super) fn tick_departure(&mut self) {
        let (Some(departure), cx) = (&mut self.departure, &mut self.cx) else { return };
        let is_saved = cx.wal.is_logged(departure.batch);
        if cx.now >= departure.next_ask {
            departure.next_ask = cx.now + ASK_EVERY;
            for &witness in departure.awaited.keys().filter(|_| is_saved) {
                cx.out.peer(witness, &PeerMessage::Goodbye { run: cx.wal.notes.run });
            }
        }
        let is_done = is_saved && departure.awaited.is_empty();
        if let Some(call) = departure.call.take_if(|_| is_done || cx.now >= departure.deadline) {
            cx.out.reply(call, if is_done { Ok(Reply::Done) } else { Err(Refusal::Unavailable) });
        }
        cx.wal.flush(cx.now, &mut cx.out);
    }

    /// Gives a receipt to a peer that is saying goodbye. This host is then its witness.
    pub(super) fn on_goodbye(&mut self, from: NodeId, run: u64) {
        let receipt = self.receipts.issue(from, run, &mut self.cx.rng);
        self.cx.out.peer(from, &PeerMessage::Receipt { run, receipt });
    }
}
