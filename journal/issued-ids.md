# Ids that show who issued them

## The problem

A 404 is final for a caller. A host gave one when every other host had just said that it knew nothing of the match's group. That infers
"never existed" from "nobody here remembers", and each round of testing found another way for the two to differ. Each got a rule of its
own: two disks that forget together, a cell that is founded again, a host that joins unseen. Three stories were left, all marked as
impossible to mend: a lost host that returns to one that missed the command, two removed hosts that run alone, and a cell of which nothing is left.

They were impossible only for hosts that judge by their disks. The caller brings evidence too: the id.

## Options

| Option | Why not, or why |
|---|---|
| More rules about who must have heard of whom | In the last story no disk differs from a new one. |
| Leases, so that a removed host stops by itself | The hosts that were given up may be the majority, and renew each other. |
| A 503 for every unknown id | A mistyped id would be retried for ever. |
| A check in the match's own random bytes | An independent review tried it, and it cured all three stories. But it leaves 24 random bits, and a league of 3,000 groups would repeat about six ids a week. The second match would get the first one's replay. |
| **A check in the group's id** | Groups are few, and a host knows nearly all that its cell has ever had, so it can avoid them. The question is about the group anyway. |

## The choice

A group's six bytes are 2 bits of series, 30 random bits, and 16 bits of BLAKE3 over those, the cluster's id and the cell's number
(`cell/issuer.rs`). The cluster's id is in the keys, so it survives every disk and every rotation. It is no secret, and need not be: a forged
check earns a 503. With the cell's number in it, two cells that draw the same bits still get different ids.

A founder avoids every id that it has seen led, disbanded or given up. So two groups share an id only if they are founded before either is
announced, and draw the same 30 bits. The key group keeps 48 random bits, since no match names it and the cell's founding is taken from it.

Nothing stored changes its layout, so the check is used from the first restart of an upgrade. Edges needed no change: they deny a match only
on a leader's word or a tombstone.

## What we got wrong on the way

- **Old groups live for ever.** A group is reused as long as it has a free place, so a busy cell would have gone on putting new matches into groups with
  no check. Such a group now takes no more, empties and is disbanded.
- **`accept-damage --untraced` would have stopped working.** A cell that is founded again has no tombstones, so every expired replay would
  have got a 503 until its group was named. Letting that command cover all issued ids would have switched the check off for good. So it ends a *series*,
  and later ids carry the next. A host that has forgotten the command takes a later series for issued, which is the safe side. That is also why the count stops at 3, and does not wrap.
- **A host that does not know a group is no sign that it is gone.** At first any such host carried out `accept-damage G`. A wiped voter then
  answered "done" for a group that stood still on its learner, which a story caught. Now the host first asks the others, and only a holder's own
  word, or a last leader that is silent, stops the command. A stale hint about a wiped leader cannot keep the 503 alive.
- **We hoped to delete the older rules.** They still protect ids with no check, and `close-cell` and the archive rely on them.

## Cost

`accept-loss` of all of a group's hosts used to turn its matches into 404s. It now takes `accept-damage G` too. One made-up id in 65,536 gets a 503.
