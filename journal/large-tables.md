# Large tables are kept in tablets

**The problem.** An independent review made 280,000 keyed creates in an hour. Every compaction of the key group then
held the replica thread for 130 ms, on all three hosts at once, and the failure timeout is 100 ms: there were up to 232
elections in 70 s. The thread visited every key to expire it, encoded them all into the checkpoint, and copied those
24 MB into a batch of the log. The ids of released matches, which a group keeps for two hours, had the same fault.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Skip the checkpoint if no key has changed | A busy cell changes some in every interval. |
| Encode a shared copy on a job's thread | The 24 MB still go into one sync, behind which every turn of three hosts waits. A returning host still decodes them on its replica thread. |
| Put old keys in segments | A replica would have to read files before it could apply an entry, and a lost segment would need a rule of its own. |
| **Immutable tablets, each a record of the log** | Chosen. |

A table keeps its recent rows as before. A `Compact` that finds 2,048 or more moves them into a *tablet*: bytes that are
searched in place, by a sorted column of fingerprints. So a small table is stored exactly as it was.

| Work | Before | Now |
|---|---|---|
| Expiry | Every row | Each row has its time, and a tablet goes whole |
| A checkpoint | Every row is encoded | The tablets are shared |
| The log | One batch with everything | A `Base` names its tablets. They are written again, about 200 KB each 100 ms, so that the log can be trimmed |
| Starting a replica | Every row is decoded | Nothing is |
| Copying a log | One message with everything | The tablets that the asker lacks, 1 MB at a time |

A lookup searches every tablet. There is at most one for each compaction, so about 120 for keys. A `Base` that lacks one of its
tablets counts as damaged, but is kept, and so are its other tablets. Repair completes it with tablets from any disk. At first it took them all
from one, so a group stopped when every disk had lost a different tablet.

## Others of the kind

We read every loop of the replica thread for a length that users decide.

| Work | Bound | Changed |
|---|---|---|
| Each pass looked twice at every missing segment, for lost ones. A blank host misses thousands | None | Only while some segment is lost |
| Counting the seats of all rooms, each second | 30,000 rooms | Sixteen groups a pass |
| A listing of matches | 10,000 rooms, one listing a pass | No |
| Finding a dead edge's feeds | One visit to each feed of the host | No |
| A checkpoint lists each room's segments | 1 KB for each hour of a match, 100 live rooms | No |
| The tombstones of disbanded groups | Six bytes each | No |

**A mistake.** The first version never dropped expired tablets of keys, so they counted towards the limit for ever. An independent review found it.

**What is left.** A cell that still uses format 1 has no tablets, and its first compaction in format 2 moves all its keys at
once. When every copy of the key group's log is damaged, the pieces are gathered in one message, tablets included.
