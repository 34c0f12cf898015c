//! The routes that the raw sender uses, and that the watcher keeps up to date.

use crate::udp::raw::device::Device;
use crate::udp::raw::kernel::{Link, Mac, Neighbour, Path};
use ironfield_protocol::Time;
use slab::Slab;

/// What the sender and its watcher share.
#[derive(Default)]
pub(super) struct Routes {
    pub(super) paths: foldhash::HashMap<Path, Route>,
    /// The paths that the watcher has yet to look up.
    pub(super) new_paths: Vec<Path>,
    pub(super) hops: Slab<Hop>,
    pub(super) devices: Slab<Interface>,
}

pub(super) struct Route {
    pub(super) hop: Option<u16>,
    /// Whether a packet has taken it since the watcher last tidied up.
    pub(super) is_used: bool,
}

pub(super) struct Hop {
    pub(super) neighbour: Neighbour,
    pub(super) mac: Option<Mac>,
    pub(super) device: usize,
    pub(super) check_at: Time,
}

pub(super) struct Interface {
    pub(super) index: u32,
    /// It is `None` unless frames can be sent there.
    pub(super) link: Option<Link>,
    pub(super) device: Option<Device>,
}
