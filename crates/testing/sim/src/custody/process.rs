//! One run of a host: its real cores, its store, and its calls to the others.

use super::disk::{CELL, Decision, Object, Register, Store};
use super::tasks::{Bell, Life};
use super::world::{self, Machine};
use crate::clock::ms;
use ironfield_core_archive::{
    Archiver, Asked, CellView, Condition, Config, Custodian, FOLDERS, Keeper, Lookup, Name,
    Standing, stamp,
};
use ironfield_protocol::format::Format;
use ironfield_protocol::{NodeId, Time};
use std::cell::{Cell, RefCell, RefMut};
use std::collections::BTreeSet;
use std::rc::Rc;

pub type World = world::World<Process>;

pub fn id(host: usize) -> NodeId {
    NodeId(host as u32)
}

pub struct Process {
    pub world: Rc<World>,
    pub host: usize,
    pub life: Life,
    core: RefCell<Custodian>,
    pub archiver: RefCell<Archiver<()>>,
    pub round_is_due: Bell,
    pub patrol_is_due: Bell,
    pub asked: RefCell<Option<Asked>>,
    /// The hosts whose registers this run has heard.
    pub checked_by: RefCell<BTreeSet<NodeId>>,
    pub has_inherited_stamp: Cell<bool>,
}

impl Process {
    pub fn new(world: &Rc<World>, host: usize) -> Process {
        let config = Config {
            me: id(host),
            cell: CELL,
            cluster: "c1".into(),
            place: if world.has_folders() { FOLDERS } else { "s3://bucket" }.into(),
            endpoint: String::new(),
            retention: None,
        };
        let recalled = world.machines[host].borrow().disk.data.recalled.clone();
        let core = Custodian::new(config, recalled, world.random(), world.tasks.now());
        let (round_is_due, patrol_is_due, asked, checked_by, has_inherited_stamp) =
            Default::default();
        Process {
            world: world.clone(),
            host,
            life: Life::new(true.into()),
            archiver: Archiver::new(id(host), world.story.storage, core.tracker.stream()).into(),
            core: core.into(),
            round_is_due,
            patrol_is_due,
            asked,
            checked_by,
            has_inherited_stamp,
        }
    }

    /// Calls the core with the time, and wakes the loops that it asks for.
    pub fn core<T>(&self, call: impl FnOnce(&mut Custodian, Time) -> T) -> T {
        let (mut core, tasks) = (self.core.borrow_mut(), &self.world.tasks);
        let (result, wakes) = (call(&mut core, tasks.now()), core.wakes());
        wakes.identity.then(|| tasks.ring(&self.round_is_due));
        wakes.monitor.then(|| tasks.ring(&self.patrol_is_due));
        result
    }

    pub fn spawn(self: &Rc<Self>, task: impl AsyncFnOnce(&Rc<Process>) + 'static) {
        let process = self.clone();
        self.world.tasks.spawn(&self.life, async move { task(&process).await });
    }

    pub fn machine(&self) -> RefMut<'_, Machine<Process>> {
        self.world.machines[self.host].borrow_mut()
    }

    pub fn register(&self) -> Register {
        self.machine().disk.data.register
    }

    pub fn view(&self) -> CellView {
        let (hosts, decisions) = (self.world.hosts(), self.register().decisions);
        let keeper = |host: usize| Keeper {
            id: id(host),
            machine: char::from(b'0' + host as u8).into(),
            zone: self.world.story.zones[host..=host].into(),
            is_suspect: false,
            is_leaving: decisions[host].1 != Decision::InService,
        };
        let keepers = hosts.map(keeper).collect();
        CellView { keepers, joined: self.all(), inherited: Vec::new(), format: Format::NEWEST }
    }

    pub fn all(&self) -> Vec<NodeId> {
        self.world.hosts().map(id).collect()
    }

    pub fn others(&self) -> Vec<NodeId> {
        self.world.hosts().filter(|&it| it != self.host).map(id).collect()
    }

    pub fn lost(&self) -> Vec<NodeId> {
        let decisions = self.register().decisions;
        self.world.hosts().filter(|&it| decisions[it].1 == Decision::Lost).map(id).collect()
    }

    pub fn problem(&self) -> Option<String> {
        self.core(|core, now| core.problem(now, &self.view(), &BTreeSet::new()))
    }

    pub fn reach(&self, host: NodeId) -> Option<Rc<Process>> {
        let host = host.0 as usize;
        self.world.process(host).filter(|_| self.world.are_connected(self.host, host))
    }

    /// Each host answers at a moment of its own, and the answers may be stale by the time that all are in.
    pub async fn ask<T>(
        &self,
        hosts: &[NodeId],
        answer: impl Fn(&Process) -> T,
    ) -> Vec<(NodeId, Option<T>)> {
        let mut answers = Vec::new();
        for &host in hosts {
            self.world.lag().await;
            answers.push((host, self.reach(host).map(|it| answer(&it))));
        }
        match hosts.iter().all(|it| self.world.are_connected(self.host, it.0 as usize)) {
            true => self.world.lag().await,
            false => self.world.tasks.sleep(ms(1000)).await,
        }
        answers
    }

    /// The same, with only those that have answered.
    pub async fn hear<T>(
        &self,
        hosts: &[NodeId],
        answer: impl Fn(&Process) -> Option<T>,
    ) -> Vec<(NodeId, T)> {
        let answers = self.ask(hosts, answer).await.into_iter();
        answers.filter_map(|(host, answer)| Some((host, answer??))).collect()
    }

    pub fn store(&self) -> RefMut<'_, Store> {
        match self.world.has_folders() {
            true => RefMut::map(self.machine(), |it| &mut it.disk.folder),
            false => self.world.bucket.borrow_mut(),
        }
    }

    pub fn standing(&self) -> Standing {
        self.core.borrow().identity.standing().clone()
    }

    pub fn is_doubted(&self) -> bool {
        *self.core.borrow().identity.standing() == Standing::Doubted
    }

    pub fn read_mark(&self) -> Option<String> {
        let mark = self.store().mark.clone()?;
        (!self.world.has_folders() || self.is_stamp_current()).then_some(mark)
    }

    fn is_stamp_current(&self) -> bool {
        let disk = &self.machine().disk;
        let (found, count) = (disk.folder.stamp, disk.data.stamp);
        self.has_inherited_stamp.update(|it| it || count == 0 && found.is_some());
        if found.is_some() { stamp::is_current(found, count) } else { count == 0 }
    }

    /// Counts a write in the data directory, and in the folder too if that `is_current`.
    fn raise_stamp(&self, is_current: bool) {
        let disk = &mut self.machine().disk;
        let found = disk.folder.stamp.filter(|_| is_current);
        self.has_inherited_stamp.update(|it| it || disk.data.stamp == 0 && found.is_some());
        disk.data.stamp = stamp::next(found, disk.data.stamp, || self.world.random());
        disk.folder.stamp = is_current.then_some(disk.data.stamp).or(disk.folder.stamp);
    }

    pub fn begin_stamping(&self) {
        if self.world.has_folders() && self.machine().disk.data.stamp == 0 {
            self.raise_stamp(true);
        }
    }

    /// A bucket that has a mark keeps it.
    pub fn write_mark(&self, mut mark: String) {
        if self.world.has_folders() {
            self.raise_stamp(true);
            mark = FOLDERS.into();
        }
        self.store().mark.get_or_insert(mark);
    }

    pub fn folder_id(&self) -> u64 {
        *self.store().id.get_or_insert_with(|| self.world.random())
    }

    pub fn meets(&self, condition: Condition) -> bool {
        match condition {
            Condition::None => true,
            Condition::HasMark(mark) => self.read_mark() == Some(mark),
            Condition::HasId(id) => self.folder_id() == id,
            Condition::Unmeetable => false,
        }
    }

    pub fn is_in_place(&self) -> bool {
        self.meets(self.standing().for_denial())
    }

    pub fn get(&self, name: Name) -> Lookup<Object> {
        let found = self.store().objects.get(&name).cloned();
        match found {
            Some(object) => Lookup::Found(object),
            None if self.is_in_place() => Lookup::Absent,
            None => Lookup::Unreadable,
        }
    }

    /// Stores an object that `is_new`, or else a further copy.
    pub fn put(&self, name: Name, object: &Object, is_new: bool) -> Option<()> {
        let (is_folder, was_right) = (self.world.has_folders(), self.standing().is_confirmed());
        if self.is_doubted() || is_folder && was_right && self.read_mark().is_none() {
            return None;
        }
        self.store().objects.entry(name).or_insert_with(|| object.clone());
        let is_current = is_folder && self.is_stamp_current();
        if is_current || is_folder && is_new && !was_right {
            self.raise_stamp(is_current);
        }
        Some(())
    }
}
