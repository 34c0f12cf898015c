# `renew` kept state from the seat's last occupancy

**State:** fixed, but for the last item. **Found by:** an independent test of the SDKs.

## How it showed

- A game that took its seat back was told `InputSaved` for inputs that were in no turn.
- One that was assigned its seat again, and renewed before it had failed, could never send.
- `renew` lost the seat again to a game that had started under 30 s before.
- A former occupancy's inputs, outcome, `Finish` and `Leave` were sent in the new one.

## Cause

Only a client's first `Welcome` set its input numbers, so the other game's old inputs settled new ones. The departure was reset only in a client that had failed. The grace for a displacement and the outbox were never reset.

## Fix

The first `Welcome` of each pass or login sets the numbers and begins the occupancy, and a new login has a new grace. No turn saves an input that was first sent after it closed.

A first version also held old inputs and goodbyes back until the missed turns showed whether the seat had been assigned anew. A review found that it could block the outbox for good, if the old connection had already brought the `Assigned`. It also held back `Ready` and votes to resume, kept a stale outcome, and dropped a goodbye that was given just after `renew`. That part was taken out, and is a known issue.

## Test

`crates/sdk/rust/tests/session/renewal.rs` and `web/test/renewal.test.ts`.

## Cost

After a client that has failed gets a new pass or login, `send` says `NotJoined` until `Connected`.
