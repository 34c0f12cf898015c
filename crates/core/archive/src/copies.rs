//! Where the copies of one new object go, and how many are enough.

use ironfield_protocol::NodeId;

/// The number of machines that should have each object.
pub const COPIES_WANTED: usize = 3;

/// The number of copies with which a write succeeds. It is below `COPIES_WANTED` so that one dead
/// host of three does not stop archiving.
pub const COPIES_NEEDED: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Storage {
    /// Each host has a folder, which may die with its machine.
    Folders,
    /// All hosts share a bucket, which keeps copies of its own.
    Bucket,
}

/// A host that can keep copies.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keeper {
    pub id: NodeId,
    /// The machine that it runs on. Hosts on one machine fail together, so their copies count as
    /// one.
    pub machine: String,
    /// Whether it has lately failed to answer, in which case it is tried last.
    pub is_suspect: bool,
    /// Whether an operator has given it up. It is soon to go, so it gets a copy only if no other host
    /// can, and repair does not count the copies that it has.
    pub is_leaving: bool,
}

/// Counts each host as a machine of its own if the whole cell is on one machine. Such a cell has
/// nowhere safer to put a copy, and must still be able to release its matches.
pub fn with_failure_domains(mut keepers: Vec<Keeper>) -> Vec<Keeper> {
    if keepers.windows(2).all(|pair| pair[0].machine == pair[1].machine) {
        keepers.iter_mut().for_each(|keeper| keeper.machine = keeper.id.to_string());
    }
    keepers
}

/// What to do next for one object.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    WriteTo(Vec<NodeId>),
    /// Some writes have yet to finish.
    Wait,
    Stored {
        copies: usize,
    },
    Failed,
}

/// The writes of one object: to this host, and to others until enough have it. This host's own
/// folder may fail like any other.
pub struct Copies {
    me: NodeId,
    storage: Storage,
    /// Hosts on other machines that have not been tried, the best first.
    untried: Vec<Keeper>,
    /// The other hosts that have been written to.
    tried: Vec<Keeper>,
    /// Whether the write to this host has been put off until another has the object.
    is_own_put_off: bool,
    is_here: bool,
    pending: usize,
    stored: usize,
}

impl Copies {
    /// The caller begins with a write to `me`, or with [`others_first`](Self::others_first). Of the
    /// other hosts, the `preferred` come first.
    pub fn new(me: NodeId, storage: Storage, keepers: &[Keeper], preferred: &[NodeId]) -> Copies {
        let my_machine = keepers.iter().find(|keeper| keeper.id == me).map(|me| &me.machine);
        let elsewhere = keepers.iter().filter(|keeper| Some(&keeper.machine) != my_machine);
        let mut untried: Vec<Keeper> = elsewhere.cloned().collect();
        untried.sort_by_key(|keeper| {
            (keeper.is_suspect, keeper.is_leaving, !preferred.contains(&keeper.id))
        });
        let (tried, is_own_put_off, is_here) = Default::default();
        Copies { me, storage, untried, tried, is_own_put_off, is_here, pending: 1, stored: 0 }
    }

    /// Begins with the other hosts, so that one machine's fault cannot leave a lone copy behind.
    pub fn others_first(&mut self) -> Step {
        self.is_own_put_off = true;
        self.try_more_hosts()
    }

    pub fn is_here(&self) -> bool {
        self.is_here
    }

    pub fn on_written(&mut self, host: NodeId, is_durable: bool) -> Step {
        self.pending -= 1;
        self.stored += usize::from(is_durable);
        self.is_here |= host == self.me && is_durable;
        if let Some(holder) = self.tried.iter().find(|keeper| keeper.id == host && is_durable) {
            self.untried.retain(|keeper| keeper.machine != holder.machine);
        }
        if self.storage == Storage::Bucket {
            if is_durable { Step::Stored { copies: 1 } } else { Step::Failed }
        } else if self.pending > 0 {
            Step::Wait
        } else if self.is_own_put_off && self.stored > 0 {
            (self.is_own_put_off, self.pending) = (false, 1);
            Step::WriteTo(vec![self.me])
        } else if self.stored >= COPIES_NEEDED {
            if self.stored == COPIES_NEEDED {
                cov_mark::hit!(an_object_was_stored_short_of_a_copy);
            }
            Step::Stored { copies: self.stored }
        } else {
            self.try_more_hosts()
        }
    }

    /// Chooses the next hosts to write to, each on a different machine, while too few have the object.
    fn try_more_hosts(&mut self) -> Step {
        let wanted = COPIES_WANTED - self.stored - usize::from(self.is_own_put_off);
        let mut chosen: Vec<Keeper> = Vec::new();
        self.untried.retain(|keeper| {
            let is_chosen =
                chosen.len() < wanted && chosen.iter().all(|other| other.machine != keeper.machine);
            chosen.extend(is_chosen.then(|| keeper.clone()));
            !is_chosen
        });
        if chosen.is_empty() {
            cov_mark::hit!(too_few_machines_took_a_copy);
            return Step::Failed;
        }
        self.pending = chosen.len();
        self.tried.extend_from_slice(&chosen);
        Step::WriteTo(chosen.iter().map(|keeper| keeper.id).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts 1, 2 and so on, each on the machine that its letter names.
    fn keepers(machines: &str) -> Vec<Keeper> {
        let keeper = |(id, machine): (u32, char)| Keeper {
            id: NodeId(id),
            machine: machine.into(),
            is_suspect: false,
            is_leaving: false,
        };
        with_failure_domains((1..).zip(machines.chars()).map(keeper).collect())
    }

    fn from_host_1(machines: &str) -> Copies {
        Copies::new(NodeId(1), Storage::Folders, &keepers(machines), &[])
    }

    fn write_to(ids: &[u32]) -> Step {
        Step::WriteTo(ids.iter().copied().map(NodeId).collect())
    }

    #[test]
    fn one_copy_in_a_folder_is_never_enough() {
        let mut copies = from_host_1("abc");
        assert_eq!(copies.on_written(NodeId(1), true), write_to(&[2, 3]));
        assert_eq!(copies.on_written(NodeId(2), false), Step::Wait);
        assert_eq!(copies.on_written(NodeId(3), false), Step::Failed);
        assert_eq!(from_host_1("a").on_written(NodeId(1), true), Step::Failed);
    }

    #[test]
    fn further_hosts_are_tried_until_two_machines_have_the_object() {
        let mut copies = from_host_1("aabbcde");
        assert_eq!(copies.on_written(NodeId(1), true), write_to(&[3, 5]));
        copies.on_written(NodeId(3), false);
        assert_eq!(copies.on_written(NodeId(5), false), write_to(&[4, 6]));
        assert_eq!(copies.on_written(NodeId(4), true), Step::Wait);
        assert_eq!(copies.on_written(NodeId(6), false), Step::Stored { copies: 2 });
    }

    #[test]
    fn two_other_machines_are_needed_if_this_hosts_write_fails() {
        let mut copies = from_host_1("abbcc");
        assert_eq!(copies.on_written(NodeId(1), false), write_to(&[2, 4]));
        copies.on_written(NodeId(2), true);
        assert_eq!(copies.on_written(NodeId(4), false), write_to(&[5]));
        assert_eq!(copies.on_written(NodeId(5), false), Step::Failed);
    }

    #[test]
    fn preferred_hosts_come_first_and_suspects_last() {
        let mut keepers = keepers("abcde");
        keepers[3].is_suspect = true;
        let mut copies = Copies::new(NodeId(1), Storage::Folders, &keepers, &[4, 5].map(NodeId));
        assert_eq!(copies.on_written(NodeId(1), true), write_to(&[5, 2]));
    }

    #[test]
    fn a_cell_on_one_machine_copies_between_its_hosts() {
        assert_eq!(from_host_1("aaa").on_written(NodeId(1), true), write_to(&[2, 3]));
    }

    #[test]
    fn a_bucket_needs_one_write_that_succeeds() {
        let bucket = || Copies::new(NodeId(1), Storage::Bucket, &keepers("abc"), &[]);
        assert_eq!(bucket().on_written(NodeId(1), true), Step::Stored { copies: 1 });
        assert_eq!(bucket().on_written(NodeId(1), false), Step::Failed);
    }
}
