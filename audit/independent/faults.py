"""The faults. Each is written down as it was ordered, before anyone looks at what it did."""

import asyncio
import random
import signal
from asyncio import gather, sleep
from contextlib import asynccontextmanager
from math import inf

import probes
from cast import Loyal
from client import Client
from cluster import GATEWAY, HOSTS
from record import expect, now, say, write
from room import Room, rooms

HOLD_S = 2.6  # past the 2 s of P8, so that undoing a fault cannot pass for a failover
SWITCHES = ("isolate", "isolate_peers", "one_way", "slow_disk", "disk_full")
SINGLES = ("kill", "freeze", *SWITCHES, "power_loss", "wipe", "rollback", "corrupt", "clock_jump",
           "drain", "sigterm")
figures = []


def live():
    return [room for room in rooms.values() if room.id and room.ended_at == inf]


def longest_gap(since, until):
    """At steady players of 10 Hz matches that were not paused."""
    gaps = [(round(t - before), room.name) for room in rooms.values()
            if room.spec["turn_hz"] == 10 and "Paused" not in room.events
            for c in room.clients if c.seat is not None and not c.traits
            for (before, _), (t, _) in zip(c.arrivals[-600:], c.arrivals[-600:][1:])
            if since < t and before < until]
    return max(gaps, default=(0, ""))


async def stuck_matches():
    """The matches that get no new turns within 30 s. One that is held for a seat which stays away has 30 s more."""
    began, tops = now(), {room: room.top for room in live()}

    async def is_stuck(room):
        is_held = False
        while (stuck := room.top <= tops[room] + 1 and room in live()) and now() < began + 30_000 * (1 + is_held):
            if not is_held and now() > began + 3000 and any(player.gone for player in room.players):
                status, answer = await room.cluster.ask(next(room.cluster.rota), "GET", f"/v1/matches/{room.id}")
                is_held = status == 200 and answer["held"]
            await sleep(0.05)
        if is_held:
            write("pause", began, room=room.name)
            write("resume", room=room.name)
        return stuck

    return [room.name for room, stuck in zip(tops, await gather(*map(is_stuck, tops))) if stuck]


class Faults:
    def __init__(self, cluster, seed, stale_s):
        self.cluster, self.random, self.stale_s = cluster, random.Random(seed), stale_s
        self.racer, self.errands = None, []

    async def survey(self):
        await gather(*(room.locate() for room in live()))

    @asynccontextmanager
    async def fault(self, name, hosts, majority=True):
        say(f"{name}: hosts {sorted(hosts)}")
        began = now()
        yield
        until = now()
        view, stuck = await gather(self.cluster.whole(), stuck_matches())
        expect("the cluster is whole within 30 s of a fault's end", view, name)
        expect("matches go on within 30 s of a fault's end", not stuck, f"{name}: {stuck}")
        back = now() - until
        await sleep(max(0.5, 2.2 - back / 1000))
        near = {"rooms": [r.name for r in rooms.values() if r.touched & set(hosts)]} if majority else {}
        write("fault", began, until=until, machines=len(hosts), majority=majority, what=name, **near)
        gap, where = longest_gap(began, now())
        figures.append({"fault": name, "at_s": round(began / 1000, 1), "lasted_ms": round(until - began),
                        "longest_gap_ms": gap, "in": where, "all_well_after_ms": round(back),
                        "clients": view and sum(node["clients"] for node in view["nodes"])})
        if name in ("drain", "sigterm"):
            expect("a planned move leaves no gap above 300 ms", gap <= 300, f"{name}: {gap} ms in {where}")

    @asynccontextmanager
    async def second_fault(self, name, hosts):
        """A fault beside one that stays in force. Matches must go on once it is undone."""
        say(f"  and {name}: hosts {sorted(hosts)}")
        began = now()
        yield
        write("fault", began, until=now(), machines=len(hosts), majority=False, what=name)
        stuck = await stuck_matches()
        expect("matches go on beside a host that stays out", not stuck, f"{name}: {stuck}")

    @asynccontextmanager
    async def outage(self, victims):
        began = now()
        yield
        for room in victims:
            write("outage", began, until=now(), room=room.name)

    def race(self, name, host):
        """Creates one match and ends another just as a fault strikes."""
        ending, self.racer = self.racer, Room(self.cluster, f"born in {name}", [Client] * 2)
        others = self.random.sample([other for other in HOSTS if other != host], 2)
        self.errands.append(asyncio.create_task(self.racer.open([host, *others])))
        if ending:
            self.errands.append(asyncio.create_task(ending.end()))

    async def new_matches(self, name, hosts):
        """Makes more matches than a group has places, so that the hosts must found one, and records the last."""
        cluster = self.cluster
        request = "POST", "/v1/matches", {"spec": {"start_timeout_s": 0, "abandon_after_s": 20}}
        asking = [cluster.insist(*request, host=hosts[n % 2], timeout=30) for n in range(45)]
        for status, answer in await gather(*asking):
            expect("matches are made with two hosts of three", status == 201, f"{name}: {status} {answer}")
        return await Room(cluster, f"born beside {name}", [Client] * 2).open(hosts)

    async def single(self, kind, target, role="leader", name=None):
        cluster = self.cluster
        await self.survey()
        target = target or self.racer
        host = target.leader if role == "leader" else self.random.choice(target.followers)
        loyal = target.watch(Loyal, at=host, snapshot=True)
        if kind == "rollback":
            await cluster.copy_disk(host)
        await sleep(2 if kind == "rollback" else self.random.uniform(0.2, 0.3))
        name = name or kind
        self.race(name, host)
        await sleep(self.random.uniform(0, 0.01))
        async with self.fault(name, [host]):
            await self.harm(kind, host)
        loyal.leave(early=True)

    async def harm(self, kind, host):
        cluster, process = self.cluster, self.cluster.processes[host]
        if kind in SWITCHES:
            await cluster.switch(f"{kind} on", host)
            await sleep(HOLD_S)
            return await cluster.switch(f"{kind} off", host)
        if kind == "freeze":
            process.send_signal(signal.SIGSTOP)
            await sleep(HOLD_S)
            return process.send_signal(signal.SIGCONT)
        if kind == "clock_jump":
            await cluster.switch("clock_jump 3600", host)
            await sleep(1)
            return await cluster.switch("clock_jump -7200", host)  # and there it stays
        if kind == "power_loss":
            await cluster.switch("power_loss", host)
            cluster.reboot(host)
            await sleep(HOLD_S)
        if kind == "drain":
            status, answer = await cluster.ask(host % 5 + 1, "POST", f"/v1/nodes/{host}/drain", timeout=70)
            expect("a right request gets no final error", status == 200, f"drain: {status} {answer}")
        if kind in ("drain", "sigterm"):
            expect("SIGTERM ends a host cleanly", await cluster.terminate(host) == 0, kind)
        await cluster.kill(host)
        if kind in ("wipe", "rollback"):
            await cluster.replace_disk(host, backup=kind == "rollback")
        if kind == "corrupt":
            await asyncio.to_thread(cluster.corrupt, host, self.random)
        await sleep(0 if kind in ("power_loss", "drain", "sigterm") else HOLD_S)
        cluster.start(host)

    async def gateway(self):
        """A gateway joins, takes a new match's players, and goes silent. It serves on afterwards."""
        self.cluster.start(GATEWAY)
        await self.cluster.whole()
        await sleep(1)
        room = await Room(self.cluster, "on a gateway", [Client] * 4).open()
        await sleep(3)
        await self.survey()
        expect("players are sent to a gateway first", GATEWAY in room.touched, room.passes[0]["edges"])
        async with self.fault("power_loss of a gateway", [GATEWAY]):
            await self.harm("power_loss", GATEWAY)

    async def replace_replicas(self, target):
        """P18: each host that held the match is destroyed in turn, and its replicas made elsewhere."""
        cluster = self.cluster
        await target.locate()
        for host in sorted(target.replicas):
            await self.survey()
            async with self.fault("a host replaced", [host]):
                await cluster.kill(host)
                await cluster.replace_disk(host, backup=False)
                await cluster.insist("POST", f"/v1/nodes/{host}/give-up")
                expect("a host that is given up is replaced within 60 s", await cluster.without(host), host)
                cluster.start(host)
                await cluster.insist("DELETE", f"/v1/nodes/{host}/give-up")

    async def during_catch_up(self, target):
        """The leader loses power while a wiped follower is copying from it."""
        await self.survey()
        leader, follower, cluster = target.leader, target.followers[0], self.cluster
        async with self.fault("a wipe, then power_loss", [leader, follower], majority=False):
            await cluster.kill(follower)
            await cluster.replace_disk(follower, backup=False)
            cluster.start(follower)
            await sleep(self.random.uniform(0.1, 0.5))
            await self.harm("power_loss", leader)

    async def close_together(self, target):
        """The leader freezes, and its successor is killed as it takes over."""
        await self.survey()
        first, cluster = target.leader, self.cluster
        async with self.fault("a freeze, then a kill", target.replicas, majority=False):
            cluster.processes[first].send_signal(signal.SIGSTOP)
            await sleep(0.4)
            _, status = await cluster.insist("GET", f"/v1/matches/{target.id}", host=target.followers[0])
            self.race("two faults", status["leader"])
            await cluster.kill(status["leader"])
            await sleep(0.3)
            cluster.processes[first].send_signal(signal.SIGCONT)
            await sleep(1)
            cluster.start(status["leader"])

    async def lone_leader(self, switch, target):
        """P1: the leader is well, and its followers cannot save or cannot be reached."""
        await self.survey()
        cut = target.followers
        async with self.fault(f"{switch} of both followers", cut, majority=False):
            await self.cluster.switch(f"{switch} on", *cut)
            async with self.outage([room for room in live() if room.replicas >= set(cut)]):
                await sleep(3)
            await self.cluster.switch(f"{switch} off", *cut)

    async def twins(self, name):
        """Two new matches with the same replicas. Five hosts have ten sets, so eleven tries suffice."""
        seen = {}
        for count in range(11):
            room = await Room(self.cluster, f"{name} {count}", [Client] * 2).open()
            await room.locate()
            twin = seen.setdefault(frozenset(room.replicas), room)
            if twin is not room:
                self.errands += [asyncio.create_task(r.end()) for r in seen.values() if r is not twin]
                return room, twin

    async def stale_disk(self, kind):
        """P19: only A and B have a match's last turns; then A stops, and B forgets them."""
        cluster = self.cluster
        playing, ended = await self.twins(f"stale {kind}")
        await sleep(1)
        await self.survey()
        a, (b, c) = playing.leader, playing.followers
        if kind == "rollback":
            await cluster.copy_disk(b)
        async with self.fault(f"P19 with a {kind}", [a, b, c], majority=False):
            await cluster.switch("archive_down on", *HOSTS)
            await cluster.switch("isolate on", c)
            await sleep(1)
            await ended.end()
            await cluster.kill(a, b)
            async with self.outage([room for room in live() if room.replicas == {a, b, c}]):
                await cluster.replace_disk(b, backup=kind == "rollback")
                cluster.start(b)
                await cluster.switch("isolate off", c)
                await sleep(1.5)
                patience, until = min(self.stale_s, 15), now() + 1000 * self.stale_s
                while now() < until:
                    asked = [probes.stale_answers(cluster, ended, h, patience) for h in HOSTS if h != a]
                    await gather(sleep(patience), *asked)
            await cluster.switch("archive_down off", *set(HOSTS) - {a, b})
            cluster.start(a)
        self.errands.append(asyncio.create_task(playing.end()))

    async def power_cut(self, race):
        await self.survey()
        if race:
            self.race("a power cut of all", 1)
            await sleep(self.random.uniform(0, 0.01))
        async with self.fault("power_loss of all", HOSTS, majority=False):
            await self.cluster.switch("power_loss", *HOSTS)
            async with self.outage(live()):
                await sleep(1)
                await self.cluster.kill(*HOSTS)
            self.cluster.reboot(*HOSTS)
            for host in HOSTS:
                self.cluster.start(host)
