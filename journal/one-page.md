# One page for what players feel

**Problem.** The alerts watched servers, not players. A partition paged for each node under two names. Late turns paged after three minutes, and only if a room fell behind the clock or an edge was
behind with its writes. No page said why. On [500 machines](thousand-machines.md), nearly all late turns came from stolen time, which no metric showed.

## What counts as suffering

| Option | Verdict |
|---|---|
| The share of rough player-minutes | Only a ticket. One stall spoils a whole minute, so a run of clean failovers looks like starvation. A standstill is counted only when it ends |
| The cell's share of late turns | Not built. One starved host of sixteen would vanish in it |
| The time that each node's players wait for late turns | Chosen, above 2%. Failovers every 25 s reached 0.05%, short freezes 7%, a starved host 15%, and slow disks 50% |

That misses what never leaves an edge or is lost after it. So a standstill counts too, and so do lost packets beside many rough minutes, and most players falling silent together.
The page needs five such evaluations among nine. One event, however bad, is in at most three.

## The cause

Every kind of evidence is a share of time or of packets, and the largest wins. A fixed order would not do: a starved host also has slow syncs, and a little stolen time is normal beside a broken disk.
Processor time is lost in three ways. A hypervisor's steal shows only in `/proc/stat`, a wait for a core only in `schedstat`, and a process that is stopped in neither, so a thread notes how long it oversleeps.

The cause is a label, so that pages can be routed by it. A label that changes makes a new alert, and restarts its `for`. So the rule counts evaluations itself, and reads its own cause back from `ALERTS`.

## The runs of `scripts/pages`

These used a debug build, Prometheus 2.42, and 40 players over UDP in each cell.

| Run | Result |
|---|---|
| Seven scenes on crowded cores, and all thirteen on eight of their own | All right but `no-uplink`, which paged nobody both times |
| That scene, mended, and then all thirteen | All right. Pages came after 42 to 72 s |
| Five scenes with 360 players each over TLS, at a load average of 120 | Three right. `failovers` and `lossy-uplink` paged for processor time |
| With the final rules: five scenes on crowded cores, and all thirteen | All right |

- We counted silent players where the edge times them out, at 16 s. The UDP transport gives up at 15 s, so one in forty was counted.
- In the run over TLS, threads waited for a core for up to 67% of the time. The page for `failovers` was thus true: its players waited 2.5 to 4.5%. That for `lossy-uplink` was wrong, since its turns
  still left on time. That fact now outweighs any share.
- An independent review found that the first count of silent players included bad tickets, which anybody can send.

## Limits

- Real steal, a pacer's limit and the death of all three hosts of one group are tested only on made-up series. The starved scene loses its core to a real-time process.
- A page for players who fell silent ends after about seven minutes, even if they cannot return: an empty cell looks like an idle one.
- A steady delay makes no turn late, and pages nobody. `SlowSaves` is its ticket.

## Names

`problems` stays a list of sentences, and `problem_names` stands beside it. Objects in place of the sentences would have broken every script that reads them.
All the archive's troubles share one name, because they reach `health` as sentences, also from older hosts.
