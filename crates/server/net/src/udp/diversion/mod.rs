//! Receives players' packets through XDP, which spares each the kernel's IP and UDP code and a system call.
//!
//! A [`program`] in the device's driver copies them to a ring buffer for each thread. It takes only packets whose
//! addresses and ports it has been given, so everything else still goes to the socket, and so does a packet for
//! which its ring has no room.

mod failure;
mod flow;
mod hook;
mod instructions;
mod program;

use super::batch::{BATCH, Incoming, SLOT};
use super::steering::Steering;
use aya::maps::{HashMap, Map, MapData, RingBuf};
use aya::programs::links::FdLink;
use aya_obj::generated::bpf_map_type::{self, *};
use failure::{Failure, explain};
use flow::Flow;
use ironfield_transport_udp::Ends;
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::Arc;

/// A ring holds about 40,000 inputs, which is more than the socket's buffer does.
const RING_BYTES: u32 = 4 << 20;

/// About three times the connections that a thread can serve. Each takes 100 bytes of the kernel's memory.
const FLOWS_PER_THREAD: u32 = 1 << 16;

/// The kernel lets a program use 64 maps, and two of ours are not rings.
const THREADS_MAX: usize = 62;

/// One thread's end of the program.
pub struct Diversion {
    local: SocketAddr,
    /// All threads share this set. When it is full, the kernel drops the flows that have been idle longest.
    flows: HashMap<MapData, Flow, u8>,
    ring: RingBuf<MapData>,
    received: metrics::Counter,
    /// The kernel detaches a program when its link is closed, however the process ends.
    _links: Arc<Vec<FdLink>>,
}

impl Diversion {
    /// Returns one for each of the `threads` whose sockets are bound to `local`.
    pub fn attach(
        local: SocketAddr,
        threads: usize,
        steering: Steering,
        devices: &[String],
    ) -> io::Result<Vec<Diversion>> {
        if threads > THREADS_MAX {
            return Err(io::Error::other(format!("XDP serves at most {THREADS_MAX} edge threads")));
        }
        let maps = program::Maps::new(threads).map_err(|error| {
            explain("XDP needs CAP_BPF, CAP_NET_ADMIN and Linux 5.18 with BPF", &*error)
        })?;
        let links = devices.iter().map(|device| hook::attach(device, &maps, steering));
        let links = Arc::new(links.collect::<io::Result<Vec<_>>>()?);
        let open = |ring| -> Result<Diversion, Failure> {
            let flows = MapData::from_fd(maps.flows.fd().as_fd().try_clone_to_owned()?)?;
            Ok(Diversion {
                local,
                flows: Map::LruHashMap(flows).try_into()?,
                ring: Map::RingBuf(ring).try_into()?,
                received: metrics::counter!("ironfield_edge_xdp_datagrams_total"),
                _links: Arc::clone(&links),
            })
        };
        let diversions: Result<_, _> = maps.rings.into_iter().map(open).collect();
        diversions.map_err(|error| explain("cannot open XDP's ring buffers", &*error))
    }

    pub fn add(&mut self, client: Ends) {
        if let Some(flow) = flow::of(client, self.local) {
            // Should this fail, the client's next packet comes to the socket too.
            self.flows.insert(flow, 0, 0).ok();
        }
    }

    pub fn receive(&mut self, inbox: &mut [[u8; SLOT]], incoming: &mut Vec<Incoming>) {
        for (slot, buffer) in inbox[..BATCH].iter_mut().enumerate() {
            let Some(record) = self.ring.next() else { break };
            let (flow, packet) = record.split_first_chunk().expect("a record begins with its flow");
            buffer[..packet.len()].copy_from_slice(packet);
            incoming.push(Incoming { from: flow::ends(flow, self.local), slot, len: packet.len() });
        }
        self.received.increment(incoming.len() as u64);
    }
}

impl program::Maps {
    fn new(threads: usize) -> Result<program::Maps, Failure> {
        let create = |name, kind: bpf_map_type, key: usize, value: usize, count| {
            let shape = aya_obj::Map::new_from_params(kind as _, key as _, value as _, count, 0);
            MapData::create(shape, name, None)
        };
        let (flow, flows_max) = (size_of::<Flow>(), FLOWS_PER_THREAD * threads as u32);
        let ring = |_| create("ironfield_ring", BPF_MAP_TYPE_RINGBUF, 0, 0, RING_BYTES);
        Ok(program::Maps {
            record: create("ironfield_copy", BPF_MAP_TYPE_PERCPU_ARRAY, 4, flow + SLOT, 1)?,
            flows: create("ironfield_flows", BPF_MAP_TYPE_LRU_HASH, flow, 1, flows_max)?,
            rings: (0..threads).map(ring).collect::<Result<_, _>>()?,
        })
    }
}
