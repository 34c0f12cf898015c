# A full store was never swept

**State:** fixed. **Found by:** an independent test of the store (S9).

## How it showed

The store's disk filled before the first sweep. With a retention of one day, all 30 replays were still there after four days.

## Cause

A sweep first records how far it will go, so that a cut-off which turns up later can say that its match may have had a result. It gave up if that write failed.

## Fix

Only a result's status needs that record. Without it, the sweep deletes the other expired objects, of which the replays are most of the bytes.
A later sweep then has room for the record, and deletes the statuses.

To keep the record on the hosts would have changed a format. A reserve object helps once, and not at all against a quota on writes.

## Test

`a_store_that_takes_no_horizon_loses_its_old_replays_and_keeps_their_results`.

## Cost

For up to a day more, an expired match has a status and no replay. A store that refuses even a host's check-in still cannot be given a
shorter retention, since the longer one stays on record.
