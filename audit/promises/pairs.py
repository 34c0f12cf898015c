"""Two faults that are timed against each other, in a cell that uses no encryption."""

import asyncio
import random
from asyncio import gather, sleep

import wire
from backend import Room
from losses import open_duels
from machines import Cell
from nemesis import Nemesis
from probes import converse, outage, replace, scene, turns_in
from record import expect, now, wait_for

AWAY_S = {"wipe": 3, "rollback": 75}  # The second outlasts the minute after which a host is replaced.


def use_plaintext(cell: Cell, _: random.Random) -> None:
    cell.is_plaintext = True


async def rooms_on(nemesis: Nemesis, *hosts: int) -> list[Room]:
    rooms = nemesis.backend.live()
    await gather(*(room.locate() for room in rooms))
    return [room for room in rooms if set(hosts) <= set(room.replicas) and len(room.replicas) == 3]


async def replace_replicas(nemesis: Nemesis, room: Room) -> None:
    cell = nemesis.cell
    for host in await room.locate():
        async with scene(nemesis, "a host is destroyed and replaced", host):
            await cell.stop(host)
            await cell.replace_disk(host, backup=False)
            await replace(nemesis, host, [other for other in cell.hosts if other != host])
            await cell.start(host)
            await nemesis.heal()


async def close_together(nemesis: Nemesis, room: Room) -> None:
    first, second, third = await room.locate()
    async with scene(nemesis, "a leader freezes, and its successor is killed", first, second, third):
        async with nemesis.during("freeze", first):
            await sleep(0.25)
            _, status = await nemesis.backend.insist("status", room, "GET", room.path, node=second)
            killing = asyncio.create_task(nemesis.harm("kill", status["leader"], 1.3))
            await sleep(0.3)
        await killing
    leader, follower, _ = await room.locate()
    async with scene(nemesis, "a leader loses power while a wiped follower copies from it", leader, follower):
        await nemesis.harm("wipe", follower, 0.0)
        await sleep(nemesis.random.uniform(0.1, 0.5))
        await nemesis.harm("power", leader, 2.6)


async def lone_leader(nemesis: Nemesis, room: Room, kind: str) -> None:
    _, b, c = await room.locate()
    victims = await rooms_on(nemesis, b, c)
    async with (
        scene(nemesis, f"{kind} of both followers", b, c),
        nemesis.during(kind, b),
        nemesis.during(kind, c),
    ):
        await sleep(0.3)
        async with outage(victims):
            await sleep(3)


async def ask_stale_node(room: Room, node: int, ticket: str, seconds: int) -> None:
    """The checker judges the API's answers."""
    backend = room.backend
    backend.spawn(backend.ask(*room.download("replay"), node=node))
    backend.spawn(backend.ask("status", room, "GET", room.path, node=node))
    frames, ending = await converse(room.cell, node, wire.hello(ticket, 0, 0), seconds)
    is_true = ending != "NoSuchMatch" and (ending != "Ended" or len(turns_in(frames)) == room.top + 1)
    expect("P19", is_true, f"node {node} said {ending} after {len(turns_in(frames))} of {room.top + 1} turns")


async def stale_ending(nemesis: Nemesis, kind: str) -> None:
    """Only A and B have a match's end, and the archive is down. Then A stops, and B forgets."""
    cell = nemesis.cell
    (ended,) = await open_duels(nemesis.backend, f"stale {kind}", 1)
    ticket, (a, b, c) = (await ended.view())["ticket"], await ended.locate()
    victims = await rooms_on(nemesis, a, b, c)
    await nemesis.back_up(b)
    async with scene(nemesis, f"a {kind} after a match's end", a, b, c):
        await gather(*(cell.switch(host, "archive_down on") for host in cell.hosts))
        async with nemesis.during("isolate", c):
            await sleep(1)
            await asyncio.wait([nemesis.backend.spawn(ended.end())], timeout=20)
            await gather(cell.stop(a), cell.stop(b))
            await cell.replace_disk(b, backup=kind == "rollback")
        async with outage(victims):
            await cell.start(b)
            await sleep(1.5)
            patience, until = min(AWAY_S[kind], 15), now() + 1000 * AWAY_S[kind]
            while now() < until:
                asked = [ask_stale_node(ended, node, ticket, patience) for node in cell.nodes if node != a]
                await gather(sleep(patience), *asked)
        await cell.start(a)
        await nemesis.heal()


async def pairs(nemesis: Nemesis) -> None:
    rooms = nemesis.backend.rooms
    await replace_replicas(nemesis, rooms["long"])
    await close_together(nemesis, rooms["late lies"])
    await lone_leader(nemesis, rooms["eight"], "disk_full")
    await lone_leader(nemesis, rooms["30 Hz"], "from_peers")
    await nemesis.recovery()
    await stale_ending(nemesis, "wipe")
    await nemesis.recovery()
    await wait_for(lambda: nemesis.cell.load.poll() is not None, 60)  # The load tester would give up in the next.
    await stale_ending(nemesis, "rollback")
