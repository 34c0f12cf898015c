"""Callers that hold an answer to its word: a feed that has caught up, a whole search, and a broadcast's files."""

import random
import subprocess
from asyncio import sleep
from pathlib import Path
from urllib.parse import quote

import wire
from backend import TTL_S, Backend, Room
from blake3 import blake3
from machines import CACHE, Cell, address, plug
from record import calls, expect, history, note, now

SETTLED_MS = 5000  # A writer may show a batch a moment before any other host must.


def start_readers(backend: Backend) -> None:
    for number in backend.cell.cells:
        backend.spawn(wait_for_news(backend, number))
    for _ in range(3):
        backend.spawn(search(backend))


async def wait_for_news(backend: Backend, number: int) -> None:
    """An empty page must come after the whole wait, and after every result that the steady reader has had."""
    cursor, heard = "", set[str]()
    while not backend.stopping:
        began, node, wait = now(), random.choice(backend.cell.nodes), random.choice([0, 0, 2])
        path = f"/v1/feed?cell={number}&wait={wait}&cursor={quote(cursor)}"
        code, page = await backend.cell.http(node, "GET", path, timeout=wait + 4)
        note("waited", began, until=now(), node=node, code=code, events=code == 200 and len(page["events"]))
        if code == 200:
            cursor = page["cursor"]
            heard |= {event["status"]["id"] for event in page["events"] if event["kind"] == "result"}
        if code == 200 and not page["events"]:
            pages = (
                c["events"]
                for c in calls
                if c.get("op") == "feed" and c["code"] == 200 and c["until"] < began - SETTLED_MS
            )
            due = {event["status"]["id"] for events in pages for event in events if "status" in event}
            missed = {match for match in due - heard if int(match[:4], 16) == number}
            expect("Q131", not missed, f"node {node} said that a reader had caught up, without {missed}")
            expect("Q131", now() - began >= 1000 * wait, f"node {node} did not wait for {wait} s")
            await sleep(random.choice([0, 0, 8]))  # So that it has something to miss.
        await sleep(0.1)


async def search(backend: Backend) -> None:
    """A match that was created before a search is in it, unless its cell is said to be incomplete."""
    while not backend.stopping:
        await sleep(0.15)
        known = [room for room in backend.rooms.values() if room.id]
        room, node, began = random.choice(random.choice([known, known[-12:]])), random.choice(backend.cell.nodes), now()
        only_live = not room.ending and random.random() < 0.5
        path = f"/v1/search?limit=200&player=P1&label={quote('AUDIT ' + room.name)}" + "&over=false" * only_live
        code, page = await backend.cell.http(node, "GET", path.replace("P1", "") if room.preloaded else path, timeout=5)
        note(
            "searched",
            began,
            until=now(),
            node=node,
            path=path,
            code=code,
            incomplete=code == 200 and page["incomplete_cells"],
        )
        if code == 200 and not (page["incomplete_cells"] or page["next"] or only_live and room.ending):
            is_found = any(match["id"] == room.id for match in page["matches"])
            expect("Q132", is_found, f"node {node} answered {path} without {room.id}, and named no incomplete cell")


def start_cache(cell: Cell, origins: list[int]) -> None:
    """Runs nginx with the configuration that is shipped."""
    plug(CACHE)
    site = Path("deploy/nginx.conf").read_text()
    for old, new in {
        **{f"10.0.0.{place}:": f"{address(node)}:" for place, node in enumerate(origins, 1)},
        "listen 443": "listen 7000",
        "/etc/nginx/watch.crt": f"{cell.keys}/node.pem",
        "/etc/nginx/watch.key": f"{cell.keys}/node.pem",
        "/etc/ironfield/keys": str(cell.keys),
        "/var/cache/nginx": str(cell.memory),
    }.items():
        site = site.replace(old, new)
    paths = "".join(f"{kind}_temp_path {kind};" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    main = "daemon off; master_process off; pid nginx.pid; events {}"
    (cell.memory / "nginx.conf").write_text(f"{main} http {{ {paths}\n{site} }}")
    nginx = Path(subprocess.check_output(["scripts/tool", "nginx"], text=True).strip()).resolve()
    cell.spawn(
        "nginx", "nsenter", f"--net=/run/netns/n{CACHE}", nginx, "-e", "stderr", "-c", "nginx.conf", "-p", cell.memory
    )


async def view(room: Room, seconds: float) -> None:
    """Watches from the seed through the cache, and compares each turn with the players'."""
    cell, until = room.cell, now() + 1000 * seconds
    body = {"caches": [f"https://{address(CACHE)}:7000"], "ticket_ttl_s": TTL_S}
    code, granted = await cell.http(random.choice(cell.nodes), "POST", f"{room.path}/broadcast", body, timeout=3)
    if code != 200:
        return

    async def fetch(name: str, match: str | None = room.id) -> bytes | None:
        code, file = await cell.http(CACHE, "GET", f"/v1/broadcasts/{match}/{granted['ticket']}/{name}", timeout=6)
        note("fetched", room=room.name, name=name, code=code)
        allowed = (200, 404, 502, 503, 504, None) if match == room.id else (403, 502, 504, None)
        expect("Q133", code in allowed, f"the ticket of {room.name} got a {code} for {match}/{name}")
        if code != 200:
            return None
        expect(
            "Q133", blake3(f"{match}/{name}".encode() + file[:-8]).digest(8) == file[-8:], f"{name} has a bad checksum"
        )
        return bytes(file[:-8])

    await fetch(
        "turns-0-1.bin", random.choice([it.id for it in room.backend.rooms.values() if it.id and it is not room])
    )
    viewed: list[str] = []
    is_over = False
    while now() < until and not (is_over or room.backend.stopping):
        await sleep(0.5)
        head = wire.Reader(await fetch("head.bin") or bytes(2))
        turns, stage = head.varint(), head.u8()
        expect(
            "Q133", stage == 0 or stage == 1 and room.ending, f"the head of live match {room.name} has stage {stage}"
        )
        while len(viewed) < turns:
            counts = [
                count for count in (1, 2, 8, 64, 512) if len(viewed) % count == 0 and len(viewed) + count <= turns
            ]
            if not (chunk := await fetch(f"turns-{len(viewed)}-{random.choice(counts[-2:])}.bin")):
                break
            viewed += map(wire.digest, wire.split_frames(chunk)[0])
        is_over = stage == 1 and len(viewed) == turns
        if await fetch(f"turns-{(ahead := turns + random.randrange(60))}-1.bin"):
            turns = ahead + 1
        code, status = await cell.http(random.choice(cell.nodes), "GET", room.path, timeout=2)
        if code == 200 and turns and not room.ending:
            visible = status["room"]["turns"] - room.spec["spectator_delay_turns"]
            expect("Q133", turns <= visible, f"a viewer of {room.name} had {turns} turns, of which {visible} were due")
    played = {it["n"]: it["digest"] for it in history if it["e"] == "turn" and it["room"] == room.name}
    changed = [n for n, digest in enumerate(viewed) if played.get(n, digest) != digest]
    expect("Q133", not changed, f"a viewer of {room.name} got other turns than its players: {changed[:5]}")
    expect(
        "Q133", not is_over or len(viewed) > room.top, f"the broadcast of {room.name} ended after {len(viewed)} turns"
    )


async def keep_viewing(backend: Backend) -> None:
    while not backend.stopping:
        known = [room for room in backend.rooms.values() if room.id]
        await view(random.choice(random.choice([[backend.rooms["delayed"]], known[-6:], known])), 15)
        await sleep(0.5)
