# An order about a retired cell's match got a 404

**State:** fixed. **Found by:** an independent tester of the operator's tools.

## How it showed

`POST /v1/matches/{id}/end` said that there was no such cell, while `GET` of the same match gave its status.

## Cause

Only reads were sent to the heir.

## Fix

So are officials' orders and requests for passes.

## Test

`a_cell_is_retired_only_once_it_has_archived_every_match_and_its_heir_serves_them`.

## Cost

None.
