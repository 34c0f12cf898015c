//! What each seat's closed connections still owe the meter. Its next connection starts with that,
//! or a player could have a new allowance with every `Hello`.

use crate::overload::meter::Meter;
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{MatchId, PassGeneration, Seat, Time};
use std::collections::BTreeMap;

/// Whose allowance a connection uses. A thief's debts do not pass to the seat's next player.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Account(MatchId, Seat, PassGeneration);

impl Account {
    /// A spectator has none, since what it asks of the leader is dropped when it goes.
    pub fn of(ticket: &Ticket) -> Option<Account> {
        let Grant::Seat(seat) = ticket.grant else { return None };
        Some(Account(ticket.match_id, seat, ticket.generation))
    }
}

#[derive(Default)]
pub struct Debts(BTreeMap<Account, Meter>);

impl Debts {
    pub fn is_over_limit(&self, now: Time, account: Account) -> bool {
        self.0.get(&account).is_some_and(|debt| debt.is_over_limit(now))
    }

    /// Charges for a new connection, and returns the meter that it starts with.
    pub fn open(&mut self, now: Time, account: Account) -> Meter {
        let debt = self.0.entry(account).or_default();
        debt.charge_greeting(now);
        *debt
    }

    pub fn close(&mut self, account: Account, meter: Meter) {
        let debt = self.0.entry(account).or_default();
        *debt = meter.max(*debt);
    }

    pub fn expire(&mut self, now: Time) {
        self.0.retain(|_, debt| !debt.is_paid(now));
    }
}
