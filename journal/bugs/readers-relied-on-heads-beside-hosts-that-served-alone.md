# Readers listed nothing beside hosts that could give out results by themselves

**State:** fixed. **Found by:** a review and an independent test of the archive (YO5).

## How it showed

With a bucket, a zone of two hosts was cut off, and one of them was restarted under another zone's name, or a host was added.
That side gave out a result, while the others gave empty pages without it. By reading, a cut-off host of a cell on two machines did the same.

## Cause

A reader listed nothing while it heard every host that a silent one must tell of its batches. It judged that by zones which
may have changed since. And on two machines a host gives out a batch without telling any.

## Fix

An empty page needs [a listing that began after the request](../one-store.md). A narrower rule came first, which listed only while two hosts were silent.
It left the known issue `cut-off-side-grows`: a single cut-off host that gained a new one.

## Test

`a_reader_gets_a_result_of_which_its_host_was_never_told` and `a_reader_gets_the_results_of_a_host_that_no_member_knows`.

## Cost

Each empty page costs requests to the store, and fails while the store is down.
