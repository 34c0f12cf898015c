"""The clients that misbehave. Each keeps it up all match long, so it meets every fault."""

import wire
from client import Client
from record import now

CHEAT, SLOW = {"cheat": True}, {"slow": True}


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
    """Stays with a silent edge, to hear what it says when it wakes."""
    traits = SLOW

    def hears_nothing(self):
        return False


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

    saved = None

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
    NONSENSE = [b"\xff" * 12, b"\2\x63\0", b"\3\1\0\x80", b"\4\2\0\0\0", b"\0", wire.varint(2**31),
                wire.action(wire.WANT_PAUSE, b"\2"), wire.hello("again", 0, 0)]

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
        if turn.n == 9:
            self.state = wire.forged(self.state)
        super().play(turn, events)


class Liar(Client):
    """Lies for one second in every four: each run of lies needs its own flag."""
    traits = CHEAT

    def attest(self, n, state, vouch):
        lying = n // self.room.spec["turn_hz"] % 4 == 3
        super().attest(n, wire.forged(state) if lying else state, vouch)


class LateLiar(Client):
    """Every 100 turns it lies about a turn of 45 s ago: as its first report, or as its second."""
    traits = CHEAT

    def attest(self, n, state, vouch):
        if n % 200 != 60:
            super().attest(n, state, vouch)
        if n % 100 == 10 and n > 450:
            super().attest(n - 450, wire.forged(state), False)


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
