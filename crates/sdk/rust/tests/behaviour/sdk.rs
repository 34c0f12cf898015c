//! All that passes between an SDK and the world around it. Connections are numbered as they are dialled.

use ironfield_protocol::Pass;
use serde::{Deserialize, Serialize};

#[derive(Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Event {
    Start {
        pass: Pass,
        standby: bool,
        seed: u64,
    },
    /// Moves the clock on, and stops it early if the SDK does anything.
    Run {
        until: u64,
    },
    /// A browser sees neither TCP's handshake nor TLS's, but only that the WebSocket is open.
    Connect {
        conn: usize,
    },
    ShakeHands {
        conn: usize,
    },
    Open {
        conn: usize,
    },
    Close {
        conn: usize,
    },
    Receive {
        conn: usize,
        bytes: Vec<u8>,
    },
    Renew {
        pass: Pass,
    },
    Send {
        bytes: Vec<u8>,
    },
    Signal {
        bytes: Vec<u8>,
    },
    Report {
        turn: u32,
    },
    WantPause {
        pause: bool,
    },
    Finish,
    FinishWith {
        bytes: Vec<u8>,
    },
    Leave,
    /// Says whether the game takes its requests.
    Play {
        plays: bool,
    },
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Action {
    Dial {
        node: u32,
    },
    Send {
        conn: usize,
        bytes: Vec<u8>,
    },
    Close {
        conn: usize,
    },
    /// The game has a new world, whose next turn is this.
    World {
        turn: u32,
    },
    Play {
        turn: u32,
    },
    /// A notice, or the error from a call.
    Tell {
        text: String,
    },
}

pub trait Sdk {
    /// What the steps for this SDK alone begin with.
    fn name(&self) -> &'static str;

    /// By how many milliseconds its timers may be off.
    fn tick_ms(&self) -> u64;

    /// Returns the time in milliseconds, and what the SDK has done.
    fn handle(&mut self, event: Event) -> (u64, Vec<Action>);
}
