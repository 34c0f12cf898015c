# Clients that are always cold

**The problem.** The 82,000 bots of `burst.toml` needed 15 of their 16 cores before any fault. A bot is stepped about thirteen times
a second, and no cache holds it that long. On these machines a lone miss takes 580 ns, but one of eight that are asked for together takes 110.

## What it came to

These are single runs of 28,600 bots with no fault, on 16 cores that they shared with the servers and with other work. The samples
are those of the bots' threads in 5 s, at 2,000 a second. The kernel was given the same work, so its column shows how much of each gain may be noise.

| Transport | Code | Bots' cores | Samples in our code | In the kernel |
|---|---|---|---|---|
| UDP | before | 5.29 | 30,700 | 17,800 |
| UDP | all below but short turns, and keys held inline | 3.58 | 14,600 | 16,400 |
| UDP | all | 3.39 | 13,800 | 16,000 |
| TLS | before | 6.55 | 27,000 | 36,400 |
| TLS | all | 4.64 | 14,000 | 28,800 |

**Over TLS we missed the aim of 35%.** Most of a turn there is the kernel's, and on loopback that includes the edge's side of each
acknowledgement. A client cannot avoid that without changing what it sends.

## What was kept

- **A socket remembers when it is next due,** and a drive leaves it alone until then or until it has an event. Each turn used to follow
  four pointers into the idle standby, several times.
- **The winner of a race between UDP and TLS replaces the race.** A UDP connection is then one block, and builds its packets in the dialer's buffer.
- **A standby remembers its primary's place** in the list of edges, so a client at home does not read that list.
- **A turn of up to 94 bytes needs no allocation.** The allocator's next free block is as cold as anything else.
- **Eight bots are read together, and then what they point to,** one depth at a time.

To compare kinds of prefetching under the same noise, one run changed the kind every 100 ms and summed the threads' time for each.
Each row adds to the one above, and gives the time as a share of the first. The groups were of 16 over UDP and of 8 over TLS.

| Prefetched | UDP | TLS | Kept |
|---|---|---|---|
| The bot and its list of sockets | 100 | 100 | yes |
| Its match's plan and the session's queues | 97.4 | 98.0 | yes |
| The stream | 92.5 | 97.8 | yes |
| Whatever the stream's words seem to point to | 90.5 | 97.2 | only as UDP's own buffers |
| The trace's next entry, and the oldest input's bytes | 90.6 | 97.1 | no |

Over UDP, groups of 8, 16, 32 and 64 took 100, 103, 107 and 113.

## Wrong guesses

- **That hints do as well as reads** ([tls.md](tls.md)). They do for a few lines. But eight bots are 380 lines, and nearly half of the game's step was still
  spent waiting for units that had been hinted at. Large values are now read.
- **That larger groups would overlap more waits.** They did in a program that only reads memory, and did not in the bots.

## Not tried

`recvmmsg` could save the second read of each UDP turn, which finds nothing. That read is warm, and we put it at 2% or less.
