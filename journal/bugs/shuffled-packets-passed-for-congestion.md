# An edge took a large turn's shuffled packets for congestion

**State:** fixed. **Found by:** the simulator's seed 8052435 of `plain,sizes`.

## How it showed

A match of 250 seats had a turn of 17 kB each second, on paths that lost nothing. Every 14 s or so an edge cut itself to 500 packets a second, and its clients' turns came up to 4 s late.

## Cause

Jitter shuffles the packets of one turn, and their acknowledgements. The edge read that as a loss of 10 to 25%, for three reasons.

- A client's count of missed packets has four bits. A fall by three or more, when overtaken packets arrived, was read as a large rise.
- A client supplies only 12 packets of a sample. Those had the gaps, and the late arrivals that filled them were left out.
- All clients are half way through their bursts at once, which is just when a sample fills.

## Fix

A count cannot rise by more than the packets that were reported with it. And for 2 s after a write of more than one packet, a connection's reports are added up, and count only when its burst is over.

## Test

`packets_of_a_large_turn_that_overtake_each_other_are_not_congestion` failed first. `a_bottleneck_that_drops_parts_of_large_turns_is_congestion` shows that true losses still count.

## Cost

The losses of a client with large turns count one report later. Nothing changes for turns that fit in a packet.
