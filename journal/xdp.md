# Receiving through XDP

## The problem

With [the raw sender](raw-sender.md), receiving was the largest cost left. On a pinned core behind the veth pair, its interrupts took 22 of 63 µs a match-turn, for only 1.6 packets.

## The design

A BPF program copies a player's packet into a ring buffer of its edge thread, which reads the ring when it would have read its socket. No packet wakes anybody.

| Choice | Other options, and why not |
|---|---|
| A BPF ring for each thread | An `AF_XDP` socket receives from one queue of the device, and a card spreads clients over queues by address, not by thread. It would also need the queues that the raw sender takes |
| Only known flows are taken | The prototype took every `Up` packet for its port. That would steal a container's packets from a machine that forwards them, and let a forged source of 127.0.0.1 be answered, which the kernel forbids. A flood would also share the players' ring |
| A flow is learned from an authentic packet at the socket | Adding it when a connection opens would miss changes of address, and need a removal too. Now the kernel drops idle flows, and one that was dropped is learned again |
| A second host uses TCX | A device has one XDP hook. Sharing one program among processes needs pinned maps or `CAP_SYS_ADMIN`, and a killed host would leave its ring there, to swallow the packets whose refusal tells players to move |
| The operator names the devices | Attaching resets the link on many cards, so it should not happen when a first client turns up on some route |
| The instructions are put together in Rust, and `aya` loads them | Stable Rust has no BPF target. C would need clang for every build, or a binary in the repository |
| A full ring overflows into the socket | Dropping would need a counter of its own |

`aya` falls back to netlink on an old kernel, and such a program outlives a killed process. We refuse any attachment that is not a link.

## What it gains

[Matches on a core](matches-on-a-core.md) has the runs. On the old rig a match-turn costs 43 to 46 µs with the raw sender, XDP and the guided build, against 85 to 93 on fd37aaa1's sockets.

**That rig flatters XDP.** A veth pair runs the program in the sender's interrupt, on the bots' cores, so the server takes no interrupt at all. `scripts/wire` now samples that work and adds it, which is 4.3 to 5.1 µs, but it cannot add
interrupts that never happen. With `--path card` the host's own core polls every 500 µs, and the gain is only 1.2 to 1.4 times.

XDP was not measured by itself in this form. The prototype alone gave 42, 55 and 57 µs against 55, 62 and 59 on that rig. TCX was tested, and not timed.

## Tests

`crates/server/net/tests/xdp.rs` covers both hooks and both versions of IP. `crates/server/cli/tests/league/xdp.rs` plays leagues through it, with a routing rule that makes UDP for 127.0.0.1 cross a veth pair. Both need root.

The leagues passed once on a busy machine. In a second run, at a load of 100 on 32 cores, two failed. In one the bots themselves were a second late. **The other is not explained:** in `overfull.toml` at a tenth of its size, one spectator got no turn for 14.7 s while a host
was cut off for 15. Its history was not kept. It did not recur in 24 runs through XDP and 30 through sockets.

## What is left

No real card was tried, and so no driver's XDP but veth's. A device that is deleted and made again is not attached to again.
