"""Encodes and decodes the messages in sections 2 to 4 of docs/protocol.md.

Run it with the path of docs/vectors.json to check it against the test vectors.
"""

import json
import sys

from primitives import blake3, lz4_pack, lz4_unpack

FRAME_MAX = 327_744


class Malformed(Exception):
    pass


class Truncated(Malformed):
    pass


class Reader:
    def __init__(self, data):
        self.data, self.at = data, 0

    def take(self, count):
        if self.at + count > len(self.data):
            raise Truncated()
        self.at += count
        return self.data[self.at - count:self.at]

    def is_done(self):
        return self.at == len(self.data)


def u8(reader):
    return reader.take(1)[0]


def unsigned(bits):
    def read(reader):
        value = 0
        for shift in range(0, bits, 7):
            byte = u8(reader)
            value |= (byte & 0x7F) << shift
            if byte < 0x80 and value < 1 << bits:
                return value
            if byte < 0x80:
                break
        raise Malformed("a varint is too large")
    return read


v32, v64 = unsigned(32), unsigned(64)


def fixed(count):
    return lambda reader: reader.take(count)


def blob(reader):
    return reader.take(v32(reader))


def text(reader):
    try:
        return blob(reader).decode()
    except UnicodeDecodeError as error:
        raise Malformed(error) from None


def list_of(read):
    return lambda reader: [read(reader) for _ in range(v32(reader))]


def fields(**readers):
    return lambda reader: {name: read(reader) for name, read in readers.items()}


def tagged(*rows):
    def read(reader):
        tag = u8(reader)
        if tag >= len(rows):
            raise Malformed(f"no tag {tag}")
        return rows[tag](reader)
    return read


def option(read):
    return tagged(lambda _: None, read)


def row(name, **readers):
    return lambda reader: (name, fields(**readers)(reader))


def one_of(names):
    return tagged(*(lambda _, name=name: name for name in names.split()))


SPEC = fields(
    seats=u8, turn_hz=u8, seed=v64, setup=text, spectator_delay_turns=v32, hash_every_turns=v32,
    snapshot_every_turns=v32, snapshot_bytes_max=v32, seat_bytes_per_s=v32, start_timeout_s=v32,
    drop_after_s=v32, abandon_after_s=v32, pause_limit_s=v32)
CLAIM = fields(turn=v32, hash=fixed(8), digest=fixed(32), len=v32)
EDGE = fields(node=v32, tcp=option(text), tls=option(text), websocket=option(text), udp=option(text))
HASHES = list_of(fields(seat=u8, hash=fixed(8)))

MESSAGE = tagged(
    row("Turn", turn=blob),
    row("Welcome", spec=SPEC, seat=option(u8), head=v32, first_seq=v32, silence_ms=v32),
    row("Snapshot", claim=CLAIM, link=fixed(8), packed_len=v32),
    row("Chunk", piece=blob),
    row("Refused", seq=v32, why=one_of("TooLarge WindowFull OutOfOrder")),
    row("UploadWanted", turn=v32),
    row("Alive"),
    row("Pong", token=v32),
    row("Move", edges=list_of(EDGE)),
    row("Bye", why=one_of("Ended Unreachable Overloaded TimedOut Displaced Malformed BadVersion "
                          "BadTicket ExpiredTicket NoSuchMatch"), detail=text),
    row("Withdrawn", turn=v32))

ITEM = tagged(
    row("Input", seat=u8, seq=v32, payload=blob),
    tagged(
        row("Started", present=u8), row("Joined", seat=u8), row("Left", seat=u8),
        row("Dropped", seat=u8), row("Lagging", seats=u8), row("PauseAsked", seats=u8),
        row("Paused"), row("Resumed"), row("SnapshotDue"),
        row("Diverged", turn=v32, minority=u8, hashes=HASHES),
        row("Ending", reason=one_of("requested finished abandoned")), row("Ended", hashes=HASHES)))


def take_message(stream):
    """Returns the first message of `stream` and the bytes after it, or None if it is incomplete."""
    reader = Reader(stream)
    try:
        length = v32(reader)
        if length > FRAME_MAX:
            raise Malformed("a frame is too long")
        body = Reader(reader.take(length))
    except Truncated:
        return None
    message = MESSAGE(body)
    if not body.is_done():
        raise Malformed("bytes are left over")
    return message, stream[reader.at:]


def parse_turn(turn):
    reader, items = Reader(turn[:-8]), []
    number = v32(reader)
    while not reader.is_done():
        items.append(ITEM(reader))
    return number, items


def link(previous, turn):
    return blake3(previous + turn[:-8])[:8]


def genesis(spec):
    seed = spec["seed"].to_bytes(8, "little")
    return blake3(bytes(8) + bytes([spec["seats"]]) + seed + spec["setup"].encode())[:8]


def varint(value):
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + varint(value >> 7)


def sized(data):
    return varint(len(data)) + data


def frame(*parts):
    """Builds a frame. Numbers become varints, which below 128 also encode a tag or a `u8`."""
    return sized(b"".join(varint(part) if isinstance(part, int) else part for part in parts))


def hello(ticket, start, turn):
    return frame(0, 1, sized(ticket.encode()), start, turn)


def ping(token):
    return frame(2, token)


def input_(seq, payload):
    return frame(1, 0, seq, sized(payload))


def report(turn, hash_):
    return frame(1, 1, turn, hash_)


def vouch(turn, hash_, state):
    return frame(1, 2, turn, hash_, blake3(state), len(state))


def upload(turn, packed_len, offset, piece):
    return frame(1, 3, turn, packed_len, offset, sized(piece))


def cannot_upload(turn):
    return frame(1, 4, turn)


READY, FINISH, LEAVE = frame(1, 5), frame(1, 7), frame(1, 8)


def loaded(turn):
    return frame(8, varint(turn))


def last_link(link_):
    """Builds the aside `Link`, which travels as an `Upload` of the largest turn."""
    return upload(2**32 - 1, 0, 0, varint(2) + link_)


def want_pause(pause):
    return frame(1, 6, int(pause))


def leaves(value):
    """Returns a value's numbers and strings, sorted, since the vectors nest some differently."""
    if isinstance(value, bytes):
        return [value.hex()]
    if isinstance(value, (dict, list, tuple)):
        parts = value.values() if isinstance(value, dict) else value
        return sorted(leaf for part in parts for leaf in leaves(part))
    return [str(value)]


def check(vectors):
    for vector in vectors["varints"]:
        value, data = int(vector["value"]), bytes.fromhex(vector["hex"])
        assert varint(value) == data and v64(Reader(data)) == value, vector

    state, packed, digest = (bytes.fromhex(vectors["snapshot"][key]) for key in ("state", "packed", "digest"))
    assert lz4_unpack(packed, len(state)) == lz4_unpack(lz4_pack(state), len(state)) == state
    assert blake3(state) == digest

    hash_ = bytes.fromhex("0123456789abcdef")
    ours = [hello("TICKET", 0, 41200), hello("TICKET", 1, 2**32 - 1), ping(200), input_(300, b"\1\2\3"),
            input_(301, b""), report(41200, hash_), vouch(600, hash_, state),
            upload(600, 20000, 16384, bytes([9, 8, 7])), cannot_upload(600), READY,
            want_pause(True), want_pause(False), FINISH, LEAVE]
    assert [data.hex() for data in ours] == [vector["frame"] for vector in vectors["client_messages"]]

    for vector in vectors["server_messages"]:
        (name, got), rest = take_message(bytes.fromhex(vector["frame"]))
        expected = {} if vector["message"] == name else vector["message"][name]
        assert not rest and leaves(got) == leaves(bytes(expected) if isinstance(expected, list) else expected)
    for vector in vectors["malformed_server_frames"]:
        try:
            take_message(bytes.fromhex(vector["frame"]))
        except Malformed:
            continue
        raise AssertionError(vector)

    previous = genesis(vectors["chain"]["spec"])
    assert previous.hex() == vectors["chain"]["genesis"]
    for vector in vectors["chain"]["turns"]:
        turn = bytes.fromhex(vector["hex"])
        (number, items), previous = parse_turn(turn), link(previous, turn)
        assert (number, previous.hex(), len(items)) == (vector["number"], vector["link"], len(vector["items"]))
        for (name, got), expected in zip(items, vector["items"]):
            assert name == "Input" or name.lower() in json.dumps(expected).replace("_", ""), vector
            assert not got or leaves(got) == leaves(expected), vector


if __name__ == "__main__":
    with open(sys.argv[1], encoding="utf-8") as file:
        check(json.load(file))
    print("the vectors pass")
