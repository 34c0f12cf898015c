# A deployment of 27 machines

**The questions, written before the run.** Every figure for a full cell comes from one machine, whose paths are loopback and whose syncs are shared, or from
machines that each ran their own bots. One machine cannot cut real power, and cannot give a host cores that a network also needs.

1. Does [the sizing rule](../docs/performance.md#sizing) hold, with bots on other machines, packets of 1,500 bytes, and a path of 60 ms with loss?
2. Does admission refuse before the machines collapse? [At twice the load](where-the-time-goes.md#twice-the-load) it once let everything in, and its count of waiting for a core has only a unit test.
3. Do failover and recovery hold when a large host loses power, a host falls silent, a zone is cut off, and a whole cell loses power?
4. Does shunning give false verdicts?
5. Where does a full host's time go?

The smallest cluster that answers them has three hosts of eight cores, for 20,000 clients each, and six of two cores, so that a zone is more than a machine. The rest is bots.

**The questions of the second sitting, written before it.** Does the mended admission stop where a zone can still be lost, beside the old build on the same machines?
And what does a power cut cost when the victim really has its 20,000 clients? In the first sitting it had been shunned, and had lost them.
