"""A witness of the machine itself, in its own process: when did it keep a sleeper or a sync waiting?

It prints `what start end` for each stall, in seconds of the monotonic clock. This never changes a
verdict. It only helps a reader to tell a busy machine from a slow server.
"""

import os
import sys
import threading
import time

STALL_S = 0.08


def watch(what, work, rest_s):
    while True:
        began = time.monotonic()
        work()
        if time.monotonic() - began > STALL_S:
            os.write(1, f"{what} {began} {time.monotonic()}\n".encode())
        time.sleep(rest_s)


def watch_core(core):
    os.sched_setaffinity(0, {core})
    watch("cpu", lambda: time.sleep(0.02), 0)


if __name__ == "__main__":
    for core in sorted(os.sched_getaffinity(0))[:16]:
        threading.Thread(target=watch_core, args=(core,), daemon=True).start()
    file = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
    watch("disk", lambda: (os.pwrite(file, os.urandom(4096), 0), os.fdatasync(file)), 0.03)
