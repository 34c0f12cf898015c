"""The league's matchmaker, officials and backend: every call that they make is written down with its answer."""

import asyncio
import random
import zlib
from asyncio import gather, sleep
from collections import Counter
from urllib.parse import quote

import wire
from clients import (
    Babbler,
    BadUploader,
    Client,
    Colluder,
    Diverger,
    Flaky,
    Flooder,
    Hedger,
    Hoarder,
    LateLiar,
    Liar,
    LonePauser,
    Loyal,
    Sloppy,
    Slow,
)
from record import calls, note, now, write

DEFAULTS = dict(
    turn_hz=10,
    setup="100",
    spectator_delay_turns=0,
    hash_every_turns=10,
    snapshot_every_turns=50,
    snapshot_bytes_max=1 << 20,
    seat_bytes_per_s=16384,
    start_timeout_s=60,
    drop_after_s=30,
    abandon_after_s=600,
    pause_limit_s=300,
)
TTL_S = 7 * 86400  # longer than any jump of a clock
PAUSE_LIMIT_S = 12

LONG_MATCHES = {
    "eight": dict(cast=[Client, Hedger] * 4, setup="40000"),
    "30 Hz": dict(cast=[Client, Hedger, Liar], turn_hz=30, snapshot_every_turns=150),
    "late lies": dict(cast=[Client, Client, LateLiar]),
    "hoarder": dict(cast=[Client, Hoarder], hash_every_turns=1),
    "colluders": dict(cast=[Colluder, Colluder, Client, Client], snapshot_every_turns=40),
    "bad uploads": dict(cast=[BadUploader, BadUploader, Client]),
    "slow": dict(cast=[LonePauser, Slow, Flaky, Loyal, Client]),
    "bad inputs": dict(cast=[Sloppy, Flooder, Babbler, Client]),
    "delayed": dict(cast=[Client] * 2, spectator_delay_turns=70),
}


def brief(status):
    return {
        "seed": status["spec"]["seed"],
        **{k: status[k] for k in ("id", "leader", "replicas", "turns_lost", "room", "result", "held", "cut_off")},
        **{k: status[k] for k in ("parent", "suspended")},
        "snapshots": [[it["claim"]["turn"], it["claim"]["hash"]] for it in status["archived_snapshots"]],
    }


class Backend:
    def __init__(self, cell, seed):
        self.cell, self.seed, self.random = cell, seed, random.Random(f"backend {seed}")
        self.rooms, self.tasks, self.files, self.stopping, self.is_over = {}, set(), {}, False, False
        self.lives, self.readers = [], []
        self.key_losses = []  # When each loss of disks was over, and the matches whose keys a sound disk had.
        self.speaks_version_2 = False  # whether clients say so
        self.kinds = [Client, Client, Hedger]  # of the short matches' players
        self.store_outage = "", 0.0  # the kind and the end of the latest
        self.may_end = asyncio.Event()
        self.may_end.set()

    def spawn(self, work):
        task = asyncio.create_task(work)
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    def live(self):
        return [room for room in self.rooms.values() if room.players and not room.ending]

    async def ask(self, op, room, method, path, body=None, headers={}, node=None, **facts):
        """One try, at any node, alive or not."""
        node, began = node or self.random.choice(self.cell.nodes), now()
        line = dict(op=op, room=room and room.name, node=node, code=None, until=None, **facts)
        line |= {"path": path.split("?")[0]} if method == "POST" else {}
        note("call", began, **line)  # It may never be answered.
        line = calls[-1]
        code, answer = await self.cell.http(node, method, path, body, headers)
        line.update(code=code, until=now())
        if code not in (200, 201):
            line["error"] = answer["message"][:160] if type(answer) is dict else str(answer)[:160]
            if wire.is_denial(line) and room and room.may_vanish:
                room.vanish()
        elif type(answer) is bytes:
            line["file"] = wire.digest(answer)
            self.files.setdefault(line["file"], (room, answer))
        elif op == "feed":
            line["events"] = [e for e in map(self.own_event, answer["events"]) if e]
            line["seals"] = [e["id_prefix"] for e in answer["events"] if e["kind"] == "sealed"]
            line["cut_offs"] = [e["status"]["id"] for e in answer["events"] if e["kind"] == "cut_off"]
        elif op == "list":
            line["listed"] = [[m["label"][6:], m["id"]] for m in answer["matches"] if m["label"].startswith("audit ")]
        elif "spec" in answer.get("status", answer):
            line["status"] = brief(answer.get("status", answer))
            line |= {"turn": answer["turn"]} if op == "assign" else {}
            room.leader, room.replicas = line["status"]["leader"], line["status"]["replicas"]
            room.touch(*room.replicas)
            if line["status"]["cut_off"]:
                room.stop()
        return code, answer

    async def insist(self, *request, at_once=1, **facts):
        """Retries what docs/backend/api.md says is safe to retry, at another node if one is slow. No try is cut short."""
        tries = {self.spawn(self.ask(*request, **facts)) for _ in range(at_once - 1)}
        while True:
            tries.add(self.spawn(self.ask(*request, **facts)))
            done, tries = await asyncio.wait(tries, timeout=1.5, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                if task.result()[0] not in (None, 503):
                    return task.result()
            await sleep(0.1)

    def own_event(self, event):
        label = event.get("status", event).get("label", "")
        if label.startswith("audit ") and event["kind"] == "result":
            return {"room": label[6:], "status": brief(event["status"])}
        if label.startswith("audit ") and event["kind"] == "cut_off":
            return {"room": label[6:], "id": event["status"]["id"], "cut": brief(event["status"])}
        if label.startswith("audit "):
            return {"room": label[6:], "id": event["match_id"], "divergence": event["divergence"]}

    async def follow_feed(self, reader):
        await gather(*(self.follow_cell(reader, cell) for cell in self.cell.cells))

    async def follow_cell(self, reader, cell):
        cursor, heard = "", set()
        while (
            not (reader == "fresh" or self.is_over)
            or {r.name for r in self.rooms.values() if r.id and r.home() == cell and not r.has_vanished} - heard
        ):
            code, page = await self.insist(
                "feed", None, "GET", f"/v1/feed?cell={cell}&cut_off=true&sealed=true&cursor={quote(cursor)}", reader=reader
            )
            if code == 200:
                cursor = page["cursor"]
                heard |= {e["room"] for e in map(self.own_event, page["events"]) if e and "divergence" not in e}
            await sleep(0 if code == 200 and page["events"] else 0.3)

    async def pester(self):
        """Asks any node about any match, most often a live one or one that has just ended."""
        while not self.stopping:
            await sleep(self.random.uniform(0, 0.06))
            known = [room for room in self.rooms.values() if room.id]
            if known:
                room = self.random.choice(self.random.choice([self.live() or known, known[-12:], known]))
                what = self.random.choice(["status"] * 5 + ["replay"] * 2 + ["result", "create", "clash"])
                if what == "status":
                    self.spawn(self.ask("status", room, "GET", room.path))
                elif what in ("replay", "result"):
                    self.spawn(self.ask(*room.download(what)))
                elif room.preloaded < 3000 and room.keeps_its_key():
                    self.spawn(self.ask(*room.creation(what)))

    async def visitors(self):
        """Spectators come and go, and one player keeps losing its state."""
        while not self.stopping:
            await sleep(self.random.uniform(0.2, 0.8))
            favourites = [r for r in self.live() if r.name in ("colluders", "bad uploads", "delayed", "eight")]
            rooms = self.random.choice([favourites or self.live(), self.live()])
            if rooms:
                room = self.random.choice(rooms)
                at = (
                    self.random.choice(self.cell.nodes) if len(self.cell.cells) > 1 else None
                )  # Half are in another cell.
                self.spawn(
                    room.visit(self.random.uniform(3, 13), at=at, snapshot=room.top > 600 or self.random.random() < 0.8)
                )
            if self.random.random() < 0.08 and (room := self.rooms.get("slow")) in self.live():
                room.players[4].leave(early=True)
                room.players[4] = Client(room, room.passes[4], snapshot=True)

    async def ladder(self, lane):
        """One short match after another."""
        chance = random.Random(f"lane {lane} {self.seed}")
        for count in range(10_000):
            if self.stopping:
                return
            kind = chance.choice(
                [
                    "plain",
                    "paused",
                    "ranked",
                    "ranked",
                    "official",
                    "official",
                    "reissue",
                    "reissue",
                    "remove",
                    "resumed",
                    "diverged",
                ]
            )
            cast = [
                chance.choice(self.kinds) for _ in range(chance.choice([2, 2, 3]) + (kind == "remove"))
            ]
            if kind == "diverged":
                cast[-1] = Diverger
            room = Room(
                self,
                f"{kind} {lane}.{count}",
                cast,
                snapshot_every_turns=20,
                preloaded=chance.randint(50, 1500) if kind == "resumed" else 0,
            )
            await room.open(revocable=0 if kind in ("reissue", "remove") else None, at_once=chance.choice([1, 1, 3]))
            if not room.players:
                continue
            await room.until(lambda: room.top >= room.preloaded)
            await sleep(chance.uniform(0.5, 7))
            if kind == "paused":
                await room.pause_by_players(chance.uniform(0.5, 3))
            elif kind == "official":
                for _ in range(chance.choice([1, 2])):
                    await room.pause_by_official(chance.uniform(0.5, 4))
                    await sleep(chance.uniform(0, 2))
            elif kind in ("reissue", "remove"):
                await room.revoke(kind)
                await room.visit(2, snapshot=True)
            await sleep(chance.uniform(0, 3))
            await self.may_end.wait()
            self.lives.append(self.spawn(room.finish(chance) if kind == "ranked" else room.end()))

    async def afterwards(self, everywhere):
        """Every match has ended. Asks for all of it once more, and every node for the replays of the first few."""

        async def about(room):
            await self.insist("status", room, "GET", room.path)
            if room.keeps_its_key():
                await self.insist(*room.creation())
            for what in ("replay", "replay", "result"):
                await self.insist(*room.download(what))
            if room in rooms[:everywhere]:
                await gather(*(self.insist(*room.download("replay"), node=node) for node in self.cell.nodes))

        rooms = [room for room in self.rooms.values() if room.id]
        await gather(self.follow_feed("fresh"), *(self.each(about, rooms[lane::8]) for lane in range(8)))
        after = ""
        while after is not None:
            _, page = await self.insist("list", None, "GET", f"/v1/matches?search=audit{after}")
            after = page["next"] and f"&after={page['next']}"

    @staticmethod
    async def each(work, rooms):
        for room in rooms:
            await work(room)

    def read_files(self):
        """Puts each match's replays in the history. This is slow, so no client may be waiting."""
        played = Counter()
        for name, (room, file) in self.files.items():
            try:
                if file[8:9] == b"\2":
                    note("file", file=name, room=room.name, result=wire.read_result(file))
                    continue
                match, spec, turns = wire.read_replay(file)
            except (ValueError, IndexError) as problem:
                note("file", file=name, room=room.name, problem=str(problem))
                continue
            prefix = room.preloaded and wire.split_frames(room.past[0][10:-32])[0][1:] == [
                t.raw for t in turns[: room.preloaded]
            ]
            note(
                "file",
                file=name,
                room=room.name,
                id=match,
                fits=spec == room.spec,
                turns=len(turns),
                has_end=bool(turns) and "Ended" in dict(turns[-1].events),
                prefix=prefix,
                events=[
                    [t.n, *event] for t in turns[room.preloaded :] for event in t.events if event[0] != "SnapshotDue"
                ],
            )
            if room.players:
                copy = "replay" + "+" * played[room.name]
                played[room.name] += 1
                who, state = {"room": room.name, "c": copy}, room.past[2] if room.first else wire.begin(spec)
                write("join", role="replay", **who)
                for turn in turns[room.first :]:
                    inputs = [[seat, seq, wire.digest(payload)] for seat, seq, payload in turn.inputs]
                    write("turn", n=turn.n, digest=wire.digest(turn.raw), inputs=inputs, **who)
                    state = wire.step(state, turn)
                    if turn.events or turn.n % spec["hash_every_turns"] == 0:
                        write("hash", n=turn.n, hash=wire.state_hash(state).hex(), **who)
                write("leave", **who)


class Room:
    def __init__(self, backend, name, cast, preloaded=0, twin_of=None, **settings):
        self.backend, self.cell, self.seed = backend, backend.cell, backend.seed
        self.name, self.cast, self.preloaded = name, cast, preloaded
        self.spec = DEFAULTS | {"seats": len(cast), "seed": 2**63 + zlib.crc32(name.encode())} | settings
        self.spec, self.model, self.frames = twin_of.spec if twin_of else self.spec, twin_of, None
        self.past = twin_of.past if twin_of else wire.invent_replay(self.spec, preloaded) if preloaded else None
        self.first = preloaded if twin_of else 0  # The history leaves out the turns that twins were made from.
        self.clients, self.players, self.touched, self.replicas = [], [], {}, []
        self.id, self.leader, self.top, self.events = None, None, -1, set()
        self.ending = self.excused = self.paused = False
        self.orders, self.advanced, self.visitor = 0, now(), Client
        self.may_vanish = self.has_vanished = self.has_stopped = False

    def touch(self, *nodes):
        for node in nodes:
            self.touched[node] = now()

    def home(self):
        """The number of its cell."""
        return int(self.id[:4], 16)

    def group(self):
        return self.id[4:16]

    def keeps_its_key(self):
        """docs/backend/api.md: a retry finds its match, "unless the retired cell was the match's own"."""
        is_on_a_disk = all(self.opened > over or self.name in kept for over, kept in self.backend.key_losses)
        return self.home() not in self.cell.closing and is_on_a_disk

    def creation(self, op="create"):
        key, label = {"Idempotency-Key": self.name}, f"audit {self.name}"
        if op == "clash":
            return op, self, "POST", "/v1/matches", {"spec": {"seats": 3}, "label": label}, key
        if self.preloaded:
            return (
                op,
                self,
                "POST",
                f"/v1/matches/from-replay?label={quote(label)}&ticket_ttl_s={TTL_S}",
                self.past[0],
                key,
            )
        body = {
            "spec": self.spec,
            "label": label,
            "players": [f"p{seat}" for seat in range(len(self.cast))],
            "ticket_ttl_s": TTL_S,
        }
        return op, self, "POST", "/v1/matches", body, key

    def download(self, what):
        return what, self, "GET", f"{self.path}/replay?codec=plain" + "&version=2" * (what == "result")

    async def order(self, op, path, body=None, **facts):
        return await self.backend.insist(op, self, "POST", self.path + path, body, **facts)

    def take_seats(self, answer, revocable=None, edges={}, **how):
        return [
            kind(self, ticket, at=edges.get(seat), **how, **({"slow": True} if seat == revocable else {}))
            for seat, (kind, ticket) in enumerate(zip(self.cast, answer["passes"]))
        ]

    async def open(self, at_once=1, **how):
        self.opened = now()
        note("room", room=self.name, spec=self.spec, preloaded=self.preloaded)
        write(
            "room",
            room=self.name,
            rate=self.spec["turn_hz"],
            seats=len(self.cast),
            first=self.first,
            preloaded=self.preloaded - self.first,
        )
        self.backend.rooms[self.name] = self
        code, answer = await self.backend.insist(*self.creation(), at_once=at_once)
        if code == 201:
            self.id, self.passes = answer["status"]["id"], answer["passes"]
            self.path = f"/v1/matches/{self.id}"
            self.players = self.take_seats(answer, **how)
            write("start", room=self.name)
        return self

    async def until(self, happened):
        while not happened() and "Ended" not in self.events:
            await sleep(0.03)

    async def locate(self):
        await self.backend.insist("status", self, "GET", self.path)
        return self.leader, *sorted(set(self.replicas) - {self.leader})

    def saw(self, turn, events):
        if turn.n > self.top:
            self.top, self.advanced = turn.n, now()
            self.events |= events.keys() if turn.n >= self.preloaded else set()
            self.paused = "Paused" in events

    async def view(self):
        code, answer = await self.order("passes", "/passes", {"spectators": 1, "ticket_ttl_s": TTL_S})
        return answer["passes"][0] if code == 200 else None

    async def visit(self, seconds, view=None, kind=None, **how):
        view, kind = view or await self.view(), kind or self.visitor
        if view and not self.ending:
            visitor = kind(self, view, **how, **({"slow": True} if self.spec["spectator_delay_turns"] else {}))
            await sleep(seconds)
            visitor.leave(early=True)

    def mark(self, kind):
        if not self.ending:
            write(kind, room=self.name)

    async def pause_by_players(self, seconds):
        self.mark("pause")
        for wish in (True, False):
            for player in self.players:
                player.want_pause(wish)
            await sleep(seconds * wish)
        self.mark("resume")

    async def pause_by_official(self, seconds):
        self.orders += 1
        if not self.excused:
            self.mark("pause")
        await self.order("pause", "/pause", {"limit_s": PAUSE_LIMIT_S}, cycle=self.orders, limit_s=PAUSE_LIMIT_S)
        await sleep(seconds)
        await self.order("resume", "/resume", cycle=self.orders)
        # A try that got no answer may land at any time, so the history then excuses the rest of the match.
        was_excused = self.excused
        self.excused |= any(
            c["e"] == "call" and (c["op"], c["room"]) == ("pause", self.name) and c["code"] != 200
            for c in calls[-3000:]
        )
        if not (was_excused or self.excused):
            self.mark("resume")

    async def revoke(self, how, **where):
        """The old player of seat 0 goes on trying its pass at every edge, like a thief.

        Without its key and generation, a second try of a reissue would revoke the substitute's pass too.
        """
        body = {"player": "sub", "ticket_ttl_s": TTL_S, "pass_generation": 0}
        request = (body, {"Idempotency-Key": f"reissue {self.name}"}) if how == "reissue" else ()
        code, answer = await self.backend.insist(
            how, self, "POST", f"{self.path}/seats/0/{how}", *request, seat=0, **where
        )
        if code == 200 and how == "reissue":
            generation = answer["status"]["result"]["seats"][0]["pass_generation"]
            self.players.append(Client(self, answer["pass"], snapshot=True, generation=generation, slow=True))

    def begin_to_end(self):
        if not self.ending:
            self.ending = True
            write("end", room=self.name)
            note("ending", room=self.name)

    def stop(self):
        """It will close no more turns. check.py judges whether that was allowed."""
        if not self.has_stopped:
            self.has_stopped = True
            self.begin_to_end()
            self.events.add("Ended")
            self.backend.lives.append(self.backend.spawn(self.disperse()))

    def vanish(self):
        self.has_vanished = True
        self.stop()

    async def end(self):
        self.begin_to_end()
        await self.order("end", "/end")
        await self.disperse()

    async def finish(self, chance):
        """The players end it. One may name another winner, take its word back, or never finish."""
        self.begin_to_end()
        twist = chance.choice(["none", "none", "other", "second", "sulk"])
        for player in self.players:
            is_odd = player.seat == 1
            if not (is_odd and twist == "sulk"):
                player.finish(
                    {"other": [b"1 won"], "second": [b"0 won", b"1 won"]}.get(twist, [b"0 won"])
                    if is_odd
                    else [b"0 won"]
                )
            await sleep(chance.uniform(0, 0.5))
        while "Ended" not in self.events and not all(client.gone for client in self.clients):
            await sleep(0.1)
        await self.disperse()

    async def disperse(self):
        await self.backend.insist(*self.download("replay"))
        for client in self.clients:
            if client.traits.get("slow") and self.name.startswith(("reissue", "remove")):
                client.leave(early=True)
        while not all(client.gone for client in self.clients):
            await sleep(0.1)
