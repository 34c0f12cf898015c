# A rewind of a fork gave seats to later players

**State:** fixed. **Found by:** an independent test of the rules of a match.

## How it showed

A fork was rewound to before a backfill, and named the newcomers, one of them as the player who had quit. A fork of a match that named only some players named none. A `null` in `players` did not open a seat that the parent had assigned.

## Cause

A fork was told only its last players, so its result had no assignment to undo. A recorded `Assigned` cleared the seat's `open`.

## Fix

`Heritage` works out the seats at the cut, for forks and replays alike, and the registration hands their occupants down. The oldest give way once a result lists as many as one match can have. A cut ahead of an assignment that the result does not list is refused, unless the request names the players.

## Test

`a_rewind_of_a_fork_has_the_players_of_its_turn`, `a_fork_that_lists_no_former_players_is_not_rewound_to_their_turns`, `a_fork_keeps_the_players_of_a_match_that_names_only_some`, `a_fork_may_leave_open_a_seat_that_its_parent_had_assigned`, `a_fork_has_the_players_departures_outcomes_and_inputs_that_its_parent_had_at_its_turn`.

## Cost

Format 3. A fork that was made before it gets that refusal.
