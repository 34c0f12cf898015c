"""A cell whose nodes each have a network namespace, with a router between them, and a small client.

Packets between two nodes can be dropped or delayed, so TCP behaves as it does on a real network.
It needs root, `ip`, `unshare`, `nsenter` and the Python package blake3. Run from the project's root.
"""
import atexit, fcntl, heapq, os, select, signal, socket, ssl, struct, subprocess, sys, threading, time

if not os.environ.get('IN_NAMESPACE'):
    if subprocess.run(['unshare', '--net', 'true']).returncode: print('NO VERDICT: this needs root'); sys.exit(2)
    os.execvpe('unshare', ['unshare', '--net', sys.executable, '-B', *sys.argv], {**os.environ, 'IN_NAMESPACE': '1'})

sys.path[:0] = [os.path.join(os.path.dirname(os.path.abspath(__file__)), '..'), 'audit/independent']
import wire
from cell import BIN, MARKERS, Cell, say, until
from wire import action, sized, varint

signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
CONTROL = '--control' in sys.argv


class NoScene(Exception): pass


def need(condition, what):
    if not condition: raise NoScene(what)


def sh(command): subprocess.run(command, shell=True, check=True)


sh('ip link set lo up; echo 1 >/proc/sys/net/ipv4/ip_forward')


class Net(Cell):
    """Node n is 10.0.n.2. The script itself is the router, and its clients and API calls are never cut."""

    def __init__(s, flags=''):
        super().__init__('known', flags=flags)
        s.holders, s.rules, s.delay = {}, [], None

    def machine(s, n):
        if n not in s.holders:
            holder = s.holders[n] = subprocess.Popen(['unshare', '--net', 'sleep', '200'])
            atexit.register(holder.kill)
            until(lambda: os.readlink(f'/proc/{holder.pid}/ns/net') != os.readlink('/proc/self/ns/net'))
            s.ips[n] = f'10.0.{n}.2'
            sh(f'ip link add name v{n} type veth peer name eth netns {holder.pid}; ip addr add 10.0.{n}.1/24 dev v{n}; ip link set v{n} up;'
               f'nsenter -t {holder.pid} -n sh -c "ip link set lo up; ip addr add 10.0.{n}.2/24 dev eth; ip link set eth up;'
               f'ip route add default via 10.0.{n}.1"')
        return ['nsenter', '-t', str(s.holders[n].pid), '-n']

    def start(s, n, peers=(1, 2, 3), role='host', flags='', clients=True, keys=None):
        prefix = s.machine(n)
        for peer in peers: s.machine(peer)
        command = [*prefix, BIN, role, '--id', str(n), '--keys', keys or s.dir + '/keys', '--plaintext', '--data', f'{s.dir}/d{n}',
                   '--threads', '2' if role == 'host' else '1', '--api', s.address(n, 'api'), '--fault-socket', f'{s.dir}/f{n}', *flags.split()]
        if clients: command += ['--tcp', s.address(n, 'tcp')]
        if role == 'host': command += ['--peer-address', s.address(n, 'peer'), *s.flags]
        for peer in peers: command += ['--peer', f"{peer}@{s.address(peer, 'peer')}@{s.address(peer, 'api')}"]
        s.procs[n] = subprocess.Popen(command, stderr=open(f'{s.dir}/log{n}', 'a'), stdout=subprocess.DEVNULL,
                                      env={**os.environ, 'RUNTIME_DIRECTORY': MARKERS})

    def boot(s, hosts=(1, 2, 3), gateways=(), led_by=None, **more):
        for n in hosts: s.start(n, hosts, flags='--avoid-leading' if led_by not in (None, n) else '', **more)
        for n in gateways: s.start(n, hosts, 'gateway')
        need(until(lambda: s.problems(1) == [] and all(map(s.is_ready, gateways))), 'the cell did not start')
        time.sleep(1)
        return s

    def rule(s, text): s.rules.append(text); sh('ip rule add ' + text)

    def cut(s, a, others):
        """Silently drops every packet between node a and those others."""
        pairs = [(x, y) for b in others if b != a for x, y in ((a, b), (b, a))]
        rules = [f'from {s.ips[x]} to {s.ips[y]} blackhole' for x, y in pairs]
        s.rules += rules
        subprocess.run(['ip', '-batch', '-'], input=''.join(f'rule add {rule}\n' for rule in rules), text=True, check=True)

    def heal(s):
        while s.rules: sh('ip rule del ' + s.rules.pop())

    def detour(s, selectors, delay):
        """Holds each packet that a selector picks for delay(packet) seconds, in order, or drops it if that is None."""
        tun = os.open('/dev/net/tun', os.O_RDWR)
        fcntl.ioctl(tun, 0x400454CA, struct.pack('16sH', b'slow', 0x1001))
        sh('ip link set slow up txqueuelen 10000; ip route add default dev slow table 9; ip rule add pref 1 iif slow lookup main;'
           'for f in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$f; done')
        for selector in selectors: s.rule(f'pref 2 {selector} lookup 9')

        def carry(held=[], last=0):
            while True:
                if select.select([tun], [], [], max(0, held[0][0] - time.time()) if held else 1)[0]:
                    packet = os.read(tun, 65536)
                    if packet[0] >> 4 == 4 and (wait := delay(packet)) is not None:
                        last = max(last + 1e-7, time.time() + wait); held.append((last, packet))
                while held and held[0][0] <= time.time(): os.write(tun, held.pop(0)[1])
        threading.Thread(target=carry, daemon=True).start()


class Match:
    def __init__(s, net, policy={}, **spec):
        code, made = net.request(1, 'POST', '/v1/matches', {'spec': {'abandon_after_s': 3600, **spec}, 'policy': policy})
        need(code == 201, f'no match: {made}')
        s.net, s.id, s.leader, s.replicas = net, made['status']['id'], made['status']['leader'], made['status']['replicas']
        s.tickets = [a_pass['ticket'] for a_pass in made['passes']]
        s.followers = [n for n in s.replicas if n != s.leader]

    def post(s, n, tail, body=None): return s.net.request(n, 'POST', f'/v1/matches/{s.id}{tail}', body)

    def status(s, n):
        code, status = s.net.request(n, 'GET', f'/v1/matches/{s.id}')
        return status if code == 200 else {}

    def views(s, count): return [a_pass['ticket'] for a_pass in s.post(s.leader, '/passes', {'spectators': count})[1]['passes']]

    def seat(s, edges, on_turn=None, turns=3):
        """Connects every seat, and waits until each has that many turns."""
        players = [Client(s.net, ticket, edges, on_turn=on_turn, seat=seat) for seat, ticket in enumerate(s.tickets)]
        need(until(lambda: all(len(player.turns) >= turns for player in players), 60), 'the match did not start')
        return players


def report(turn, hash): return action(wire.REPORT, varint(turn) + hash)
def put(seq, payload): return action(wire.INPUT, varint(seq) + sized(payload))
def outcome(text): return sized(b'\5' + sized(text))
FINISH, LEAVE = action(7), action(8)


class Client(threading.Thread):
    """Follows a match, and goes round `edges` when one is silent or sends it away, as docs/protocol.md says."""

    def __init__(s, net, ticket, edges, on_turn=None, seat=None, from_snapshot=False, once=False):
        super().__init__(daemon=True)
        s.net, s.ticket, s.edges, s.on_turn, s.seat, s.from_snapshot, s.once = net, ticket, list(edges), on_turn, seat, from_snapshot, once
        s.turns, s.byes, s.welcomes, s.snapshot, s.packed, s.next, s.moves = [], [], [], None, b'', 0, 0
        s.socket, s.lock, s.on, s.state, s.first_seq = None, threading.Lock(), True, b'', None
        s.start()

    def send(s, data):
        with s.lock:
            try: s.socket and s.socket.sendall(data)
            except OSError: pass

    def events(s, name, after=-1): return [(turn.n, value) for _, turn in s.turns for kind, value in turn.events if kind == name and turn.n > after]
    def longest_gap(s, since): times = [at for at, _ in s.turns if at > since - .2] + [time.time()]; return max(b - a for a, b in zip([since - .2] + times, times))

    def run(s):
        for attempt in range(10 ** 6):
            edge = s.edges[attempt % len(s.edges)]
            host, port = s.net.address(edge, 'tcp').split(':')
            try:
                with socket.create_connection((host, int(port)), .25) as connection: s.play(edge, connection)
            except OSError: pass
            s.socket = None
            if s.once or not s.on: return
            time.sleep(.02)

    def play(s, edge, connection):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.settimeout(10)
        fresh = s.from_snapshot and not s.snapshot and not s.turns
        connection.sendall(wire.hello(s.ticket, int(fresh), wire.ANY_TURN if fresh else s.next))
        data, pinged, patience = b'', time.time(), 5 if s.once or len(s.edges) == 1 else .9
        while s.on and select.select([connection], [], [], patience)[0] and (more := connection.recv(1 << 20)):
            frames, data = wire.split_frames(data + more)
            for frame in frames:
                reader = wire.Reader(frame); tag = reader.u8()
                if tag == wire.WELCOME:
                    reader.spec(); reader.u8() and reader.u8(); reader.varint(); first_seq, silence = reader.varint(), reader.varint()
                    s.first_seq, s.socket = s.first_seq or first_seq, connection
                    s.welcomes.append((time.time(), edge))
                    if not s.once and len(s.edges) > 1: patience = silence / 1000 + .05
                    if s.seat is not None: s.send(action(wire.READY))
                elif tag == wire.TURN:
                    turn = wire.read_turn(reader.sized())
                    if turn.n >= s.next:
                        s.next = turn.n + 1; s.turns.append((time.time(), turn))
                        if s.on_turn: s.on_turn(s, turn)
                elif tag == wire.SNAPSHOT: s.snapshot = reader.varint()
                elif tag == wire.CHUNK: s.packed += reader.sized()
                elif tag == wire.UPLOAD_WANTED:
                    packed = bytes([len(s.state) << 4]) + s.state  # An LZ4 block of under 15 literals.
                    s.send(action(wire.UPLOAD, varint(reader.varint()) + varint(len(packed)) + b'\0' + sized(packed)))
                elif tag == wire.MOVE:
                    s.moves += 1
                    if len(s.edges) > 1: return
                elif tag == wire.BYE:
                    s.byes.append((time.time(), wire.BYES[reader.u8()], reader.sized().decode()))
                    s.on = s.on and s.byes[-1][1] not in ('Ended', 'BadTicket', 'NoSuchMatch')
                    return
            if time.time() - pinged > 2: pinged = time.time(); s.send(wire.PING)


def main(cases):
    names = [word for word in sys.argv[1:] if not word.startswith('--')]
    if len(names) != 1 or names[0] not in cases:
        for name, case in cases.items(): print(f'{name}: {case.__doc__}')
        sys.exit(2)
    try: is_there, verdict = cases[names[0]]()
    except NoScene as why: print('NO VERDICT:', why); sys.exit(2)
    except Exception as error:
        import traceback; traceback.print_exc(); print('NO VERDICT:', repr(error)); sys.exit(2)
    print('BUG:' if is_there else 'OK:', verdict, flush=True)
    sys.exit(int(is_there))
