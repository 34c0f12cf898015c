# Getting ready for 1,000 machines

## What only many machines can answer

Written before any machine was borrowed. One 32-core machine can run 200 hosts, but with a fiftieth of their load, one kernel, one clock and no real network.

| Machines | The question |
|---|---|
| 10, at a light load | Do the scripts work where commands, power cuts and the fetching of results are real? |
| 100 | With every machine at its full share, do the promises and bounds hold through real faults, with today's recovery rules and with keyed creates that name no cell? How long does each step take, and how large are the records? |
| 1,000 | Does one machine cost the same among 1,000 as among 100? Do joins and creates keep their bounds when first packets are really slow, and one match has 15,000 spectators? Does etcd bear 1,000 hosts that start together? Do ten failures at once stay apart? |
