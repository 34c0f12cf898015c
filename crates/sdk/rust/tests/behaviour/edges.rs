//! The far ends of the connections, and what they have been told to keep doing while time passes.

use crate::wire::{Match, framed};
use ironfield_protocol::client::{ClientMessage, SPEAKS_VERSION_2, ServerMessage, Start};
use std::collections::VecDeque;

pub const PERIOD_MS: u64 = 100;
pub const ALIVE_EVERY_MS: u64 = 200;

#[derive(Default)]
pub struct Conn {
    pub edge: char,
    /// What the client has written before the connection opened, until it does.
    pub unsent: Option<Vec<u8>>,
    pub is_connected: bool,
    pub has_shaken_hands: bool,
    pub is_closed: bool,
    /// Where its hello has asked to start.
    pub start: Option<Start>,
    pub alive_at: Option<u64>,
    pub pong_after: Option<u64>,
    /// It relays the turns below this, each as late as the next of `delays` says.
    pub relays_until: usize,
    pub delays: VecDeque<u64>,
    pub in_flight: VecDeque<(u64, Vec<u8>)>,
}

impl Conn {
    pub fn hear(&mut self, now: u64, message: ClientMessage) {
        match (message, self.pong_after) {
            (ClientMessage::Ping { token }, Some(delay)) if token != SPEAKS_VERSION_2 => {
                self.in_flight.push_back((now + delay, framed(ServerMessage::Pong { token })));
            }
            (ClientMessage::Hello { start, .. }, _) => self.start = Some(start),
            (ClientMessage::Fetch { until, .. }, _) => self.relays_until = until as usize,
            _ => {}
        }
    }

    pub fn stop(&mut self) {
        *self = Conn { edge: self.edge, is_closed: self.is_closed, ..Conn::default() };
    }
}

#[derive(Default)]
pub struct Edges {
    pub conns: Vec<Conn>,
    pub game: Match,
    pub next_turn_at: Option<u64>,
    /// The edges that reset each new connection.
    pub refusing: String,
}

impl Edges {
    /// `a` is the newest connection to that edge, and `a'` the one before it.
    pub fn find(&self, name: &str) -> Option<usize> {
        let mut its =
            (0..self.conns.len()).rev().filter(|&at| name.starts_with(self.conns[at].edge));
        its.nth(name.len() - 1)
    }

    pub fn name(&self, conn: usize) -> String {
        let edge = self.conns[conn].edge;
        let newer = self.conns[conn + 1..].iter().filter(|it| it.edge == edge);
        format!("{edge}{}", "'".repeat(newer.count()))
    }

    pub fn deadline(&self) -> u64 {
        let times =
            self.conns.iter().flat_map(|it| [it.alive_at, it.in_flight.front().map(|it| it.0)]);
        times.chain([self.next_turn_at]).flatten().min().unwrap_or(u64::MAX)
    }

    /// Takes the next bytes that are due to arrive.
    pub fn take_due(&mut self, now: u64) -> Option<(usize, Vec<u8>)> {
        let is_running = self.conns.iter().any(|conn| conn.relays_until == usize::MAX);
        if self.next_turn_at.take_if(|at| now >= *at).is_some() && is_running {
            self.next_turn_at = Some(now + PERIOD_MS);
            let frame = self.game.close_turn(&[]);
            for conn in self.conns.iter_mut().filter(|it| self.game.log.len() <= it.relays_until) {
                let Some(&delay) = conn.delays.front() else { continue };
                conn.delays.rotate_left(1);
                conn.in_flight.push_back((now + delay, frame.clone()));
            }
        }
        self.conns.iter_mut().enumerate().find_map(|(number, conn)| {
            if conn.alive_at.is_some_and(|at| now >= at) {
                conn.alive_at = Some(now + ALIVE_EVERY_MS);
                return Some((number, framed(ServerMessage::Alive)));
            }
            Some((number, conn.in_flight.pop_front_if(|(at, _)| now >= *at)?.1))
        })
    }
}
