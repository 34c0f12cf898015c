"""The bytes of docs/protocol.md and docs/replay.md, and a game just big enough to have a state."""

from collections import namedtuple

from blake3 import blake3

TURN, WELCOME, SNAPSHOT, CHUNK, REFUSED, UPLOAD_WANTED, ALIVE, PONG, MOVE, BYE, WITHDRAWN = range(11)
INPUT, REPORT, VOUCH, UPLOAD, CANNOT_UPLOAD, READY, WANT_PAUSE, FINISH = range(8)
EVENTS = ("Started Joined Left Dropped Lagging PauseAsked Paused Resumed SnapshotDue Diverged Ending Ended").split()
BYES = (
    "Ended Unreachable Overloaded TimedOut Displaced Malformed BadVersion BadTicket ExpiredTicket NoSuchMatch"
).split()
SPEC_NUMBERS = (
    "spectator_delay_turns hash_every_turns snapshot_every_turns snapshot_bytes_max "
    "seat_bytes_per_s start_timeout_s drop_after_s abandon_after_s pause_limit_s"
).split()
SIGNAL = 15
OF_THE_BACKEND = "Assigned", "BackendInput"
ANY_TURN = 2**32 - 1
CUT_OFF, NONE_KEPT, CELL_LOST = "cut off: ", "none of its turns was kept", "the store has nothing of this match"

Turn = namedtuple("Turn", "n inputs events raw")


def is_denial(call):
    """Whether the API said that nothing is left of a match."""
    error = call.get("error", "")
    return call["code"] == 404 or NONE_KEPT in error or call["code"] == 409 and CELL_LOST in error


def varint(value):
    out = bytearray()
    while value > 127:
        out.append(value & 127 | 128)
        value >>= 7
    return bytes(out) + bytes([value])


def sized(data):
    return varint(len(data)) + data


def hello(ticket, start, turn, version=None):
    version = version or 1 + ticket.startswith("2.")
    return sized(bytes([0, version]) + sized(ticket.encode()) + bytes([start]) + varint(turn))


def standby(ticket):
    return sized(bytes([3, 1]) + sized(ticket.encode()))


def fetch(first, until):
    return sized(bytes([4]) + varint(first) + varint(until))


def action(tag, fields=b""):
    return sized(bytes([1, tag]) + fields)


def aside(body):
    return action(UPLOAD, varint(ANY_TURN) + bytes(2) + sized(body))


def outcome(data, played):
    return aside(b"\1" + varint(played)) + sized(bytes([5]) + sized(data))


def loaded(turn):
    return sized(bytes([8]) + varint(turn))


def last_link(chain):
    return aside(b"\2" + chain)


def signal(to, payload):
    return aside(b"\3" + sized(bytes([to])) + sized(payload))


PING = sized(b"\2\0")
SPEAKS_VERSION_2 = sized(b"\2" + varint(4058107906))


class Reader:
    """Raises IndexError where the bytes run out."""

    def __init__(self, data):
        self.data, self.at = data, 0

    def left(self):
        return len(self.data) - self.at

    def u8(self):
        self.at += 1
        return self.data[self.at - 1]

    def varint(self):
        value = shift = 0
        while (byte := self.u8()) > 127:
            value |= (byte & 127) << shift
            shift += 7
        return value | byte << shift

    def take(self, count):
        if count > self.left():
            raise IndexError("a field runs past the end")
        self.at += count
        return self.data[self.at - count : self.at]

    def sized(self):
        return self.take(self.varint())

    def spec(self):
        spec = dict(seats=self.u8(), turn_hz=self.u8(), seed=self.varint(), setup=self.sized().decode())
        return spec | {name: self.varint() for name in SPEC_NUMBERS}

    def edge(self):
        node = self.varint()
        addresses = [self.sized().decode() if self.u8() else None for _ in range(4)]
        return {"node": node, "tcp": addresses[0], "tls": addresses[1], "websocket": addresses[2]}

    def hashes(self):
        return [[self.u8(), self.take(8).hex()] for _ in range(self.varint())]


def split_frames(data):
    """The whole frames at the front of data, and the rest."""
    reader, frames, used = Reader(data), [], 0
    try:
        while True:
            frames.append(reader.sized())
            used = reader.at
    except IndexError:
        return frames, data[used:]


def read_item(reader, inputs, events):
    if (tag := reader.u8()) == 0:
        return inputs.append((reader.u8(), reader.varint(), reader.sized()))
    if tag in (3, 4):
        reader.take(tag == 3)  # the seat
        return events.append((OF_THE_BACKEND[tag - 3], reader.sized().hex()))
    name, value = EVENTS[reader.u8()], None
    if name == "Diverged":
        value = [reader.varint(), reader.u8(), reader.hashes()]
    elif name == "Ended":
        value = reader.hashes()
    elif name not in ("Paused", "Resumed", "SnapshotDue"):
        value = reader.u8()
    events.append((name, value))


def read_turn(raw):
    reader, inputs, events = Reader(raw[:-8]), [], []
    n = reader.varint()
    while reader.left():
        read_item(reader, inputs, events)
    return Turn(n, inputs, events, raw)


def link(previous, body):
    return blake3(previous + body).digest(8)


def genesis(spec):
    return link(bytes(8), bytes([spec["seats"]]) + spec["seed"].to_bytes(8, "little") + spec["setup"].encode())


def digest(data):
    return blake3(data).hexdigest(8)


def read_replay(file):
    """A plain replay's id, settings and turns. Raises ValueError unless it is intact. It may lack `Ended`."""
    if file[:10] != b"IFREPLAY\1\0" or blake3(file[:-32]).digest() != file[-32:]:
        raise ValueError("bad magic or checksum")
    (header, *frames), rest = split_frames(file[10:-32])
    header = Reader(header)
    match, _, spec = header.take(16).hex(), header.sized(), header.spec()
    turns, previous = [read_turn(frame) for frame in frames], genesis(spec)
    for n, turn in enumerate(turns):
        previous = link(previous, turn.raw[:-8])
        if turn.n != n or previous != turn.raw[-8:]:
            raise ValueError(f"the chain breaks at turn {n}")
    if rest:
        raise ValueError(f"it stops short, after {len(turns)} turns")
    return match, spec, turns


def read_result(file):
    """The result in a plain replay of version 2, in the API's words."""
    if file[:10] != b"IFREPLAY\2\0" or blake3(file[:-32]).digest() != file[-32:]:
        raise ValueError("bad magic or checksum")
    reader = Reader(file[14 : 14 + int.from_bytes(file[10:14], "little")])

    def option(read):
        return read() if reader.u8() else None

    result = dict(agreement=option(lambda: ("disagreed", "no_show", "agreed", "unconfirmed")[reader.u8()]))
    result |= {f"{name}_unix_s": option(reader.varint) for name in ("created", "started", "ended")}
    result |= {
        "seats": [
            dict(
                player=option(lambda: reader.sized().decode()),
                no_show=bool(reader.u8()),
                finished=bool(reader.u8()),
                outcome=option(lambda: reader.sized().hex()),
                removed=bool(reader.u8()),
                pass_generation=reader.varint(),
                turns_at_outcome=option(reader.varint),
                open=False,
                occupants=[],
            )
            for _ in range(reader.varint())
        ]
    }
    for _remark in range(reader.left() and reader.varint()):
        reader.u8(), reader.varint()
    for _ in range(reader.left() and reader.varint()):
        seat = result["seats"][reader.u8()]
        seat["open"] = bool(reader.u8())
        seat["occupants"] = [
            dict(
                player=option(lambda: reader.sized().decode()),
                from_turn=option(reader.varint),
                exit=option(lambda: ("left", "dropped", "removed", "substituted")[reader.u8()]),
                no_show=bool(reader.u8()),
            )
            for _ in range(reader.varint())
        ]
    return result


def invent_replay(spec, count):
    """The log of a match that was never played; its hashes; and its last state and link."""
    header = (
        bytes(16)
        + sized(b"")
        + bytes([spec["seats"], spec["turn_hz"]])
        + varint(spec["seed"])
        + sized(spec["setup"].encode())
        + b"".join(varint(spec[name]) for name in SPEC_NUMBERS)
    )
    parts, previous = [b"IFREPLAY\1\0", sized(header)], genesis(spec)
    state, hashes = begin(spec), []
    for n in range(count):
        body = varint(n)
        if n == 0:
            body += bytes([1, 0, 2 ** spec["seats"] - 1])
        elif n % spec["snapshot_every_turns"] == 0:
            body += bytes([1, 8])
        elif n % 3 == 0:
            body += bytes([0, n % spec["seats"]]) + varint(n) + sized(previous)
        previous = link(previous, body)
        parts.append(sized(body + previous))
        state = step(state, read_turn(body + previous))
        hashes.append(state_hash(state))
    file = b"".join(parts)
    return file + blake3(file).digest(), hashes, state, previous


# The game. A state is 16 bytes that every turn stirs, and scenery, whose size is the match's setup.


def begin(spec):
    return blake3(varint(spec["seed"])).digest(16 + int(spec["setup"]))


def step(state, turn):
    moves = b"".join(bytes([seat]) + sized(payload) for seat, _, payload in turn.inputs)
    return blake3(state[:16] + moves).digest(16) + state[16:]


def state_hash(state):
    return blake3(b"state" + state).digest(8)


def forged(state):
    return bytes([state[0] ^ 1]) + state[1:]
