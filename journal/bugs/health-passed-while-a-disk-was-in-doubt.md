# `health` passed while a replaced disk was still in doubt

**State:** fixed. **Found by:** independent tests of operators' commands and of the API.

## How it showed

Two disks were replaced in turn, the second as soon as `health` passed. The hosts then said that two disks had forgotten together, and every search was incomplete until `accept-damage --untraced`.

## Cause

A wiped host is in doubt until every replica has had a leader for 3 s, and no check read that. The second host's absence kept the doubt open.

## Fix

`health` reports `NodeNotReady` for a host in doubt, if it has no other problem to report. `drain` and `/readyz` are unchanged: a doubt lasts for as long as any host is down, and a restart forgets nothing.

## Test

`no_host_can_go_while_another_doubts_its_disk`.

## Cost

`health` passes about 3 s later after a host starts with a blank or an old disk.
