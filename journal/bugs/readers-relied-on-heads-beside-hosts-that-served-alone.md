# Readers listed nothing beside hosts that could give out results by themselves

**State:** fixed, but for one case. **Found by:** a review and an independent test of the archive (YO5).

## How it showed

With a bucket, a zone of two hosts was cut off, and one of them was restarted under another zone's name, or a host was added.
That side gave out a result, while the others gave empty pages without it. By reading, a cut-off host of a cell on two machines did the same.

## Cause

A reader listed nothing while it heard every host that a silent one must tell of its batches. It judged that by zones which
may have changed since. And on two machines a host gives out a batch without telling any.

## Fix

A reader lists the bucket while two hosts are silent, and on two machines while one is. Readers and writers take the latter rule from one function, `proxies`.

By reading, a single cut-off host that gains a new one can still do it: `cut-off-side-grows`. No fix for that has been tried.
Listing beside any silent host would mend it, at several requests for each read beside a dead host.

## Test

`on_two_machines_a_reader_lists_while_any_host_is_silent` and `heads_are_relied_on_while_one_host_is_silent_or_has_forgotten`.
The second used to assert that nothing is listed beside a silent zone of two hosts, which was the bug.

## Cost

In those cases each read of the feed costs a few requests to the bucket, and fails while the bucket is down.
