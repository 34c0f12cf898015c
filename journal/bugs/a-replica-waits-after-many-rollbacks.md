# A replica goes on waiting for a host after many rollbacks

**State:** open. **Found by:** the simulator, as seed 1110002937 of `--mix plain,forget`.

## How it showed

After fourteen wipes and rollbacks in a cell of eight, one replica was still recovering when the run ended. It waited for host 2, which its log does not name as a member. The seed fails at 6a5aa35d too.

## Cause

It has not been traced.

## Fix

None was tried.

## Test

`a_cell_becomes_whole_after_many_rollbacks_of_one_host` plays the seed, and is expected to fail. A change of timing may hide it.

## Cost

None.
