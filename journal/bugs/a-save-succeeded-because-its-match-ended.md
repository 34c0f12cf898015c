# A save succeeded because its match ended

**State:** fixed. **Found by:** an independent test of saves and the API.

## How it showed

A save was waiting for an archive that was down. When the match ended, it got a 200 with nothing archived.

## Cause

The leader answers with the status both when the snapshot is archived and when the match is over, and the API took either for success.

## Fix

It gets the 409 of a save that comes after the end, or after a cut-off.

## Test

`a_save_whose_match_ends_while_the_archive_is_down_does_not_succeed`.

## Cost

None.
