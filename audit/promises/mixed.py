"""A scenario in which the faults that have scripts of their own come on top of the random waves."""

import asyncio
import resource
from asyncio import sleep
from contextlib import suppress

from descriptors import LIMIT, NONE_LEFT
from disks import Rule, set_rules
from nemesis import LOSSES, both_ways
from record import note, now, say

PARTS = "", "data/wal", "data/segments"


async def afflict(nemesis, host, seconds):
    cell, chance, began = nemesis.cell, nemesis.random, now()
    kind = chance.choice(["descriptors", "loss", "read", "read", "sync", "hang"])
    say(f"  {kind} {host} for {seconds:.1f} s")
    details = {}
    if kind == "descriptors":
        pid = cell.processes[host].pid
        for soft, pause in ((NONE_LEFT, seconds), (LIMIT, 0)):
            with suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_NOFILE, (soft, LIMIT))
            await sleep(pause)
    elif kind == "loss":
        paths = both_ways([host], cell.nodes)
        cell.delay(paths, cell.SERVERS_ONE_WAY_MS, *chance.choice([(200, 0), (500, 0), (0, 1400)]))
        await sleep(seconds)
        cell.delay(paths, cell.SERVERS_ONE_WAY_MS)
    else:
        call, how = ("all", "hang") if kind == "hang" else (kind, "fail")
        rule = Rule(call, chance.choice(PARTS), how, per_mille=chance.choice([100, 1000]))
        details = {"rule": rule._asdict()}
        set_rules(cell, host, [rule])
        await sleep(seconds)
        cell.disk_rules(host).unlink()
    note("fault", began, until=now(), what=kind, nodes=[host], **details)


async def mixed(nemesis):
    """One host at a time also lacks descriptors, loses packets, or has a disk that hangs or gives errors."""
    cell, chance = nemesis.cell, nemesis.random
    for _ in range(5):
        victim, faults = chance.choice(cell.hosts), []
        await nemesis.back_up(victim)
        async with nemesis.storm():
            for _ in range(5):
                if chance.random() < 0.5:
                    faults.append(asyncio.create_task(nemesis.strike(chance.choice(LOSSES), victim)))
                await afflict(nemesis, nemesis.pick(cell.hosts), chance.uniform(0.5, 8))
            await asyncio.gather(*faults)
        if not await nemesis.recovery():
            break
