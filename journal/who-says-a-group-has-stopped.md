# Only a survey says that a group has stopped

## The problem

A force-close aborts matches for good, and the cell does it by itself once two of a group's machines are destroyed. Each replica judged that from its own log.
A replica that had been replaced while it was cut off still named its old voters, so it had 12 of 12 matches aborted that had two intact disks ([the bug](bugs/a-replaced-replica-force-closed-a-group.md)).

## Options

| Option | What happened |
|---|---|
| Compare the replicas' views in the control plane, and take the best log's | Not built. A view has no log position, and members change within a term. It would need a new field, which cells of format 3 and 4 lack, and `accept-damage` would still believe one replica |
| An active replica surveys on the side, and stays in Raft | Not built. It is a second recovery, beside the one that the model checks |
| **An active replica that suspects so leaves Raft, and surveys as after a restart** | Chosen. It deletes the guess, and reuses the path that a reboot takes anyway |
| As well, force-close only if every view is doomed | Built, and taken out. A replaced replica that suspects nothing then blocks a rightful force-close |
| Instead, have a leaderless replica survey after some seconds | Not built. Slow disks make elections that long, and the surveys could keep interrupting them |

The second rule had hidden a race: a verdict could outlive the return of a host that its survey had passed over. So a verdict now lapses when such a host is heard,
and the control plane believes none from a host that still takes an answering host for lost.

## What was not changed

`undo-outranks-a-later-loss` could be answered truthfully with "in doubt" whenever a silent host might hide an undo and no majority answers.
But a lone host cannot tell a partition from two dead machines. So that answer would be given to every first `accept-loss` or `destroyed` in a cell of three that has lost two,
which is the documented procedure, and which hooks expect to succeed. Doubting only hosts that this process has never heard would miss the partition, and still hit every rebooted survivor.
The bug costs a repeated command and no turn, so it stays until there is a cure that tells the cases apart.
