# The control plane's layers, and its simulation

**The problem.** Half of the server was outside the simulator. `server/api` had 77 files in one circle of imports, and any of them could add methods to `Node`.
Whether a match exists, and whether a host may be removed, were tested only on real processes, one hand-written story at a time.

## Two cores

Capacity, health, draining, removal and a pass's edges went to `core/control`. The view of membership went to a second core, `core/membership`.
One core would have made `server/net`, and so every crate with a socket, depend on `core/host`, and be rebuilt after each change to it.

## Five crates

Each layer has its own state, and keeps the layer below in an `Arc`. An RPC names the layer that serves it. A call to the node's own address is served directly, so a layer can make only the calls that it or a lower one serves, and the compiler checks that.

A layer dereferences to the one below. Explicit fields (`self.matches.cell.peers`) would show more, but would have changed most lines of 14,000 while others were working in them. The walls hold either way.

`scripts/import-cycles` now counts the files in circles for every crate, and refuses a rise.

## The simulation

We chose to replace the I/O under the real API, and not to teach the existing simulator the control core's verdicts. A false 404 arises between a leader's answer, the store's and the code that combines them, which no core holds.

| Replaced | By |
|---|---|
| The clock | Tokio's paused clock |
| Connections between APIs | Calls to the other node's real router, which are delayed, dropped, repeated, or delivered up to 15 s after they have failed |
| The bucket | `object_store`'s store in memory, with delays, outages and lost answers |
| The replica thread and its disk | A loop that steps the real core every 5 ms |
| The edge | One to which nobody connects |

A crashed process's tasks cannot be picked out of the one runtime. They run on, cut off from the network, the store and the core, and the next run gets a copy of their files.

**A wrong guess.** We expected one thread and a paused clock to make a seed repeat. Three runs of one seed had 7, 9 and 9 crashes. Work on blocking threads finished in a different order, and `select!` draws its own random numbers.
The simulation now does blocking work on its own thread, and every `select!` in those crates is biased.

A seed plays 90 s of faults, in about 5 s of processor time. With the eight fixed seeds, three bugs were planted in turn:

| Planted bug | Seeds that found it |
|---|---|
| A match that the store cannot be asked about gets a 404 | 8 |
| A stopped host is removed while groups count on it | 2 |
| A match is remembered for longer than it lingers | 8 |

The first sweep, of 160 seeds, found no bug in the server.

The store has since been given [more faults](simulated-store-faults.md).

**Not simulated:** players, gateways, etcd and other cells, lost or restored disks, TLS and HTTP's framing, the audit, and older formats.
