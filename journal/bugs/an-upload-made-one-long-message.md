# A browser that uploaded a snapshot was disconnected

**State:** fixed. **Found by:** independent tests of the SDKs and of the transports.

## How it showed

With a state of 256 KiB or more on a fast line, joiners got no snapshot, a suspension kept none, and the players lost their connections over 50 times.

## Cause

The session joined all messages that were made together into one write, which was up to 256 KiB for an upload. The TypeScript SDK sends each write as one
WebSocket message, and an edge hangs up above 128 KiB. Full windows of reports and inputs could do the same. The tests' states were tiny.

## Fix

No message joins a write that has 64 KiB. That is in the shared core, so it also holds for games in C, C# and Rust that have sockets of their own.
Each SDK is now tested with states of 0 bytes, 1 MiB and 64 MiB, against scripted edges, which takes seconds and depends on no timing.

## Test

`states_of_every_size_go_up_in_writes_that_an_edge_accepts_and_come_down_whole`, `full_windows_of_reports_and_inputs_are_sent_in_writes_that_an_edge_accepts`,
and `web/test/sizes.test.ts`.
