# A cell admitted more than it could fail over within 2 s

**State:** fixed. **Found by:** an independent review (L4).

## How it showed

Three hosts with a core each were filled until they refused. They took 14,780 to 17,000 players, and stood at 94% where they should have
stopped at 80%. They failed over in 1.8 s on a quiet machine, and in 4.1 s on a busy one.

## Cause

- The 20% that was kept had to pay for the dead host's handshakes, and for the threads that are not measured.
- The cores' use, which is seconds old, was divided by the newest count of seats. So seats looked cheap while a cell filled.
- A seat cost nothing until it had been measured.
- Wall time on spectators and handshakes was taken from processor time, so on a shared core they hid what players cost.

## Fix

- The largest machine's share of the work counts twice. A handshake takes about 250 µs, which is what a player costs in the 2 s of a failover.
  That sum may fill the edge threads, and 80% of the cores.
- Use and seats come from the same seconds.
- A seat that has not been measured is charged 16 µs for each turn of its own match, or more if the measured turns cost more.
- That wall time is scaled by how much of its busy time the thread really ran.

In two runs on a busy machine, the review's cell then took 8,095 and 7,610 players, and failed over in 1,017 and 727 ms. In the run that we
followed, it took no match above 0.8. The same seats later cost 0.96, as the machine's other work grew, and no limit can foresee that.

## Test

`three_small_hosts_keep_two_fifths_of_their_cores_for_a_failover_however_they_are_filled`,
`a_large_cell_keeps_less_for_reconnects_and_one_machine_keeps_nothing`, `the_cells_of_the_bursts_take_their_82_000_players`,
`new_matches_are_charged_by_their_own_rate_and_by_what_costly_players_have_cost`, and
`time_off_the_processor_is_not_counted`.

## Cost

A cell takes fewer matches. These figures leave out the overshoot, which it has lost too.

| Machines | 3 | 4 | 5 | 10 |
|---|---|---|---|---|
| Fewer, where cores are the limit | 25% | 20% | 17% | 9% |
| Fewer, where edge threads are | 6% | 0 | 0 | 0 |

Seats whose players stay away, or whose match is paused, are charged all the same. Each group in gossip has two more numbers.
