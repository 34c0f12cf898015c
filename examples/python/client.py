"""A small Ironfield client over TCP, written from sections 4 to 10 of docs/protocol.md.

    python3 client.py PASS_JSON INPUTS

It shares no code with the SDKs, so it shows that the specification is enough to write a client.
Its game is a running hash of every turn and every input. A player sends INPUTS inputs, one in each
turn, and then keeps playing until the match is ended. To stay short, the client tries one edge at
a time and blocks while it connects.
"""

import json
import socket
import sys
import time

import wire
from primitives import blake3, lz4_pack, lz4_unpack

# The close reasons after which connecting again can help.
TEMPORARY = {"Unreachable", "Overloaded", "TimedOut"}
CHUNK_BYTES = 16_384


class Reconnect(Exception):
    """Raised to drop the current connection and try the next edge."""


class Game:
    """A game whose whole state is a 64-bit FNV-1a hash of what it has played."""

    def __init__(self, state):
        self.value = int.from_bytes(state, "big")

    def play(self, items):
        self.absorb(b"\xff")  # The world has a clock: it changes even in a turn with no input.
        for name, item in items:
            if name == "Input":
                self.absorb(bytes([item["seat"]]) + item["payload"])

    def absorb(self, data):
        for byte in data:
            self.value = (self.value ^ byte) * 0x100000001B3 % 2**64

    def state(self):
        return self.value.to_bytes(8, "big")

    hash = state


class Client:
    """Plays one match. The message NAME from the edge is handled by the method on_NAME."""

    def __init__(self, pass_, inputs):
        self.ticket, self.seat, self.edges = pass_["ticket"], pass_["seat"], pass_["edges"]
        self.inputs_left = inputs if self.seat is not None else 0
        self.game = self.next = self.link = self.seq = self.goal = None
        self.before = 2**32 - 1
        self.unsaved, self.saved_states, self.reports = [], {}, []
        self.ready = self.over = False
        # A Hello on an abandoned connection may arrive late, and displace this same client.
        self.abandoned_hellos = 0
        self.hashes, self.ending = {}, None
        # The Loaded that names the snapshot from which the game came, if it came from one.
        self.loaded = b""

    def run(self):
        while not self.over:
            host, port = self.edges[0]["tcp"].rsplit(":", 1)
            self.edges = self.edges[1:] + self.edges[:1]
            self.welcomed = False
            try:
                with socket.create_connection((host.strip("[]"), int(port)), timeout=0.5) as self.socket:
                    self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    self.run_connection()
            except (OSError, wire.Malformed, Reconnect):
                self.abandoned_hellos += not self.welcomed
                time.sleep(0.05)

    def run_connection(self):
        # Loaded goes in the same write, so that a Withdrawn comes before the last turn. The largest turn is any snapshot's.
        if self.game:
            # After a power cut, the link shows the servers whether they have the same last turn.
            link = wire.last_link(self.link) if self.seat is not None and self.next else b""
            self.send(wire.hello(self.ticket, 0, self.next) + self.loaded + link)
        else:
            self.send(wire.hello(self.ticket, 1, self.before) + wire.loaded(2**32 - 1))
        stream = b""
        while not self.over:
            if taken := wire.take_message(stream):
                (name, message), stream = taken
                getattr(self, "on_" + name, lambda **_: None)(**message)
                self.send_ready_and_ping()
            elif data := self.socket.recv(65536):
                stream += data
            else:
                raise Reconnect()

    def send(self, data):
        self.last_sent = time.monotonic()
        self.socket.sendall(data)

    def send_ready_and_ping(self):
        if self.seat is None or not self.welcomed or self.over:
            return
        if self.game and not self.ready and self.next >= self.goal:
            self.ready = True
            self.send(wire.READY)
        if time.monotonic() - self.last_sent >= 5:
            self.send(wire.ping(0))

    def on_Welcome(self, spec, seat, head, first_seq, silence_ms):
        self.welcomed, self.spec = True, spec
        self.socket.settimeout(silence_ms / 1000 + 0.2)
        if self.seq is None:
            self.seq, self.goal = first_seq, head
        if not self.game and min(head, self.before) == 0:
            self.begin()
        again = [wire.input_(seq, payload) for seq, payload in self.unsaved] + self.reports
        self.send(b"".join(again + [wire.READY] * self.ready))
        log("connected")

    def begin(self):
        self.game = Game(self.spec["seed"].to_bytes(8, "big"))
        self.next, self.link = 0, wire.genesis(self.spec)

    def on_Snapshot(self, **header):
        self.header, self.packed = header, b""
        if header["claim"]["len"] > self.spec["snapshot_bytes_max"]:
            self.fall_back()

    def on_Chunk(self, piece):
        self.packed += piece
        if len(self.packed) < self.header["packed_len"]:
            return
        claim = self.header["claim"]
        state = lz4_unpack(self.packed, claim["len"])
        if state is None or blake3(state) != claim["digest"] or Game(state).hash() != claim["hash"]:
            self.fall_back()
        self.game, self.next, self.link = Game(state), claim["turn"] + 1, self.header["link"]
        self.loaded = wire.loaded(claim["turn"])
        log("restored", claim["turn"])

    def on_Withdrawn(self, turn):
        """Gives up a world whose snapshot has lost its backing, and reconnects to ask for another."""
        self.game, self.loaded, self.hashes, self.before = None, b"", {}, self.next
        log("withdrawn", turn)
        raise Reconnect()

    def fall_back(self):
        """Rejects the current snapshot, and reconnects to ask for an older one."""
        self.before = self.header["claim"]["turn"]
        raise Reconnect()

    def on_Turn(self, turn):
        number, items = wire.parse_turn(turn)
        if not self.game:
            self.begin()
        if number < self.next:
            return
        if number > self.next or wire.link(self.link, turn) != turn[-8:]:
            sys.exit(f"turn {number} does not follow")
        self.next, self.link = number + 1, turn[-8:]
        self.settle(items)
        self.game.play(items)
        log("turn", number)
        names = {name for name, _ in items}
        self.compare(number, items)
        if "Ended" in names:
            self.over = True
            # The final hash is that of the turn with Ending. The world has moved on since then.
            log("ended", self.hashes[self.ending].hex())
        elif self.seat is not None:
            self.respond(number, names)

    def compare(self, number, items):
        """Logs a desync if our hash differs from another player's and has no majority."""
        self.hashes[number] = self.game.hash()
        self.hashes.pop(number - 1000, None)
        for name, item in items:
            if name == "Ending":
                self.ending = number
            elif name in ("Diverged", "Ended"):
                turn = item["turn"] if name == "Diverged" else self.ending
                votes = [vote["hash"] for vote in item["hashes"]]
                if votes and turn in self.hashes and 2 * votes.count(self.hashes[turn]) <= len(votes):
                    log("out of sync", turn)

    def settle(self, items):
        """Removes our inputs that this turn holds. Any earlier ones were lost."""
        for name, item in items:
            own = name == "Input" and item["seat"] == self.seat
            while own and self.unsaved and self.unsaved[0][0] <= item["seq"]:
                seq, payload = self.unsaved.pop(0)
                log("saved" if (seq, payload) == (item["seq"], item["payload"]) else "lost", payload.decode())

    def respond(self, number, names):
        """Sends the hash, the snapshot claim and the input that are due after this turn."""
        # Every message is recorded before any is sent, so that it is resent if sending fails.
        out = []
        if "SnapshotDue" in names:
            self.saved_states = dict([*self.saved_states.items(), (number, self.game.state())][-256:])
            out.append(wire.vouch(number, self.game.hash(), self.game.state()))
        elif "Ending" in names or number % self.spec["hash_every_turns"] == 0 and number + 40 >= self.goal:
            out.append(wire.report(number, self.game.hash()))
        self.reports = (self.reports + out)[-32:]
        if self.ready and self.inputs_left and len(self.unsaved) < 256:
            self.unsaved.append((self.seq, str(self.inputs_left).encode()))
            out.append(wire.input_(*self.unsaved[-1]))
            self.seq, self.inputs_left = self.seq + 1, self.inputs_left - 1
        if out:
            self.send(b"".join(out))

    def on_UploadWanted(self, turn):
        if turn not in self.saved_states:
            return self.send(wire.cannot_upload(turn))
        packed = lz4_pack(self.saved_states[turn])
        for offset in range(0, len(packed), CHUNK_BYTES):
            self.send(wire.upload(turn, len(packed), offset, packed[offset:offset + CHUNK_BYTES]))

    def on_Move(self, edges):
        self.edges = edges + [edge for edge in self.edges if edge not in edges]
        raise Reconnect()

    def on_Bye(self, why, detail):
        if why == "Displaced" and self.abandoned_hellos:
            self.abandoned_hellos -= 1
        elif why not in TEMPORARY:
            sys.exit(f"the edge closed the connection: {why} {detail}")
        raise Reconnect()


def log(*words):
    print(*words, flush=True)


if __name__ == "__main__":
    Client(json.loads(sys.argv[1]), int(sys.argv[2])).run()
