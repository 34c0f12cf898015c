"""A scenario in which a cell moves to a newer format. The newer build is this one, speaking the rehearsal's format."""

from asyncio import gather, sleep

from record import expect, note, now, say, wait_for

OLD, NEW = 3, 255


def start_old(cell, _):
    for node in cell.nodes:
        cell.flags_of[node] = [f"--format-max={OLD}"]


async def formats_in_use(cell):
    answers = await gather(*(cell.http(node, "GET", "/v1/node", timeout=3) for node in cell.nodes))
    return {answer["version"]["format_in_use"] if code == 200 else None for code, answer in answers}


async def upgrade(nemesis):
    """Nodes go up and down by the runbook, and then amid faults, while one host stays old. Power fails as the cell
    moves on. Disks of the old format then return, and last the old build must be refused.
    """
    cell, chance = nemesis.cell, nemesis.random
    last = chance.choice(cell.hosts)
    others = [node for node in cell.nodes if node != last]

    async def install(node, build, how="sigterm"):
        say(f"  node {node} gets the build of format {build}")
        cell.flags_of[node] = [f"--format-max={OLD if nemesis.is_control else build}"]
        await nemesis.harm(how, node, 0.2)

    for node, build in [*((node, NEW) for node in others), *((node, OLD) for node in chance.sample(others, 2))]:
        async with nemesis.single(node):
            await install(node, build)
    async with nemesis.storm():
        for _ in range(10):
            await install(chance.choice(others), chance.choice([OLD, NEW]), chance.choice(["sigterm", "kill"]))
            await sleep(2)
    await nemesis.recovery()
    for node in others:
        if cell.flags_of[node] != [f"--format-max={NEW}"]:
            async with nemesis.single(node):
                await install(node, NEW)
    await sleep(4)
    found = await formats_in_use(cell)
    expect("Q28", found == {OLD}, f"while host {last} was old, the formats in use were {found}")
    await gather(*map(nemesis.back_up, cell.hosts))

    async with nemesis.several():
        await install(last, NEW)
        await sleep(chance.uniform(3, 4))  # It is adopted after 3 s.
        await gather(*(nemesis.harm("power", host, chance.uniform(0, 2)) for host in chance.sample(cell.hosts, 3)))
    await nemesis.recovery()
    await sleep(5)
    if nemesis.is_control:
        return
    found = await formats_in_use(cell)
    expect("Q28", found == {NEW}, f"after every node was upgraded, the formats in use were {found}")
    for kind in ("rollback", "wipe", "rollback"):
        host = nemesis.pick(cell.hosts)
        async with nemesis.single(host):
            await nemesis.harm(kind, host, 0.5)

    for node, kind in ((cell.gateways[0], "own"), *((nemesis.pick(cell.hosts), kind) for kind in ("own", "old"))):
        say(f"  node {node} starts the old build on its {kind} disk")
        async with nemesis.several():
            began = now()
            await cell.stop(node)
            if kind == "old":
                await cell.replace_disk(node, backup=True)
            cell.flags_of[node] = [f"--format-max={OLD}"]
            await cell.start(node)
            process = cell.processes[node]
            cell.doomed.add(process)  # Its exit is judged here.
            await wait_for(lambda: process.poll() is not None, 15)
            expect("Q28", process.returncode, f"the old build was not refused at node {node}, on its {kind} disk")
            process.kill()
            process.wait()
            cell.flags_of[node] = [f"--format-max={NEW}"]
            await cell.start(node)
            note("fault", began, until=now(), what="old_build", nodes=[node])
        await nemesis.recovery()
