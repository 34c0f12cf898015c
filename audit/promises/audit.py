"""Plays scenarios against real processes, and checks their records against LIST.md. See README.md."""

import argparse
import asyncio
import gc
import json
import logging
import os
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from asyncio import gather, sleep
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import check
import record
from backend import Backend, Room
from load import start_load
from machines import HERE, Cell
from nemesis import Nemesis
from probes import expect_load
from record import expect, note, now, say
from scenarios import SCENARIOS, VARIED

LANES = 6  # short matches at a time


async def heartbeat(cell, backend, nemesis):
    """Runs the clients' timers, and restarts a node that has exited by itself, as systemd would."""

    async def revive(node):
        await sleep(1)
        async with nemesis.locks[node]:
            if cell.processes[node].poll() is not None:
                await cell.start(node)

    while True:
        for client in [c for room in backend.rooms.values() for c in room.clients if not c.gone]:
            client.tick()
        for node in cell.watch():
            say(f"node {node} has exited by itself")
            backend.spawn(revive(node))
        before = now()
        await sleep(0.015)
        if now() - before > 80:
            note("stall", before, until=now(), of="recorder")


async def within(seconds, promise, text, *tasks):
    _, waiting = await asyncio.wait(tasks, timeout=seconds)
    expect(promise, not waiting, text())
    for task in waiting:
        task.cancel()


async def play(cell, backend, nemesis, scenario, seed):
    for node in cell.nodes:
        await cell.start(node)
    assert not await nemesis.complaints(30), "the cell did not start"
    if scenario.cells > 1:
        assert (await cell.http(cell.hosts_of(0)[0], "POST", "/v1/cluster/init"))[0] == 200, "init was refused"
    note("key groups", ids=[group["id"] for group in (await nemesis.view())["groups"]])  # There is no match yet.
    rooms = [Room(backend, name, **settings) for name, settings in scenario.matches.items()]
    callees = cell.gateways if scenario.hosts_change else cell.hosts_of(0)
    ramp_s = start_load(cell, scenario.load, scenario.load_s, seed, callees, cell.keys) if scenario.load_s else 2
    for room in rooms:  # Among the load's, so that they fall in different groups.
        await gather(room.open(resumes=bool(room.preloaded)), sleep(ramp_s / len(rooms)))
    if "long" in backend.rooms:
        backend.spawn(backend.rooms["long"].visit(25))
    lanes = [backend.spawn(backend.ladder(lane)) for lane in range(LANES)]
    backend.readers.append(backend.spawn(backend.follow_feed("steady")))
    backend.spawn(backend.pester()), backend.spawn(backend.visitors())
    say("playing, with no faults yet")
    await sleep(4)
    if scenario.load_s:
        await expect_load(cell, callees[0], (3 if scenario.is_strict else 2) * scenario.load)
    await scenario.script(nemesis)
    if scenario.judged:
        return
    say("no more faults")
    await sleep(scenario.calm_s)
    backend.stopping = True
    await within(
        45,
        "Q1",
        lambda: f"these matches never got to their end: {[r.name for r in backend.live() if r not in rooms]}",
        *lanes,
    )
    backend.lives += [backend.spawn(room.end()) for room in backend.live()]
    await within(
        30,
        "Q16",
        lambda: (
            "these clients' matches should have ended: "
            + str([(r.name, c.name) for r in backend.rooms.values() for c in r.clients if not c.gone])
        ),
        *backend.lives,
    )
    backend.is_over = True
    await within(30, "Q11", lambda: "the steady reader of the feed did not get every result", *backend.readers)
    load, deadline = cell.load, now() + 20_000
    while load and load.poll() is None and now() < deadline:
        await sleep(0.2)
    note("load ended", code=load and load.poll())
    say("every match has ended; a last power cut of all")
    async with nemesis.several():
        nemesis.is_quiet = True
        await gather(*(nemesis.harm("power", node, 0.5) for node in cell.nodes))
    await within(
        45,
        "Q1",
        lambda: "after the last power cut, the API did not answer for every match",
        backend.spawn(backend.afterwards(everywhere=40 * scenario.is_strict)),
    )
    problems = await nemesis.complaints(45, ignoring="nothing at all")
    expect("Q1", not problems, f"in the end, health still said: {problems}")


async def conduct(cell, scenario, seed, is_control):
    backend, troubles = Backend(cell, seed), []
    nemesis, loop = Nemesis(cell, backend, seed, is_control), asyncio.get_running_loop()
    loop.set_default_executor(ThreadPoolExecutor(32))
    loop.set_exception_handler(
        lambda _, error: troubles.append(error) if not isinstance(error.get("exception"), OSError) else None
    )
    async with asyncio.TaskGroup() as tasks:
        beating = tasks.create_task(heartbeat(cell, backend, nemesis))
        await play(cell, backend, nemesis, scenario, seed)
        beating.cancel()
    for room in backend.rooms.values():
        room.begin_to_end()
        for client in room.clients:
            client.leave()
    for error in troubles[:3]:
        loop.default_exception_handler(error)
    note("troubles", count=len(troubles))
    return backend


def record_one(options):
    """Runs inside the new namespaces, and leaves the record in the folder."""
    scenario, folder = SCENARIOS[options.scenario], options.inside
    gc.disable()  # A collection of the whole record would look like a late turn.
    sys.setswitchinterval(0.001)
    logging.getLogger("asyncio").addFilter(lambda line: line.levelno >= logging.ERROR)
    chance = random.Random(f"{options.scenario} {options.seed}")
    flags = [
        *scenario.flags,
        *(f"{flag}={chance.choice(values)}" for flag, values in VARIED.items() if scenario.varied),
    ]
    say(f"{scenario.hosts} hosts and {scenario.gateways} gateway(s), with {' '.join(flags)}")
    cell = Cell(
        options.binary,
        folder,
        scenario.hosts,
        scenario.gateways,
        flags,
        scenario.hosts_take_clients,
        options.real_disk,
        scenario.cells,
    )
    if scenario.prepare:
        scenario.prepare(cell, chance)
    cell.start_services()
    if scenario.disks_fail:
        cell.let_disks_fail()
    if scenario.by_name:
        cell.use_names()
    if scenario.client_lag_ms:
        cell.add_distance(scenario.client_lag_ms)
    cell.spawn("witness", sys.executable, "-B", HERE / "witness.py")
    note("scenario", name=options.scenario, seed=options.seed, judged=scenario.judged, is_strict=scenario.is_strict)
    backend = asyncio.run(conduct(cell, scenario, options.seed, options.control))
    for process in cell.processes.values():
        process.kill()
    backend.read_files()
    for line in (folder / "witness.log").read_text().splitlines()[1:]:
        began, until = ((float(t) - record.ORIGIN) * 1000 for t in line.split())
        note("stall", began, until=until, of="machine")
    for node in cell.processes:
        log = (folder / f"{node}.log").read_text(errors="replace")
        note(
            "log",
            node=node,
            panics=re.findall(r"panicked at.*\n.*", log)[:3],
            audited=Counter(re.findall(r'audit: a request was received .*path="([^"?]*)', log)),
        )
    if cell.load:
        note("load said", violations=re.findall(r"^VIOLATION (.*)", (folder / "league.log").read_text(), re.M))
    unplayed = {room.name for room in backend.rooms.values() if not room.players}
    record.save(folder / "calls.jsonl", record.calls)
    record.save(
        folder / "history.jsonl",
        [
            {"e": "begin", "clock": "audit", "files": 1},
            *(line for line in record.history if line.get("room") not in unplayed),
            {"e": "done"},
        ],
    )
    os._exit(0)


def run_one(name, options, aloud):
    folder = Path(tempfile.mkdtemp(prefix=f"promises-{name}-{options.seed}-"))
    command = [
        "timeout",
        "-s",
        "KILL",
        "600",
        "unshare",
        "--net",
        "--mount",
        "--pid",
        "--kill-child",
        "--mount-proc",
        sys.executable,
        "-B",
        __file__,
        name,
        f"--seed={options.seed}",
        f"--inside={folder}",
        *["--real-disk"] * options.real_disk,
        *["--control"] * options.control,
    ]
    began = time.monotonic()
    with open(folder / "run.log", "w") as log:
        process = subprocess.Popen(
            command,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            errors="replace",
            start_new_session=not aloud,  # The kernel may share the cores out by session.
        )
        for line in process.stdout:
            print(line, end="", file=log, flush=True)
            if aloud:
                print(line, end="", flush=True)
    for disk in folder.glob("disk*"):
        shutil.rmtree(disk)
    code = (
        process.wait()
        or subprocess.run([sys.executable, "-B", HERE / "check.py", folder], stdout=subprocess.DEVNULL).returncode
    )
    verdict = json.loads((folder / "verdict.json").read_text()) if (folder / "verdict.json").exists() else None
    broken = [promise for promise, result in (verdict or {}).items() if result["breaches"]]
    scenario = SCENARIOS[name]
    owed = [f"P{number}" for number in range(1, 19) if scenario.is_strict and number not in scenario.untried]
    untried = [promise for promise in owed if verdict and not verdict[promise]["cases"]]
    code = 1 if broken else 2 if code or untried else 0
    print(
        f"{name}, seed {options.seed}, {time.monotonic() - began:.0f} s: "
        + ("BROKEN: " + " ".join(broken) if broken else "COULD NOT RUN" if code else "held")
        + (f", and left {' '.join(untried)} untried" if untried else "")
        + (f" ({folder})" if code or options.keep else ""),
        flush=True,
    )
    if not (code or options.keep):
        shutil.rmtree(folder)
    return code, name, verdict or {}, folder


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", choices=[*SCENARIOS, "doctor"], help="default: all of them")
    parser.add_argument("--first", default="", help="in a whole run, the scenarios to begin with, between commas")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3, help="scenarios at a time; each takes about two cores")
    parser.add_argument("--keep", action="store_true", help="keep the record and the logs even if everything held")
    parser.add_argument("--real-disk", action="store_true", help="keep the nodes' data under TMPDIR, and not in memory")
    parser.add_argument(
        "--control", action="store_true", help="leave out the trigger of a scripted scenario; it should then hold"
    )
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    options.binary = Path(os.environ.get("IRONFIELD", "target/release/ironfield")).resolve()
    if not options.binary.exists():
        return print(f"there is no {options.binary}") or 2
    if options.inside:
        record_one(options)
    if options.scenario == "doctor":
        options.keep = True
        codes = []
        for name in ("stale", "seal", "forks", "together"):
            folder = run_one(name, options, aloud=False)[3]
            codes.append(subprocess.run([sys.executable, "-B", HERE / "doctor.py", folder]).returncode)
            shutil.rmtree(folder)
        return max(codes)
    first = [name for name in options.first.split(",") if name]
    names = [options.scenario] if options.scenario else list(dict.fromkeys([*first, *SCENARIOS]))
    with ThreadPoolExecutor(options.jobs) as pool:
        runs = list(pool.map(lambda name: run_one(name, options, aloud=len(names) == 1), names))
    check.show({name: verdict for _, name, verdict, _ in runs})
    codes = {code for code, *_ in runs}
    if not options.scenario:  # A whole run must have put each core promise to the test.
        tried = {promise for _, _, verdict, _ in runs for promise, result in verdict.items() if result["cases"]}
        codes |= {2 for number in range(1, 20) if f"P{number}" not in tried}
    print("BROKEN" if 1 in codes else "COULD NOT RUN" if 2 in codes else "EVERYTHING HELD")
    return 1 if 1 in codes else max(codes)


if __name__ == "__main__":
    sys.exit(main())
