# One host's hung disk stopped the results feed and all archiving in its cell

**State:** fixed. **Found by:** an independent review (S3, L1).

## How it showed

With one archive volume hung, no result reached the feed and no request to it was answered, while `health` passed. The
host could not be stopped either.

## Cause

The host answered pings, so its peers waited for minutes on each call. Its blocking threads were soon all stuck, and its
canary reported errors but not silence.

## Fix

Every call to the folder, and every write of a temporary file, runs under a `Watchdog`. It has its own share of the
threads. Once one call is overdue, all fail at once until it returns, so the host looks like one whose folder gives
errors, and `health` says so. A host whose own folder fails archives its matches on two other machines.

## Test

`a_hung_archive_folder_is_reported_and_stops_neither_results_nor_its_hosts_exit`,
`a_match_is_archived_on_other_hosts_if_this_hosts_folder_takes_nothing`.

## Cost

A folder counts as failed while a call takes over 5 s, and 1 s more for each 4 MB. The API may have 32 blocking threads,
where it had 16.
