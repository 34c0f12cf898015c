# A newcomer's false outcome passed as agreed

**State:** fixed. **Found by:** an independent test of rulings.

## How it showed

A newcomer in seat 0 never sent `Ready`, and gave a false outcome. The result was `agreed`, and the example referee recorded the first outcome that it listed.

## Cause

The agreement was of the seats that had played, while the result listed every outcome. A newcomer who is not due yet is no no-show either.

## Fix

A result whose listed outcomes differ is never `agreed`. To leave the outcome out would hide an honest witness, and let a liar go free.

## Test

`an_agreed_result_lists_no_other_outcome_of_a_newcomer_who_never_joined`.

## Cost

Such a newcomer can force a replay, as any player can. During an upgrade a host of the old build may still say `agreed`.
