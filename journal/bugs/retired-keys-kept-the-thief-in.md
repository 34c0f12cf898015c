# Retiring stolen keys did not put the thief out

**State:** fixed. **Found by:** an independent review (X1).

## How it showed

A gateway with a copy of the old keys stayed connected after every key had been retired, and after `admin remove`.
It could put an input in any seat of any new match.

## Cause

A peer's certificate was checked only in its handshake.

## Fix

When a node's keys change, it checks the certificate at the other end of each peer connection again, and closes
those that fail.

Honest connections were made with the old certificate too. Dialling them again would look like the death of every
host, so each end instead sends its new certificate on the open connection. It signs a secret exported from that TLS
session, with a label for its own end, so the proof is of no use on another connection or in the other direction.

A thief could also leave an entry with the highest version, which no restart could outbid. Versions now have a ceiling
that rises with time.

## Test

`retiring_an_authority_closes_a_thiefs_connections_and_no_honest_one`, `a_proof_is_good_only_for_its_own_session`.

## Cost

A new control frame between servers. Each change of the keys costs one signature and one check for each connection.
