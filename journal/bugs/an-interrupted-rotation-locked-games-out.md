# An interrupted key rotation could not be repeated, and locked games out

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

`keys rotate ... authority add` failed at its last write. Repeated, it said to go on with `use`, after which the shipped `trust.pem` trusted no node.

## Cause

`trust.pem` was written after the file that says which step is due.

## Fix

That file is written last, for every kind of key.

## Test

`a_step_that_could_not_write_the_games_file_can_be_taken_again`.

## Cost

None.
