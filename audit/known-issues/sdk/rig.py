"""Three real hosts, games on the real SDKs, and a TCP proxy that stands for a player's own link.

It needs `npm ci` in web/, and for the Rust SDK `cargo build --profile sdk -p ironfield-client-c` (or $IRONFIELD_C).
"""
import atexit, json, os, socket, subprocess, sys, threading, time

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, HERE + '/..')
from cell import BASE, BIN, Cell, read_varint, say, until


def give_up(why): print('COULD NOT SET THE SCENE:', why); sys.exit(2)
def need(holds, why):
    if not holds: give_up(why)
def verdict(bugs):
    print('BUG: ' + '; '.join(bugs) if bugs else 'OK'); sys.exit(1 if bugs else 0)


class Hosts(Cell):
    """Each host takes TCP, WebSocket, TLS and UDP."""

    def __init__(s, flags='', ip='127.0.0.1'):
        super().__init__('sdk', flags=flags)
        s.ip, s.trust = ip, s.dir + '/keys/trust.pem'
        s.boot()

    def start(s, n, **rest):
        port = BASE + 20 + 2 * n
        super().start(n, flags=f'--websocket {s.ip}:{port} --tls {s.ip}:{port + 1} --udp {s.ip}:{port + 1}', **rest)

    def api(s, path, body=None):
        for attempt in range(60):
            status, answer = s.request(1 + attempt % 3, 'GET' if body is None else 'POST', path, body, timeout=3)
            if status not in (0, 503): break
            time.sleep(.3)
        need(200 <= status < 300, f'{path}: {status} {answer}')
        return answer

    def match(s, policy={}, **spec):
        answer = s.api('/v1/matches', {'spec': {'seats': 2, 'seed': 2**64 - 59, **spec}, 'policy': policy})
        return '/v1/matches/' + answer['status']['id'], answer['passes']


class Game:
    """One game process. `sdk` is 'ts', or one of the Rust SDK's transports."""

    def __init__(s, sdk, the_pass, hosts=None, prefix=(), **settings):
        settings = {'pass': the_pass, 'transport': sdk, **({'trust': hosts.trust} if hosts else {}), **settings}
        program = ['node', '--import', os.path.abspath('web/node_modules/tsx/dist/loader.mjs'), HERE + '/player.mjs'] if sdk == 'ts' \
            else [sys.executable, '-B', HERE + '/player.py']
        s.sdk, s.events, s.settings = sdk, [], settings
        s.process = subprocess.Popen([*prefix, *program, json.dumps(settings)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        atexit.register(s.kill)
        threading.Thread(target=lambda: [s.events.append(json.loads(line)) for line in s.process.stdout if line.endswith('}\n')], daemon=True).start()

    def order(s, *order): s.process.stdin.write(json.dumps(order) + '\n'); s.process.stdin.flush()
    def all(s, *kinds): return [event for event in s.events[:] if event['kind'] in kinds]
    def played(s): return next((event['turn'] + 1 for event in reversed(s.events[:]) if event['kind'] in ('play', 'restore')), 0)
    def kill(s): s.process.kill(); s.process.wait()


class Link:
    """A player's link. All its connections share `rate` bytes a second downwards, in packets of 1,400 bytes, with no loss."""

    def __init__(s, rate=None):
        s.rate, s.lock, s.free_at, s.bytes, s.sockets = rate, threading.Lock(), 0, 0, []
        s.held = {}  # (node, 'up' or 'down') -> until when

    def carry(s, the_pass):
        """Returns the same pass, with addresses that lead through this link."""
        edges = []
        for edge in the_pass['edges']:
            scheme, address = edge['websocket'].split('://')
            via = lambda address: s.listen(edge['node'], address)
            edges.append({**edge, 'websocket': f'{scheme}://{via(address)}', 'tcp': via(edge['tcp']), 'tls': via(edge['tls'])})
        return {**the_pass, 'edges': edges}

    def listen(s, node, address):
        host, port = address.rstrip('/').rsplit(':', 1)
        server = socket.create_server(('127.0.0.1', 0))
        def accept():
            while True:
                near = server.accept()[0]
                try: far = socket.create_connection((host, int(port)))
                except OSError: near.close(); continue
                for end in (near, far): end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                s.sockets.append((node, near, far))
                for ends in ((near, far, node, 'up'), (far, near, node, 'down')): threading.Thread(target=s.pump, args=ends, daemon=True).start()
        threading.Thread(target=accept, daemon=True).start()
        return '127.0.0.1:%d' % server.getsockname()[1]

    def pump(s, source, sink, node, way):
        try:
            while data := source.recv(1400):
                while time.time() < s.held.get((node, way), 0): time.sleep(.01)
                if way == 'down' and s.rate:
                    with s.lock: s.free_at = at = max(s.free_at, time.time() - .02) + len(data) / s.rate; s.bytes += len(data)
                    time.sleep(max(0, at - time.time()))
                sink.sendall(data)
        except OSError: pass
        try: sink.shutdown(socket.SHUT_WR)
        except OSError: pass
        if way == 'down':
            try: source.shutdown(socket.SHUT_RDWR)
            except OSError: pass

    def cut(s, node=None):
        for entry in s.sockets[:]:
            if node in (None, entry[0]):
                s.sockets.remove(entry)
                for end in entry[1:]:
                    try: end.shutdown(socket.SHUT_RDWR)
                    except OSError: pass
