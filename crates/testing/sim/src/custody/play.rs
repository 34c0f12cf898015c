//! Plays a story, while readers at every host ask for what the archive owes them.

use super::disk::{Data, Decision, Disk, Store};
use super::oracle::{Debt, held_in};
use super::process::{Process, World, id};
use super::story::{Step, Story};
use crate::clock::ms;
use crate::oracle::verdict::Violation;
use crate::tally::Tally;
use ironfield_core_archive::{COPIES_NEEDED, Lookup, Name};
use std::mem::swap;
use std::rc::Rc;
use std::time::Duration;

/// Longer than a silent host or an absent volume is waited for.
const HEALS_WITHIN: Duration = Duration::from_secs(150);

/// An operator lets the hosts try for this long before each command.
const OPERATOR_WAITS: Duration = Duration::from_secs(12);

/// The canary shows within this time that a folder was changed under a running host.
const NOTICED_WITHIN: Duration = ms(1100);

/// Plays the story to its end. A panic is left to the caller.
pub fn play(story: &Story) -> Result<Tally, Violation> {
    let world = Rc::new(World::new(story));
    let teller = world.clone();
    world.tasks.spawn(&world.life, async move {
        tell(&teller).await;
        teller.life.set(false);
    });
    world.tasks.run(&world.life);
    world.hosts().for_each(|host| kill(&world, host));
    world.count("seeds");
    world.violation.take().map_or_else(|| Ok(world.tally.take()), Err)
}

async fn tell(world: &Rc<World>) {
    let (starts, mut matches) = (world.hosts().map(Step::Start), 0);
    let opening = starts.clone().chain([Step::AwaitHealth]);
    let healing = world.hosts().map(Step::Mount).chain(starts).chain([Step::Split(0)]);
    for step in opening.chain(world.story.steps.iter().copied()).chain(healing) {
        tracing::debug!("{:?}: {step:?}", world.tasks.now());
        take(world, step, &mut matches).await;
    }
    let any = world.processes().next().expect("all run");
    world.hosts().for_each(|host| _ = any.decide(host, Decision::InService));
    await_health(world, world.story.commands_max).await;
}

async fn take(world: &Rc<World>, step: Step, matches: &mut u8) {
    match step {
        Step::Wait(span) => world.tasks.sleep(ms(span)).await,
        Step::AwaitHealth => await_health(world, 0).await,
        Step::PounceOnHealth => pounce_on_health(world).await,
        Step::Start(host) => start(world, host),
        Step::MuteLogs(span) => world.logs_muted_until.set(world.tasks.now() + ms(span)),
        Step::Split(side) => world.split.set(side),
        Step::Archive(host) => {
            *matches += 1;
            if let Some(process) = world.process(host) {
                process.archive(*matches).await;
            }
        }
        Step::DeleteMark => world.bucket.borrow_mut().mark = None,
        Step::DeleteObjects => world.bucket.borrow_mut().objects.clear(),
        Step::GiveUp(at, host) => {
            _ = world.process(at).map(|it| it.decide(host, Decision::GivenUp))
        }
        Step::AcceptLoss(host) => {
            if let Some(process) = world.processes().find(|it| it.reach(id(host)).is_none()) {
                process.accept_loss(host).await;
            }
        }
        Step::AcceptArchive => {
            if let Some(process) = world.processes().next() {
                process.accept_archive().await;
            }
        }
        Step::Kill(host)
        | Step::PowerOff(host)
        | Step::Restore(host)
        | Step::Wipe(host)
        | Step::WipeData(host) => {
            kill(world, host);
            change_disk(world, host, step);
        }
        Step::BackUp(host)
        | Step::EmptyFolder(host)
        | Step::RestoreFolder(host)
        | Step::Unmount(host)
        | Step::Mount(host) => change_disk(world, host, step),
    }
}

fn change_disk(world: &World, host: usize, step: Step) {
    let machine = &mut *world.machines[host].borrow_mut();
    let is_unmounted = match step {
        Step::Unmount(_) => true,
        Step::Mount(_) | Step::BackUp(_) | Step::Restore(_) | Step::Wipe(_) => false,
        _ => machine.is_unmounted,
    };
    if std::mem::replace(&mut machine.is_unmounted, is_unmounted) != is_unmounted {
        swap(&mut machine.disk.folder, &mut machine.hidden);
    }
    match step {
        Step::PowerOff(_) => machine.marker = None,
        Step::BackUp(_) => {
            machine.backup = machine.disk.clone();
            // The canary changes many times while a backup is made and restored.
            machine.backup.folder.canary = None;
        }
        Step::Restore(_) => {
            machine.lost_unawares.extend(&*world.debts.borrow() - &held_in(&machine.backup.folder));
            machine.rolled_back.extend(&machine.lost_unawares);
            let has_aged = machine.disk.data.register.exposes(host, &machine.backup.data.register);
            machine.marker = machine.marker.filter(|&is_old| is_old || has_aged).map(|_| true);
            machine.disk = machine.backup.clone();
        }
        Step::Wipe(_) => {
            (machine.disk, machine.hidden, machine.marker) =
                (Disk::default(), Store::default(), None)
        }
        Step::WipeData(_) => (machine.disk.data, machine.marker) = (Data::default(), None),
        Step::EmptyFolder(_) => machine.disk.folder = Store::default(),
        Step::RestoreFolder(_) => {
            machine.rolled_back.extend(&*world.debts.borrow() - &held_in(&machine.backup.folder));
            machine.disk.folder = machine.backup.folder.clone();
        }
        _ => {}
    }
}

fn kill(world: &World, host: usize) {
    let process = world.machines[host].borrow_mut().process.take();
    process.into_iter().for_each(|it| it.life.set(false));
}

fn start(world: &Rc<World>, host: usize) {
    if world.process(host).is_some() {
        return;
    }
    let process = Rc::new(Process::new(world, host));
    let marker = process.machine().marker.replace(false);
    if marker != Some(false) {
        let doubt = process.core(|core, _| core.identity.doubt_folder(marker.is_some()));
        doubt.into_iter().for_each(|it| process.save(it));
    }
    if marker == Some(true) {
        process.machine().lost_unawares.clear();
    }
    process.spawn(async |it| it.keep_identifying().await);
    process.spawn(async |it| it.keep_patrolling().await);
    process.spawn(async |it| it.keep_watching_folder().await);
    process.spawn(async |it| it.keep_hearing_registers().await);
    process.spawn(async |it| it.keep_looking_at_feed().await);
    process.spawn(async |it| keep_reading(it).await);
    world.machines[host].borrow_mut().process = Some(process);
}

/// It reads seldom while a wrong answer is out of the question, and all the time while one is not.
async fn keep_reading(process: &Process) {
    let world = &process.world;
    loop {
        world.tasks.sleep(ms(1 + world.random() % 400)).await;
        let mut lacking = world.debts.borrow().clone();
        for other in process.all().into_iter().filter_map(|it| process.reach(it)) {
            if !lacking.is_empty() && other.standing().is_confirmed() {
                lacking = &lacking - &held_in(&other.store());
            }
        }
        if !lacking.is_empty() || world.random().is_multiple_of(16) {
            read(process).await;
        }
    }
}

/// Asks for every replay and result that is owed by now. Returns whether the feed has come to an end.
async fn read(process: &Process) -> bool {
    let (world, debts) = (&process.world, process.world.debts.borrow().clone());
    let results = process.read_feed().await;
    world.count(if results.is_some() { "ends of a feed given" } else { "ends of a feed refused" });
    for &debt in debts.iter().rev() {
        let is_denied = match debt {
            Debt::Result(_) => results.as_ref().is_some_and(|it| !it.contains(&debt)),
            Debt::Replay(id) => matches!(process.find(Name::Replay(id)).await, Lookup::Absent),
        };
        if is_denied {
            world.on_denied(process.host, debt);
        }
    }
    results.is_some()
}

fn problems(world: &World) -> impl Iterator<Item = String> {
    world.processes().filter_map(|it| {
        let is_connected = it.checked_by.borrow().len() + 1 == world.hosts().len();
        let problem =
            if is_connected { it.problem()? } else { "has yet to hear every host".into() };
        Some(format!("host {} {problem}", it.host))
    })
}

async fn pounce_on_health(world: &World) {
    let began = world.tasks.now();
    while let Some(problem) = problems(world).next() {
        if world.tasks.now() - began > HEALS_WITHIN {
            return world.fail("repair", problem);
        }
        world.tasks.sleep(ms(3)).await;
    }
    check_copies(world);
}

/// Waits until the feed ends and no host has a problem. That may take so many `commands`.
async fn await_health(world: &World, mut commands: u32) {
    let (began, mut command_at) = (world.tasks.now(), world.tasks.now() + OPERATOR_WAITS);
    world.tasks.sleep(NOTICED_WITHIN).await;
    loop {
        let any = world.processes().next().expect("some host runs");
        if problems(world).next().is_none() && read(&any).await && problems(world).next().is_none()
        {
            return check_copies(world);
        }
        if world.tasks.now() - began > HEALS_WITHIN {
            let problems = Vec::from_iter(problems(world));
            return world
                .fail("repair", format!("the feed has no end, or health fails: {problems:?}"));
        }
        if commands > 0 && world.tasks.now() >= command_at {
            commands -= u32::from(any.accept_archive().await.is_some());
            command_at = world.tasks.now() + OPERATOR_WAITS;
        }
        world.tasks.sleep(ms(100)).await;
    }
}

/// Health is an operator's leave to lose the next disk.
fn check_copies(world: &World) {
    let held = Vec::from_iter(world.processes().map(|it| held_in(&it.store())));
    for &debt in world.debts.borrow().iter() {
        if (1..COPIES_NEEDED).contains(&held.iter().filter(|it| it.contains(&debt)).count()) {
            world.fail("P18", format!("health passes with one copy of {debt:?}"));
        }
    }
}
