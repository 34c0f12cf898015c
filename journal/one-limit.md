# One limit for admission

**The problem.** Admission worked out a limit from the last five seconds, each time that it was asked. Independent tests then found four ways to raise it: a stall
of two seconds (36 to 47% more matches), a rush of creates (2.7 times the limit), the coordinator's death (up to 15%) and idle hosts beside full gateways.
Two earlier faults of that kind had each been given a rule in `Ratchet`, which only the coordinator ran, and which held only one of two limits.

## The design

There is one quantity, seats' turns a second. The measurements give an *estimate* of it, and every host keeps a *limit*. Matches stop at the lower.
[The control plane's notes](../crates/core/control/README.md#the-limit) have the rules. The limit on seats, both halves of `Ratchet` and unbounded deciding alone are gone.

| Question | Choice | Why not the alternative |
|---|---|---|
| Mend the meter, with a median? | No, the limit covers it | A median hides one stalled second, and not the five in which two hosts restart |
| What may raise the limit? | Load that is measured for the first time, and 1% a second once the estimate has been higher for 15 s | A fixed slow rate alone would hold up every new cell, since seats look costly until there are many |
| What lowers it? | The best estimate of ten seconds, with every seat taken as measured | See the wrong guess below |
| During a fault? | It neither rises nor falls | A fault can last for days, and would keep its failover's peak |
| A host that restarts? | It takes the others' limit from gossip, in format 5 | Always taking the least would let a host that is cut off lower everybody's |
| No answer from the coordinator? | A host gives out its part of a quarter of the room, and further creates wait | To refuse would fail every create for 1.5 s in a failover, even in an empty cell |
| Gateways? | The dedicated ones, the other nodes and the whole cell must each have room | To send passes to hosts once gateways are busy would carry more, but changes standbys and homes too |
| Seats that cost more than their charge? | Half of the limit in any ten seconds | A cap on unmeasured seats would never let a cell fill with lobbies |

**A wrong guess.** The first version let the limit fall with the estimate at once. Runs on two-core machines then showed how low the estimate is while matches are created
from recorded turns and their players catch up: for 30 s it was below what the cell held, at a busy ratio of 0.4. That version would have stayed shut long afterwards.
A low estimate now refuses only while it lasts. One cause of those dips is gone too: players who had just moved were in no node's count, so the rest looked costly.

## What each part gains

These come from the model in `admission/tests/faults.rs`, with one part switched off at a time. Three one-core hosts are full at 4,295 seats, which is 60% of two cores.

| Without | Scene | Result without | With |
|---|---|---|---|
| The kept limit | One second at half the work | 8,050 seats | At most 1% more |
| The kept limit | The coordinator dies, and seats look 30% cheaper | 6,125 | The same |
| Taking it from the others | A rolling restart, likewise | 6,145 | The same |
| The pace | A rush of seats that cost two or three times their charge | 119 and 179% of two cores | 57 to 61%, and under 100% |
| Six turns a second at least | A rush of matches at 1 Hz | 171% | 57 to 61% |

The simulated control plane has room for 950 matches. Without the share it took 2,000 beside a slow coordinator and 1,700 across a coordinator's death.
Without holding the room of slow creates it took 1,671. Its tests allow 25, 5 and 5% too many.

## On real processes

These are all the runs, in development builds, on 32 cores with a load average of 30 to 97. The same seats' cost varied twofold within a minute, so only large differences mean anything.

| Scene | Before | After |
|---|---|---|
| All hosts of a full cell are frozen for 2 s | 11% more matches | 0%, and 0% with no freeze |
| Its coordinator is killed | Not run | 1% more |
| Two of its three hosts restart | Not run | 0% |
| 200 creates at a time at six hosts | 4,115 seats of 1,525 free | 1,505 of 2,462, and 1,530 of 2,350. Two at a time, 1,085 of 2,350 |
| One of two gateways dies in a full cell | Not run | 6,045 players and a longest gap of 0.5 s; 3,620 and 0.3 s. With five hosts, 13,845 and 0.5 s |
| Spectators come to 300 duels: the mean busy ratio without and with them | Too few were admitted | 0.66 and 0.55; 0.72 and 0.73. With none, 0.70 and 0.76. In two more runs too few were admitted |

Three hosts that shared one core were 1.03 to 1.19 busy when they were full, in three of four runs, and 1.11 before the change. We guess that the machine's other work had made their seats costlier since they were admitted.
With the same inputs, 2,000 seats took 31 and 45% of a core at one turn a second, and 68% in both runs at ten. So six turns a second is about right as the least charge.
The burst of 12,000 matches was run only in the model.

## What it costs

- An idle cell takes its whole limit in ten seconds, and no longer at once. `seats_free` shows the whole.
- A cell does not use new hosts while a member is down or shunned, or for 30 s afterwards, unless it is idle. A full cell that doubles takes up to a minute to use them.
- A cell with one dedicated gateway takes only the players that this gateway can carry, of [those whose transport it offers](bugs/an-unused-gateway-limited-its-cell.md). They all went there before too.
- For 5 s after a change of coordinator, creates beyond the share wait.
- Format 5 has one more field in gossip, and the call `hold`. In formats 3 and 4 a restarted host begins from its own estimate, and a reservation lapses after 5 s.

## What is left

- A link's limit is still learnt only by passing it. Nothing short of a setting or a probe can tell it sooner.
- If all hosts restart at once, none remembers the limit. Seats are charged their assumed cost until their players are back. We looked for a way to tell such a cell from a new one
  that is filling fast, and each would have stalled the new one.
- A leader's sending to edges that have only spectators, and the loading of recorded turns, still count as live work.
- Spectators' passes are still judged against hosts and gateways together. An edge that is short of time turns them away by itself.
