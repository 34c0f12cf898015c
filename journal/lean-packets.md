# Lean packets: a header of one byte, and a short tag

## The problem

With lean turns and compressed commands, a small match's turn is about 21 bytes. Its packet added 28 bytes of IP and UDP, a tag of 16, a header of 5, and 12 more whenever it
acknowledged an input. The target for a player's turn was 61 bytes, which left about 11 for the transport.

## The cipher

A short tag makes AES-GCM much weaker than its length suggests, so we tried three ciphers that are specified with one. These are nanoseconds to seal a packet, with warm caches.
Each is the best of 15 runs of 2,000 packets, on a busy EPYC with VAES, so only the ratios mean much.

| Cipher and crate | State, bytes | 8 | 20 | 50 | 100 | 350 | 1,150 |
|---|---|---|---|---|---|---|---|
| AES-256-GCM, `ring`, key kept expanded | 544 | 95 | 135 | 132 | 139 | 196 | 343 |
| The same, expanded for each packet | 32 | 280 | 306 | 338 | 320 | 383 | 537 |
| AES-128-CCM, `ccm` | 176 | 283 | 444 | 554 | 650 | 1,525 | 4,606 |
| The same, with one choice of AES backend for the whole packet | 176 | 174 | 230 | 309 | 437 | 1,047 | 2,033 |
| AES-128-OCB3, `ocb3` | 800 | 252 | 279 | 477 | 845 | 2,428 | 8,352 |
| **Ascon-AEAD128, `ascon-aead`** | 16 | 127 | 162 | 233 | 326 | 813 | 2,502 |

We expected AES to win on a processor that has it in hardware. But those crates choose their backend and broadcast the round keys for every block. Ascon needs no expanded key, so a connection
saves 544 bytes that were cold at every turn. It is seven times slower for a full packet, so **only packets of up to 128 bytes are lean**, and large matches keep GCM. `ascon-aead128`, the same code under
RustCrypto's name, did not compile against its newest dependency. None of these mode crates has had an audit.

Only the server's packets are lean. Nobody pays for a client's bytes, and the server is the end that strangers can flood with guesses.

**Forgeries.** RFC 9147 rules out 8-byte tags unless something limits guesses, and a limit that closes the connection would let anybody close it. So after 128 failures the client only stops reading lean packets,
and the server goes back to whole tags.

## The version

Our first design had a new `Init` and a new prologue. But a client's header had an unused flag, which old servers ignore. It is inside the encryption, so it cannot be changed on the way, and it needs no
fallback in either direction. Since it is in every header, the client can also withdraw it.

## The header

| Step | Bytes beside the turn, IP and UDP | With an acknowledgement |
|---|---|---|
| Before | 21 | 33 |
| The short tag | 13 | 25 |
| The offset's low bits, bound in the nonce | 11 | 15 |
| No offset after a packet that surely arrived; an acknowledgement in two bytes | **9** | **11** |

[bytes.md](bytes.md) rejected a short offset, since a late packet could land in the wrong place. Putting the whole offset in the nonce removes that risk.

A packet with no offset is useless if the one before it is lost. But on a path with no repeats its turn could not be played anyway, and the repair carries both. A test compares the
wait with version 1's at five round trips.

## What it costs the server

The example `turn_cost` sends turns to thousands of clients with cold caches and no sockets. These are nanoseconds for each turn sent, in alternate runs on a busy machine, where the kernel takes about 5,000 more.

| Turn, bytes | Before | After |
|---|---|---|
| 21 | 747, 510, 587 | 689, 592, 549 |
| 50 | 759, 638, 633 | 867, 606, 568 |
| 120 | 505, 657, 638 | 718, 1,009, 865 |
| 1,450 | 2,280, 2,416, 2,499 | 2,543, 2,413, 2,366 |

Only the longest lean packets cost measurably more.

## What is left

28 of a turn's 59 bytes are IP and UDP, and 21 are the turn. The tag is 8 of the other 10. NIST allows 4 bytes only after a careful analysis, and we did not try that.
