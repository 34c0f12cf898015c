# The control plane's decisions are in cores

**The problem.** An independent review counted about 3,000 lines in the API and the membership crate that decided whether a match fits, whether a host may go and who is in the cluster.
They read clocks between RPCs, so no seed reached them. Thirty of the API's files imported each other through `Node`.

**What it is now.** `core/control` judges loads and reports, and `core/membership` merges views. They are two crates because every server crate needs the second,
and should not wait for `core/host` to compile. `Node` holds parts that do not know it, and only `start.rs` names both it and the routes. The recorded layouts did not change.

| Choice | The other way | Why not |
|---|---|---|
| The core has checks, and the API keeps the `async` sequences that call them | State machines that return RPCs as effects | Each sequence is a few calls long, and would become a table of states |
| A view is told the wall clock before each change | A parameter on every merge | It only bounds versions, and every caller would have carried it |
| An inquiry takes a summary of the archives' testimony | Depending on the archive's core | The simulator's hosts have no such testimony to give |

**In the simulator,** the operator builds the same evidence from its hosts' overviews.

- It decommissions a host by the real steps, which now include the drain.
- `AskToDrain` is refused as `admin drain` would be. The older `Drain` still cannot be, like a stop signal, or the seeds would lose faults.
- A run with no lasting fault ends only once `health` passes, but for recent elections. We first only looked. Of 182 such runs, 171 passed as they ended, eight had recent elections,
  and three ended on a loss that they were meant to report. So this costs one check at the end of a run.

We had meant to delete the operator's own idea of a whole cell. It stays, because it must also judge a cell with a lasting fault, where `health` rightly never passes.
We had also forgotten that a host stays given up after `accept-loss`: `health` said so, and the operator now takes it back.

**What no seed reaches:** admission, membership, retirement, dead gateways, and the checks on keys, clocks, loads and archive folders. The simulator has no gossip and no processor times.
Those have unit tests, or tests on real processes.
