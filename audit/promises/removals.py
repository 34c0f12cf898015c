"""Scenarios in which an operator adds hosts and removes others, by the runbook."""

import signal
from asyncio import gather, sleep

from record import expect, note, now, say


async def order(nemesis, method, path, seconds, until=(200,), among=None):
    """Gives an operator's order until its answer is one of `until`, or the time is over. Returns the last answer."""
    deadline = now() + 1000 * seconds
    while True:
        code, answer = await nemesis.cell.http(nemesis.random.choice(among or nemesis.cell.hosts), method, path)
        if code in until or now() > deadline:
            return code, answer
        await sleep(0.5)


async def give_up(nemesis, host, among=None):
    code, answer = await order(nemesis, "POST", f"/v1/nodes/{host}/give-up", 30, (200, 409), among)
    expect("Q12", code in (200, 409), f"for 30 s host {host} could not be given up: {answer}")


async def try_to_remove(nemesis, host, seconds, among):
    """A 404 means that an earlier try, whose answer was a 503, was carried out."""
    code, answer = await order(nemesis, "DELETE", f"/v1/nodes/{host}", seconds, (200, 404), among)
    say(f"  remove {host}: {code} {answer['message'] if type(answer) is dict and code != 200 else ''}")
    if code in (200, 404):
        nemesis.cell.forget(host)
    return code in (200, 404)


async def grow(nemesis, count):
    cell = nemesis.cell
    async with nemesis.several():
        for _ in range(count):
            say(f"  add {await cell.add_host()}")
        await sleep(2)
        await nemesis.recovery()


async def remove_dead(nemesis, host):
    """The runbook's "A dead host", for one that is not coming back."""
    cell = nemesis.cell
    others = [other for other in cell.hosts if other != host]
    async with nemesis.single(host):
        say(f"  host {host} dies for good")
        note("fault", until=1e9, what="removal", nodes=[host])
        await cell.cut_power(host)
        await give_up(nemesis, host, others)
        is_removed = await try_to_remove(nemesis, host, 60, others)
        expect("Q20", is_removed, f"60 s after dead host {host} was given up, it could not be removed")


async def removals(nemesis):
    """A cell moves to new machines, and its first three hosts are retired together. Then a new host dies for good.

    The cell may refuse those removals, and they are then made one at a time. Either way it may lose nothing.
    """
    cell, old = nemesis.cell, list(nemesis.cell.hosts)
    await sleep(15)  # Now the old hosts have archived matches.
    await grow(nemesis, 4)
    new = [host for host in cell.hosts if host not in old]
    if not nemesis.is_control:
        async with nemesis.several():
            for host in old:
                await give_up(nemesis, host)
            deadline = now() + 60_000
            while now() < deadline:
                groups = (await nemesis.view())["groups"]
                if is_free := groups and not any(set(group["replicas"]) & set(old) for group in groups):
                    break
                await sleep(0.3)
            expect("Q20", is_free, f"60 s after hosts {old} were given up, a group still counted on one")
            began = now()
            await gather(*(cell.stop(host, signal.SIGTERM) for host in old))
            for host in old:
                is_removed = await try_to_remove(nemesis, host, 4, new)
                note("fault", began, until=1e9 if is_removed else now() + 12_000, what="removal", nodes=[host])
            nemesis.given_up |= set(old) & set(cell.hosts)
            await gather(*map(cell.start, nemesis.given_up))
            await nemesis.heal()
            await nemesis.recovery()
    for host in [host for host in old if host in cell.hosts] + [nemesis.pick(new)]:
        await remove_dead(nemesis, host)


async def rack(nemesis):
    """A cell has just grown when its first three hosts, which hold its matches, fail together. An operator tidies
    up.
    """
    cell, old = nemesis.cell, list(nemesis.cell.hosts)
    await grow(nemesis, 3)
    down = await nemesis.backend.rooms["eight"].locate()
    down = down[:1] if nemesis.is_control else down
    others = [host for host in cell.hosts if host not in down]
    async with nemesis.several():
        say(f"  kill {down}, of which {sorted(set(down) & set(old))} are old")
        began = now()
        await gather(*map(cell.stop, down))
        await sleep(2)
        for host in down:
            is_removed = await try_to_remove(nemesis, host, 0, others)
            expect("Q61", not is_removed, f"host {host} was removed, though the group of a live match counted on it")
            if is_removed:
                note("fault", began, until=1e9, what="removal", nodes=[host])
                break
        for host in others:  # Now they know only what is on their disks.
            await nemesis.harm("kill", host, 0.2)
            await sleep(1.5)
        await gather(*(cell.start(host) for host in down if host in cell.hosts))
        note("fault", began, until=now(), what="kill", nodes=list(down))
    await nemesis.recovery()
