"""A recording client of version 3 of the protocol: it rebuilds lean turns, and names a turn for its inputs."""

from collections import defaultdict
from typing import Any

import wire
from clients import Client, Link
from wire import sized, varint

LEAN, WHOLE_ITEM, HOME = 31, 0x11, 18
HISTORY = 1024


def unpack(block: bytes, history: bytes) -> bytes:
    """An LZ4 block that may end directly after a match, which the library refuses."""
    reader, out = wire.Reader(block), bytearray(history)

    def length(nibble: int) -> int:
        more = 255 if nibble == 15 else 0
        while more == 255:
            more = reader.u8()
            nibble += more
        return nibble

    while reader.left():
        token = reader.u8()
        out += reader.take(length(token >> 4))
        if reader.left():
            back = int.from_bytes(reader.take(2), "little")
            for _ in range(length(token & 15) + 4):
                out.append(out[-back])
    return bytes(out[len(history) :])


class Context:
    """What one connection's lean messages are relative to."""

    def __init__(self) -> None:
        self.last: Any = None
        self.seqs: dict[int, int] = {}
        self.histories: dict[int, bytes] = defaultdict(bytes)
        self.own: dict[int, bytes] = {}
        self.seq = self.not_before = 0

    def remember(self, seat: int, seq: int, payload: bytes) -> None:
        self.seqs[seat], self.histories[seat] = seq, (self.histories[seat] + payload)[-HISTORY:]

    def take_whole(self, turn: Any) -> None:
        self.last = turn
        for item in turn.inputs:
            self.remember(*item)

    def rebuild(self, frame: bytes) -> tuple[Any, bool]:
        """The turn, and whether it fits its check."""
        reader = wire.Reader(frame[frame[0] == LEAN :])
        check, body, seat = reader.take(4), varint(self.last.n + 1), 0
        while reader.left():
            if (head := reader.u8()) == WHOLE_ITEM:
                began, inputs = reader.at, list[tuple[int, int, bytes]]()
                wire.read_item(reader, inputs, [])
                body += reader.data[began : reader.at]
                for item in inputs:
                    self.remember(*item)
                continue
            seat, size = reader.u8() if head >> 5 == 7 else seat + (head >> 5), head & 15
            seq = self.seqs[seat] + 1
            payload = reader.sized() if size == 14 else reader.take(reader.left() if size == 15 else size)
            if head & 16:
                payload = unpack(payload, self.histories[seat]) if size else self.own[seq]
            body += bytes([0, seat]) + varint(seq) + sized(payload)
            self.remember(seat, seq, payload)
        self.last = wire.read_turn(body + wire.link(self.last.raw[-8:], body))
        return self.last, self.last.raw[-8:-4] == check

    def frame_input(self, seq: int, not_before: int, payload: bytes) -> bytes:
        step = not_before - self.not_before + 1
        code = 0 if not not_before else step if 1 <= step <= 30 else 31
        head = bytes([64 + 2 * code]) if seq == self.seq + 1 else bytes([65 + 2 * code]) + varint(seq)
        self.seq, self.not_before, self.own[seq] = seq, not_before or self.not_before, payload
        return bytes(sized(head + (varint(not_before) if code == 31 else b"") + payload))


class Lean(Client):
    """Its commands resemble each other, so that they are packed. Some name a turn beyond the second that is allowed."""

    version = 3
    seq: Any

    def __init__(self, *arguments: Any, **named: Any) -> None:
        self.contexts: dict[Link | None, Context] = defaultdict(Context)
        self.not_before: dict[int, int] = {}
        self.command = b""
        super().__init__(*arguments, **named)

    def receive(self, link: Link, message: wire.Reader) -> None:
        context, tag = self.contexts[link], message.data[0]
        if tag == wire.TURN:
            context.take_whole(wire.read_turn(wire.Reader(message.data[1:]).sized()))
        if tag < LEAN:
            if tag == HOME:  # "A client that keeps no standby can treat it as a `Move`."
                message = wire.Reader(bytes([wire.MOVE]) + message.data[1:])
            return super().receive(link, message)  # type: ignore[no-any-return]
        try:
            turn, fits = context.rebuild(message.data)
        except (AttributeError, IndexError, KeyError):
            turn, fits = None, False
        self.note("lean turn", fits=fits, node=link.node, next=self.next)
        if fits:
            super().receive(link, wire.Reader(bytes([wire.TURN]) + sized(turn.raw)))
        else:
            link.close()

    def issue(self, payload: bytes, expendable: bool = False) -> None:
        if 0 < len(payload) < HISTORY and self.random.random() < 0.7:
            payload = self.command[:40] + payload[:3]
        self.command, rate = payload, self.room.spec["turn_hz"]
        if ahead := self.random.choice([0, 0, 1, 2, 3, rate // 2, rate // 2, rate, 5 * rate]):
            self.not_before[self.seq] = self.next + ahead
            self.note("aimed", seq=self.seq, next=self.next, not_before=self.next + ahead)
        super().issue(payload, expendable)

    def send_input(self, seq: int, payload: bytes, **invalid: bool) -> None:
        self.sent[seq] = [self.seat, seq, wire.digest(payload)]
        self.write("send", input=self.sent[seq], **invalid)
        if self.connected():
            self.send(self.contexts[self.link].frame_input(seq, self.not_before.get(seq, 0), payload))
