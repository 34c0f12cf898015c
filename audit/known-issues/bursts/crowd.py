"""B3 and B4: a busy edge holds spectators' turns for longer than P10 allows.

    python3 -B crowd.py           B3: 40 spectators of one match, at an edge that is kept busy with TLS handshakes
    python3 -B crowd.py shared    B4: 30 spectators, and the busy edge thread shares its core with three other programs
    python3 -B crowd.py few       a control for both: 30 spectators, whose turns are not batched, and a core to itself
    python3 -B crowd.py idle      a control: 40 spectators, and no handshakes

The handshakes stand for a crowd that is reconnecting. 900 are open at a time, for 20 s, on loopback.
It needs four free cores. Exits 1 while the bug is there, 0 once it is cured, and 2 if it could not set the scene.
"""
import glob, multiprocessing, os, select, socket, ssl, statistics, struct, sys, time
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'))
from cell import BASE, Cell, Client, framed, read_varint, until

CASE = sys.argv[1] if len(sys.argv) > 1 else 'crowd'
TLS, SECONDS, OPEN = ('127.0.0.1', BASE + 90), 20, 300
# docs/guarantees.md lets an edge cost a client 110 ms and 50 for its timers. The rest is for noise.
ALLOWED_MS = 160 + 35


def handshakes(count, number):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    context = ssl.create_default_context()
    context.set_ecdh_curve('prime256v1')
    try: context.wrap_bio(incoming, outgoing, server_hostname='node.ironfield.invalid').do_handshake()
    except ssl.SSLWantReadError: hello = outgoing.read()
    poll, callers, end = select.epoll(), {}, time.time() + SECONDS + 2
    while time.time() < end:
        while len(callers) < OPEN:
            caller = socket.socket()
            count.value += 1
            caller.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 0))
            caller.bind((f'127.{9 + number}.{count.value // 250_000}.{1 + count.value // 1000 % 250}', 0))
            caller.connect(TLS); caller.send(hello)
            poll.register(caller, select.EPOLLIN); callers[caller.fileno()] = caller
        for descriptor, _ in poll.poll(.1): callers.pop(descriptor).close()


def spin(core):
    os.sched_setaffinity(0, [core])
    end = time.time() + SECONDS + 2
    while time.time() < end: pass


class Watcher:
    """Keeps P10's account: the most by which any run of turns has overrun its periods plus 5%."""

    def __init__(s, ticket, edge, start):
        s.socket = socket.create_connection(edge)
        s.socket.sendall(framed(b'\0\1' + framed(ticket.encode()) + b'\0' + bytes([start])))
        s.data, s.last, s.behind, s.worst, s.gap = b'', None, 0, 0, 0

    def read(s, now, is_timed):
        s.data += s.socket.recv(1 << 16)
        while True:
            try: size, at = read_varint(s.data)
            except IndexError: return
            if at + size > len(s.data): return
            kind, s.data = s.data[at], s.data[at + size:]
            if kind != 0: continue
            if is_timed and s.last:
                s.behind = max(0, s.behind + (now - s.last) * 1e3 - 105)
                s.worst, s.gap = max(s.worst, s.behind), max(s.gap, (now - s.last) * 1e3)
            s.last = now


def main():
    cell = Cell('crowd')
    for n in (1, 2, 3): cell.start(n, flags=f'--tls {TLS[0]}:{TLS[1]}' if n == 1 else '')
    if not until(lambda: cell.problems(1) == []): return 2, 'the cell did not start'
    status, match = cell.create(1, seats=2, spectator_delay_turns=0)
    if status != 201: return 2, f'no match: {match}'
    status, views = cell.request(1, 'POST', f"/v1/matches/{match['status']['id']}/passes", {'spectators': 30 if CASE in ('few', 'shared') else 40})
    if status not in (200, 201): return 2, f'no passes: {views}'
    edge = ('127.0.0.1', int(cell.address(1, 'tcp').split(':')[1]))
    Client(match['passes'][1]['ticket'], [cell.address(2, 'tcp')], b'x')
    player = Watcher(match['passes'][0]['ticket'], edge, 0)
    spectators = [Watcher(it['ticket'], edge, 0) for it in views['passes']]
    counts = [multiprocessing.RawValue('i', 0) for _ in range(0 if CASE == 'idle' else 3)]
    floods = [multiprocessing.get_context('fork').Process(target=handshakes, args=(it, n), daemon=True) for n, it in enumerate(counts)]
    thread = next(it for it in glob.glob(f'/proc/{cell.procs[1].pid}/task/*') if open(it + '/comm').read().startswith('edge'))
    busy_s = lambda: sum(map(int, open(thread + '/schedstat').read().split()[:2])) / 1e9
    if CASE == 'shared':
        core = max(os.sched_getaffinity(0))
        os.sched_setaffinity(int(thread.split('/')[4]), [core])
        floods += [multiprocessing.get_context('fork').Process(target=spin, args=(core,), daemon=True) for _ in range(3)]
    for flood in floods: flood.start()
    by_socket, began, pinged = {it.socket: it for it in [player, *spectators]}, time.monotonic(), 0
    while time.monotonic() < began + 2 + SECONDS:
        ready, now = select.select(list(by_socket), [], [], .1)[0], time.monotonic()
        for it in ready: by_socket[it].read(now, now > began + 2)
        if now > pinged + 3: pinged = now; player.socket.sendall(framed(b'\2\0'))
    for flood in floods: flood.kill()
    busy = busy_s() / (SECONDS + 2)
    typical, worst = statistics.median(it.worst for it in spectators), max(it.worst for it in spectators)
    figures = (f'beside {sum(it.value for it in counts) / (SECONDS + 2):.0f} handshakes a second, the player was at most {player.worst:.0f} ms behind, the median '
               f'spectator {typical:.0f}, and the worst {worst:.0f} with a gap of {max(it.gap for it in spectators):.0f}')
    if not player.last or not all(it.last for it in spectators): return 2, 'somebody got no turn'
    if floods and busy < .9: return 2, f'the edge thread was only {busy:.0%} busy: ' + figures
    if typical - player.worst > ALLOWED_MS - 35 and typical > ALLOWED_MS: return 1, 'BUG: ' + figures
    if typical > ALLOWED_MS and CASE != 'shared': return 2, 'the machine is too noisy: ' + figures
    return 0, 'held: ' + figures


code, verdict = main()
print(verdict)
sys.exit(code)
