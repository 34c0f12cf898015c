# A desync's state was denied while it was being collected

**State:** fixed. **Found by:** an independent test of saves and the API.

## How it showed

A backend asked for a side's state as soon as the status listed the postmortem. It got a 404, and three seconds later a 200.

## Cause

Only the archive was asked.

## Fix

A listed side's missing state gets a 409 while the match is on its replicas, since any new leader asks the seats again.

## Test

`a_sides_state_is_denied_only_once_its_match_has_left_its_hosts`.

## Cost

A state that never comes is a 409 for the rest of the match. A miss costs a read of the status.
