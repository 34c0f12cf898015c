"""What each scenario does. Recorded matches, API calls and the background load go on throughout every one."""

import asyncio
import sys
from asyncio import gather, sleep
from collections import deque
from itertools import combinations
from typing import Callable, NamedTuple

from backend import LONG_MATCHES, Room
from churn import churn, large_cell
from clients import Client, Colluder, Loyal
from descriptors import descriptors, limit_descriptors
from disks import full_disks, hung_disk, read_errors, unreadable_log
from distance import far, lossy, lossy_host, slow_links
from fleet import fleet, plan_regions, regions
from forks import forks, use_tls_store
from losses import backups, given_up, power_cuts, seal, spread_over_zones, zone
from machines import BUCKET, CLIENTS, HERE, address
from mistakes import twins, wrong_disks
from mixed import mixed
from moves import move_archive, move_host, retire, stormy_moves
from names import names
from old_disks import old_disks
from pairs import pairs, use_plaintext
from private import lock_etcd, private
from record import expect, note, now, say, write
from removals import rack, removals
from reports import end_after, reports
from rotation import rotation
from seats import seats
from sick_hosts import rot, sick_hosts
from singles import singles
from strangers import ODD_MATCHES, strangers
from together import FLAGS_OF_TOGETHER, plan_together, together
from transfers import transfers
from upgrade import start_old, upgrade

# Short timers, so that compaction, archiving and release all happen many times among the faults.
BRISK = ("--rooms-per-group=12", "--compact-every-s=4", "--linger-s=4")
VARIED = {
    "--rooms-per-group": (3, 12, 40),
    "--compact-every-s": (1, 4, 15),
    "--linger-s": (1, 4, 20),
    "--threads": (1, 1, 3),
}
RARE = (
    "--periodic-uploads",
    "--avoid-leading",
    "--cohort-seats=0",
    "--failure-timeout-ms=40",
    "--edge-memory-mib=16",
    "--edge-tick-us=100",
    "--upstream-batch-us=0",
    "--sync-batch-us=0",
)
LONG = {"long": dict(cast=[Client] * 2, preloaded=36_000, snapshot_every_turns=600)}


def give_rare_settings(cell, chance):
    for host in range(1, 20):
        cell.flags_of[host] = [f"--zone=zone{host % 3}", *chance.sample(RARE, 3)]


async def one(nemesis):
    await nemesis.one_at_a_time(150)


async def sick(nemesis):
    await nemesis.one_sick_machine(150)


async def lasting(nemesis):
    """Several paths stay cut, but any three hosts have two that reach each other. Matches and the API must go on
    meanwhile.
    """
    cell, chance, backend, deadline = nemesis.cell, nemesis.random, nemesis.backend, now() + 140_000
    while now() < deadline:
        pairs = chance.sample(list(combinations(cell.hosts, 2)), chance.randint(2, 6))
        if any(set(combinations(three, 2)) <= set(pairs) for three in combinations(cell.hosts, 3)):
            continue
        over, kinds = asyncio.Event(), chance.choice([["link"], ["one_way"], ["link", "one_way", "peer_port"]])
        cuts = [(chance.choice(kinds), *chance.sample(pair, 2)) for pair in pairs]
        async with nemesis.several():
            faults = gather(*(nemesis.harm(kind, a, over, b) for kind, a, b in cuts))
            await sleep(3)
            stuck = await nemesis.stuck(27)
            expect(
                "P8", not stuck, f"{stuck} stood still for 30 s, with a majority of every group in touch, beside {cuts}"
            )
            room = Room(backend, f"beside cuts {len(backend.rooms)}", [Client] * 2)
            life = backend.spawn(room.open())
            expect(
                "Q5", not (await asyncio.wait([life], timeout=30))[1], f"no match could be made in 30 s, beside {cuts}"
            )
            await sleep(2)
            over.set()
            await gather(faults, life)
        backend.lives.append(backend.spawn(end_after(room, 2)))
        await nemesis.recovery()


async def three(nemesis):
    await nemesis.waves(150)


def put_proxy_before_bucket(cell, _):
    cell.bucket_port = 9001
    proxy = sys.executable, "-B", HERE / "flaky_bucket.py", address(BUCKET), cell.memory / "flaky"
    cell.spawn("proxy", "nsenter", f"--net=/run/netns/n{BUCKET}", *proxy)


async def flaky_bucket(nemesis):
    """Amid overlapping faults, three in ten of the bucket's requests fail, are cut short, or take effect late."""
    switch, began = nemesis.cell.memory / "flaky", now()
    for _ in range(3):
        if not nemesis.is_control:
            switch.touch()
        await sleep(10)
        async with nemesis.storm():
            await sleep(25)
        switch.unlink(missing_ok=True)
        await nemesis.recovery()
    note("fault", began, until=now(), what="flaky_bucket", nodes=[BUCKET])


async def seven(nemesis):
    host = nemesis.pick(nemesis.cell.hosts)
    async with nemesis.single(host), nemesis.during("power", host):
        deadline = now() + 36_000
        while now() < deadline:
            groups = (await nemesis.view())["groups"]
            if is_replaced := groups and all(host not in g["replicas"] and len(g["replicas"]) == 3 for g in groups):
                break
            await sleep(0.3)
        expect("Q20", is_replaced, f"30 s after host {host} was due to be replaced, a group still counted on it")
    await nemesis.waves(135)


async def leave_behind(nemesis, kind, forgetful):
    """Only A and B have the newest turns, since C is cut off. Then `forgetful` of them forget those, and the other
    is dead.
    """
    cell = nemesis.cell
    a, b, c = nemesis.random.sample(cell.hosts, 3)
    forgetful = (a, b)[-forgetful:]
    await gather(*map(nemesis.back_up, forgetful))
    await sleep(2)  # So C has more than the backups have.
    async with nemesis.several():
        async with nemesis.during("isolate", c):
            await sleep(3)
            say(f"  {kind} {forgetful}")
            await gather(cell.cut_power(a), cell.cut_power(b))
            await gather(*(cell.replace_disk(host, backup=kind == "rollback") for host in forgetful))
        async with nemesis.sealed():
            await gather(*map(cell.start, forgetful))
            await sleep(3)
            await gather(
                sleep(7),
                *(asyncio.wait([nemesis.backend.spawn(room.visit(5))], timeout=7) for room in nemesis.backend.live()),
            )
        note("fault", now() - 16_000, until=now(), what=kind, nodes=[a, b])
        if a not in forgetful:
            await cell.start(a)


async def stale(nemesis):
    host = nemesis.pick(nemesis.cell.hosts)
    async with nemesis.single(host), nemesis.during("kill", host):
        rooms = [Room(nemesis.backend, f"beside {n}", [Client] * 2) for n in range(14)]  # More than a group holds.
        _, waiting = await asyncio.wait([nemesis.backend.spawn(room.open()) for room in rooms], timeout=30)
        expect("Q5", not waiting, f"{len(waiting)} of 14 matches were not made in 30 s, with two hosts of three")
        await sleep(2)
    nemesis.backend.lives += [nemesis.backend.spawn(room.end()) for room in rooms[1:]]
    for kind in ("wipe", "rollback"):
        await leave_behind(nemesis, kind, forgetful=1)
        await nemesis.recovery()


async def two_wiped(nemesis):
    await leave_behind(nemesis, "wipe", forgetful=2 - nemesis.is_control)


async def two_old(nemesis):
    await leave_behind(nemesis, "rollback", forgetful=2 - nemesis.is_control)


async def reboot(nemesis):
    """One host is dead, and a second host of the same match goes down in each way of the table of restarts."""
    cell = nemesis.cell
    dead, second, survivor = await nemesis.backend.rooms["eight"].locate()
    async with nemesis.several():
        async with nemesis.during("power", dead):
            await sleep(3)
            for kind in nemesis.random.sample(["kill", "sigterm", "freeze", "isolate"], 4):
                await nemesis.harm(kind, second, 1.5)
                stuck = await nemesis.stuck()
                expect("Q3", not stuck, f"beside a dead host, {stuck} stood still for 30 s after a {kind} of another")
                await sleep(2)
            await nemesis.harm("kill" if nemesis.is_control else "reboot", second, 1.0)
            stuck = await nemesis.stuck()
            expect(
                "P8",
                not stuck,
                f"beside a dead host, {stuck} stood still for 30 s after another came back from a reboot with its disk",
            )
            await cell.replace_disk(dead, backup=False)
            nemesis.given_up.add(dead)
            await cell.http(survivor, "POST", f"/v1/nodes/{dead}/accept-loss")
            stuck = await nemesis.stuck()
            expect("Q3", not stuck, f"{stuck} stood still for 30 s after the dead host's loss was accepted")
        await sleep(2)
        await nemesis.heal()
    await nemesis.recovery()


async def edge(nemesis):
    """Only gateways take clients. One host loses its paths to one of them, and then to both; its peers still hear
    it.
    """
    gateways = nemesis.cell.gateways
    for kind, others in (("link", gateways[:1]), ("one_way", gateways[1:]), ("link", gateways), ("one_way", gateways)):
        leader, *_ = await nemesis.backend.rooms["eight"].locate()
        others = others[:1] if nemesis.is_control else others
        async with nemesis.single(leader, *others):
            await nemesis.harm(kind, leader, 7.0, others)
        await sleep(3)


async def api_port(nemesis):
    """Nobody can reach one host's API port, though its peer port works. Its matches, and new ones, must not depend
    on it.
    """
    backend = nemesis.backend
    groups = (await nemesis.view())["groups"]
    host = next(group["leader"] for group in groups if not group["rooms"])  # the key group's leader
    await gather(*(room.locate() for room in backend.live()))
    led = next((room for room in backend.live() if room.leader == host and room.name in LONG_MATCHES), None)
    async with nemesis.single(host), nemesis.during("isolate" if nemesis.is_control else "api_port", host, [CLIENTS]):
        room = Room(backend, "beside a closed port", [Client] * 2)
        asked = [backend.spawn(room.open()), *([backend.spawn(led.end())] if led else [])]
        await asyncio.wait(asked, timeout=40)
        expect(
            "Q5", asked[0].done(), f"for 40 s no node made a match, because host {host}'s API port could not be reached"
        )
        expect("Q12", asked[-1].done() or not led, f"for 40 s no node could end a match that host {host} leads")
    await gather(*asked)


async def orders(nemesis):
    """Orders are on their way as a node fails. Each is seen through, as docs/backend/officials.md says, and then the opposite
    order is given.
    """
    cell, backend = nemesis.cell, nemesis.backend

    async def order(room, op, cycle, first_at=None):
        """One try at a time. A try is given up only after a 503, or after 35 s."""
        facts, body = dict(cycle=cycle, limit_s=300), {"limit_s": 300} if op == "pause" else None
        node = first_at
        while (await backend.ask(op, room, "POST", f"{room.path}/{op}", body, node=node or sound, **facts))[0] in (
            None,
            503,
        ):
            node = await sleep(0.1)

    async def change_of_mind(room, ops, first_at):
        await order(room, ops[0], 1, first_at)
        await sleep(0.5)
        await order(room, ops[1], 2)

    for kind in ("freeze", "from_peers", "gateway"):
        victim, sound = nemesis.random.sample(cell.hosts, 2)
        victim = cell.gateways[0] if kind == "gateway" else victim
        rooms = await gather(*(Room(backend, f"orders in {kind} {n}", [Client] * 2).open() for n in range(24)))
        await gather(*(room.until(lambda room=room: room.top > 5) for room in rooms))
        for room in rooms:
            write("pause", room=room.name)
        await gather(*(order(room, "pause", 0) for room in rooms[::2]))
        await gather(
            *(backend.ask("status", room, "GET", room.path, node=node) for room in rooms for node in cell.nodes)
        )
        askers = [node for node in cell.nodes if node != victim or kind != "freeze"]
        async with nemesis.several():
            over = asyncio.Event()
            fault = asyncio.create_task(
                sleep(0) if nemesis.is_control else nemesis.harm(kind.replace("gateway", "from_peers"), victim, over)
            )
            await sleep(0.001 if kind == "freeze" else 0.04)
            await gather(
                *(
                    change_of_mind(
                        room, ("pause", "resume") if n % 2 else ("resume", "pause"), askers[n // 2 % len(askers)]
                    )
                    for n, room in enumerate(rooms)
                )
            )
            over.set()
            await fault
            await sleep(3 if kind == "freeze" else 14)  # TCP takes its time to try again.
        await gather(*(room.end() for room in rooms))


async def snapshots(nemesis):
    """Spectators ask a gateway for snapshots while its paths are stalled, and the snapshots lose their backing."""
    cell, chance, backend = nemesis.cell, nemesis.random, nemesis.backend
    gateway = cell.gateways[0]

    async def keep_joining(room, views, at, seconds):
        visits = []
        for view in views:
            visits.append(backend.spawn(room.visit(3, view, kind=Loyal, at=at, snapshot=True)))
            await sleep(seconds / len(views))
        await gather(*visits)

    for count in range(6):
        duel = Room(backend, f"reissue duel {count}", [Client] * 2, snapshot_every_turns=20)
        plot = Room(backend, f"plot {count}", [Colluder, Colluder, Client, Client], snapshot_every_turns=20)
        await gather(duel.open(revocable=0, edges={0: 1, 1: 2}), plot.open(edges={0: 1, 1: 1, 2: gateway, 3: gateway}))
        views = await gather(*(room.view() for room in (duel, plot) for _ in range(14)))
        await duel.until(lambda: duel.top > 55)
        backend.spawn(duel.visit(9, views[0], kind=Loyal, at=gateway, snapshot=True))  # Now the gateway has one.
        await sleep(1.2)
        leader = (await duel.locate())[0]
        hosts = [leader] if count % 2 else cell.hosts
        async with nemesis.several():
            fault = asyncio.create_task(
                nemesis.harm("link", gateway, chance.choice([1.2, 2.5, 5.0]), [] if nemesis.is_control else hosts)
            )
            await sleep(0.1)
            await duel.revoke("reissue", node=leader)
            await gather(fault, keep_joining(duel, views[1:14], gateway, 2.5), keep_joining(plot, views[14:], 1, 5))
        backend.lives += [backend.spawn(room.end()) for room in (duel, plot)]
    await nemesis.recovery()


async def returning(nemesis):
    """A loaded host is away for long enough to be far behind, and comes back with its disk, or with none."""
    await sleep(5)
    for kind in ("power", "wipe", "freeze"):
        host = nemesis.pick(nemesis.cell.hosts)
        async with nemesis.single(host):
            await nemesis.harm(kind, host, 22.0)
        await sleep(18)


async def crowd(nemesis):
    """Two keys send all that they can, to every node. The recorded calls use a third."""
    cell = nemesis.cell
    await sleep(5)
    began = now()
    process = cell.spawn(
        "crowd",
        sys.executable,
        "-B",
        HERE / "crowd.py",
        50,
        cell.keys / "trust.pem",
        cell.key["read-only"],
        cell.key["matchmaker"],
        *map(address, cell.nodes),
    )
    await sleep(15)
    for kind in ("kill", "freeze"):
        host = nemesis.pick(cell.hosts)
        async with nemesis.single(host):
            await nemesis.harm(kind, host, 4.0)
        await sleep(5)
    while process.poll() is None:
        await sleep(0.2)
    note("crowd", began, until=now())
    say((cell.folder / "crowd.log").read_text().splitlines()[-1])


async def cut_edges(nemesis):
    """A leader keeps its majority but loses three edges, and a player tries them in a row."""
    cell, room = nemesis.cell, nemesis.backend.rooms["late lies"]
    client = room.clients[0]
    for _ in range(2):
        leader, kept, _ = await room.locate()
        cut = [host for host in cell.hosts if host not in (leader, kept)]
        client.edges, client.moving = deque(map(cell.edge, cut)), True
        await sleep(2)
        others = [host for host in cut if host != client.link.node][:2]
        client.edges = deque(map(cell.edge, [*others, kept, *cell.gateways]))
        async with nemesis.single(leader):
            await nemesis.harm("link", leader, 6.0, cut)
        await sleep(4)


class Scenario(NamedTuple):
    script: Callable
    hosts: int
    gateways: int
    load_s: int  # how long the background load lasts
    load: int = 80  # its matches
    flags: tuple = BRISK
    matches: dict = LONG_MATCHES
    calm_s: int = 3  # how long matches play on after the script
    cells: int = 1  # Two have etcd.
    by_name: bool = False  # whether the nodes find each other through name_server.py
    varied: bool = False  # whether the seed chooses among VARIED
    hosts_take_clients: bool = True
    hosts_change: bool = False  # The background load then calls the gateways' API.
    disks_fail: bool = False  # whether the nodes run with failing_disk.c
    client_lag_ms: int = 0  # the clients' round trip, through delay_line.c
    prepare: Callable = None  # changes the cell before anything is started
    judged: tuple = ()  # If turns are gone from every disk, the cell may stop for good. Only these promises still apply.
    is_strict: bool = False  # No stall of the machine excuses a late turn, and each of P1 to P18 must be tried,
    untried: tuple = ()  # but for these numbers.


NO_WRONG_ANSWER = "P1", "P2", "P19", "Q2", "Q6", "Q7", "Q111"
STRICT = dict(load=400, is_strict=True)  # 1,500 players
SCENARIOS = {
    "one": Scenario(one, 5, 2, 150, matches=LONG | LONG_MATCHES, flags=BRISK[:1] + ("--linger-s=10",)),
    "sick": Scenario(sick, 6, 2, 150, flags=(*BRISK, "--replace-after-s=8")),
    "lasting": Scenario(lasting, 5, 1, 140),
    "three": Scenario(three, 3, 1, 165, calm_s=34, flags=(), varied=True),
    "seven": Scenario(seven, 7, 2, 165, calm_s=34, flags=("--replace-after-s=6",), varied=True),
    "cells": Scenario(three, 6, 2, 165, flags=(), varied=True, cells=2),
    "stale": Scenario(stale, 3, 1, 45),
    "two-wiped": Scenario(two_wiped, 3, 1, 0, judged=NO_WRONG_ANSWER),
    "two-old": Scenario(two_old, 3, 1, 0, judged=NO_WRONG_ANSWER),
    "reboot": Scenario(reboot, 5, 1, 30, flags=(*BRISK, "--replace-after-s=600")),
    "edge": Scenario(edge, 3, 2, 0, hosts_take_clients=False),
    "api-port": Scenario(api_port, 3, 1, 0),
    "orders": Scenario(orders, 3, 1, 0),
    "reports": Scenario(reports, 3, 1, 90, flags=(*BRISK[1:], "--failure-timeout-ms=400")),
    "snapshots": Scenario(snapshots, 3, 1, 80),
    "return": Scenario(returning, 5, 1, 135, load=1000, flags=("--linger-s=10",)),
    "crowd": Scenario(crowd, 3, 1, 55, load=300, flags=("--linger-s=10",)),
    "hung-disk": Scenario(hung_disk, 5, 1, 130, flags=(BRISK[0], "--compact-every-s=2", BRISK[2]), disks_fail=True),
    "read-errors": Scenario(read_errors, 3, 1, 120, disks_fail=True),
    "unreadable-log": Scenario(
        unreadable_log, 3, 1, 0, flags=(BRISK[0], "--compact-every-s=600"), disks_fail=True, judged=NO_WRONG_ANSWER
    ),
    "removals": Scenario(removals, 3, 1, 70, hosts_change=True),
    "rack": Scenario(rack, 3, 1, 30, flags=BRISK[1:], hosts_change=True),
    "rotation": Scenario(rotation, 3, 1, 0),
    "far": Scenario(
        far, 5, 2, 150, matches=LONG | LONG_MATCHES, flags=BRISK[:1] + ("--linger-s=10",), client_lag_ms=80
    ),
    "slow-links": Scenario(slow_links, 3, 1, 0, client_lag_ms=80),
    "cut-edges": Scenario(cut_edges, 5, 1, 0),
    "retire": Scenario(retire, 6, 2, 25, cells=2),
    "stormy-moves": Scenario(stormy_moves, 6, 2, 40, cells=2),
    "move-archive": Scenario(move_archive, 3, 1, 90),
    "move-host": Scenario(move_host, 3, 1, 0),
    "full-disks": Scenario(full_disks, 3, 1, 70),
    "names": Scenario(names, 5, 1, 70, by_name=True),
    "wrong-disks": Scenario(wrong_disks, 3, 1, 0),
    "twins": Scenario(twins, 3, 1, 50, hosts_change=True),
    "lossy": Scenario(lossy, 5, 1, 150, client_lag_ms=20),
    "lossy-host": Scenario(lossy_host, 5, 1, 130, client_lag_ms=20),
    "descriptors": Scenario(descriptors, 3, 1, 130, prepare=limit_descriptors),
    "upgrade": Scenario(upgrade, 5, 2, 130, prepare=start_old),
    "given-up": Scenario(given_up, 3, 1, 0),
    "seal": Scenario(seal, 5, 1, 100, flags=(*BRISK, "--replace-after-s=600")),
    "backups": Scenario(backups, 3, 1, 40),
    "power-cuts": Scenario(power_cuts, 5, 1, 120),
    "zone": Scenario(zone, 6, 1, 80, prepare=spread_over_zones),
    "transfers": Scenario(transfers, 3, 1, 0, matches={"eight": LONG_MATCHES["eight"]}),
    "settings": Scenario(
        three,
        5,
        1,
        0,
        calm_s=34,
        flags=(
            "--rooms-per-group=1",
            "--compact-every-s=1",
            "--linger-s=1",
            "--disband-after-s=3",
            "--retention-days=3",
        ),
        prepare=give_rare_settings,
    ),
    "mixed": Scenario(
        mixed,
        4,
        1,
        0,
        flags=("--replace-after-s=4",),
        varied=True,
        client_lag_ms=20,
        disks_fail=True,
        prepare=limit_descriptors,
    ),
    "flaky-bucket": Scenario(flaky_bucket, 3, 1, 0, prepare=put_proxy_before_bucket),
    "private": Scenario(private, 6, 2, 0, cells=2, prepare=lock_etcd),
    "regions": Scenario(regions, 6, 2, 25, cells=2, prepare=plan_regions),
    "fleet": Scenario(
        fleet,
        5,
        2,
        100,
        flags=(*BRISK, "--replace-after-s=6"),
        hosts_change=True,
    ),
    "singles": Scenario(singles, 5, 0, 130, flags=BRISK[:1], matches=LONG | LONG_MATCHES | ODD_MATCHES, **STRICT),
    "strangers": Scenario(strangers, 5, 1, 120, flags=BRISK[:1], matches=ODD_MATCHES, untried=(1,), **STRICT),
    "pairs": Scenario(pairs, 5, 1, 65, flags=BRISK[:1], matches=LONG | LONG_MATCHES, prepare=use_plaintext, **STRICT),
    # With three hosts, every fault touches every room, which leaves none for P12.
    "sick-hosts": Scenario(sick_hosts, 3, 1, 60, untried=(12,), **STRICT),
    "rot": Scenario(rot, 3, 1, 60, untried=(1, 8, 12), **STRICT),
    "old-disks": Scenario(old_disks, 3, 1, 100, untried=(12,), **STRICT),
    "large-cell": Scenario(large_cell, 7, 1, 100, flags=(*BRISK, "--replace-after-s=600"), hosts_change=True, **STRICT),
    "churn": Scenario(churn, 7, 1, 80, **STRICT),
    "seats": Scenario(seats, 5, 1, 90),
    "forks": Scenario(forks, 5, 1, 240, prepare=use_tls_store),
    "together": Scenario(
        together, 8, 2, 220, load=150, flags=FLAGS_OF_TOGETHER, cells=2, hosts_change=True, prepare=plan_together
    ),
}
