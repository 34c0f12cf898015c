"""What edges and the API must refuse: changed tickets, bad bytes, narrow keys and revoked passes."""

import asyncio
import random
from asyncio import gather, sleep

import wire
from backend import LONG_MATCHES, TTL_S, Room
from clients import Abstainer, Client, Colluder, Diverger, LaterLiar, Liar, Loyal
from machines import Cell
from nemesis import Nemesis
from probes import converse, insist, turns_in
from record import expect

HONEST, STOLEN = b"honest", b"stolen"
ODD_MATCHES = {
    "1 Hz": {"cast": [Client, Client, Diverger], "turn_hz": 1, "hash_every_turns": 1, "snapshot_every_turns": 10},
    "60 Hz": {"cast": [Client, Client, Liar], "turn_hz": 60, "snapshot_every_turns": 300},
    "liar": {"cast": [Client, Liar], "hash_every_turns": 5},
    "later lies": {"cast": [Client] * 4 + [LaterLiar]},
    "colluders": {"cast": [Colluder, Colluder, Abstainer, Abstainer]},
    "deserted": {"cast": [Client, Loyal, Client, Client], "turn_hz": 20},
    "paused": {"cast": [Client] * 3},
    "delayed": LONG_MATCHES["delayed"],
}


async def view(room: Room) -> str:
    return str((await room.view())["ticket"])


async def try_edges(room: Room) -> None:
    cell = room.cell

    async def refused(promise: str, data: bytes, *allowed: str, seconds: float = 3, welcomed: bool = False) -> None:
        frames, ending = await converse(cell, random.choice(cell.nodes), data, seconds)
        leaked = not welcomed and any(frame[0] in (wire.TURN, wire.WELCOME) for frame in frames)
        expect(promise, ending in allowed and not leaked, f"{data[:40]!r} got {ending}, not {allowed}")

    ticket = await view(room)
    for at, letter in enumerate(ticket):
        changed = ticket[:at] + ("B" if letter == "A" else "A") + ticket[at + 1 :]
        await refused("Q44", wire.hello(changed, 0, 0), "BadTicket")
    await refused("Q44", wire.hello(cell.key["operator"], 0, 0), "BadTicket")
    await refused("Q46", wire.hello(ticket, 0, 0, version=4), "BadVersion")
    for nonsense in (wire.PING, b"\xff" * 9, wire.varint(513), wire.hello(ticket, 2, 0)):
        await refused("Q46", nonsense, "Malformed")
    for act in (wire.action(wire.INPUT, b"\x7f\1x"), wire.action(wire.REPORT, bytes(9))):
        await refused("Q46", wire.hello(await view(room), 0, 0) + act, "Malformed", welcomed=True)
    _, granted = await room.order("passes", "/passes", {"spectators": 1, "ticket_ttl_s": 2})
    brief = wire.hello(granted["passes"][0]["ticket"], 0, 0)
    await refused("Q44", brief, "open", seconds=3.5, welcomed=True)
    await refused("Q44", brief, "ExpiredTicket")
    await refused("Q46", b"", "closed", "TimedOut", seconds=7)


async def try_api(room: Room) -> None:
    cell = room.cell
    for key in ("", room.passes[0]["ticket"], cell.key["operator"][:-1]):
        for method, path in (("POST", f"{room.path}/end"), ("GET", "/v1/cluster"), ("GET", "/metrics")):
            code, _ = await cell.http(1, method, path, headers={"Authorization": f"Bearer {key}"})
            expect("Q38", code == 401, f"without a key, {path} got {code}")
    for wanted, *request in (
        (409, "GET", f"{room.path}/replay"),
        (400, "POST", "/v1/matches", {"spec": {"seats": 251}}),
        (400, "POST", "/v1/matches", {"spec": {"turn_hz": 0}}),
        (400, "POST", "/v1/matches/from-replay", wire.invent_replay(room.spec, 20)[0][:-1]),
        (400, "POST", f"{room.path}/passes", {"seat": len(room.cast)}),
    ):
        code, answer = await insist(cell, *request)
        expect("Q58", code == wanted, f"{request[:2]} got {code} {answer}")


def an_input(seq: int, payload: bytes) -> bytes:
    return bytes(wire.action(wire.INPUT, wire.varint(seq) + wire.sized(payload)))


def fetch_all(ticket: str) -> bytes:
    return bytes(wire.standby(ticket) + wire.fetch(0, wire.ANY_TURN))


async def play_briefly(cell: Cell, ticket: str) -> int | None:
    """Takes the seat and sends one input. Returns its number, if the edge answered in time."""
    node, hello = random.choice(cell.nodes), wire.hello(ticket, 0, 0)
    for frame in (await converse(cell, node, hello, 0.2))[0]:
        if frame[0] == wire.WELCOME:
            welcome = wire.Reader(frame[1:])
            *_, seq = welcome.spec(), welcome.take(2), welcome.varint(), welcome.varint()
            await converse(cell, node, hello + wire.action(wire.READY) + an_input(seq, HONEST), 0.3)
            return int(seq)
    return None


async def try_revoked(cell: Cell, ticket: str, seq: int, turns_before: int) -> None:
    """`seq` is the one number that the room would take from a standby of this seat."""

    async def at(node: int, greeting: bytes) -> None:
        frames, _ = await converse(cell, node, greeting + an_input(seq, STOLEN), 0.3)
        expect("Q13", all(frame[0] != wire.WELCOME for frame in frames), f"node {node} welcomed a revoked pass")
        later = [n for n in turns_in(frames) if n >= turns_before]
        expect("Q80", not later, f"node {node} sent {later[:3]} to a pass that was revoked at turn {turns_before}")

    for greeting in (fetch_all(ticket), wire.hello(ticket, 0, 0)):
        await gather(*(at(node, greeting) for node in cell.nodes))


async def keep_reissuing(cell: Cell, over: asyncio.Event) -> None:
    """Its reissues have no key, so that each copy of one is carried out."""
    spec = {"seats": 2, "start_timeout_s": 1, "drop_after_s": 3600, "abandon_after_s": 3600}
    lasting = {"ticket_ttl_s": TTL_S}
    _, made = await insist(cell, "POST", "/v1/matches", {"spec": spec, **lasting}, {"Idempotency-Key": "officials"})
    path, ticket, last = f"/v1/matches/{made['status']['id']}", made["passes"][0]["ticket"], 0
    _, views = await insist(cell, "POST", f"{path}/passes", {"spectators": 1, **lasting})
    while not over.is_set():
        last = await play_briefly(cell, ticket) or last
        code, answer = await insist(cell, "POST", f"{path}/seats/0/reissue", lasting)
        if not expect("Q12", code == 200, f"a reissue got {code} {answer}"):
            return
        revoked, ticket = ticket, answer["pass"]["ticket"]
        await try_revoked(cell, revoked, last + 1, answer["status"]["room"]["turns"])
        frames, _ = await converse(cell, random.choice(cell.nodes), fetch_all(views["passes"][0]["ticket"]), 0.2)
        expect("Q51", not turns_in(frames), "a spectator's standby fetched turns")
        for scope, forbidden in (("read-only", f"{path}/end"), ("matchmaker", "/v1/nodes/1/drain")):
            got, _ = await cell.http(random.choice(cell.nodes), "POST", forbidden, timeout=0.5, scope=scope)
            expect("Q38", got in (None, 403), f"with a {scope} key, {forbidden} got {got}")
    await insist(cell, "POST", f"{path}/end")
    code, file = await insist(cell, "GET", f"{path}/replay?codec=plain")
    payloads = [it[2] for turn in wire.read_replay(file)[2] for it in turn.inputs] if code == 200 else []
    expect("Q13", HONEST in payloads, f"no reissued pass could play, or the replay got {code}")
    expect("Q13", STOLEN not in payloads, f"{payloads.count(STOLEN)} inputs of revoked passes are in the replay")


async def keep_prying(room: Room, over: asyncio.Event) -> None:
    """A delayed spectator asks for the players' turn."""
    while not over.is_set():
        frames, _ = await converse(
            room.cell, random.choice(room.cell.nodes), wire.hello(await view(room), 0, room.top), 8
        )
        _, status = await insist(room.cell, "GET", room.path)
        early = [n for n in turns_in(frames) if n + status["spec"]["spectator_delay_turns"] >= status["room"]["turns"]]
        expect("Q17", not early, f"a spectator who asked for the players' turn got {early[:3]}")
        await sleep(0.2)


async def watch_spread(rooms: list[Room], over: asyncio.Event) -> None:
    """P2 compares edges only if a match's players are on several."""
    looks: list[bool] = []
    while not over.is_set():
        looks += [len({player.link.node for player in room.players if player.connected()}) > 1 for room in rooms]
        await sleep(3)
    expect("P2", 4 * sum(looks) >= len(looks), f"players were on several edges in {sum(looks)} of {len(looks)} looks")


async def strangers(nemesis: Nemesis) -> None:
    cell, rooms, over = nemesis.cell, nemesis.backend.rooms, asyncio.Event()
    paused, edges = rooms["paused"], rooms["delayed"].passes[0]["edges"]
    expect("Q134", cell.gateways[0] in [edge["node"] for edge in edges[:2]], f"a pass has the edges {edges}")
    rooms["deserted"].players[3].leave(early=True)

    async def pause(seconds: int) -> None:
        paused.events.discard("Paused")
        await paused.pause_by_players(seconds)
        expect("Q49", "Paused" in paused.events, f"in {seconds} s, an agreed pause was not granted")

    await gather(try_edges(rooms["liar"]), try_api(rooms["liar"]), pause(2))
    errands = gather(
        keep_reissuing(cell, over),
        keep_prying(rooms["delayed"], over),
        watch_spread([rooms[name] for name in ODD_MATCHES], over),
    )
    leader = (await paused.locate())[0]
    async with nemesis.single(leader):
        await gather(pause(4), nemesis.harm("kill", leader, 2.6))
    await nemesis.one_at_a_time(100)
    over.set()
    await errands
