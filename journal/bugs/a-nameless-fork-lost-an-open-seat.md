# A fork with `"players": []` gave an open seat a phantom player, and could keep names

**State:** fixed. **Found by:** an independent test of a ranked season.

## How it showed

The fork waited for the seat that had been open, and ended with it as a no-show. If the parent had named only a backfilled player, the fork kept that id.

## Cause

Only a list of players can say that a seat is open. And an explicit `[]` looked the same as the empty list of a parent that names only some.

## Fix

The request says whether it names nobody. It then gets a 400 if a seat is open, which says to give `null` for that seat.

## Test

`a_fork_that_names_nobody_keeps_no_name_and_is_refused_if_it_would_lose_an_open_seat`.

## Cost

That request used to get a 201.
