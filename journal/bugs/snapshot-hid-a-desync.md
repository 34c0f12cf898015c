# A game that began from a snapshot hid its own desync

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

An outvoted player of a resumed match got `SnapshotRejected` and no `OutOfSync`, even with `resync` off. The postmortem had the majority's state for its side. At the end of a match, `final_hash` was not the hash that the server had recorded.

## Cause

A client that could not reload blamed its snapshot, and gave up its world before the flag's turn had been saved or hashed.

## Fix

A game that has caught up is always told. It keeps its world if `resync` is off or it has given its final hash, unless the flag is of the snapshot's own turn. A flag is acted on only after its turn's `Save` or `Hash`, and the next world says nothing of the turns that the seat has spoken of.

## Test

`crates/sdk/rust/tests/session/resync.rs` and `web/test/resync.test.ts`.

## Cost

None.
