# The dress rehearsal on 100 machines

## The questions, written before the run

One machine cannot answer these, since nobody steals its time and its packets cost almost nothing.

1. Do the promises hold on machines that are really starved, now that a slow machine is shunned and its bots are free to leave its edge?
2. Are cells of five or of eight better there? Two leagues of about 50 machines play side by side for two minutes, one with each size.
3. What do 100 hosts ask of one store?
4. Does the procedure for 1,000 machines work unchanged, and how long does each step take?

## The rule, fixed before the run

**A bot's own machine is starved in a second of which its witness saw a fifth or more stolen, and for one second afterwards.** The run is cut into whole seconds, and each that overlaps such a span is set aside.

- Only that machine's own bots are set aside, and only their times: commands sent in those seconds, waits that overlap them, and joins begun in them.
- Their wrong answers, lost inputs, failed joins and dropped connections still count. So does every bot elsewhere that waits for the starved machine's leader, replica or edge.
- The fifth is the threshold that [the witnesses](witnesses.md) have used to explain late turns since the first run on 100. The second afterwards is for the backlog.
- Stolen time is read from the kernel, so no late server and no late bot can earn an excuse. A machine that is merely full has none.
- The report without the rule is always published beside it, with the share of seconds that were set aside.

We rejected setting aside whole machines, which would hide most of a run, and using the bots' own lag, which our own overload raises too.

## A second question, written before the second trial

In the first trial, shunning moved a third of the bots and the cells filled up. Is that the cause of the late turns, and does it help if an edge
waits for lasting starvation before it sends its clients away? Cells are independent, so 20 cells of five take three treatments in turn, for two minutes.

## The third question, written before the rehearsal itself

With the edge's new patience, the live copies in the store and all the faults, what do free bots see, and does the procedure work? A second run on the same machines, whose bots ignore requests to move, is the control.
