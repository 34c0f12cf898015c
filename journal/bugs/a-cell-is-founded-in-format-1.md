# A cell stays in format 1 if a host dies as it is founded

**State:** open. **Found by:** the simulator.

## How it showed

A host was destroyed 31 ms after a new cell's start. The cell took no match of nine seats.

## Cause

Founding and the move to the newest format run side by side, and the move waits for every host that has run.

## Fix

One was tried and undone. The founder announced a new cell in the newest format that every host had said it speaks, and each host took the format of that message. That worked whether the founder or another host died. But it uses a format that a host has yet to adopt, which the simulator allows only after `init` (seed 25).

Not tried: the founder could wait until that format is in use. A death in that moment would then need `init`, as an earlier one does.

## Test

`a_cell_takes_nine_seats_though_a_host_died_as_it_was_founded` is expected to fail.

## Cost

None.
