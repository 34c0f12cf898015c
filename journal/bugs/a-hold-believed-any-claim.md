# A hold believed any claim

**State:** partly fixed. **Found by:** an independent test of holds on real hosts.

## How it showed

After a true power cut, a seat that claimed turn 9,999 had the match cut off, even after it had left, or when both players had had `Ended`.

## Cause

Any number from any seat counted.

## Fix

Claims that the known turns rule out are ignored: those of a seat whose `Left` is among them, a number beyond the longest ending that can follow their `Ending`,
and another link for one of them.

## What stays

A seat in play that claims just one turn more still has the match cut off. `a_lone_seat_that_lies_cannot_have_the_match_cut_off` and `a_lone_seat_that_is_ahead_is_not_outvoted`
give the room the same kinds of claim, and in the second a turn would change.

| Option | Why not |
|---|---|
| Let two confirming seats outvote it | Tried. It mends the first of those tests and breaks the second: they may have lost contact just as the backups were made |
| Believe only a claim that comes with a link | Tried. Backups then changed a turn of clients that send none (`seats_that_are_ahead_need_no_proof`). And the hosts cannot check the link of a turn that they lack, so a liar would invent one |
| Bound the number by the match's age | It trusts clocks after a power cut, and one turn more is always within the bound |
| Demand an edge's signature of the turn | No released client has one, and its claim must count. A liar would pose as such a client from its first `Hello` |

## Test

`a_seat_that_has_left_cannot_have_the_match_cut_off`, `a_claim_beyond_the_last_turn_that_an_ending_allows_voids_no_result` and `a_false_link_for_a_turn_that_is_known_to_be_saved_cuts_nothing_off`.

## Cost

A seat that has left and watches on exposes no backup, as no spectator does.
