# Disks that filled during an outage of the archive never freed themselves

**State:** open. **Found by:** an independent review (S5).

## How it showed

The bucket was down until the disks were full of ended matches. When it came back, nothing was archived and no turn was
closed.

## Cause

Every step that frees room needs some first: a temporary file, an entry in the log, a segment. Live matches had used it
all.

## Fix

A host says when it has less than half its reserve, or 128 MiB if that is less. A group closes no turn unless a majority
of its voters have more. Archiving, releasing and compacting go on in the room that is left, and turns resume once they
have freed some.

**Still open.** A segment that also holds turns of a live match is not freed, and no match can be ended while its group is
out of room, since that takes a turn. So only segments older than the group's oldest live match are freed. If that is
too little, the disks need more room. The next thing to try is to close the turns that end a match all the same.

## Test

`turns_stop_before_a_majority_of_disks_is_full_and_ended_matches_still_leave`. The open part is
`an_ended_match_that_shares_a_segment_with_a_stopped_one_frees_its_room`, which is expected to fail.

## Cost

Matches stop up to 128 MiB sooner. A host's status has a new field.
