"""The backend's inputs, assignments, signals, suspensions and forks, amid overlapping faults."""

import asyncio
from asyncio import gather, sleep
from typing import Any

import wire
from backend import TTL_S, Backend, Room
from clients import Client
from machines import Cell
from nemesis import Nemesis
from probes import insist
from record import expect, now, wait_for

Heard = dict[tuple[str, str], int]  # the turn that the answer named, for each kind of item and its bytes


class Signaller(Client):
    """Speaks version 2. Each of its signals says who sent it and whom it names."""

    signal_due = 0.0

    def __init__(self, *arguments: Any, **how: Any) -> None:
        self.signals: set[bytes] = set()
        super().__init__(*arguments, **how)

    def act(self) -> None:
        super().act()
        if now() > self.signal_due:
            self.signal_due, to = now() + 150, self.random.randrange(1, 2 ** len(self.room.cast))
            self.send(wire.signal(to, bytes([self.seat, to]) + self.random.randbytes(8)))

    def receive(self, link: Any, message: Any) -> None:
        if message.data[0] != wire.SIGNAL:
            super().receive(link, message)
            return
        _, sender, payload = message.u8(), message.u8(), bytes(message.sized())
        is_named = self.seat is not None and payload[1] >> self.seat & 1
        self.expect("Q136", is_named and sender == payload[0], f"got {payload.hex()} as a signal of seat {sender}")
        self.expect("Q136", payload not in self.signals, f"got the signal {payload.hex()} twice")
        self.signals.add(payload)


async def twice(cell: Cell, path: str, body: dict[str, Any], key: str) -> list[tuple[int, Any]]:
    """Two callers at once see one request through, at any nodes."""
    return list(await gather(*(insist(cell, "POST", path, body, {"Idempotency-Key": key}) for _ in range(2))))


async def tell(cell: Cell, path: str, body: dict[str, Any], item: tuple[str, str], heard: Heard) -> None:
    answers = await twice(cell, path, body, " ".join(item))
    said = [answer["turn"] if code == 200 else f"{code} {answer}" for code, answer in answers]
    if expect("Q135", said[0] == said[1] and answers[0][0] == 200, f"one request to {path} got {said}"):
        heard[item] = answers[0][1]["turn"]


async def turns_of(cell: Cell, path: str) -> list[Any]:
    await insist(cell, "POST", f"{path}/end")
    return list(wire.read_replay((await insist(cell, "GET", f"{path}/replay?codec=plain"))[1])[2])


def expect_once(name: str, turns: list[Any], heard: Heard) -> None:
    found = [((kind, value), turn.n) for turn in turns for kind, value in turn.events if kind in wire.OF_THE_BACKEND]
    odd = set(found) ^ set(heard.items())
    expect("Q135", not odd and len(found) == len(heard), f"the answers and the replay of {name} differ in {odd}")


async def backfill(cell: Cell, name: str) -> None:
    """A seat changes hands again and again. Nobody plays, so the match is in no history."""
    body = {"spec": {"seats": 3, "drop_after_s": 3600, "abandon_after_s": 3600}, "players": ["ann", "bob", None]}
    _, made = await insist(cell, "POST", "/v1/matches", body, {"Idempotency-Key": name})
    path, heard = f"/v1/matches/{made['status']['id']}", Heard()
    await insist(cell, "POST", f"{path}/start")
    for count in range(10):
        newcomer = {"player": f"newcomer {count}", "data": f"{count:02x}"}
        await tell(cell, f"{path}/seats/2/assign", newcomer, ("Assigned", newcomer["data"]), heard)
        seat = (await insist(cell, "GET", path))[1]["result"]["seats"][2]
        expect("Q135", seat["player"] == newcomer["player"], f"{name} was given to {newcomer}, and has {seat}")
        await insist(cell, "POST", f"{path}/seats/2/remove", {"pass_generation": seat["pass_generation"]})
        await sleep(0.2)
    expect_once(name, await turns_of(cell, path), heard)


async def fork(parent: Room, key: str, body: dict[str, Any]) -> tuple[str, int] | None:
    cell, had = parent.cell, parent.top + 1
    answers = await twice(cell, f"{parent.path}/fork", body | {"label": "fork", "ticket_ttl_s": TTL_S}, key)
    said = [answer["status"]["id"] if code == 201 else f"{code} {answer}" for code, answer in answers]
    if not expect("Q137", said[0] == said[1] and answers[0][0] == 201, f"the fork {key} got {said}"):
        return None
    turns = answers[0][1]["status"]["parent"]["turns"]
    expect("Q137", turns == body.get("turns", max(turns, 0 if parent.ending else had)), f"{key} has {turns} turns")
    _, listed = await insist(cell, "GET", f"{parent.path}/forks")
    expect("Q137", said[0] in str(listed), f"the fork {key} is not among its parent's: {listed}")
    return f"/v1/matches/{said[0]}", turns


async def evening(backend: Backend, name: str) -> None:
    """A recorded match gets signals and the backend's inputs. It is forked live, suspended, and forked again."""
    cell, room, heard = backend.cell, Room(backend, name, [Signaller] * 3, snapshot_every_turns=20), Heard()
    room.visitor = Signaller
    await room.open()
    await room.until(lambda: room.top > 10)
    backend.spawn(room.visit(5))
    for count in range(15):
        payload = f"{count:04x}"
        await tell(cell, f"{room.path}/inputs", {"payload": payload}, ("BackendInput", payload), heard)
        await sleep(0.2)
    forks = [await fork(room, f"{name} live", {}), await fork(room, f"{name} rewound", {"turns": room.top // 2})]
    room.begin_to_end()
    code, status = await room.order("end", "/suspend")
    expect("Q137", code == 200 and status["suspended"], f"the suspension of {name} got {code} {status}")
    await wait_for(lambda: "Ended" in room.events, 5)
    backend.lives.append(backend.spawn(room.disperse()))
    forks.append(resumed := await fork(room, f"{name} resumed", {}))
    turns = await turns_of(cell, room.path)
    expect_once(name, turns, heard)
    lost = [turn.n for turn in turns[resumed[1] :] if turn.inputs] if resumed else []
    expect("Q137", not lost, f"the fork of suspended {name} lacks the inputs of the turns {lost}")
    for path, count in filter(None, forks):
        expect("Q137", (await turns_of(cell, path))[:count] == turns[:count], f"{path} does not begin as {name} does")


async def seats(nemesis: Nemesis) -> None:
    backend, over = nemesis.backend, asyncio.Event()
    backend.speaks_version_2 = True

    async def lane(number: int) -> None:
        while not over.is_set():
            name = f"evening {number}.{now():.0f}"
            await (evening(backend, name) if number else backfill(backend.cell, name))

    lanes = gather(*map(lane, range(5)))
    for _ in range(3):
        async with nemesis.storm():
            await sleep(20)
        await nemesis.recovery()
        await sleep(5)
    over.set()
    await lanes
