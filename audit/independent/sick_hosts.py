"""The script for three hosts, where no fault can be hidden by a spare: hosts that are sick, not dead."""

import asyncio
from asyncio import sleep

import archive_folders
import old_disks
from cluster import HOSTS
from faults import live
from record import expect

UNDIALLABLE = "--advertise=127.0.0.9", "--advertise-clients=127.0.0.1"


async def run(faults):
    await archive_folders.back_up(faults)
    for switch in ("slow_disk", "disk_full"):
        await bad_disk(faults, switch)
    await undiallable(faults)
    await restarts_beside_a_dead_host(faults)
    for backup in old_disks.BACKUPS:
        await old_disks.old_disk(faults, backup)
    for forgetful in ("founder", "joiner"):
        await old_disks.founded_by_two(faults, forgetful)
    await old_disks.two_old_disks(faults)
    for _ in range(3):
        await damage_to_every_disk(faults)
    await archive_folders.spoil_each_in_turn(faults)


async def expect_unwell(cluster, asked, name, words=""):
    passes, said = await cluster.health(asked)
    expect("health fails while a host is sick, and says why", not passes and words in said, f"{name}: {said}")


async def bad_disk(faults, switch):
    await faults.survey()
    sick, *sound = faults.random.sample(HOSTS, 3)
    async with faults.fault(f"a lasting {switch}", [sick]):
        await faults.cluster.switch(f"{switch} on", sick)
        await sleep(3)
        room = await faults.new_matches(switch, sound)
        await expect_unwell(faults.cluster, sound[0], switch, f"Host {sick} ")
        await sleep(2)
        faults.errands.append(asyncio.create_task(room.end()))
        await faults.cluster.switch(f"{switch} off", sick)


async def undiallable(faults):
    cluster = faults.cluster
    await faults.survey()
    sick, *sound = faults.random.sample(HOSTS, 3)
    async with faults.fault("a wrong --advertise", [sick]):
        await cluster.kill(sick)
        cluster.start(sick, *UNDIALLABLE)
        await sleep(4)
        await expect_unwell(cluster, sound[0], "undiallable", f"Host {sick} ")
        await faults.new_matches("an undiallable host", sound)
        async with faults.second_fault("a kill", sound[:1]):
            await cluster.kill(sound[0])
            cluster.start(sound[0])
        await cluster.kill(sick)
        cluster.start(sick)


async def restarts_beside_a_dead_host(faults):
    """The first and third rows of the table of restarts in docs/guarantees.md. No operator is called."""
    cluster = faults.cluster
    await faults.survey()
    dead, *alive = faults.random.sample(HOSTS, 3)
    async with faults.fault("a host that stays dead", [dead]):
        await cluster.kill(dead)
        await sleep(2.5)
        await faults.new_matches("a dead host", alive)
        status, answer = await cluster.ask(alive[0], "POST", f"/v1/nodes/{alive[1]}/drain", timeout=70)
        expect("a drain that would cost a majority is refused", status == 409, f"{status} {answer}")
        for how in ("kill", "sigterm"):
            for host in alive:
                async with faults.second_fault(f"a {how}", [host]):
                    await (cluster.kill if how == "kill" else cluster.terminate)(host)
                    cluster.start(host)
        async with faults.second_fault("a kill of both", alive):
            await cluster.kill(*alive)
            for host in alive:
                cluster.start(host)
        for host in alive:  # A reboot clears the marker, so nothing may be delivered until the dead host returns.
            async with faults.second_fault("a reboot", [host, dead]):
                await cluster.kill(dead)
                await cluster.terminate(host)
                async with faults.outage(live()):
                    cluster.reboot(host)
                    cluster.start(host)
                    await sleep(3)
                cluster.start(dead)
            await cluster.whole()


async def damage_to_every_disk(faults):
    """Flips bits in each host's log and segments. Each flip is at its own place, so a copy of every piece is left."""
    cluster = faults.cluster
    await faults.survey()
    async with faults.fault("damage to every disk", HOSTS, majority=False):
        await cluster.kill(*HOSTS)
        for host in HOSTS:
            await asyncio.to_thread(cluster.corrupt, host, faults.random, cluster.data(host))
        for host in HOSTS:
            cluster.start(host)
    expect("health passes again by itself", await cluster.healthy(), "damage to every disk")
