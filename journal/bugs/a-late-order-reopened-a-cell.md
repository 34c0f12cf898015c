# A late order could reopen a cell, or accept a loss that came after it

**State:** fixed. **Found by:** a second review of every call between nodes (A2).

## How it showed

`close-cell --undo` was held up on its way and got a 503. The operator closed the cell, and was told that it could be stopped. The first order then arrived
and opened it. A late `close-cell` undid a later `--undo` in the same way. A late `accept-archive` gave up results that went missing after it was given.

## Cause

These commands, `retire-cell` and `init` named no state, so they were carried out on whatever they found.

## Fix

The node that takes the request first reads what the command is about, and the command names it.

| Command | What it names |
|---|---|
| `close-cell`, its `--undo`, and `retire-cell` | The version of the cell's record. The first two raise it even if they change nothing else. |
| `accept-archive` | The missing batches, or a digest of what each host finds and of its present time of doubt. |
| `init` | The generation of the key group that is lost, if one is. |

A `retire-cell` that got a 503 may still arrive. `close-cell --undo` voids it.

## Test

`a_late_order_to_close_or_reopen_a_cell_undoes_no_later_one`, `a_late_accept_archive_gives_up_nothing_that_went_missing_after_it`, and the story
of a lost key group in `forgetting.rs`.

## Cost

Each of these commands takes one more round of calls, and must be given again if the state changes in between. Each `close-cell` writes to etcd. There are two
new calls between nodes, and new fields in others.
