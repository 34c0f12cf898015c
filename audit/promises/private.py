"""A scenario about a careful operator's network: an etcd that asks for certificates, and a mark on urgent packets."""

import asyncio
import re
import subprocess
from asyncio import sleep

from machines import ETCD, address, shell
from record import expect, say

URGENT = 20 << 2  # DSCP 20
PEER_PORT = 7001


def lock_etcd(cell, _):
    at, new = cell.folder, "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    leaf = f"-addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{address(ETCD)}"
    shell(f"""cd {at}; exec 2>/dev/null
        for ca in ca other; do {new} -subj /CN=$ca -keyout $ca.key -out $ca.pem; done
        {new} {leaf} -subj /CN=etcd -CA ca.pem -CAkey ca.key -keyout etcd.key -out etcd.pem
        {new} {leaf} -subj /CN=node -CA ca.pem -CAkey ca.key -keyout node.key -out node.pem
        {new} {leaf} -subj /CN=stranger -CA other.pem -CAkey other.key -keyout stranger.key -out stranger.pem
        cat node.key >> node.pem; cat stranger.key >> stranger.pem""")
    cell.etcd_scheme = "https"
    cell.etcd_flags = [
        "--client-cert-auth",
        f"--trusted-ca-file={at}/ca.pem",
        f"--cert-file={at}/etcd.pem",
        f"--key-file={at}/etcd.key",
    ]
    for node in range(1, 23):
        cell.flags_of[node] = [f"--etcd-ca={at}/ca.pem", f"--etcd-identity={at}/node.pem"]


def sockets(node):
    """The mark and the bytes sent of each connection of the node, by its two ends."""
    text = subprocess.check_output(["nsenter", f"--net=/run/netns/n{node}", "ss", "-HOtni", "--tos"], text=True)
    found = re.findall(r"(?m)^ESTAB\s+\d+\s+\d+\s+(\S+)\s+(\S+)\s.*?tos:(\w+).*?bytes_sent:(\d+)", text)
    return {(here, there): (int(mark, 16), int(sent)) for here, there, mark, sent in found}


async def check_marks(cell):
    for node in cell.nodes:
        links = await asyncio.to_thread(sockets, node)
        urgent = {ends for ends, (mark, _) in links.items() if mark}
        for ends in urgent:
            is_peer_link = any(end.endswith(f":{PEER_PORT}") for end in ends)
            expect("Q90", is_peer_link and links[ends][0] == URGENT, f"{ends} bears the mark {links[ends][0]}")
        for host in set(cell.hosts_of(cell.cell_of(node))) - {node}:
            marks = [ends in urgent for ends in links if ends[1] == f"{address(host)}:{PEER_PORT}"]
            marks += [
                ends in urgent for ends in links if ends[0].endswith(f":{PEER_PORT}") and address(host) in ends[1]
            ]
            expect("Q90", any(marks), f"node {node} marks nothing that it sends to host {host}")
            expect("Q90", node in cell.gateways or not all(marks), f"host {node} marks even its bulk for host {host}")


async def known_cells(cell, node):
    code, view = await cell.http(node, "GET", "/v1/cluster", timeout=3)
    return code == 200 and len(view["cells"])


async def private(nemesis):
    """The cells have met through etcd. Gateways with a wrong certificate or authority learn nothing from it."""
    cell = nemesis.cell
    for node in cell.nodes:
        expect("Q89", await known_cells(cell, node) == 2, f"node {node} has not learnt of both cells from etcd")
    await check_marks(cell)
    async with nemesis.storm():
        await sleep(30)
    await nemesis.recovery()
    await sleep(3)
    await check_marks(cell)

    gateway, at = cell.gateways[0], cell.folder
    right = cell.flags_of[gateway]
    for flags in (
        [right[0]],
        [right[0], f"--etcd-identity={at}/stranger.pem"],
        [f"--etcd-ca={at}/other.pem", right[1]],
        right,
    ):
        say(f"  gateway {gateway} starts afresh with {' '.join(flags).replace(f'{at}/', '')}")
        cell.flags_of[gateway] = flags
        async with nemesis.several():
            await nemesis.harm("wipe", gateway, 0.1)
            await sleep(4)
            code, metrics = await cell.http(gateway, "GET", "/metrics")
            is_up = re.search(rb"(?m)^ironfield_registry_up 1", metrics)
            expect("Q89", bool(is_up) == (flags is right), f"with {flags}, etcd was {'up' if is_up else 'down'}")
    await nemesis.recovery()
