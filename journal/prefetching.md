# A server that waits for memory

**The problem.** The full-size bursts broke promises, and no remedy for overload could help, because the machine was full before the
fault. Over UDP the servers took 14.5 of their 16 cores and the bots 13.5 of theirs. We first suspected our new code, but f82fbe6 cost
the same here: 136 µs a match-turn against 142. This machine is simply slower than the one on which an independent review measured 86.

The profile was flat, and we had taken that to mean that nothing could be done. But it was flat because nearly every function waited
for one or two cache misses. An edge thread has 10,000 connections and touches each ten times a second, and a miss takes 460 ns here.

## What was tried

These are single runs of 28,600 UDP bots with no fault, on 16 cores beside other work. The samples are those of 4 s. The kernel had
the same work in each, so its column shows the noise.

| Code | µs a match-turn | Edges' own code | Replicas' own code | Kernel |
|---|---|---|---|---|
| f82fbe6 | 136 | 6,703 | 2,733 | 11,295 |
| Before | 142 | 7,034 | 2,943 | 10,967 |
| Tasks and packets prefetched, and keys held inline | 129 | 5,180 | 2,847 | 11,220 |
| **And the feeds and rooms of incoming frames** | **120** | 4,469 | 2,445 | 10,700 |

- **Group prefetching.** Before an edge serves 16 clients, it asks for their table entries, then for what those point at, and then for
  their buffers. The waits overlap, so a group costs three or four misses and not a hundred. The cores stay free of `unsafe`, which
  lives in one small crate.
- **Keys are expanded for each packet.** `snow` kept each direction's expanded AES key in a box of its own, of over 500 bytes. A connection now
  holds two keys of 32 bytes beside its other fields. A test shows that the packets are still exactly those of Noise.
- **X25519 comes from aws-lc in servers,** as it already did for TLS. Handshakes were 5% of a server while standbys were being opened.
  We did not measure this change alone.
- **Huge pages lost again.** They cut a miss to 250 ns, but gained only 6% (138 to 130 µs, at 0.7 of the full size). They cost 22% more
  memory, and the bots stalled for 156 ms instead of 19.

[cold-clients.md](cold-clients.md) has the same work in the SDK. Over half of what is left is the kernel's, and over half of that is the
receiver's side of loopback, which a real server would not pay.

## A stall at the worst moment

A profile of the second after a fault showed 22 to 38 ms of Keccak in 21 threads, servers and bots alike. aws-lc seeds its generator
by timing the processor, at its first use. In a UDP cell that use is the first client to fall back to TLS, which happens just after a fault.
`.cargo/config.toml` now builds it without that source, which leaves it the operating system's.

## Wrong guesses

- That the cost was a regression of this round. It was the machine.
- That a flat profile has no bottleneck. [cpu.md](cpu.md) says that the kernel's part is not cache misses, and we had let that stand for our own part too.
