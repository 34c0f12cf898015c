# A client that can never join does not say why

**State:** open. **Found by:** an independent review (C7).

## How it showed

With the default transport and a wrong `trust.pem`, the last error was still empty after 20 s.

## Cause

The TLS error is thrown away while UDP is still trying, and giving an attempt up records none.

## Fix

None yet. That error should be kept, and reported when the attempt is given up.

## Test

`audit/known-issues/run C7` is expected to fail.

## Cost

None yet.
