# A restarted host moved clients that the other hosts kept

**Found by** [the run on 100 machines](../what-the-league-pays-for.md), in its logs. It was not repeated on real processes, before the fix or after.

**How it showed.** A node had been shunned for 90 s, and had kept its clients. Another host restarted, and within seconds two edges had sent 3,000 players to peers that were 70% busy. Eight players waited up to 3 s.

**Cause.** The new host took the verdicts from the others' accusations. It did not know that the peers had been slow too, nor yet how busy they were, and an edge obeys any one host.

**Fix.** A host never moves clients for a verdict that it learnt of within 2 s of first hearing from another host. The hosts that saw it come about still do.

**Test.** `a_host_that_has_just_started_moves_no_clients_on_the_others_verdict`.

**What it costs.** If every host restarts in turn during one verdict, that node's clients stay until the next. A new host still knows nothing of slowness before its start, so for later verdicts it goes only by its peers' room.
