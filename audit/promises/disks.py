"""Scenarios about disks, most of which make system calls hang or fail through failing_disk.c."""

import asyncio
from asyncio import gather, sleep
from contextlib import asynccontextmanager
from typing import NamedTuple

from backend import Room
from clients import Client
from record import calls, expect, note, now, say, wait_for


class Rule(NamedTuple):
    """A line of failing_disk.c's rules. `part` is a path within the host's disk, or the beginning of one."""

    call: str
    part: str
    how: str
    from_offset: int = 0
    per_mille: int = 1000


def set_rules(cell, host, rules):
    draft = cell.memory / "draft"
    draft.write_text(
        "".join(f"{call} {cell.disk(host)}/{part} {how} {offset} {rate}\n" for call, part, how, offset, rate in rules)
    )
    draft.replace(cell.disk_rules(host))


@asynccontextmanager
async def failing(nemesis, host, *rules):
    """A control kills the host instead, which the cell is known to bear."""
    if nemesis.is_control:
        async with nemesis.during("kill", host):
            yield
        return
    cell, began = nemesis.cell, now()
    hit = cell.disk_rules(host).with_suffix(".hit")
    hit.unlink(missing_ok=True)
    say(f"  host {host}: " + ", ".join(f"{r.call} of /{r.part} will {r.how} ({r.per_mille / 10:.0f}%)" for r in rules))
    set_rules(cell, host, rules)
    yield
    cell.disk_rules(host).unlink()
    note("fault", began, until=now(), what=f"disk_{rules[0].how}", nodes=[host])
    assert hit.exists() or rules[0].per_mille < 1000, f"no call of host {host} met its fault"


def is_in_feed(room):
    events = (event for call in reversed(calls) if call.get("op") == "feed" for event in call.get("events", []))
    return any(event["room"] == room.name and "status" in event for event in events)


async def expect_a_result(nemesis, name, beside):
    """A new match is made, played and ended, and the backend's reader of the feed gets its result."""
    backend = nemesis.backend
    room = Room(backend, name, [Client] * 2)
    opening = backend.spawn(room.open())
    await asyncio.wait([opening], timeout=30)
    if expect("Q5", opening.done(), f"no match could be made in 30 s, beside {beside}"):
        await sleep(2)
        backend.lives.append(backend.spawn(room.end()))
        is_there = await wait_for(lambda: is_in_feed(room), 30, every=1)
        expect("Q32", is_there, f"30 s after a match was ended, its result had not come in the feed, beside {beside}")


async def hung_disk(nemesis):
    """A leader's whole disk hangs, and then only its segments' writes. Each must cost only that host."""
    for name, rule in {
        "disk": Rule("all", "", "hang"),
        "segments": Rule("sync", "data/segments", "hang"),
    }.items():
        host, *_ = await nemesis.backend.rooms["eight"].locate()
        beside = f"host {host}'s hung {name}"
        async with nemesis.single(host), failing(nemesis, host, rule):
            await sleep(2)
            await gather(sleep(33), expect_a_result(nemesis, f"beside hung {name}", beside))
            sound = nemesis.random.choice([other for other in nemesis.cell.hosts if other != host])
            code, view = await nemesis.cell.http(sound, "GET", "/v1/cluster")
            expect("Q25", code != 200 or view["problems"], f"health passed after 35 s, beside {beside}")
        await sleep(2)


async def read_errors(nemesis):
    """One host at a time cannot read what it has written."""
    cell, chance = nemesis.cell, nemesis.random
    await sleep(8)  # Now there are segments, and archived matches.
    for part, per_mille in chance.sample([("data/segments", 1000), ("", 1000), ("", 200)], 3):
        host, *_ = await nemesis.backend.rooms["eight"].locate()
        async with nemesis.single(host), failing(nemesis, host, Rule("read", part, "fail", per_mille=per_mille)):
            from_the_seed = (room.visit(12) for room in nemesis.backend.live() if room.leader == host)
            await gather(
                sleep(12),
                *from_the_seed,
                expect_a_result(
                    nemesis, f"beside errors {len(nemesis.backend.rooms)}", f"read errors in host {host}'s /{part}"
                ),
            )
    for per_mille in () if nemesis.is_control else (1000, 100):
        host = nemesis.pick(cell.hosts)
        rule = Rule(
            "read", "data/wal/0", "fail", chance.choice([0, 65536]), per_mille
        )  # The log's files, and not its floor.
        async with nemesis.single(host), failing(nemesis, host, rule):
            await nemesis.harm(chance.choice(["kill", "power"]), host, 0.5)
            await sleep(5)
    await nemesis.recovery()


async def unreadable_log(nemesis):
    """Only A and B have the newest turns, since C is cut off. After a power cut, those turns give EIO on both."""
    cell, backend = nemesis.cell, nemesis.backend
    a, b, c = nemesis.random.sample(cell.hosts, 3)
    unreadable = (b,) if nemesis.is_control else (a, b)

    def log_files(host):
        return sorted(cell.disk(host).glob("data/wal/*.wal"))

    def end_of_log(host):
        newest = log_files(host)[-1]
        return newest, -(-len(newest.read_bytes().rstrip(b"\0")) // 4096) * 4096

    async with nemesis.several():
        async with nemesis.during("isolate", c):
            await sleep(2)
            ends = {host: end_of_log(host) for host in unreadable}
            await sleep(2)
            say(f"  the log's last 2 s give EIO on {unreadable}")
            await gather(cell.cut_power(a), cell.cut_power(b))
            for host, (newest, end) in ends.items():
                tails = [(path, end if path == newest else 0) for path in log_files(host) if path >= newest]
                set_rules(cell, host, [Rule("read", f"data/wal/{path.name}", "fail", start) for path, start in tails])
        async with nemesis.sealed():
            await gather(*map(cell.start, unreadable))
            await sleep(3)
            await gather(
                sleep(7), *(asyncio.wait([backend.spawn(room.visit(5))], timeout=7) for room in backend.live())
            )
        note("fault", now() - 16_000, until=now(), what="disk_fail", nodes=[a, b])
    assert all(cell.disk_rules(host).with_suffix(".hit").exists() for host in unreadable), "no read met the fault"


async def full_disks(nemesis):
    """Every disk is nearly full. Then one, two and all three have no room at all, and hosts restart on them."""
    cell, chance, backend = nemesis.cell, nemesis.random, nemesis.backend
    assert not cell.real_disk, "only disks in memory can be filled"

    @asynccontextmanager
    async def filled(hosts, left=0):
        began = now()
        say(f"  hosts {hosts} have {left >> 20} MiB left")
        await gather(*(cell.fill_disk(host, not nemesis.is_control, left) for host in hosts))
        yield
        await gather(*(cell.fill_disk(host, False) for host in hosts))
        note("fault", began, until=now(), what="no_space", nodes=hosts)

    async with nemesis.several():
        async with filled(cell.hosts, left=60 << 20):  # The reserve is 64 MiB.
            await sleep(5)
            room = Room(backend, "beside nearly full disks", [Client] * 2)
            opening = backend.spawn(room.open())
            stuck, _ = await gather(nemesis.stuck(), sleep(3))
            expect("Q34", not stuck, f"{stuck} stood still for 30 s, though every disk had room for them")
            expect("Q34", not opening.done() or nemesis.is_control, "a match was made, though no disk had its reserve")
            expect("Q25", await nemesis.complaints(0) or nemesis.is_control, "health passed beside nearly full disks")
        await nemesis.recovery()
        await asyncio.wait([opening], timeout=30)
        expect("Q34", opening.done(), "30 s after room was made on every disk, no match could be made")

    host, *_ = await backend.rooms["eight"].locate()
    async with nemesis.single(host), filled([host]):
        await gather(sleep(6), expect_a_result(nemesis, "beside a full disk", f"host {host}'s full disk"))

    for count, kind in ((2, "kill"), (2, "power"), (3, "sigterm"), (3, "power")):
        hosts = chance.sample(cell.hosts, count)
        async with nemesis.several():
            async with filled(hosts):
                await sleep(chance.uniform(1, 4))
                await gather(*(nemesis.harm(kind, host, 0.3) for host in hosts))
                await sleep(4)
        await nemesis.recovery()
        await sleep(2)
