"""Scenarios in which an operator moves a host or the archive, or retires a cell and adds another, by the runbook."""

import asyncio
import shutil
import signal
from asyncio import gather, sleep
from urllib.parse import quote

from disks import expect_a_result
from machines import shell
from record import expect, note, now, say, write
from removals import order


async def mend_peer_lists(nemesis, moved):
    """Restarts the other nodes, whose flags then name its new address. The runbook asks for no such step."""
    for node in [node for node in nemesis.cell.nodes if node != moved]:
        await nemesis.harm("kill", node, 0.2)
        await sleep(2)


async def move_host(nemesis):
    """A host's machine breaks, and its disk is started in another. The control then mends the `peer` lists."""
    cell, new = nemesis.cell, 11
    old = nemesis.pick(cell.hosts)
    say(f"  host {old} moves to the address of {new}")
    cell.twins[new] = old
    await asyncio.to_thread(cell.install, new)
    async with nemesis.several():
        note("fault", until=1e9, what="removal", nodes=[old])
        await cell.cut_power(old)
        await asyncio.to_thread(shell, f"cp -aT {cell.disk(old)} {cell.disk(new)}")
        for nodes in (cell.hosts, cell.nodes):
            nodes[nodes.index(old)] = new
        await cell.start(new)
        if nemesis.is_control:
            await mend_peer_lists(nemesis, new)
    await nemesis.recovery()


async def move_to(nemesis, archive):
    """The runbook's "Moving the archive". It excuses nothing but the restart of one host at a time."""
    cell, chance = nemesis.cell, nemesis.random
    say(f"the archive moves from {cell.archive} to {archive}")
    old, cell.archive = {cell.archive_of(host) for host in cell.hosts}, archive
    for host in chance.sample(cell.hosts, len(cell.hosts)):
        began = now()
        await nemesis.harm("sigterm", host, 0.2)
        write("fault", began, until=now(), machines=1, majority=True)
        await sleep(2.3)
        deadline = now() + 60_000
        while (problems := [p for p in await nemesis.complaints(0) if "archive" not in p]) and now() < deadline:
            await sleep(0.2)
        expect("Q66", not problems, f"60 s after host {host} was given the new archive, health said: {problems}")
        expect("Q66", await nemesis.complaints(0), f"health passed, though host {host} was set to use another archive")
        await sleep(chance.uniform(0, 3))

    new = cell.archive_of(chance.choice(cell.hosts))
    parts = [path / part for path in old for part in ("replays", "feed")]
    await asyncio.to_thread(shell, f"mkdir -p {new}; " + "; ".join(f"cp -an {part} {new}" for part in parts))
    code, answer = await order(nemesis, "POST", "/v1/cluster/accept-archive", 30)
    problems = await nemesis.complaints(60)
    if expect("Q66", not problems, f"accept-archive got {code} {answer}, and 60 s later health said: {problems}"):
        for path in old:
            await asyncio.to_thread(shutil.rmtree, path)
    await expect_a_result(nemesis, f"after the move to {archive}", "no fault")


async def move_archive(nemesis):
    """From a bucket to folders, and to another prefix. Each old archive is deleted, and a disk is then lost."""
    await sleep(12)  # Now there are archived matches.
    for archive in ("archive", "s3://bucket/second"):
        if not nemesis.is_control:
            await move_to(nemesis, archive)
        host = nemesis.pick(nemesis.cell.hosts)
        async with nemesis.single(host):
            await nemesis.harm("wipe", host, 0.5)


async def results_in_feed(cell, number):
    """The ids of the matches whose results one cell's feed has now."""
    cursor, found = "", set()
    while True:
        code, page = await cell.http(cell.hosts[0], "GET", f"/v1/feed?cell={number}&cursor={quote(cursor)}")
        if code != 200 or not page["events"]:
            return found
        cursor = page["cursor"]
        found |= {event["status"]["id"] for event in page["events"] if event["kind"] == "result"}


async def add_cell(nemesis, number):
    cell, backend = nemesis.cell, nemesis.backend
    hosts = [max(node for node in cell.processes if node < 20) + n for n in (1, 2, 3)]
    say(f"  add cell {number}, with hosts {hosts}")
    for host in hosts:
        await asyncio.to_thread(cell.install, host)
    cell.later_cells |= dict.fromkeys(hosts, number)
    cell.cells = [*cell.cells, number]
    cell.hosts += hosts
    await gather(*map(cell.start, hosts))
    cell.nodes += hosts
    backend.readers.append(backend.spawn(backend.follow_cell("steady", number)))
    await nemesis.recovery()


async def retire(nemesis):
    """Cell 1 is closed, loses power, plays its matches out and is retired. Cell 2 is then added.

    The control does not try to retire it too soon.
    """
    cell, backend = nemesis.cell, nemesis.backend
    hosts, heirs = cell.hosts_of(1), cell.hosts_of(0)
    nodes = [node for node in cell.nodes if cell.cell_of(node) == 1]

    def unended():
        return [room for room in backend.live() if room.home() == 1]

    async def too_soon(state):
        code, _ = await order(nemesis, "POST", "/v1/cells/1/retire", 0, among=heirs)
        expect("Q65", code != 200, f"cell 1 was retired while it was {state}, and had live matches")

    await sleep(10)
    assert unended(), "cell 1 has no match"
    if not nemesis.is_control:
        await too_soon("open")
    code, answer = await order(nemesis, "POST", "/v1/cells/1/close", 30, (200, 409))
    say(f"  close cell 1: {code} {answer}")
    expect("Q65", code == 409 or not unended(), f"closing a cell that has live matches got {code} {answer}")
    closed_at = now()
    async with nemesis.several():
        outage = gather(*(nemesis.harm("power", node, 6.0) for node in nodes))
        await sleep(3)
        if unended() and not nemesis.is_control:
            await too_soon("closed and without power")
        await outage
    await sleep(8)
    await nemesis.stuck()

    cell.closing.add(1)
    backend.lives += [backend.spawn(room.end()) for room in unended() if not room.name[-1].isdigit()]
    code, answer = await order(nemesis, "POST", "/v1/cells/1/close", 90)
    ours = [room for room in backend.rooms.values() if room.id and room.home() == 1]
    late = [room.name for room in ours if room.opened > closed_at]
    expect("Q65", not late, f"after cell 1 was closed, it took {late}")
    if not expect("Q65", code == 200, f"90 s after its last match was ended, cell 1 could not be stopped: {answer}"):
        return
    expect("Q65", not unended(), f"cell 1 could be stopped, though it had {[room.name for room in unended()]}")

    async with nemesis.several():
        say(f"  stop {nodes}, and retire their cell")
        note("fault", until=1e9, what="removal", nodes=nodes)
        for node in nodes:
            (cell.hosts if node in hosts else cell.gateways).remove(node)
            cell.nodes.remove(node)
        await gather(*(cell.stop(node, signal.SIGTERM) for node in nodes))
        cell.retired.add(1)
        code, answer = await order(nemesis, "POST", "/v1/cells/1/retire", 45)
        expect("Q65", code == 200, f"45 s after it was closed and stopped, cell 1 could not be retired: {answer}")
    await nemesis.recovery()
    await expect_a_result(nemesis, "after the retirement", "a retired cell")

    wanted, deadline = {room.id for room in ours}, now() + 30_000
    while (missing := wanted - await results_in_feed(cell, 0)) and now() < deadline:
        await sleep(1)
    expect("Q65", not missing, f"30 s after the retirement, the heir's feed lacked the results of {missing}")

    await add_cell(nemesis, 2)
    await sleep(8)
    for kind in ("power", "wipe"):
        host = nemesis.pick(heirs)
        async with nemesis.single(host):
            await nemesis.harm(kind, host, 1.0)
