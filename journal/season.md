# Results and officials

*Partly overtaken. One table now says when a match ends: see [endings.md](endings.md).*

## The problem

An independent review tried Ironfield as a studio would, and could not run a ranked league on it. A result had
hashes but no winner, and a duel with one liar had no answer. A loser who never finished kept the match open.
Nobody could pause for a disconnection, and a seat's old pass took the seat back from a substitute.

One constraint shaped everything. A shipped client must keep working in every match, and the protocol has no
way to skip what it does not know. An unknown event, a longer spec or an unknown close reason is *malformed*.
Every client also gets the same bytes for a turn, chained by a hash, so an edge cannot strip an event for an old
client. Only the ticket is opaque.

The options below were compared by reasoning, and only the chosen ones were built.

## What a client sees

| Option | Verdict |
|---|---|
| New events, in matches that ask for protocol version 2 | Every client of such a match must be new, spectators too. |
| Orders as inputs of a ninth seat | An old game would take them for a player's commands. |
| **Only `Paused`, `Resumed`, `Left` and `BadTicket`** | Chosen. The rest is in notes, which no client is sent. |

The price is that a game cannot tell an official's pause from the players' own, or a removal from a
resignation. The players' ids and the policy are kept beside the spec for the same reason. The outcome is a
message of its own, sent before the old `Finish`, so a host in format 1 simply never hears it.

## Saving an order

| Option | Verdict |
|---|---|
| A command that replicas apply to the room | The sequencer's copy runs ahead, so the state would have two writers. |
| A request that the next tick saves, as for ending a match | Edges would have to be told of a revocation by polling. |
| **A record of its own, written by the sequencer at once** | Chosen. Its place in the log says when it is saved. |

A reissue names the generation that it creates, so a copy that arrives late cannot revoke the new pass. A pause
has no such number: a late copy can pause a match again, until its limit. A retried *create* returns passes of
the first generation, or it would have handed the old player the substitute's pass.

## Killing a pass

A list of revoked tickets, spread to every edge, would have been wrong for as long as it took to spread. Instead a
ticket carries its seat's generation, and the leader compares it with the room's. That alone leaves three holes,
all at the edge:

- A standby reads turns without taking the seat, so the leader is never asked about it. The leader now tells each
  feed of a revocation, and tells a new feed before its first turn.
- An edge displaces its own connection of a seat before it asks the leader, so the old pass could have thrown the
  substitute out. An edge now also learns the generation from any newer ticket.
- A standby's forwarded input does not come from the seat's holder. It carries the generation too.

## When a match may end without a seat

A server cannot tell a loser who will not finish from a player whose opponent claims too early. Some unilateral
end must therefore be allowed in a duel, and the replay shows which it was.

| The timer starts with | Verdict |
|---|---|
| Any `Finish` | One of eight could end the match, and shipped games would change. |
| A majority of outcomes | It never starts in a duel. |
| **Outcomes from half of the seats** | Chosen, and since [replaced](endings.md): one seat could still do both. |

## What counts as a disconnection

An edge gives a silent connection 16 s, so a pulled cable would have cost 19 s of play before a pause. The pause
follows `Lagging` instead, which already means "away, or 3 s behind with its hashes". That also gives the right
moment to resume: when the player has caught up, and not when its socket opens. A very slow machine therefore
pauses the match too, within its allowance.

## The replay

Tools that read version 1 refuse anything else, so version 2 comes only on request. Its result lies outside the
compressed body. The archive goes on storing version 1 beside the status, and a download joins the two without
recompressing.

The result was first written as JSON. That put `serde_json` under every user of the protocol's crate, where its
`PartialEq` implementations broke type inference in a dozen of our own assertions. It would have done the same to
a studio's code, so the result is in postcard like the rest of the file.

## What testing found

- With `--officials`, 6 of the simulator's first 15,000 seeds showed a seat as finished but without its outcome.
  The seat had already left: its outcome was ignored, and its `Finish` was not. Both are ignored now, and the same
  15,000 seeds pass, with 145,701 orders obeyed.
- One of eight planted bugs got past the simulator at first: a feed that was never told of a revocation. The old
  pass was then ignored for ever instead of refused, and no check minded. One does now.
- In a cell that used format 1, the refusal sometimes read "the leader cannot be found". The API retried at random
  hosts and reported the last answer. It now checks the format itself before it gives up.
- A new cell uses format 1 for its first three seconds. The refusal is therefore a 503 that the API waits out, and
  not the 409 that was first written.

One run on real processes had 30 duels at a time of C clients over UDP, beside 1,000 matches of the load tester, while
a leader was killed, frozen and cut from power. Each duel had a seat reissued, was paused and resumed, and finished
with outcomes. Of 284 duels, 267 passed every check. The other 17 stopped at a check that was too strict: both
players finished during the pause, which rightly ends a match. An order took 37 ms at the median and 5.2 s at most.
The machine was a shared one, with a load of about 50 on 32 cores. The load tester's own promises held in that run.
In two earlier ones, at a load of 56 and 67, P10 (keeps the rate) did not, and one of those had no duels at all.

## The cost for each turn

An ordinary turn does one more comparison. `cargo run --release -p ironfield-core-room --example turn_cost` was run
five times before and after the change, in turn, on that shared machine. These are nanoseconds for a turn of five
seats with hash reports. The best runs are alike, and the noise is too great to show a difference.

| Rooms | Before | After |
|---|---|---|
| 1 | 333 to 380 | 337 to 487 |
| 3,000 | 456 to 759 | 459 to 818 |

## Not done

The archive has no index by label or player. The feed can be filtered, which reaches back 14 days and reads every
event. An index would be one more kind of object for the archive to copy, compare and expire, and a league has its
own database.
