# Hash reports were dropped in silence, so a divergence was never flagged

**State:** fixed. **Found by:** an independent review (K9, A3).

## How it showed

A lie in a long burst of reports got no flag. That happened when many bursts met a change of leader, when one burst of 9,000 did,
and with no fault at all at one turn a second.

## Cause

Nothing acknowledged a report. The edge and both SDKs guessed from the flow of turns when one was saved, and they and the room each
dropped what went beyond 8,192. The edge also shed reports, so as not to overflow its connection to a new leader.

## Fix

The leader sends a `Receipt` once the entry that holds a connection's reports is saved. The edge keeps each report until then, and leaves
a player with a full window unread, so the room's queue needs no limit. While the connection to the leader is crowded, a burst waits,
with its seat's inputs behind it. A client may ask for the receipts too, and both SDKs do. All the guesses are gone.

A standby's copies get no receipt, and can still be dropped, since the first connection has them too. Its later copies of inputs are
then dropped as well, so a saved input still shows that every report before it is saved.

## Test

`a_crowd_of_catch_ups_does_not_flood_the_next_leader`, `a_burst_of_more_than_a_window_loses_no_report_at_a_change_of_leader`,
`a_report_behind_more_than_a_window_of_others_is_compared`, `a_leader_gives_receipts_and_confirms_only_while_it_can_save_even_in_a_pause`,
`reports_beyond_the_window_wait_for_a_receipt_and_no_input_overtakes_them`, and the same in `web/test/client.test.ts`.

## Cost

Each report causes a message from the host to the edge, and about three bytes in the next write to the client. Neither needs a packet of
its own. The client protocol has two more optional messages, and edges and hosts have one.
