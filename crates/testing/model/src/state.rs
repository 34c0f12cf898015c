//! The state of one group in a cell: its processes, their disks, and what has been committed.

use ironfield_core_host::inspect::{self, Change, Members, Position};
use ironfield_protocol::NodeId;
use std::collections::BTreeSet;
use std::sync::Arc;

pub const HOSTS: usize = 6;
pub const SEATS: usize = 2;

/// A host's number. Its first process has the same number, and a second one is [`TWIN`].
pub type Id = u8;
pub const TWIN: Id = HOSTS as Id;

/// A small stand-in for [`inspect::Incarnation`], with the same order. The default is a host's
/// first, which every register knows, even on an empty disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Incarnation {
    pub number: u8,
    pub random: i8,
}

impl Incarnation {
    pub fn real(self) -> inspect::Incarnation {
        let random = (i64::from(self.random) + 128) as u64;
        (0..=self.number).fold(Default::default(), |last, _| last.successor(random))
    }
}

/// The latest known incarnation of each host.
pub type Register = [Incarnation; HOSTS];

/// Keeps the higher of the two values for each host.
pub fn merge<T: Copy + Ord>(own: &mut [T; HOSTS], other: &[T; HOSTS]) {
    own.iter_mut().zip(other).for_each(|(ours, theirs)| *ours = *theirs.max(ours));
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Entry {
    pub term: u8,
    pub body: Body,
}

pub fn turns(entries: &[Entry]) -> Vec<Entry> {
    entries.iter().filter(|it| matches!(it.body, Body::Turn { .. })).copied().collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Body {
    /// Hosts 0, 1 and 2 are the voters, invited with their first incarnations.
    Bootstrap,
    /// A turn. Two processes never write the same one.
    Turn {
        author: Id,
        incarnation: Incarnation,
    },
    /// Holds the match. Its author knew so many entries to be committed.
    Hold {
        known: u8,
    },
    PlayOn,
    CutOff,
    /// Opens a term in which no turn may be closed.
    Empty,
    AddLearner(Id, Incarnation),
    Promote(Id, Register),
    Remove(Id),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Log {
    pub entries: Vec<Entry>,
    /// How many entries are known to be committed. They are applied at once.
    pub commit: usize,
}

impl Log {
    pub fn exists(&self) -> bool {
        !self.entries.is_empty()
    }

    pub fn position(&self, index: usize) -> Position {
        let term = self.entries[..index].last().map_or(0, |entry| entry.term.into());
        Position { term, index: index as u64 }
    }

    pub fn last(&self) -> Position {
        self.position(self.entries.len())
    }

    /// The members that Raft counts, which are those of the committed entries.
    pub fn members(&self) -> Members {
        self.members_up_to(self.commit)
    }

    /// The members that a survey is told of: additions count as soon as they are logged.
    pub fn possible_members(&self) -> Members {
        self.members_up_to(self.entries.len())
    }

    fn members_up_to(&self, end: usize) -> Members {
        let mut members = Members::default();
        for (entry, index) in self.entries[..end].iter().zip(1..) {
            let at = self.position(index);
            match entry.body {
                Body::Bootstrap => {
                    let first = Incarnation::default().real();
                    members = Members::initial([0, 1, 2].map(|host| (node(host), first)));
                }
                Body::AddLearner(host, invited) => {
                    members.apply(at, &Change::AddLearner(node(host), invited.real()))
                }
                Body::Promote(host, _) => {
                    members.apply(at, &Change::Promote(node(host), Default::default()))
                }
                Body::Remove(host) if index <= self.commit => {
                    members.apply(at, &Change::Remove(node(host)));
                }
                _ => {}
            }
        }
        members
    }

    /// The incarnations that the first `end` entries name.
    pub fn incarnations(&self, end: usize) -> Register {
        let mut all = Register::default();
        for entry in &self.entries[..end] {
            match entry.body {
                Body::AddLearner(host, invited) => {
                    all[usize::from(host)] = invited.max(all[usize::from(host)])
                }
                Body::Promote(_, known) => merge(&mut all, &known),
                _ => {}
            }
        }
        all
    }
}

pub fn node(host: Id) -> NodeId {
    NodeId(host.into())
}

/// A dropped replica's last term, and a committed entry as of which its host was no member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Tombstone {
    pub at_term: u64,
    pub at_index: u64,
    pub term: u8,
}

/// A small stand-in for [`inspect::Caveats`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Caveats {
    pub hold_from: u8,
    passed_over: [u8; HOSTS],
}

impl Caveats {
    pub fn of(real: &inspect::Caveats) -> Caveats {
        let passed_over = std::array::from_fn(|host| real.passed_over_in(node(host as Id)) as u8);
        Caveats { hold_from: real.hold_from as u8, passed_over }
    }

    pub fn real(self) -> inspect::Caveats {
        let hosts = (0..).zip(self.passed_over).filter(|it| it.1 > 0);
        let passed_over = hosts.map(|(host, term)| (node(host), term.into())).collect();
        inspect::Caveats { hold_from: self.hold_from.into(), passed_over }
    }
}

/// What a host has saved. Every step saves what it writes before anybody hears of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Disk {
    pub incarnation: Incarnation,
    pub register: Register,
    pub log: Log,
    pub term: u8,
    pub vote: Option<Id>,
    pub has_taken_part: bool,
    pub tombstone: Option<Tombstone>,
    /// Set if the replica may have come further than its log shows, until it has recovered.
    pub is_in_doubt: bool,
    /// The term of the entry that is known to be missing from the end of the log.
    pub lost_entry: Option<u8>,
    /// The hosts that this one knows to be on old disks. If it names itself, it has owned up.
    pub old_disks: [bool; HOSTS],
    pub verdicts: Verdicts,
    pub caveats: Caveats,
    /// Set only in an answer, if the replica was taking part.
    pub is_active: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    /// The host has no Raft node. It has these answers, each a view of a disk when it was asked.
    Surveying([Option<Arc<Disk>>; HOSTS]),
    Follower,
    Candidate {
        votes: [bool; HOSTS],
    },
    Leader {
        matched: [u8; HOSTS],
    },
    Sealed,
}

impl Role {
    pub const STARTED: Role = Role::Surveying([const { None }; HOSTS]);
}

/// What a process lacks of its host's past. Only the model knows this, for stating the assumption.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Loss {
    /// The disk is blank or old, and some host can tell.
    Shown,
    RolledBack,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Process {
    pub host: Id,
    pub disk: Disk,
    /// The register in memory, which may be ahead of the disk's.
    pub register: Register,
    pub role: Role,
    pub loss: Option<Loss>,
    /// For each seat that this leader has heard in a hold, whether it was at the end of the log.
    pub confirms: [Option<bool>; SEATS],
}

impl Process {
    pub fn is_active(&self) -> bool {
        !self.is_surveying() && self.role != Role::Sealed
    }

    pub fn is_surveying(&self) -> bool {
        matches!(self.role, Role::Surveying(_))
    }

    pub fn slot(&self) -> usize {
        self.host.into()
    }

    pub fn save_register(&mut self) {
        self.disk.register = self.register;
    }

    /// Takes the caveats that come with a vote, or with a request for one.
    pub fn hear(&mut self, caveats: Caveats) {
        let mut merged = self.disk.caveats.real();
        merged.merge(&caveats.real().except_of(node(self.host)));
        self.disk.caveats = Caveats::of(&merged);
    }

    /// Becomes a follower if `term` is new to this process.
    pub fn observe(&mut self, term: u8) {
        if term > self.disk.term {
            (self.disk.term, self.disk.vote, self.role) = (term, None, Role::Follower);
        }
    }
}

/// An entry that the players have been sent, and the term of the leader that committed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Committed {
    pub entry: Entry,
    pub in_term: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub processes: Vec<Arc<Process>>,
    /// An old copy of each host's disk.
    pub backups: [Option<Arc<Disk>>; HOSTS],
    /// How many incarnations each host has drawn a random number for.
    pub draws: [i8; HOSTS],
    /// This is not kept up in a scenario with seats, where disks may forget it unnoticed.
    pub committed: Vec<Committed>,
    /// The turns that each seat has been sent.
    pub seats: [Vec<Entry>; SEATS],
    /// The starts of the match that sealed replicas have stored.
    pub archived: BTreeSet<Vec<Entry>>,
    /// How often each of the scenario's allowances has been used.
    pub spent: [u8; 9],
    pub has_committed_since_a_fault: bool,
}

impl State {
    /// Host 0 has bootstrapped a group with hosts 1 and 2, which have not heard of it yet.
    pub fn bootstrapped() -> State {
        let bootstrap = Entry { term: 1, body: Body::Bootstrap };
        let blank = |host| {
            let (disk, register) = Default::default();
            Arc::new(Process {
                host,
                disk,
                register,
                role: Role::STARTED,
                loss: None,
                confirms: [None; SEATS],
            })
        };
        State {
            processes: (0..TWIN).map(blank).collect(),
            backups: Default::default(),
            draws: [0; HOSTS],
            committed: vec![Committed { entry: bootstrap, in_term: 1 }],
            seats: Default::default(),
            archived: BTreeSet::new(),
            spent: [0; 9],
            has_committed_since_a_fault: false,
        }
    }

    pub fn get(&self, id: Id) -> Option<&Process> {
        self.processes.get(usize::from(id)).map(|process| &**process)
    }

    pub fn edit(&mut self, id: Id) -> &mut Process {
        Arc::make_mut(&mut self.processes[usize::from(id)])
    }

    /// Whether two entries are committed at one index, or a leader lacks an entry that was committed
    /// by its term.
    pub fn has_two_logs(&self) -> bool {
        self.processes.iter().any(|process| {
            let (disk, leads) = (&process.disk, matches!(process.role, Role::Leader { .. }));
            self.committed.iter().enumerate().any(|(index, committed)| {
                let must_hold = index < disk.log.commit || leads && committed.in_term <= disk.term;
                must_hold && disk.log.entries.get(index) != Some(&committed.entry)
            })
        })
    }

    /// Makes every survey begin again.
    pub fn forget_answers(&mut self) {
        let surveying = self.processes.iter_mut().filter(|it| it.is_surveying());
        surveying.for_each(|it| Arc::make_mut(it).role = Role::STARTED);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Verdict {
    #[default]
    InService,
    Lost,
    Withdrawn,
}

/// What one host knows of the losses that operators have accepted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Verdicts(pub(crate) [Verdict; HOSTS]);

impl Verdicts {
    pub fn is_lost(&self, host: usize) -> bool {
        self.0[host] == Verdict::Lost
    }

    pub fn on_heard(&mut self, host: usize) {
        if self.is_lost(host) {
            self.0[host] = Verdict::Withdrawn;
        }
    }

    pub fn merge(&mut self, other: Verdicts) {
        crate::state::merge(&mut self.0, &other.0);
    }
}
