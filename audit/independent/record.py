"""What a run writes down: the history of ../HISTORY.md, and checks that no history can show."""

import json
import time
from collections import defaultdict

ORIGIN = time.monotonic()
lines = []  # Kept in memory, so that a busy disk cannot delay a client.
checks = defaultdict(lambda: {"cases": 0, "breaches": []})


def now():
    return (time.monotonic() - ORIGIN) * 1000


def write(kind, t=None, **fields):
    lines.append({"e": kind, "t": now() if t is None else t, **fields})


def say(text):
    print(f"{now() / 1000:6.1f} s  {text}", flush=True)


def expect(promise, holds, detail=""):
    checks[promise]["cases"] += 1
    if not holds:
        checks[promise]["breaches"].append(f"{detail} (t={now():.0f})")
        if len(checks[promise]["breaches"]) <= 5:
            say(f"BREACH of '{promise}': {detail}")
    return holds


def save(path):
    with open(path, "w") as file:
        for line in [{"e": "begin", "clock": "audit", "files": 1}, *lines, {"e": "done"}]:
            print(json.dumps(line, separators=(",", ":")), file=file)
