"""crowd.py SECONDS TRUST READ_ONLY_KEY MATCHMAKER_KEY ADDRESS...: 200 readers and 8 creators at each node, flat out."""

import asyncio
import random
import ssl
import sys
import time
from collections import Counter

seconds, trust, reader_key, creator_key, *addresses = sys.argv[1:]
READS = (
    "/v1/matches?limit=1000",
    "/v1/matches?search=nobody",
    "/v1/cluster",
    "/v1/feed?cell=0",
    "/metrics",
    "/v1/matches/" + "0" * 31 + "1",
)
BODY = '{"spec": {"start_timeout_s": 0, "abandon_after_s": 1}}'
CREATES_MAX = 6000
tls, deadline, answers = ssl.create_default_context(cafile=trust), time.monotonic() + int(seconds), Counter()


async def caller(address, creates):
    while time.monotonic() < deadline:
        writer = None
        try:
            async with asyncio.timeout(deadline - time.monotonic()):
                await asyncio.sleep(random.random() * 2)
                reader, writer = await asyncio.open_connection(address, 7000, ssl=tls)
                while not creates or answers["201"] < CREATES_MAX:
                    writer.write(
                        (
                            f"POST /v1/matches HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {creator_key}\r\nIdempotency-Key: "
                            f"{random.random()}\r\nContent-Length: {len(BODY)}\r\n\r\n{BODY}"
                            if creates
                            else f"GET {random.choice(READS)} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {reader_key}\r\n\r\n"
                        ).encode()
                    )
                    head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
                    await reader.readexactly(int(head.split("content-length: ")[1].split()[0]))
                    answers[head.split()[1]] += 1
                return
        except (OSError, TimeoutError, asyncio.IncompleteReadError):
            answers["none"] += 1
        finally:
            if writer:
                writer.transport.abort()


async def main():
    await asyncio.gather(*(caller(address, n < 8) for address in addresses for n in range(208)))
    print(f"the crowd's answers: {dict(answers)}")


asyncio.run(main())
