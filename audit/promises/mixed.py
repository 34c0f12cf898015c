"""A scenario in which the faults that have scripts of their own come on top of the random waves."""

import asyncio
import re
import resource
from asyncio import sleep
from contextlib import suppress

from descriptors import LIMIT, NONE_LEFT
from disks import Rule, set_rules
from nemesis import LOSSES, both_ways
from record import calls, note, now, say

PARTS = "", "data/wal", "data/segments", "archive"
REFUSAL = re.compile(r"error: cannot (start the host|use the data directory).*Input/output error")


async def afflict(nemesis, host, seconds):
    cell, chance, began = nemesis.cell, nemesis.random, now()
    kind = chance.choice(["descriptors", "loss", "read", "read", "sync", "hang"])
    say(f"  {kind} {host} for {seconds:.1f} s")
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
        set_rules(cell, host, [Rule(call, chance.choice(PARTS), how, per_mille=chance.choice([100, 1000]))])
        await sleep(seconds)
        cell.disk_rules(host).unlink()
    note("fault", began, until=now(), what=kind, nodes=[host])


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
    for line in calls:  # The runbook says that a host refuses to start on a disk that gives errors.
        if line["e"] == "exit" and line["code"] == 2 and REFUSAL.match(line.get("words", "")):
            line["e"] = "refusal"
