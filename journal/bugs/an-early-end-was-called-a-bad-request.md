# `end` got a 400 while its match was loading, and a 200 a second later

**State:** fixed. **Found by:** an independent check of the promises.

## How it showed

The API's page says that only some 409s get better by themselves, so a backend gave up.

## Cause

The refusal was classed as a bad request.

## Fix

It is a 409, as for other orders that come too early.

## Test

`an_end_that_comes_while_its_match_is_loading_is_too_early_and_not_invalid`. It shows the refusal of the leader, and not the same one that the API gives first.

## Cost

None.
