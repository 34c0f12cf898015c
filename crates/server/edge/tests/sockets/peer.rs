//! A blocking client, on each transport, that owes nothing to the SDK.

use ironfield_protocol::client::{ClientMessage, CloseReason, ServerMessage};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{TurnNumber, frame};
use ironfield_server_net::Keys;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

trait Duplex: Read + Write + Send {}
impl<T: Read + Write + Send> Duplex for T {}

enum Transport {
    Stream(Box<dyn Duplex>),
    WebSocket(Box<tungstenite::WebSocket<Box<dyn Duplex>>>),
}

pub struct Peer {
    transport: Transport,
    received: Vec<u8>,
    /// The most bytes that one read has given. Over TLS or WebSocket, that is a record or a message.
    pub longest_piece: usize,
}

#[derive(Debug, PartialEq)]
pub enum Got {
    Welcome,
    Turn(TurnNumber),
    Bye(CloseReason),
}

impl Peer {
    pub fn connect(address: SocketAddr, tls: Option<&Keys>, websocket: bool) -> Peer {
        let tcp = TcpStream::connect(address).unwrap();
        tcp.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
        let stream: Box<dyn Duplex> = match tls {
            None => Box::new(tcp),
            Some(keys) => {
                let name = "localhost".try_into().unwrap();
                let tls = rustls::ClientConnection::new(keys.trust().tls(), name).unwrap();
                Box::new(rustls::StreamOwned::new(tls, tcp))
            }
        };
        let transport = if websocket {
            let upgraded = tungstenite::client("ws://localhost/", stream).ok();
            Transport::WebSocket(Box::new(upgraded.expect("the upgrade failed").0))
        } else {
            Transport::Stream(stream)
        };
        Peer { transport, received: Vec::new(), longest_piece: 0 }
    }

    pub fn over(stream: impl Read + Write + Send + 'static) -> Peer {
        Peer {
            transport: Transport::Stream(Box::new(stream)),
            received: Vec::new(),
            longest_piece: 0,
        }
    }

    pub fn say(&mut self, message: &ClientMessage) {
        self.say_all(std::slice::from_ref(message));
    }

    /// Sends the messages in one write.
    pub fn say_all(&mut self, messages: &[ClientMessage]) {
        let mut bytes = Vec::new();
        messages.iter().for_each(|message| frame::put(&mut bytes, message));
        match &mut self.transport {
            Transport::Stream(stream) => stream.write_all(&bytes).unwrap(),
            Transport::WebSocket(socket) => socket.send(bytes.into()).unwrap(),
        }
    }

    /// Sends WebSocket messages that carry nothing, from another thread, until the edge closes.
    pub fn flood_with_empty_messages(self) {
        let Transport::WebSocket(mut socket) = self.transport else { panic!("not a WebSocket") };
        std::thread::spawn(move || while socket.write(Vec::new().into()).is_ok() {});
    }

    /// The next message that is more than a sign of life.
    pub fn get(&mut self) -> Got {
        loop {
            let mut rest = &self.received[..];
            let Some(body) = frame::take(&mut rest, usize::MAX).unwrap() else {
                let before = self.received.len();
                self.fill();
                self.longest_piece = self.longest_piece.max(self.received.len() - before);
                continue;
            };
            let got = match frame::decode(body).unwrap() {
                ServerMessage::Welcome(_) => Some(Got::Welcome),
                ServerMessage::Turn(bytes) => Some(Got::Turn(Turn::parse(bytes).unwrap().number())),
                ServerMessage::Bye { why, .. } => Some(Got::Bye(why)),
                _ => None,
            };
            self.received.drain(..self.received.len() - rest.len());
            if let Some(got) = got {
                return got;
            }
        }
    }

    fn fill(&mut self) {
        match &mut self.transport {
            Transport::WebSocket(socket) => {
                self.received.extend(socket.read().unwrap().into_data())
            }
            Transport::Stream(stream) => {
                let mut buffer = [0; 16_384];
                let len = stream.read(&mut buffer).unwrap();
                assert!(len > 0, "closed with no Bye");
                self.received.extend_from_slice(&buffer[..len]);
            }
        }
    }
}
