"""flaky_bucket.py ADDRESS SWITCH: passes port 9000 on to the bucket at 9001, badly while that file exists."""

import asyncio
import random
import re
import sys
from contextlib import suppress
from pathlib import Path

ADDRESS, SWITCH = sys.argv[1], Path(sys.argv[2])
MISHAPS = "refused", "done but refused", "unanswered", "done late", "cut short", "slow"
REFUSAL = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


async def forward(request):
    reader, writer = await asyncio.open_connection(ADDRESS, 9001)
    try:
        writer.write(request)
        return await reader.read()
    finally:
        writer.close()


async def serve(reader, writer):
    with suppress(OSError, asyncio.IncompleteReadError):
        head = await reader.readuntil(b"\r\n\r\n")
        length = re.search(rb"(?i)\r\ncontent-length: (\d+)", head)
        request = head[:-2] + b"Connection: close\r\n\r\n" + await reader.readexactly(int(length[1]) if length else 0)
        mishap = random.choice(MISHAPS) if SWITCH.exists() and random.random() < 0.3 else None
        if mishap == "done late":
            writer.close()
        if mishap in ("done late", "slow"):
            await asyncio.sleep(random.uniform(0, 20 if mishap == "done late" else 2))
        answer = b"" if mishap == "refused" else await forward(request)
        if mishap in ("refused", "done but refused"):
            writer.write(REFUSAL)
        elif mishap not in ("unanswered", "done late"):
            writer.write(answer[: random.randrange(len(answer) + 1)] if mishap == "cut short" else answer)
    writer.close()


async def main():
    await (await asyncio.start_server(serve, ADDRESS, 9000)).serve_forever()


asyncio.run(main())
