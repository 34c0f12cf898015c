"""usage: python3 -B scenes.py CASE [control], from the project's root. With `control`, the trigger is left out."""
import signal, subprocess, sys
from rig import *

CONTROL = sys.argv[2:] == ['control']


def spectator(hosts, path): return hosts.api(path + '/passes', {'spectators': 1})['passes'][0]
def describe(game): return f"{game.played()} turns played, {len(game.all('connected'))} connections, failed: {[it['why'] for it in game.all('failed')]}"


def leave_again():
    """A game that has left is restarted with its pass, and leaves again. In the control it had not left before."""
    hosts = Hosts()
    path, passes = hosts.match(seats=4)
    stayers, bugs = [Game('ts', it) for it in passes[2:]], []
    firsts = [Game(sdk, it) for sdk, it in zip(['ts', 'tcp'], passes)]
    need(until(lambda: all(game.played() > 10 for game in firsts)), 'the match did not play')
    for first, the_pass in zip(firsts, passes):
        if not CONTROL: first.order('leave'); need(until(lambda: first.all('ended'), 5), 'the first leave did not end')
        first.kill()
        second = Game(first.sdk, the_pass)
        need(until(lambda: second.all('caught_up')), 'the second process did not join')
        second.order('send', 1, 0); second.order('leave')
        has_ended = until(lambda: second.all('ended', 'failed'), 20)
        say(f"{first.sdk}: ended {has_ended}; inputs queued {len(second.all('sent'))}, settled {len(second.all('input_saved', 'input_lost'))}")
        if not has_ended: bugs.append(f'{first.sdk}: leave was not done after 20 s')
    verdict(bugs)


def saved_view():
    """The game's `save` returns a view of its world. In the control it returns a copy."""
    hosts = Hosts()
    path, passes = hosts.match(snapshot_every_turns=40)
    players, starts = [Game('ts', it, habit=None if CONTROL else 'view') for it in passes], []
    for turn in (60, 100, 140):
        need(until(lambda: players[0].played() > turn), 'the match did not play')
        game = Game('ts', spectator(hosts, path))
        need(until(lambda: game.all('caught_up')), 'the spectator did not join')
        starts.append(game.all('begin', 'restore')[0]['kind']); game.kill()
    say('three spectators began with', starts)
    verdict([] if 'restore' in starts else ['no snapshot is ever served, so every joiner plays from the seed'])


def kept_spec():
    """The game steps its random numbers in the `spec` that `begin` was given, and then loses its connection. The control leaves it alone."""
    hosts, link = Hosts(), Link()
    path, passes = hosts.match()
    game, other = Game('ts', link.carry(passes[0]), habit=None if CONTROL else 'spec'), Game('ts', passes[1])
    need(until(lambda: game.played() > 10), 'the match did not play')
    link.cut(); time.sleep(15)
    say(f'15 s after the cut: {describe(game)}; the other player has {other.played()}')
    verdict([] if game.played() >= other.played() - 20 else ['the client never reconnects, and never fails'])


def wrong_trust():
    """A game ships another cluster's trust.pem, and uses the default transport. The control insists on TLS."""
    hosts = Hosts()
    subprocess.run([BIN, 'keys', 'new', hosts.dir + '/other'], capture_output=True, check=True)
    game = Game('tls' if CONTROL else 'udp', hosts.match()[1][0], trust=hosts.dir + '/other/trust.pem')
    time.sleep(20); game.order('why')
    need(until(lambda: game.all('why')) and not game.all('connected'), 'the game did not answer, or it joined')
    say(f"after 20 s the last error is {game.all('why')[0]['why']!r}")
    verdict([] if game.all('why')[0]['why'] else ['the client never joins, and does not say why'])


def at_exit():
    """A C game on WebSocket gives its outcome and leaves from an `atexit` handler. The control is on TCP."""
    hosts, library = Hosts(), os.path.abspath(os.environ.get('IRONFIELD_C', 'target/sdk/libironfield_c.so'))
    subprocess.run(['cc', HERE + '/at_exit.c', '-Icrates/sdk/c/include', library, '-o', hosts.dir + '/game'], check=True)
    path, passes = hosts.match()
    other = Game('ts', passes[1])
    game = subprocess.run([hosts.dir + '/game', json.dumps(passes[0]), 'tcp' if CONTROL else 'websocket'], capture_output=True, text=True, timeout=30)
    time.sleep(1)
    outcome = hosts.api(path)['result']['seats'][0]['outcome']
    say(f'the game exited with {game.returncode} and printed {game.stdout.strip()!r}; its outcome in the result is {outcome}')
    verdict([] if outcome and game.returncode == 0 else ['calls from an atexit handler fail, and the outcome is lost'])


CASES = [leave_again, saved_view, kept_spec, at_exit, wrong_trust]
CASES = {case.__name__.replace('_', '-'): case for case in CASES}
need(sys.argv[1:2] and sys.argv[1] in CASES, 'name one of: ' + ' '.join(CASES))
try: CASES[sys.argv[1]]()
except Exception as error: give_up(repr(error))
