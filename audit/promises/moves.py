"""Scenarios in which an operator moves a host or the archive, or retires a cell and adds another, by the runbook."""

import asyncio
import shutil
import signal
from asyncio import gather, sleep
from urllib.parse import quote

from backend import LONG_MATCHES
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


async def copy_archive(old, new):
    parts = [old / part for part in ("replays", "feed") if (old / part).exists()]
    await asyncio.to_thread(shell, f"mkdir -p {new}; " + "; ".join(f"cp -an {part} {new}" for part in parts))


async def move_to(nemesis, archive):
    """The runbook's "Moving the archive". It excuses nothing but the restart of one host at a time."""
    cell, chance = nemesis.cell, nemesis.random
    say(f"the archive moves from {cell.archive} to {archive}")
    old, cell.archive = cell.objects(), archive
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

    await copy_archive(old, cell.objects())
    code, answer = await order(nemesis, "POST", "/v1/cluster/accept-archive", 30)
    problems = await nemesis.complaints(60)
    if expect("Q66", not problems, f"accept-archive got {code} {answer}, and 60 s later health said: {problems}"):
        await asyncio.to_thread(shutil.rmtree, old)
    await expect_a_result(nemesis, f"after the move to {archive}", "no fault")


async def move_archive(nemesis):
    """To another prefix, and on to a third. Each old archive is deleted, and a disk is then lost."""
    await sleep(12)  # Now there are archived matches.
    for archive in ("s3://bucket/second", "s3://bucket/third"):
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


def unended(backend):
    return [room for room in backend.live() if room.home() == 1]


async def empty_cell(nemesis):
    """Ends cell 1's long matches, and repeats `close-cell`. Returns whether its nodes may now be stopped."""
    backend = nemesis.backend
    backend.lives += [backend.spawn(room.end()) for room in unended(backend) if room.name in LONG_MATCHES]
    code, answer = await order(nemesis, "POST", "/v1/cells/1/close?forget_keys=true", 90)
    left = [room.name for room in unended(backend)]
    expect("Q65", code != 200 or not left, f"cell 1 could be stopped, though it had {left}")
    return expect("Q65", code == 200, f"90 s after its long matches were ended, cell 1 could not be stopped: {answer}")


async def stop_cell(nemesis):
    cell = nemesis.cell
    cell.closing.add(1)
    nodes = [node for node in cell.nodes if cell.cell_of(node) == 1]
    say(f"  stop {nodes}, and retire their cell")
    note("fault", until=1e9, what="removal", nodes=nodes)
    for node in nodes:
        (cell.hosts if node in cell.hosts else cell.gateways).remove(node)
        cell.nodes.remove(node)
    cell.retired.add(1)
    await gather(*(cell.stop(node, signal.SIGTERM) for node in nodes))


async def expect_an_heir(nemesis):
    await nemesis.recovery()
    await expect_a_result(nemesis, "after the retirement", "a retired cell")
    wanted = {room.id for room in nemesis.backend.rooms.values() if room.id and room.home() == 1}
    deadline = now() + 30_000
    while (missing := wanted - await results_in_feed(nemesis.cell, 0)) and now() < deadline:
        await sleep(1)
    expect("Q65", not missing, f"30 s after the retirement, the heir's feed lacked the results of {missing}")


async def retire(nemesis):
    """Cell 1 is closed, loses power, plays its matches out and is retired. Cell 2 is then added.

    The control does not try to retire it too soon.
    """
    cell, backend, heirs = nemesis.cell, nemesis.backend, nemesis.cell.hosts_of(0)

    async def too_soon(state):
        code, _ = await order(nemesis, "POST", "/v1/cells/1/retire", 0, among=heirs)
        expect("Q65", code != 200, f"cell 1 was retired while it was {state}, and had live matches")

    await sleep(10)
    assert unended(backend), "cell 1 has no match"
    if not nemesis.is_control:
        await too_soon("open")
    code, answer = await order(nemesis, "POST", "/v1/cells/1/close", 30, (200, 409))
    say(f"  close cell 1: {code} {answer}")
    expect("Q65", code == 409 or not unended(backend), f"closing a cell that has live matches got {code} {answer}")
    closed_at = now()
    async with nemesis.several():
        outage = gather(*(nemesis.harm("power", node, 6.0) for node in cell.nodes if cell.cell_of(node) == 1))
        await sleep(3)
        if unended(backend) and not nemesis.is_control:
            await too_soon("closed and without power")
        await outage
    await sleep(8)
    await nemesis.stuck()

    is_empty = await empty_cell(nemesis)
    late = [room.name for room in backend.rooms.values() if room.id and room.home() == 1 and room.opened > closed_at]
    expect("Q65", not late, f"after cell 1 was closed, it took {late}")
    if not is_empty:
        return
    async with nemesis.several():
        await stop_cell(nemesis)
        code, answer = await order(nemesis, "POST", "/v1/cells/1/retire", 45)
        expect("Q65", code == 200, f"45 s after it was closed and stopped, cell 1 could not be retired: {answer}")
    await expect_an_heir(nemesis)

    await add_cell(nemesis, 2)
    await sleep(8)
    for kind in ("power", "wipe"):
        host = nemesis.pick(heirs)
        async with nemesis.single(host):
            await nemesis.harm(kind, host, 1.0)


async def stormy_moves(nemesis):
    """Two cells move to another prefix, and one of them is then retired. Each order is given again and again
    amid random faults, and then in the calm. The control has only the calm.
    """
    cell, backend = nemesis.cell, nemesis.backend
    storm = nemesis.several if nemesis.is_control else nemesis.storm

    async def keep_ordering(path, seconds):
        """Returns whether any try was answered with a 200."""
        tries = []
        for _ in range(seconds):
            tries.append(backend.spawn(cell.http(nemesis.random.choice(cell.nodes), "POST", path, timeout=5)))
            await sleep(1)
        codes = [code for code, _ in await gather(*tries)]
        say(f"  {path}: {codes}")
        return 200 in codes

    await sleep(12)
    say("the archives move to another prefix")
    old, cell.archive = cell.objects(), "s3://bucket/second"
    accept = [f"/v1/cluster/accept-archive?cell={number}" for number in cell.cells]
    async with storm():
        for host in list(cell.hosts):
            await nemesis.harm("kill", host, 0.2)
            await sleep(1)
        await copy_archive(old, cell.objects())
        await gather(*(keep_ordering(path, 8) for path in accept))
    async with nemesis.several():
        deadline = now() + 60_000
        while (problems := await nemesis.complaints(3)) and now() < deadline:
            await gather(*(order(nemesis, "POST", path, 0) for path in accept))
    if not expect("Q66", not problems, f"after 60 s of accept-archive in the calm, health said: {problems}"):
        return
    await asyncio.to_thread(shutil.rmtree, old)

    async with storm():
        await keep_ordering("/v1/cells/1/close", 10)
    await order(nemesis, "POST", "/v1/cells/1/close", 30, (200, 409))
    await nemesis.recovery()
    if not await empty_cell(nemesis):
        return
    async with nemesis.several():
        await stop_cell(nemesis)
    async with storm():
        await sleep(2)
        await keep_ordering("/v1/cells/1/retire", 8)
    async with nemesis.several():
        deadline = now() + 45_000
        while now() < deadline:
            await order(nemesis, "POST", "/v1/cells/1/retire", 0)
            code, view = await cell.http(nemesis.random.choice(cell.hosts), "GET", "/v1/cluster")
            if is_retired := code == 200 and 1 not in view["cells"]:
                break
            await sleep(1)
        expect("Q65", is_retired, "after 45 s of retire-cell in the calm, cell 1 was still listed")
    await expect_an_heir(nemesis)
