# A save succeeded while the archive was down

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

Beside a silent bucket, `save` answered 200 after 8 s with no snapshot, as if no seat could deliver one. The match took a snapshot every second.

## Cause

A save waits for a snapshot from before its request. The room keeps only a few votes, so after some seconds it knew of none that old.

## Fix

Once those votes are forgotten, the save waits for the newest snapshot instead, unless the archive has one as recent as it asked for.

## Test

`a_save_whose_vote_is_forgotten_in_an_outage_of_the_archive_waits_for_a_later_snapshot`.

## Cost

Such a save gets a 503, and its seats may upload each snapshot until then.
