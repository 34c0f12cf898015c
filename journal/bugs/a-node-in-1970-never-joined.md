# A node that booted with its clock in 1970 never joined

**State:** fixed. **Found by:** an independent review (G7).

## How it showed

It stayed out even after its machine's clock had been put right.

## Cause

The cluster's certificates are valid from 1975, so the calls by which it would have learnt the time failed.

## Fix

Certificates are judged as of 1976 at the earliest.

## Test

`a_node_that_started_in_1970_joins_its_cell`.

## Cost

None.
