"""Old, empty and rotten archive folders, one host after another, with `admin health` as the only gate."""

import asyncio
import shutil
from asyncio import gather, sleep
from collections import Counter

from client import Client
from cluster import HOSTS
from record import expect, now
from room import Room


def replays(cluster):
    """For each file that is in some host's folder, how many hosts have those very bytes."""
    paths = [path for host in HOSTS for path in cluster.archive(host).glob("replays/*/*/*.replay")]
    return Counter((path.stem, path.read_bytes()) for path in paths)


async def archive_some(faults, name, how_many):
    """Plays short matches until they are in the archive, and returns their files."""
    cluster = faults.cluster
    played = await gather(*(Room(cluster, f"{name} {n}", [Client] * 2).open() for n in range(how_many)))
    await sleep(1.5)
    await gather(*(room.end() for room in played))
    ids, deadline = {room.id for room in played}, now() + 90_000
    while True:
        found = await asyncio.to_thread(replays, cluster)
        files = [file for file, copies in found.items() if file[0] in ids and copies >= 3]
        if len(files) == how_many or now() > deadline:
            expect("an ended match reaches the archive", len(files) == how_many, name)
            return files
        await sleep(0.5)


async def expect_copies(cluster, files, name):
    """Waits for `admin health`, and looks at the disks the moment that it passes."""
    expect("health passes again by itself", await cluster.healthy(), name)
    found = await asyncio.to_thread(replays, cluster)
    for file in files:
        expect("health passes only once each replay has three sound copies", found[file] >= 3,
               f"{name}: {file[0]} has {found[file]}")


async def back_up(faults):
    for host in HOSTS:
        await asyncio.to_thread(shutil.copytree, faults.cluster.archive(host), old_folder(faults.cluster, host))


def old_folder(cluster, host):
    return cluster.folder / f"disk{host}-old-archive"


async def spoil_each_in_turn(faults):
    cluster = faults.cluster
    files = await archive_some(faults, "archived", 4)
    for kind in ("old", "rotten", "empty"):
        for host in HOSTS:
            await faults.survey()
            async with faults.fault(f"an archive folder that is {kind}", [host]):
                await cluster.kill(host)
                if kind == "rotten":
                    await asyncio.to_thread(cluster.corrupt, host, faults.random, cluster.archive(host))
                else:
                    await asyncio.to_thread(shutil.rmtree, cluster.archive(host))
                if kind == "old":
                    old_folder(cluster, host).rename(cluster.archive(host))
                cluster.start(host)
                checking = asyncio.create_task(expect_copies(cluster, files, f"{kind} at {host}"))
            await checking
