# Hostile matches could delay an honest match's flag

**State:** fixed. **Found by:** an independent review (by reading).

## How it showed

It was never measured. A seat can cause a scan of its match's old reports every 20 turns, and one thread in each host ran all scans.

## Cause

Scans ran in order of arrival, so an honest match's waited behind one from every hostile match.

## Fix

The scan of the room that has used least of the thread's time runs first. Past use fades by half with each minute of scanning.

## Test

`an_honest_rooms_scan_does_not_wait_behind_those_of_hostile_rooms`, which fails if the queue is taken in order of arrival. It tests the
queue alone: the simulator does not model this thread.

## Cost

A match that causes many scans has its own flags delayed first. Many matches that each cause their first scan at one moment still wait
for each other.
