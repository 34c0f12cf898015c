"""Scenarios in which packets take time or are lost, through delay_line.c."""

from asyncio import gather, sleep
from collections import deque
from itertools import permutations

from backend import LONG_MATCHES
from machines import CLIENTS
from nemesis import both_ways
from record import expect, note, now, say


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


async def lossy(nemesis):
    """Every path loses 1%, then 3% and then 10% of its packets, and overlapping faults come on top of the first two."""
    cell = nemesis.cell

    def lose(per_mille):
        say(f"  every path loses {per_mille / 10}%")
        per_mille *= not nemesis.is_control
        cell.delay(permutations(cell.nodes, 2), cell.SERVERS_ONE_WAY_MS, per_mille)
        cell.delay(both_ways([CLIENTS], cell.nodes), cell.client_lag_ms // 2, per_mille)

    began = now()
    async with nemesis.several():
        for per_mille in (10, 30, 100):
            lose(per_mille)
            await sleep(15)
            stuck = await nemesis.stuck()
            expect("Q30", not stuck, f"{stuck} stood still for 30 s, while every path lost {per_mille / 10}%")
            if per_mille < 100:
                async with nemesis.storm():
                    await sleep(35)
        lose(0)
        note("fault", began, until=now(), what="loss", nodes=cell.nodes)
    await nemesis.recovery()


async def longest_waits(backend, seconds):
    """How long each steady player of the long matches goes without a new turn in that time."""
    players = [p for name in LONG_MATCHES for p in backend.rooms[name].players if not {"slow", "cheat"} & set(p.traits)]
    last, waits, until = {p: (p.next, now()) for p in players}, dict.fromkeys(players, 0), now() + 1000 * seconds
    while now() < until:
        await sleep(0.02)
        for player in players:
            if player.next > last[player][0]:
                last[player] = player.next, now()
            waits[player] = 0 if player.gone else max(waits[player], now() - last[player][1])
    return waits


async def lossy_host(nemesis):
    """A leader's paths to the other servers lose packets at random, or every large one, as beyond a wrong MTU."""
    cell, backend = nemesis.cell, nemesis.backend
    for per_mille, size_max in nemesis.random.sample([(50, 0), (150, 0), (300, 0), (600, 0), (0, 1400)], 5):
        host, *_ = await backend.rooms["eight"].locate()
        for name in ("30 Hz", "late lies", "hoarder", "delayed"):  # Their first players move to it.
            player = backend.rooms[name].players[0]
            if player.link.node != host:
                player.edges = deque(sorted(map(cell.edge, cell.nodes), key=lambda edge: edge["node"] != host))
                player.moving = True
        await sleep(2)
        paths, began = both_ways([host], cell.nodes), now()
        what = f"host {host}'s paths lose " + (
            f"packets of over {size_max} bytes" if size_max else f"{per_mille / 10}%"
        )
        say(f"  {what}")
        async with nemesis.several():
            if not nemesis.is_control:
                cell.delay(paths, cell.SERVERS_ONE_WAY_MS, per_mille, size_max)
            waits = await longest_waits(backend, 20)
            cell.delay(paths, cell.SERVERS_ONE_WAY_MS)
            note("fault", began, until=now(), what="loss", nodes=[host])
        say(f"  the longest wait for a turn was {max(waits.values()):.0f} ms")
        for player, wait in waits.items():
            player.expect("P8", wait <= 2100, f"waited {wait:.0f} ms for a turn, while {what}")
        await nemesis.recovery()
        await sleep(3)
