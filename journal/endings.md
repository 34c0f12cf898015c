# Ending a match: one table, and an outcome that is judged at its own turn

Later fixes added two rules, and widened the test: see [the quitter who came back](bugs/a-quitter-came-back-and-won.md) and
[the loser who held a match open](bugs/a-loser-held-a-match-open.md), which reverses a choice below.

## The problem

An independent review attacked the rules of [a ranked season](season.md), and we reproduced five findings on real hosts:

- A losing duellist claimed the win while the match waited for its opponent. That ended the wait with 58 s of it left, and the
  loser played on alone until the claim was true.
- One loser held a decided match open, if the winner sent `Leave` after its outcome or a third seat sent a plain `Finish`.
- One seat of four ended an undecided match, once two others had left.
- A no-show escaped its forfeit with `Leave`, or with one false hash.
- A thief's one input, numbered 2^32 - 1, left the seat with no numbers, even after a reissue.

The rules were spread over four functions and two documents, which disagreed, and each test told one story that its author had
thought of. They are now one table, `END_RULES`. A test compares it with the one in [docs/season.md](../docs/backend/season.md#how-a-match-ends).

The options below were compared by reasoning, and only the chosen ones were built.

## A claim during a pause

| Option | Verdict |
|---|---|
| Keep the match paused, and let the timer run | The claimant then ends a match in which its opponent never moves again. |
| Only record the claim's turn | The cheat is caught, but has still ruined the game. |
| **Record the turn, keep the pause, and count the timer in turns** | Chosen. No pause can then use the timer up. |

The price is that a real loser can delay the end by what is left of its `disconnect_pause_s`. Thinking the table through showed a
second way to cut the wait short: the cheat disconnects too, and the match is abandoned. That no longer happens during the wait.

## Two findings that contradict each other

Take four seats, of which two have left. One of the others gives an outcome, and the last plays on. If the outcome is true, one
loser is holding the match open. If it is false and the match ends, one seat of four has ended it. The server sees the same bytes
in both, so no rule can mend both in full.

| The lone outcome | Verdict |
|---|---|
| Ends the match, as in a duel | The old rule. Any survivor can stop a game of eight once it has one opponent. |
| Ends it after a longer time | The same, but later. |
| Never ends it | A loser can hold a room for ever. |
| **Ends it once a second seat is done too, or once its own seat has gone** | Chosen. |

So a winner is never trapped: it leaves, or just closes the game, and its outcome stands. A cheat can do the same, but that is
quitting, and it forfeits. A game whose players send `Finish` when they are out never meets the case.

## The player who quits

A loser who left an undecided game used to get the ruling "undecided", which is better than a loss. The ruling now has
`forfeits`. Our first thought was that whoever is gone at the end has quit, but a player whose opponent leaves will naturally
leave too. So the last to go is no quitter.

## Input numbers

| Option | Verdict |
|---|---|
| Start the numbers again at a reissue | Every client, and P5 (order), relies on a seat's numbers rising. |
| Limit how far a number may jump | A thief jumps many times, and a client that numbers by its clock would break. |
| **Hold the top sixteenth back, and release a share at each reissue** | Chosen. The edge and the room need only the pass's generation. |

Each reconnection moves `first_seq` on, so that is capped too. The flag by which a leader told an edge that a seat had run out of
numbers is gone.

## The test

`a_lone_cheat_never_ends_up_better_off_than_by_playing_on_honestly` plays a race that the cheat loses by honest play. It tries
every sequence of four of nine moves, at four moments, with four sets of seats and three replies to a quitter. That is 314,928
matches through the real sequencer and the real `adjudicate`, in 4 s on four cores. Each must end, the cheat must do no better
than lose, and its rival must neither lose nor forfeit. It has no failovers and no officials, which the simulator has.

We planted four bugs, and it caught three: a quitter who does not forfeit, a loser who holds the match open, and a match that is
abandoned during the wait. The fourth let a claim end the wait again. We expected that to fail it too, but the claim is now false
at its turn, so the cheat forfeits and gains nothing. A story of its own catches that bug.
