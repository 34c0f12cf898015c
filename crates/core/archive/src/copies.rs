//! Where the copies of one new object go, and how many are enough.

use crate::Covers;
use crate::spread::Spread;
use ironfield_protocol::NodeId;

/// The number of machines, and of zones, that should have each object.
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
    /// Its availability zone. The hosts that name none count as one zone.
    pub zone: String,
    /// Whether it has lately failed to answer or had no room, in which case it is tried last.
    pub is_suspect: bool,
    /// Whether an operator has given it up. It is soon to go, so it gets a copy only if no other host
    /// can, and repair does not count the copies that it has.
    pub is_leaving: bool,
}

impl Keeper {
    /// A sound host on a machine of its own, with no zone.
    pub fn alone(id: NodeId) -> Keeper {
        let (machine, zone) = (id.to_string(), String::new());
        Keeper { id, machine, zone, is_suspect: false, is_leaving: false }
    }
}

/// Counts each host as a machine of its own if the whole cell is on one machine. Such a cell has
/// nowhere safer to put a copy, and must still be able to release its matches.
pub fn with_failure_domains(mut keepers: Vec<Keeper>) -> Vec<Keeper> {
    if keepers.windows(2).all(|pair| pair[0].machine == pair[1].machine) {
        keepers.iter_mut().for_each(|keeper| keeper.machine = keeper.id.to_string());
    }
    keepers
}

/// Whether these hosts are in so many zones that two are left while one is down.
pub(crate) fn has_spare_zone(keepers: &[Keeper]) -> bool {
    Spread::over(keepers.iter().filter(|keeper| !keeper.is_leaving)).zones() > COPIES_NEEDED
}

/// Whether some host may believe a [cover](crate::covers), and a write can still keep that true. A zone that is silent
/// may not have heard that another was given up, so that one counts until its hosts have been removed.
fn must_keep_covers(keepers: &[Keeper]) -> bool {
    let staying = Spread::over(keepers.iter().filter(|keeper| !keeper.is_leaving));
    Spread::over(keepers).zones() > COPIES_NEEDED && staying.zones() >= COPIES_NEEDED
}

/// What to do next for one object.
#[derive(Debug, PartialEq, Eq)]
pub enum Step {
    WriteTo(Vec<NodeId>),
    /// Some writes have yet to finish.
    Wait,
    Stored,
    Failed,
}

/// The writes of one object: to this host, and to others until enough have it. This host's own
/// folder may fail like any other.
pub struct Copies {
    me: Keeper,
    storage: Storage,
    /// Hosts on other machines that have not been tried, the best first.
    untried: Vec<Keeper>,
    /// The hosts that are being written to.
    pending: Vec<Keeper>,
    holders: Vec<Keeper>,
    /// Whether the write to this host has been put off until another has the object.
    is_own_put_off: bool,
    must_keep_covers: bool,
    covers: Covers,
    keepers: Vec<Keeper>,
}

impl Copies {
    /// The caller begins with a write to `me`, or with [`others_first`](Self::others_first). Of the
    /// other hosts, the `preferred` come first.
    pub fn new(me: NodeId, storage: Storage, keepers: &[Keeper], preferred: &[NodeId]) -> Copies {
        let me = keepers.iter().find(|it| it.id == me).cloned().unwrap_or(Keeper::alone(me));
        let elsewhere = keepers.iter().filter(|keeper| keeper.machine != me.machine);
        let mut untried: Vec<Keeper> = elsewhere.cloned().collect();
        untried.sort_by_key(|keeper| !preferred.contains(&keeper.id));
        Copies {
            pending: vec![me.clone()],
            me,
            storage,
            untried,
            holders: Vec::new(),
            is_own_put_off: false,
            must_keep_covers: must_keep_covers(keepers),
            covers: Covers::default(),
            keepers: keepers.into(),
        }
    }

    /// Has the object keep these covers true, whatever their hosts' zones are now called.
    pub fn keeping(self, covers: &Covers) -> Copies {
        Copies { covers: covers.clone(), ..self }
    }

    /// Begins with the other hosts, so that one machine's fault cannot leave a lone copy behind.
    pub fn others_first(&mut self) -> Step {
        self.is_own_put_off = true;
        self.try_more_hosts()
    }

    pub fn holders(&self) -> Vec<NodeId> {
        self.holders.iter().map(|keeper| keeper.id).collect()
    }

    pub fn on_written(&mut self, host: NodeId, is_durable: bool) -> Step {
        let written = self.pending.extract_if(.., |keeper| keeper.id == host);
        self.holders.extend(written.filter(|_| is_durable));
        if self.storage == Storage::Bucket {
            if is_durable { Step::Stored } else { Step::Failed }
        } else if !self.pending.is_empty() {
            Step::Wait
        } else if self.is_own_put_off && !self.holders.is_empty() {
            (self.is_own_put_off, self.pending) = (false, vec![self.me.clone()]);
            Step::WriteTo(vec![self.me.id])
        } else if self.has_enough() {
            if self.holders.len() == COPIES_NEEDED {
                cov_mark::hit!(an_object_was_stored_short_of_a_copy);
            }
            Step::Stored
        } else {
            self.try_more_hosts()
        }
    }

    /// Two machines are needed, in two zones. A cell of two zones makes do with one while the other does not answer,
    /// since it would otherwise archive nothing until that is back.
    fn has_enough(&self) -> bool {
        let spread = Spread::over(&self.holders);
        let could_widen =
            |it: &Keeper| !it.is_suspect && !it.is_leaving && spread.is_widened_by(it);
        let needs_two_zones = self.must_keep_covers || self.untried.iter().any(could_widen);
        spread.machines() >= COPIES_NEEDED
            && (spread.zones() >= COPIES_NEEDED || !needs_two_zones)
            && !self.would_break_cover(None)
    }

    /// Whether other zones could overlook the object, even if one `more` host had it.
    fn would_break_cover(&self, more: Option<&Keeper>) -> bool {
        let holders = Vec::from_iter(self.holders.iter().chain(more).map(|it| it.id));
        self.covers.may_be_spared(&holders, &self.keepers)
    }

    /// Chooses the next hosts to write to, while too few have the object.
    fn try_more_hosts(&mut self) -> Step {
        let own = self.is_own_put_off.then_some(&self.me);
        let mut chosen = Spread::over(self.holders.iter().chain(own)).complete(&self.untried);
        // A host that would only add a zone is tried in a later round, if that proves to be needed. It may be silent.
        let room = COPIES_WANTED.saturating_sub(self.holders.len() + usize::from(own.is_some()));
        chosen.truncate(room.max(1));
        if chosen.is_empty() && self.would_break_cover(None) {
            let outside = self.untried.iter().filter(|it| !self.would_break_cover(Some(it)));
            chosen.extend(outside.min_by_key(|it| (it.is_suspect, it.is_leaving)));
        }
        self.pending = chosen.into_iter().cloned().collect();
        if self.pending.is_empty() {
            cov_mark::hit!(too_few_machines_took_a_copy);
            return Step::Failed;
        }
        self.untried.retain(|keeper| !self.pending.contains(keeper));
        Step::WriteTo(self.pending.iter().map(|keeper| keeper.id).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Hosts 1, 2 and so on, each on the machine that its letter names.
    fn keepers(machines: &str) -> Vec<Keeper> {
        let keeper = |(id, machine): (u32, char)| Keeper {
            machine: machine.into(),
            ..Keeper::alone(NodeId(id))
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
        assert_eq!(copies.on_written(NodeId(6), false), Step::Stored);
        assert_eq!(copies.holders(), [1, 4].map(NodeId));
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

    /// Host 1 writes an object, and the hosts in `down` take none. Returns how that ends, the zones of the copies,
    /// and the hosts that were tried.
    fn write(zones: &str, down: u32, are_suspected: bool, is_batch: bool) -> (Step, String, u32) {
        let is_down = |host: NodeId| down >> (host.0 - 1) & 1 == 1;
        let keeper = |(id, zone): (u32, char)| Keeper {
            zone: zone.into(),
            is_suspect: are_suspected && is_down(NodeId(id)),
            ..Keeper::alone(NodeId(id))
        };
        let keepers = Vec::from_iter((1..).zip(zones.chars()).map(keeper));
        let (mut copies, mut tried) = (Copies::new(NodeId(1), Storage::Folders, &keepers, &[]), 0);
        let mut step = if is_batch { copies.others_first() } else { write_to(&[1]) };
        while let Step::WriteTo(hosts) = step {
            tried |= hosts.iter().map(|host| 1 << (host.0 - 1)).sum::<u32>();
            step = hosts.iter().map(|&it| copies.on_written(it, !is_down(it))).last().unwrap();
        }
        let mut held = Vec::from_iter(copies.holders.iter().map(|it| &it.zone[..]));
        held.sort_unstable();
        (step, held.concat(), tried)
    }

    #[test]
    fn an_object_is_stored_in_two_zones_whenever_two_take_it_and_never_in_one_of_three() {
        let zones = "xxxyyzz";
        for down in 0..1 << zones.len() {
            let up = zones.chars().enumerate().filter(|(at, _)| down >> at & 1 == 0);
            let up = std::collections::BTreeSet::from_iter(up.map(|(_, zone)| zone));
            for (are_suspected, is_batch) in [false, true].map(|a| [(a, false), (a, true)]).concat()
            {
                let (step, held, _) = write(zones, down, are_suspected, is_batch);
                assert_eq!(step == Step::Stored, up.len() > 1, "{down:07b}");
                assert!(step == Step::Failed || held[..1] != held[held.len() - 1..], "{down:07b}");
                assert!(down > 0 || held == "xyz", "{held}");
            }
        }
    }

    #[test]
    fn no_write_waits_for_a_zone_that_is_known_to_be_down() {
        for is_batch in [false, true] {
            let stored = |held: &str, tried| (Step::Stored, held.into(), tried);
            assert_eq!(write("xxyyzz", 0b110000, true, is_batch), stored("xxy", 0b111));
            assert_eq!(write("xxxyy", 0b11000, true, is_batch), stored("xxx", 0b111));
            assert_eq!(write("xxxyy", 0b01000, false, is_batch), stored("xxy", 0b11011));
        }
    }

    #[test]
    fn a_cell_on_one_machine_copies_between_its_hosts() {
        assert_eq!(from_host_1("aaa").on_written(NodeId(1), true), write_to(&[2, 3]));
    }

    #[test]
    fn a_bucket_needs_one_write_that_succeeds() {
        let bucket = || Copies::new(NodeId(1), Storage::Bucket, &keepers("abc"), &[]);
        assert_eq!(bucket().on_written(NodeId(1), true), Step::Stored);
        assert_eq!(bucket().on_written(NodeId(1), false), Step::Failed);
    }
}
