"""Scenarios in which turns may be gone from every disk, and their twins in which none is."""

import asyncio
import random
import re
import shutil
import signal
from asyncio import gather, sleep
from collections import defaultdict
from collections.abc import Iterable
from math import inf
from typing import Any

import wire
from backend import Backend, Room
from clients import Client
from machines import Cell
from mistakes import stopped_groups
from nemesis import Nemesis
from probes import insist
from record import calls, expect, note, now, say, wait_for

Floors = dict[str, int]


def spread_over_zones(cell: Cell, _: random.Random) -> None:
    for host in cell.hosts:
        cell.flags_of[host] = [f"--zone=zone{host % 3}", f"--machine=machine{host}"]


def results_before(t: float) -> set[str]:
    pages = (call for call in calls if call.get("op") == "feed" and (call["until"] or t) < t)
    return {event["room"] for page in pages for event in page.get("events", []) if "divergence" not in event}


def holds_since(t: float) -> set[str]:
    return {call["room"] for call in calls if call["t"] > t and call.get("status", {}).get("held")}


async def open_duels(backend: Backend, name: str, count: int) -> list[Room]:
    rooms = await gather(*(Room(backend, f"{name}.{n}", [Client] * 2).open() for n in range(count)))
    await gather(*(room.until(lambda room=room: room.top > 10) for room in rooms))
    return rooms


async def sound_turns(backend: Backend) -> Floors:
    """How many turns of each match every running replica knows to be committed, once this returns."""
    floors = {room.name: room.top + 1 for room in backend.rooms.values() if room.top >= 0}
    await sleep(1)
    return floors


def put_at_stake(
    rooms: Iterable[Room], floors: Floors, reason: str, disks_return: bool = False, with_its_cell: bool = False
) -> list[Room]:
    """They may be cut off from now on. One that no sound disk need know of may be denied."""
    staked = list(rooms)
    for room in staked:
        room.may_vanish = room.name not in floors
        facts = {"floor": floors.get(room.name, 0), "reason": reason, "disks_return": disks_return}
        note("at stake", room=room.name, may_vanish=room.may_vanish, with_its_cell=with_its_cell, **facts)
    return staked


async def learn_fates(backend: Backend, rooms: list[Room], seconds: int) -> None:
    async def learn(room: Room) -> None:
        while (await backend.insist("status", room, "GET", room.path))[1].get("held"):
            await sleep(0.5)

    tasks = {backend.spawn(learn(room)): room.name for room in rooms if room.id}
    waiting = (await asyncio.wait(tasks, timeout=seconds))[1]
    expect("Q114", not waiting, f"after {seconds} s there was no word of {[tasks[task] for task in waiting]}")


def lose_keys(nemesis: Nemesis, floors: Floors, before: float) -> None:
    """Keys that no sound disk need have may be forgotten, so those creates are not retried. A control loses none."""
    if not nemesis.is_control:
        earlier = [loss for loss in nemesis.backend.key_losses if loss[0] < inf]
        nemesis.backend.key_losses = [*earlier, (before, floors)]


async def compare_replays(backend: Backend, rooms: list[Room]) -> None:
    """Ends the matches that still play. Every node must then serve the same bytes of each."""

    async def compare(room: Room) -> None:
        if not room.ending:
            await room.end()
        answers = [await backend.insist(*room.download("replay"), node=node) for node in backend.cell.nodes]
        got = [wire.digest(file) if code == 200 else code for code, file in answers]
        is_one = answers[0][0] == 200 and all(answer == answers[0] for answer in answers)
        expect("Q9", is_one, f"the nodes had no one replay of {room.name}: {got}")

    tasks = {backend.spawn(compare(room)): room.name for room in rooms}
    waiting = (await asyncio.wait(tasks, timeout=30))[1]
    expect("Q27", not waiting, f"in 30 s, not every node served the replays of {[tasks[task] for task in waiting]}")


async def resume(backend: Backend, old: Room) -> None:
    """Goes on from a cut-off as docs/backend/aborted-matches.md says. The new match is held to every promise."""
    code, file = await backend.insist(*old.download("replay"))
    if not expect("Q114", code == 200, f"the replay of {old.name} got {code} {file}"):
        return
    _, status = await backend.insist("status", old, "GET", old.path)
    if (status["cut_off"] or {}).get("reason") == "sealed":
        code, answer = await insist(backend.cell, "POST", f"{old.path}/fork", {})
        expect("Q143", code == 400, f"a fork of sealed {old.name} that names no players got {code} {answer}")
    _, spec, turns = wire.read_replay(file)
    if not turns or any("Ending" in dict(turn.events) for turn in turns):
        return
    state = wire.begin(spec)
    for turn in turns:
        state = wire.step(state, turn)
    room = Room(backend, f"sequel of {old.name}", old.cast)
    room.spec, room.preloaded, room.past = spec, len(turns), (file, [], state, turns[-1].raw[-8:])
    await room.open()
    is_on = await wait_for(lambda: room.top > len(turns) + 5, 30)
    expect("Q23", is_on and room.id != old.id, f"{room.name} is {room.id}, and got to turn {room.top}")


async def give_up_traceless_groups(backend: Backend) -> None:
    """Health cannot name a group that only the lost disks knew. The answers about its matches do, and they may say
    so only of matches that no sound disk need know.
    """
    cell, since = backend.cell, 0.0
    while True:
        answers, since = [line for line in calls if "error" in line and line["until"] >= since], now()
        named = defaultdict(set)
        for line in answers:
            if found := re.search(r"no disk has a trace of group (\w+)", line["error"]):
                named[found[1]].add(line["room"])
        for group, asked in named.items():
            members = {room.name for room in backend.rooms.values() if room.id and room.group() == group}
            owed = {name for name in asked | members if not backend.rooms[name].may_vanish}
            if expect("Q27", not owed, f"group {group} is said to have left no trace, but a sound disk had {owed}"):
                backend.spawn(command(cell, random.choice(cell.nodes), f"groups/{group}/accept-damage"))
        await sleep(2)


async def command(cell: Cell, node: int, path: str) -> Any:
    note("command", path=path)
    code, answer = await cell.http(node, "POST", f"/v1/{path}", timeout=10)
    say(f"  {path}: {code}" + ("" if code == 200 else f" {answer}"))
    return code


async def do_as_health_says(nemesis: Nemesis, node: int, ignoring: str = "elections in the last") -> None:
    deadline = now() + 60_000
    while now() < deadline:
        await sleep(2)
        code, view = await nemesis.cell.http(node, "GET", "/v1/cluster", timeout=20)  # Dead hosts make it slow.
        if code != 200:
            continue
        problems = [text for text in view["problems"] if not re.search(ignoring, text)]
        if not problems:
            return
        say(f"  health: {[text[:70] for text in problems]}")
        await gather(*(command(nemesis.cell, node, f"groups/{it}/accept-damage") for it in stopped_groups(problems)))
        if any("accept-archive" in text for text in problems):
            await command(nemesis.cell, node, "cluster/accept-archive")


async def given_up(nemesis: Nemesis) -> None:
    """Only A and B have the newest turns, and both lose them for good. The operator accepts the damage."""
    cell, backend, chance = nemesis.cell, nemesis.backend, nemesis.random
    backend.spawn(give_up_traceless_groups(backend))
    for count, kind in enumerate(chance.sample(["wipe", "rollback"], 2)):
        a, b, c = chance.sample(cell.hosts, 3)
        rooms = await open_duels(backend, f"at stake {count}", 12)
        await sleep(2)
        await gather(nemesis.back_up(a), nemesis.back_up(b))
        await sleep(2)
        floors = await sound_turns(backend)
        async with nemesis.several():
            began = now()
            lose_keys(nemesis, floors, before=inf)
            async with nemesis.during("isolate", c):
                backend.lives += [backend.spawn(room.end()) for room in rooms[:4]]
                strays = [Room(backend, f"unknown to C {count}.{n}", [Client] * 2) for n in range(40)]
                for room in strays:  # They need new groups.
                    backend.spawn(room.open())
                await sleep(3)
                say(f"  {kind} {a} and {b}")
                await gather(cell.cut_power(a), cell.cut_power(b))
                safe = results_before(now())
                unsafe = [room for room in backend.rooms.values() if room.name not in safe]
                staked = put_at_stake([] if nemesis.is_control else unsafe, floors, "sealed")
                # So many clients that dial in vain would take all of the recorder's time. In a control their matches
                # survive, and are held until they return.
                deserted = [] if nemesis.is_control else [room for n, room in enumerate(strays) if n % 10]
                for client in (client for room in deserted for client in room.clients):
                    client.leave(early=True)
                for host in [] if nemesis.is_control else (a, b):
                    await cell.replace_disk(host, backup=kind == "rollback")
            await gather(cell.start(a), cell.start(b))
            await sleep(5)
            await do_as_health_says(nemesis, chance.choice(cell.nodes))
            lose_keys(nemesis, floors, before=now())
            note("fault", began, until=now(), what=kind, nodes=[a, b, c])
            await gather(*(nemesis.harm("power", host, 0.5) for host in cell.hosts))
            await learn_fates(backend, staked or rooms, 30)
            await nemesis.recovery()
            await compare_replays(backend, rooms)
        await gather(*(resume(backend, room) for room in rooms[4:7] if room.has_stopped))
        await sleep(15)


async def seal(nemesis: Nemesis, disks_return: bool = True, then_power_fails: bool = False) -> None:
    """Two hosts of five die with the newest turns and results. The operator gives them up and seals the groups that
    stop, and the league resumes their matches. Then the two return with their disks.
    """
    cell, backend = nemesis.cell, nemesis.backend
    backend.spawn(give_up_traceless_groups(backend))
    rooms = await open_duels(backend, "at stake", 24)
    await sleep(5)
    c, a, b = await rooms[0].locate()  # So C is a deposed leader, with turns that nobody else saved.
    neighbours = [room for room in rooms if room.group() == rooms[0].group()]
    floors = await sound_turns(backend)
    async with nemesis.several():
        began = now()
        lose_keys(nemesis, floors, before=inf)
        async with nemesis.during("isolate", c):
            await sleep(2)
            await gather(*(cell.switch(host, "archive_down on") for host in (a, b)))  # So only they have the results.
            ends = [backend.spawn(room.end()) for room in neighbours[1::2]]
            backend.lives += ends
            await asyncio.wait([*ends, backend.spawn(sleep(1))], timeout=10)
            say(f"  hosts {a} and {b} die")
            await gather(cell.cut_power(a), cell.cut_power(b))
            safe = results_before(now())
            unsafe = [room for room in backend.rooms.values() if room.name not in safe]
            on_both = [room for room in unsafe if not room.replicas or {a, b} <= set(room.replicas)]
            doomed = [room for room in on_both if room.replicas and room.name in floors and not room.ending]
            staked = put_at_stake([] if nemesis.is_control else on_both, floors, "sealed", disks_return)
        await sleep(3)
        if not nemesis.is_control:
            for host in (a, b):
                nemesis.given_up.add(host)
                while (code := await command(cell, c, f"nodes/{host}/accept-loss")) in (None, 503):
                    await sleep(0.5)
                expect("Q12", code == 200, f"accept-loss of host {host} got {code}")
            await sleep(5)
            await do_as_health_says(nemesis, c, ignoring=r"^(?!.*(stands still|accept-archive|quorum|no leader))")
            await learn_fates(backend, staked, 30)
            is_told = await wait_for(lambda: all(c.gone for r in doomed if r.has_stopped for c in r.clients), 30)
            expect("Q114", is_told, "30 s after the seal, some clients had not been told of their cut-off")
            expect("Q112", rooms[0].has_stopped, "a match whose newest turns are on no disk was not cut off")
            spared = [room.name for room in neighbours[::2] if not room.has_stopped]
            spared += [room.name for room in doomed if not room.ending]
            expect("Q112", not spared, f"{spared} play on in a sealed group")
            if then_power_fails:
                await gather(*(nemesis.harm("power", host, 0.0) for host in cell.hosts if host not in (a, b)))
            stuck = await nemesis.stuck()
            expect("Q3", not stuck, f"{stuck} stood still for 30 s after the losses were accepted")
            await gather(*(resume(backend, room) for room in neighbours[::2] if room.has_stopped))
        say(f"  hosts {a} and {b} return")
        for host in [] if disks_return else (a, b):
            await cell.replace_disk(host, backup=False)
        await gather(cell.start(a), cell.start(b))
        await sleep(10)
        await nemesis.heal()
        lose_keys(nemesis, floors, before=now())
        note("fault", began, until=now(), what="seal", nodes=[a, b, c])
    await nemesis.recovery()
    await sleep(10)


async def backups(nemesis: Nemesis) -> None:
    """Every host reboots on a backup of one instant, which no host can expose. Matches have since played on, ended
    and been made. The second time the gateway restarts too, so only the players know.
    """
    cell, backend = nemesis.cell, nemesis.backend

    def are_archived() -> bool:
        return {r.name for r in backend.rooms.values() if r.ending and not r.has_vanished} <= results_before(now())

    backend.spawn(give_up_traceless_groups(backend))
    for count, down in enumerate(nemesis.random.sample([cell.hosts, cell.nodes], 2)):
        rooms = await open_duels(backend, f"at stake {count}", 12)
        await sleep(6)
        floors = await sound_turns(backend)
        async with nemesis.several():
            began = now()
            lose_keys(nemesis, floors, before=inf)
            for host in cell.hosts:
                cell.signal(host, signal.SIGSTOP)
            await gather(*map(nemesis.back_up, cell.hosts))
            for host in cell.hosts:
                cell.signal(host, signal.SIGCONT)
        backend.lives += [backend.spawn(room.end()) for room in rooms[:4]]
        await open_duels(backend, f"newer than the backups {count}", 3)
        await sleep(4)
        # Nobody returns to a match that has ended, so one that is not yet archived meets the known issue.
        backend.may_end.clear()
        expect("Q11", await wait_for(are_archived, 30), "30 s after their ends, some matches were not in the feed")
        async with nemesis.several():
            say(f"  {down} lose power, and the hosts return on their backups")
            await gather(*map(cell.cut_power, down))
            live = [room for room in backend.rooms.values() if not room.ending]
            staked = put_at_stake([] if nemesis.is_control else live, floors, "ahead")
            for host in [] if nemesis.is_control else cell.hosts:
                await cell.replace_disk(host, backup=True)
            if not nemesis.is_control:
                # The bucket's records would expose the backups, and no match would be held.
                shutil.rmtree(cell.objects() / "witness")
            await gather(*map(cell.start, down))
            await learn_fates(backend, staked or rooms, 45)
            lose_keys(nemesis, floors, before=now())
            backend.may_end.set()
            going_on = [room.name for room in rooms[4:] if not room.has_stopped]
            expect("Q115", not going_on or nemesis.is_control, f"{going_on} went on from the backups")
            note("fault", began, until=now(), what="backups", nodes=list(down))
            await nemesis.recovery()
        await gather(*(resume(backend, room) for room in rooms[4:7] if room.has_stopped))
        await sleep(5)


async def power_cuts(nemesis: Nemesis) -> None:
    """A rolling reboot, which may hold nothing. Then true power cuts: plain, just after a leader was cut off, again
    during the hold, and with players who never return.
    """
    cell, backend, chance = nemesis.cell, nemesis.backend, nemesis.random
    began = now()
    for host in cell.hosts:
        async with nemesis.single(host):
            await nemesis.harm(chance.choice(["reboot", "power"]), host, 0.5)
    expect("Q117", not holds_since(began), f"a rolling reboot held {holds_since(began)}")

    async def blackout() -> None:
        down = chance.choice([cell.hosts, cell.nodes])
        await gather(*(nemesis.harm("power", node, chance.uniform(0.5, 2)) for node in down))

    for scene in ("plain", "deposed", "twice", "deposed", "absent"):
        say(f"a power cut: {scene}")
        rooms = await open_duels(backend, f"{scene} {len(backend.rooms)}", 4)
        async with nemesis.several():
            if scene == "deposed":
                async with nemesis.during("from_peers", (await rooms[0].locate())[0]):
                    await sleep(chance.uniform(0, 1))
                    await blackout()
            else:
                cut = asyncio.create_task(blackout())
                await sleep(0.3)
                for room in rooms if scene == "absent" else []:
                    room.players[1].leave(early=True)
                await cut
            if scene == "twice":
                await sleep(chance.uniform(0.5, 1.5))
                await blackout()
            if scene == "absent":
                await sleep(15)  # They may wait for 30 s after the first player is back.
            stuck = await nemesis.stuck()
            expect("Q116", not stuck, f"{stuck} did not resume after a power cut ({scene})")
        await nemesis.recovery()
        backend.lives += [backend.spawn(room.end()) for room in rooms]
        await sleep(2)


async def zone(nemesis: Nemesis) -> None:
    """Each zone of three in turn loses power and both its disks. No command is given."""
    cell, backend = nemesis.cell, nemesis.backend
    began = now()
    for number in nemesis.random.sample(range(3), 3):
        await sleep(12)
        hosts = [host for host in cell.hosts if host % 3 == number]
        archived = [backend.rooms[name] for name in results_before(now())]
        async with nemesis.single(*hosts):
            lost_at = now()
            await gather(*map(cell.cut_power, hosts))
            say(f"  zone {number} is gone")
            others = [node for node in cell.nodes if node not in hosts]
            asked = [backend.spawn(backend.insist(*r.download("replay"), node=random.choice(others))) for r in archived]
            await asyncio.wait([backend.spawn(sleep(5)), *asked], timeout=20)
            for room, task in zip(archived, asked, strict=True):
                is_served = task.done() and task.result()[0] == 200
                expect("Q118", is_served, f"without zone {number}, the replay of {room.name} was not served")
            for host in hosts:
                await cell.replace_disk(host, backup=False)
            await gather(*map(cell.start, hosts))
            note("fault", lost_at, until=now(), what="zone", nodes=hosts)
        await sleep(3)
    expect("Q117", not holds_since(began), f"the loss of one zone held {holds_since(began)}")
