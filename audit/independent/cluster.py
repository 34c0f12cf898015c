"""Real hosts, the ways to harm them, and their HTTP API as docs/api.md describes it."""

import asyncio
import http.client
import json
import os
import random
import re
import shutil
import socket
import ssl
import subprocess
import tempfile
from itertools import count
from pathlib import Path

from record import expect, now

HOSTS = []  # The hosts of the cell. The script fills it in, and takes out those that it retires.
GATEWAY = 9


def free_ports(how_many):
    """Below the kernel's own range, so that nothing takes a port while its host is down."""
    while True:
        first = random.SystemRandom().randrange(10_000, 30_000)
        try:
            for port in range(first, first + how_many):
                socket.create_server(("127.0.0.1", port)).close()
            return first
        except OSError:
            pass


class Cluster:
    def __init__(self, binary, folder, tls):
        self.binary, self.folder, self.processes = binary, folder, {}
        self.keys, self.ports = folder / "keys", free_ports(4 * GATEWAY + 4)
        subprocess.run([binary, "keys", "new", self.keys], check=True, capture_output=True)
        self.key = subprocess.check_output([binary, "keys", "show", self.keys], text=True).strip()
        self.tls = ssl.create_default_context(cafile=self.keys / "trust.pem") if tls else None
        self.rota = (HOSTS[turn % len(HOSTS)] for turn in count())
        self.key_holders = []  # the hosts that held the idempotency keys when the cell was new
        self.memory = Path(tempfile.mkdtemp(prefix="ironfield-audit-", dir="/dev/shm"))

    def address(self, host, service):
        return f"127.0.0.1:{self.ports + 4 * host + ('peer', 'api', 'tcp', 'tls').index(service)}"

    def data(self, host):
        return self.folder / f"disk{host}" / "data"  # Its archive is beside it, on the same "disk".

    def backup(self, host):
        return self.folder / f"disk{host}-backup"

    def archive(self, host):
        return self.data(host).parent / "archive"

    def spawn(self, name, *arguments):
        environment = os.environ | {"RUNTIME_DIRECTORY": str(self.memory / str(name))}
        with open(self.folder / f"{name}.log", "a") as log:
            print(f"--- started at t={now():.0f}", file=log, flush=True)
            self.processes[name] = subprocess.Popen(
                [self.binary, *map(str, arguments)], stdout=log, stderr=log, cwd=self.folder, env=environment)

    def start(self, host, *more_flags, data=None):
        self.data(host).parent.mkdir(exist_ok=True)
        flags = [f"--peer={p}@{self.address(p, 'peer')}@{self.address(p, 'api')}" for p in HOSTS]
        flags += [f"--{service}={self.address(host, service)}" for service in ("api", "tcp")]
        if self.tls:
            flags.append(f"--tls={self.address(host, 'tls')}")
        if host != GATEWAY:  # Small groups, so that a few hundred matches have many sets of replicas.
            flags += [f"--peer-address={self.address(host, 'peer')}", "--rooms-per-group=20",
                      f"--archive={self.archive(host)}"]
        self.spawn(host, "gateway" if host == GATEWAY else "host", "--id", host, "--keys", self.keys,
                   "--data", data or self.data(host), "--plaintext", "--threads=1",
                   f"--fault-socket={self.folder}/{host}.sock", *flags, *more_flags)

    async def kill(self, *hosts):
        for host in hosts:
            self.processes[host].kill()
        for host in hosts:
            await asyncio.to_thread(self.processes[host].wait)

    async def terminate(self, host):
        self.processes[host].terminate()
        return await asyncio.to_thread(self.processes[host].wait)

    def reboot(self, *hosts):
        """Clears the memory of these stopped hosts' machines, and with it their restart markers."""
        for host in hosts:
            shutil.rmtree(self.memory / str(host), ignore_errors=True)

    def stop(self):
        for process in self.processes.values():
            process.kill()
            process.wait()
        shutil.rmtree(self.memory)

    async def switch(self, command, *hosts):
        async def one(host):
            reader, writer = await asyncio.open_unix_connection(self.folder / f"{host}.sock")
            writer.write(f"{command}\n".encode())
            answer = await reader.readline()
            writer.close()
            assert answer == b"ok\n", f"host {host} answered {command} with {answer}"
        await asyncio.gather(*map(one, hosts))

    async def copy_disk(self, host):
        # The host is running, so a file may vanish under cp. Such a backup is fair game.
        copy = ["cp", "-aT", self.data(host).parent, self.backup(host)]
        await asyncio.to_thread(subprocess.run, copy, capture_output=True)

    async def replace_disk(self, host, backup):
        await asyncio.to_thread(shutil.rmtree, self.data(host).parent)
        if backup:
            self.backup(host).rename(self.data(host).parent)

    def corrupt(self, host, chance, folder=None):
        """Flips three bits in each file under `folder`, or else on the whole disk."""
        for path in sorted((folder or self.data(host).parent).rglob("*")):
            if path.is_file() and path.parent != self.data(host):
                with open(path, "r+b") as file:
                    used = len(file.read().rstrip(b"\0"))
                    for _ in range(3 if used else 0):
                        file.seek(place := chance.randrange(used))
                        byte = file.read(1)[0]
                        file.seek(place)
                        file.write(bytes([byte ^ 0x10]))

    async def admin(self, host, *words):
        command = [self.binary, "admin", *words, f"--url=http://{self.address(host, 'api')}", f"--key={self.key}"]
        return await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)

    async def health(self, host):
        """Whether `ironfield admin health` exits with 0 at this host, and what it prints."""
        run = await self.admin(host, "health")
        return run.returncode == 0, run.stdout

    async def order(self, host, *words):
        run = await self.admin(host, *words)
        expect("an order that health asks for is taken", run.returncode == 0, f"{words}: {run.stderr}")

    async def healthy(self, after_two_losses=False):
        """Returns the moment that `admin health` passes, as an operator's script would. It waits 90 s at most.

        Only after two disks were lost together may that take `accept-damage --untraced`.
        """
        deadline = now() + 90_000
        while now() < deadline:
            host = next(self.rota)
            passes, said = await self.health(host)
            if passes:
                return True
            if after_two_losses and re.findall(r" \[(\w+)\]$", said, re.MULTILINE) == ["GroupsUntraced"]:
                await self.admin(host, "accept-damage", "--untraced")
            await asyncio.sleep(0.05)
        return False

    def request(self, host, method, path, body, headers, timeout):
        connection = http.client.HTTPConnection(self.address(host, "api"), timeout=timeout)
        kind = "vnd.ironfield.replay" if type(body) is bytes else "json"
        headers = {"Authorization": f"Bearer {self.key}", "Content-Type": f"application/{kind}", **headers}
        try:
            connection.request(method, path, json.dumps(body) if type(body) is dict else body, headers)
            answer = connection.getresponse()
            content = answer.read()
            is_json = "json" in answer.getheader("Content-Type", "")
            return answer.status, json.loads(content) if is_json else content
        except (OSError, http.client.HTTPException) as problem:
            return None, repr(problem)
        finally:
            connection.close()

    async def ask(self, host, method, path, body=None, headers={}, timeout=3):
        """One try. The status is None if there was no answer."""
        return await asyncio.to_thread(self.request, host, method, path, body, headers, timeout)

    async def insist(self, method, path, body=None, headers={}, host=None, timeout=3):
        """Retries what docs/api.md says is safe to retry."""
        deadline = now() + 60_000
        while True:
            status, answer = await self.ask(host or next(self.rota), method, path, body, headers, timeout)
            if status not in (None, 503) or now() > deadline:
                return status, answer
            host = None
            await asyncio.sleep(0.05)

    async def whole(self):
        """Waits, for 30 s at most, until every group has its leader and all its replicas."""
        deadline, nodes = now() + 30_000, len(HOSTS) + (GATEWAY in self.processes)
        while now() < deadline:
            status, view = await self.ask(next(self.rota), "GET", "/v1/cluster")
            if (status == 200 and [node["state"] for node in view["nodes"]] == ["ready"] * nodes
                    and all(g["leader"] and not g["behind"] + g["waiting_for"] for g in view["groups"])):
                return view
            await asyncio.sleep(0.2)
        return None

    async def without(self, host):
        """Waits, for 60 s at most, until every group has three replicas on other hosts."""
        deadline = now() + 60_000
        while now() < deadline:
            _, view = await self.insist("GET", "/v1/cluster")
            if all(len(g["replicas"]) == 3 and host not in g["replicas"] and not g["behind"] for g in view["groups"]):
                return True
            await asyncio.sleep(0.2)
        return False
