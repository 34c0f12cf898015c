# A loser kept a decided match of three open for ever

**State:** fixed. **Found by:** an independent review (K10).

## How it showed

One seat of three left without `Finish`, and the winner gave its outcome. The loser played on, and the match never ended.

## Cause

No rule ended a match on one outcome with two seats in play, lest a cheat end an undecided one. But a cheat could already do that
by leaving, and forfeits either way. The exhaustive test hid it, by having the winner leave.

## Fix

Such a match ends after three times `finish_timeout_s`. The outcome must be that of one of the two, so a third seat cannot end
their game.

## Test

`a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly`, whose winner now stays;
`each_rule_ends_a_match_when_and_why_the_table_says`;
`the_word_of_one_seat_of_four_ends_the_match_only_against_a_single_opponent`.

## Cost

A cheat with one opponent left can end an undecided match without leaving it, and forfeits.
