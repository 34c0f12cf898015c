"""Real nodes, each with a network namespace and a disk of its own, joined by a router that can drop packets.

Node N is 10.77.N.2, and the clients are party 100. Everything is encrypted. This module must run as the first
process of new network, mount and process namespaces, so that nothing outlives it.
"""

import asyncio
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
from collections import Counter, defaultdict
from contextlib import suppress
from itertools import permutations
from pathlib import Path

from record import note, now

HERE = Path(__file__).resolve().parent
CLIENTS, ETCD, BUCKET, NAME_SERVER, CACHE = 100, 101, 102, 103, 104
SWITCHES = ("slow_disk", "disk_full", "archive_down")


def address(party):
    return f"10.77.{party}.2"


def shell(script):
    subprocess.run(["bash", "-ec", script], check=True, stdout=subprocess.DEVNULL)


def plug(party):
    """Gives a party a new network stack, which remembers no connection."""
    inside = "" if party == CLIENTS else f"-n n{party}"
    if party != CLIENTS:
        shell(f"ip netns add n{party}")
    shell(f"""ip -n router link add v{party} type veth peer name e0 netns {1 if party == CLIENTS else f"n{party}"}
        printf 'addr add 10.77.{party}.1/24 dev v{party}\nlink set v{party} up\n' | ip -n router -batch -
        printf 'link set lo up\naddr add {address(party)}/24 dev e0\nlink set e0 up\nroute add default via 10.77.{party}.1\n' |
            ip {inside} -batch -""")


class Cell:
    SERVERS_ONE_WAY_MS = 2  # behind a delay line

    def __init__(self, binary, folder, hosts, gateways, flags, hosts_take_clients, real_disk, cells):
        self.binary, self.folder, self.flags, self.real_disk = binary, folder, flags, real_disk
        self.hosts, self.gateways = list(range(1, hosts + 1)), list(range(21, 21 + gateways))
        self.nodes, self.hosts_take_clients = self.hosts + self.gateways, hosts_take_clients
        self.processes, self.controls, self.doomed, self.rules, self.unplugged = {}, {}, set(), Counter(), set()
        self.routing, self.cells, self.services = asyncio.Lock(), range(cells), [ETCD] * (cells > 1) + [BUCKET]
        self.archive = "s3://bucket/league"
        self.cell_count, self.later_cells, self.closing, self.retired = cells, {}, set(), set()
        self.twins, self.name_of, self.bucket_port = {}, address, 9000
        self.flags_of, self.launcher, self.etcd_scheme, self.etcd_flags = defaultdict(list), [], "http", []
        self.joiners = set()  # the hosts that get their ids and settings from the cell
        self.is_plaintext, self.data_of = False, defaultdict(lambda: "data")
        self.keys, self.memory = folder / "keys", folder / "memory"
        names = [f"--name={address(node)}" for node in (*range(1, 23), CACHE)]
        subprocess.run([binary, "keys", "new", self.keys, *names], check=True, capture_output=True)
        self.hand_out_keys()
        self.load, self.preload, self.delay_line, self.client_lag_ms = None, None, None, 0
        shell(f"""mount -t tmpfs none /run; mkdir /run/netns {self.memory}; mount -t tmpfs none {self.memory}
            ip link set lo up; ip netns add router; ip -n router link set lo up; ip -n router route add blackhole default
            ip netns exec router sysctl -q net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0""")
        for party in [CLIENTS, *self.services]:
            plug(party)
        for node in self.nodes:
            self.install(node)

    def install(self, node):
        plug(node)
        self.copy_keys(node)
        self.disk(node).mkdir()
        if not self.real_disk:
            shell(f"mount -t tmpfs -o size=8g none {self.disk(node)}")

    async def add_host(self):
        host = max(node for node in self.processes if node < 20) + 1
        await asyncio.to_thread(self.install, host)
        self.hosts.append(host)
        self.nodes.append(host)
        await self.start(host)
        return host

    async def add_gateway(self, gateway):
        await asyncio.to_thread(self.install, gateway)
        self.gateways.append(gateway)
        self.nodes.append(gateway)
        await self.start(gateway)

    def forget(self, host):
        """It has been removed, so nobody calls it or lists it as a peer."""
        self.hosts.remove(host)
        self.nodes.remove(host)

    def cell_of(self, node):
        return self.later_cells.get(node, node % self.cell_count)

    def id_of(self, node):
        """A twin is a party of its own, which runs under another node's id."""
        return self.twins.get(node, node)

    def hosts_of(self, cell):
        return [host for host in self.hosts if self.cell_of(host) == cell]

    def start_services(self):
        self.start_store()
        if ETCD in self.services:
            program = Path(subprocess.check_output(["scripts/tool", "etcd"], text=True).strip()).resolve()
            url = f"{self.etcd_scheme}://{address(ETCD)}:2379"
            flags = [f"--listen-client-urls={url}", f"--advertise-client-urls={url}", f"--data-dir={self.memory}/etcd"]
            self.spawn("etcd", "nsenter", f"--net=/run/netns/n{ETCD}", program, *flags, *self.etcd_flags)

    def start_store(self):
        (self.memory / "store/bucket").mkdir(parents=True, exist_ok=True)
        flags = [f"--data={self.memory}/store", f"--keys={self.keys}", f"--listen={address(BUCKET)}:{self.bucket_port}"]
        flags += ["--plaintext", "--access-key=id", "--secret-key=secret"] if self.archive.startswith("s3://") else []
        self.store = self.spawn("store", "nsenter", f"--net=/run/netns/n{BUCKET}", self.binary, "store", *flags)

    def objects(self):
        """The folder in which the store keeps the archive."""
        return self.memory / "store" / self.archive.removeprefix("s3://")

    def disk(self, node):
        return self.folder / f"disk{node}"

    def edge(self, node):
        at = address(node)
        return {"node": node, "tcp": f"{at}:7004", "tls": f"{at}:7002", "websocket": f"wss://{at}:7003"}

    # Keys

    def keys_of(self, node):
        return self.folder / f"keys{node}"

    def copy_keys(self, node):
        shutil.copytree(
            self.keys, self.keys_of(node), ignore=shutil.ignore_patterns("authority.key"), dirs_exist_ok=True
        )

    def hand_out_keys(self):
        """Gives the backend the API keys, and the clients the trust.pem, that the operator's folder has now."""
        self.key = {
            scope: subprocess.check_output(
                [self.binary, "keys", "show", self.keys, "--scope", scope], text=True
            ).strip()
            for scope in ("operator", "matchmaker", "read-only")
        }
        self.tls = ssl.create_default_context(cafile=self.keys / "trust.pem")

    # Processes

    def compile(self, name, *flags):
        subprocess.run(["cc", "-O2", "-Wall", *flags, "-o", self.folder / name, HERE / f"{name}.c"], check=True)
        return self.folder / name

    def spawn(self, name, *command):
        environment = os.environ | {
            "RUNTIME_DIRECTORY": str(self.memory / f"run{name}"),
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "id",
            "AWS_SECRET_ACCESS_KEY": "secret",
            "AWS_ENDPOINT": f"http://{address(BUCKET)}:9000",
        }
        with open(self.folder / f"{name}.log", "a") as log:
            print(f"--- started at t={now():.0f}", file=log, flush=True)
            # The kernel may share the cores out by session, and a machine's share should not be the recorder's too.
            where = {"cwd": self.folder, "env": environment, "start_new_session": True}
            return subprocess.Popen(list(map(str, command)), stdout=log, stderr=log, **where)

    async def start(self, node):
        if node in self.unplugged:
            await asyncio.to_thread(plug, node)
            self.unplugged.remove(node)
        at, is_host = address(node), node in self.hosts or node in self.joiners
        peers = {self.id_of(host): self.name_of(host) for host in self.hosts_of(self.cell_of(node))}
        flags = [f"--peer={host}@{name}:7001@{name}:7000" for host, name in peers.items()]
        if self.name_of(node) != at:
            flags += [f"--advertise={self.name_of(node)}", f"--advertise-clients={at}"]
        if ETCD in self.services:
            flags += [f"--etcd={self.etcd_scheme}://{address(ETCD)}:2379", f"--cell={self.cell_of(node)}"]
        if not is_host or self.hosts_take_clients:
            flags += [f"--tls={at}:7002", f"--udp={at}:7002", f"--websocket={at}:7003"]
        if self.is_plaintext:
            flags += ["--plaintext", f"--tcp={at}:7004"]
        if is_host:
            flags += [f"--peer-address={at}:7001", f"--archive={self.archive}", "--disk-reserve-mib=64", *self.flags]
        if not any(flag.startswith("--threads") for flag in flags):
            flags.append("--threads=1")
        flags.append(f"--id={self.id_of(node)}")
        if node in self.joiners:
            flags = [flag for flag in flags if not flag.startswith(("--id=", "--peer=", "--archive=", "--etcd=", "--cell="))]
            flags += [f"--join={address(gateway)}:7000" for gateway in self.gateways]
        shim = ["env", f"LD_PRELOAD={self.preload}", f"DISK_RULES={self.disk_rules(node)}"] if self.preload else []
        started = now()
        self.processes[node] = self.spawn(
            node,
            "nsenter",
            f"--net=/run/netns/n{node}",
            *self.launcher,
            *shim,
            self.binary,
            "host" if is_host else "gateway",
            "--keys",
            self.keys_of(node),
            "--data",
            self.disk(node) / self.data_of[node],
            f"--api={at}:7000",
            f"--fault-socket={self.memory}/{node}.sock",
            *flags,
            *self.flags_of[node],
        )
        self.processes[node].started = started

    def watch(self):
        """Writes down the nodes that have exited unasked, and returns them."""
        dead = [n for n, p in self.processes.items() if p not in self.doomed and p.poll() is not None]
        for node in dead:
            self.doomed.add(self.processes[node])
            self.note_exit(node, self.processes[node], now(), None)
        return dead

    def note_exit(self, node, process, began, asked):
        words = ""
        if process.returncode not in (0, -signal.SIGKILL):
            words = (self.folder / f"{node}.log").read_text(errors="replace").strip().rpartition("\n")[2][-300:]
        details = {"code": process.returncode, "asked": asked, "started": process.started, "words": words}
        note("exit", began, until=now(), node=node, **details)

    async def stop(self, node, how=signal.SIGKILL):
        self.watch()
        process, began = self.processes[node], now()
        if process in self.doomed:
            return
        self.doomed.add(process)
        process.send_signal(how)
        while process.poll() is None and now() - began < 40_000:
            await asyncio.sleep(0.005)
        self.note_exit(node, process, began, how.name)
        process.kill()
        process.wait()

    def signal(self, node, how):
        self.processes[node].send_signal(how)

    async def switch(self, node, command, patience=1.0):
        """One connection to each process keeps its commands in order, even while it is frozen."""
        process = self.processes[node]
        try:
            async with asyncio.timeout(patience):
                if process not in self.controls:
                    self.controls[process] = (
                        *await asyncio.open_unix_connection(self.memory / f"{node}.sock"),
                        asyncio.Lock(),
                    )
                reader, writer, lock = self.controls[process]
                writer.write(f"{command}\n".encode())

            async def answer():
                async with lock:
                    try:
                        return await reader.readline() == b"ok\n"
                    except OSError:
                        return False

            return await asyncio.wait_for(asyncio.shield(answer()), patience)
        except (OSError, TimeoutError):
            return False

    async def cut_power(self, node):
        """Unsynced writes, the restart marker and every connection are gone, and nobody is told."""
        await self.switch(node, "power_loss", 3)
        self.signal(node, signal.SIGSTOP)  # One that is still starting would find its address gone, and exit.
        await asyncio.to_thread(shell, f"ip -n router link del v{node}; ip netns del n{node}")
        self.unplugged.add(node)
        await self.stop(node)
        self.reboot(node)

    def reboot(self, node):
        shutil.rmtree(self.memory / f"run{node}", ignore_errors=True)

    # Disks

    def let_disks_fail(self):
        """Nodes that start from now on obey their `disk_rules`."""
        self.preload = self.compile("failing_disk", "-shared", "-fPIC")

    def disk_rules(self, node):
        return self.memory / f"rules{node}"

    async def back_up(self, node):
        # The node may be running, so a file may vanish under cp. Such a backup is fair game.
        copy = f"rm -rf {self.memory}/backup{node}; cp -aT {self.disk(node)} {self.memory}/backup{node} 2>/dev/null || true"
        await asyncio.to_thread(shell, copy)

    async def replace_disk(self, node, backup):
        restore = f"; cp -aT {self.memory}/backup{node} {self.disk(node)}" if backup else ""
        await asyncio.to_thread(shell, f"find {self.disk(node)} -mindepth 1 -delete{restore}")

    async def fill_disk(self, node, full, left=65536):
        size = max(4096, shutil.disk_usage(self.disk(node)).used + left) if full else "8g"
        await asyncio.to_thread(shell, f"mount -o remount,size={size} {self.disk(node)} 2>/dev/null || true")

    def damage(self, node, how, chance, share):
        """Harms that share of the files of the log and the segments. The node may be running."""
        for path in sorted(self.disk(node).rglob("*")):
            old = self.memory / f"backup{node}" / path.relative_to(self.disk(node))
            with suppress(OSError):
                if not path.is_file() or path.parent == self.disk(node) / "data" or chance.random() > share:
                    continue
                used = len(path.read_bytes().rstrip(b"\0"))
                if how == "lose_files":
                    path.unlink()
                elif how == "old_files":
                    shutil.copyfile(old, path)
                elif used:
                    with open(path, "r+b") as file:
                        file.seek(place := chance.randrange(used))
                        byte = file.read(1)[0]
                        file.seek(place)
                        if how == "tear":
                            file.truncate() if chance.random() < 0.5 else file.write(bytes(min(used - place, 4096)))
                        else:
                            file.write(bytes([byte ^ 1 << chance.randrange(8)]))

    # The network

    def use_names(self):
        """Nodes that start from now on know each other by name. The mounts are seen only in our own namespace."""
        plug(NAME_SERVER)
        inside = ["nsenter", f"--net=/run/netns/n{NAME_SERVER}", sys.executable, "-B", HERE / "name_server.py"]
        server = subprocess.Popen(inside, stdout=subprocess.PIPE)
        assert server.stdout.readline() == b"up\n", "the name server did not start"
        for name, text in {"resolv.conf": f"nameserver {address(NAME_SERVER)}", "nsswitch.conf": "hosts: dns"}.items():
            (self.memory / name).write_text(text + "\n")
            shell(f"mount --bind {self.memory / name} /etc/{name}")
        self.name_of = "node{}.test".format

    def add_distance(self, client_lag_ms):
        """Sends every packet that the router does not drop through delay_line.c."""
        command = ["nsenter", "--net=/run/netns/router", self.compile("delay_line")]
        self.delay_line = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        assert self.delay_line.stdout.readline() == b"up\n", "the delay line did not start"
        shell("""ip -n router link set far txqueuelen 20000 up; ip -n router route add default dev far table 100
            ip -n router rule add pref 30000 not iif far table 100""")
        self.client_lag_ms = client_lag_ms
        self.delay(permutations(self.nodes, 2), self.SERVERS_ONE_WAY_MS)
        self.delay([path for node in self.nodes for path in ((CLIENTS, node), (node, CLIENTS))], client_lag_ms // 2)

    def delay(self, paths, ms, lost_per_mille=0, size_max=0):
        self.delay_line.stdin.write("".join(f"{a} {b} {ms} {lost_per_mille} {size_max}\n" for a, b in paths).encode())

    async def drop(self, paths, change, port=None):
        """Starts (1) or stops (-1) dropping, in silence, what goes along each (from, to)."""
        ports = [f" ipproto tcp {end} {port}" for end in ("sport", "dport")] if port else [""]
        async with self.routing:
            lines = []
            for rule in [f"from {address(a)} to {address(b)}{only} blackhole" for a, b in paths for only in ports]:
                self.rules[rule] += change
                if self.rules[rule] == (change > 0):
                    lines.append(
                        f"rule {'add' if change > 0 else 'del'} pref {list(self.rules).index(rule) + 1} {rule}\n"
                    )
            await asyncio.to_thread(
                subprocess.run, ["ip", "-n", "router", "-batch", "-"], input="".join(lines), text=True, check=True
            )

    async def throttle(self, node, kbit):
        how = (
            f"replace dev v{node} root tbf rate {kbit}kbit burst 20k latency 600ms" if kbit else f"del dev v{node} root"
        )
        await asyncio.to_thread(shell, f"tc -n router qdisc {how} 2>/dev/null || true")

    # The API

    async def http(self, node, method, path, body=None, headers={}, timeout=35, scope="operator"):
        """One try. The code is None if there was no whole answer."""
        kind = "vnd.ironfield.replay" if type(body) is bytes else "json"
        body = json.dumps(body).encode() if type(body) is dict else body or b""
        headers = {
            "Host": address(node),
            "Authorization": f"Bearer {self.key[scope]}",
            "Connection": "close",
            "Content-Type": f"application/{kind}",
            "Content-Length": len(body),
            **headers,
        }
        writer = None
        try:
            async with asyncio.timeout(timeout):
                tls = None if self.is_plaintext else self.tls
                reader, writer = await asyncio.open_connection(address(node), 7000, ssl=tls)
                writer.write(
                    f"{method} {path} HTTP/1.1\r\n{''.join(f'{k}: {v}{chr(13)}{chr(10)}' for k, v in headers.items())}\r\n".encode()
                    + body
                )
                first, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
                fields, content = dict(line.lower().split(": ", 1) for line in lines), b""
                if "content-length" in fields:
                    content = await reader.readexactly(int(fields["content-length"]))
                elif "transfer-encoding" in fields:
                    while size := int((await reader.readuntil(b"\r\n")).strip(), 16):
                        content += (await reader.readexactly(size + 2))[:-2]
                return int(first.split()[1]), json.loads(content) if "json" in fields.get(
                    "content-type", ""
                ) else content
        except (OSError, TimeoutError, asyncio.IncompleteReadError) as problem:
            return None, type(problem).__name__
        finally:
            if writer:
                writer.transport.abort()
