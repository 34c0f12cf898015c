"""What must follow when two disks of a group are given up: its live matches are cut off, and no other is."""

import re
from asyncio import gather, sleep
from collections.abc import Collection

from cluster import Cluster
from faults import live
from record import expect, now, write
from room import Room, rooms


class Stakes:
    """The matches of the groups that these hosts are about to take the majority of."""

    def __init__(self, cluster: Cluster, hosts: Collection[int]) -> None:
        self.cluster, self.hosts = cluster, set(hosts)
        self.rooms = [room for room in live() if self.hosts <= room.replicas]

    async def note_sound_turns(self) -> None:
        """Takes a second, by when every replica that runs knows the turns seen so far to be committed."""
        for room in self.rooms:
            room.sound_turns = room.top + 1
        await sleep(1)

    async def seal(self, host: int, takes_keys: bool) -> None:
        """Seals the groups that `health` names, and waits for 30 s at most until every client has been told."""
        for room in rooms.values():
            room.keeps_its_key &= not takes_keys
        for room in self.rooms:
            room.ended_at = now()
            write("end", room=room.name)
        deadline, sealed = now() + 30_000, set[str]()
        while now() < deadline:
            named = set(re.findall(r"Group (\w+) stands still", (await self.cluster.health(host))[1]))
            for group in named - sealed:
                await self.cluster.order(host, "accept-damage", group)
                sealed.add(group)
            if not named and all(client.gone for room in self.rooms for client in room.clients):
                break
            await sleep(0.2)
        for room in self.rooms:
            untold = [client.name for client in room.clients if not client.gone]
            expect("every client is told of a cut-off", not untold, f"{room.name}: {untold}")

    async def play_again(self) -> None:
        """New matches take their places, for the faults that follow."""

        async def replace(old: Room) -> None:
            old.first_replay = await old.fetch_replay(None)
            role = next(key for key, room in rooms.items() if room is old)
            new = await Room(self.cluster, f"{old.name} again", old.cast, **old.spec).open()
            rooms[role], rooms[new.name] = new, old

        await gather(*map(replace, self.rooms))
