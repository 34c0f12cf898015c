# Waiting for the store after a power cut

## The problem

[A host's record in the store](witness.md) exposes backups, but a host gave up on reading it after 5 s. A room that a player had confirmed did not wait to hear whether its match had ended either.
So backups passed, and archived matches played on, whenever the store was down as the hosts started. Waiting is not enough by itself: a backup from during an outage is newer than its record, just like the true disk.

## The decision

1. A replica that no current majority vouches for waits for its host's record, with no timeout. A missing record counts only in a store that has the cell's mark.
2. A held room gets no verdict until the store has said that its match has not ended. A host asks about 256 rooms at once, apart from its uploads.
3. Every 10 s a host notes on its disk the age that it had two minutes earlier. A record that lacks this *due age* is *overdue*.
4. A replica whose host's record is overdue answers surveys as if its log had lost an unknown amount. The host does not replace that record.
5. The due age belongs to the store's mark. `accept-archive` draws a new mark, which voids it.

Rule 4 adds no new kind of stop. One such disk beside two sound ones is repaired like one backup. Two stop their group, which `accept-damage` can seal. Unlike a disk that is known to be old, nothing is written, so rule 5 can undo it.

A record is judged by the due age at the start of the present incarnation. Otherwise a match that is made during a long wait would raise the due age, and a restart would then spoil a sound record.

## The options

| Option | Verdict |
|---|---|
| A lag of 10 s | Three true power cuts then need an operator: the store fails 15 s before the hosts, one host's writes hang for 15 s, or a host restarts during the wait |
| No due age | Backups pass if the outage lasts until they are restored, however long that is |
| Make an overdue host wait, like one that cannot read the store | One host with a broken path to the store would stop its groups after the next power cut |
| Send `accept-archive` to each core as a call | It would need a version against late copies, and would miss a host that is down. The mark has neither problem |
| Stop raising the due age while a replica waits | It is simpler, but backups of the groups that are made meanwhile would pass |
| Let a host that cannot read the store answer as overdue after a timeout | Two hosts could go on without it. But all three would look damaged in every outage, and `health` would invite a seal. Not built |

## How it was shown

The stories in `outages.rs` have each case. In one, 3,000 held rooms of one host hear within 10 s from a store that takes 0.6 s over each.
`--mix ...,outage` gives a simulated cell a long outage and a lag of 5 s.

That mix found one fault: a request for a match of an overdue group was told that its log may be damaged. The refusal now names both causes.

## What it costs

- After a power cut, no match resumes until the store does. One host that cannot read it stops its groups.
- A power cut over two minutes into an outage needs `accept-archive`.
- A cell that still used format 3 had no due age. [It has one now](bugs/backups-passed-in-format-3.md).

[One known issue](../docs/known-issues.md#backup-passes-for-power-cut) is left.
