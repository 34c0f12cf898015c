# A scrub that hung passed `health` for ever

**State:** fixed. **Found by:** an independent review (S9).

## How it showed

One read of an old segment never returned, on two hosts. Another segment then vanished from both. It was not fetched again, and `health` passed with one copy.

## Cause

Nothing watched the scrub's thread, which also looks for files that have vanished. `health` went by the last pass that had finished.

## Fix

`health` fails while one of the scrub's calls has taken over 10 s. The host is not made to hand over, since that thread has the lowest priority and may only be starved.

## Test

`health_fails_while_a_hosts_scrub_hangs`.

## Cost

`health` can fail on a machine so busy that the scrub gets no processor time for 10 s.
