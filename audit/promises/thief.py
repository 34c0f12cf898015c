"""thief.py PID SECONDS: takes half of a process's time in short pieces, as a crowded hypervisor does."""

import os
import random
import signal
import sys
import time

PIECE_S = 0.01

pid, until = int(sys.argv[1]), time.monotonic() + float(sys.argv[2])
while time.monotonic() < until:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(random.expovariate(1 / PIECE_S))
    os.kill(pid, signal.SIGCONT)
    time.sleep(PIECE_S)
