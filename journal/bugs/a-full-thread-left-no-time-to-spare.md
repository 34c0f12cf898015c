# An edge thread that was short of time stayed just full, and its turns were late

**State:** fixed. **Found by:** our runs of `scripts/acceptance burst-tls`.

## How it showed

With no fault under way, turns waited 200 to 550 ms in the edges' queues, while the servers' cores were 94 to 99% busy.
In another run, the two breaches of P10 (keeps the rate) that we read, of 127, came just as the bots left together. No run has had one then since the fix.

## Cause

- Turns shared a write only by queueing for a whole period. That saves just as much as a thread lacks, so it stayed full, and each time that it lost its core came on top of that wait.
- A player's closed connection was read, and closed, with the priority of an input, which is ahead of every turn.

## Fix

- Once every time slice has left turns unwritten for 100 ms, a thread holds every other turn for the next, for 2 s. The wait is within the 110 ms that P10 allows an edge.
  In a trial the servers' cores were then about 85% busy, and the bots' 72% where they had been 90%.
- A connection whose client has hung up is read with the priority of a handshake.

An independent tester broke both. A turn's write to a client that had hung up now came before the read, and failed, so its last `Finish`, `Leave` or input was lost
in 40 cases of 40. Nothing is written to such a client until it has been read. And two stalls of 110 ms began pairs on a thread with time to spare, so one slice now counts for 20 ms at most.
The full-size runs were made before those two changes. As before, a client that exits without waiting for an answer may lose its last words, if the edge's socket to it was full.

[The runs](bursts-over-tls-break-promises-about-time.md) were on machines that differed, so they show only roughly what this gains. `burst-tls` still broke P10 in two runs of three.

## Test

`a_thread_that_has_fallen_behind_writes_turns_in_pairs_for_a_while`, `a_turn_that_is_held_for_the_next_goes_in_time_if_none_comes`,
`a_thread_that_was_only_stopped_for_a_while_writes_no_pairs` and
`clients_that_have_hung_up_are_read_after_the_turns_of_the_others`.

## Cost

- For those 2 s, half of the turns come up to 100 ms later. A stall of the machine then has that much less of P10's 250 ms.
- Clients take the pairs for jitter, and so wait up to 250 ms longer before they take such an edge for dead.
- A thread that writes pairs uses less processor time, so admission sees its seats as cheaper. Admission is meant to stop well before that, and its limit cannot rise during a fault.
