"""Seven hosts, so that most know nothing of any one group. Groups move, and power returns to one host at a time."""

import signal
from asyncio import gather, sleep

from backend import Room
from losses import open_duels, seal
from nemesis import Nemesis
from probes import ask_about, expect_health, outage, replace, scene
from record import expect, note
from removals import try_to_remove

BOOT_GAP_S = 1.5


async def boot_one_by_one(nemesis: Nemesis, hosts: list[int]) -> None:
    for host in nemesis.random.sample(hosts, len(hosts)):
        await sleep(BOOT_GAP_S)
        await nemesis.cell.start(host)


async def former_holders_boot_first(nemesis: Nemesis, room: Room, disks: list[str]) -> None:
    """A match's three hosts die and are replaced in turn. After a power cut, they are at first the only ones up."""
    cell, former = nemesis.cell, await room.locate()
    rest = [host for host in cell.hosts if host not in former]
    async with scene(nemesis, f"former holders, with the disks {disks}", *former, *rest):
        await gather(*(cell.back_up(host) for host, disk in zip(former, disks, strict=True) if disk == "old"))
        await sleep(1)
        for host, disk in zip(former, disks, strict=True):
            await cell.stop(host)
            if disk != "kept":
                await cell.replace_disk(host, backup=disk == "old")
            await replace(nemesis, host, rest)
            cell.reboot(host)
        await sleep(2)
        await gather(*map(cell.cut_power, rest))
        async with nemesis.sealed():
            await gather(*map(cell.start, former), sleep(5))
            await gather(*(ask_about(room, host) for host in former))
        await boot_one_by_one(nemesis, rest)
        await nemesis.heal()
    await expect_health(cell, "Q1", "former holders booted first", two_disks_lost=disks.count("kept") < 2)


async def fail_a_leader(nemesis: Nemesis, kind: str) -> None:
    """The one fault here that is held to P8 and P12."""
    leader = (await nemesis.backend.rooms["colluders"].locate())[0]
    async with scene(nemesis, f"a {kind} of a leader", leader):
        await nemesis.harm(kind, leader, 2.6)


async def churn(nemesis: Nemesis) -> None:
    cell, backend = nemesis.cell, nemesis.backend
    await fail_a_leader(nemesis, "power")
    async with scene(nemesis, "staggered boots", *cell.hosts):
        await gather(*map(cell.cut_power, cell.hosts))
        async with outage(backend.live()):
            await sleep(1)
        await boot_one_by_one(nemesis, cell.hosts)
    await former_holders_boot_first(nemesis, backend.rooms["eight"], ["kept"] * 3)
    await former_holders_boot_first(nemesis, backend.rooms["colluders"], ["wiped", "old", "kept"])


async def power_returns_unevenly(nemesis: Nemesis) -> None:
    """The hosts with the idempotency keys boot last. The rest are a majority of the cell."""
    cell, rooms = nemesis.cell, nemesis.backend.live()
    last = next(group["replicas"] for group in (await nemesis.view())["groups"] if not group["rooms"])
    early = [host for host in cell.hosts if host not in last]
    async with scene(nemesis, "power returns unevenly", *early, *last):
        await gather(*map(cell.cut_power, cell.hosts))
        async with outage(rooms):
            await sleep(1)
        await gather(*map(cell.start, early), sleep(8))
        await gather(*(ask_about(room, nemesis.random.choice(early)) for room in rooms))
        await gather(*map(cell.start, last))
    await gather(*(nemesis.backend.insist(*room.creation()) for room in rooms))


async def retire_holders(nemesis: Nemesis) -> None:
    """A match ends, and its hosts are emptied, stopped and removed, with `admin health` as the only gate."""
    cell, backend = nemesis.cell, nemesis.backend
    room, *_ = await open_duels(backend, "archived", 1)
    holders = await room.locate()
    await room.end()
    for host in holders:
        others = [other for other in cell.hosts if other != host]
        async with scene(nemesis, "a host is retired", host):
            await replace(nemesis, host, others)
            note("fault", until=1e9, what="removal", nodes=[host])
            await cell.stop(host, signal.SIGTERM)
            await sleep(1)
            expect("Q20", await try_to_remove(nemesis, host, 30, others), f"host {host} could not be removed")
            await expect_health(cell, "Q20", f"the removal of host {host}")
            code, _ = await backend.insist(*room.download("replay"))
            expect("Q25", code == 200, f"after the removal of host {host}, the replay of {room.name} got {code}")


async def large_cell(nemesis: Nemesis) -> None:
    await fail_a_leader(nemesis, "kill")
    await power_returns_unevenly(nemesis)
    await nemesis.recovery()
    await seal(nemesis, disks_return=bool(nemesis.backend.seed % 2), then_power_fails=True)
    await expect_health(nemesis.cell, "Q1", "two hosts were accepted as lost", two_disks_lost=True)
    await retire_holders(nemesis)
