"""Promises of docs/api.md and docs/protocol.md that leave no mark in a history."""

import asyncio
from urllib.parse import quote

import wire
from cluster import HOSTS
from record import expect, now
from room import rooms


async def converse(cluster, host, data, seconds=3):
    """Sends bytes to an edge. Returns its frames, and how it ended: a Bye's reason, or the like."""
    reader, writer = await asyncio.open_connection(*cluster.address(host, "tcp").split(":"))
    writer.write(data)
    heard, ending = b"", "closed"
    try:
        async with asyncio.timeout(seconds):
            while more := await reader.read(65536):
                heard += more
    except TimeoutError:
        ending = "open"
    except ConnectionError:
        pass
    writer.close()
    frames, _ = wire.split_frames(heard)
    return frames, next((wire.BYES[f[1]] for f in frames if f[0] == wire.BYE), ending)


async def refusals(cluster, room):
    async def refused(promise, data, *allowed, seconds=3, welcomed=False):
        frames, ending = await converse(cluster, next(cluster.rota), data, seconds)
        leaked = not welcomed and any(f[0] in (wire.TURN, wire.WELCOME) for f in frames)
        expect(promise, ending in allowed and not leaked, f"{data[:40]} got {ending}, not {allowed}")

    def view():
        return room.views["passes"].pop()["ticket"]

    ticket = view()
    for at in range(len(ticket)):
        changed = ticket[:at] + ("B" if ticket[at] == "A" else "A") + ticket[at + 1:]
        await refused("a changed ticket is refused", wire.hello(changed, 0, 0), "BadTicket")
    await refused("a changed ticket is refused", wire.hello(cluster.key, 0, 0), "BadTicket")
    await refused("bad bytes get a Bye", wire.hello(ticket, 0, 0, version=3), "BadVersion")
    for nonsense in (wire.PING, b"\xff" * 9, wire.varint(513), wire.hello(ticket, 2, 0)):
        await refused("bad bytes get a Bye", nonsense, "Malformed")
    for act in (wire.action(wire.INPUT, b"\x7f\1x"), wire.action(wire.REPORT, bytes(9))):
        await refused("a spectator cannot act", wire.hello(view(), 0, 0) + act, "Malformed", welcomed=True)

    brief = (await room.call("POST", "/passes", {"spectators": 1, "ticket_ttl_s": 2}))["passes"][0]["ticket"]
    await refused("a ticket expires, and its connection does not", wire.hello(brief, 0, 0), "open",
                  seconds=3.5, welcomed=True)
    await refused("a ticket expires, and its connection does not", wire.hello(brief, 0, 0), "ExpiredTicket")
    await refused("a silent stranger is dismissed", b"", "closed", "TimedOut", seconds=7)

    for key in ("", ticket, cluster.key[:-1]):
        for method, path in (("POST", f"/v1/matches/{room.id}/end"), ("GET", "/v1/cluster"), ("GET", "/metrics")):
            status, _ = await cluster.ask(1, method, path, headers={"Authorization": f"Bearer {key}"})
            expect("the API needs its key", status == 401, f"{path}: {status}")
    for wanted, *request in (
            (409, "GET", f"/v1/matches/{room.id}/replay"),
            (409, "POST", "/v1/matches", {"spec": {"seats": 3}}, {"Idempotency-Key": room.name}),
            (400, "POST", "/v1/matches", {"spec": {"seats": 251}}),
            (400, "POST", "/v1/matches", {"spec": {"turn_hz": 0}}),
            (400, "POST", "/v1/matches/from-replay", wire.invent_replay(room.spec, 20)[:-1]),
            (400, "POST", f"/v1/matches/{room.id}/passes", {"seat": len(room.cast)})):
        status, answer = await cluster.insist(*request)
        expect("a wrong request gets its 4xx", status == wanted, f"{request[:2]}: {status} {answer}")


async def stale_answers(cluster, room, host, patience):
    """While no up-to-date replica of an ended match is running, a host may say nothing, or the truth."""
    path, promise = f"/v1/matches/{room.id}", "P19: no answer from a stale copy"
    (found, file), (known, status), (frames, ending) = await asyncio.gather(
        cluster.ask(host, "GET", f"{path}/replay?codec=plain", timeout=patience),
        cluster.ask(host, "GET", path, timeout=patience),
        converse(cluster, host, wire.hello(room.views["passes"].pop()["ticket"], 0, 0), patience))
    expect(promise, found in (None, 503) or (found, file) == room.first_replay, f"host {host}'s replay: {found} {file!r:.200}")
    expect(promise, known in (None, 503) or known == 200 and status["room"]["turns"] == room.top + 1,
           f"host {host}'s status: {known} {status}")
    turns = sum(frame[0] == wire.TURN for frame in frames)
    expect(promise, ending != "NoSuchMatch" and (ending != "Ended" or turns == room.top + 1),
           f"host {host}'s edge: {ending} after {turns} turns")


async def no_denial(cluster, room, host):
    """While the hosts that know of a live match are away, the others may say nothing, or the truth."""
    (known, status), (made, answer) = await asyncio.gather(
        cluster.ask(host, "GET", f"/v1/matches/{room.id}"),
        cluster.ask(host, "POST", *await room.request(), {"Idempotency-Key": room.name}))
    expect("a live match never gets a 404", known in (None, 503, 200), f"{room.name} at {host}: {known} {status}")
    expect("one key makes one match", made in (None, 503) or made == 201 and answer["status"]["id"] == room.id,
           f"{room.name} is {room.id}, and at host {host} {made} {answer!s:.100}")


async def no_spare_match(cluster, room):
    found, after = set(), ""
    while after is not None:
        _, page = await cluster.insist("GET", f"/v1/matches?search={quote(f'audit {room.name};')}{after}")
        found |= {match["id"] for match in page["matches"]}
        after = page["next"] and f"&after={page['next']}"
    expect("one key makes one match", found <= {room.id}, f"{room.name} is {room.id}, but there are {found}")


async def afterwards(cluster):
    """Every match has ended, and every host has lost power since."""
    for room in rooms.values():
        await asyncio.gather(*[room.create()] if room.keeps_its_key else [], no_spare_match(cluster, room))
        for copy in [room.first_replay, *await asyncio.gather(*map(room.fetch_replay, HOSTS))]:
            room.judge_replay(*copy)
        room.check_delay()
        state = (await room.call("GET")).get("room", {})
        phase = "cut_off" if room.is_cut_off() else "ended"
        expect("an ended match's status agrees with its replay",
               (state.get("phase"), state.get("turns")) == (phase, len(room.turns or [])), f"{room.name}: {state}")
    owed = {("cut_off" if room.is_cut_off() else "result", room.id) for room in rooms.values()}
    owed |= {("divergence", room.id) for room in rooms.values() if "Diverged" in room.events}
    heard, cursor, deadline = set(), "", now() + 30_000
    while owed - heard and now() < deadline:
        _, page = await cluster.insist("GET", f"/v1/feed?cell=0&cut_off=true&cursor={quote(cursor)}", timeout=10)
        heard |= {(e["kind"], e.get("match_id") or e["status"]["id"]) for e in page["events"]}
        cursor = page["cursor"]
        await asyncio.sleep(0 if page["events"] else 0.5)
    for event in owed:
        expect("the feed has every result and divergence", event in heard, str(event))
