//! The relay: one thread, one read for each input, and one write for each player's turn.

use crate::shared::{INPUT_LEN, PERIOD, PLAYERS_PER_ROOM, TURN_HEADER_LEN, register};
use anyhow::{Result, ensure};
use mio::{Events, Poll};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::time::Instant;

pub fn serve(address: SocketAddr, rooms: usize) -> Result<()> {
    let (listener, mut poll) = (TcpListener::bind(address)?, Poll::new()?);
    let accept = |index| register(listener.accept()?.0, index, &poll);
    let mut sockets = (0..rooms * PLAYERS_PER_ROOM).map(accept).collect::<Result<Vec<_>, _>>()?;
    let mut turns = vec![vec![0; TURN_HEADER_LEN]; rooms];
    let (mut events, mut buffer) = (Events::with_capacity(4096), [0; 64 * INPUT_LEN]);

    // The rooms close their turns one after another, evenly spread over the period.
    let (began, mut closed) = (Instant::now(), 0);
    let due = |closed: usize| began + PERIOD.mul_f64(closed as f64 / rooms as f64);
    loop {
        poll.poll(&mut events, Some(due(closed).saturating_duration_since(Instant::now())))?;
        for player in events.iter().map(|event| event.token().0) {
            let len = sockets[player].read(&mut buffer)?;
            if len == 0 {
                return Ok(());
            }
            ensure!(len % INPUT_LEN == 0, "an input arrived in pieces");
            turns[player / PLAYERS_PER_ROOM].extend_from_slice(&buffer[..len]);
        }
        let now = Instant::now();
        while due(closed) <= now {
            let (number, room) = ((closed / rooms) as u32, closed % rooms);
            let turn = &mut turns[room];
            turn[..4].copy_from_slice(&number.to_le_bytes());
            turn[4] = u8::try_from((turn.len() - TURN_HEADER_LEN) / INPUT_LEN)?;
            for socket in &mut sockets[room * PLAYERS_PER_ROOM..][..PLAYERS_PER_ROOM] {
                socket.write_all(turn)?;
            }
            turn.truncate(TURN_HEADER_LEN);
            closed += 1;
        }
    }
}
