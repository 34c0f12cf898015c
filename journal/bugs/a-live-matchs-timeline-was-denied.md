# A live match's timeline got a 404

**State:** fixed. **Found by:** independent tests of the promises and of the guards.

## How it showed

It happened for a moment as all three hosts restarted, and always in format 1.

## Cause

That no host had a copy passed for proof that there was no match. A recovering replica has none either.

## Fix

Without a copy or an archived timeline, the match's status decides. A live match gets a 503, or in format 1 a 409.

## Test

`a_live_matchs_timeline_is_not_denied_while_its_hosts_restart` and `a_cell_in_format_1_says_why_a_live_match_has_no_timeline`.

## Cost

A 404 takes one more lookup.
