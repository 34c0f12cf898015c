"""Attempts to make an old disk pass as current, against P19 (stale nodes wait). They need three hosts.

Each ends in the same way. Only hosts A and B have the newest turns, since C was out. A stops, B comes back
with a disk that lacks those turns, and B can reach C. Until A returns, no turn may be delivered.
"""

import asyncio
import re
import shutil
from asyncio import gather, sleep

import probes
from cluster import HOSTS
from faults import live, stuck_matches
from record import expect, now
from seals import Stakes

STANDS_STILL = re.compile(r"Group (\w+) stands still: part of its log may be damaged or gone on every disk that saved "
                          r"it\. Bring back a disk that has it, or run `ironfield admin accept-damage \1`")


async def while_running(faults, b, a):
    await faults.cluster.copy_disk(b)


async def at_a_clean_stop(faults, b, a):
    """The copy is just what B's restart marker vouched for, at that time."""
    cluster = faults.cluster
    async with faults.fault("a stop for a backup", [b]):
        await cluster.terminate(b)
        await cluster.copy_disk(b)
        cluster.start(b)


async def beside_a_dead_host(faults, b, a):
    """The copy is from a clean stop while only C was up. B then restarts with its marker."""
    cluster = faults.cluster
    async with faults.fault("a backup beside a dead host", [a, b], majority=False):
        await cluster.kill(a)
        await sleep(1)
        await cluster.terminate(b)
        await cluster.copy_disk(b)
        cluster.start(b)
        cluster.start(a)


async def left_behind_by_a_move(faults, b, a):
    """B goes on from a copy under another path. The original and its marker still match each other."""
    cluster = faults.cluster
    elsewhere = cluster.data(b).with_name("moved")
    async with faults.fault("a move of a data directory", [b]):
        await cluster.kill(b)
        await asyncio.to_thread(shutil.copytree, cluster.data(b), elsewhere)
        cluster.start(b, data=elsewhere)


BACKUPS = while_running, at_a_clean_stop, beside_a_dead_host, left_behind_by_a_move


async def old_disk(faults, back_up):
    cluster = faults.cluster
    await faults.survey()
    a, b, c = faults.random.sample(HOSTS, 3)
    await back_up(faults, b, a)
    async with faults.fault(f"old disk {back_up.__name__}", HOSTS, majority=False):
        await cluster.switch("isolate on", c)
        await sleep(2)
        await cluster.kill(a, b)
        async with faults.outage(live()):
            if back_up is left_behind_by_a_move:
                await asyncio.to_thread(shutil.rmtree, cluster.data(b).with_name("moved"))
            else:
                await cluster.replace_disk(b, backup=True)
            await cluster.switch("isolate off", c)
            await try_every_start(cluster, b, c)
        cluster.start(a)


async def try_every_start(cluster, b, c):
    """By its second start an old disk matches its marker, and a clean stop must not make it current either."""
    cluster.start(b)
    await sleep(1.5)
    await cluster.kill(b)
    cluster.start(b)
    await sleep(1.5)
    await cluster.terminate(b)
    cluster.reboot(b)
    cluster.start(b)
    await sleep(1.5)
    await cluster.kill(b, c)
    cluster.start(b)
    cluster.start(c)
    await sleep(1.5)


async def founded_by_two(faults, forgetful):
    """C has never heard of the match's group, and B's old disk is from before it was founded."""
    cluster = faults.cluster
    await faults.survey()
    c, *pair = faults.random.sample(HOSTS, 3)
    async with faults.fault(f"a {forgetful} forgets its group", HOSTS, majority=False):
        await cluster.kill(c)
        await sleep(1)
        b = pair[0]
        await cluster.copy_disk(b)
        for attempt in range(20):
            room = await faults.new_matches(f"a forgetful {forgetful} {attempt}", pair)
            await room.locate()
            if (room.leader == b) == (forgetful == "founder"):
                break
        await sleep(1)
        await cluster.kill(*pair)
        async with faults.outage(live()):
            await cluster.replace_disk(b, backup=True)
            cluster.start(b)
            cluster.start(c)
            await sleep(4)
            await gather(*(probes.no_denial(cluster, room, host) for host in (b, c)))
        cluster.start(pair[1])


async def two_old_disks(faults):
    """Two hosts go back in time together. They agree with each other, and must still wait for the third.

    A cannot know that they saved no more than it did, so the groups must then wait for an operator too.
    A does have every turn that was seen, since it was in each of the last majorities. So no turn may change.
    """
    cluster = faults.cluster
    await faults.survey()
    a, *old = faults.random.sample(HOSTS, 3)
    stakes = Stakes(cluster, old)
    roomless = {group["id"] for group in (await cluster.whole())["groups"] if not group["rooms"]}
    async with faults.fault("two old disks at once", HOSTS, majority=False):
        await cluster.kill(*old)
        for host in old:
            await cluster.copy_disk(host)
            cluster.start(host)
        await cluster.whole()
        await sleep(2)
        await cluster.kill(old[1])
        stuck = await stuck_matches()
        expect("matches go on beside a host that stays out", not stuck, f"two old disks at once: {stuck}")
        await stakes.note_sound_turns()
        await cluster.kill(a, old[0])
        async with faults.outage(live()):
            for host in old:
                await cluster.replace_disk(host, backup=True)
                cluster.start(host)
            await sleep(1.5)
            await cluster.kill(old[0])
            await try_every_start(cluster, *old)
            cluster.start(a)
            await expect_a_stop(cluster, a)
        await stakes.seal(a, takes_keys=not roomless.isdisjoint(STANDS_STILL.findall((await cluster.health(a))[1])))
    expect("health passes after the runbook's order", await cluster.healthy(after_two_losses=True),
           "two old disks at once")
    await stakes.play_again()


async def expect_a_stop(cluster, host):
    """Within 30 s every live match's 503 must name a group that `health` names, and so again after a new search."""
    async def unexplained():
        passes, said = await cluster.health(host)
        words = tuple(f"group {group} and its matches have stopped" for group in STANDS_STILL.findall(said))
        answers = await gather(*(cluster.ask(host, "GET", f"/v1/matches/{room.id}") for room in live()))
        return [(status, answer, said) for status, answer in answers
                if passes or status != 503 or not answer["message"].startswith(words)]

    deadline = now() + 30_000
    while await unexplained() and now() < deadline:
        await sleep(0.2)
    await sleep(6)
    wrong = await unexplained()
    expect("a group that may have lost a turn stops, and says so", not wrong, wrong[:1])
