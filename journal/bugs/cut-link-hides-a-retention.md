# With one link cut, a host deletes replays by a retention that was lifted

**State:** fixed. **Found by:** an independent test of the archive (XR3).

## How it showed

A cell has a bucket, and the link between hosts 1 and 3 is cut. Host 3 alone is restarted with no retention, as the first
of a rolling change. Its `/readyz` stays 503, so the change stops there. Host 2 logs "host 3 keeps replays for ever", and
host 1 goes on deleting them, though the longest retention should prevail. That happened in both of two runs, and not
without the cut. It is what [an earlier fix](a-cut-off-host-swept-by-an-old-retention.md) leaves.

## Cause

`confirm_retention`, in `crates/server/archive/src/identity/retention.rs`, took from each answer only that host's own
retention, and went by a stale one for a silent host. Host 2's answer gave host 1 a majority.

## Fix

Each answer also carries what its host knows of every host's retention. For a host that does not answer itself, the
longest word counts. Its own answer replaces that, so a shortening still spreads. A host that nobody hears cannot be helped.

## Test

`a_host_expires_nothing_once_another_beyond_a_cut_link_keeps_replays_for_ever`.

## Cost

A field in `archive-locate`, which needs format 3 at both ends. If a host shortens its retention and falls silent before
all have heard of that, the longer one holds until it is back.
