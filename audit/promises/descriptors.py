"""A scenario in which nodes run out of file descriptors."""

import asyncio
import resource
from asyncio import gather, sleep
from contextlib import asynccontextmanager, suppress
from pathlib import Path

from disks import expect_a_result
from machines import address
from record import expect, note, now, say

LIMIT = 1024
NONE_LEFT = 8  # Every descriptor below this is in use for as long as a node runs.


def limit_descriptors(cell, _):
    cell.launcher = ["prlimit", f"--nofile={LIMIT}"]


@asynccontextmanager
async def short_of_descriptors(nemesis, nodes, is_total):
    """They can open nothing, as when their machine's table is full, or only one thing for each that they close."""
    began, pids = now(), [nemesis.cell.processes[node].pid for node in nodes]
    say(f"  {nodes} can open {'nothing' if is_total else 'only as much as they close'}")
    for pid in [] if nemesis.is_control else pids:
        in_use = len(list(Path(f"/proc/{pid}/fd").iterdir()))
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (NONE_LEFT if is_total else in_use - 10, LIMIT))
    yield
    for pid in pids:
        with suppress(ProcessLookupError):  # Its exit is judged as Q2.
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (LIMIT, LIMIT))
    note("fault", began, until=now(), what="descriptors", nodes=nodes)


async def besiege(node, seconds):
    """Holds more idle connections to the node's ports than it may have descriptors."""

    async def hold(port):
        while True:
            with suppress(OSError):
                reader, writer = await asyncio.open_connection(address(node), port)
                try:
                    await reader.read()
                finally:
                    writer.transport.abort()
            await sleep(2)

    holders = []
    for count in range(2 * LIMIT):
        holders.append(asyncio.create_task(hold(7000 + count % 4)))
        await sleep(0.002)
    await sleep(seconds)
    for holder in holders:
        holder.cancel()
        await sleep(0)


async def descriptors(nemesis):
    """Idle callers besiege a leader. Then one, two and all of the nodes can open little or nothing."""
    cell, chance, backend = nemesis.cell, nemesis.random, nemesis.backend
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    await sleep(8)  # Now there are segments, and archived matches.
    host, *_ = await backend.rooms["eight"].locate()
    async with nemesis.several():
        began = now()
        say(f"  idle callers besiege {host}")
        await besiege(host, 8)
        stuck = await nemesis.stuck(2)
        expect("Q34", not stuck, f"{stuck} stood still beside a crowd of idle callers at host {host}")
        note("fault", began, until=now(), what="siege", nodes=[host])
    await nemesis.recovery()
    for is_total in (True, False):
        host, *_ = await backend.rooms["eight"].locate()
        async with nemesis.single(host), short_of_descriptors(nemesis, [host], is_total):
            name, beside = f"beside a shortage {len(backend.rooms)}", f"host {host}'s lack of descriptors"
            await gather(sleep(20), expect_a_result(nemesis, name, beside))
        for nodes in (chance.sample(cell.hosts, 2), list(cell.nodes)):
            async with nemesis.several(), short_of_descriptors(nemesis, nodes, is_total):
                await sleep(12)
            await nemesis.recovery()
