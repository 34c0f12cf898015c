#!/usr/bin/env python3
"""known.py CASE [--control]: breaches that the project's documents and journal admit, on real processes.

Exits 1 while the bug is there, 0 once it is cured, and 2 if it could not set the scene. With no CASE it lists them.
"""
from rig import *
import ctypes, glob, shutil
from blake3 import blake3

CASES = {}
def case(function): CASES[function.__name__] = function; return function
TRUE, FALSE = b'truehash', b'falsehas'


SNAPSHOT_TURN = 100


def overruns(client, since, period=.1):
    """How often a run of turns overran P10's allowance, counted as audit/check-history does, and the worst overrun."""
    times, behind, count, worst = [at for at, _ in client.turns if at > since], 0, 0, 0
    for before, at in zip(times, times[1:]):
        behind = max(0, behind + at - before - period * 1.05); worst = max(worst, behind)
        if behind > .25: count, behind = count + 1, 0
    return count, round(worst * 1000)


@case
def slow_edge_keeps_clients():
    """One host's link to the others has a delay that swings from 10 to 380 ms. Its edge keeps its clients, whose turns stay late."""
    net = Net().boot()
    match = Match(net); slow, sound = match.followers
    stays, other = Client(net, match.tickets[0], [slow, sound], seat=0), Client(net, match.tickets[1], [sound], seat=1)
    need(until(lambda: len(stays.turns) > 10), 'the match did not start')
    pairs = [(x, y) for n in (match.leader, sound) for x, y in ((slow, n), (n, slow))]
    steady = '--steady' in sys.argv
    delay = lambda packet: .001 if CONTROL else .38 if steady or time.time() % 3 < 2 else .01
    net.detour([f'from {net.ips[x]} to {net.ips[y]}' for x, y in pairs], delay)
    began = time.time(); time.sleep(40)
    late, fine = overruns(stays, began + 10), overruns(other, began + 10)
    if fine[0]: raise NoScene('the player at the sound edge was late too')
    return late[0] > 0, (f'from 10 to 40 s after the link slowed, its player broke P10 {late[0]} times, by up to {late[1]} ms against 250, '
                         f'and had been at the edges {[edge for _, edge in stays.welcomes]}; the player at the sound edge never did')


main(CASES)
