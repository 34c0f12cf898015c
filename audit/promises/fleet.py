"""Scenarios in which cells, hosts and gateways come and go, as they do in a league's day."""

import asyncio
import random
import signal
from asyncio import gather, sleep
from collections import defaultdict
from typing import Any
from urllib.parse import quote

from backend import Backend
from machines import Cell
from moves import add_cell, empty_cell, expect_an_heir, stop_cell
from nemesis import Nemesis
from readers import keep_viewing, start_cache, start_readers
from record import expect, note, now, say, wait_for
from removals import order

REMOVED = 3  # the status with which a removed host exits


class Creates:
    """Sends keys to several nodes at once and again later, or else just once."""

    def __init__(self, backend: Backend) -> None:
        self.backend, self.cell = backend, backend.cell
        self.regions: dict[str, str | None] = {}
        self.ids: dict[str, set[str]] = defaultdict(set)
        self.made_nothing: set[str] = set()

    async def send(self, key: str, region: str | None) -> bool:
        """Returns whether the answer says that it made nothing."""
        body = {"spec": {"start_timeout_s": 1, "abandon_after_s": 1}, "label": key} | (
            {"region": region} if region else {}
        )
        node, began = random.choice(self.cell.nodes), now()
        code, answer = await self.cell.http(node, "POST", "/v1/matches", body, {"Idempotency-Key": key})
        match = answer["status"]["id"] if code == 201 else None
        note("keyed", began, until=now(), key=key, region=region, node=node, code=code, answer=match or answer)
        if match:
            self.ids[key].add(match)
            expect("Q128", region != "us" or int(match[:4], 16) != 0, f"{key} named us, and is in cell 0")
        return code == 503 and answer.get("unreachable_cell") is not None

    async def send_once(self, key: str, region: str | None) -> None:
        if await self.send(key, region):
            self.made_nothing.add(key)

    async def run(self) -> None:
        while True:
            key = f"keyed-{len(self.regions)}"
            self.regions[key] = random.choice([None, None, "eu", "us"])
            self.backend.spawn(self.send_once(f"{key}-once", self.regions[key]))
            known = list(self.regions)
            for it in (key, key, random.choice(known), random.choice(known[-30:])):
                self.backend.spawn(self.send(it, self.regions[it]))
            await sleep(0.15)

    async def judge(self) -> None:
        """Counts the matches that no answer named, too."""
        for path, field, cursor in [
            ("/v1/matches?search=keyed", "matches", "after"),
            *((f"/v1/feed?cell={number}", "events", "cursor") for number in self.cell.cells),
        ]:
            place, deadline = "", now() + 30_000
            while expect("Q127", now() < deadline, f"{path} could not be read"):
                code, page = await self.cell.http(random.choice(self.cell.hosts), "GET", path + place)
                if code == 200:
                    for status in (it.get("status", it) for it in page[field]):
                        if status["label"].startswith("keyed"):
                            self.ids[status["label"]].add(status["id"])
                    if not page[field] or not (more := page.get("cursor") or page.get("next")):
                        break
                    place = f"&{cursor}={quote(more)}"
        for key, ids in self.ids.items():
            kept = [match for match in ids if int(match[:4], 16) not in self.cell.retired]
            expect("Q127", len(kept) <= 1 and len(ids) - len(kept) <= 1, f"{key} has made {ids}")
        for key in self.made_nothing:
            expect("Q127", key not in self.ids, f"the only try of {key} got `unreachable_cell`, and made a match")
        say(f"{len(self.ids)} keys have a match, and {len(self.made_nothing)} single tries got `unreachable_cell`")


def plan_regions(cell: Cell, _: random.Random) -> None:
    """For the hosts of the cells that will be added."""
    for host in range(7, 13):
        cell.flags_of[host] = ["--region=eu" if host < 10 else "--region=us"]


async def lose_cell(nemesis: Nemesis, kind: str, number: int) -> None:
    cell = nemesis.cell
    first, *rest = nodes = [node for node in cell.nodes if cell.cell_of(node) == number]
    faults = (
        [nemesis.harm(kind, first, 7.0, rest)] if kind == "split" else [nemesis.harm(kind, it, 7.0) for it in nodes]
    )
    outage, parted = gather(*faults), set(cell.nodes) - set(nodes)
    await sleep(1.5)

    async def list_at(node: int) -> None:
        """A host that was added after a split is on neither side, so it may reach the cell. It may not pretend to."""
        live = [room for room in nemesis.backend.live() if room.home() == number]
        code, page = await cell.http(node, "GET", "/v1/matches?search=nobody", timeout=5)
        is_named = code == 200 and (number in page["unreachable_cells"] or node not in parted)
        expect("Q128", is_named, f"without cell {number}, a listing at node {node} got {code} {page}")
        for room in live[:1] if node not in parted else []:
            code, page = await cell.http(node, "GET", f"/v1/matches?search={room.id}", timeout=5)
            is_true = code == 200 and (page["matches"] or number in page["unreachable_cells"] or room.ending)
            expect("Q128", is_true, f"new node {node} neither listed {room.id} nor named its cell: {code} {page}")

    await gather(*(list_at(node) for node in cell.nodes if node not in nodes))
    await outage


async def give_region(nemesis: Nemesis, number: int, region: str) -> None:
    for host in nemesis.cell.hosts_of(number):
        nemesis.cell.flags_of[host] = [f"--region={region}"]
        await nemesis.harm("sigterm", host, 0.1)
        await sleep(1.5)


async def regions(nemesis: Nemesis) -> None:
    """Cells get regions, and are added, lost for a while, moved, closed and retired, under retried creates."""
    backend, creates = nemesis.backend, Creates(nemesis.backend)
    creating = backend.spawn(creates.run())
    start_readers(backend)
    async with nemesis.several():
        await gather(give_region(nemesis, 0, "eu"), give_region(nemesis, 1, "us"))
        await lose_cell(nemesis, "freeze", 1)
        await gather(lose_cell(nemesis, "split", 0), add_cell(nemesis, 2))
        await order(nemesis, "POST", "/v1/cells/1/close", 30, (200, 409))
        async with nemesis.storm():
            adding = backend.spawn(add_cell(nemesis, 3))
            await give_region(nemesis, 2, "us")
            await sleep(5)
        await adding
        await lose_cell(nemesis, "power", 2)
        if await empty_cell(nemesis):
            await stop_cell(nemesis)
            code, answer = await order(nemesis, "POST", "/v1/cells/1/retire", 45, among=nemesis.cell.hosts_of(0))
            expect("Q65", code == 200, f"cell 1 could not be retired: {answer}")
        await lose_cell(nemesis, "freeze", 3)
    await expect_an_heir(nemesis)
    creating.cancel()
    keys = list(creates.regions.items())
    await gather(*(backend.each(lambda it: creates.send(*it), keys[lane::8]) for lane in range(8)))
    await creates.judge()


async def members(cell: Cell) -> list[Any]:
    while True:
        code, view = await cell.http(random.choice(cell.hosts), "GET", "/v1/cluster")
        if code == 200:
            return [node["info"]["id"] for node in view["nodes"]]


async def decommission(nemesis: Nemesis, host: int) -> None:
    """Gives the command until it has been taken once. The cell must do the rest."""
    cell, path = nemesis.cell, f"/v1/nodes/{host}/decommission"
    say(f"  decommission {host}")
    async with nemesis.locks[host]:
        cell.doomed.add(cell.processes[host])
        cell.forget(host)
    note("fault", until=1e9, what="removal", nodes=[host])
    code, answer = await order(nemesis, "POST", path, 60, (200, 202))
    deadline = now() + 90_000
    while not (is_removed := code == 200 and answer["state"] == "removed") and now() < deadline:
        await sleep(0.5)
        code, answer = await order(nemesis, "GET", path, 0)
    expect("Q129", is_removed, f"90 s after host {host} was decommissioned: {code} {answer}")
    expect("Q129", cell.processes[host].poll() is not None or not is_removed, f"removed host {host} runs on")


async def start_again(nemesis: Nemesis, host: int, is_old_disk: bool) -> None:
    cell = nemesis.cell
    say(f"  host {host} starts on {'its old' if is_old_disk else 'an empty'} disk")
    cell.reboot(host)
    if not is_old_disk:
        await cell.replace_disk(host, backup=False)
        cell.nodes.append(host)
    cell.hosts.append(host)
    await cell.start(host)
    if is_old_disk:
        cell.hosts.remove(host)
        cell.doomed.add(process := cell.processes[host])
        await wait_for(lambda: process.poll() is not None, 30)
        expect(
            "Q129", process.poll() == REMOVED, f"on its old disk, removed host {host} has the status {process.poll()}"
        )
        process.kill()
        await asyncio.to_thread(process.wait)


async def fleet(nemesis: Nemesis) -> None:
    """Hosts are decommissioned amid faults or dead, and their ids are used again. Gateways leave. Viewers watch."""
    cell, backend = nemesis.cell, nemesis.backend
    await asyncio.to_thread(start_cache, cell, [*cell.gateways, cell.hosts[0]])
    start_readers(backend)
    for _ in range(4):
        backend.spawn(keep_viewing(backend))
    await sleep(10)  # Now there are archived matches.
    async with nemesis.several():
        leaving = backend.spawn(decommission(nemesis, host := nemesis.pick(cell.hosts)))
        await sleep(0.1)
        async with nemesis.storm():
            await sleep(15)
        await leaving
        await start_again(nemesis, host, is_old_disk=True)
        await start_again(nemesis, host, is_old_disk=False)
        await nemesis.recovery()

        dead = nemesis.random.sample(cell.hosts, 2)
        for host in dead:
            say(f"  host {host} dies for good")
            note("fault", until=1e9, what="removal", nodes=[host])
            await cell.cut_power(host)
            await sleep(20)
        await gather(*(decommission(nemesis, host) for host in dead))
        await nemesis.recovery()
        await gather(*(start_again(nemesis, host, is_old_disk=True) for host in dead))
        await gather(*(start_again(nemesis, host, is_old_disk=False) for host in dead))
        async with nemesis.storm():
            await sleep(10)
        await nemesis.recovery()

    for gateway, how, seconds in zip(cell.gateways, (signal.SIGTERM, signal.SIGKILL), (3, 20), strict=True):
        async with nemesis.single(gateway):
            began = now()
            await cell.stop(gateway, how)
            await sleep(seconds)
            code, view = await cell.http(random.choice(cell.hosts), "GET", "/v1/cluster", timeout=3)
            said = view["problems"] if code == 200 else [f"{code} {view}"]
            problems = [text for text in said if "elections in the last" not in text]
            expect(
                "Q130",
                not problems and gateway not in await members(cell),
                f"{seconds} s after {how.name}, gateway {gateway} had not left: {problems}",
            )
            await cell.start(gateway)
            note("fault", began, until=now(), what="kill", nodes=[gateway])
