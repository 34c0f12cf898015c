# `health --all` passed though the store or a whole cell had missed a step of a rotation

**State:** fixed. **Found by:** three independent tests, of the guards, of suspicions and of operators' tools.

## How it showed

The keys of `retire` were not copied to the store. `health --all` passed, and the retired key deleted a replay.
Given `--key`, and not `--keys`, it also passed while two cells had different keys.

## Cause

Only the nodes of one cell compared their keys. The store told nobody which it had.

## Fix

The store gives the digests of its `ticket` and `authority` keys in the headers of its answer to a caller with no key. So a host learns them
even if the store lacks that host's key. Each host asks every 10 s, and twice a second while they differ from its own, and reports what it last heard.
A store that falls silent during a rotation therefore keeps `health` failing until it has been heard to have the step.
`GET /v1/cells` compares each cell's digests with those of the node that was asked.

Reading the digests off the hosts' ordinary requests would have needed no new request, but an idle cell makes too few of them.

## Test

`health_fails_until_the_store_has_read_each_step_of_a_rotation`, `the_health_of_all_cells_fails_while_they_have_different_keys`.

## Cost

One connection from each host to `ironfield store` every 10 s, and none to a bucket. No format changes, since a report's digests were a map already.
A store of 0.4 gives no digests, and is not checked.
