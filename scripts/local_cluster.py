"""Starts servers on this machine and calls their API, for the scripts beside this file."""

import contextlib
import json
import os
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Mapping
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
IRONFIELD = Path(os.environ.get("IRONFIELD", ROOT / "target/release/ironfield")).resolve()

# Each host of a cell, with the addresses of its listeners by their flags. All have `api` and `peer-address`.
Layout = Mapping[int, Mapping[str, str]]


def fetch(request: urllib.request.Request, tls: ssl.SSLContext | None = None) -> bytes | None:
    """Returns the body of the answer, or None if the request failed."""
    with contextlib.suppress(OSError):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        with opener.open(request, timeout=10) as answer:
            return bytes(answer.read())
    return None


class Cluster:
    """New keys in `folder`, and processes that each have a log and a folder of their own under `machines`."""

    def __init__(self, folder: Path, *key_flags: str) -> None:
        self.folder, self.keys = folder, folder / "keys"
        subprocess.run([IRONFIELD, "keys", "new", self.keys, *key_flags], check=True, capture_output=True)
        self.trust = ssl.create_default_context(cafile=self.keys / "trust.pem")
        self.headers = {"Authorization": f"Bearer {self.api_key('operator')}", "Content-Type": "application/json"}

    def api_key(self, scope: str) -> str:
        return subprocess.check_output([IRONFIELD, "keys", "show", self.keys, "--scope", scope], text=True).strip()

    def log(self, name: str) -> Path:
        return self.folder / "machines" / f"{name}.log"

    def spawn(self, name: str, *command: object, piped: bool = False, **variables: Any) -> subprocess.Popen[bytes]:
        """Starts a process, which the caller must end. Its folder is the STATE that deploy/league asks for."""
        state = self.folder / "machines" / name
        state.mkdir(parents=True, exist_ok=True)
        variables = {"RUNTIME_DIRECTORY": state, "STATE": state} | variables
        env = os.environ | {key: str(it) for key, it in variables.items()}
        with self.log(name).open("a") as log:
            stdin, stdout = (subprocess.PIPE, subprocess.PIPE) if piped else (subprocess.DEVNULL, log.fileno())
            return subprocess.Popen(list(map(str, command)), cwd=state, env=env, stdin=stdin, stdout=stdout, stderr=log)

    def host_command(self, host: int, cell: Layout) -> list[str]:
        """The command for one host of a cell with a static list of peers."""
        flags = [f"--{flag}={address}" for flag, address in cell[host].items()]
        flags += [f"--peer={it}@{cell[it]['peer-address']}@{cell[it]['api']}" for it in cell]
        return [str(IRONFIELD), "host", f"--id={host}", f"--keys={self.keys}", f"--data=data-{host}", *flags]

    def call(self, api: str, path: str, body: object = None) -> str:
        """Gets `path`, or posts `body` to it, and tries for some 20 s."""
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"https://{api}{path}", data, self.headers)
        for _ in range(100):
            if (answer := fetch(request, self.trust)) is not None:
                return answer.decode()
            time.sleep(0.2)
        logs = "".join(it.read_text()[-2000:] for it in sorted(self.folder.glob("machines/*.log")))
        raise SystemExit(f"{api} does not answer {path}:\n{logs}")
