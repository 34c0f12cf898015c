"""A scenario in which an operator gives up turns that are gone from every disk."""

import asyncio
import random
import re
from asyncio import gather, sleep
from collections import defaultdict

import wire
from backend import Room
from clients import Client
from machines import IN_BUCKET, IN_FOLDERS
from mistakes import stopped_groups
from record import calls, expect, history, note, now, say


def choose_archive(cell, chance):
    cell.archive = chance.choice([IN_BUCKET, IN_FOLDERS])
    say(f"the archive is {cell.archive}")


def turns_of(room):
    return {line["n"]: line["digest"] for line in history if line["e"] == "turn" and line["room"] == room.name}


def write_off(backend, room):
    """Its turns may change, so the history says nothing more of it."""
    backend.written_off.add(room.name)
    del backend.rooms[room.name]
    room.ending = True
    room.events.add("Ended")

    async def send_away():  # Its players may have yet to get their passes.
        while True:
            for client in room.clients:
                client.leave(early=True)
            await sleep(0.05)

    backend.spawn(send_away())


async def give_up_traceless_groups(backend):
    """Health cannot name a group that only the lost disks knew. The answers about its matches do, and they may say
    so only of matches that the script has written off.
    """
    cell, since = backend.cell, 0
    while True:
        answers, since = [line for line in calls if "error" in line and line["until"] >= since], now()
        named = defaultdict(set)
        for line in answers:
            if found := re.search(r"no disk has a trace of group (\w+)", line["error"]):
                named[found[1]].add(line["room"])
        for group, asked in named.items():
            members = {room.name for room in backend.rooms.values() if room.id and room.group() == group}
            owed = (asked | members) - backend.written_off
            if not expect("Q27", not owed, f"group {group} is said to have left no trace, but a sound disk had {owed}"):
                continue
            code, _ = await cell.http(random.choice(cell.nodes), "POST", f"/v1/groups/{group}/accept-damage", timeout=3)
            say(f"  accept-damage {group}, of which there is no trace: {code}")
        await sleep(2)


async def judge(nemesis, room, kept):
    """A match that has lost turns can be ended, and its replay is whole, is one, and has what a sound disk had."""
    cell, backend = nemesis.cell, nemesis.backend
    code, answer = await room.order("end", "/end")
    if not expect("Q27", code == 200, f"after the order, the end of {room.name} got {code} {answer}"):
        return
    files = [(await backend.insist(*room.download("replay"), node=node))[1] for node in cell.nodes]
    is_one = all(type(file) is bytes and file == files[0] for file in files)
    if expect("Q9", is_one, f"after the order, the nodes had no one replay of {room.name}"):
        turns = {turn.n: wire.digest(turn.raw) for turn in wire.read_replay(files[0])[2]}
        lost = sorted(n for n, digest in kept.items() if turns.get(n) != digest)
        expect("Q27", not lost, f"{room.name} has lost the turns {lost[:5]}, which the sound disk had")
        expect(
            "Q8", answer["room"]["turns"] == len(turns), f"{room.name} ended short of its replay's {len(turns)} turns"
        )


async def given_up(nemesis):
    """Only A and B have the newest turns, and both lose them for good. The operator accepts the damage. Matches that
    were archived before, and those that are made afterwards, are held to every promise.
    """
    cell, backend, chance = nemesis.cell, nemesis.backend, nemesis.random
    backend.spawn(give_up_traceless_groups(backend))
    for count, kind in enumerate(chance.sample(["wipe", "rollback"], 2)):
        a, b, c = chance.sample(cell.hosts, 3)
        rooms = await gather(*(Room(backend, f"at stake {count}.{n}", [Client] * 2).open() for n in range(12)))
        await sleep(3)
        await gather(nemesis.back_up(a), nemesis.back_up(b))
        await sleep(2)
        kept = {room: turns_of(room) for room in rooms}
        await sleep(1)  # So C has all of those.
        async with nemesis.several():
            began = now()
            async with nemesis.during("isolate", c):
                backend.lives += [backend.spawn(room.end()) for room in rooms[:4]]
                strays = [Room(backend, f"unknown to C {count}.{n}", [Client] * 2) for n in range(40)]
                for room in strays:  # They need new groups.
                    backend.spawn(room.open())
                await sleep(3)
                say(f"  {kind} {a} and {b}")
                await gather(cell.cut_power(a), cell.cut_power(b))
                # Matches that are newer than the backups, and newer files in folders, may be on those disks alone.
                safe = results_before(now() if cell.archive == IN_BUCKET else began - 4000)
                safe &= {room.name for room in backend.rooms.values() if room.opened < began - 4000}
                for host in [] if nemesis.is_control else (a, b):
                    await cell.replace_disk(host, backup=kind == "rollback")
            await gather(cell.start(a), cell.start(b))
            for room in [room for room in backend.rooms.values() if room.name not in safe]:
                write_off(backend, room)
            await sleep(5)
            deadline = now() + 60_000
            while (problems := await nemesis.complaints(3)) and now() < deadline:
                for group in stopped_groups(problems):
                    code, _ = await cell.http(chance.choice(cell.nodes), "POST", f"/v1/groups/{group}/accept-damage")
                    say(f"  accept-damage {group}: {code}")
                if any("accept-archive" in text for text in problems):
                    code, _ = await cell.http(c, "POST", "/v1/cluster/accept-archive")
                    say(f"  accept-archive: {code}")
            note("fault", began, until=now(), what=kind, nodes=[a, b, c])
            await gather(*(nemesis.harm("power", host, 0.5) for host in cell.hosts))
            await nemesis.recovery()
            trials = [judge(nemesis, room, kept[room]) for room in rooms]
            trials += [room.order("end", "/end") for room in strays if room.id]  # Any answer but a 503 will do.
            _, waiting = await asyncio.wait(map(backend.spawn, trials), timeout=30)
            expect("Q27", not waiting, f"30 s after the order, {len(waiting)} matches could not be ended and fetched")
        await sleep(15)


def results_before(t):
    pages = (call for call in calls if call.get("op") == "feed" and (call["until"] or t) < t)
    return {event["room"] for page in pages for event in page.get("events", []) if "status" in event}
