# A client got the last turn, and was never told that its snapshot was withdrawn

**State:** fixed. **Found by:** an independent tester of the fixes.

## How it showed

A client resumed an ended match whose snapshot had been withdrawn. Its `Loaded` reached the edge after the `Welcome`. It played the last turn in a forged world, and stopped.

## Cause

A client reads nothing after the last turn, and that turn could get ahead of `Withdrawn` in four ways:

- The edge answered a `Hello` before the `Loaded` behind it had arrived.
- A joiner could name its snapshot only once it had read it, which on a slow link is long after the edge has sent it.
- A standby names no snapshot, and was sent every turn.
- A follower relayed turns, and no withdrawals.

## Fix

A joiner's `Loaded` may name whichever snapshot it will be sent. Both SDKs and the Python example send `Loaded` [in one write with the `Hello`](typescript-sent-loaded-apart-from-hello.md), and an edge
handles all that it has read before it writes. We tried it ahead of the `Hello`, and took that back, since proxies and older servers rely on what comes first.
A standby is not sent the last turn of a match that has had a withdrawal. A follower relays withdrawals, as it does revocations.

For a client that sends `Loaded` later, the last turn of such a match waits for 0.5 s after the `Welcome`, if the match had ended by then. It cannot wait for much longer, or in a live match: a client with no snapshot
looks the same, and is promised P8 (failover within 2 s) and P10 (keeps the rate). So [a later `Loaded` than that](an-older-client-is-not-told-of-an-undisputed-withdrawal.md) is still too late.

## Test

`a_snapshot_that_is_named_with_the_hello_is_withdrawn_ahead_of_the_last_turn` and the others in `crates/core/edge/tests/edge/withdrawals.rs`,
`a_follower_tells_of_a_withdrawal_once_and_ahead_of_the_later_turns_that_it_relays`, `a_joiner_asks_at_once_to_be_told_if_its_snapshot_is_withdrawn` and its twin in `web/test/client.test.ts`.

## Cost

Seven bytes in each first join. In a match that has had a withdrawal, the last turn is 0.5 s late for a client with no snapshot that resumes after the end,
and a player whose primary fails at that turn must move to get it.
