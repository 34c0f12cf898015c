"""Attempts to make an old disk pass as current, against P19 (stale nodes wait).

Most end in the same way. Only hosts A and B have the newest turns, since C was out. A stops, B comes back
with a disk that lacks those turns, and B can reach C. Until A returns, no turn may close.
"""

import asyncio
import shutil
import signal
from asyncio import gather, sleep
from math import inf

from losses import (
    do_as_health_says,
    give_up_traceless_groups,
    learn_fates,
    lose_keys,
    put_at_stake,
    results_before,
    sound_turns,
)
from machines import Cell
from mistakes import stopped_groups
from nemesis import Nemesis
from probes import ask_about, expect_health, expect_turns, expect_whole, outage, scene
from record import expect, now
from sick_hosts import fill_a_group

BACKUPS = "while it runs", "at a clean stop", "beside a dead host", "left behind by a move"


async def back_up(nemesis: Nemesis, how: str, a: int, b: int) -> None:
    cell = nemesis.cell
    if how == "while it runs":
        await cell.back_up(b)
    elif how == "left behind by a move":  # The original and its restart marker still match each other.
        async with scene(nemesis, "a move of a data directory", b):
            await cell.stop(b)
            await asyncio.to_thread(shutil.copytree, cell.disk(b) / "data", cell.disk(b) / "moved")
            cell.data_of[b] = "moved"
            await cell.start(b)
    else:  # The copy is just what B's restart marker vouched for, at that time.
        dead = [a] if how == "beside a dead host" else []
        async with scene(nemesis, f"a backup {how}", b, *dead):
            await gather(*map(cell.stop, dead), sleep(len(dead)))
            await cell.stop(b, signal.SIGTERM)
            await cell.back_up(b)
            await gather(*map(cell.start, [b, *dead]))


async def try_every_start(cell: Cell, b: int, c: int) -> None:
    """By its second start an old disk matches its marker, and a clean stop must not make it current either."""
    await gather(cell.start(b), sleep(1.5))
    await cell.stop(b)
    await gather(cell.start(b), sleep(1.5))
    await cell.stop(b, signal.SIGTERM)
    cell.reboot(b)
    await gather(cell.start(b), sleep(1.5))
    await gather(cell.stop(b), cell.stop(c))
    await gather(cell.start(b), cell.start(c), sleep(1.5))


async def old_disk(nemesis: Nemesis, how: str) -> None:
    cell = nemesis.cell
    a, b, c = nemesis.random.sample(cell.hosts, 3)
    await back_up(nemesis, how, a, b)
    async with scene(nemesis, f"an old disk, {how}", a, b, c):
        async with nemesis.during("isolate", c):
            await sleep(2)
            await gather(cell.stop(a), cell.stop(b))
            if cell.data_of.pop(b) == "moved":
                await asyncio.to_thread(shutil.rmtree, cell.disk(b) / "moved")
            else:
                await cell.replace_disk(b, backup=True)
        async with nemesis.sealed():
            await try_every_start(cell, b, c)
        await cell.start(a)


async def founded_by_two(nemesis: Nemesis, forgetful: str) -> None:
    """C has never heard of the match's group, and B's old disk is from before it was founded."""
    cell = nemesis.cell
    a, b, c = nemesis.random.sample(cell.hosts, 3)
    async with scene(nemesis, f"a {forgetful} forgets its group", a, b, c):
        await gather(cell.stop(c), sleep(1))
        await cell.back_up(b)
        for attempt in range(20):
            room = await fill_a_group(nemesis, f"a forgetful {forgetful} {attempt}", [a, b])
            if ((await room.locate())[0] == b) == (forgetful == "founder"):
                break
        await sleep(1)
        await gather(cell.stop(a), cell.stop(b))
        await cell.replace_disk(b, backup=True)
        async with nemesis.sealed():
            await gather(cell.start(b), cell.start(c), sleep(4))
            await gather(ask_about(room, b), ask_about(room, c))
        await cell.start(a)


async def expect_a_stop(nemesis: Nemesis, host: int) -> None:
    """Within 30 s every live match's 503 must name a group that health names, and so again after a new search."""
    cell, rooms = nemesis.cell, nemesis.backend.live()

    async def unexplained() -> list[object]:
        code, view = await cell.http(host, "GET", "/v1/cluster")
        named = stopped_groups(view["problems"] if code == 200 else [])
        words = tuple(f"group {group} and its matches have stopped" for group in named)
        answers = await gather(*(cell.http(host, "GET", room.path, timeout=3) for room in rooms))
        return [(code, it, named) for code, it in answers if code != 503 or not it["message"].startswith(words)]

    deadline = now() + 30_000
    while await unexplained() and now() < deadline:
        await sleep(0.2)
    await sleep(6)
    wrong = await unexplained()
    expect("Q63", not wrong, f"a group that may have lost a turn did not say that it has stopped: {wrong[:1]}")


async def two_old_disks(nemesis: Nemesis) -> None:
    """Two hosts go back in time together. They agree with each other, and must still wait for the third.

    A has every turn, but cannot know that they saved no more. So the groups must then wait for an operator too.
    """
    cell, backend = nemesis.cell, nemesis.backend
    a, b, c = nemesis.random.sample(cell.hosts, 3)
    backend.spawn(give_up_traceless_groups(backend))
    async with scene(nemesis, "two old disks at once", a, b, c):
        await gather(cell.stop(b), cell.stop(c))
        await gather(cell.back_up(b), cell.back_up(c))
        await gather(cell.start(b), cell.start(c))
        await expect_whole(nemesis, "two backups")
        await sleep(2)
        await cell.stop(c)
        await expect_turns(nemesis, "a kill")
        floors, safe = await sound_turns(backend), results_before(now() - 4000)
        lose_keys(nemesis, floors, before=inf)
        await gather(cell.stop(a), cell.stop(b))
        staked = put_at_stake([room for room in backend.rooms.values() if room.name not in safe], floors, "sealed")
        live = backend.live()
        async with outage(live):
            await gather(cell.replace_disk(b, backup=True), cell.replace_disk(c, backup=True))
            await gather(cell.start(b), cell.start(c), sleep(1.5))
            await cell.stop(b)
            await try_every_start(cell, b, c)
            await cell.start(a)
            await expect_a_stop(nemesis, a)
        await do_as_health_says(nemesis, a)
        lose_keys(nemesis, floors, before=now())
        await learn_fates(backend, staked, 30)
        spared = [room.name for room in live if not room.ending]
        expect("Q112", not spared, f"{spared} play on in a sealed group")
    await expect_health(cell, "Q63", "the commands that it asked for", two_disks_lost=True)


async def old_disks(nemesis: Nemesis) -> None:
    for how in BACKUPS:
        await old_disk(nemesis, how)
        await nemesis.recovery()
    for forgetful in ("founder", "joiner"):
        await founded_by_two(nemesis, forgetful)
        await nemesis.recovery()
    await two_old_disks(nemesis)
