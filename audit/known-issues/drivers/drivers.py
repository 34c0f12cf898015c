"""python3 -B drivers.py CASE [control], from the project's root. It exits with 1 while the bug is there, 0 once it is cured, 2 if it could not set the scene."""
from rig import *


def small_mtu():
    """A spectator joins a match that has a snapshot, over a sound IPv4 path whose MTU is 1,100 (1,280 in the control).
    The hosts have 16 threads, which is the default on a large machine."""
    net = Net(1280 if CONTROL else 1100)
    cell = Cell('10.0.0.1', flags='--threads 16')
    match, passes = cell.match(snapshot_every_turns=20)
    players = [Game(cell, it, state=20_000) for it in passes]
    need(until(lambda: players[0].played() > 70), 'the match did not run')
    over_tls, by_default = Game(cell, cell.viewer(match), net.home, transport='tls'), Game(cell, cell.viewer(match), net.home)
    need(until(over_tls.played, 10), 'TLS does not work on this path either')
    until(lambda: by_default.played() > players[0].played() - 20, 30)
    told = (f'the match has {players[0].played()} turns, a spectator over TLS {over_tls.played()}, and one with the default transport '
            f"{by_default.played()}, after {len(by_default.all('connected'))} connections")
    say(told)
    verdict([told] if by_default.played() < players[0].played() - 20 else [])


def small_mtu_player():
    """On that path, a player plays on while its opponent sends 600-byte inputs, two or three to a turn."""
    net = Net(1280 if CONTROL else 1100)
    cell = Cell('10.0.0.1')
    match, passes = cell.match()
    player = Game(cell, passes[0], net.home, every=.3)
    need(until(lambda: player.all('standby')), 'the player did not join')
    other, began = Game(cell, passes[1], every=.04, size=600), now()
    time.sleep(30)
    told = (f"in 30 s the longest gap was {player.longest_gap(began):.1f} s and the slowest input took {max(player.waits(began)):.1f} s, with "
            f"{len(player.all('connected', since=began))} new connections; it has {player.played()} turns and its opponent {other.played()}")
    say(told)
    verdict([told] if player.longest_gap(began) > 3 or player.played() < other.played() - 20 else [])


def one_way():
    """In the middle of a match, a firewall starts to drop the player's outgoing UDP. The control's drops both ways."""
    net = Net()
    cell = Cell('10.0.0.1')
    match, passes = cell.match()
    player, other = Game(cell, passes[0], net.home, every=.3), Game(cell, passes[1], every=.3)
    need(until(lambda: player.all('standby')), 'the player did not join')
    time.sleep(1)
    net.rule('meta l4proto udp drop' if CONTROL else 'ip saddr 10.0.2.2 meta l4proto udp drop')
    began = now()
    time.sleep(30)
    told = (f"the slowest input took {max(player.waits(began)):.1f} s; the first notice was after "
            f"{player.all('interrupted', 'connected', since=began)[0]['at'] - began:.1f} s; the longest gap was {player.longest_gap(began):.1f} s")
    say(told)
    verdict([told] if max(player.waits(began)) > 5 else [])


def large_uplink():
    """The path drops the players' UDP packets of over 1,000 bytes. They keep no standby, and are asked for a snapshot."""
    net = Net()
    cell = Cell('10.0.0.1')
    if not CONTROL: net.rule('ip saddr 10.0.2.2 meta l4proto udp meta length gt 1000 drop')
    match, passes = cell.match(snapshot_every_turns=20)
    players = [Game(cell, it, net.home, every=.3, state=20_000, standby=False) for it in passes]
    need(until(lambda: all(it.played() > 70 for it in players)), 'the players did not join')
    began = now()
    Game(cell, cell.viewer(match))
    time.sleep(30)
    slowest = max(wait for it in players for wait in it.waits(began))
    told = f'the slowest input took {slowest:.1f} s, while the longest gap between turns was {max(it.longest_gap(began) for it in players):.2f} s'
    say(told)
    verdict([told] if slowest > 5 else [])


globals()[sys.argv[1].replace('-', '_')]()
