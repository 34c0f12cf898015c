# A laptop that woke took its seat back

**State:** fixed. **Found by:** an independent review.

## How it showed

A player's laptop slept, and the player went on at a desktop. The laptop woke and reconnected by itself, and the desktop failed for good.

## Cause

The room could not tell a reconnection from a new game, and the laptop had missed its `Displaced`.

## Fix

Each game has a [login](../asides.md), the `first_seq` of its first `Welcome`. The room refuses one that is lower than the highest that has been named.

A random id, with the newest first arrival winning, was the first idea. But a `Hello` that a crashed game left at a frozen edge would then have locked
the live game out. A login counts only once its game has answered the `Welcome`, which that one never does. The pass cannot serve either, since both games may have the same.

## Test

`a_laptop_that_wakes_leaves_the_seat_to_the_game_that_was_started_since`, `a_hello_that_nobody_follows_up_and_a_made_up_login_lock_nobody_out`.
