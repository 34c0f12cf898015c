"""Scenarios in which packets take time, through delay_line.c. In all others a round trip takes none."""

from asyncio import gather, sleep
from itertools import permutations

from record import expect, say


async def far(nemesis):
    """The faults of `one`, with every client 80 ms away and the servers 4 ms apart."""
    await nemesis.one_at_a_time(150)


async def slow_links(nemesis):
    """The hosts' round trips grow to 0.8 s, and then their links blink, so that they must be made again."""
    cell = nemesis.cell
    paths = list(permutations(cell.hosts, 2))
    async with nemesis.several():
        for ms in range(50, 201 if nemesis.is_control else 401, 50):  # as a queue fills
            cell.delay(paths, ms)
            await sleep(1)
        say(f"  the hosts are {2 * ms} ms apart")
        await sleep(5)
        stuck = await nemesis.stuck()
        expect("Q30", not stuck, f"{stuck} stood still for 30 s, with hosts {2 * ms} ms apart")
        await gather(*(nemesis.harm("peer_port", host, 4.0, cell.hosts) for host in cell.hosts))
        stuck = await nemesis.stuck()
        expect("P8", not stuck, f"{stuck} stood still for 30 s after a blink of 4 s, with hosts {2 * ms} ms apart")
        cell.delay(paths, cell.SERVERS_ONE_WAY_MS)
    await nemesis.recovery()
