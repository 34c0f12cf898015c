# A group can begin an era that it has forgotten a second time

**State:** gone since `677e8c67`, when seals took the place of eras. The rest of this page is from before that. **Found by:** the simulator (seed 1070002421 of `--mix plain,losses,forget`, at `deec643b`).

## How it showed

"P19: node 2 voted in term 1932735376822108161, and is back with" the term before it. Host 1's loss was accepted, and hosts 2 and 3 went on in a new era.
Host 3 was then wiped, and host 2 rolled back to before that era. The group stopped, as it should. After `accept-damage`, host 2 began the very same era, from a shorter log.

The check is right. A term and an index then name two entries. In a story, a disk from the first time returns, takes part, and keeps its own turns in segments
that have the same names as its peers'. By reading, an edge that still has the first turns keeps them too, since it drops them only when the era changes.

## Cause

An era's number is the date of its order and [a random step](two-losses-began-one-era.md), of which there are 256. No disk knew of the first era. Host 2's clock
was 15 s behind host 3's, so both orders had one date, and both hosts drew the same step. It has been so since eras were first dated.

By reading, right clocks do not rule it out: every era that begins beside one accepted loss has that order's date.

## Fix

None yet. No host can avoid a number that no disk remembers, so a fix can only make the chance negligible. A term has no room for that: it has 31 bits for the date, 10 for
the step and 20 for elections. An era needs a long random id beside its number, which Raft's messages, lineages, segments and edges all compare. That was not tried.

## Test

`a_disk_from_an_era_that_every_host_forgot_does_not_pass_for_one_of_the_present_era` is expected to fail. It repeats the order until two eras meet.

## Cost

None.
