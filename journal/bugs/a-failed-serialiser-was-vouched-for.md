# A C# serialiser that threw was vouched for as an empty state

**State:** fixed. **Found by:** an independent test of suspected faults.

## How it showed

Both players of a duel caught their serialiser's exception in `SaveLazily`, and played on. A suspension then archived snapshots of 0 bytes,
and its fork was given one of those, although a sound older one was archived.

## Cause

An exception must not pass through native code, so the callback kept it and wrote nothing. The library took the empty buffer for the state,
and had voted before the exception was thrown again. A serialiser that returned null did the same.

## Fix

`SaveLazily` calls the serialiser itself, and hands those bytes to the library's first call. Three siblings went with it:

- While an exception from a later call waited to be passed on, no serialiser was called, so the next state was empty too.
- A later call that failed uploaded no bytes under a vote for some. The shared core now answers `CannotUpload`.
- TypeScript's `save` copied a promise or an `ArrayBuffer` as no bytes. It now throws a `TypeError`.

C's first call still cannot fail, since no bytes is a valid state. The header says so. The fix costs nothing.

## Test

`csharp_vouches_only_for_bytes_that_it_has_and_moves_states_of_every_size`, `a_lazy_state_whose_function_has_failed_is_not_uploaded`, and `web/test/sizes.test.ts`.

TypeScript's guard first asked only for a `length`. An independent test passed it a string, which became an empty state too, so it now asks for bytes.
