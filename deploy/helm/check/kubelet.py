"""Stands in for every machine's kubelet. It runs a pod's own commands, probe and hook as plain processes.

A volume is a folder, and a machine is a loopback address. So the mount paths, the pods' names and `0.0.0.0` are
replaced in each command. The image, the user and the limits are not imitated.
"""

import base64
import os
import re
import shutil
import socket
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from control_plane import ControlPlane, request

PODS = "/api/v1/namespaces/default/pods"


class Kubelet:
    def __init__(self, plane: ControlPlane, binary: Path, memory: Path) -> None:
        self.plane, self.binary, self.memory = plane, binary, memory
        self.machines: dict[str, str] = {}
        self.addresses: dict[str, str] = {}
        self.pods: dict[str, Any] = {}
        self.dead_machines: set[str] = set()
        self.is_running = True

    def add_machine(self, name: str, address: str, zone: str) -> None:
        self.machines[name] = address
        room = {"cpu": "16", "memory": "64Gi", "pods": "10"}
        status = {"allocatable": room, "addresses": [{"type": "InternalIP", "address": address}]}
        metadata = {"name": name, "labels": {"topology.kubernetes.io/zone": zone}}
        assert self.plane.call("POST", "/api/v1/nodes", {"metadata": metadata, "status": status})[0] == 201

    def run(self) -> None:
        while self.is_running:
            for name, claim in self.plane.items("persistentvolumeclaims").items():
                if "volumeName" not in claim["spec"]:
                    spec = {"capacity": {"storage": "1Ti"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/"}}
                    self.plane.call("POST", "/api/v1/persistentvolumes", {"metadata": {"name": name}, "spec": spec})
            bound = {name: it for name, it in self.plane.items("pods").items() if "nodeName" in it["spec"]}
            self.addresses |= {name: self.machines[it["spec"]["nodeName"]] for name, it in bound.items()}
            known, self.pods = self.pods, {it["metadata"]["uid"]: it for it in bound.values()}
            for uid in self.pods.keys() - known.keys():
                threading.Thread(target=Pod(self, self.pods[uid]).run, daemon=True).start()
            time.sleep(0.3)


class Pod:
    def __init__(self, kubelet: Kubelet, pod: Any) -> None:
        self.kubelet, self.plane, self.spec = kubelet, kubelet.plane, pod["spec"]
        self.name, self.uid, self.machine = pod["metadata"]["name"], pod["metadata"]["uid"], self.spec["nodeName"]
        self.address = kubelet.machines[self.machine]
        self.volumes = {it["name"]: self.make_volume(it) for it in self.spec["volumes"]}
        self.was_ready: bool | None = None

    def make_volume(self, volume: Any) -> Path:
        folder: Path = self.plane.work / self.uid / volume["name"]
        if "persistentVolumeClaim" in volume:
            folder = self.plane.work / volume["persistentVolumeClaim"]["claimName"]
        elif "hostPath" in volume:
            folder = self.kubelet.memory / self.machine
        folder.mkdir(0o700, parents=True, exist_ok=True)
        if "secret" in volume:
            (folder / "..data").mkdir()
            for name, data in self.plane.items("secrets")[volume["secret"]["secretName"]]["data"].items():
                (folder / "..data" / name).write_bytes(base64.b64decode(data))
                (folder / "..data" / name).chmod(volume["secret"]["defaultMode"])
                (folder / name).symlink_to(f"..data/{name}")
        elif "projected" in volume:
            account = f"/api/v1/namespaces/default/serviceaccounts/{self.spec['serviceAccountName']}/token"
            (folder / "token").write_text(self.plane.call("POST", account, {"spec": {}})[1]["status"]["token"])
            shutil.copy(self.plane.authority, folder / "ca.crt")
        return folder

    def spawn(self, container: Any, command: list[str]) -> subprocess.Popen[bytes]:
        mounts = {it["mountPath"]: str(self.volumes[it["name"]]) for it in container["volumeMounts"]}
        env = {
            "PATH": f"{self.kubelet.binary.parent}:{os.environ['PATH']}",
            "KUBERNETES_SERVICE_HOST": "127.0.0.1",
            "KUBERNETES_SERVICE_PORT": str(self.plane.port),
            "RUNTIME_DIRECTORY": mounts.pop("/dev/shm", str(self.kubelet.memory / self.uid)),
        }

        def look_up(name: re.Match[str]) -> str:
            while name[1] not in self.kubelet.addresses:
                time.sleep(0.1)
            return self.kubelet.addresses[name[1]]

        def localise(text: str) -> str:
            text = re.sub(r"\$\$|\$\((\w+)\)", lambda it: env.get(it[1], it[0]) if it[1] else "$", text)
            text = re.sub(r"([\w-]+)\.[\w-]+\.default\.svc", look_up, text)
            return re.sub("|".join(mounts), lambda it: mounts[it[0]], text).replace("0.0.0.0", self.address)

        fields = {"metadata.name": self.name, "metadata.namespace": "default", "spec.nodeName": self.machine}
        fields["status.hostIP"] = self.address
        for it in container.get("env", []):
            source = it.get("valueFrom")
            if source and "resourceFieldRef" in source:
                request = container.get("resources", {}).get("requests", {}).get("cpu", "0")
                env[it["name"]] = request[:-1] if request.endswith("m") else str(1000 * int(request))
                continue
            env[it["name"]] = fields[source["fieldRef"]["fieldPath"]] if source else localise(it.get("value", ""))
        return self.plane.spawn(self.name, [localise(word) for word in command], env)

    def report(self, is_ready: bool) -> None:
        if is_ready != self.was_ready:
            self.was_ready, now = is_ready, time.strftime("%FT%TZ", time.gmtime())
            ready = {"type": "Ready", "status": str(is_ready), "lastTransitionTime": now}
            # A Service takes no loopback address. Nothing dials this one.
            status = {"phase": "Running", "conditions": [ready], "podIP": "192.0.2." + self.address.split(".")[3]}
            self.plane.call("PATCH", f"{PODS}/{self.name}/status", {"status": status})

    def passes(self, probe: Any) -> bool:
        if get := probe.get("httpGet"):
            return bool(request("GET", f"{get['scheme']}://{self.address}:{get['port']}{get['path']}")[0] == 200)
        with socket.socket() as client:
            return client.connect_ex((self.address, probe["tcpSocket"]["port"])) == 0

    def is_wanted(self) -> bool:
        pod = self.kubelet.pods.get(self.uid)
        return pod is not None and "deletionTimestamp" not in pod["metadata"]

    def run(self) -> None:
        for container in self.spec.get("initContainers", []):
            assert self.spawn(container, container["command"]).wait() == 0
        [container] = self.spec["containers"]
        command, probe = container["command"] + container["args"], container["readinessProbe"]
        process = self.spawn(container, command)
        while self.is_wanted():
            if not self.kubelet.is_running:
                return
            if self.machine in self.kubelet.dead_machines:
                process.kill()
            elif process.poll() is not None:
                process = self.spawn(container, command)
            self.report(self.passes(probe))
            time.sleep(0.3)
        hook_command = container["lifecycle"]["preStop"]["exec"]["command"] if "lifecycle" in container else ["true"]
        hook = self.spawn(container, hook_command)
        while hook.poll() is None and process.poll() is None:
            time.sleep(0.1)
        if hook.poll() is None:
            os.killpg(hook.pid, 9)
        process.terminate()
        process.wait()
        self.plane.call("DELETE", f"{PODS}/{self.name}", {"gracePeriodSeconds": 0, "preconditions": {"uid": self.uid}})
