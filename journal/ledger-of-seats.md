# A match keeps a ledger of its seats, and a fork gets a prefix of it

## The problem

A fork rebuilt its seats from its parent's result. A result says how things ended, and not when, so each fix added a case: `as_of` undid
later assignments, and `pass_on` guessed the rest. Six stories were expected to fail
([one](bugs/a-fork-expected-a-replaced-player.md) and [five](bugs/fork-misstates-its-parents-players.md)). The sets that say who has a seat were
spread over five structs, and any code could change them.

## The choice

`Roster` owns those sets, and other code can only read them. Two logs change it: the turns, and a ledger of `(turn, seat, change)`.
A fork cuts the ledger where it cuts the turns, and appends what its `players` change. `occupants` is a fold of a seat's entries.

| Question | Options | Choice |
|---|---|---|
| Are drops and returns entries? | Yes, with compaction; or no | No. The turns have them, and a fork loads the turns. A player who comes and goes adds nothing, so no compaction is needed |
| Are all outcomes entries? | Yes; or only a leaver's | Only a leaver's. No fork keeps any other, and a reissue could otherwise add one for ever |
| When does a match get its ledger? | At its creation; at its first record in format 4; at the first change of a seat in format 4 | The last. The turn's path gets no new branch, and an ordinary match's status does not grow. Every replica converts at the same entry, so one that restarted from a checkpoint of format 3 agrees |
| What does format 3 run? | The ledger, projected into the old checkpoint; or the old lists | The old lists, fed by the same changes. A replica that restarts would lose the ledger's dates, and the frozen sample checkpoints do not survive a conversion and its inverse |
| Does a rewind bring back a player who has since had a substitute? | Yes, as a pure prefix would; or no | No, as before. Whoever is at the keyboard gets the seat's pass, and would be recorded under the other's name. The substitution is now the fork's own entry at the cut, so the prefix is untouched and both are listed |
| Where is it in the API? | In `result`; as JSON entries; as one hexadecimal string in `room` | The string. A result stays equal to the one in its replay, and generated clients meet no tagged union |

A lobby or a pause has no turns, so many entries can have the cut's own turn. The turn after the cut still decides which of those count, by the
rule that `docs/saves.md` gives. That rule is now one type, `Cut`.

## What was measured

- **The law.** `a_fork_has_the_players_departures_outcomes_and_inputs_that_its_parent_had_at_its_turn` compares rewinds with a model, on 1,000 seeds of six
  forks each. Half begin in format 3 and upgrade at a random tick. It passed once on 30,000 seeds.
- **Format 3.** Each registration, recorded turn and record of 1,500 such lines, and of several stories, was also applied by the room of fd37aaa1, from this
  build's checkpoint. In all 1.9 million steps the next checkpoint, the status and the result were the same bytes. That check needs both builds, and is not in the repository.
- **The turn's path.** `turn_cost` in the development profile, alternately, on a machine with a load of about 50. The difference is within that noise.

| ns a turn | Before | After |
|---|---|---|
| 1 room, with reports | 1,362, 1,767, 1,645 | 1,568, 1,695, 1,700 |
| 3,000 rooms, with reports | 3,072, 3,739, 3,805 | 3,645, 3,952, 3,549 |

## What went wrong

- **The room grew,** by about 700 lines, where the aim was to shrink it. A third of that is format 3's checkpoint and lists, which must be kept while its logs can be opened.
  The cases of `heritage.rs` went, but the conversion of an old result and the cut took their place. The sets about connections and goodbyes are still the lifecycle's.
- **A converted ledger dates a former player's departure by the next arrival.** The first version left that date alone when it was the cut's own turn. Seed 341 found that
  a later removal then reached back to turn 0. A cut now moves such an entry to the turn that says `Left`.
- **No-shows are not wholly a function of the ledger.** A former occupant's is in the entry that replaced it. The present one's also depends on the turns and on when it was due.
