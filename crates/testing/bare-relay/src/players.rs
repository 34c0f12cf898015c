//! The relay's players. They send inputs at random, and check that every turn and input arrives.

use crate::shared::{INPUT_LEN, PERIOD, PLAYERS_PER_ROOM, TURN_HEADER_LEN, register};
use anyhow::{Result, ensure};
use mio::net::TcpStream;
use mio::{Events, Poll};
use std::io::{ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const INPUTS_PER_S: f64 = 2.5;

/// How long the players sleep between looks at their sockets, as the load tester's bots do.
const TICK: Duration = Duration::from_millis(2);

/// How long they listen after their last input, so that it can come back in a turn.
const DRAIN: Duration = Duration::from_secs(1);

struct Player {
    socket: TcpStream,
    unread: Vec<u8>,
    turns: u32,
    inputs_seen: usize,
}

impl Player {
    fn read(&mut self) -> Result<()> {
        match self.socket.read_to_end(&mut self.unread) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            ended => anyhow::bail!("the relay hung up: {ended:?}"),
        }
        while let Some(&[a, b, c, d, inputs]) = self.unread.first_chunk() {
            let len = TURN_HEADER_LEN + usize::from(inputs) * INPUT_LEN;
            if self.unread.len() < len {
                break;
            }
            ensure!(u32::from_le_bytes([a, b, c, d]) == self.turns, "a turn is out of order");
            self.turns += 1;
            self.inputs_seen += usize::from(inputs);
            self.unread.drain(..len);
        }
        Ok(())
    }
}

pub fn play(address: SocketAddr, rooms: usize, span: Duration) -> Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(16_384));
    let connect = |index| -> Result<Player> {
        let socket = register(std::net::TcpStream::connect(address)?, index, &poll)?;
        Ok(Player { socket, unread: Vec::new(), turns: 0, inputs_seen: 0 })
    };
    let mut players = (0..rooms * PLAYERS_PER_ROOM).map(connect).collect::<Result<Vec<_>>>()?;
    println!("playing");

    // Together, the players' inputs are one Poisson process.
    let rate = INPUTS_PER_S * players.len() as f64;
    let (began, mut next_input, mut sent) = (Instant::now(), Duration::ZERO, 0);
    while began.elapsed() < span + DRAIN {
        std::thread::sleep(TICK);
        while next_input < began.elapsed().min(span) {
            let player = fastrand::usize(..players.len());
            players[player].socket.write_all(&[0; INPUT_LEN])?;
            sent += 1;
            next_input += Duration::from_secs_f64(-(1.0 - fastrand::f64()).ln() / rate);
        }
        poll.poll(&mut events, Some(Duration::ZERO))?;
        events.iter().try_for_each(|event| players[event.token().0].read())?;
    }
    let seen: usize = players.iter().map(|player| player.inputs_seen).sum();
    ensure!(seen == sent * PLAYERS_PER_ROOM, "some inputs did not come back");
    ensure!(players.iter().all(|player| PERIOD * player.turns >= span), "the relay fell behind");
    Ok(())
}
