# A client that could never join did not say why

**State:** fixed. **Found by:** an independent review (C7).

## How it showed

With the default transport and a wrong `trust.pem`, the last error was still empty after 20 s. So it was behind a firewall that drops packets,
and when every edge said `Overloaded`.

## Cause

The TLS error was thrown away while UDP was still trying. Only a socket's own failures were recorded, and not those for which the session closed it.

## Fix

The Rust SDK also records an attempt that had no answer, with its TLS error or its unresolved name, and a `Bye`, a silence and a broken
protocol. The TypeScript SDK already did.

## Test

`a_client_whose_udp_gets_no_answer_says_so_and_how_tls_failed`, `a_client_that_is_sent_away_or_hears_nothing_says_so`.

## Cost

None.
