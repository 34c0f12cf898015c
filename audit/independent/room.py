"""One sampled match, as its matchmaker sees it: created, cast, ended, and its replay fetched."""

import asyncio
import zlib
from math import inf

import wire
from client import Client
from cluster import HOSTS
from record import expect, now, write

DEFAULTS = dict(turn_hz=10, setup="100", spectator_delay_turns=0, hash_every_turns=10,
                snapshot_every_turns=50, snapshot_bytes_max=1 << 20, seat_bytes_per_s=16384,
                start_timeout_s=60, drop_after_s=30, abandon_after_s=120, pause_limit_s=300)
rooms = {}
spreads = []  # at each look at a match, how many edges its players were on


class Room:
    def __init__(self, cluster, name, cast, preloaded=0, **settings):
        self.cluster, self.name, self.cast, self.preloaded = cluster, name, cast, preloaded
        self.spec = DEFAULTS | settings | {"seats": len(cast), "seed": 2**63 + zlib.crc32(name.encode())}
        self.clients, self.highest_seq, self.first_sent, self.closed_after = [], {}, {}, {}
        self.touched = set()  # hosts that it has had a replica or a connection on, since the last look
        self.id, self.ended_at, self.top, self.events, self.turns = None, inf, -1, set(), None
        self.sound_turns = None  # If it is to be cut off, how many turns it must keep.
        self.keeps_its_key, self.seen = True, {}

    async def request(self):
        """The path and the body that create this match."""
        if self.preloaded:
            return "/v1/matches/from-replay", await asyncio.to_thread(wire.invent_replay, self.spec, self.preloaded)
        return "/v1/matches", {"spec": self.spec, "label": f"audit {self.name};"}

    async def create(self, host=None):
        """Asks for the match; every answer, whenever it is asked again, must name the same one."""
        request = await self.request()
        status, answer = await self.cluster.insist(
            "POST", *request, {"Idempotency-Key": self.name}, host, timeout=30 if self.preloaded else 3)
        got = answer["status"]["id"] if status == 201 else f"{status} {answer}"
        if status == 201 and self.id is None:
            self.id, self.passes = got, answer["passes"]
        expect("one key makes one match", got == self.id, f"{self.name} is {self.id}, and now {got}")

    async def open(self, hosts=(None,)):
        """Creates it at all these hosts at once, and seats its players."""
        write("room", room=self.name, rate=self.spec["turn_hz"], seats=len(self.cast), preloaded=self.preloaded)
        rooms[self.name] = self
        self.touched = set(HOSTS)
        asking = [asyncio.create_task(self.create(host)) for host in hosts]
        await asyncio.wait(asking, return_when=asyncio.FIRST_COMPLETED)
        self.players = [kind(self, ticket) for kind, ticket in zip(self.cast, self.passes)]
        write("start", room=self.name)
        self.views = await self.call("POST", "/passes", {"spectators": 100})
        await asyncio.gather(*asking)
        return self

    async def call(self, method, path="", body=None):
        status, answer = await self.cluster.insist(method, f"/v1/matches/{self.id}{path}", body)
        expect("a right request gets no final error", status in (200, 201),
               f"{method} {self.name}{path}: {status} {answer}")
        return answer

    async def locate(self):
        status = await self.call("GET")
        self.leader, self.replicas = status["leader"], set(status["replicas"])
        self.followers = sorted(self.replicas - {self.leader})
        links = [link for c in self.clients for link in (c.link, *c.tries) if link and link.open]
        self.touched = self.replicas | {link.node for link in links}
        spreads.append(len({c.link.node for c in self.clients if c.seat is not None and c.connected()}))

    def watch(self, kind=Client, at=None, **how):
        if self.ended_at < inf:
            return None
        view = self.views["passes"].pop()
        view["edges"].sort(key=lambda edge: edge["node"] != at)
        return kind(self, view, **how, **({"slow": True} if self.spec["spectator_delay_turns"] else {}))

    def is_cut_off(self):
        return self.sound_turns is not None and self.ended_at < inf

    def restart(self, seat):
        if not self.is_cut_off():
            self.players[seat].leave(early=True)
            self.players[seat] = Client(self, self.passes[seat], snapshot=True)

    def seat_was_shared(self, client):
        return client.seat is not None and sum(c.seat == client.seat for c in self.clients) > 1

    def saw(self, turn, events):
        if turn.n > self.top:
            self.top, self.seen[turn.n] = turn.n, turn
            self.events |= events.keys()
            self.closed_after[turn.n] = max((self.first_sent.get(i[:2], 0) for i in turn.inputs), default=0)

    async def pause(self, seconds):
        write("pause", room=self.name)
        self.events -= {"Paused"}
        for player in self.players:
            player.want_pause(True)
        await asyncio.sleep(seconds)
        expect("an agreed pause is granted", "Paused" in self.events, self.name)
        for player in self.players:
            player.want_pause(False)
        write("resume", room=self.name)

    async def end(self):
        self.ended_at = now()
        write("end", room=self.name)
        await self.call("POST", "/end")
        self.first_replay = await self.fetch_replay(None)
        deadline = now() + 20_000
        while now() < deadline and not all(client.gone for client in self.clients):
            await asyncio.sleep(0.05)
        for client in self.clients:
            client.leave()

    async def fetch_replay(self, host):
        path = f"/v1/matches/{self.id}/replay?codec=plain"
        return await self.cluster.insist("GET", path, host=host, timeout=10)

    def judge_replay(self, status, file):
        """The first replay goes in the history, and every later one must be the same.

        This takes a while, so call it only when no client is waiting for a turn."""
        try:
            if status != 200:
                raise ValueError(f"{status} {file}")
            if self.turns is None:
                match, spec, turns = wire.read_replay(file, self.sound_turns)
                if (match, spec) != (self.id, self.spec):
                    raise ValueError(f"it is of {match}, {spec}")
                self.turns, self.file = turns, file
                self.play_replay(spec)
            problem = None if file == self.file else "it differs from the first copy"
        except ValueError as error:
            problem = error
        expect("a replay is whole and the same everywhere", problem is None, f"{self.name}: {problem}")

    def play_replay(self, spec):
        """The last turns that a cut-off may lack are added as they were first seen, so every other check applies."""
        unkept = [self.seen[n] for n in range(len(self.turns), self.top + 1) if self.is_cut_off()]
        who, state = {"room": self.name, "c": "replay"}, wire.begin(spec)
        write("join", role="replay", **who)
        for turn in self.turns + unkept:
            inputs = [[seat, seq, wire.digest(payload)] for seat, seq, payload in turn.inputs]
            write("turn", n=turn.n, digest=wire.digest(turn.raw), inputs=inputs, **who)
            state = wire.step(state, turn)
            if turn.events or turn.n % spec["hash_every_turns"] == 0:
                write("hash", n=turn.n, hash=wire.state_hash(state).hex(), **who)
        write("leave", **who)

    def check_delay(self):
        """A turn closes after its inputs were sent, and a period after the turn before it."""
        delay, period, earliest = self.spec["spectator_delay_turns"], 1000 / self.spec["turn_hz"], [0]
        for n in range(self.top + delay + 1 if delay else 0):
            earliest.append(max(earliest[-1] + period, self.closed_after.get(n, 0)))
        for client in self.clients if delay else []:
            for t, n in client.arrivals if client.seat is None else []:
                if t < self.ended_at:
                    client.expect("spectators are kept behind", t > earliest[n + delay + 1] - 5,
                                  f"it got turn {n} before turn {n + delay} closed")
