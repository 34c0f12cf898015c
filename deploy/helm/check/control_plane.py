"""A real Kubernetes control plane on loopback, whose machines exist only as records."""

import json
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[3]
CONTROLLERS = "statefulset,disruption,garbagecollector,persistentvolume-binder,endpointslice"


def tool(name: str) -> str:
    return subprocess.check_output([ROOT / "scripts/tool", name], text=True).strip()


def until(what: str, is_so: Callable[[], object]) -> None:
    began = time.monotonic()
    while not is_so():
        assert time.monotonic() < began + 180, f"gave up waiting until {what}"
        time.sleep(0.3)
    print(f"{time.monotonic() - began:5.1f} s: {what}", flush=True)


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


def request(method: str, url: str, token: str = "", body: object = None) -> tuple[int, Any]:
    """Returns the status, which is 0 if nothing answers, and the body if it is JSON."""
    kind = "application/merge-patch+json" if method == "PATCH" else "application/json"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": kind}
    data = None if body is None else json.dumps(body).encode()
    https = urllib.request.HTTPSHandler(context=ssl._create_unverified_context())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), https)
    try:
        answer = opener.open(urllib.request.Request(url, data, headers, method=method), timeout=10)
    except urllib.error.HTTPError as refusal:
        answer = refusal
    except OSError:
        return 0, None
    return answer.status, json.load(answer) if "json" in answer.headers.get("Content-Type", "") else None


class ControlPlane:
    def __init__(self, work: Path) -> None:
        self.work, self.port = work, free_port()
        self.url, self.authority = f"https://127.0.0.1:{self.port}", work / "certs/apiserver.crt"
        self.processes: list[subprocess.Popen[bytes]] = []

    def spawn(self, log: str, command: list[str], env: dict[str, str] | None = None) -> subprocess.Popen[bytes]:
        with open(self.work / f"{log}.log", "ab") as out:
            process = subprocess.Popen(command, cwd=self.work, env=env, stdout=out, stderr=out, process_group=0)
        self.processes.append(process)
        return process

    def start(self) -> None:
        def run(name: str, flags: str) -> None:
            program = tool(name) if name == "etcd" else Path(tool("kube-apiserver")).resolve().with_name(name)
            self.spawn(name, [str(program), *flags.split()])

        etcd = f"http://127.0.0.1:{free_port()}"
        peers = f"http://127.0.0.1:{free_port()}"
        run("etcd", f"--listen-client-urls={etcd} --advertise-client-urls={etcd} --listen-peer-urls={peers}")
        subprocess.run(["openssl", "genrsa", "-out", "accounts.key"], cwd=self.work, check=True)
        (self.work / "tokens").write_text("admin,admin,1,system:masters\n")
        run(
            "kube-apiserver",
            f"--etcd-servers={etcd} --bind-address=127.0.0.1 --advertise-address=127.0.0.1 --secure-port={self.port} "
            "--endpoint-reconciler-type=none --cert-dir=certs --token-auth-file=tokens --authorization-mode=RBAC "
            "--service-account-issuer=check --service-account-key-file=accounts.key "
            "--service-account-signing-key-file=accounts.key --disable-admission-plugins=TaintNodesByCondition",
        )
        until("the API server is up", lambda: request("GET", f"{self.url}/readyz", "admin")[0] == 200)
        config = {
            "clusters": [{"name": "it", "cluster": {"server": self.url, "certificate-authority": str(self.authority)}}],
            "users": [{"name": "it", "user": {"token": "admin"}}],
            "contexts": [{"name": "it", "context": {"cluster": "it", "user": "it"}}],
            "current-context": "it",
        }
        (self.work / "kubeconfig").write_text(json.dumps(config))
        common = "--kubeconfig=kubeconfig --secure-port=0 --leader-elect=false"
        run("kube-controller-manager", f"{common} --controllers={CONTROLLERS}")
        run("kube-scheduler", common)

    def call(self, method: str, path: str, body: object = None) -> tuple[int, Any]:
        return request(method, self.url + path, "admin", body)

    def items(self, kind: str, api: str = "/api/v1") -> dict[str, Any]:
        """The objects of one kind, by name."""
        found = self.call("GET", f"{api}/namespaces/default/{kind}")[1]["items"]
        return {it["metadata"]["name"]: it for it in found}

    def helm(self, *arguments: str) -> None:
        command = [tool("helm"), "--kubeconfig=kubeconfig", "--namespace=default", *arguments]
        subprocess.run(command, cwd=self.work, check=True, stdout=subprocess.DEVNULL)
