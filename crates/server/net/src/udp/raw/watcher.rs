//! Keeps a raw sender's routes as the kernel has them. It is a thread of its own, since the kernel may take
//! milliseconds to answer, and it holds the routes' lock over no system call.

use super::device::Device;
use super::kernel::{Change, Kernel, Neighbour, Path};
use super::routes::{Hop, Interface, Routes};
use crate::udp::Sender;
use crate::{clock, lock};
use foldhash::HashSet;
use ironfield_protocol::Time;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// How often unused routes are forgotten, and the others are looked up again. Some changes that only offer a better
/// route, such as a redirect, are not announced.
const TIDY_EVERY: Duration = Duration::from_secs(60);

/// Hops are searched in order. Only a link with this many clients on it has more, and those use the socket.
const HOPS_MAX: usize = 1024;

/// Past this many changes in one go, it is quicker to look everything up than to see what each concerns.
const CHANGES_MAX: usize = 64;

struct Watcher {
    routes: Arc<Mutex<Routes>>,
    kernel: Kernel,
    port: u16,
    kind: Sender,
}

/// The thread ends soon after the sender has dropped its `routes`.
pub fn spawn(routes: Arc<Mutex<Routes>>, port: u16, kind: Sender) -> io::Result<()> {
    let watcher = Watcher { routes, kernel: Kernel::connect()?, port, kind };
    std::thread::Builder::new().name("routes".into()).spawn(move || watcher.run()).map(drop)
}

impl Watcher {
    fn run(mut self) {
        let mut tidy_at = clock::now() + TIDY_EVERY;
        while Arc::strong_count(&self.routes) > 1 {
            let mut changes = Vec::from_iter(self.kernel.next_change(true));
            changes.extend(
                std::iter::from_fn(|| self.kernel.next_change(false))
                    .take(CHANGES_MAX * CHANGES_MAX),
            );
            if clock::now() >= tidy_at {
                tidy_at = clock::now() + TIDY_EVERY;
                self.tidy();
                changes = vec![Change::Anything];
            }
            self.follow(if changes.len() > CHANGES_MAX { &[Change::Anything] } else { &changes });
            let new = std::mem::take(&mut lock(&self.routes).new_paths);
            new.into_iter().for_each(|path| self.look_up_path(path));
        }
    }

    fn follow(&mut self, changes: &[Change]) {
        let (mut devices, mut hops, mut networks) =
            (HashSet::default(), HashSet::default(), Vec::new());
        let routes = lock(&self.routes);
        let mut concerns_all = false;
        for change in changes {
            let is_link = |index| {
                matches!(change, Change::Anything)
                    || matches!(*change, Change::Link(it) if it == index)
            };
            let is_hop = |hop: &Hop| {
                is_link(hop.neighbour.link)
                    || matches!(*change, Change::Neighbour(it) if it == hop.neighbour)
            };
            devices
                .extend(routes.devices.iter().filter(|(_, it)| is_link(it.index)).map(|it| it.0));
            hops.extend(routes.hops.iter().filter(|(_, it)| is_hop(it)).map(|it| it.0));
            concerns_all |= matches!(change, Change::Anything);
            if let Change::Routes(network) = change {
                networks.push(network);
            }
        }
        // A link takes its IPv4 routes down with it, without a word.
        concerns_all |= !devices.is_empty();
        let is_concerned = |path: &Path| {
            concerns_all
                || networks.iter().any(|it| it.contains(&path.to) || it.contains(&path.from))
        };
        let mut paths = Vec::new();
        if concerns_all || !networks.is_empty() {
            paths.extend(routes.paths.keys().copied());
        }
        drop(routes);
        devices.into_iter().for_each(|device| self.look_up_device(device));
        hops.into_iter().for_each(|hop| self.look_up_hop(hop));
        paths.into_iter().filter(is_concerned).for_each(|path| self.look_up_path(path));
    }

    fn look_up_path(&mut self, path: Path) {
        let hop = self.kernel.next_hop(path, self.port).and_then(|it| self.hop_to(it));
        if let Some(route) = lock(&self.routes).paths.get_mut(&path) {
            route.hop = hop.map(|it| it as u16);
        }
    }

    fn hop_to(&mut self, neighbour: Neighbour) -> Option<usize> {
        let mut routes = lock(&self.routes);
        let known = routes.hops.iter().find(|(_, it)| it.neighbour == neighbour).map(|it| it.0);
        if known.is_some() || routes.hops.len() >= HOPS_MAX {
            return known;
        }
        let index = neighbour.link;
        let known = routes.devices.iter().find(|(_, it)| it.index == index).map(|it| it.0);
        let device = known.unwrap_or_else(|| {
            routes.devices.insert(Interface { index, link: None, device: None })
        });
        let hop = routes.hops.insert(Hop { neighbour, mac: None, device, check_at: Time::ZERO });
        drop(routes);
        if known.is_none() {
            self.look_up_device(device);
        }
        self.look_up_hop(hop);
        Some(hop)
    }

    fn look_up_hop(&mut self, hop: usize) {
        let neighbour = lock(&self.routes).hops[hop].neighbour;
        let mac = self.kernel.mac(neighbour);
        let Routes { paths, new_paths, hops, .. } = &mut *lock(&self.routes);
        // The kernel may choose another route while a gateway does not answer.
        if std::mem::replace(&mut hops[hop].mac, mac).is_some() && mac.is_none() {
            new_paths
                .extend(paths.iter().filter(|(_, it)| it.hop == Some(hop as u16)).map(|it| it.0));
        }
    }

    fn look_up_device(&mut self, key: usize) {
        let index = lock(&self.routes).devices[key].index;
        let link = self.kernel.link(index);
        let old = lock(&self.routes).devices[key].device.take();
        // A link may return as another device with the same index.
        let device = link.and_then(|link| {
            let device = old.map_or_else(|| Device::open(index, link.queues, self.kind), Ok);
            device
                .inspect_err(
                    |error| tracing::warn!(index, %error, "the raw sender cannot use a device"),
                )
                .ok()
        });
        lock(&self.routes).devices[key] = Interface { index, link, device };
    }

    fn tidy(&mut self) {
        let mut routes = lock(&self.routes);
        let Routes { paths, hops, devices, .. } = &mut *routes;
        paths.retain(|_, route| std::mem::take(&mut route.is_used));
        let used = HashSet::from_iter(paths.values().filter_map(|route| route.hop));
        hops.retain(|key, _| used.contains(&(key as u16)));
        let is_unused = |key: &usize| hops.iter().all(|(_, hop)| hop.device != *key);
        let unused = Vec::from_iter(devices.iter().map(|it| it.0).filter(is_unused));
        let closing = Vec::from_iter(unused.into_iter().map(|key| devices.remove(key)));
        drop(routes);
        drop(closing);
    }
}
