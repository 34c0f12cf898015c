# A client that came back heard of its snapshot's withdrawal only after the turns that it had missed

**State:** fixed. **Found by:** the simulator.

## How it showed

Seed 1010025822 with `--upgrade` broke P15 (only attested snapshots). A spectator's snapshot was withdrawn while it was away for 16 s. When it came back,
it was sent the turns that it had missed, with no `Withdrawn` ahead of them.

## Cause

The SDKs sent `Loaded` in answer to the `Welcome`, and the edge sends turns right behind that. So `Withdrawn` came a round trip after them.
If the match's last turn was among them, it never came.

## Fix

Both SDKs send `Loaded` together with the `Hello`. The edge holds `Withdrawn` back until it has sent the `Welcome`, since a client takes none before that.
The last turn could still [overtake a withdrawal](the-last-turn-overtook-a-withdrawal.md) in other ways.

## Test

`a_snapshot_is_named_before_the_welcome`, `a_snapshot_named_with_the_hello_is_withdrawn_between_the_welcome_and_the_turns`,
and "a snapshot is named on each connection, and given up when it is withdrawn" in `web/test/client.test.ts`.

## Cost

A few bytes in each attempt to connect, and not only in the one that succeeds.
