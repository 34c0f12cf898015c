"""The faults, and the random schedules of them. Each is written down as it was ordered."""

import asyncio
import random
import signal
from asyncio import gather, sleep
from collections import defaultdict
from contextlib import asynccontextmanager

from machines import CLIENTS, SWITCHES
from record import expect, note, now, say, write

STOPS = ("kill", "sigterm", "drain", "freeze", "power", "reboot")
DAMAGE = ("corrupt", "tear", "lose_files", "old_files")
LOSSES = ("wipe", "rollback", *DAMAGE)
CUTS = ("isolate", "from_peers", "deaf", "mute", "link", "one_way", "from_clients", "peer_port", "api_port")
SICKNESS = ("slow_disk", "disk_full", "no_space", "clock")


def both_ways(these, those):
    return [path for a in these for b in those if a != b for path in ((a, b), (b, a))]


class Nemesis:
    def __init__(self, cell, backend, seed, is_control):
        self.cell, self.backend, self.random = cell, backend, random.Random(f"nemesis {seed}")
        self.locks, self.backups, self.newest, self.is_quiet = defaultdict(asyncio.Lock), set(), None, False
        self.given_up, self.is_control = set(), is_control

    # One fault

    async def harm(self, kind, node, hold, other=None):
        """Injects a fault at `node`, holds it for `hold` seconds or until that event is set, and undoes it."""
        cell, began = self.cell, now()
        wait = hold.wait if isinstance(hold, asyncio.Event) else lambda: sleep(hold)
        if not self.is_quiet:
            say(
                f"  {kind} {node}{f' and {other}' if other else ''}"
                + (f" for {hold:.1f} s" if type(hold) is float else "")
            )
        line = dict(what=kind, nodes=[node, *(other or [])] if type(other) is not int else [node, other])
        if kind in STOPS + LOSSES:
            async with self.locks[node]:
                began = now()
                await self.stop_for(kind, node, wait)
        elif kind in SWITCHES:
            await cell.switch(node, f"{kind} on")
            await wait()
            await cell.switch(node, f"{kind} off")
        elif kind == "no_space":
            await cell.fill_disk(node, not cell.real_disk)
            await wait()
            await cell.fill_disk(node, False)
        elif kind == "clock":
            process, line["by"] = (
                cell.processes[node],
                self.random.choice([-2 * 86400, -3600, -20, 20, 600, 7200, 2 * 86400]),
            )
            await cell.switch(node, f"clock_jump {line['by']}")
            await wait()
            if cell.processes[node] is process:
                await cell.switch(node, f"clock_jump {-line['by']}")
        elif kind == "throttle":
            await cell.throttle(node, self.random.choice([200, 1000, 4000]))
            await wait()
            await cell.throttle(node, 0)
        elif kind == "give_up":
            self.given_up.add(node)
            await cell.http(other, "POST", f"/v1/nodes/{node}/give-up", timeout=3)
            await wait()
            await cell.http(other, "DELETE", f"/v1/nodes/{node}/give-up", timeout=3)
        else:
            await self.cut_for(kind, node, other, hold, wait)
        note("fault", began, until=now(), **line)

    async def stop_for(self, kind, node, wait):
        cell = self.cell
        if kind == "freeze":
            cell.signal(node, signal.SIGSTOP)
            await wait()
            return cell.signal(node, signal.SIGCONT)
        if kind == "drain":
            await cell.http(node, "POST", f"/v1/nodes/{cell.id_of(node)}/drain", timeout=10)
        if kind == "power" or kind in LOSSES and self.random.random() < 0.5:
            await cell.cut_power(node)
        else:
            await cell.stop(node, signal.SIGTERM if kind in ("sigterm", "drain", "reboot") else signal.SIGKILL)
        if kind == "reboot":
            cell.reboot(node)
        elif kind in DAMAGE:
            await asyncio.to_thread(
                cell.damage, node, kind, random.Random(self.random.random()), self.random.choice([0.1, 0.5, 1])
            )
        elif kind in LOSSES:
            await cell.fill_disk(node, False)
            await cell.replace_disk(node, backup=kind == "rollback" and node in self.backups)
        await wait()
        await cell.start(node)
        self.newest = node

    async def cut_for(self, kind, node, other, hold, wait):
        nodes, port = self.cell.nodes, {"peer_port": 7001, "api_port": 7000}.get(kind)
        others = [other] if type(other) is int else other
        if kind == "split":
            paths = both_ways([node, *others], set(nodes) - {node, *others})
        elif kind in ("link", "flap", "peer_port"):
            paths = both_ways([node], others)
        elif kind in ("one_way", "deaf", "mute"):
            paths = [(peer, node) if kind == "deaf" else (node, peer) for peer in others or nodes if peer != node]
        else:
            paths = both_ways(
                [node], {"isolate": [CLIENTS, *nodes], "from_clients": [CLIENTS]}.get(kind, [*nodes, *(others or [])])
            )
        until = now() + 1000 * hold if kind == "flap" else 0
        while True:
            await self.cell.drop(paths, 1, port)
            await (sleep(self.random.uniform(0.05, 0.6)) if until else wait())
            await self.cell.drop(paths, -1, port)
            if now() >= until:
                return
            await sleep(self.random.uniform(0.05, 0.6))

    async def back_up(self, node):
        async with self.locks[node]:
            await self.cell.back_up(node)
            self.backups.add(node)

    @asynccontextmanager
    async def during(self, kind, node, other=None):
        over = asyncio.Event()
        fault = asyncio.create_task(self.harm(kind, node, over, other))
        await sleep(0.15)
        yield
        over.set()
        await fault

    # What the history is told

    @asynccontextmanager
    async def single(self, *nodes):
        """The failure of one machine, or of one path between two. It excuses 2 s, and only in the rooms that it
        touches.
        """
        rooms = self.backend.rooms.values()
        for room in rooms:
            if not all(client.gone for client in room.clients):
                room.touched = {}
                room.touch(*room.replicas, *(link.node for client in room.clients for link in client.links()))
        began = now()
        yield
        until = now()
        await self.recovery()
        await sleep(max(0.3, 2.3 - (now() - until) / 1000))
        near = [r.name for r in rooms if r.touched.keys() & set(nodes) or r.opened > began - 3000]
        write("fault", began, until=until, machines=1, majority=True, rooms=near)

    @asynccontextmanager
    async def several(self):
        """Faults that may cost a majority. They excuse every delay until 30 s after they are undone."""
        began = now()
        try:
            yield
        finally:
            write("fault", began, until=now(), machines=len(self.cell.nodes), majority=False)

    @asynccontextmanager
    async def sealed(self):
        """No live match has a majority that may go on."""
        await sleep(0.3)
        began, tops = now(), {room.name: room.top for room in self.backend.live()}
        yield
        note("sealed", began, until=now(), tops=tops)
        for name in tops:
            write("outage", began, until=now(), room=name)

    # Recovery

    async def view(self):
        whole = {"problems": [], "groups": []}
        for cell in sorted(set(self.cell.cells) - self.cell.retired):
            code, view = await self.cell.http(
                random.choice(self.cell.nodes), "GET", f"/v1/cluster?cell={cell}", timeout=3
            )
            whole["problems"] += view["problems"] if code == 200 else [f"{code} {view}"]
            whole["groups"] += view["groups"] if code == 200 else []
        return whole

    async def stuck(self, seconds=30):
        """The matches that get no new turns in that time."""
        deadline, tops = now() + 1000 * seconds, {room: room.top for room in self.backend.live()}
        while (
            stuck := [r.name for r in tops if r.top <= tops[r] + 1 and not (r.ending or r.paused)]
        ) and now() < deadline:
            await sleep(0.05)
        return stuck

    async def complaints(self, seconds, ignoring="elections in the last"):
        deadline = now() + 1000 * seconds
        while (problems := [p for p in (await self.view())["problems"] if ignoring not in p]) and now() < deadline:
            await sleep(0.2)
        return problems

    async def recovery(self):
        """Waits for what must follow once no fault is in force. Returns whether another disk may now be lost."""
        began = now()
        stuck, problems = await gather(self.stuck(), self.complaints(60))
        expect("Q1", not stuck, f"30 s after every fault was undone, these matches still stood still: {stuck}")
        expect("Q1", not problems, f"60 s after every fault was undone, health still said: {problems}")
        note("recovered", began, until=now())
        if problems:
            say(
                f"the groups that are not well: {[g for g in (await self.view())['groups'] if g['stalled'] or g['behind'] + g['waiting_for']]}"
            )
        return not problems

    # The schedules

    def pick(self, nodes):
        """Most often a leader, or the node that has just been started."""
        leaders = [room.leader for room in self.backend.live()]
        for choices in self.random.choice([[leaders], [leaders], [[self.newest], leaders], []]):
            if choices := [node for node in choices if node in nodes]:
                return self.random.choice(choices)
        return self.random.choice(nodes)

    async def one_at_a_time(self, seconds):
        cell, chance, deadline, kinds = self.cell, self.random, now() + 1000 * seconds, []
        while now() < deadline:
            kinds = kinds or chance.sample(every := STOPS + LOSSES + CUTS + SICKNESS, len(every))
            kind = kinds.pop()
            node = self.pick(cell.nodes if kind in STOPS + CUTS[:-2] and chance.random() < 0.6 else cell.hosts)
            other = (
                chance.choice([n for n in cell.nodes if n != node])
                if kind in ("link", "one_way", "peer_port")
                else None
            )
            if kind == "rollback":
                await self.back_up(node)
                await sleep(1)
            async with self.single(node, other):
                await self.harm(
                    kind,
                    node,
                    chance.choice([chance.uniform(0.05, 1), chance.uniform(2.5, 5), chance.uniform(2.5, 5)]),
                    other,
                )

    async def one_sick_machine(self, seconds):
        """Overlapping faults that all strike one machine or its paths, so every group keeps a sound majority."""
        cell, chance, deadline = self.cell, self.random, now() + 1000 * seconds

        async def strike(kind, node, hold):
            others = [n for n in cell.nodes if n != node]
            other = (
                chance.sample(others, chance.randint(1, len(others) - 1))
                if kind in ("link", "one_way", "deaf", "mute", "peer_port")
                else None
            )
            if kind not in STOPS + LOSSES or not self.locks[node].locked():
                began = now()
                await self.harm(kind, node, hold, other)
                write("fault", began, until=now(), machines=1, majority=True)

        while now() < deadline - 15_000:
            node = self.pick(cell.hosts if chance.random() < 0.8 else cell.gateways)
            every = STOPS + CUTS + ("link", "one_way") * 2 + (SICKNESS + LOSSES if node in cell.hosts else ())
            say(f"node {node} is sick")
            await self.back_up(node)
            until, faults = now() + 12_000, []
            while now() < until:
                hold = chance.uniform(*chance.choice([(0.1, 1), (3, 6), (6, 14)]))
                faults.append(asyncio.create_task(strike(chance.choice(every), node, hold)))
                await sleep(chance.choice([chance.uniform(0, 1), chance.uniform(2.5, 6)]))
            await gather(*faults)
            await self.heal()
            await self.recovery()
            await sleep(2.3)

    async def waves(self, seconds):
        """Overlapping faults. Only one host's disk is destroyed, any number of times, until health has passed again."""
        cell, chance, deadline, victim = self.cell, self.random, now() + 1000 * seconds, None
        is_sound, retired = True, None
        while now() < deadline - 5000:
            victim = chance.choice(cell.hosts) if is_sound else victim
            # Each wave favours a few kinds, since a mix of everything hides some bugs.
            every = (
                STOPS
                + ("kill", "power", "freeze")
                + LOSSES
                + CUTS
                + SICKNESS
                + ("split", "split", "flap", "throttle", "archive_down")
            )
            every += ("wipe", "rollback", "crash_loop", "crash_loop")
            every += ("blackout", "give_up") if len(cell.hosts_of(0)) > 3 else ("blackout",)
            every += ("service",) * 3 * len(cell.services)
            kinds = chance.sample(every, chance.choice([4, 8, len(every)]))
            gap = chance.choice([0.5, 1, 2]) * (3 / len(cell.hosts)) ** 0.5
            until, faults = min(deadline, now() + 1000 * chance.uniform(10, 25)), []
            say(f"a wave, in which host {victim} may lose its disk")
            async with self.several():
                plan = chance.choice(["accept_loss", "replace", None, None]) if is_sound else None
                if plan == "accept_loss":
                    faults.append(
                        asyncio.create_task(self.accept_loss(victim, (until - now()) / 1000 * chance.uniform(0.5, 1)))
                    )
                    await sleep(2)
                elif plan == "replace" and len(cell.hosts_of(0)) > 3:
                    await self.replace(victim)
                    retired, victim = victim, None
                while now() < until:
                    if chance.random() < 0.15:
                        faults.append(
                            asyncio.create_task(self.back_up(chance.choice([victim or cell.hosts[0], *cell.hosts])))
                        )
                    faults.append(asyncio.create_task(self.strike(chance.choice(kinds), victim)))
                    await sleep(chance.expovariate(1 / gap) if chance.random() < 0.8 else chance.uniform(0, 0.15))
                await gather(*faults)
                await self.heal()
            if retired:
                await self.remove(retired)
            is_sound = (retired or chance.random() < 0.75) and await self.recovery()
            victim, retired = None if is_sound else victim, None
        await self.recovery()

    @asynccontextmanager
    async def storm(self):
        """Overlapping faults that destroy nothing, for as long as an operator takes over something else."""
        kinds = STOPS + CUTS + ("kill", "power", "split", "flap", "blackout", "archive_down", "service", "service")
        faults = []

        async def blow():
            while True:
                faults.append(asyncio.create_task(self.strike(self.random.choice(kinds), None)))
                await sleep(self.random.expovariate(1 / 1.5))

        async with self.several():
            blowing = asyncio.create_task(blow())
            yield
            blowing.cancel()
            await gather(*faults)
            await self.heal()

    async def accept_loss(self, host, seconds):
        """As the runbook has it, for one disk, with every other host answering. That loses nothing."""
        cell, began = self.cell, now()
        say(f"  accept_loss {host} for {seconds:.1f} s")
        async with self.locks[host]:
            await cell.cut_power(host)
            if self.random.random() < 0.6:
                await cell.replace_disk(host, backup=False)
            self.given_up.add(host)
            other = self.random.choice([h for h in cell.hosts_of(cell.cell_of(host)) if h != host])
            await gather(cell.http(other, "POST", f"/v1/nodes/{host}/accept-loss", timeout=5), sleep(seconds))
            await cell.start(host)
        note("fault", began, until=now(), what="accept_loss", nodes=[host])

    async def replace(self, host):
        """A machine dies for good, and a new one joins under a new id."""
        cell, new = self.cell, max(self.cell.hosts + [n for n in self.cell.processes if n < 20]) + 1
        say(f"  replace {host} with {new}")
        await cell.cut_power(host)
        note("fault", until=1e9, what="replace", nodes=[host])
        await asyncio.to_thread(cell.install, new)
        for nodes in (cell.hosts, cell.nodes):
            nodes[nodes.index(host)] = new
        await cell.start(new)
        self.newest = new

    async def remove(self, host):
        """A reboot beside that dead host may have left groups that wait for it, so its loss is accepted first."""
        await sleep(2)
        deadline = now() + 45_000
        while now() < deadline:
            other = self.random.choice(self.cell.hosts)
            await self.cell.http(other, "POST", f"/v1/nodes/{host}/accept-loss", timeout=5)
            code, answer = await self.cell.http(other, "DELETE", f"/v1/nodes/{host}", timeout=5)
            if code in (200, 404):
                break
            await sleep(0.5)
        expect("Q20", code in (200, 404), f"45 s after the faults, dead host {host} could not be removed: {answer}")

    async def strike(self, kind, victim):
        cell, chance = self.cell, self.random
        hold = chance.uniform(*chance.choice([(0, 0.4), (0.3, 2), (0.3, 2), (2, 5), (5, 10)]))
        if kind == "blackout":
            hosts = [
                h for h in chance.sample(cell.hosts, chance.randint(2, len(cell.hosts))) if not self.locks[h].locked()
            ]
            return await gather(*(self.harm("power", host, chance.uniform(0, 3)) for host in hosts))
        if kind == "service":  # etcd or the bucket loses some of the nodes, or is only not heard
            nodes = chance.sample(cell.nodes, chance.randint(1, len(cell.nodes)))
            return await self.harm(chance.choice(["link", "one_way"]), chance.choice(cell.services), 2 * hold, nodes)
        if kind == "crash_loop":  # It fails again and again while it recovers.
            node = self.pick(cell.hosts) if chance.random() < 0.5 or not victim else victim
            for _ in range(chance.randint(2, 5)):
                if not self.locks[node].locked():
                    await self.harm(
                        chance.choice(["kill", "power", *(("wipe", "rollback") if node == victim else ())]), node, 0.0
                    )
                await sleep(chance.uniform(0.05, 0.7))
            return
        node = (
            victim
            if kind in LOSSES
            else self.pick(cell.nodes if kind in STOPS + CUTS + ("clock", "flap", "throttle") else cell.hosts)
        )
        rest, other = [n for n in cell.nodes if n != node], None
        if kind in ("link", "one_way", "flap", "peer_port", "split"):
            other = chance.sample(rest, chance.randint(1, len(rest) // 2))
        elif kind == "give_up":
            other = chance.choice(rest)
        if node and (kind not in STOPS + LOSSES or not self.locks[node].locked()):
            await self.harm(kind, node, hold, other)

    async def heal(self):
        """Undoes what a fault could not, because its node was frozen or cut off at the time."""
        cell = self.cell
        await gather(*(cell.switch(node, f"{switch} off") for node in cell.nodes for switch in SWITCHES))
        for _ in range(20 if self.given_up else 0):
            await sleep(0.3)
            answers = await gather(
                *(
                    cell.http(
                        random.choice(cell.hosts_of(cell.cell_of(host))),
                        "DELETE",
                        f"/v1/nodes/{host}/give-up",
                        timeout=3,
                    )
                    for host in self.given_up
                )
            )
            if all(code in (404, 409) for code, _ in answers):  # It changed nothing.
                return self.given_up.clear()
