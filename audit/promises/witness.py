"""Prints `from until` whenever a thread of a node, the recorder or the delay line was ready to run and the machine
gave it no core.
"""

import glob
import os
import re
import time

threads, listed = {}, 0  # the path of each, with its open file and the time that it has waited so far
while True:
    if time.monotonic() - listed > 0.5:
        listed = time.monotonic()
        for path in set(glob.glob("/proc/[0-9]*/task/*")) - threads.keys():
            try:
                with open(f"{path}/cmdline") as command:
                    is_watched = path == "/proc/1/task/1" or re.search("--fault-socket|/delay_line\0", command.read())
                if is_watched:
                    threads[path] = [os.open(f"{path}/schedstat", os.O_RDONLY), None]
            except OSError:
                pass
    began, longest = time.monotonic(), 0
    time.sleep(0.05)
    longest = time.monotonic() - began - 0.05
    for path, thread in list(threads.items()):
        try:
            waited = int(os.pread(thread[0], 100, 0).split()[1]) / 1e9
            if os.getpriority(os.PRIO_PROCESS, int(path.rsplit("/", 1)[1])) <= os.getpriority(os.PRIO_PROCESS, 0):
                longest = max(longest, waited - (thread[1] or waited))
            thread[1] = waited
        except (OSError, IndexError):
            os.close(threads.pop(path)[0])
    if longest > 0.025:
        print(time.monotonic() - longest, time.monotonic(), flush=True)
