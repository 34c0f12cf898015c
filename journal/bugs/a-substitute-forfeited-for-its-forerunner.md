# A substitute forfeited for its forerunner

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

A player was dropped, and the seat was reissued to a substitute. The rival left before the substitute came, and the substitute forfeited.

## Cause

`adjudicate` found quitters by seat. The room likewise made a no-show's substitute a no-show at once.

## Fix

A drop or a no-show belongs to whoever had the seat then, unless a substitute comes. The substitute has `start_timeout_s` for that.
Two leads beside it are fixed too: a newcomer who left while loading counted as a contender, and a fork made a quitter of a seat that left after a forgery.

## Test

`a_substitute_does_not_answer_for_its_forerunners_drop`, `a_no_show_forfeits_unless_its_substitute_comes` and `the_substitute_of_a_no_show_has_its_own_time_to_come`.

## Cost

The room's part needs format 3.
