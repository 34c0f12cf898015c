# Prediction

## The problem

A command took a round trip and up to a period to show: 139 ms at the median on a path of 80 to 100 ms at 30 turns a second. Games with any action in them chose engines that predict.
A prototype outside the SDK brought that to 18 ms. It was never tried with pauses, rejoins or reloads.

## Where an input lands

A guess shows an input in some turn, and the player's unit jumps if it is saved in another. The prototype tried two ways, with 2% loss and then on a worse path:

| Misplaced inputs | 30 Hz | 60 Hz | 30 Hz, 5% loss | 60 Hz, 5% loss |
|---|---|---|---|---|
| Timing the send, with no change to the server | 1.0% | 24% | 19% | 49% |
| The input names its turn, and the room holds it (chosen) | 1.1% | 1.1% | 1.2% | 1.0% |

The room already held inputs that were over a seat's rate, and its endings, pauses and failovers allow for that. So `not_before` is one more condition in the same queue. It is in no turn and no log.
The cap of a second is applied when the input arrives. It is a field of `Action::Input` that only format 4 encodes, so a cell in mid-upgrade drops it with no code for that case.

## The interface

| Option | Why not, or why |
|---|---|
| A `Predictor` that the game feeds | It cannot see lost inputs, reloads or seat changes, and each SDK would wire it again |
| More kinds of `Request` | One `match` would serve both worlds, which invites mixing them up |
| A setting, and a list of guesses for each frame | One more option in four SDKs, which must agree with the game's loop |
| `next_guess`, which turns prediction on (chosen) | The loop is the setting. When nothing can be guessed it only asks for rollbacks, so spectators use the same code |

## What the simulator found

Its bots check on every frame that the shown world, at the saved world's turn, has the saved hash.

- While a reload was waiting for its snapshot, we gave no guesses at all. The saved world had just played a turn, so the shown one kept a wrong guess until the snapshot came. It now rolls back.
- We first raised the lead by 4 ms for each late input, like the prototype. At 10 Hz with 2% loss, 2.7% of inputs were then misplaced: a player sends too few to learn the time of a retransmission in such steps.
  The first step is now 40 ms, the second 20, and so on. That gave 1.8%, 1.1% and 0.6% at 10, 30 and 60 Hz, with a leader's death in each minute.
- Late inputs of one outage come in a bunch. Only those sent after the last raise count, as TCP halves its window once in a round trip.

At a pause the shown world goes back to the saved one, so that all players look at the same picture. Freezing it ahead would have hidden that small jump, but shown turns that the game never agreed to.
