"""The background load: the load tester's bots, over UDP."""

import os
import time

import record
from machines import HERE, address
from record import note


def start_load(cell, matches, seconds, seed, nodes, keys):
    """It calls the API of `nodes`. Returns the seconds until all its matches have been made."""
    ramp_s = 4 + matches // 100
    start = int(time.time()) + ramp_s + 1
    scheme = "http" if cell.is_plaintext else "https"
    (cell.folder / "hosts").write_text("".join(f"{scheme}://{address(node)}:7000\n" for node in nodes))
    note("load", (start - record.ORIGIN_UNIX) * 1000)
    cell.load = cell.spawn(
        "league",
        os.environ.get("IRONFIELD_BOTS", cell.binary),
        "league",
        HERE / "load.toml",
        "--shard=0/1",
        "--hosts=hosts",
        "--keys",
        keys,
        "--out=league",
        f"--set=matches.0.count={matches}",
        f"--set=duration_s={seconds}",
        f"--set=seed={seed}",
        "--sample=12",
        "--clock-err-ms=10",
        f"--ramp-s={ramp_s}",
        f"--start-at={start}",
    )
    return ramp_s + 1
