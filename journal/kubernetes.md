# Kubernetes

## What may hold a restart back

An independent review restarted one host of three beside a dead one, and every match stood still. Both survivors had answered `/readyz` with 200.

| Option | Why not, or why |
|---|---|
| A host is ready only if it can be spared | One dead host takes the whole cell out of its Service. A StatefulSet with parallel pods also deletes the first pod of a rollout, ready or not |
| The same, with a Service that lists unready pods | A third of the requests go to the dead host |
| `OrderedReady`, which waits for every pod | No first host is ever ready alone, when a cell is new or has lost power |
| **Readiness means caught up, a budget stops evictions, and a hook waits for `drain`** | The cell itself decides, with the check that already keeps two drains apart |

The hook can wait only for the grace period, so that is an hour.

## Scaling down or restarting

A pod is not told why it is deleted. A mounted ConfigMap can be a minute old and misses `kubectl scale`, so the hook reads its StatefulSet.
The first draft deleted volumes on scaling down, which would have made `kubectl scale --replicas=0` erase a cell. They are kept, and a pod empties one
only if its host has been removed.

## Real kubelets

The check used to imitate a kubelet. A real one found five faults in the chart, so the check now runs real kubelets, containerd and runc in a user namespace.

| Fault | Cure | What else was weighed |
|---|---|---|
| Rotating keys split the cell for 25 s, since `health` in a pod passed before any pod had a new key | `update-keys` waits until every pod has the files, and only then asks `health` | A fingerprint for `health`. It would not cover the store's pod, and an operator could leave it out |
| A pod with a local volume never left a dead machine | `host.ephemeral` | Deleting the claim by ourselves needs a controller |
| `helm upgrade` fought with `kubectl scale` | Without `hosts`, the chart reads the present number | Leaving `replicas` out starts a new cell with one host |
| Each good decommission logged `FailedPreStopHook` | The container outlives its process until Kubernetes stops it | |
| A bad image reached every cell at once | An image for each cell | |

In one run on a busy machine, 300 players behind three gateways played through growth from three hosts to six, a restart of all nine nodes, a machine's death and a return to three.
No promise broke, and the failover's longest gap was 244 ms. The dead machine's pod moved 49 s after its Node was deleted, of which 42 were Kubernetes' wait to delete the pod.

We first expected the pod to move to any free machine. It stayed `Pending` until its own zone had one, which is what the spread over zones asks for.

## Settings that are off

| Setting | Gains | Why it is off |
|---|---|---|
| `privateHosts` | No pass names a machine that holds replicas | Each cell then needs two more machines, as gateways |
| `host.ephemeral` | A dead machine's pod moves by itself | Deleting most of a cell's pods at once would lose their live matches |
| `store.hostNetwork` | Hosts reach the store where machines cannot reach pods | The store takes a port of its machine |
