# The console made false statements

**State:** fixed. **Found by:** an independent test of the console in a browser.

## How it showed

- A suspended match was "Ended", with advice to find its winner.
- An outage showed "No matches yet", and fewer rough minutes with no explanation.
- A freeze with two hosts down was blamed on a disk, a processor or the network. A broken connection went unmentioned on a line with loss.
- A fork's seats lagged before anyone had joined.
- A timeline was "Smooth" for a player who did not exist, and in a freeze's first seconds.
- A host's re-election was a change of leader.

## Cause

Each page ignored a field, or took the lack of a finding for good news.

## Fix

The pages read `suspended` and `leaderless_groups`, count lag from a player's own first turn, name every likely cause, and give a live match a verdict only while its turns are seen to come.

## Test

`web/test/officials.test.ts`.

## Cost

None.
