# A store that lost its last seconds went unnoticed

**State:** fixed. **Found by:** a reading of the journal, and then an independent test on real processes.

## How it showed

The store went back to a moment just before a fork or a save was answered. The parent then listed no forks while its fork played, or a fork silently got no snapshot, and `health` passed.

## Cause

Only the next check-in, up to 5 s later, showed that such an object had been stored.

## Fix

Until that check-in, a host looks for the object itself in every check of the store. If it is gone, the host voids the mark, as for a lost check-in.

A fork whose parent lists a snapshot that is *confirmed* absent still starts without it. The store is then known to be whole, so an operator has accepted that loss, and a 503 would last for ever.

## Test

`a_store_that_has_lost_an_attachment_of_a_moment_ago_is_exposed_to_every_host`.

## Cost

One more read in each check of the store, for up to 5 s after a snapshot, a fork or an attachment. No format.
The writer alone knows of the object, so the loss still goes unnoticed if that host stops before its check-in. A host whose retention is 30 minutes or less does not look, since the object might have expired.
