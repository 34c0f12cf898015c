# An `assign` undid a later `remove` that was answered

**State:** fixed. **Found by:** an independent check of clients' records against the promises.

## How it showed

A seat's player had been removed. An `assign` of the seat was held up for 0.6 s, and a second `remove` got a 200 meanwhile. The `assign` then filled the seat.

## Cause

Any removal of a removed seat was taken for a repeat. It saved nothing, so the generation that fences an assignment did not move.

## Fix

A removal that names the present generation counts. One that names an earlier generation is still a repeat, and succeeds.

## Test

`a_repeated_removal_calls_off_an_assignment_that_is_on_its_way`.

## Cost

A repeated `remove` that names no `pass_generation` raises that number again. Clients see one `Left`.
