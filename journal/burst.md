# The burst

**The problem.** In `burst.toml` a machine with 3,000 rooms and 20,000 clients dies silently, and no other
match may notice. Servers and 82,000 bots share one 32-vCPU machine.

**It does not pass at full size.** It holds every promise and time bound at 60% of that size. No run gave a
wrong answer or dropped a client: only promises about time were broken.

Every run below was made once, on an otherwise idle EPYC. Those at less than full size are
`--scale S --set duration_s=40`, so they end before the dead host comes back. Times are in ms.

| Commit | Size | Transport | Budgets | Reconnects | Gap p99, max | Bystanders' gap, command p99 | Promises broken |
|---|---|---|---|---|---|---|---|
| | *bounds* | | | *20,000* | *1,000, 2,000* | *250, 130* | |
| deac3a1 | 1.0 | TCP | on | 21,146 | 2,696, 3,728 | 2,332, 1,344 | P7, P8, P10, P12 |
| 4918e64 | 1.0 | TCP | on | 20,580 | 3,224, 3,535 | 375, 394 | P8, P10, P12 |
| 4918e64 | 1.0 | TLS | on | 19,920 | 37,504, 37,752 | 1,690, 1,194 | P7, P8, P10, P12, P13 |
| 52e5b81 | 0.75 | TCP | on | 15,246 | 1,192, 1,526 | 268, 274 | P10, twice |
| 52e5b81 | 0.6 | TCP | on | 12,218 | 558, 595 | 149, 116 | none |
| 52e5b81 | 0.6 | TCP | off | 12,173 | 592, 621 | 148, 116 | none |
| 52e5b81 | 0.5 | TLS | on | 10,163 | 1,524, 1,600 | 244, 144 | none |
| 52e5b81 | 0.5 | TLS | off | 10,229 | 1,144, 1,330 | 290, 240 | none |

## What is in the way

The machine is full before the fault. At full size 28 of its 32 cores are busy: the bots take 14, the servers
12.5. Commands already take 156 to 372 ms at p99, though an entry is saved in 4 to 10 ms, and the bots' threads
spend longer waiting for a core than running. There is nothing left to reconnect with. Three fifths of a bot's
time is in the kernel, and nearly half of that is TCP acknowledging each turn as it is read. With bots on other
machines the servers would have 19 cores to spare; the runs above do not show what they would do with them.

## Budgets on and off

With TCP and cores to spare they change nothing, which we had not expected: resuming is only a few turns from
memory. With TLS they do what they are for, at a price. Bystanders' commands stay at 144 ms and not 240, and those
who reconnect wait 270 ms longer. They stay on, since a failure should cost those whom it hit.

## What we found on the way

- **A busy replica thread closed one group at each look.** The spacer, which keeps groups from closing all at
  once, forgot any time that the thread had spent elsewhere. With 40 groups and passes of several milliseconds,
  the worst match closed 60% of its turns. The spacer now carries 20 ms' worth of closes over, and the replica
  and log threads ask the scheduler for short slices and a higher priority. Together these brought it to 99.6%;
  we did not measure them apart.
- **TLS used P-384, twice.** It is rcgen's default for certificates, and rustls picks it for key exchange
  wherever it stands in the list: moving it to the end did nothing. It took half of the bots' time in a small
  burst, and 2,000 reconnects took 5 s (on a busy machine). Certificates are now P-256, and P-384 is not offered.
- **Bots held each other up.** A thread of bots did its handshakes ahead of its other bots' turns, which counted
  against bystanders for what separate machines would never do. A bot without an edge now shares the budget of
  those that replay a log, and its own gap includes that wait.
- **The bots miss the cache more than they compute.** Prefetching the next bot, tried together with huge pages,
  saved 7% of their time. Only the prefetch was kept, and it was not measured alone.
