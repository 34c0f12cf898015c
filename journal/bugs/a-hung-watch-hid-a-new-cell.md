# A hung watch of etcd hid a new cell for 25 minutes

**State:** fixed. **Found by:** an independent review (U3).

## How it showed

A cell's connections to etcd hung but stayed open, and a second cell was added. Its matches got a 503 at the first cell, as did keyed creates, while `health` passed.

## Cause

A watch was given up only after 25 minutes of silence, and nothing else ever read from etcd.

## Fix

After about 20 s of silence a node asks for any key that is newer than its watch. If there is one that the watch does not bring within 5 s, or no answer, or etcd's revision has gone back, it watches afresh at the next member.

## Test

`a_watch_that_misses_a_change_fails`, `a_watch_that_is_ahead_of_etcd_fails`.

## Cost

Each node sends etcd two reads about every 20 s, with empty answers. An idle cluster used to send none.
