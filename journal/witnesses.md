# Witnesses

On 100 two-core VMs the hypervisor took over 5% of the time of six machines, and 20% of one. Among 1,000, some machine
will stand still for a moment in any run, and a bot cannot tell that from a slow server. Deciding afterwards which late
turns to forgive would prove nothing. So each machine has a witness, and the
[rule](../deploy/league/README.md#witnesses) was fixed before the large runs.

## What records

- **A process of its own, at real-time priority.** The load cannot delay it, so it never excuses our own overload. Without
  that priority it could, so its record then gives no faults.
- **A thread for each core,** waking every 10 ms, because one core can be taken alone. A stall counts from the tick that it
  delayed, and a silence from the first missing beat.
- **Twenty beats a second to each peer in the cell, and no answers.** Each beat carries the delay of the last one received,
  which gives the clocks' offset with no further packet.
- **A text file that is only appended to.** A torn line is dropped, and a restart adds a new `begin`.

Watching one core and four peers took 0.8% of a core, 8 MB and 1 KB of file a minute, on a 32-core machine.

## What is excused

The checker forgives 2 s for each fault that coincides with a wait, and 30 s for a lost majority. Three choices keep
witnessed faults from earning more than one failover.

- One stall is seen by each core and by every peer, in both directions. Overlapping incidents that share a machine are
  joined, and the blame goes to what they share.
- A witnessed fault never counts towards a lost majority, and never shortens the span in which an injected one is judged.
- Witnessed times go into a history file of their own, with an error of 50 ms, however rough the injector's are.

No bot is left out for a witnessed fault. A machine that stands still for over 2 s therefore still breaks P8 for its own
bots, though they stood still too. We preferred that to a rule that could hide a collapse.

## A hole that this found

The report held a failover to 2 s only if no other fault overlapped it *anywhere*. So ten machines that failed at once in
ten cells were each let off, and so was every fault after etcd had been stopped for good. Only the sampled matches were
still checked. Now only a fault among the same groups lifts the bound.

## Trials

In a rehearsal on ten hosts, we stopped one machine's processes for 450 ms and told the faults file nothing. The witnesses
gave one fault of 455 ms, which explained all 278 late turns and covered 2.5% of player-time. Without the rule P10 was
broken five times. With it nothing was, and the longest failover gap rose from 175 to 575 ms. The witnesses' times for the
two injected faults were within 45 ms of the injector's.

Made-up results of 1,000 machines, with 1.7 million clients, 13 injected faults and 3,000 stalls, merged into both
reports in 17 s and 0.8 GB. The larger `report.json` had 533 KB.

## What the run on 100 showed

- **Stolen time hides below the rule.** No core stood still for 100 ms, though one machine had 39% of its time stolen, and 5,893 late turns had no explanation. They came in 15 episodes.
  In 14, a machine of the cell had 22% to 48% stolen in that second, where only 5% of all machine-seconds had 20%. In the other, one was 94% busy or stolen.
  So `starved` and `full` became explanations. We chose their thresholds after seeing that run, and they excuse nothing.
- **Spectators spread a fault.** An independent review found that every silence excused the two most watched matches, which had a spectator on every machine.
  Only replicas and players count now.
- That review also noted that silences from one machine to two others become a fault of that whole machine, which we left. Nor do unexplained turns fail the report.
