"""What `run` does with the chart, from inside the cluster that `kubernetes` has started."""

import contextlib
import json
import os
import random
import socket
import socketserver
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, ClassVar

BOTS_PLAY_S = 270
WAIT_S = 400
SMALL = "settings.threads=1,host.settings.rooms_per_group=10,minReadySeconds=0"


def run(line: str, given: object = None) -> str:
    text = json.dumps(given) if given else None
    return subprocess.run(line.split(), input=text, stdout=subprocess.PIPE, text=True, check=True).stdout


def items(kind: str) -> dict[str, Any]:
    return {it["metadata"]["name"]: it for it in json.loads(run(f"kubectl get {kind} -o json"))["items"]}


def until(what: str, holds: Callable[[], object]) -> None:
    began = time.monotonic()
    while not holds():
        assert time.monotonic() < began + WAIT_S, f"never: {what}\n{run('kubectl get pods -o wide')}{cell()}"
        time.sleep(1)
    print(f"{time.monotonic() - began:3.0f} s: {what}", flush=True)


class Service(socketserver.BaseRequestHandler):
    """Passes each connection to a ready pod, as kube-proxy would."""

    ready: ClassVar[dict[str, str]] = {}

    def handle(self) -> None:
        def copy(source: socket.socket, sink: socket.socket) -> None:
            with contextlib.suppress(OSError):
                while data := source.recv(1 << 16):
                    sink.sendall(data)
                sink.shutdown(socket.SHUT_WR)

        with contextlib.suppress(OSError, IndexError):
            pod = socket.create_connection((random.choice(list(Service.ready.values())), 7000), timeout=1)
            pod.settimeout(None)
            threading.Thread(target=copy, args=(self.request, pod), daemon=True).start()
            copy(pod, self.request)

    @staticmethod
    def follow_endpoints() -> None:
        while True:
            slices = [it for name, it in items("endpointslices").items() if name.startswith("league-api")]
            ready = [it for one in slices for it in one["endpoints"] or [] if it["conditions"]["ready"]]
            Service.ready = {it["targetRef"]["name"]: it["addresses"][0] for it in ready}
            time.sleep(1)


service = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Service)
service.daemon_threads = True
url = f"https://127.0.0.1:{service.server_address[1]}"


def api(path: str, body: object = None) -> Any:
    key = Path("keys/api.keys").read_text().split()[0]
    post = ["--json", json.dumps(body)] if body else []
    line = ["curl", "-ksf", "--max-time", "5", "--oauth2-bearer", key, *post, url + path]
    return json.loads(subprocess.run(line, capture_output=True).stdout or "null")


def cell() -> tuple[list[int], list[str]]:
    it = api("/v1/cluster")
    return ([node["info"]["id"] for node in it["nodes"]], it["problems"]) if it else ([], [])


def upgrade(values: str) -> None:
    run(f"helm upgrade league ../helm --reuse-values --set {values}")


def await_cell(what: str, ids: list[int]) -> None:
    def is_rolled_out(it: Any) -> bool:
        counts = {it["status"].get(count, 0) for count in ("replicas", "readyReplicas", "updatedReplicas")}
        return counts == {it["spec"]["replicas"]} and it["status"]["observedGeneration"] == it["metadata"]["generation"]

    until(what, lambda: all(map(is_rolled_out, items("statefulsets").values())) and cell() == (ids, []))


def machine_of(pod: str) -> str:
    return str(items("pods")[pod]["spec"]["nodeName"])


def cut_power(machine: str) -> None:
    os.kill(int(Path(f"{machine}.pid").read_text()), 9)


def boot(number: int) -> None:
    """Its zone is its number modulo 3."""
    subprocess.run(["../helm/check/kubernetes", "..", str(number)], env=os.environ | {"STAGE": "boot"}, check=True)


def prepare() -> None:
    until("the machines are up", lambda: len(items("nodes")) == 12)
    default = {"name": "local", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
    local = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
    run("kubectl apply -f -", {"apiVersion": "storage.k8s.io/v1", "kind": "StorageClass", "metadata": default, **local})
    for name in items("nodes"):
        here = {"matchExpressions": [{"key": "kubernetes.io/hostname", "operator": "In", "values": [name]}]}
        spec = {
            "capacity": {"storage": "100Gi"},
            "accessModes": ["ReadWriteOnce"],
            "storageClassName": "local",
            "local": {"path": "/mnt"},
            "nodeAffinity": {"required": {"nodeSelectorTerms": [here]}},
        }
        volume = {"apiVersion": "v1", "kind": "PersistentVolume", "metadata": {"name": name}, "spec": spec}
        run("kubectl apply -f -", volume)
    for task in Service.follow_endpoints, service.serve_forever:
        threading.Thread(target=task, daemon=True).start()
    run("ironfield keys new keys --name league-api.default.svc")
    files = " ".join(f"--from-file={it}" for it in Path("keys").iterdir() if it.name != "authority.key")
    run(f"kubectl create secret generic ironfield-keys {files}")
    # The store has a machine of its own, which never dies.
    run("kubectl taint node machine-12 store=only:NoSchedule")
    run("kubectl label node machine-12 store=only")


def install(values: str, ids: list[int]) -> None:
    store = "store.nodeSelector.store=only,store.tolerations[0].key=store,store.tolerations[0].operator=Exists"
    run(f"helm install league ../helm --set {SMALL},store.hostNetwork=true,{store},{values}")
    await_cell("it is installed", ids)


def uninstall() -> None:
    run("helm uninstall league")
    until("every pod has gone", lambda: not items("pods"))


def play_through_scaling_an_upgrade_and_a_death() -> None:
    gateways, three, six = [101, 102, 103], [1, 2, 3], [1, 2, 3, 4, 5, 6]
    install("privateHosts=true,cells.0.gateways=3,host.ephemeral=true", three + gateways)
    named = json.dumps(api("/v1/matches", {"spec": {"seats": 2}})["passes"])
    assert {pod for pod, address in Service.ready.items() if f"{address}:" in named} == {
        f"league-0-gateway-{index}" for index in range(3)
    }, named

    Path("hosts").write_text(url + "\n")
    line = (
        f"ironfield league ../workloads/steady.toml --set matches.0.count=60 --set duration_s={BOTS_PLAY_S} "
        "--set cluster.transport=udp --set expect={} --shard 0/1 --hosts hosts --keys keys --out results "
        f"--start-at {int(time.time()) + 14} --ramp-s 11"
    )
    with open("bots.log", "w") as log:
        bots = subprocess.Popen(line.split(), stdout=log, stderr=log)
    time.sleep(15)
    run("kubectl scale statefulset league-0-host --replicas=6")
    await_cell("it has grown", six + gateways)
    upgrade("cells.0.image=ironfield-next:0.1.0")
    await_cell("every node has restarted on the new image, and it has kept its size", six + gateways)

    dead, died_at = machine_of("league-0-host-1"), time.time()
    cut_power(dead)
    time.sleep(5)
    run(f"kubectl delete node {dead}")
    boot(int(dead.split("-")[1]) + 12)
    until(
        "the dead machine's pod has gone",
        lambda: items("pods").get("league-0-host-1", {}).get("spec", {}).get("nodeName") != dead,
    )
    await_cell("another machine has taken its place", six + gateways)

    run("kubectl scale statefulset league-0-host --replicas=3")
    await_cell("it has shrunk", three + gateways)
    assert not [it["message"] for it in items("events").values() if it["reason"] == "FailedPreStopHook"]
    assert bots.poll() is None, "the bots stopped too soon"
    bots.wait()
    fault = f'kind = "power_loss"\nmachines = []\nnodes = [2]\nat_unix_s = {died_at}\n'
    Path("faults.toml").write_text(f"err_ms = 500\n[[fault]]\n{fault}")
    merge = "ironfield league merge results --faults faults.toml --out merged"
    subprocess.run(merge.split(), check=True)


def rotate_keys() -> None:
    for step in "add", "use", "retire":
        for kind in "authority", "ticket":
            run(f"ironfield keys rotate keys {kind} {step}")
        print(step, run("../helm/update-keys league keys").splitlines()[-1], flush=True)
        assert cell() == ([1, 2, 3, 101, 102, 103], [])
    for pod in Service.ready:
        assert "certificate" not in run(f"kubectl logs {pod} -c ironfield").lower(), f"{pod} has refused a peer"
    uninstall()


def keep_volumes() -> None:
    # The store still has the first cell's archive, so this is another.
    install("cells.1.hosts=3", [1001, 1002, 1003])
    for hosts in 4, 3, 4, 3:
        upgrade(f"cells.1.hosts={hosts}")
        await_cell(f"it has {hosts} hosts", list(range(1001, 1001 + hosts)))

    match = api("/v1/matches", {"spec": {"start_timeout_s": 0, "abandon_after_s": 3600}})["status"]["id"]

    def turns() -> int:
        status = api(f"/v1/matches/{match}")
        return int(status["room"]["turns"]) if status else 0

    dead, held = machine_of("league-1-host-0"), items("pods")["league-1-host-2"]["metadata"]["uid"]
    cut_power(dead)
    upgrade("host.settings.linger_s=62")
    until(
        "a rollout has begun beside a dead host",
        lambda: "deletionTimestamp" in items("pods")["league-1-host-2"]["metadata"],
    )
    until("the Service has left the dead host out", lambda: "league-1-host-0" not in Service.ready)
    until("the match answers", turns)
    before = turns()
    until("it has played on", lambda: turns() > before + 150)
    assert items("pods")["league-1-host-2"]["metadata"]["uid"] == held, "a second host was stopped"
    assert items("poddisruptionbudgets")["league-1-host"]["status"]["disruptionsAllowed"] == 0
    boot(int(dead.split("-")[1]))
    await_cell("the machine is back, and the rollout has finished", [1001, 1002, 1003])
    uninstall()
    assert len(items("persistentvolumeclaims")) == 5


def accept_every_option() -> None:
    """No machine has this label, so the API server only checks these objects."""
    values = (
        "cells.0.hosts=3,"
        "cells.7.hosts=3,cells.7.gatewaysMax=9,cells.7.settings.region=eu,settings.etcd={https://a,https://b},"
        "environmentSecret=aws,host.storageClassName=fast,host.nodeSelector.pool=none,gateway.nodeSelector.pool=none,"
        "store.storageClassName=fast,store.nodeSelector.pool=none"
    )
    run(f"helm install other ../helm --set {values}")
    until("a release with two cells has its pods", lambda: len(items("pods")) == 8)


for scene in prepare, play_through_scaling_an_upgrade_and_a_death, rotate_keys, keep_volumes, accept_every_option:
    scene()
