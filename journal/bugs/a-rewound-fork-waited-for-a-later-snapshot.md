# A rewound fork waited for a snapshot that it could not use

**State:** fixed. **Found by:** an independent review of the fixes.

## How it showed

While no upload got through, a fork of an early turn got a 503. No release had this.

## Cause

A `save` whose vote is forgotten during an outage of the archive takes a later snapshot. That rule took any old turn for such a request.

## Fix

It applies only while the archive has not taken the last snapshot that it was sent.

## Test

`a_fork_of_an_early_turn_waits_for_no_later_snapshot`.

## Cost

None.
