# A seal forgot a removal that had been answered

**State:** fixed. **Found by:** an independent test of seals on real hosts, twice.

## How it showed

After two disks were lost, the cut-off still had a player who had been removed just before, and that player's pass was welcomed.

## Cause

A follower saves an entry before it hears that the entry is committed. A sealed replica dropped every record past its commit index, since a turn there may be a deposed leader's. An order is such a record.

## Fix

An order past the commit index was either answered, or is in doubt for its caller, who must then expect it to take effect. So the cut-off keeps the removals and reissues of the whole log, and still drops the turns.
An assignment counts only once its turn has closed, so it is dropped with that turn, and so are the seat's later orders.

Several replicas may remain, and the archive keeps the first cut-off with a given number of turns. So a replica waits while a running host with a longer log has yet to archive it.
That one first takes over the commit index of any log that is a prefix of its own, or it could keep fewer turns.

An order that only the lost disks had cannot be kept. So a sealed match welcomes no client, and its fork must name its players.

| Other option | Why not |
|---|---|
| Answer an order only once the store has it | Officials could remove no cheat during an outage |
| Put the number of orders in a cut-off's name | Every reader of the feed would need a new rule for which cut-off outranks which |
| Wait until the other host has no sealed match left to archive | Two hosts can each have the longer log of a different group, and would wait for each other |

## Test

`a_seal_keeps_the_orders_that_were_answered_just_before_two_disks_were_lost`, `of_several_sealed_logs_the_one_with_the_removal_is_archived`, `a_sealed_match_welcomes_nobody`.

## Cost

A host that is running and cannot reach the store delays the cut-offs of the groups whose longest log it has. `health` names it.
