//! An `AF_XDP` socket that only sends, in copy mode. That needs no XDP program and no support from the driver, and
//! leaves what the device receives alone.

use super::frame::Frame;
use crate::udp::linux;
use socket2::SockRef;
use std::io::{self, ErrorKind};
use std::os::fd::BorrowedFd;
use xdp::slab::{HeapSlab, Slab};
use xdp::socket::{SocketError, XdpSocket, XdpSocketBuilder};
use xdp::umem::{FrameSize, UmemCfgBuilder};
use xdp::{CompletionRing, RingConfigBuilder, TxRing, Umem};

/// A frame is free again once the device has sent it. These last for about 300 µs of a burst.
const FRAMES: u32 = 256;

/// The kernel takes at most this many frames in one call, and fewer if the device is busy.
const FRAMES_PER_CALL: usize = 32;

const LOOK_AHEAD: usize = 8;
/// A small match's turn fits in this much of a frame.
const LOADED_BYTES: usize = 128;

pub struct XdpQueue {
    socket: XdpSocket,
    to_send: TxRing,
    sent: CompletionRing,
    /// The next frames to be filled, which are being loaded into the cache.
    blank: HeapSlab,
    filled: HeapSlab,
    /// Whether the last flush had to leave frames in the ring.
    is_behind: bool,
    /// It is dropped last, since the others point into it.
    memory: Umem,
}

// SAFETY: its pointers are all into mappings that it owns, and that belong to no thread.
unsafe impl Send for XdpQueue {}

impl XdpQueue {
    /// Takes the first of a device's `queues` that is free.
    pub fn open(index: u32, queues: u32) -> io::Result<XdpQueue> {
        let mut attempts = (0..queues).map(|queue| XdpQueue::bind(index, queue));
        let is_taken = |it: &io::Error| it.kind() == ErrorKind::ResourceBusy;
        let outcome = attempts.find(|it| !it.as_ref().is_err_and(is_taken));
        outcome.unwrap_or_else(|| Err(io::Error::other("none of its queues is free")))
    }

    fn bind(index: u32, queue: u32) -> io::Result<XdpQueue> {
        let memory = UmemCfgBuilder {
            frame_size: FrameSize::TwoK,
            frame_count: FRAMES,
            ..Default::default()
        };
        let memory = Umem::map(memory.build().expect("the sizes are valid"))?;
        let sizes = RingConfigBuilder {
            rx_count: 0,
            fill_count: 1,
            tx_count: FRAMES,
            completion_count: FRAMES,
        };
        let mut builder = XdpSocketBuilder::new().map_err(cause)?;
        let sizes = sizes.build().expect("the sizes are valid");
        let (rings, mut flags) = builder.build_rings(&memory, sizes).map_err(cause)?;
        flags.force_copy();
        let queue = XdpQueue {
            socket: builder.bind(xdp::nic::NicIndex(index), queue, flags).map_err(cause)?,
            to_send: rings.tx_ring.expect("it was asked for"),
            sent: rings.completion_ring,
            blank: HeapSlab::with_capacity(LOOK_AHEAD),
            filled: HeapSlab::with_capacity(FRAMES as usize),
            is_behind: false,
            memory,
        };
        linux::enlarge_buffers(&SockRef::from(&queue.fd()))?;
        Ok(queue)
    }

    fn fd(&self) -> BorrowedFd<'_> {
        // SAFETY: the socket is open for as long as `self` lives.
        unsafe { BorrowedFd::borrow_raw(self.socket.raw_fd()) }
    }

    /// Returns whether it took the frame. It takes none while the device is busy, when they are better off in its
    /// queueing discipline.
    pub fn push(&mut self, frame: &Frame) -> bool {
        if self.is_behind {
            return false;
        }
        while self.blank.len() < LOOK_AHEAD {
            // SAFETY: the packet goes into `blank` and then `filled`, which are dropped before the memory.
            let Some(packet) = (unsafe { self.memory.alloc() }) else { break };
            ironfield_prefetch::start_of(&packet[..], LOADED_BYTES);
            self.blank.push_front(packet);
        }
        let Some(mut packet) = self.blank.pop_back() else { return false };
        packet.adjust_tail(frame.len() as i32).expect("the longest frame fits");
        frame.write(&mut packet);
        self.filled.push_front(packet);
        true
    }

    /// Returns how many frames the device dropped. Any that it cannot take yet wait for the next flush.
    pub fn flush(&mut self) -> usize {
        // SAFETY: the packets are from this socket's memory. The ring has room for all of that.
        let count = unsafe { self.to_send.send(&mut self.filled) };
        self.is_behind |= count > 0;
        let (mut calls_left, mut dropped) = (FRAMES as usize / FRAMES_PER_CALL, 0);
        while self.is_behind && calls_left > 0 {
            match SockRef::from(&self.fd()).send_with_flags(&[], libc::MSG_DONTWAIT) {
                Ok(_) => self.is_behind = false,
                Err(error) if error.kind() == ErrorKind::ResourceBusy && dropped < FRAMES => {
                    dropped += 1
                }
                Err(_) => calls_left -= 1,
            }
        }
        self.sent.dequeue(&mut self.memory, FRAMES as usize);
        dropped as usize
    }
}

fn cause(error: SocketError) -> io::Error {
    match error {
        SocketError::Bind(error) => error,
        other => io::Error::other(other.to_string()),
    }
}
