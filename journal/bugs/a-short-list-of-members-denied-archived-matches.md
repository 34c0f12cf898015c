# A host whose list of members was short denied archived matches

**State:** fixed. **Found by:** an independent review.

## How it showed

A host that had been down while its cell grew gave 404s for an archived match, in the first 0.2 s after its start. A host whose file `registry` was damaged, and that
started before etcd and its peers, gave them until it heard one of those. It also gave an empty page of the feed while two silent hosts had a result.

## Cause

"Every host" meant those of the node's list of members, which comes from flags, a cache and gossip. The core counts every host that its register names, and every
host that one of those names. But it asks nobody about a group that has been disbanded, and nobody about the feed.

## Fix

Each host that is asked also names the hosts that it knows to have run in the cell, from its register and its own list (`roll_call.rs`). One that was not asked counts
as silent, unless it has been removed or accepted as lost. That holds for a 404, for an empty page, for the check that a group revives no archived match, and for a
listing's `unreachable`. A cursor also keeps its place in the streams that such a host may have.

## Test

`hosts_that_have_lost_their_lists_of_members_deny_nothing_that_the_others_may_have`. No test aims at the moment after a start in which only a peer knows of the other hosts.

## Cost

With folders, a 404 takes one more round trip in the cell. A listing makes a second, small call to each host, at the same time as the first. The call `batches` has a new field.
For the moment in which gossip has yet to tell a host of a new one, it gives a 503 in place of a 404.
