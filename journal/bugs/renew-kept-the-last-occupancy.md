# `renew` kept state from the seat's last occupancy

**State:** fixed. **Found by:** an independent test of the SDKs.

## How it showed

- A game that took its seat back was told `InputSaved` for inputs that were in no turn.
- One that was assigned its seat again, and renewed before it had failed, could never send.
- `renew` lost the seat again to a game that had started under 30 s before.
- One that had failed for another reason than `Displaced` kept its login, and failed again if another game had used the new pass.
- A former occupancy's inputs, outcome, `Finish` and `Leave` were sent in the new one.

## Cause

Only a client's first `Welcome` set its input numbers, so the other game's old inputs settled new ones. The departure was reset only in a client that had failed. The grace for a displacement and the outbox were never reset.

## Fix

The first `Welcome` of each pass or login sets the numbers and begins the occupancy, any failure ends a login, and a new login has a new grace. No turn saves an input that was first sent after it closed.

A first version also held old inputs and goodbyes back until the missed turns showed whether the seat had been assigned anew. A review found that it could block the outbox for good, if the old connection had already brought the `Assigned`. It also held back `Ready` and votes to resume, kept a stale outcome, and dropped a goodbye that was given just after `renew`. That part was taken out.

A pass now names its `occupancy`, so `renew` knows at once, and nothing is held back. It drops the old goodbyes, and keeps the old inputs only to tell their fate. A pass from a server of the last release has no such number, and is taken for one of the same occupancy.

The random test then found that a backlog which is dropped leaves the client's numbers ahead of the room's, where the next game's can meet them. Such a client now joins once more, which raises the room's.

## Test

`crates/sdk/rust/tests/session/renewal.rs` and `web/test/renewal.test.ts`, the random tests `crates/sdk/rust/tests/session/random.rs` and `web/test/random.test.ts`, and `a_pass_counts_the_players_who_have_had_its_seat`.

## Cost

After a client that has failed gets a new pass or login, or any gets a new assignment, `send` says `NotJoined` until `Connected`. `Pass` has a new field.
