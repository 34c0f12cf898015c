"""Lines of forks that players join, whose seats change hands, while nodes and the store fail.

The script only acts and records. fork_checks.py works out from the record what each match's seats must be.
"""

import asyncio
import random
import signal
from asyncio import gather, sleep
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from math import inf
from typing import Any

import wire
from backend import TTL_S, Backend, Room
from clients import Client
from machines import BUCKET, Cell, address
from nemesis import Nemesis, both_ways
from probes import converse
from record import expect, note, now, say, wait_for, write

SEATS = 4
OUTAGES = "killed", "hung", "cut off"
RESULTS_S = 30  # from the store's return, until the feed has what ended meanwhile
SNAPSHOT_WAIT_MS = {"hung": 2000, "cut off": 2000, "killed": 5000}  # P13: for a snapshot that only the store has


def use_tls_store(cell: Cell, _: random.Random) -> None:
    cell.archive = f"ironfield://{address(BUCKET)}:{cell.bucket_port}"


class Branch(Room):
    """A recorded match whose seats change hands. Seat 0 keeps its player, who is held to the promises about time."""

    def __init__(
        self, backend: Backend, name: str, parent: "Branch | None" = None, turns: int = 0, **body: Any
    ) -> None:
        super().__init__(backend, name, [Client] * SEATS, snapshot_every_turns=20, drop_after_s=3600)
        self.parent, self.body, self.chance = parent, body, random.Random(f"{name} {backend.seed}")
        self.log: dict[int, Any] = {n: parent.log[n] for n in range(turns)} if parent else {}
        self.suspension = False
        self.unsure: set[int] = set()  # the turns at which a substitution may have been saved
        self.in_play: set[int] = set()
        self.seated: dict[int, Client] = {}
        self.joints: set[int] = parent.joints | {turns} if parent else set()  # where its line was forked
        if parent:
            self.spec, self.preloaded = parent.spec, turns
            self.past = (
                bytes(10) + wire.sized(b"") + b"".join(wire.sized(t.raw) for t in self.log.values()) + bytes(32),
            )
        note("branch", room=name, parent=parent and parent.name, turns=turns, players=body.get("players"))

    def creation(self, op: str = "create") -> Any:
        key, body = {"Idempotency-Key": self.name}, {"label": f"audit {self.name}", "ticket_ttl_s": TTL_S, **self.body}
        if op == "clash":
            return super().creation(op)
        if self.parent:
            whole = {} if self.parent.is_suspended() else {"turns": self.preloaded}
            return op, self, "POST", f"{self.parent.path}/fork", body | whole, key
        return op, self, "POST", "/v1/matches", body | {"spec": self.spec}, key

    def is_suspended(self) -> bool:
        return bool(self.ending and self.suspension)

    def take_seats(self, answer: Any, *_: Any, **__: Any) -> list[Client]:
        self.seats = answer["status"]["result"]["seats"]
        for seat, ticket in enumerate(self.passes):
            if ticket and self.seats[seat]["removed"]:
                self.backend.spawn(self.try_pass(ticket))
            elif ticket:
                self.seat_player(seat, ticket)
        return list(self.seated.values())

    async def try_pass(self, ticket: Any) -> None:
        frames, _ = await converse(
            self.cell, self.chance.choice(self.cell.nodes), wire.hello(ticket["ticket"], 0, 0), 1
        )
        is_welcomed = any(frame[0] == wire.WELCOME for frame in frames)
        expect("Q141", not is_welcomed, f"{self.name} welcomed the removed player of seat {ticket['seat']}")

    def seat_player(self, seat: int, ticket: Any) -> None:
        traits = {"slow": True} if seat else {}
        is_late = bool(self.parent or self.players)
        self.seated[seat] = Client(self, ticket, is_late, self.seats[seat]["pass_generation"], **traits)

    def saw(self, turn: Any, events: Any) -> None:
        super().saw(turn, events)
        if turn.n in self.log:
            return
        self.log[turn.n] = turn
        for event, value in turn.events:
            if event == "Started":
                self.in_play |= {seat for seat in range(SEATS) if value >> seat & 1}
            elif event == "Joined":
                self.in_play.add(value)
            elif event == "Left":
                self.in_play.discard(value)

    async def settle(self) -> None:
        """Waits until the turns show exactly the seated players in play, and seat 0 has them all."""
        await self.until(lambda: self.in_play == self.seated.keys() and all(c.ready for c in self.seated.values()))
        top = self.top + 2
        await self.until(lambda: self.seated[0].next > top)

    def substitutable(self, seat: int) -> bool:
        """The documents do not say which of several substitutes a rewind lists."""
        return [it["exit"] for it in self.seats[seat]["occupants"][-2:-1]] != ["substituted"]

    async def change(self, seat: int) -> None:
        """Fills the seat if it is vacant, and otherwise removes or substitutes its player."""
        former, generation = self.seated.get(seat), self.seats[seat]["pass_generation"]
        op = (
            "assign"
            if not former
            else "reissue"
            if self.substitutable(seat) and self.chance.random() < 0.4
            else "remove"
        )
        if op == "remove" and len(self.seated) < 3:
            return
        player = f"{op} {self.name} {self.top}"
        body = {"player": player, "ticket_ttl_s": TTL_S} if op != "remove" else {}
        body |= {"pass_generation": generation} if former else {"data": f"{self.top:08x}"}
        note("seat", room=self.name, op=op, seat=seat, player=player, turns=(before := self.top + 1))
        request = "POST", f"{self.path}/seats/{seat}/{op}", body, {"Idempotency-Key": player}
        _, answer = await self.backend.insist(op, self, *request, seat=seat, player=player, revokes=generation)
        _, status = await self.backend.insist("status", self, "GET", self.path)
        self.seats = status["result"]["seats"]
        self.unsure.update(range(before, status["room"]["turns"] + 1) if op == "reissue" else ())
        if former:  # It goes on trying its pass for a while, like a thief.
            asyncio.get_running_loop().call_later(2, self.seated.pop(seat).leave, True)
        if "pass" in answer:
            self.seat_player(seat, answer["pass"])
        await self.settle()

    async def play(self, changes: int) -> None:
        await self.open(at_once=self.chance.choice([1, 2]))
        if not self.id:
            raise Refused
        began = now()
        await self.until(lambda: self.in_play)
        how, until = self.backend.store_outage
        if self.parent and until > began:
            write("pause", began, room=self.name)
            write("resume", min(now(), began + SNAPSHOT_WAIT_MS[how]), room=self.name)
        await self.settle()
        for _ in range(changes):
            await sleep(self.chance.uniform(0, 1.5))
            await self.change(self.chance.randrange(1, SEATS))
            if self.chance.random() < 0.3:
                self.backend.spawn(self.order("save", "/save"))

    async def close(self, suspend: bool) -> None:
        self.suspension = suspend
        if suspend:
            self.mark("pause")
        self.begin_to_end()
        await self.order("end", "/suspend" if suspend else "/end", suspends=suspend)
        await self.disperse()

    def pick_turn(self) -> int:
        """Most often the turn before or after a change of seats."""
        last = next((n for n, turn in sorted(self.log.items()) if "Ending" in dict(turn.events)), self.seated[0].next)
        if self.is_suspended():
            return int(last)
        changes = [n for n, turn in self.log.items() if {"Assigned", "Left"} & dict(turn.events).keys()]
        near = [n + step for n in changes for step in (0, 1)]
        choices = self.chance.choice([near, near, [last], range(1, last)])
        return int(self.chance.choice([n for n in choices if n <= last and n not in self.joints] or [last]))

    async def fork(self, name: str) -> "Branch":
        """Half of the forks at a match's last turn substitute, open or fill a seat."""
        turns, body = self.pick_turn(), {}
        is_current = all(n < turns for n, turn in self.log.items() if {"Assigned", "Left"} & dict(turn.events).keys())
        if is_current and turns > self.preloaded and turns not in self.unsure and self.chance.random() < 0.5:
            seat, players = self.chance.randrange(1, SEATS), [it["player"] for it in self.seats]
            may_name = self.seats[seat]["open"] or seat in self.seated and self.substitutable(seat)
            may_open = len(self.seated.keys() - {seat}) > 1
            choices = [f"named by {name}"] * may_name + [None] * may_open
            players[seat] = self.chance.choice(choices or [players[seat]])
            body = {"players": players}
        child = Branch(self.backend, name, self, turns, **body)
        await child.play(self.chance.randrange(3))
        return child


class Refused(Exception):
    """A match was not made. The record has the answer."""


async def family(backend: Backend, name: str, over: asyncio.Event) -> None:
    """A match, and up to four generations of forks. A parent is live, ended or suspended."""
    room = Branch(backend, name, players=["ann", "bob", "cat", None])
    with suppress(Refused):
        await room.play(4)
        for depth in range(4):
            if over.is_set():
                break
            fate = room.chance.choice(["live", "live", "ended", "suspended"])
            if fate != "live":
                await room.close(suspend=fate == "suspended")
            parent, room = room, await room.fork(f"{name}.{depth}")
            if fate == "live":  # What happens to it from now on must not reach the fork.
                await parent.change(parent.chance.randrange(1, SEATS))
                await parent.close(suspend=False)
    if not room.ending:
        await room.close(suspend=False)


@asynccontextmanager
async def store_outage(nemesis: Nemesis, how: str) -> AsyncIterator[None]:
    cell, began, paths = nemesis.cell, now(), both_ways([BUCKET], nemesis.cell.nodes)
    say(f"  the store is {how}")
    nemesis.backend.store_outage = how, inf
    if how == "cut off":
        await cell.drop(paths, 1)
    else:
        cell.store.send_signal(signal.SIGKILL if how == "killed" else signal.SIGSTOP)
    yield
    if how == "cut off":
        await cell.drop(paths, -1)
    elif how == "hung":
        cell.store.send_signal(signal.SIGCONT)
    else:
        cell.store.wait()
        cell.start_store()
    nemesis.backend.store_outage = how, now()
    note("store outage", began, until=now(), how=how)


async def upload_beside_forks(nemesis: Nemesis) -> None:
    """A node has all the forks in progress that it allows, and they wait for the store. An upload must not."""
    cell, backend, parent = nemesis.cell, nemesis.backend, nemesis.backend.rooms["late lies"]
    node = nemesis.random.choice(cell.nodes)
    for _ in range(4):
        backend.spawn(cell.http(node, "POST", f"{parent.path}/fork", {"label": "unplayed"}))
    await sleep(1)
    replay = wire.invent_replay(parent.spec, 20)[0]
    code, answer = await cell.http(node, "POST", "/v1/matches/from-replay", replay, timeout=2)
    expect("Q138", code == 201, f"beside four forks that wait for the store, an upload got {code} {answer}")


async def store_alone(nemesis: Nemesis, how: str) -> None:
    """The outage excuses nothing, and a leader that is killed during it only P8's 2 s."""

    async def fail() -> None:
        async with store_outage(nemesis, how):
            await sleep(14)

    outage = asyncio.create_task(fail())
    await sleep(1)
    await gather(sleep(7), upload_beside_forks(nemesis))
    host = nemesis.pick(nemesis.cell.hosts)
    async with nemesis.single(host):
        await nemesis.harm("kill", host, 3.0)
        await outage
    note("results due", within_s=RESULTS_S)


async def store_and_power(nemesis: Nemesis, how: str) -> None:
    """Every host loses power while the store is out. Nothing may resume before the store does, and all must after."""
    cell = nemesis.cell
    async with nemesis.several(), store_outage(nemesis, how):
        await sleep(nemesis.random.uniform(0, 4))
        began = now()
        await gather(*map(cell.cut_power, cell.hosts))
        async with nemesis.sealed():
            await gather(*map(cell.start, cell.hosts), sleep(7))
            code, view = await cell.http(nemesis.random.choice(cell.hosts), "GET", "/v1/cluster")
        note("awaited the store", problems=view["problems"] if code == 200 else [f"{code} {view}"])
        note("fault", began, until=now(), what="power", nodes=list(cell.hosts))
    stuck = await nemesis.stuck()
    expect("Q140", not stuck, f"30 s after a power cut and the return of a store that was {how}, {stuck} stood still")
    await nemesis.recovery()


async def forks(nemesis: Nemesis) -> None:
    backend, chance, over = nemesis.backend, nemesis.random, asyncio.Event()
    backend.speaks_version_2 = True

    async def lane(number: int) -> None:
        for count in range(1000):
            if not over.is_set():
                await family(backend, f"line {number}.{count}", over)

    lanes = gather(*map(lane, range(5)))
    await sleep(8)
    for how in chance.sample(OUTAGES, 3):
        await store_alone(nemesis, how)
        await sleep(4)
    await sleep(RESULTS_S - 4)
    for how in chance.sample(OUTAGES, 3):
        await store_and_power(nemesis, how)
        await sleep(4)
    for how in chance.sample(OUTAGES, 3):
        async with nemesis.storm():
            await sleep(chance.uniform(2, 6))
            async with store_outage(nemesis, how):
                await sleep(chance.uniform(1, 6))
            await sleep(4)
        await nemesis.recovery()
        await sleep(4)
    over.set()
    await wait_for(lanes.done, 60)
    waiting = [room.name for room in backend.rooms.values() if isinstance(room, Branch) and not room.ending]
    if expect("Q1", lanes.done(), f"60 s after the last fault, a line of forks still waited, with {waiting} live"):
        await lanes
