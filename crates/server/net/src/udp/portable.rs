//! One datagram in each call, for systems other than Linux.

use super::{Incoming, KERNEL_BUFFER, SLOT, Steering};
use ironfield_transport_udp::{Batch, Outgoing};
use socket2::Socket;
use std::io::{self, ErrorKind};
use std::net::IpAddr;

pub const STEERS: bool = false;

pub fn prepare(socket: &Socket, _bound_to: IpAddr, _shared: bool) -> io::Result<()> {
    // These kernels refuse a size over their limit rather than lower it.
    socket.set_recv_buffer_size(KERNEL_BUFFER / 4).ok();
    Ok(())
}

pub fn steer(_: &Socket, _: Steering) -> io::Result<()> {
    Ok(())
}

pub struct Messages;

impl Messages {
    pub fn new(_bound_to: IpAddr) -> Box<Messages> {
        Box::new(Messages)
    }

    pub fn receive(
        &mut self,
        socket: &mio::net::UdpSocket,
        inbox: &mut [[u8; SLOT]],
        incoming: &mut Vec<Incoming>,
    ) -> io::Result<()> {
        for (slot, buffer) in inbox.iter_mut().enumerate() {
            match socket.recv_from(buffer) {
                Ok((len, from)) => incoming.push(Incoming { from: from.into(), slot, len }),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Err(error),
                // Windows reports here that an earlier packet was refused.
                Err(_) => {}
            }
        }
        Ok(())
    }

    pub fn send(&mut self, socket: &mio::net::UdpSocket, batch: &Batch) -> usize {
        let send = |it: &Outgoing| socket.send_to(&batch.bytes[it.place.clone()], it.to.client);
        batch.packets.iter().map(send).filter(Result::is_err).count()
    }
}

pub enum RawSender {}

impl RawSender {
    pub fn start(_: std::net::SocketAddr, _: super::Sender) -> io::Result<RawSender> {
        Err(io::Error::new(ErrorKind::Unsupported, "the raw sender needs Linux"))
    }

    pub fn send(&mut self, _: ironfield_protocol::Time, _: &mut Batch) -> usize {
        match *self {}
    }
}

pub enum Diversion {}

impl Diversion {
    pub fn attach(
        _: std::net::SocketAddr,
        _: usize,
        _: Steering,
        _: &[String],
    ) -> io::Result<Vec<Diversion>> {
        Err(io::Error::new(ErrorKind::Unsupported, "XDP needs Linux"))
    }

    pub fn add(&mut self, _: ironfield_transport_udp::Ends) {
        match *self {}
    }

    pub fn receive(&mut self, _: &mut [[u8; SLOT]], _: &mut Vec<Incoming>) {
        match *self {}
    }
}
