# `Lagging` decided whether a substitute or its forerunner forfeits

**State:** fixed. **Found by:** independent tests of the SDKs, and then a table of all cases.

## How it showed

A seat was dropped while its substitute was loading, and the substitute forfeited within its `start_timeout_s`. That happened if the forerunner was
playing, had sent an input while it lagged, or went in a pause. A substitute that was itself replaced early forfeited too.

## Cause

`adjudicate` gave a substitute its time only if the seat had been empty, and guessed that from `Lagging`. No such guess can be right. A slow player who stops
clicking before it is replaced leaves the same turns as one whose game dies, and a pause has no turns at all.

## Fix

There are two separate questions, and neither reads `Lagging`.

- A substitute answers for the seat once it has come (an input, `Joined` or `Started`), or `start_timeout_s` has passed. It also does if it leaves a seat for which nobody else answers.
- A forerunner forfeits if it was a quitter or a no-show already when it was replaced, and no substitute came.

So a player who is replaced before its drop no longer forfeits, as it [did for a while](an-early-substitute-was-the-quitter.md). The official has cut short its time to come back, as
with a removal. A lone cheat gains nothing: it takes an official's order, a player who stayed connected would get the same ruling, and the seat either plays on from
the same position or forfeits with its substitute.

## Test

`a_substitute_and_its_forerunner_each_answer_only_for_themselves` and `web/test/substitutes.test.ts` read one table, `crates/sdk/rust/tests/substitutes.txt`.
The Rust SDK differed from it in 21 cases before the fix. It replaces the tests of the rules that went by `Lagging`.

## Cost

A substitute that connects to a seat in play, sends no input and goes again counts as not having come. Its rival must stay until `start_timeout_s` is over, or the match is resumed.
