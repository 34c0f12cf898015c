# A far replica hid that turns were lost

**State:** fixed. It was `far-replica-hides-lost-turns`. **Found by:** the simulator's seed 9031390.

## How it showed

A spectator reconnects again and again, and is not told that its match's turns are lost. A segment is on no disk, and the replica that serves the match has a round trip of 1.5 s to the others.

## Cause

The replica first finishes any round of asking for the segment, and then asks each holder again in turn. The edge gives up after 4.5 s.

## Fix

While a request waits, the holders are asked together. To answer from an earlier round would call turns lost whose file has since been put back.

## Test

`a_joiner_is_told_of_lost_turns_in_time_though_the_replicas_are_far_apart`, which failed without the fix.

## Cost

Several holders may send their copies at once. The answer takes up to two round trips, so the edge still gives up first if each takes over 2.2 s.
