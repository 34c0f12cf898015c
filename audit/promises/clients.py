"""A recording client that does what docs/protocol.md says, over TLS or WebSocket, and its misbehaving kin."""

import asyncio
import random
from collections import deque

import lz4.block
import wire
from blake3 import blake3
from record import expect, note, now, write
from wire import action, sized, varint

JITTER_MS = 100  # allowed on top of silence_ms
RACE_MS, RETRY_MS, GIVE_UP_MS = 250, 1000, 2000  # section 9
NO_RACE_MS = 1500  # section 9, "Displacing yourself"
STRAYS_MAX = 8  # The SDKs forgive no more.
PIECE = 16384
CHEAT, SLOW = {"cheat": True}, {"slow": True}


class Link(asyncio.BufferedProtocol):
    """One connection. It reads a little at a time, so that a catch-up delays no other client."""

    def __init__(self, client, edge, greeting, is_standby=False):
        self.client, self.node, self.greeting, self.is_standby = client, edge["node"], greeting, is_standby
        self.began = self.heard = now()
        self.open, self.transport, self.upgrading = True, None, client.websocket
        self.buffer, self.rest, self.wrapped = bytearray(4096), b"", b""
        self.dialing = asyncio.create_task(self.dial(edge))

    async def dial(self, edge):
        cell = self.client.room.cell
        kind = "websocket" if self.client.websocket else "tcp" if cell.is_plaintext else "tls"
        host, port = edge[kind].rpartition("://")[2].rstrip("/").rsplit(":", 1)
        security = {} if cell.is_plaintext else {"ssl": cell.tls, "server_hostname": "node.ironfield.invalid"}
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, host, int(port), **security)
        except OSError:
            self.open = False

    def connection_made(self, transport):
        self.transport, self.heard = transport, now()
        if not self.open:
            transport.abort()
        elif self.upgrading:
            transport.write(
                b"GET / HTTP/1.1\r\nHost: edge\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                b"Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n"
            )
        else:
            self.greet()

    def greet(self):
        self.client.unwelcomed += not self.is_standby
        self.send(self.greeting)

    def send(self, data):
        if not self.client.websocket:
            return self.transport.write(data)
        for part in (data[at : at + 60000] for at in range(0, len(data), 60000)):
            size = bytes([128 | len(part)]) if len(part) < 126 else b"\xfe" + len(part).to_bytes(2)
            self.transport.write(b"\x82" + size + bytes(4) + part)

    def unwrap(self, data):
        self.wrapped, out = self.wrapped + data, b""
        if self.upgrading:
            if b"\r\n\r\n" not in self.wrapped:
                return out
            self.upgrading, self.wrapped = False, self.wrapped.split(b"\r\n\r\n", 1)[1]
            self.greet()
        while len(self.wrapped) >= 2:
            size, at = self.wrapped[1] & 127, 2
            if size > 125:
                at = 4 if size == 126 else 10
                size = int.from_bytes(self.wrapped[2:at])
            if len(self.wrapped) < at + size:
                break
            out += self.wrapped[at : at + size] if self.wrapped[0] & 15 in (0, 2) else b""
            self.wrapped = self.wrapped[at + size :]
        return out

    def get_buffer(self, _):
        return memoryview(self.buffer)

    def buffer_updated(self, count):
        self.heard, data = now(), bytes(self.buffer[:count])
        if self.open:
            frames, self.rest = wire.split_frames(self.rest + (self.unwrap(data) if self.client.websocket else data))
            for frame in frames:
                if self.open:
                    self.client.receive(self, wire.Reader(frame))

    def connection_lost(self, _):
        self.open = False

    def close(self):
        self.open = False
        if self.transport:  # Python's TLS layer cannot be aborted from inside its own call to buffer_updated.
            asyncio.get_running_loop().call_soon(self.transport.abort)
        else:
            self.dialing.cancel()


class Client:
    """An honest player or spectator."""

    traits = {}  # for its `join` line
    version = 0  # of the protocol; 0 is the oldest that its ticket allows

    def __init__(self, room, ticket, snapshot=False, generation=0, at=None, resumes=False, **traits):
        self.room, self.seat, self.ticket, self.generation = room, ticket["seat"], ticket["ticket"], generation
        self.name = f"{type(self).__name__}{'' if self.seat is None else self.seat}.{len(room.clients)}"
        self.random = random.Random(f"{room.seed} {room.name} {self.name}")
        self.websocket = self.random.random() < 0.3
        # A match's players are all given one order. Half of these keep it, and the rest part, so that edges are
        # compared.
        edges = list(ticket["edges"])
        if self.random.random() < 0.5:
            self.random.shuffle(edges)
        if at:  # Any edge can serve any match.
            edges = [room.cell.edge(at), *(edge for edge in edges if edge["node"] != at)]
        self.edges, self.tried = deque(edges), {}
        self.link, self.tries, self.unwelcomed = None, [], 0
        self.displacements, self.races_from = 0, 0
        self.moving = self.deaf = self.ready = self.ending = self.gone = False
        self.playing, self.next, self.state, self.chain = not snapshot, 0, None, None
        if resumes:  # It has played the recorded turns already.
            self.next, self.state, self.chain = room.preloaded, *room.past[2:]
        self.download = self.seq = self.wish = self.loaded = None
        self.unsettled, self.sent, self.expendable = {}, {}, set()
        self.said, self.vouched, self.last_words = deque(), {}, []
        self.spoke = self.input_due = self.worked_at = now()
        self.traits = self.traits | traits
        if room.cell.client_lag_ms:
            self.traits["lag"] = room.cell.client_lag_ms
        room.clients.append(self)
        seat = {} if self.seat is None else {"seat": self.seat}
        self.write(
            "join",
            role="spectator" if self.seat is None else "player",
            generation=generation,
            **{"from": self.next},
            **seat,
            **self.traits,
        )
        self.dial()

    def write(self, kind, **fields):
        write(kind, room=self.room.name, c=self.name, **fields)

    def note(self, kind, **fields):
        note(kind, room=self.room.name, c=self.name, seat=self.seat, generation=self.generation, **fields)

    def expect(self, promise, holds, text):
        return expect(promise, holds, f"room {self.room.name}: {self.name} {text}")

    def links(self):
        return [link for link in (self.link, *self.tries) if link and link.open]

    def leave(self, early=False):
        if not self.gone:
            self.gone = True
            self.write("leave", early=early)
            for link in self.links():
                link.close()

    def connected(self):
        return self.link is not None and self.link.open

    def send(self, frame):
        if self.connected():
            self.spoke = now()
            self.link.send(frame)

    # Failover

    def tick(self):
        for link in self.tries:
            if link.open and now() - link.heard > GIVE_UP_MS:
                link.close()
        self.tries = [link for link in self.tries if link.open]
        if not self.connected() or self.moving or self.hears_nothing():
            if all(now() - link.heard > RACE_MS and now() >= self.races_from for link in self.tries):
                self.dial()
        if self.seat is not None and self.connected():
            if self.ready and not self.ending:
                self.act()
            if now() - self.spoke > 4000:
                self.send(wire.PING)

    def hears_nothing(self):
        return not self.deaf and now() - self.link.heard > self.silence_ms + JITTER_MS

    def dial(self):
        busy = {link.node for link in (self.link, *self.tries) if link and link.open}
        for _ in range(len(self.edges)):
            edge = self.edges[0]
            self.edges.rotate(-1)
            if edge["node"] not in busy and now() - self.tried.get(edge["node"], -RETRY_MS) >= RETRY_MS:
                self.tried[edge["node"]] = now()
                self.room.touch(edge["node"])
                where = (0, self.next) if self.playing else (1, wire.ANY_TURN)
                names_link = self.seat is not None and self.playing and self.next
                aside = wire.last_link(self.chain) if names_link else b""
                loaded = self.loaded if self.playing else wire.ANY_TURN
                greeting = wire.hello(self.ticket, *where, self.version)
                greeting += (b"" if loaded is None else wire.loaded(loaded)) + aside
                greeting += wire.SPEAKS_VERSION_2 * self.room.backend.speaks_version_2
                return self.tries.append(Link(self, edge, greeting))

    def on_welcome(self, link, message):
        spec, seat = message.spec(), message.u8() if message.u8() else None
        self.head, first_seq, self.silence_ms = message.varint(), message.varint(), message.varint()
        self.note(
            "welcome",
            asked=link.began,
            node=link.node,
            head=self.head,
            fits=(spec, seat) == (self.room.spec, self.seat),
            first_seq=first_seq if self.seq is None else None,
        )
        for other in filter(None, [self.link, *self.tries]):
            if other is not link:
                other.close()
        self.unwelcomed -= 1
        while link.node in [edge["node"] for edge in self.edges] and self.edges[-1]["node"] != link.node:
            self.edges.rotate(-1)  # A failover begins at the edge after this one.
        self.link, self.tries, self.moving, self.deaf = link, [], False, False
        if self.seq is None:
            self.seq = first_seq
        if self.state is None and self.next == 0 and (self.playing or self.head == 0):
            self.play_from(0, wire.begin(spec), wire.genesis(spec))
        if self.seat is not None:
            self.say_again()

    def say_again(self):
        for seq, payload in list(self.unsettled.items()):
            if seq in self.expendable:
                self.note("abandoned", seq=seq)
            else:
                self.send_input(seq, payload)
        self.said = deque((now(), *report) for _, *report in self.said)  # The 3 s count from the last sending.
        self.send_reports(self.said)
        self.get_ready(again=self.ready)
        if self.wish is not None:
            self.want_pause(self.wish)
        for frame in self.last_words:
            self.send(frame)

    def on_bye(self, link, why, detail):
        link.close()
        stray = why != "Displaced" or any(other.open for other in self.tries)
        if not stray:  # Each Hello that got no Welcome explains one.
            self.unwelcomed = min(self.unwelcomed, STRAYS_MAX) - 1
            stray = (
                self.unwelcomed >= 0
                or sum(c.seat == self.seat for c in self.room.clients) > 1
                and self.seat is not None
            )
        facts = {"why": why, "detail": detail, "explained": stray, "unwelcomed": link is not self.link}
        self.note("bye", asked=link.began, node=link.node, next=self.next, **facts)
        if why == "Displaced":
            self.stop_racing(link.node)
        if why == "Ended" and detail.startswith(wire.CUT_OFF):
            self.room.stop()
            self.leave(early=True)
        if why == "NoSuchMatch" and self.room.ending:
            self.leave(early=True)  # check.py judges whether that was true.

    def stop_racing(self, node):
        """From its second displacement on, it dials the same edge again, and no other while that one says `Alive`.

        Only scenarios with a delay line need this, and the others are left as they were first recorded.
        """
        self.displacements += 1
        if self.displacements > 1 and self.room.cell.client_lag_ms:
            self.edges = deque(sorted(self.edges, key=lambda edge: edge["node"] != node))
            self.tried.pop(node, None)
            self.races_from = now() + NO_RACE_MS

    def receive(self, link, message):
        tag = message.u8()
        if tag == wire.WELCOME:
            self.races_from = 0
            self.on_welcome(link, message)
        elif tag == wire.ALIVE and now() < self.races_from:
            self.races_from = now() + NO_RACE_MS
        elif tag == wire.BYE:
            self.on_bye(link, wire.BYES[message.u8()], message.sized().decode())
        elif tag == wire.MOVE:
            better = [message.edge() for _ in range(message.varint())]
            self.edges = deque(better + [e for e in self.edges if e["node"] not in {b["node"] for b in better}])
            self.moving |= link is self.link
        elif tag == wire.TURN:
            self.worked_at = now()
            self.on_turn(link, wire.read_turn(message.sized()))
        elif tag == wire.SNAPSHOT:
            claim = message.varint(), message.take(8), message.take(32), message.varint()
            self.download = claim, message.take(8), message.varint(), bytearray()
        elif tag == wire.CHUNK:
            self.on_chunk(link, message.sized())
        elif tag == wire.WITHDRAWN:
            self.loaded = None  # It plays on, and its hashes are judged like any others.
        elif tag == wire.REFUSED:
            self.write("refuse", input=self.sent[message.varint()])
        elif tag == wire.UPLOAD_WANTED:
            n = message.varint()
            self.upload(n) if n in self.vouched else self.send(action(wire.CANNOT_UPLOAD, varint(n)))

    # Turns

    def play_from(self, n, state, chain):
        if not self.playing:
            for link in self.tries:
                link.close()  # It asked for a snapshot.
        self.playing, self.next, self.state, self.chain = True, n, state, chain

    def get_ready(self, again=False):
        if again or not self.ready and self.seat is not None and self.playing and self.next >= self.head:
            self.ready = True
            self.send(action(wire.READY))

    def on_turn(self, link, turn):
        if not self.playing:
            self.play_from(0, wire.begin(self.room.spec), wire.genesis(self.room.spec))
        inputs = [[seat, seq, wire.digest(payload)] for seat, seq, payload in turn.inputs]
        self.write("turn", n=turn.n, digest=wire.digest(turn.raw), inputs=inputs, node=link.node)
        if turn.n < self.next:
            return
        if turn.n > self.next or wire.link(self.chain, turn.raw[:-8]) != turn.raw[-8:]:
            self.expect(
                "P2" if turn.n == self.next else "P3",
                False,
                f"got a turn {turn.n} from node {link.node} that does not follow its turn {self.next - 1}",
            )
            return self.leave(early=True)
        self.next, self.chain, events = turn.n + 1, turn.raw[-8:], dict(turn.events)
        for name, value in turn.events:
            if name == "Diverged":
                self.write("flag", n=value[0])
        if "Resumed" in events or "Paused" in events and self.wish:
            self.wish = None
        self.room.saw(turn, events)
        self.settle(turn)
        self.play(turn, events)
        self.ending |= "Ending" in events
        self.leave() if "Ended" in events else self.get_ready()

    def play(self, turn, events):
        self.state = wire.step(self.state, turn)
        due = "SnapshotDue" in events
        if due or "Ending" in events or turn.n % self.room.spec["hash_every_turns"] == 0:
            self.write("hash", n=turn.n, hash=wire.state_hash(self.state).hex())
            window = 2 * self.room.spec["snapshot_every_turns"] if due else 40
            if self.seat is not None and turn.n >= self.head - window:
                self.attest(turn.n, self.state, due)

    # Inputs

    def act(self):
        if now() >= self.input_due and len(self.unsettled) < 200 and sum(map(len, self.unsettled.values())) < 30000:
            self.input_due = now() + self.random.uniform(30, 400)
            size = self.random.choice([0, 1024] + [self.random.randrange(1, 60)] * 30)
            self.issue(self.random.randbytes(size))

    def issue(self, payload, expendable=False):
        """An expendable input is never sent again, and may be lost."""
        seq, self.seq = self.seq, self.seq + 1
        self.unsettled[seq] = payload
        if expendable:
            self.expendable.add(seq)
        self.send_input(seq, payload)

    def send_input(self, seq, payload, **invalid):
        self.sent[seq] = [self.seat, seq, wire.digest(payload)]
        self.write("send", input=self.sent[seq], **invalid)
        self.send(action(wire.INPUT, varint(seq) + sized(payload)))

    def settle(self, turn):
        for seat, seq, payload in turn.inputs:
            for held in [held for held in self.unsettled if held <= seq] if seat == self.seat else []:
                saved = (held, self.unsettled.pop(held)) == (seq, payload)
                if saved:
                    self.write("ack", input=self.sent[seq])
                elif held not in self.expendable and seq in self.sent:
                    self.expect("P4", False, f"resent its input {held}, but turn {turn.n} passed over it with {seq}")

    def want_pause(self, wish):
        self.wish = wish
        self.send(action(wire.WANT_PAUSE, bytes([wish])))

    def finish(self, outcomes):
        for outcome in outcomes:
            self.note("outcome", outcome=outcome.hex(), next=self.next)
        self.note("finish")
        self.last_words = [*(wire.outcome(it, self.next) for it in outcomes), action(wire.FINISH)]
        for frame in self.last_words:
            self.send(frame)

    # Hashes and snapshots

    def attest(self, n, state, vouch):
        vouching = blake3(state).digest() + varint(len(state)) if vouch else b""
        if vouch:
            self.vouched[n] = state
        self.report([(n, wire.state_hash(state), vouching)])

    def report(self, reports):
        fresh = [(now(), *report) for report in reports]
        while self.said and self.said[0][0] < self.worked_at - 3000:
            self.said.popleft()
        self.said += fresh
        self.send_reports(fresh)

    def send_reports(self, reports):
        if self.connected() and reports:
            for _, n, claimed, vouching in reports:
                self.write("report", n=n, hash=claimed.hex(), vouch=bool(vouching))
            self.send(b"".join(action(wire.VOUCH if v else wire.REPORT, varint(n) + h + v) for _, n, h, v in reports))

    def upload(self, n, state=None):
        state = state or self.vouched[n]
        self.write("upload", n=n, digest=wire.digest(state))
        packed = lz4.block.compress(state, store_size=False)
        for offset in range(0, len(packed), PIECE):
            place = varint(n) + varint(len(packed)) + varint(offset)
            self.send(action(wire.UPLOAD, place + sized(packed[offset : offset + PIECE])))

    def on_chunk(self, link, piece):
        (n, claimed, digest, size), chain, packed_size, packed = self.download
        packed += piece
        if len(packed) < packed_size:
            return
        try:
            state = lz4.block.decompress(packed, uncompressed_size=size)
        except lz4.block.LZ4BlockError:
            state = b""
        real = wire.state_hash(state) if state else b""
        self.write("snapshot", n=n, digest=wire.digest(state), hash=real.hex())
        self.note("snapshot", n=n, hash=real.hex(), asked=link.began, node=link.node)
        self.expect(
            "P15", (real, blake3(state).digest()) == (claimed, digest), f"got a snapshot of {n} unlike its claim"
        )
        self.loaded = n
        self.play_from(n + 1, state, chain)
        self.get_ready()


class Hedger(Client):
    """Keeps a standby, and has it carry every turn, report and input beside the primary."""

    standby, fetch_due, copied = None, 0, None

    def links(self):
        return super().links() + [link for link in [self.standby] if link and link.open]

    def hedging(self):
        return self.standby and self.standby.open and self.copied is not None

    def tick(self):
        super().tick()
        if not self.ready or now() < self.fetch_due:
            return
        self.fetch_due, standby = now() + 400, self.standby
        if standby and standby.open and (now() - standby.heard > 3000 or standby.node == self.link.node):
            standby.close()
        elif self.hedging():
            standby.send(wire.fetch(self.next, self.next + self.room.spec["turn_hz"]) + wire.PING)
            self.copy()
        elif not (standby and standby.open):
            others = [edge for edge in self.edges if edge["node"] != self.link.node]
            if others:
                self.standby, self.copied = (
                    Link(self, self.random.choice(others), wire.standby(self.ticket), True),
                    None,
                )
                self.room.touch(self.standby.node)

    def copy(self):
        for t, n, claimed, _ in [report for report in self.said if report[:2] not in self.copied]:
            self.copied.add((t, n))
            self.write("report", n=n, hash=claimed.hex(), vouch=False)
            self.standby.send(action(wire.REPORT, varint(n) + claimed))
        for seq in [seq for seq in self.unsettled if seq not in self.copied]:
            self.copied.add(seq)
            self.write("send", input=self.sent[seq])
            self.standby.send(action(wire.INPUT, varint(seq) + sized(self.unsettled[seq])))

    def issue(self, payload):
        super().issue(payload)
        if self.hedging() and self.has_fetched:
            self.copy()

    def receive(self, link, message):
        if not link.is_standby:
            return super().receive(link, message)
        tag = message.u8()
        if tag == wire.ALIVE and self.copied is None:
            self.copied, self.has_fetched = set(), False
        elif tag == wire.PONG:
            self.has_fetched = True
        elif tag == wire.BYE:
            link.close()
        elif tag == wire.TURN and (turn := wire.read_turn(message.sized())).n <= self.next:
            self.on_turn(link, turn)


class Slow(Client):
    """Stops reading for 6 s in every 10, so its reports are late too."""

    traits = SLOW

    def tick(self):
        deaf = self.ready and now() % 10_000 < 6000
        if self.connected() and deaf != self.deaf:
            self.deaf, self.link.heard = deaf, now()
            self.link.transport.pause_reading() if deaf else self.link.transport.resume_reading()
        super().tick()


class Loyal(Client):
    """Stays with a silent edge for 20 s, to hear what it says when it wakes."""

    traits = SLOW

    def hears_nothing(self):
        return now() - self.link.heard > 20_000


class LonePauser(Client):
    def act(self):
        if self.wish is None:
            self.want_pause(True)
        super().act()


class Flaky(Client):
    """Hangs up right after sending an input, about every 3 s."""

    traits = SLOW

    def issue(self, payload):
        super().issue(payload)
        if self.random.random() < 0.07:
            self.link.close()


class Sloppy(Client):
    """Mixes in inputs that are too large, out of order, abandoned or long since saved."""

    saved = None

    def issue(self, payload):
        slip = self.random.randrange(12)
        skipped, self.seq = self.seq, self.seq + 1
        if slip == 0:
            self.send_input(skipped, self.random.randbytes(self.random.choice([1025, 16000])), invalid=True)
        super().issue(payload, expendable=slip == 1)
        if slip == 2:
            self.send_input(skipped, b"out of order", invalid=True)
        if slip == 3 and self.saved:
            self.send_input(*self.saved)

    def settle(self, turn):
        self.saved = next((i[1:] for i in turn.inputs if i[0] == self.seat), self.saved)
        super().settle(turn)


class Flooder(Client):
    """Overruns its window every 5 s."""

    traits = CHEAT

    def act(self):
        if now() >= self.input_due:
            self.input_due = now() + 5000
            for _ in range(300):
                self.issue(self.random.randbytes(24), expendable=True)


class Babbler(Client):
    """Breaks the protocol every few seconds, and comes back."""

    traits = CHEAT
    NONSENSE = [
        b"\xff" * 12,
        b"\2\x63\0",
        b"\3\1\0\x80",
        b"\4\2\0\0\0",
        b"\0",
        wire.varint(2**31),
        wire.action(wire.WANT_PAUSE, b"\2"),
        wire.hello("again", 0, 0),
    ]

    def issue(self, payload):
        super().issue(payload)
        if self.random.random() < 0.1:
            self.send(self.random.choice(self.NONSENSE))

    def on_bye(self, link, why, detail):
        link.close() if why == "Malformed" else super().on_bye(link, why, detail)


class Diverger(Client):
    """Its state goes wrong once, for good."""

    traits = CHEAT

    def play(self, turn, events):
        if turn.n == self.room.preloaded + 29:
            self.state = wire.forged(self.state)
        super().play(turn, events)


class Liar(Client):
    """Lies for one second in every four: each run of lies needs its own flag."""

    traits = CHEAT

    def attest(self, n, state, vouch):
        lying = n // self.room.spec["turn_hz"] % 4 == 3
        super().attest(n, wire.forged(state) if lying else state, vouch)


class LateLiar(Client):
    """Every 50 turns it lies about a turn of 250 turns ago: as its first report, or as its second."""

    traits = CHEAT
    age = 250

    def attest(self, n, state, vouch):
        if n % 100 != 60:
            super().attest(n, state, vouch)
        if n % 50 == 10 and n > self.age:
            super().attest(n - self.age, wire.forged(state), False)


class LaterLiar(LateLiar):
    age = 450


class Hoarder(Client):
    """Keeps its reports for 2 to 12 s, and sends them in one burst, of which one is a lie."""

    traits = CHEAT
    hoard, burst_due = (), 0

    def report(self, reports):
        self.hoard = [*self.hoard, *reports]
        if now() > self.burst_due:
            if len(self.hoard) > 4:
                at = self.random.randrange(1, len(self.hoard) - 1)
                self.hoard[at] = self.hoard[at][0], self.random.randbytes(8), b""
            super().report(self.hoard)
            self.hoard, self.burst_due = (), now() + self.random.uniform(2000, 12000)


class Burster(Client):
    """Reports a whole log at once. Only those of its reports that another seat also makes are written down."""

    burst = None

    def fire(self, frames, compared):
        self.burst = now(), frames, compared
        self.send_burst()

    def send_burst(self):
        for n, claimed in self.burst[2] if self.connected() else []:
            self.write("report", n=n, hash=claimed.hex(), vouch=False)
        self.send(self.burst[1])

    def say_again(self):
        super().say_again()
        if self.burst and self.burst[0] > self.worked_at - 3000:
            self.send_burst()


class Colluder(Client):
    """With its partner it backs every other snapshot with a forgery, and uploads that unasked."""

    traits = CHEAT

    def attest(self, n, state, vouch):
        forging = vouch and n // self.room.spec["snapshot_every_turns"] % 2
        super().attest(n, wire.forged(state) if forging else state, vouch)
        if forging and self.connected():
            self.upload(n)


class Abstainer(Client):
    """Honest, but its state is too large to upload, so it reports its hash and never vouches."""

    def attest(self, n, state, vouch):
        super().attest(n, state, False)


class BadUploader(Client):
    """Vouches for the truth and uploads something else, first unasked and then when asked."""

    traits = CHEAT

    def attest(self, n, state, vouch):
        super().attest(n, state, vouch)
        if vouch and self.connected() and self.seat == 0:
            self.upload(n)

    def upload(self, n):
        super().upload(n, wire.forged(self.vouched[n]))
