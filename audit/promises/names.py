"""A scenario in which the nodes know each other by name, and the name server dies."""

from asyncio import gather, sleep
from itertools import permutations

from disks import expect_a_result
from machines import NAME_SERVER
from record import expect, note, now, say


async def names(nemesis):
    """Lookups time out throughout, which excuses nothing. Links break and must be made again. Last, a host restarts."""
    cell = nemesis.cell
    await sleep(5)
    async with nemesis.during("link", NAME_SERVER, [] if nemesis.is_control else cell.nodes):
        await sleep(2)
        for kind in nemesis.random.sample(["isolate", "from_peers", "freeze"], 3):
            host = nemesis.pick(cell.hosts)
            async with nemesis.single(host):
                await nemesis.harm(kind, host, 5.0)

        async with nemesis.several():
            say("  the whole network blinks for 5 s")
            began, paths = now(), list(permutations(cell.nodes, 2))
            await cell.drop(paths, 1)
            await sleep(5)
            await cell.drop(paths, -1)
            note("fault", began, until=now(), what="split", nodes=cell.nodes)
        stuck = await nemesis.stuck()
        expect("Q67", not stuck, f"with no name server, {stuck} stood still for 30 s after the network had blinked")
        await nemesis.recovery()

        host = nemesis.pick(cell.hosts)
        async with nemesis.several():
            async with nemesis.during("power", host):
                await gather(sleep(10), expect_a_result(nemesis, "beside no names", f"dead host {host} and no DNS"))
            await sleep(8)  # It may need the name server in order to rejoin, but not in order to keep running.
            stuck = await nemesis.stuck()
            expect("Q67", not stuck, f"{stuck} stood still for 30 s beside a host that had started with no DNS")
    async with nemesis.several():
        await nemesis.recovery()
