//! How much of its machine's processor time a node can count on.

use std::path::Path;

/// A node's share of its machine's cores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CoreShare {
    /// In thousandths of a core.
    pub millicores: u64,
    /// Whether it is set aside for this node, as a pod's request is, and is not just a limit.
    pub is_own: bool,
}

impl CoreShare {
    /// The least of what is `set_aside` for this process, its affinity and its container's limit.
    pub fn of_process(set_aside: Option<u64>) -> CoreShare {
        let whole = 1000 * std::thread::available_parallelism().map_or(1, |it| it.get() as u64);
        let groups = std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        let group = groups.lines().find_map(|line| line.strip_prefix("0::/")).unwrap_or_default();
        let read = |group: &Path| {
            std::fs::read_to_string(Path::new("/sys/fs/cgroup").join(group).join("cpu.max"))
        };
        let limit =
            Path::new(group).ancestors().filter_map(|it| millicores_in(&read(it).ok()?)).min();
        CoreShare::new(whole, limit, set_aside)
    }

    /// The standard library rounds a container's `limit` down to `whole` cores, and up to one.
    fn new(whole: u64, limit: Option<u64>, set_aside: Option<u64>) -> CoreShare {
        let allowed = limit.filter(|&it| it < whole + 1000).unwrap_or(whole);
        CoreShare {
            millicores: allowed.min(set_aside.unwrap_or(u64::MAX)),
            is_own: set_aside.is_some(),
        }
    }

    /// How many threads it can keep busy.
    pub fn threads(self) -> usize {
        (self.millicores as usize / 1000).max(1)
    }
}

/// Reads a cgroup's `cpu.max`, which has a quota and its period.
fn millicores_in(cpu_max: &str) -> Option<u64> {
    let (quota, period) = cpu_max.trim().split_once(' ')?;
    (1000 * quota.parse::<u64>().ok()?).checked_div(period.parse().ok()?)
}

#[test]
fn a_share_is_the_least_of_the_affinity_the_limit_and_the_request() {
    let share =
        |whole, cpu_max, request| CoreShare::new(whole, millicores_in(cpu_max), request).millicores;
    assert_eq!(share(32_000, "max 100000\n", None), 32_000);
    assert_eq!(share(32_000, "max 100000\n", Some(4000)), 4000);
    assert_eq!(share(1000, "190000 100000\n", None), 1900);
    assert_eq!(share(1000, "50000 100000\n", Some(4000)), 500);
    assert_eq!(share(2000, "800000 100000\n", None), 2000);
}
