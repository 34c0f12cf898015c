//! Imitates distance: a port that passes each connection on to another, and holds its bytes for a while.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

/// A sender is held up once this many of its writes are under way, as when the receiver is frozen.
const READS_IN_FLIGHT_MAX: usize = 4096;

/// It takes no more connections once it is dropped.
pub struct DelayLine(TcpListener);

impl DelayLine {
    pub fn open(at: SocketAddr, to: SocketAddr, one_way: Duration) -> io::Result<DelayLine> {
        let listener = TcpListener::bind(at)?;
        let line = DelayLine(listener.try_clone()?);
        thread::spawn(move || {
            for near in listener.incoming().map_while(Result::ok) {
                // A caller whose host is down only finds its connection closed.
                let Ok(far) = TcpStream::connect(to) else { continue };
                carry(&near, &far, one_way).and_then(|()| carry(&far, &near, one_way)).ok();
            }
        });
        Ok(line)
    }
}

impl Drop for DelayLine {
    fn drop(&mut self) {
        rustix::net::shutdown(&self.0, rustix::net::Shutdown::Both).ok();
    }
}

fn carry(from: &TcpStream, to: &TcpStream, delay: Duration) -> io::Result<()> {
    let (mut from, mut to) = (from.try_clone()?, to.try_clone()?);
    to.set_nodelay(true)?;
    let (sender, in_flight) = mpsc::sync_channel(READS_IN_FLIGHT_MAX);
    thread::spawn(move || {
        let mut buffer = vec![0; 64 << 10];
        while let Ok(read @ 1..) = from.read(&mut buffer)
            && sender.send((Instant::now(), buffer[..read].to_vec())).is_ok()
        {}
    });
    thread::spawn(move || {
        let deliver = |(sent, bytes): (Instant, Vec<u8>)| {
            thread::sleep(delay.saturating_sub(sent.elapsed()));
            to.write_all(&bytes)
        };
        in_flight.into_iter().try_for_each(deliver).ok();
        to.shutdown(Shutdown::Both).ok();
    });
    Ok(())
}
