# One pass got a new allowance with each `Hello`, and threw other matches' players out

**State:** fixed. **Found by:** an independent review (M2).

## How it showed

A cheat opened connection after connection, each with 4,500 actions. The replica threads were 90% busy, other players were sent
away, and the cell refused matches.

## Cause

The meter belonged to the connection, and started afresh when its ticket was accepted.

## Fix

Each edge thread remembers what a seat's closed connections still owe, and charges 20 ms for each new one. It refuses a seat that
is over its limit.

## Test

`a_new_connection_brings_a_seat_no_new_allowance`.

## Cost

A player that reconnects to the same edge thread in the middle of a large burst may be told `Overloaded`, and goes to another
edge.
