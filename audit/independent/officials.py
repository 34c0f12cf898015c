"""Tries revoked passes, spectators' standbys and narrow API keys, again and again while nodes fail.

The match here is not in the history, because the checker knows nothing of revocation.
"""

import asyncio
import subprocess

import wire
from cluster import HOSTS
from probes import converse
from record import expect

REVOKED = "a revoked pass is dead"
HONEST, STOLEN = b"honest", b"stolen"


def an_input(seq, payload):
    return wire.action(wire.INPUT, wire.varint(seq) + wire.sized(payload))


def fetch_all(ticket):
    return wire.standby(ticket) + wire.fetch(0, wire.ANY_TURN)


async def frames_from(cluster, host, data, seconds):
    try:
        return (await asyncio.wait_for(converse(cluster, host, data, seconds), seconds + 1))[0]
    except (OSError, TimeoutError):
        return []  # The host is down.


async def play_briefly(cluster, ticket):
    """Takes the seat and sends one input. Returns its number, or None if no edge answered in time."""
    host = next(cluster.rota)
    for frame in await frames_from(cluster, host, wire.hello(ticket, 0, 0), 0.2):
        if frame[0] == wire.WELCOME:
            reader = wire.Reader(frame[1:])
            reader.spec(), reader.u8(), reader.u8(), reader.varint()
            seq = reader.varint()
            acts = wire.action(wire.READY) + an_input(seq, HONEST)
            await frames_from(cluster, host, wire.hello(ticket, 0, 0) + acts, 0.3)
            return seq


async def try_revoked(cluster, ticket, seq, turns_before):
    """`seq` is the one number that the room would take from a standby of this seat.

    An edge that is cut off cannot know of the order, and may still send the turns from before it."""
    async def at(host, data):
        frames = await frames_from(cluster, host, data + an_input(seq, STOLEN), 0.3)
        turns = [wire.read_turn(wire.Reader(f[1:]).sized()).n for f in frames if f[0] == wire.TURN]
        is_welcomed = any(frame[0] == wire.WELCOME for frame in frames)
        expect(REVOKED, not is_welcomed and all(n < turns_before for n in turns),
               f"host {host}: welcomed {is_welcomed}, turns {turns[-3:]}, revoked at turn {turns_before}")
    await asyncio.gather(*(at(host, fetch_all(ticket)) for host in HOSTS))
    await asyncio.gather(*(at(host, wire.hello(ticket, 0, 0)) for host in HOSTS))


async def try_spectators_standby(cluster, ticket):
    frames = await frames_from(cluster, next(cluster.rota), fetch_all(ticket), 0.2)
    expect("a spectator's standby fetches nothing", all(frame[0] != wire.TURN for frame in frames))


async def try_narrow_keys(cluster, keys, path):
    for scope, forbidden in (("read-only", f"{path}/end"), ("matchmaker", "/v1/nodes/1/drain")):
        header = {"Authorization": f"Bearer {keys[scope]}"}
        status, _ = await cluster.ask(next(cluster.rota), "POST", forbidden, headers=header, timeout=0.5)
        if status is not None:
            expect("a key does only what its scope allows", status == 403, f"{scope} {forbidden}: {status}")


async def run(cluster, stop):
    """Reissues one seat until `stop` is set, and then looks for stolen inputs in the replay."""
    show = [cluster.binary, "keys", "show", cluster.keys, "--scope"]
    keys = {scope: (await asyncio.to_thread(subprocess.check_output, [*show, scope], text=True)).strip()
            for scope in ("read-only", "matchmaker")}
    spec = {"seats": 2, "start_timeout_s": 1, "drop_after_s": 3600, "abandon_after_s": 3600}
    _, made = await cluster.insist("POST", "/v1/matches", {"spec": spec}, {"Idempotency-Key": "officials"})
    path, ticket, last = f"/v1/matches/{made['status']['id']}", made["passes"][0]["ticket"], 0
    _, views = await cluster.insist("POST", f"{path}/passes", {"spectators": 1})
    while not stop.is_set():
        last = await play_briefly(cluster, ticket) or last
        status, answer = await cluster.insist("POST", f"{path}/seats/0/reissue", {})
        if not expect("a right request gets no final error", status == 200, f"reissue: {status} {answer}"):
            return
        revoked, ticket = ticket, answer["pass"]["ticket"]
        await try_revoked(cluster, revoked, last + 1, answer["status"]["room"]["turns"])
        await try_spectators_standby(cluster, views["passes"][0]["ticket"])
        await try_narrow_keys(cluster, keys, path)
    await cluster.insist("POST", f"{path}/end")
    status, file = await cluster.insist("GET", f"{path}/replay?codec=plain", timeout=10)
    payloads = [payload for turn in wire.read_replay(file)[2] for _, _, payload in turn.inputs] if status == 200 else []
    expect("a reissued pass plays", HONEST in payloads, f"the replay: {status}")
    expect(REVOKED, STOLEN not in payloads, f"{payloads.count(STOLEN)} of its inputs are in the replay")
