# The simulator gave a revoked client less time than the protocol does

**State:** fixed. **Found by:** an independent review (T5).

## How it showed

`--snapshots --first 770300127` failed with "P8: match 0 has not resumed", though the match was running.

## Cause

A pass was revoked 22.5 s after the faults had ended, beside an edge that was gone for good. The client rightly asked for 10 s more, but the
check wanted it to have given up 30 s after the faults.

## Fix

A revoked client has 12 s from its revocation: the protocol's 10 s, and one last attempt at each edge. Every other limit stays.

## Test

`a_pass_that_is_revoked_late_beside_a_dead_edge_has_its_ten_seconds`.

## Cost

None.
