"""What a run writes down: the history of audit/HISTORY.md, and beside it the calls, which check.py reads."""

import asyncio
import json
import time

ORIGIN, ORIGIN_UNIX = time.monotonic(), time.time()
history, calls = [], []  # Kept in memory, so that a busy disk cannot delay a client.


def now():
    return (time.monotonic() - ORIGIN) * 1000


def write(kind, t=None, **fields):
    history.append({"e": kind, "t": now() if t is None else t, **fields})


def note(kind, t=None, **fields):
    calls.append({"e": kind, "t": now() if t is None else t, **fields})


def say(text):
    print(f"{now() / 1000:6.1f} s  {text}", flush=True)


def expect(promise, holds, text):
    """A check that only the script can make, at the time."""
    note("seen", promise=promise, holds=bool(holds), text=text if not holds else "")
    if not holds and sum(c["e"] == "seen" and not c["holds"] for c in calls[-2000:]) < 5:
        say(f"BREACH of {promise}: {text}")
    return holds


async def wait_for(happened, seconds, every=0.2):
    """Returns whether it happened in that time."""
    deadline = now() + 1000 * seconds
    while not happened() and now() < deadline:
        await asyncio.sleep(every)
    return happened()


def save(path, lines):
    with open(path, "w") as file:
        file.writelines(json.dumps(line, separators=(",", ":")) + "\n" for line in lines)
