# The replica thread and the edge stay apart

**The question.** A prototype that cost a sixth of the server had one thread that was both leader and edge. Such a thread
needs no wake-up between a commit and its sends, and can read inputs at the very moment of a close. The guess was 5 µs a match-turn, and 4 ms.

**What we built.** The commit "Try one thread as both leader and edge" runs a host's first edge inside the replica thread's
loop, a time slice at a time. In both designs frames pass through memory, and inputs are read just before a close ([replica-cost](replica-cost.md)).

Three hosts with one edge each, on a quiet 32-core machine, three runs. The two designs ran at the same time on separate cores.

| Over UDP | Apart | Joint |
|---|---|---|
| µs a match-turn, 1,250 matches, sockets | 69.1, 67.9, 66.3 | 69.6, 68.0, 66.7 |
| The same with the raw sender | 44.1, 44.5, 42.0 | 46.9, 42.4, 39.1 |
| Command p99, ms, sockets | 115.2, 116.4, 113.2 | 113.2, 113.2, 114.4 |
| The same with the raw sender | 111.6, 110.4, 111.6 | 114.0, 115.6, 113.6 |
| The same for 210 matches at 60 Hz, sockets | 25.4, 27.7, 24.9 | 23.3, 23.0, 23.4 |
| Command p99 while about 120 of 7,500 players flood | 116.4, 114.4, 116.4 | 116.0, 112.4, 114.0 |
| Bystanders' p99 when a host loses power | 118, 118, 114 | 124, 122, 122 |
| Gap p99 then | 522, 572, 560 | 554, 576, 552 |

No run broke a promise or had an unplanned election. The gaps are long because the fault came after 4 s, probably before players had
standbys: with 150 matches it is 546 ms then and 122 after 14 s, and d10dfc9b has 538 and 129.

**The decision.** The threads stay apart. The joint one saves no processor time. It gains 2 ms at 60 Hz, and loses 3 with the raw sender's larger
cohorts and 4 to 8 in a failover. It would also cap Raft and an edge at one core together.

**Wrong guesses.** We expected a flood to tell the designs apart, and one of inputs did not. A flood of handshakes was not tried.
The 4 ms were real, but came from reading inputs late and taking turns at once, which two threads can do too.
A first comparison was void, because a slip in its script ran all its rows at once.
