"""The script for seven hosts whose groups move, and whose power returns to one host at a time."""

from asyncio import create_task, gather, sleep

import probes
from cast import Abstainer, Colluder
from cluster import HOSTS
from faults import live
from record import expect, now
from room import Room, rooms

BOOT_GAP_S = 1.5
LOST_FOLDER = ("has lost its archive folder, beside another host's loss or reboot, or soon after a move. The only "
               "copies of some matches may be gone. Bring a disk back, or run `ironfield admin accept-archive`")


async def run(faults):
    await faults.single("power_loss", rooms["colluders"])
    contested = await Room(faults.cluster, "abstainers", [Colluder] * 2 + [Abstainer] * 2).open()
    crowd = create_task(keep_joining(contested))
    await staggered_boots(faults)
    await former_holders_boot_first(faults, rooms["eight"], disks=("kept", "kept", "kept"))
    await former_holders_boot_first(faults, rooms["colluders"], disks=("wiped", "old", "kept"))
    crowd.cancel()


async def keep_joining(room):
    """Spectators ask for a snapshot of a match in which only the cheats vouch."""
    while True:
        visitor = room.watch(snapshot=True)
        try:
            await sleep(4)
        finally:
            visitor.leave(early=True)


async def cut_power(cluster, hosts):
    await cluster.switch("power_loss", *hosts)
    await cluster.kill(*hosts)
    cluster.reboot(*hosts)


async def boot_one_by_one(faults, hosts):
    for host in faults.random.sample(hosts, len(hosts)):
        await sleep(BOOT_GAP_S)
        faults.cluster.start(host)


async def staggered_boots(faults):
    await faults.survey()
    async with faults.fault("staggered boots", HOSTS, majority=False):
        await cut_power(faults.cluster, HOSTS)
        async with faults.outage(live()):
            await sleep(1)
        await boot_one_by_one(faults, HOSTS)


async def former_holders_boot_first(faults, target, disks):
    """A match's three hosts die and are replaced in turn. After a power cut, they are at first the only ones up."""
    cluster = faults.cluster
    await faults.survey()
    former = [target.leader, *target.followers]
    rest = [host for host in HOSTS if host not in former]
    async with faults.fault(f"former holders, first {disks[0]}", HOSTS, majority=False):
        for host, disk in zip(former, disks):
            if disk == "old":
                await cluster.copy_disk(host)
                await sleep(1)
        for host, disk in zip(former, disks):
            await cluster.kill(host)
            if disk != "kept":
                await cluster.replace_disk(host, backup=disk == "old")
            await cluster.insist("POST", f"/v1/nodes/{host}/give-up")
            expect("a host that is given up is replaced within 60 s", await cluster.without(host), host)
        await sleep(2)
        await cut_power(cluster, rest)
        async with faults.outage(live()):
            cluster.reboot(*former)
            for host in former:
                cluster.start(host)
            await sleep(5)
            await gather(*(probes.no_denial(cluster, target, host) for host in former))
        await boot_one_by_one(faults, rest)
        for host in former:
            await cluster.insist("DELETE", f"/v1/nodes/{host}/give-up")
    if {"wiped", "old"} <= set(disks):
        await accept_lost_folder(cluster, former[disks.index("wiped")])
    else:
        expect("health passes again by itself", await cluster.healthy(), "former holders boot first")


async def accept_lost_folder(cluster, wiped):
    """A wiped host and an old one may have had the only copies of a replay, so an operator must be asked."""
    words, deadline = f"Host {wiped} {LOST_FOLDER}", now() + 30_000
    while words not in (await cluster.health(wiped))[1] and now() < deadline:
        await sleep(0.2)
    await sleep(6)  # It must outlast the hosts' next round of asking each other.
    for passes, said in await gather(*map(cluster.health, HOSTS)):
        expect("a folder that may have had last copies is missed", not passes and words in said, said)
    await cluster.order(wiped, "accept-archive")
    expect("health passes after the runbook's order", await cluster.healthy(after_two_losses=True),
           "former holders boot first")
