//! A network path that loses one turn and all after it, until the test lets it work again.

use ironfield_protocol::api::Pass;
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{TurnNumber, frame, lean};
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, OnceLock};
use std::thread;

#[derive(Clone)]
pub struct Gate {
    stops_at: TurnNumber,
    opened: Arc<OnceLock<()>>,
}

impl Gate {
    pub fn stopping_at(turn: TurnNumber) -> Gate {
        Gate { stops_at: turn, opened: Arc::default() }
    }

    /// Connections that were held up are cut, and new ones pass everything.
    pub fn open(&self) {
        self.opened.set(()).unwrap();
    }

    /// The same pass, with this gate in front of each of its edges.
    pub fn guard(&self, mut pass: Pass) -> Pass {
        for address in pass.edges.iter_mut().filter_map(|edge| edge.tcp.as_mut()) {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let edge = std::mem::replace(address, listener.local_addr().unwrap().to_string());
            let gate = self.clone();
            thread::spawn(move || {
                for client in listener.incoming().flatten() {
                    let (gate, edge) = (gate.clone(), edge.clone());
                    thread::spawn(move || {
                        gate.relay(&client, &edge).ok();
                        client.shutdown(Shutdown::Both).ok();
                    });
                }
            });
        }
        pass
    }

    fn relay(&self, mut client: &TcpStream, edge: &str) -> io::Result<()> {
        let mut edge = TcpStream::connect(edge)?;
        let (mut from, mut to) = (client.try_clone()?, edge.try_clone()?);
        thread::spawn(move || {
            io::copy(&mut from, &mut to).ok();
            to.shutdown(Shutdown::Both).ok();
        });
        let (mut pending, mut buffer, mut last) = (Vec::new(), vec![0; 64 << 10], 0);
        while let read @ 1.. = edge.read(&mut buffer)? {
            pending.extend_from_slice(&buffer[..read]);
            let (mut rest, mut passed) = (&pending[..], 0);
            while let Some(body) = frame::take(&mut rest, usize::MAX).unwrap() {
                if self.stops(body, &mut last) {
                    client.write_all(&pending[..passed])?;
                    self.opened.wait();
                    return Ok(());
                }
                passed = pending.len() - rest.len();
            }
            client.write_all(pending.drain(..passed).as_slice())?;
        }
        Ok(())
    }

    /// `last` is the number of the connection's last turn.
    fn stops(&self, body: &[u8], last: &mut TurnNumber) -> bool {
        *last = match frame::decode(body) {
            _ if lean::is_turn(body) => *last + 1,
            Ok(ServerMessage::Turn(turn)) => Turn::parse(turn).unwrap().number(),
            _ => return false,
        };
        self.opened.get().is_none() && *last >= self.stops_at
    }
}
