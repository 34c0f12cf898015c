# A fork misstates its parent's players

**State:** fixed in format 4. **Found by:** an independent test of forks (WA3).

## How it showed

All five cases take only plain use, and break what [saves](../../docs/backend/saves.md) says of `occupants` and `players`.

1. A match is paused, Cat is removed, and it is forked. The fork's result has her as a `no_show`, though she played every
   recorded turn. With a resume before the fork it does not. `adjudicate` excuses her, as she is removed.
2. A fork's `players` puts Max in Cat's seat. Its result lists no occupants, and a search for Cat misses it. She is
   listed if she had been assigned, or is replaced by a reissue.
3. A fork's `players` gives Dan an open seat. A rewind of that fork names him, and waits for him, where the seat was open.
4. A fork's `players` opens Cat's seat. A rewind of that fork has no Cat, and no pass for her.
5. A seat is backfilled, a fork opens it, and a fork of that fills it. A rewind of the last gets a 400, "the match does
   not say who had seat 2", which should take 2,500 changes.

## Cause

All were in `crates/core/room/src/heritage.rs`.

- Case 1: `LogReader::finish` takes the removed seats out of `departed`. So her `Left` follows the fork's `Started`, which clears `played`.
- Case 2: `pass_on` takes an empty list of occupants for a seat that never changed hands, before it looks at `is_replaced`.
- Cases 3 to 5: `pass_on` records neither that a seat is filled nor that it is opened, and an opened seat loses its past.

## Fix

[The ledger of seats](../ledger-of-seats.md) replaces the code that rebuilt a fork's seats from a result. A fork's `players` now appends
to it like any other change. A removed player's `Left` comes before the fork's `Started`, as a leaver's does. Cases 1 and 2 are fixed in format 3 too.

## Test

These stories in `crates/core/room/tests/stories/forks.rs` failed before the fix.

1. `a_player_who_is_removed_in_the_last_pause_is_no_no_show_in_a_fork`
2. `a_fork_lists_the_first_player_of_a_seat_that_it_gives_to_another`
3. `a_seat_that_a_fork_filled_is_open_in_its_rewind`
4. `a_seat_that_a_fork_opened_has_its_player_in_its_rewind`
5. `a_backfilled_seat_that_forks_opened_and_filled_can_be_rewound`

## Cost

None.
