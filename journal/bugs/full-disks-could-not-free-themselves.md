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

A segment is deleted only once all of its matches are released, and no match ends while its group is out of room. So while one voter is out of room, each replica *trims* its
segments after each compaction: it rewrites them without the matches that its saved checkpoint no longer has. The disks need more room only if the turns of
live matches fill them.

A review showed that a trimmed copy and a whole one could not mend each other. Mending now finds each piece by its room or its checksum, and not by its place.

## Test

`turns_stop_before_a_majority_of_disks_is_full_and_ended_matches_still_leave`. `an_ended_match_that_shares_a_segment_with_a_stopped_one_frees_its_room`.
`a_trimmed_segment_keeps_the_rooms_that_are_named_unless_one_is_damaged`, `a_trimmed_copy_and_a_whole_one_mend_each_other`.

## Cost

Matches stop up to 128 MiB sooner. A host's status has a new field. A replica that was away may not have trimmed as the others have. Its copy and theirs cannot mend each other's
index if both indexes are damaged.
