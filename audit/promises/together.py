"""One evening of a league that nobody tends: machines starve, die, join and are destroyed, and a cell is lost.

The script acts and records, and together_checks.py judges.
"""

import asyncio
import random
import sys
from asyncio import gather, sleep
from collections import deque
from math import inf
from typing import Any

import wire
from backend import TTL_S, Backend, Room
from clients import Client, Hedger
from forks import OUTAGES, store_outage, use_tls_store
from lean import Lean
from losses import Floors, learn_fates, lose_keys, put_at_stake, results_before, sound_turns
from machines import HERE, Cell
from nemesis import Nemesis
from probes import admin
from record import expect, note, now, say, wait_for, write
from removals import order

REMOVE_AFTER_S = 25
FLAGS = "--rooms-per-group=4", "--compact-every-s=4", "--linger-s=4", "--replace-after-s=6"
FLAGS_OF_TOGETHER = *FLAGS, f"--remove-after-s={REMOVE_AFTER_S}"
DOOMED = 6, 7, 8  # the hosts of cell 1
COPY_LAG_S = 35  # "all but about its last 30 s of turns"
MIXED = [Lean, Client, Lean, Hedger]


def plan_together(cell: Cell, chance: random.Random) -> None:
    """The regions keep the bots' matches in cell 0, whose gateways they call."""
    use_tls_store(cell, chance)
    for node in range(1, 23):
        cell.later_cells[node] = int(node in DOOMED)
        cell.flags_of[node] = [f"--machine=machine{node}"]
    for node in cell.nodes:
        cell.flags_of[node].append("--region=us" if node in DOOMED else "--region=eu")


class Placed(Room):
    def __init__(self, backend: Backend, name: str, cell: int, **settings: int) -> None:
        super().__init__(backend, name, MIXED, **settings)
        self.number, self.visitor = cell, Lean

    def creation(self, op: str = "create") -> Any:
        *request, body, key = super().creation(op)
        return *request, body | {"cell": self.number}, key


class Sequel(Room):
    """The fork of an aborted match, with the same players."""

    def __init__(self, backend: Backend, parent: Room, file: bytes) -> None:
        super().__init__(backend, f"sequel of {parent.name}", parent.cast)
        _, self.spec, turns = wire.read_replay(file)
        self.parent, self.preloaded, self.past = parent, len(turns), (file,)
        note("sequel", room=self.name, parent=parent.id, turns=len(turns))

    def creation(self, op: str = "create") -> Any:
        if op == "clash":
            return super().creation(op)
        players = [f"p{seat}" for seat in range(len(self.cast))]
        body = {"label": f"audit {self.name}", "players": players, "ticket_ttl_s": TTL_S}
        return op, self, "POST", f"{self.parent.path}/fork", body, {"Idempotency-Key": self.name}


async def go_on(backend: Backend, parent: Room) -> None:
    code, file = await backend.insist(*parent.download("replay"))
    if expect("Q114", code == 200, f"the replay of {parent.name} got {code} {file}"):
        room = await Sequel(backend, parent, file).open()
        is_on = await wait_for(lambda: room.top > room.preloaded + 5, 30)
        expect("Q23", is_on, f"{room.name} got to turn {room.top}, from {room.preloaded}")


async def view(cell: Cell) -> Any:
    while True:
        code, answer = await cell.http(random.choice(cell.gateways), "GET", "/v1/cluster", timeout=20)
        if code == 200:
            return answer
        await sleep(0.1)


async def nodes_of(cell: Cell) -> dict[int, Any]:
    return {node["info"]["id"]: node for node in (await view(cell))["nodes"]}


async def places(cell: Cell) -> dict[str, set[int]]:
    return {group["id"]: set(group["replicas"]) for group in (await view(cell))["groups"]}


def party_of(cell: Cell, node: int) -> int:
    return int(next(party for party in cell.nodes if cell.id_of(party) == node))


async def starve(nemesis: Nemesis, room: Room) -> None:
    """It excuses what a death would, and the store's outage beside it nothing."""
    cell, (host, *_) = nemesis.cell, await room.locate()
    async with nemesis.single(host), store_outage(nemesis, nemesis.random.choice(OUTAGES)):
        say(f"  host {host} is starved")
        began, shunned_at = now(), None
        thief = cell.spawn("thief", sys.executable, "-B", HERE / "thief.py", cell.processes[host].pid, 12)
        while thief.poll() is None:
            node = (await nodes_of(cell))[host]
            shunned_at = shunned_at or (now() if node["shunned"] and not node["groups_led"] else None)
            await sleep(0.2)
        note("starved", began, until=now(), node=host, shunned_at=shunned_at)
        note("fault", began, until=now(), what="starve", nodes=[host])


async def join(cell: Cell) -> None:
    """A machine starts with no id, peer, archive or cell of its own."""
    party = max(*DOOMED, *cell.joiners) + 1
    cell.joiners.add(party)
    await asyncio.to_thread(cell.install, party)
    await cell.start(party)
    deadline = now() + 30_000
    while (got := await cell.http(party, "GET", "/v1/node", timeout=3))[0] != 200 and now() < deadline:
        await sleep(0.2)
    assert got[0] == 200, f"30 s after it was told to join, machine {party} said {got}"
    cell.twins[party] = got[1]["info"]["id"]
    say(f"  machine {party} has joined as host {cell.id_of(party)}")
    note("joined", id=cell.id_of(party), cell=got[1]["info"]["cell"])
    cell.hosts.append(party)
    cell.nodes.append(party)


async def destroy(cell: Cell, *hosts: int) -> None:
    say(f"  hosts {list(map(cell.id_of, hosts))} die for good")
    note("fault", until=1e9, what="removal", nodes=list(hosts))
    await gather(*map(cell.cut_power, hosts))
    for host in hosts:
        cell.forget(host)


async def await_removal(cell: Cell, hosts: list[int], due_s: int) -> None:
    began, ids = now(), set(map(cell.id_of, hosts))
    while (left := ids & (await nodes_of(cell)).keys()) and now() < began + 1000 * due_s:
        await sleep(0.3)
    note("removal", began, until=now(), left=sorted(left))


async def replace_and_grow(nemesis: Nemesis, room: Room) -> None:
    """No command is given. Only the death excuses a late turn: the joins, the removal and the moves do not."""
    cell, (host, *_) = nemesis.cell, await room.locate()
    async with nemesis.single(host):
        await destroy(cell, host)
        await gather(join(cell), join(cell), await_removal(cell, [host], REMOVE_AFTER_S + 30))
    began, skews, before = now(), [inf], await places(cell)
    while max(skews) > 1.2 and now() < began + 120_000:
        await sleep(1)
        hosts = [node for node in (await nodes_of(cell)).values() if node["info"]["peer_address"]]
        loads = [[host[what] for host in hosts] for what in ("rooms_held", "rooms_led")]
        skews = [max(load) * len(load) / max(1, sum(load)) for load in loads]
    say(f"  after {(now() - began) / 1000:.0f} s, the hosts hold and lead {loads}")
    moved = sum(before.get(group, replicas) != replicas for group, replicas in (await places(cell)).items())
    note("balance", began, until=now(), loads=loads, moved=moved)


async def lose_two(nemesis: Nemesis, room: Room) -> None:
    """Two hosts of a match die together. The cell must wait for them until it is told that they are destroyed."""
    cell, backend = nemesis.cell, nemesis.backend
    ids = (await room.locate())[:2]
    hosts = [party_of(cell, node) for node in ids]
    machines = [f"--machine=machine{host}" for host in hosts]
    is_taken, _ = await admin(cell, cell.gateways[0], "destroyed", *machines)
    expect("Q154", not is_taken, f"`destroyed` was taken for the running hosts {ids}")
    floors = await sound_turns(backend)
    async with nemesis.several():
        lose_keys(nemesis, floors, before=inf)
        began = now()
        await destroy(cell, *hosts)
        safe = results_before(now())
        await sleep(2)
        spared = {it["id"] for it in (await view(cell))["groups"] if not set(ids) <= set(it["replicas"])}
        ours = [it for it in backend.rooms.values() if it.name not in safe and not (it.id and it.home())]
        staked = put_at_stake([it for it in ours if not (it.id and it.group() in spared)], floors, "sealed")
        await sleep(REMOVE_AFTER_S + 3)
        listed = sorted(set(ids) & (await nodes_of(cell)).keys())
        note("silence", began, until=now(), dead=sorted(ids), listed=listed)
        await gather(admin(cell, cell.gateways[0], "destroyed", *machines), join(cell), await_removal(cell, hosts, 60))
        await learn_fates(backend, staked, 30)
        lose_keys(nemesis, floors, before=now())
        note("keys at stake", began, until=now())
        await nemesis.recovery()
    if expect("Q112", room.has_stopped, f"{room.name} lost two disks, and was not cut off"):
        await go_on(backend, room)


async def watch_turns(backend: Backend, past: deque[Floors]) -> None:
    while True:
        past.append({room.name: room.top + 1 for room in backend.rooms.values() if room.top >= 0})
        await sleep(1)


def desert(rooms: list[Room]) -> None:
    """Every edge of their passes is gone."""
    for client in (client for room in rooms for client in room.clients):
        client.leave(early=True)


async def lose_cell(nemesis: Nemesis, rooms: list[Room], past: deque[Floors]) -> None:
    """Its successor loses the store and a host during the rescue."""
    cell, backend = nemesis.cell, nemesis.backend
    async with nemesis.single(*DOOMED):
        began, floors = now(), past[0]
        cell.closing.add(1)
        cell.retired.add(1)
        await destroy(cell, *DOOMED)
        safe = results_before(now())
        await sleep(1)  # The answers that it had sent arrive.
        theirs = [room for room in backend.rooms.values() if room.id and room.home() and room.name not in safe]
        staked = put_at_stake(theirs, floors, "sealed", with_its_cell=True)
        desert(staked)
        code, answer = await order(nemesis, "POST", "/v1/cells/1/retire?accept_loss=true", 45)
        expect("Q156", code == 200, f"for 45 s the lost cell could not be given up: {answer}")
        async with store_outage(nemesis, nemesis.random.choice(OUTAGES)):
            await sleep(3)
            host, struck = nemesis.random.choice(cell.hosts), now()
            await nemesis.harm("kill", host, 3.0)
            write("fault", struck, until=now(), machines=1, majority=True)
        await learn_fates(backend, staked, 60)
        desert(staked)  # A player may have restarted meanwhile.
        write("fault", began, until=now(), machines=3, majority=False, rooms=[room.name for room in staked])
        note("keys at stake", began, until=now())
    await gather(*(go_on(backend, room) for room in rooms))


async def together(nemesis: Nemesis) -> None:
    backend, past = nemesis.backend, deque[Floors](maxlen=COPY_LAG_S + 1)
    backend.kinds = [Client, Lean, Hedger]
    backend.spawn(watch_turns(backend, past))
    ours = [Placed(backend, f"ours {rate}", 0, turn_hz=rate) for rate in (10, 30)]
    theirs = [Placed(backend, f"theirs {count}", 1) for count in range(6)]
    await gather(*(room.open() for room in ours + theirs))
    await sleep(10)  # A node is judged against its peers' last 10 s.
    await starve(nemesis, ours[0])
    await replace_and_grow(nemesis, ours[1])
    async with nemesis.storm():
        await sleep(12)
    await nemesis.recovery()
    await lose_two(nemesis, ours[0])
    await lose_cell(nemesis, list(theirs), past)
    await sleep(10)
    has_ended = await wait_for(lambda: nemesis.cell.load.poll() is not None, 90)  # Or its record would go unchecked.
    expect("Q24", has_ended, "the load tester did not finish")
