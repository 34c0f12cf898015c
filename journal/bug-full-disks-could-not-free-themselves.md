# Disks that filled during an outage of the archive never freed themselves

**State:** fixed. **Found by:** an independent review (S5).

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

A segment that also holds turns of a live match is not freed, so disks that are full of live matches need more room.

## Test

`turns_stop_before_a_majority_of_disks_is_full_and_ended_matches_still_leave`.

## Cost

Matches stop up to 128 MiB sooner. A host's status has a new field.
