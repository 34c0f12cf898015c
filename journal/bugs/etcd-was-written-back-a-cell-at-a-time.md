# An emptied etcd was written back a cell at a time

**State:** fixed. **Found by:** the argument in [idempotency.md](../idempotency.md).

## How it showed

It was known from reading. A new cell that began during the write-back could make a second match for a retried key.

## Cause

Keys rest on the rule that whoever knows a cell knows all that were listed before it. Hosts wrote records back one by one, at random.

## Fix

A host writes all the missing records in one transaction. etcd takes 128 operations in a list, so more are nested in it. One request holds 1.25 MiB of records, which is over a thousand small cells. A larger league needs [a roster](a-long-write-back-showed-some-cells.md).

## Test

`an_emptied_etcd_gets_all_its_cells_back_at_once`, `an_emptied_etcd_gets_a_thousand_cells_back_at_once`.

## Cost

etcd's `--max-txn-ops` must not be below its default, in a league with more cells than that setting.
