"""Three hosts, so that no spare can hide a fault: hosts that are sick and not dead, and disks that rot."""

import asyncio
import random
import signal
from asyncio import gather, sleep
from pathlib import Path

from backend import Room
from clients import Client
from machines import Cell, address
from nemesis import Nemesis
from probes import admin, expect_health, expect_turns, expect_whole, outage, scene
from record import expect, note, now

NOWHERE = 99  # a party that is not plugged in


async def fill_a_group(nemesis: Nemesis, name: str, hosts: list[int]) -> Room:
    """Makes more matches than a group has places, so that two hosts must found one, and records the last."""
    body = {"spec": {"start_timeout_s": 0, "abandon_after_s": 20}}

    async def create(host: int) -> None:
        deadline = now() + 60_000
        while (got := await nemesis.cell.http(host, "POST", "/v1/matches", body))[0] in (None, 503):
            if now() > deadline:
                break
            await sleep(0.05)
        expect("Q5", got[0] == 201, f"beside {name}, a create got {got}")

    await gather(*(create(hosts[n % 2]) for n in range(45)))
    room = Room(nemesis.backend, f"beside {name}", [Client] * 2)
    await room.open()
    return room


async def expect_to_be_named(cell: Cell, sick: int, asked: int) -> None:
    passes, said = await admin(cell, asked, "health")
    expect("Q32", not passes and f"Host {sick} " in said, f"host {sick} is sick, and health said: {said}")


async def restart(nemesis: Nemesis, kind: str, hosts: list[int]) -> None:
    async with nemesis.several():
        await gather(*(nemesis.harm(kind, host, 0.0) for host in hosts))
    await expect_turns(nemesis, f"a {kind} of {hosts}, beside a host that stays out")


async def beside_a_dead_host(nemesis: Nemesis) -> None:
    """The first and third rows of the table of restarts. No operator is called."""
    cell = nemesis.cell
    dead, *alive = nemesis.random.sample(cell.hosts, 3)
    async with scene(nemesis, "a host that stays dead", dead):
        await cell.stop(dead)
        await sleep(2.5)
        await fill_a_group(nemesis, "a dead host", alive)
        code, answer = await cell.http(alive[0], "POST", f"/v1/nodes/{alive[1]}/drain", timeout=70)
        expect("Q103", code == 409, f"a drain that would cost a majority got {code} {answer}")
        for kind in ("kill", "sigterm"):
            for host in alive:
                await restart(nemesis, kind, [host])
        await restart(nemesis, "kill", alive)
        for host in alive:  # A reboot clears the marker, so no turn may close until the dead host returns.
            async with nemesis.several():
                began = now()
                await cell.stop(dead)
                await cell.stop(host, signal.SIGTERM)
                async with outage(nemesis.backend.live()):
                    cell.reboot(host)
                    await cell.start(host)
                    await sleep(3)
                await cell.start(dead)
                note("fault", began, until=now(), what="reboot", nodes=[host, dead])
            await gather(expect_turns(nemesis, "a reboot"), expect_whole(nemesis, "a reboot"))


async def sick_hosts(nemesis: Nemesis) -> None:
    cell = nemesis.cell
    for kind in ("slow_disk", "disk_full"):
        sick, *sound = nemesis.random.sample(cell.hosts, 3)
        async with scene(nemesis, f"a lasting {kind}", sick), nemesis.during(kind, sick):
            await sleep(3)
            await fill_a_group(nemesis, kind, sound)
            await expect_to_be_named(cell, sick, sound[0])
            await sleep(2)
    sick, *sound = nemesis.random.sample(cell.hosts, 3)
    async with scene(nemesis, "a wrong --advertise", sick):
        cell.flags_of[sick] = [f"--advertise={address(NOWHERE)}", f"--advertise-clients={address(sick)}"]
        await nemesis.harm("kill", sick, 0.0)
        await sleep(4)
        await expect_to_be_named(cell, sick, sound[0])
        await fill_a_group(nemesis, "a host that cannot be dialled", sound)
        await restart(nemesis, "kill", sound[:1])
        cell.flags_of[sick] = []
        await nemesis.harm("kill", sick, 0.0)
    await beside_a_dead_host(nemesis)


def flip_bits(folder: Path, chance: random.Random) -> None:
    """Three in each file, but for those that name a data directory's owner."""
    for path in sorted(folder.rglob("*")):
        if path.is_file() and path.parent.name != "data":
            with open(path, "r+b") as file:
                content = file.read().rstrip(b"\0")
                for place in [chance.randrange(len(content)) for _ in range(3 if content else 0)]:
                    file.seek(place)
                    file.write(bytes([content[place] ^ 0x10]))


async def rot(nemesis: Nemesis) -> None:
    """Bits flip on every disk at once."""
    cell = nemesis.cell
    for _ in range(3):
        await sleep(3)
        async with scene(nemesis, "damage to every disk", *cell.hosts):
            await gather(*map(cell.stop, cell.hosts))
            for host in cell.hosts:
                await asyncio.to_thread(flip_bits, cell.disk(host) / "data", nemesis.random)
            await gather(*map(cell.start, cell.hosts))
        await expect_health(cell, "Q26", "damage to every disk")
