# The TypeScript SDK took an outcome that it could never send

**State:** fixed. **Found by:** an independent review (C10).

## How it showed

`finishWith` returned normally after the match had ended, and the result had no outcome.

## Cause

It did not look at the session's stage.

## Fix

It throws `SendError("over")`, as the Rust, C and C# SDKs fail.

## Test

"an outcome is refused once it can no longer be sent" in `web/test/client.test.ts`.

## Cost

A game that calls `finishWith` after the end now gets an exception.
