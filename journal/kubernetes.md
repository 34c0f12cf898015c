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
