"""A scenario in which long bursts of late hash reports meet changes of leader."""

import asyncio
from asyncio import gather, sleep
from collections import Counter

import wire
from backend import Room
from clients import Burster, Client


async def reports(nemesis):
    """One seat reports a long log at leisure. The other reports it in one burst, with five lies, as the leader
    fails.
    """
    cell, chance, backend = nemesis.cell, nemesis.random, nemesis.backend

    async def prepare(room):
        await room.open(resumes=True, cheat=True, edges={1: chance.choice(cell.nodes)})
        await room.until(lambda: room.top >= room.preloaded)
        truth = [(n, state, b"") for n, state in enumerate(room.past[1])]
        for at in range(0, len(truth), 500):
            room.players[0].report(truth[at : at + 500])
            await sleep(0.2)
        for n in (3, *chance.sample(range(10, len(truth) - 10, 10), 3), len(truth) - 4):
            truth[n] = n, chance.randbytes(8), b""
        return truth

    for count, kind in enumerate(chance.sample(["kill", "freeze", "from_peers", "power", "slow_disk", "sigterm"], 3)):
        async with nemesis.several():  # Making and sending these logs holds up the recorder.
            rooms = [
                Room(backend, f"burst {count}.{size}", [Client] * 2, preloaded=size, hash_every_turns=1)
                for size in (400, 3000, 8000, 14000)
            ]
            bursts = await gather(*map(prepare, rooms))
            await sleep(3.5)
            leaders = [(await room.locate())[0] for room in rooms]
            fault = asyncio.create_task(nemesis.harm(kind, leaders[-1], 4.0))
            await sleep(0.05)
            for room, burst in zip(rooms, bursts):
                room.players[1].report(burst)
            await fault
            await nemesis.recovery()
        backend.lives += [backend.spawn(end_after(room, 8)) for room in rooms]
    await burst_in_a_pause(nemesis)
    await many_bursts(nemesis)


def lying_bursts(room, chance, lies):
    """Seat 0 reports a few turns truly. Returns, for each other seat, a burst of every turn in which some of those
    are lies.
    """
    truth = room.past[1]
    compared = [n for turns in lies.values() for lie in turns for n in (lie, lie + 1)]
    room.players[0].report([(n, truth[n], b"") for n in compared])
    frames = room.model.frames = room.model.frames or [
        wire.action(wire.REPORT, wire.varint(n) + state) for n, state in enumerate(truth)
    ]
    for seat, turns in lies.items():
        false, own = {n: chance.randbytes(8) for n in turns}, list(frames)
        for n in false:
            own[n] = wire.action(wire.REPORT, wire.varint(n) + false[n])
        yield room.players[seat], b"".join(own), [(n, false.get(n, truth[n])) for n in compared]


async def twins(nemesis, name, count, seats, turns):
    backend, gateway = nemesis.backend, nemesis.cell.gateways[0]
    model = Room(backend, name, [], preloaded=turns, hash_every_turns=1, seats=seats)
    rooms = [
        Room(backend, f"{name} {n}", [Client] + [Burster] * (seats - 1), turns, twin_of=model) for n in range(count)
    ]
    opened = []
    for room in rooms:  # It stops once one host leads a third of them.
        opened.append(await room.open(resumes=True, cheat=True, edges=dict.fromkeys(range(1, seats), gateway)))
        leader, led = Counter(room.leader for room in opened).most_common(1)[0]
        if led >= count / 3:
            break
    backend.lives += [backend.spawn(room.end()) for room in opened if room.leader != leader]
    rooms = [room for room in opened if room.leader == leader]
    await gather(*(room.until(lambda room=room: room.top >= turns) for room in rooms))
    return leader, rooms


async def burst_in_a_pause(nemesis):
    """A player reports 20,000 turns, as after a long catch-up, while an official holds the match for it. Nothing
    fails.
    """
    async with nemesis.several():  # Making and sending these logs holds up the recorder.
        _, (room,) = await twins(nemesis, "paused catch-up", 1, 2, 20_000)
        ((player, *burst),) = lying_bursts(room, nemesis.random, {1: range(100, 20_000, 3000)})
        await sleep(1)
        pause = asyncio.create_task(room.pause_by_official(6))
        await sleep(1)
        player.fire(*burst)
        await pause
    nemesis.backend.lives.append(nemesis.backend.spawn(end_after(room, 8)))


async def many_bursts(nemesis):
    """Ninety-eight players at one gateway each report 8,000 turns, just as their leader freezes."""
    async with nemesis.several():
        leader, rooms = await twins(nemesis, "catch-up", 42, 8, 8000)
        lies = {seat: range(100 * seat, 8000, 3000) for seat in range(1, 8)}
        bursts = [burst for room in rooms for burst in lying_bursts(room, nemesis.random, lies)]
        await sleep(3.5)
        fault = asyncio.create_task(sleep(3) if nemesis.is_control else nemesis.harm("freeze", leader, 3.0))
        await sleep(0.005)
        for player, *burst in bursts:
            player.fire(*burst)
        await fault
        await nemesis.recovery()
        await sleep(8)
        await gather(*(room.end() for room in rooms))


async def end_after(room, seconds):
    await sleep(seconds)
    await room.end()
