"""What several scenarios ask of a cell at one moment, outside the history."""

import asyncio
import random
import re
import subprocess
from asyncio import gather, sleep
from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager
from typing import Any

import wire
from backend import Room
from machines import Cell, address
from nemesis import Nemesis
from record import expect, note, now, say, write
from removals import give_up

DOWN = "down"


async def converse(cell: Cell, node: int, data: bytes, seconds: float) -> tuple[list[bytes], str]:
    """Sends bytes to an edge. Returns its frames, and how it ended: a Bye's reason, open, closed or down."""
    heard, ending, writer = b"", DOWN, None
    port, tls, name = (7004, None, None) if cell.is_plaintext else (7002, cell.tls, "node.ironfield.invalid")
    try:
        dialing = asyncio.open_connection(address(node), port, ssl=tls, server_hostname=name)
        reader, writer = await asyncio.wait_for(dialing, max(1, seconds))
        writer.write(data)
        ending = "closed"
        async with asyncio.timeout(seconds):
            while more := await reader.read(65536):
                heard += more
    except TimeoutError:
        ending = "open" if writer else DOWN
    except OSError:
        pass
    finally:
        if writer:
            writer.transport.abort()
    frames = wire.split_frames(heard)[0]
    return frames, next((wire.BYES[frame[1]] for frame in frames if frame[0] == wire.BYE), ending)


def turns_in(frames: list[bytes]) -> list[int]:
    return [wire.read_turn(wire.Reader(frame[1:]).sized()).n for frame in frames if frame[0] == wire.TURN]


async def insist(cell: Cell, method: str, path: str, body: Any = None, headers: Any = None) -> tuple[int, Any]:
    """For a match that is in no record."""
    while True:
        code, answer = await cell.http(random.choice(cell.nodes), method, path, body, headers or {}, 30)
        if code not in (None, 503):
            return code, answer
        await sleep(0.05)


async def expect_load(cell: Cell, node: int, clients: int) -> None:
    """A run proves nothing about load unless the bots are there."""
    views = await gather(*(cell.http(node, "GET", f"/v1/cluster?cell={number}") for number in cell.cells))
    found = sum(it["clients"] for code, view in views if code == 200 for it in view["nodes"])
    expect("Q24", found >= clients, f"the load has {found} clients, and not {clients}")


async def admin(cell: Cell, node: int, *words: str) -> tuple[bool, str]:
    """Whether that command of `ironfield admin` exits with 0, and what it prints."""
    command = [cell.binary, "admin", *words, f"--url=https://{address(node)}:7000", f"--keys={cell.keys}"]
    run = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    return run.returncode == 0, run.stdout


async def expect_health(cell: Cell, promise: str, after: str, two_disks_lost: bool = False) -> None:
    """Returns the moment that `admin health` passes, as an operator's script would.

    Only after two disks were lost together may that take `accept-damage --untraced`.
    """
    deadline = now() + 90_000
    while not (said := await admin(cell, random.choice(cell.hosts), "health"))[0] and now() < deadline:
        if two_disks_lost and re.findall(r" \[(\w+)\]$", said[1], re.MULTILINE) == ["GroupsUntraced"]:
            await admin(cell, random.choice(cell.hosts), "accept-damage", "--untraced")
        await sleep(0.05)
    expect(promise, said[0], f"90 s after {after}, health said: {said[1][-400:]}")


async def expect_whole(nemesis: Nemesis, after: str) -> None:
    cell, deadline, is_whole = nemesis.cell, now() + 30_000, False
    while not is_whole and now() < deadline:
        await sleep(0.2)
        code, view = await cell.http(random.choice(cell.hosts), "GET", "/v1/cluster", timeout=3)
        is_whole = (
            code == 200
            and [node["state"] for node in view["nodes"]] == ["ready"] * len(cell.nodes)
            and all(group["leader"] and not group["behind"] + group["waiting_for"] for group in view["groups"])
        )
    expect("Q1", is_whole, f"30 s after {after}, the cell was not whole")


async def expect_turns(nemesis: Nemesis, after: str) -> None:
    stuck = await nemesis.stuck()
    expect("Q3", not stuck, f"{stuck} stood still for 30 s after {after}")


@asynccontextmanager
async def scene(nemesis: Nemesis, name: str, *nodes: int) -> AsyncIterator[None]:
    """Faults of these nodes, which excuse only 2 s if it is one. Within 30 s of their end, all must be well."""
    say(f"{name}: {list(nodes)}")
    began = now()
    async with nemesis.single(*nodes) if len(nodes) == 1 else nemesis.several():
        yield
        note("fault", began, until=now(), what=name, nodes=list(nodes))
        checks = gather(expect_whole(nemesis, name), expect_turns(nemesis, name))
    await checks
    await sleep(0.5)


@asynccontextmanager
async def outage(rooms: Iterable[Room]) -> AsyncIterator[None]:
    """These matches have no majority that may save, so no turn of theirs may close."""
    began = now()
    yield
    for room in rooms:
        write("outage", began, until=now(), room=room.name)


async def ask_about(room: Room, node: int) -> None:
    """The checker judges the answers: a node may say nothing, or the truth."""
    backend = room.backend
    asked = [backend.ask("status", room, "GET", room.path, node=node), backend.ask(*room.creation(), node=node)]
    await asyncio.wait([backend.spawn(call) for call in asked], timeout=3)


async def replace(nemesis: Nemesis, host: int, among: list[int]) -> None:
    await give_up(nemesis, host, among)
    nemesis.given_up.add(host)
    deadline, is_replaced = now() + 60_000, False
    while not is_replaced and now() < deadline:
        await sleep(0.2)
        code, view = await nemesis.cell.http(random.choice(among), "GET", "/v1/cluster")
        is_replaced = code == 200 and all(
            len(group["replicas"]) == 3 and host not in group["replicas"] and not group["behind"]
            for group in view["groups"]
        )
    expect("Q20", is_replaced, f"60 s after host {host} was given up, a group still counted on it")
