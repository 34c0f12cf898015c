"""Each kind of fault on one machine, once, under a match that it leads. A create and an end race every one."""

from asyncio import gather, sleep

from backend import Room
from clients import Client, Loyal
from nemesis import Nemesis
from probes import expect_load, outage, scene
from record import expect

HOLD_S = 2.6  # past the 2 s of P8, so that undoing a fault cannot pass for a failover
HELD = "kill", "freeze", "isolate", "from_peers", "mute", "slow_disk", "disk_full", "power", "wipe", "rollback"
KINDS = *HELD, "corrupt", "clock", "drain", "sigterm"
TARGETS = "eight", "60 Hz", "colluders", "liar", None, "later lies", "1 Hz", "bad inputs", None  # None: the one to end


async def strike(nemesis: Nemesis, kind: str, host: int) -> None:
    cell = nemesis.cell
    if kind == "drain":
        code, answer = await cell.http(host % len(cell.hosts) + 1, "POST", f"/v1/nodes/{host}/drain", timeout=70)
        expect("Q12", code == 200, f"a drain got {code} {answer}")
    is_planned = kind in ("drain", "sigterm")
    await nemesis.harm("sigterm" if is_planned else kind, host, 0.0 if is_planned else HOLD_S)


async def late_gateway(nemesis: Nemesis) -> None:
    """A gateway joins, takes a new match's players, and loses power."""
    cell, gateway = nemesis.cell, 22
    await cell.add_gateway(gateway)
    await nemesis.recovery()
    await sleep(1)
    room = await Room(nemesis.backend, "on a gateway", [Client] * 4).open()
    await sleep(3)
    expect("Q134", gateway in room.touched, f"no player tried the gateway, with the edges {room.passes[0]['edges']}")
    async with scene(nemesis, "a gateway loses power", gateway):
        await nemesis.harm("power", gateway, HOLD_S)


async def race(nemesis: Nemesis, name: str, former: Room | None) -> Room:
    """Returns just as one match is being made and another ended."""
    backend = nemesis.backend
    room = Room(backend, f"born in {name}", [Client] * 2)
    backend.lives.append(backend.spawn(room.open(at_once=3)))
    if former:
        backend.lives.append(backend.spawn(former.end()))
    await sleep(nemesis.random.uniform(0, 0.01))
    return room


async def singles(nemesis: Nemesis) -> None:
    cell, backend, racer = nemesis.cell, nemesis.backend, None
    for index, kind in enumerate(KINDS):
        name = TARGETS[index % len(TARGETS)]
        target = backend.rooms[name] if name else racer
        assert target
        host = (await target.locate())[0]
        backend.spawn(target.visit(8, kind=Loyal, at=host, snapshot=True))
        await gather(sleep(0.25), *([nemesis.back_up(host), sleep(2)] if kind == "rollback" else []))
        racer = await race(nemesis, kind, racer)
        async with scene(nemesis, kind, host):
            await strike(nemesis, kind, host)
        await expect_load(cell, host, 1200)
    follower = (await backend.rooms["long"].locate())[1]
    async with scene(nemesis, "a follower loses power", follower):
        await nemesis.harm("power", follower, HOLD_S)
    await late_gateway(nemesis)
    await race(nemesis, "a power cut", racer)
    async with scene(nemesis, "a power cut", *cell.hosts):
        await gather(*map(cell.cut_power, cell.hosts))
        async with outage(backend.live()):
            await sleep(1)
        await gather(*map(cell.start, cell.hosts))
