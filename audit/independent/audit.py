"""The evening's script, and its verdict. See README.md."""

import argparse
import asyncio
import gc
import json
import random
import re
import runpy
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from asyncio import create_task, gather, sleep
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Callable, NamedTuple

import churn
import large_cell
import officials
import probes
import record
import sick_hosts
from cast import (Babbler, BadUploader, Colluder, Diverger, Flaky, Flooder, LateLiar, Liar, LonePauser,
                  Sloppy, Slow)
from client import Client
from cluster import HOSTS, Cluster
from faults import SINGLES, Faults, figures, live
from record import expect, now, say
from room import Room, rooms, spreads

HERE = Path(__file__).resolve().parent
CHECKER = HERE.parent / "check-history"
RAMP_S = 6
stalls = []  # (what, from, until)

MATCHES = {
    "eight": dict(cast=[Client] * 8, setup="40000"),
    "long": dict(cast=[Client] * 2, preloaded=36_000, snapshot_every_turns=600),
    "1 Hz": dict(cast=[Client, Client, Diverger], turn_hz=1, hash_every_turns=1, snapshot_every_turns=10),
    "60 Hz": dict(cast=[Client, Client, Liar], turn_hz=60, snapshot_every_turns=300),
    "liar": dict(cast=[Client, Liar], hash_every_turns=5),
    "late lies": dict(cast=[Client] * 4 + [LateLiar]),
    "colluders": dict(cast=[Colluder, Colluder, Client, Client], snapshot_every_turns=40),
    "bad uploads": dict(cast=[BadUploader, BadUploader, Client]),
    "slow": dict(cast=[LonePauser, Slow, Flaky, Client, Client, Client], turn_hz=20),
    "bad inputs": dict(cast=[Sloppy, Sloppy, Flooder, Babbler, Client, Client, Client]),
    "paused": dict(cast=[Client] * 3),
    "delayed": dict(cast=[Client] * 2, spectator_delay_turns=70),
}


async def heartbeat():
    while True:
        for client in [c for room in rooms.values() for c in room.clients if not c.gone]:
            client.tick()
        before = now()
        await sleep(0.015)
        if now() - before > 80:
            stalls.append(("recorder", before, now()))


async def visitors(chance):
    """Spectators come and go, and one player keeps losing its state."""
    loop = asyncio.get_running_loop()
    while True:
        rooms["slow"].restart(5)
        for name in ("eight", "colluders", "bad uploads", "delayed", "colluders", chance.choice(list(MATCHES))):
            await sleep(chance.uniform(1, 2.5))
            room = rooms[name]
            prying = name == "delayed" and chance.random() < 0.5  # It asks for the players' turn.
            visitor = room.watch(first=max(room.top, 0)) if prying else room.watch(snapshot=True)
            if visitor:
                loop.call_later(12, visitor.leave, True)


def start_load(cluster, matches):
    hosts = cluster.folder / "hosts"
    hosts.write_text("".join(cluster.address(host, "api") + "\n" for host in HOSTS))
    cluster.spawn("league", "league", HERE.parents[1] / "workloads/steady.toml", "--shard=0/1", "--hosts", hosts,
                  "--keys", cluster.keys, "--out=league", f"--set=matches.0.count={matches}", "--sample=1",
                  "--set=duration_s=900", f"--ramp-s={RAMP_S}", f"--start-at={int(time.time()) + RAMP_S + 1}")


async def fail_nodes(faults):
    targets = ["eight", "60 Hz", "colluders", "liar", None, "late lies", "1 Hz", "bad inputs", None]
    for index, kind in enumerate(SINGLES):
        name = targets[index % len(targets)]  # None: the match that is about to be ended
        await faults.single(kind, name and rooms[name])
    await gather(rooms["paused"].pause(4), faults.single("kill", rooms["paused"], name="kill in a pause"))
    await faults.single("power_loss", rooms["long"], role="follower", name="power_loss of a follower")
    await faults.replace_replicas(rooms["long"])
    await faults.gateway()
    await faults.close_together(rooms["liar"])
    await faults.during_catch_up(rooms["late lies"])
    await faults.lone_leader("disk_full", rooms["eight"])
    await faults.lone_leader("isolate_peers", rooms["60 Hz"])
    await faults.stale_disk("wipe")
    await faults.stale_disk("rollback")
    await faults.power_cut(race=True)
    apart = sum(edges > 1 for edges in spreads)
    say(f"a match's players were on several edges in {apart} of {len(spreads)} looks")
    expect("players were compared across edges", apart >= len(spreads) / 4, f"{apart} of {len(spreads)}")


class Script(NamedTuple):
    hosts: int
    run: Callable
    loaded_through: int  # The background load is checked after this many faults, the first ones.
    unreached: tuple = ()  # Promises for which this script gives the checker no case.
    has_officials: bool = False


SCRIPTS = {
    "faults": Script(5, fail_nodes, len(SINGLES), has_officials=True),
    # With three hosts, every fault touches every room, which leaves none for P12 (no missed deadlines elsewhere).
    "sick-hosts": Script(3, sick_hosts.run, 3, unreached=(12,)),
    "large-cell": Script(7, large_cell.run, 1),
    "churn": Script(7, churn.run, 1),
}


async def play(cluster, options):
    script = SCRIPTS[options.script]
    HOSTS.extend(range(1, script.hosts + 1))
    for host in HOSTS:
        cluster.start(host)
    assert await cluster.healthy(), "the cluster did not start"
    # No match has been made yet, so the only group is the one with the idempotency keys.
    cluster.key_holders = (await cluster.whole())["groups"][0]["replicas"]
    start_load(cluster, options.matches)
    for name, settings in MATCHES.items():  # Among the league's, so that they fall in different groups.
        await gather(Room(cluster, name, **settings).open(), sleep(RAMP_S / len(MATCHES)))
        rooms[name].watch()
    say("playing, with no faults yet")
    crowd = create_task(visitors(random.Random(options.seed)))
    rooms["long"].watch()
    rooms["long"].watch(snapshot=True)
    rooms["slow"].players[4].leave(early=True)
    await gather(probes.refusals(cluster, rooms["eight"]), rooms["paused"].pause(2))

    faults = Faults(cluster, options.seed, options.stale_s)
    faults_are_over = asyncio.Event()
    if script.has_officials:
        faults.errands.append(create_task(officials.run(cluster, faults_are_over)))
    await script.run(faults)
    faults_are_over.set()
    expect("the background load was there", min(f["clients"] or 0 for f in figures[:script.loaded_through])
           >= 4 * options.matches, [f["clients"] for f in figures])
    say("playing on, until no fault excuses anything")
    await sleep(31)
    crowd.result() if crowd.done() else crowd.cancel()
    await gather(*faults.errands, *(room.end() for room in live()))
    await faults.power_cut(race=False)
    await probes.afterwards(cluster)


async def conduct(cluster, options):
    loop, main = asyncio.get_running_loop(), asyncio.current_task()
    loop.set_default_executor(ThreadPoolExecutor(64))
    loop.add_signal_handler(signal.SIGTERM, main.cancel)
    loop.set_exception_handler(lambda _, error: expect("the audit itself ran cleanly", False, error))
    async with asyncio.TaskGroup() as tasks:
        beating = tasks.create_task(heartbeat())
        await play(cluster, options)
        beating.cancel()


def lateness(history):
    """Every late turn that the checker objects to (it prints only three), beside the machine's stalls."""
    checker, late = runpy.run_path(str(CHECKER)), []
    checker["Audit"].fail = lambda audit, promise, text: late.append(f"{promise} {audit.room.name}: {text}")
    whole = checker["Record"]([history])
    for room in whole.rooms.values():
        checker["Audit"](room, whole.faults, {p: checker["Result"]() for p in checker["PROMISES"]}).run()
    for text in late:
        if found := re.search(r"was (\d+) ms behind.*t=(\d+)", text):
            behind, t = map(int, found.groups())
            near = {}
            for what, began, until in stalls:
                if began < t and until > t - behind - 1000:
                    near[what] = max(near.get(what, 0), round(until - began))
            text += f"; the machine's longest stalls then, in ms: {near or 'none'}"
        yield text


def judge(folder, script):
    required = ",".join(f"P{n}" for n in range(1, 19) if n not in script.unreached)
    history = folder / "history.jsonl"
    record.save(history)
    for log in sorted(folder.glob("?.log")):
        expect("no host panics", "panicked" not in log.read_text(errors="replace"), log)
    print(flush=True)
    code = subprocess.run([sys.executable, CHECKER, "--require", required, history]).returncode
    print()
    for promise, check in sorted(record.checks.items()):
        verdict = f"BREACHED x{len(check['breaches'])}" if check["breaches"] else "held"
        print(f"{verdict:<18}{check['cases']:>9} cases  {promise}", *check["breaches"][:2], sep="\n      ")
    print("\n" + "".join(f"{key:<{32 if key == 'fault' else 19}}" for key in figures[0]))
    for row in figures:
        print("".join(f"{value!s:<{32 if key == 'fault' else 19}}" for key, value in row.items()))
    late = list(lateness(history)) if code == 1 else []
    (folder / "findings.json").write_text(json.dumps(
        {"violations": late, "checks": record.checks, "faults": figures, "stalls": stalls}, indent=1))
    print("", *late[:20], sep="\n")
    for what in ("cpu", "disk", "recorder"):
        lengths = [until - began for kind, began, until in stalls if kind == what]
        print(f"{what} stalls over 80 ms: {len(lengths)}, the longest {max(lengths, default=0):.0f} ms")
    passed = code == 0 and not any(check["breaches"] for check in record.checks.values())
    print(f"\n{'PASSED' if passed else 'FAILED'}. The record, findings.json and the logs are in {folder}")
    return 0 if passed else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda path: Path(path).resolve(strict=True))
    parser.add_argument("--script", choices=SCRIPTS, default="faults")
    parser.add_argument("--matches", type=int, default=300, help="of background load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stale-s", type=int, default=3, help="how long P19's experiments keep A away")
    parser.add_argument("--tls", action="store_true", help="the recorded clients use TLS, and not plain TCP")
    options = parser.parse_args()
    gc.disable()  # A collection of the whole record would look like a late turn.
    sys.setswitchinterval(0.001)
    folder = Path(tempfile.mkdtemp(prefix="ironfield-audit-"))
    say(f"working in {folder}")
    cluster = Cluster(options.binary, folder, options.tls)
    with open(folder / "stalls", "w") as seen:
        cluster.processes["witness"] = subprocess.Popen(
            [sys.executable, HERE / "machine.py", folder / "synced"], stdout=seen)
    try:
        asyncio.run(conduct(cluster, options))
    finally:
        cluster.stop()
        for disk in folder.glob("disk*"):
            shutil.rmtree(disk)
    for what, *span in map(str.split, (folder / "stalls").read_text().splitlines()):
        stalls.append((what, *((float(t) - record.ORIGIN) * 1000 for t in span)))
    return judge(folder, SCRIPTS[options.script])


if __name__ == "__main__":
    sys.exit(main())
