"""The script for seven hosts, where most hosts know nothing of any one group."""

from asyncio import gather, sleep

import archive_folders
import probes
from cluster import HOSTS
from faults import live
from record import expect
from seals import Stakes


async def run(faults):
    await faults.single("kill", live()[0])
    await power_returns_unevenly(faults)
    for keeps_its_disk in (False, True):
        await two_hosts_lost(faults, keeps_its_disk)
    await retire_hosts(faults)


async def power_returns_unevenly(faults):
    """After a power cut, the hosts with the idempotency keys boot last. The rest are a majority of the cell."""
    cluster = faults.cluster
    await faults.survey()
    early = [host for host in HOSTS if host not in cluster.key_holders]
    async with faults.fault("power returns unevenly", HOSTS, majority=False):
        await cluster.switch("power_loss", *HOSTS)
        async with faults.outage(live()):
            await sleep(1)
            await cluster.kill(*HOSTS)
        cluster.reboot(*HOSTS)
        for host in early:
            cluster.start(host)
        await sleep(8)
        await gather(*(probes.no_denial(cluster, room, faults.random.choice(early)) for room in live()))
        for host in cluster.key_holders:
            cluster.start(host)
    await gather(*(room.create() for room in live()))


async def two_hosts_lost(faults, keeps_its_disk):
    """The hosts die a moment apart, so each group's survivor has every delivered turn. Their groups are sealed."""
    cluster = faults.cluster
    await faults.survey()
    target = faults.random.choice(live())
    lost, asked = [target.leader, target.followers[0]], target.followers[1]
    rest = [host for host in HOSTS if host not in lost]
    stakes = Stakes(cluster, lost)
    groups = (await cluster.whole())["groups"]
    takes_keys = any(set(lost) <= set(group["replicas"]) for group in groups if not group["rooms"])
    async with faults.fault("two hosts accepted as lost", lost, majority=False):
        async with faults.second_fault("accept-loss", lost):
            await cluster.kill(lost[0])
            await sleep(1)
            await stakes.note_sound_turns()
            await cluster.kill(lost[1])
            await sleep(2)
            for host in lost:
                status, answer = await cluster.ask(asked, "POST", f"/v1/nodes/{host}/accept-loss", timeout=30)
                expect("a right request gets no final error", status == 200, f"accept-loss: {status} {answer}")
            await stakes.seal(asked, takes_keys)
        async with faults.second_fault("a power cut of the rest", rest):
            await cluster.switch("power_loss", *rest)
            await cluster.kill(*rest)
            cluster.reboot(*rest)
            for host in rest:
                cluster.start(host)
        for host in lost:
            if not keeps_its_disk:
                await cluster.replace_disk(host, backup=False)
            cluster.start(host)
        await sleep(3)
        for host in lost:
            await cluster.insist("DELETE", f"/v1/nodes/{host}/give-up")
    expect("health passes after the runbook's order", await cluster.healthy(after_two_losses=True),
           "two hosts accepted as lost")
    await stakes.play_again()


async def retire_hosts(faults):
    """Hosts that hold one replay are emptied of their groups, stopped and removed, with `admin health` as the gate."""
    cluster = faults.cluster
    files = await archive_folders.archive_some(faults, "archived", 4)
    holders = [host for host in HOSTS if any(cluster.archive(host).glob(f"replays/*/*/{files[0][0]}.replay"))]
    for host in holders[:3]:
        await faults.survey()
        async with faults.fault("a host retired", [host]):
            await cluster.insist("POST", f"/v1/nodes/{host}/give-up")
            expect("a host that is given up is replaced within 60 s", await cluster.without(host), host)
            await cluster.terminate(host)
            HOSTS.remove(host)
            await sleep(1)
            status, answer = await cluster.insist("DELETE", f"/v1/nodes/{host}", timeout=30)
            expect("a right request gets no final error", status == 200, f"remove: {status} {answer}")
            await archive_folders.expect_copies(cluster, files, f"host {host} retired")
