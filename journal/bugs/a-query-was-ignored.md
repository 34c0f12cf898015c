# `pause?limit_s=2` got a 200, and paused the match for an hour

**State:** fixed. **Found by:** an independent review (K13).

## How it showed

A caller put an order's setting in the query. It was ignored in silence.

## Cause

Routes that take no query never looked at it.

## Fix

Every `POST` under `/v1/matches` refuses a query or a body that it does not take.

## Test

`a_removed_player_is_out_for_good_and_bad_orders_are_refused_in_words`.

## Cost

Such requests now get a 400.
