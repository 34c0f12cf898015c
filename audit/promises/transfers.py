"""A scenario in which replays are sent and fetched slowly."""

import asyncio
import random
import socket
from asyncio import gather, sleep
from contextlib import suppress

import wire
from backend import DEFAULTS
from blake3 import blake3
from machines import address
from record import expect, say

SPEC = DEFAULTS | {"seats": 2, "seed": 1}
DOWNLOADS_MAX = 16  # of one key at one node


def large_replay():
    """24 MB that no codec can shrink, which is more than the sockets on the way to a caller hold."""
    chance, previous = random.Random(1), wire.genesis(SPEC)
    parts = [wire.invent_replay(SPEC, 0)[0][:-32]]
    for n in range(24_000):
        body = wire.varint(n) + (b"\0\0" + wire.varint(n) + wire.sized(chance.randbytes(1000)) if n else b"\1\0\3")
        previous = wire.link(previous, body)
        parts.append(wire.sized(body + previous))
    file = b"".join(parts)
    return file + blake3(file).digest()


async def begin(cell, node, request, scope, length=0):
    tcp = socket.socket()
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
    tcp.setblocking(False)
    await asyncio.get_running_loop().sock_connect(tcp, (address(node), 7000))
    reader, writer = await asyncio.open_connection(sock=tcp, ssl=cell.tls, server_hostname=address(node))
    writer.write(
        f"{request} HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer {cell.key[scope]}\r\nConnection: close\r\n"
        f"Content-Type: application/vnd.ironfield.replay\r\nContent-Length: {length}\r\n\r\n".encode()
    )
    return reader, writer


async def download(cell, node, path, stall):
    """Reads the head, awaits `stall`, and reads the rest. Returns the code, and the body if it passed for whole."""
    reader, writer = await begin(cell, node, f"GET {path}/replay?codec=plain", "read-only")
    head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
    await stall
    body = None
    with suppress(OSError, asyncio.IncompleteReadError):
        if "content-length: " in head:
            body = await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
        else:
            chunks = []
            while size := int(await reader.readuntil(b"\r\n"), 16):
                chunks.append((await reader.readexactly(size + 2))[:-2])
            body = b"".join(chunks)
    writer.transport.abort()
    return int(head.split()[1]), body


async def upload(cell, node, seconds):
    """Sends a replay in even pieces over that time. Returns the code, or None for no answer."""
    file = wire.invent_replay(SPEC, 2000)[0]
    reader, writer = await begin(cell, node, "POST /v1/matches/from-replay", "matchmaker", len(file))
    answer, began = asyncio.create_task(reader.readline()), asyncio.get_running_loop().time()
    for piece in range(1, 101):
        await asyncio.wait([answer], timeout=began + seconds * piece / 100 - asyncio.get_running_loop().time())
        if not answer.done():
            writer.write(file[len(file) * (piece - 1) // 100 : len(file) * piece // 100])
    with suppress(OSError, IndexError):
        return int((await answer).split()[1])


async def transfers(nemesis):
    """Two uploads take just under and just over five minutes. Meanwhile downloads stall."""
    cell, backend, gateway = nemesis.cell, nemesis.backend, nemesis.cell.gateways[0]
    backend.stopping = True  # Five minutes of short matches would make too long a record.
    uploads = gather(upload(cell, gateway, 290), upload(cell, gateway, 310))
    async with nemesis.several():  # The recorder is busy with large files.
        code, answer = await cell.http(1, "POST", "/v1/matches/from-replay", await asyncio.to_thread(large_replay))
        assert code == 201, answer
        path = f"/v1/matches/{answer['status']['id']}"
        assert (await cell.http(1, "POST", f"{path}/end"))[0] == 200
        await sleep(10)  # It goes to the archive.
        code, whole = await download(cell, 1, path, sleep(0))
        assert code == 200 and blake3(whole[:-32]).digest() == whole[-32:]

        for node in (1, gateway):
            say(f"  downloads from {node} stall")
            brief, *long = [
                asyncio.create_task(download(cell, node, path, sleep(45 if count else 25)))
                for count in range(DOWNLOADS_MAX)
            ]
            expect("Q91", await brief == (200, whole), f"node {node} cut off a download that had stalled for 25 s")
            await sleep(10)
            again = await gather(*(download(cell, node, path, sleep(3)) for _ in range(3)))
            expect("Q91", again == [(200, whole)] * 3, f"stalled downloads kept their places at node {node}")
            for code, body in await gather(*long):
                expect("Q9", code != 200 or body in (None, whole), f"node {node} passed off part of a replay as all")
                expect("Q91", code == 200 and not body, f"a download from {node} that stalled for 45 s got {code}")
    early, late = await uploads
    expect("Q91", early == 201, f"an upload that took 290 s got {early}")
    expect("Q91", late != 201, "an upload that took 310 s was taken")
