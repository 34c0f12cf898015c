# A cell admits more than it can fail over within 2 s

**State:** open. **Found by:** an independent review (L4).

## How it showed

A cell that had been filled until it refused failed over in 1.8 s on a quiet machine, and in 4.1 s on a busy one.

## Cause

Admission overshoots its own 80%, and keeps nothing for a dead host's handshakes. Matches that are created quickly are charged nothing until they are measured.

## Fix

None yet. It should leave slack, and charge each seat a default cost.

## Test

`audit/known-issues/run L4` needs a quiet machine, and is only reported.

## Cost

None yet.
