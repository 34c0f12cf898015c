"""A scenario in which every kind of key is rotated by the runbook, under load."""

import asyncio
import re
import shutil
import subprocess
from asyncio import gather, sleep

from backend import LONG_MATCHES, TTL_S
from load import start_load
from record import expect, say, wait_for

API_KEYS = ("operator", "matchmaker", "read-only")
SHIPPED = ("authority", "datagram")  # Games know these by trust.pem.
REREAD_S = 1.5  # "Nodes reread it within a second."


async def rotate(cell, kind, step):
    command = [cell.binary, "keys", "rotate", cell.keys, kind, step]
    return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)


async def take_step(nemesis, step, kinds):
    """The nodes get their copies one after another, so that for a while they differ."""
    cell = nemesis.cell
    say(f"  {step} {', '.join(kinds)}")
    for kind in kinds:
        done = await rotate(cell, kind, step)
        expect("Q35", done.returncode == 0, f"`keys rotate {kind} {step}` failed: {done.stderr}")
    for node in nemesis.random.sample(cell.nodes, len(cell.nodes)):
        cell.copy_keys(node)
        await sleep(nemesis.random.uniform(0.1, 1.2))
    await sleep(REREAD_S)
    problems = await nemesis.complaints(30)
    expect("Q35", not problems, f"30 s after `{step}` of {kinds}, health said: {problems}")


async def spoil_a_copy(nemesis):
    """One host's copy of the new ticket key is cut short. The next step would shut that host out, so health must
    fail.
    """
    cell, host = nemesis.cell, nemesis.random.choice(nemesis.cell.hosts)
    say(f"  add ticket, with a bad copy at host {host}")
    await rotate(cell, "ticket", "add")
    for node in cell.nodes:
        cell.copy_keys(node)
    copy = cell.keys_of(host) / "ticket.keys"
    copy.write_text(copy.read_text()[:-20])
    await sleep(6)
    expect("Q25", await nemesis.complaints(0), f"health passed, though host {host} could not read its new keys")
    cell.copy_keys(host)
    await sleep(REREAD_S)


async def renew_passes(backend):
    """Long matches get new passes. Short ones, and the spectators, are waited for, as if their tickets expired."""

    async def renew(room, seat):
        _, answer = await room.order("passes", "/passes", {"seat": seat, "ticket_ttl_s": TTL_S})
        room.passes[seat] = answer["passes"][0]
        room.players[seat].ticket = room.passes[seat]["ticket"]

    long = [backend.rooms[name] for name in LONG_MATCHES]
    short = [room for room in backend.rooms.values() if room not in long]
    await gather(*(renew(room, seat) for room in long for seat in range(len(room.cast))))
    spectators = [client for room in long for client in room.clients if client.seat is None]

    def all_are_gone():
        return all(room.ending for room in short) and all(
            c.gone for c in spectators + [c for room in short for c in room.clients]
        )

    expect("Q35", await wait_for(all_are_gone, 60), "60 s after `use` of the ticket key, a short match had not ended")


async def restart(nemesis, nodes):
    """So that connections are made anew, with the keys as they now are."""
    for node in nodes:
        async with nemesis.single(node):
            await nemesis.harm(nemesis.random.choice(["kill", "sigterm", "power"]), node, 1.0)


async def udp_clients(cell):
    pages = await gather(*(cell.http(node, "GET", "/metrics") for node in cell.nodes))
    counts = (
        re.findall(rb"(?m)^ironfield_edge_datagram_connections\S* (\d+)", page) for code, page in pages if code == 200
    )
    return sum(int(count) for found in counts for count in found)


async def rotation(nemesis):
    """A rotation is no fault, so it excuses no late turn. The control makes no slip, and ships trust.pem once more
    after `use`.
    """
    cell, backend, old_keys = nemesis.cell, nemesis.backend, dict(nemesis.cell.key)
    game = cell.folder / "game"

    await take_step(nemesis, "add", API_KEYS)
    await (take_step(nemesis, "add", ["ticket"]) if nemesis.is_control else spoil_a_copy(nemesis))
    await take_step(nemesis, "use", [*API_KEYS, "ticket"])
    cell.hand_out_keys()
    if not nemesis.is_control:
        await rotate(cell, "read-only", "use")  # An operator repeats a step. That may be refused.
    renewal = backend.spawn(renew_passes(backend))

    await take_step(nemesis, "add", SHIPPED)
    cell.hand_out_keys()
    if nemesis.is_control:
        await take_step(nemesis, "use", SHIPPED)
    shutil.copytree(cell.keys, game)  # The bots make their trust.pem from a folder of keys.
    await sleep(start_load(cell, 80, 75, backend.seed, cell.hosts, game))
    if not nemesis.is_control:
        await take_step(nemesis, "use", SHIPPED)
    await restart(nemesis, [nemesis.pick(cell.hosts)])

    await renewal
    before = await udp_clients(cell)
    assert before, "no bot plays over UDP"
    await take_step(nemesis, "retire", [*API_KEYS, "ticket", *SHIPPED])
    for node in cell.nodes:
        for scope in API_KEYS:
            for age, key, wanted in (("retired", old_keys[scope], 401), ("new", cell.key[scope], 200)):
                code, _ = await cell.http(node, "GET", "/v1/key", headers={"Authorization": f"Bearer {key}"})
                expect("Q35", code == wanted, f"node {node} answered the {age} {scope} key with {code}")
    await restart(nemesis, cell.nodes)
    assert cell.load.poll() is None, "the bots stopped too soon"
    after = await udp_clients(cell)
    expect(
        "Q35",
        after > before / 2,
        f"with the trust.pem that was shipped, {before} bots played over UDP before `retire`, and {after} after it and a restart",
    )
