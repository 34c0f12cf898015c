"""A recording client that does what docs/protocol.md says, and holds the server to that page."""

import asyncio
import random
from collections import deque

import lz4.block
from blake3 import blake3

import wire
from cluster import GATEWAY
from record import expect, now, write
from wire import action, sized, varint

JITTER_MS = 100  # allowed on top of silence_ms
RACE_MS, RETRY_MS, GIVE_UP_MS = 250, 1000, 2000  # section 9
STRAYS_MAX = 8  # The Rust and TypeScript SDKs forgive no more.
PIECE = 16384


class Link(asyncio.BufferedProtocol):
    """One connection. It reads a little at a time, so that a catch-up delays no other client."""

    def __init__(self, client, edge, start, turn):
        self.client, self.node, self.start, self.turn = client, edge["node"], start, turn
        self.heard, self.open, self.transport = now(), True, None
        self.buffer, self.rest = bytearray(2048), b""
        self.dialing = asyncio.create_task(self.dial(edge, client.room.cluster.tls))

    async def dial(self, edge, tls):
        host, port = edge["tls" if tls else "tcp"].rsplit(":", 1)
        security = {"ssl": tls, "server_hostname": "node.ironfield.invalid"} if tls else {}
        try:
            await asyncio.get_running_loop().create_connection(lambda: self, host, int(port), **security)
        except OSError:
            self.open = False

    def connection_made(self, transport):
        self.transport = transport
        if self.open:
            self.client.unwelcomed += 1
            transport.write(wire.hello(self.client.ticket, self.start, self.turn))
        else:
            transport.abort()

    def get_buffer(self, _):
        return memoryview(self.buffer)  # The TLS layer fills slices of this, and a slice of a bytearray is a copy.

    def buffer_updated(self, count):
        self.heard = now()
        frames, self.rest = wire.split_frames(self.rest + self.buffer[:count])
        for frame in frames:
            if self.open:
                self.client.receive(self, wire.Reader(frame))

    def connection_lost(self, _):
        self.open = False

    def close(self):
        self.open = False
        if self.transport:  # Python's TLS layer cannot be aborted from inside its own call to buffer_updated.
            asyncio.get_running_loop().call_soon(self.transport.abort)


class Client:
    """An honest player or spectator. cast.py has the others."""

    traits = {}  # for its `join` line

    def __init__(self, room, ticket, snapshot=False, first=0, **traits):
        self.room, self.seat, self.ticket = room, ticket["seat"], ticket["ticket"]
        role = "spectator" if self.seat is None else "player"
        self.name = f"{type(self).__name__}{'' if self.seat is None else self.seat}.{len(room.clients)}"
        self.edges, self.tried = deque(self.own_order(ticket["edges"])), {}
        self.link, self.tries, self.unwelcomed = None, [], 0
        self.moving = self.deaf = self.ready = self.ending = self.gone = False
        self.playing, self.next, self.state, self.chain = not snapshot, first, None, None
        self.download = self.seq = self.wish = None
        self.unsettled, self.sent, self.expendable = {}, {}, set()
        self.said, self.vouched, self.arrivals = deque(), {}, []
        self.spoke = self.input_due = self.last_turn_at = now()
        self.random = random.Random(room.name + self.name)
        self.traits = self.traits | traits
        room.clients.append(self)
        seat = {} if self.seat is None else {"seat": self.seat}
        self.write("join", role=role, **{"from": first}, **seat, **self.traits)
        self.dial()

    def own_order(self, edges):
        """A match's players are all given one order. These part after its best, so that edges are compared."""
        best = len(edges) if self.seat is None else 2 if edges[0]["node"] == GATEWAY else 1
        rest = edges[best:]
        random.Random(f"edges of {self.room.name} {self.name}").shuffle(rest)
        return edges[:best] + rest

    def write(self, kind, **fields):
        write(kind, room=self.room.name, c=self.name, **fields)

    def expect(self, promise, holds, detail):
        return expect(promise, holds, f"{self.room.name} {self.name}: {detail}")

    def leave(self, early=False):
        if not self.gone:
            self.gone = True
            self.write("leave", early=early)
            for link in filter(None, [self.link, *self.tries]):
                link.close()

    def connected(self):
        return self.link is not None and self.link.open

    def send(self, frame):
        if self.connected():
            self.spoke = now()
            self.link.transport.write(frame)

    # Failover

    def tick(self):
        for link in self.tries:
            if link.open and now() - link.heard > GIVE_UP_MS:
                link.close()
        self.tries = [link for link in self.tries if link.open]
        if not self.connected() or self.moving or self.hears_nothing():
            if all(now() - link.heard > RACE_MS for link in self.tries):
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
                self.room.touched.add(edge["node"])
                where = (0, self.next) if self.playing else (1, wire.ANY_TURN)
                return self.tries.append(Link(self, edge, *where))

    def on_welcome(self, link, message):
        spec, seat = message.spec(), message.u8() if message.u8() else None
        self.head, first_seq, self.silence_ms = message.varint(), message.varint(), message.varint()
        self.expect("a ticket opens only its own seat or view", (spec, seat) == (self.room.spec, self.seat),
                    f"welcomed to seat {seat} of {spec}")
        for other in filter(None, [self.link, *self.tries]):
            if other is not link:
                other.close()
        self.unwelcomed -= 1
        self.link, self.tries, self.moving, self.deaf = link, [], False, False
        if self.seq is None:
            self.seq = first_seq
            if self.seat is not None and not self.room.is_cut_off():
                self.expect("first_seq is clear of an earlier process's inputs",
                            first_seq > self.room.highest_seq.get(self.seat, -1), f"it is {first_seq}")
        if self.state is None and self.next == 0 and (self.playing or self.head == 0):
            self.play_from(0, wire.begin(spec), wire.genesis(spec))
        if self.seat is not None:
            self.say_again()

    def say_again(self):
        for seq in [seq for seq in self.unsettled if seq not in self.expendable]:
            self.send_input(seq, self.unsettled[seq])
        for _, n, claimed, frame in self.said:
            self.write("report", n=n, hash=claimed.hex())
            self.send(frame)
        if self.wish is not None:
            self.want_pause(self.wish)
        self.get_ready(again=self.ready)

    def on_bye(self, link, why, detail):
        link.close()
        if why == "Ended" and detail.startswith("cut off: ") and self.room.is_cut_off():
            kept = int(detail.split()[2].rstrip(",.;"))
            self.expect("a cut-off comes after the turns that it kept", self.next >= kept, f"{self.next}: {detail}")
            return self.leave(early=True)
        if why == "Displaced" and not any(other.open for other in self.tries):
            # Each Hello that got no Welcome explains one.
            self.unwelcomed = min(self.unwelcomed, STRAYS_MAX) - 1
            fair = self.unwelcomed >= 0 or self.room.seat_was_shared(self)
        else:
            fair = why in ("Unreachable", "Overloaded", "TimedOut", "Displaced")
        self.expect("no final Bye for a client that did no wrong", fair, f"{why} from {link.node}: {detail}")

    def receive(self, link, message):
        tag = message.u8()
        if tag == wire.WELCOME:
            self.on_welcome(link, message)
        elif tag == wire.BYE:
            self.on_bye(link, wire.BYES[message.u8()], message.sized().decode())
        elif tag == wire.MOVE:
            better = [message.edge() for _ in range(message.varint())]
            self.edges = deque(better + [edge for edge in self.edges if edge not in better])
            self.moving |= link is self.link
        elif tag == wire.TURN:
            self.on_turn(link, wire.read_turn(message.sized()))
        elif tag == wire.SNAPSHOT:
            claim = message.varint(), message.take(8), message.take(32), message.varint()
            self.download = claim, message.take(8), message.varint(), bytearray()
        elif tag == wire.CHUNK:
            self.on_chunk(message.sized())
        elif tag == wire.REFUSED:
            self.write("refuse", input=self.sent[message.varint()])
        elif tag == wire.UPLOAD_WANTED:
            n = message.varint()
            self.upload(n) if n in self.vouched else self.send(action(wire.CANNOT_UPLOAD, varint(n)))

    # Turns

    def play_from(self, n, state, chain):
        self.playing, self.next, self.state, self.chain = True, n, state, chain
        for link in self.tries:
            link.close()  # It asked for a snapshot.

    def get_ready(self, again=False):
        if again or not self.ready and self.seat is not None and self.playing and self.next >= self.head:
            self.ready = True
            self.send(action(wire.READY))

    def on_turn(self, link, turn):
        if not self.playing:
            self.play_from(0, wire.begin(self.room.spec), wire.genesis(self.room.spec))
        inputs = [[seat, seq, wire.digest(payload)] for seat, seq, payload in turn.inputs]
        self.write("turn", n=turn.n, digest=wire.digest(turn.raw), inputs=inputs)
        if turn.n < self.next:
            return
        chained = self.chain is None or wire.link(self.chain, turn.raw[:-8]) == turn.raw[-8:]
        if turn.n > self.next or not chained:
            self.expect("an edge sends only the chain's next turn", False, f"{turn.n} for {self.next}")
            return link.close()
        self.next, self.chain, self.last_turn_at = turn.n + 1, turn.raw[-8:], now()
        self.arrivals.append((self.last_turn_at, turn.n))
        events = dict(turn.events)
        for name, value in turn.events:
            if name == "Diverged":
                self.write("flag", n=value)
        if "Resumed" in events or "Paused" in events and self.wish:
            self.wish = None
        self.room.saw(turn, events)
        self.settle(turn)
        if self.state is not None:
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
        if now() >= self.input_due and len(self.unsettled) < 200:
            self.input_due = now() + self.random.uniform(30, 400)
            size = self.random.choice([0, 1024] + [self.random.randrange(1, 60)] * 30)
            self.issue(self.random.randbytes(size))

    def issue(self, payload, expendable=False):
        """An expendable input is never sent again, and may be lost."""
        seq, self.seq = self.seq, self.seq + 1
        self.unsettled[seq] = payload
        if expendable:
            self.expendable.add(seq)
        self.room.highest_seq[self.seat] = seq
        self.room.first_sent[self.seat, seq] = now()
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
                if held not in self.expendable:
                    self.expect("a client that resends loses no input", saved, f"{seq} passed over {held}")

    def want_pause(self, wish):
        self.wish = wish
        self.send(action(wire.WANT_PAUSE, bytes([wish])))

    # Hashes and snapshots

    def attest(self, n, state, vouch):
        claimed = wire.state_hash(state)
        frame = action(wire.REPORT, varint(n) + claimed)
        if vouch:
            self.vouched[n] = state
            frame = action(wire.VOUCH, varint(n) + claimed + blake3(state).digest() + varint(len(state)))
        self.said.append((now(), n, claimed, frame))
        while self.said[0][0] < self.last_turn_at - 3000:
            self.said.popleft()
        if self.connected():
            self.write("report", n=n, hash=claimed.hex())
            self.send(frame)

    def upload(self, n, state=None):
        state = state or self.vouched[n]
        self.write("upload", n=n, digest=wire.digest(state))
        packed = lz4.block.compress(state, store_size=False)
        for offset in range(0, len(packed), PIECE):
            place = varint(n) + varint(len(packed)) + varint(offset)
            self.send(action(wire.UPLOAD, place + sized(packed[offset:offset + PIECE])))

    def on_chunk(self, piece):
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
        self.expect("a snapshot is what its header claims",
                    (real, blake3(state).digest()) == (claimed, digest), f"turn {n}")
        self.arrivals.append((now(), n))
        self.play_from(n + 1, state, chain)
        self.get_ready()
