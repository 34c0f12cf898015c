//! The transport under one client's byte stream: a TCP or TLS socket of its own, or a connection on
//! the thread's shared UDP socket.

use crate::datagrams::Datagrams;
use ironfield_server_net::{Stream, clock};
use ironfield_transport_udp::{Handle, Server};
use mio::Registry;
use std::io::{self, ErrorKind, Read};
use std::net::Shutdown;
use std::time::Duration;

pub enum Transport {
    Stream(Stream),
    Datagram(Handle),
}

fn server(datagrams: &mut Option<Datagrams>) -> &mut Server {
    &mut datagrams.as_mut().expect("only a thread with a UDP socket has datagram clients").server
}

fn read_datagrams(server: &mut Server, handle: Handle, buffer: &mut [u8]) -> io::Result<usize> {
    match server.readable(handle).read(buffer)? {
        0 if server.closed(handle).is_none() => Err(ErrorKind::WouldBlock.into()),
        len => {
            server.consume(handle, len);
            Ok(len)
        }
    }
}

impl Transport {
    /// Reads into `buffer`, and also returns how many raw bytes that took from the socket. If the
    /// caller `discards` the bytes, TLS records are not decrypted.
    pub fn read(
        &mut self,
        discards: bool,
        buffer: &mut [u8],
        udp: &mut Option<Datagrams>,
    ) -> (io::Result<usize>, usize) {
        let read = match self {
            Transport::Stream(stream) if discards => stream.read_raw(buffer),
            Transport::Stream(stream) => return stream.read_counted(buffer),
            Transport::Datagram(handle) => read_datagrams(server(udp), *handle, buffer),
        };
        let raw_len = read.as_ref().copied().unwrap_or(0);
        (read, raw_len)
    }

    pub fn send(&mut self, bytes: &[u8], udp: &mut Option<Datagrams>) -> io::Result<usize> {
        match self {
            Transport::Stream(stream) => stream.send(bytes),
            Transport::Datagram(handle) => Ok(server(udp).write(*handle, bytes)),
        }
    }

    /// The bytes that its own socket has sent since the last call, with their headers.
    pub fn take_wire_bytes(&mut self) -> u64 {
        match self {
            Transport::Stream(stream) => stream.take_wire_bytes(),
            Transport::Datagram(_) => 0,
        }
    }

    /// Its round trip, its packets so far and those that were lost. A socket's are as of the last count of its bytes.
    pub fn path(&self, udp: &mut Option<Datagrams>) -> (Duration, u32, u16) {
        match self {
            Transport::Stream(stream) => stream.path(),
            Transport::Datagram(handle) => server(udp).path(*handle),
        }
    }

    pub fn has_unsent(&self) -> bool {
        matches!(self, Transport::Stream(stream) if stream.has_unsent())
    }

    /// The bytes that it has taken and still holds in this process. They are few except over UDP.
    pub fn held_bytes(&self, udp: &mut Option<Datagrams>) -> usize {
        match self {
            Transport::Stream(_) => 0,
            Transport::Datagram(handle) => server(udp).unacknowledged(*handle),
        }
    }

    /// Notes that the client is being sent its last message, so that its word no longer counts.
    pub fn dismiss(&mut self, udp: &mut Option<Datagrams>) {
        if let Transport::Datagram(handle) = self {
            server(udp).dismiss(*handle);
        }
    }

    /// Says whether its packets are a cost of live matches.
    pub fn set_live(&mut self, is_live: bool, udp: &mut Option<Datagrams>) {
        if let Transport::Datagram(handle) = self {
            server(udp).set_live(*handle, is_live);
        }
    }

    /// Makes room for an upload. TCP does that unasked.
    pub fn widen(&mut self, udp: &mut Option<Datagrams>) {
        if let Transport::Datagram(handle) = self {
            server(udp).widen(*handle);
        }
    }

    /// Tells the client, after all that was sent, that there is no more.
    pub fn finish(&mut self, udp: &mut Option<Datagrams>) {
        match self {
            Transport::Stream(stream) => _ = stream.tcp().shutdown(Shutdown::Write),
            Transport::Datagram(handle) => server(udp).finish(clock::now(), *handle),
        }
    }

    pub fn close(self, registry: &Registry, udp: &mut Option<Datagrams>) {
        match self {
            Transport::Stream(stream) => stream.close(registry),
            Transport::Datagram(handle) => server(udp).abort(clock::now(), handle),
        }
    }
}
