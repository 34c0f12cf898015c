"""Scenarios about an operator's mistakes, which may stop matches for a time, but may lose nothing."""

import asyncio
import re
import signal
from asyncio import gather, sleep

from machines import shell
from moves import mend_peer_lists
from nemesis import both_ways
from record import expect, note, now, say, wait_for

REFUSED = 3  # the exit status of a node that is kept out


def stopped_groups(problems):
    return {found[1] for text in problems if (found := re.match(r"Group (\w+) stands still:.*accept-damage", text))}


async def wrong_disks(nemesis):
    """Only A and B have the newest turns. Both boot on empty volumes, and another time on backups. Then they get
    their own disks back, and the runbook says that `accept-damage`, if health still asks for it, loses nothing.
    """
    cell, backend = nemesis.cell, nemesis.backend
    await sleep(8)
    for kind in nemesis.random.sample(["wipe", "rollback"], 2):
        a, b, c = nemesis.random.sample(cell.hosts, 3)
        await gather(nemesis.back_up(a), nemesis.back_up(b))
        await sleep(2)  # So C has heard them save more than the backups have.
        async with nemesis.several():
            began = now()
            async with nemesis.during("isolate", c):
                await sleep(3)
                await gather(cell.cut_power(a), cell.cut_power(b))
            if not nemesis.is_control:
                say(f"  {kind} {a} and {b}, whose own disks are put aside")
                for host in (a, b):
                    own = cell.memory / f"own{host}"
                    await asyncio.to_thread(shell, f"rm -rf {own}; cp -aT {cell.disk(host)} {own}")
                    await cell.replace_disk(host, backup=kind == "rollback")
                async with nemesis.sealed():
                    await gather(cell.start(a), cell.start(b))
                    visits = (asyncio.wait([backend.spawn(room.visit(5))], timeout=8) for room in backend.live())
                    await gather(sleep(8), *visits)
                    deadline = now() + 30_000
                    while not stopped_groups(problems := await nemesis.complaints(0)) and now() < deadline:
                        await sleep(0.5)
                expect("Q63", stopped_groups(problems), f"health named no group and no order, but said: {problems}")
                say("  they get their own disks back")
                await gather(cell.cut_power(a), cell.cut_power(b))
                for host in (a, b):
                    await cell.replace_disk(host, backup=False)
                    await asyncio.to_thread(shell, f"cp -aT {cell.memory}/own{host} {cell.disk(host)}")
            await gather(cell.start(a), cell.start(b))
            for group in stopped_groups(await nemesis.complaints(15)):
                code, _ = await cell.http(c, "POST", f"/v1/groups/{group}/accept-damage")
                say(f"  accept-damage {group}: {code}")
            note("fault", began, until=now(), what=kind, nodes=[a, b, c])
        await nemesis.recovery()
        await sleep(3)


async def twins(nemesis):
    """A second process starts under a host's id, on another machine and a copy of its disk: while that host runs,
    while it is frozen, and in the other part of a divided cell. The control then mends the `peer` lists.
    """
    cell = nemesis.cell
    for twin, scene in enumerate(("running", "frozen", "divided"), start=11):
        leader, *_ = await nemesis.backend.rooms["eight"].locate()
        first = next(host for host in cell.hosts if cell.id_of(host) == leader)
        apart = nemesis.random.choice([host for host in cell.hosts if host != first])
        cell.twins[twin] = leader
        await asyncio.to_thread(cell.install, twin)
        await cell.back_up(first)
        await asyncio.to_thread(shell, f"cp -aT {cell.memory}/backup{first} {cell.disk(twin)}")
        await sleep(1)
        say(f"  {twin} starts as host {leader}, which is {scene}")
        cut = both_ways([twin, apart], [node for node in cell.nodes if node != apart]) if scene == "divided" else []

        def exited():
            return [node for node in (first, twin) if cell.processes[node].poll() is not None]

        began = now()
        async with nemesis.several():
            cell.doomed.add(cell.processes[first])  # Their exits are judged here.
            await cell.drop(cut, 1)
            if scene == "frozen":
                cell.signal(first, signal.SIGSTOP)
            cell.hosts.append(twin)
            await cell.start(twin)
            cell.doomed.add(cell.processes[twin])
            await sleep(0 if scene == "running" else 15)
            cell.signal(first, signal.SIGCONT)
            await cell.drop(cut, -1)
            await wait_for(exited, 45)
            await sleep(3)
            codes = {node: cell.processes[node].returncode for node in exited()}
            allowed = {"running": [twin], "frozen": [first], "divided": [first, twin]}[scene]
            expect(
                "Q37",
                any(codes == {node: REFUSED} for node in allowed),
                f"{twin} started under the id of {first}, which was {scene}, and these exited: {codes}",
            )
            stays = twin if list(codes) == [first] else first
            goes = first + twin - stays
            cell.doomed.remove(cell.processes[stays])
            cell.processes[goes].kill()
            cell.hosts.remove(goes)
            cell.nodes[cell.nodes.index(first)] = stays
            note("fault", began, until=now(), what="twin", nodes=[first, twin, apart])
            note("fault", began, until=1e9, what="removal", nodes=[goes])
            if nemesis.is_control and stays == twin:
                await mend_peer_lists(nemesis, twin)
        await nemesis.recovery()
        await sleep(3)
