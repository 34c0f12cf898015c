# A visible page never frees a match that it has closed

**State:** open. **Found by:** an independent review (C8).

## How it showed

After 20 matches, all 20 runners were still in memory.

## Cause

A runner removes its hidden tick only at a later `advance`, which a game does not make after `close`.

## Fix

None yet. The session should stop that tick with its own.

## Test

`audit/known-issues/run C8` is expected to fail.

## Cost

None yet.
