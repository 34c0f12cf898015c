# A copy of the bucket passed for the archive

**State:** fixed. **Found by:** an experiment on a limit of the fix for S10.

## How it showed

One host was restarted with an `AWS_ENDPOINT` that led to a copy of the bucket. `health` passed. Of 26 matches, the other hosts gave a 404 for 8 and that host for 16.
Once the endpoint was corrected, those 8 replays and results were gone.

## Cause

A bucket was known by its name, prefix and mark, and a copy has all three.

## Fix

A host records the endpoint by which it last found the archive. With another one, or with no record, it writes a token with a random name, and is let in
only if a host whose own endpoint is known sees that token. So hosts may reach one bucket by different endpoints, and change them one at a time.
A new cell and `accept-archive` ask for the same proof.

The hosts trust the endpoint itself. If the same address comes to lead to an older copy, that is a bucket which has lost objects.

## Test

`a_copy_of_the_bucket_behind_another_endpoint_is_not_the_archive`, `a_new_cell_does_not_take_copies_of_a_bucket_for_one`.

## Cost

Changing the endpoint of all hosts at once takes `accept-archive`. A new host needs one old host that reaches the bucket. Until it is let in, it makes one write
and one delete a second, and each other host a read. `archive-id` and the call by which hosts compare it have new fields.
