# Lean turns: send only what a client cannot work out

## The problem

Bytes to players are the largest item of a league's bill. At fd37aaa1 a turn's frame had 13 bytes besides its inputs (two lengths, a tag, its number and its link),
and each input 5 more. Every player was sent its own inputs back, and nothing was compressed, though real commands mostly repeat their sender's last ones.

The saved turn, its chain and the bytes that a game is handed were not to change, and older clients had to play on in the same match.

## What was built

[The protocol](../docs/protocol.md#lean-turns) has the layout. These are the decisions behind it.

- **The decoder belongs to a connection, and knows only that connection's turns and inputs.** A standby may bring a turn first, and the outbox has then forgotten
  the input that the primary leaves out. A decoder that used the session's state would need a rule for each such meeting. This one needs none: it turns a stream into whole turns.
  It costs the client a second BLAKE3 of each turn, and a copy of each input.
- **Nothing is ever reset by a message.** An LZ4 match counts back from the end of its dictionary, so a reader may have more history than the writer.
  The edge starts its encoder afresh when a player arrives, and tells nobody. For a spectator it notes the oldest turn that each frame rests on, and sends the whole turn
  if the spectator began later. So a crowd of joiners costs the players nothing, and a late spectator comes to packed commands once their seat has sent 1 to 2 KB.
- **An input is left out only if the edge finds those very bytes among the connection's unsaved ones.** The number alone is not enough, since another game can use it.
  Large matches echo everything: a copy of the turn for each of 160 seats would save 8 bytes of 1,450.
- **The check doubles as the tag.** Seven checks in eight begin with a byte that is no tag, so an empty turn is 5.1 bytes with all 32 bits checked.
  The frame keeps its length, which makes the last item's length free, and leaves the framing as it is for every transport.
- **A failed check only closes the connection.** The next one begins with that turn whole, so the old rules for a broken chain still decide. That could hide a bug in the codec,
  so the simulator fails any run in which it happens.
- Standbys, pages of old turns and broadcasts stay whole. They are a small share of the bytes, and their streams have gaps.

## Which codec

The commands are the 104,797 real ones of [the trace](../traces/README.md). Matches 0, 1 and 4 were used for choosing, and the other four are held out.
The figures are compressed bytes over raw ones, against the sender's last 1,024 bytes. The times are rough, from a busy machine.

| | Chosen on | Held out | µs a command |
|---|---|---|---|
| `lz4_flex` as it is | 0.57 | 0.63 | 0.5 |
| With 8 bytes of filler, which are cut off again | 0.39 | 0.45 | 0.5 |
| **And with no empty last token** | **0.36** | **0.42** | 0.5 |
| LZ4's format, with a search for the longest match | 0.33 | 0.39 | 7 |
| Deflate (`zlib-rs`), level 1 | 0.32 | 0.37 | 2.5 |
| Deflate, level 6, fixed codes | 0.30 | 0.36 | 4.4 |

LZ4's rules for the end of a block cost a fifth of a command, which is why the library alone does so badly. Windows of 512, 2,048 and 4,096 bytes gave
0.39, 0.34 and 0.33 in the chosen row, and the time grows with the window, since the library hashes its dictionary anew for each call.
Deflate would save 1 to 2 of a player's 57 bytes, for five to nine times the time, and a second decompressor in the browser.

`lz4_flex` 0.11.7 panics on a dictionary of one to three bytes. A player could have stopped an edge with two inputs. The simulator found it in its first second.

## At the edge, or in the sending SDK

Both were built on the same codec. The SDK's way ran in `examples/lean_turns.rs` only, and not over sockets. The commit "Measure packing in the sending SDK beside packing at the edge" has it.

The saved turn must hold the raw command. So the sender's edge has to unpack it, and can reuse the packed form only for the players on that same thread.
These are the stream's bytes for a player's turn, and the edge's nanoseconds for a turn on all its threads, in one run with warm caches:

| Held-out match | Whole | Edge, one thread | SDK, one thread | Edge, two threads | SDK, two threads |
|---|---|---|---|---|---|
| 2 (two players) | 31.7 | 8.7; 440 | 8.7; 130 | 8.7; 890 | 13.7; 210 |
| 3 (two) | 19.4 | 6.5; 200 | 6.5; 140 | 6.5; 420 | 8.0; 150 |
| 5 (six) | 44.7 | 15.4; 790 | 15.4; 320 | 15.4; 1,590 | 23.2; 690 |
| 6 (six) | 52.9 | 18.1; 1,020 | 18.1; 350 | 18.1; 2,090 | 28.1; 550 |

We kept the edge's way. The SDK's saves the edge under a microsecond for each thread, but loses much of the gain once a match is on two threads or two edges. It also needs a way to tell senders
that a joiner has come, and lets a hostile client choose what the edge decompresses. At 5 cents a GB and 4 cents a core-hour, that microsecond buys bytes worth over a hundred times as much.

## What it costs the edge

The aim was that the edge's processor time should not grow. **Its own code does more.** These are the instructions of `core/edge` for one turn, with its inputs and its writes to all players.
Callgrind counted them on the core's test rig, without `memset`, which it counts by the byte.

| | Version 2 | Version 3 | Stream bytes a player-turn |
|---|---|---|---|
| Six seats, the real commands of match 6 | 9,900 | 16,800 | 46.7 → 16.4 |
| Five seats, random payloads of 24 bytes | 10,000 | 12,300 | 49.6 → 31.1 |
| 32 seats, 4 to 12 random bytes from each | 57,000 | 66,000 | 431 → 295 |
| 160 seats, likewise | 272,000 | 312,000 | 2,095 → 1,450 |

That is about 1 µs of a match-turn's 60 to 80 with real commands, and less with random ones, for which the edge soon stops trying. The counts leave out what fewer bytes save in
the cipher and the kernel, and the cache misses of the histories. A seat's history takes up to 1,280 bytes. Half of the growth with real commands is the library's hashing of the dictionary,
which only a codec of our own could keep from call to call.

## On the wire

[The performance page](../docs/performance.md#bytes) has the bytes with all headers. They include what [lean packets](lean-packets.md) save over UDP. Before those, lean turns alone took
the held-out commands from 103.9 to 70.1 bytes over UDP, in a run of 60 s. fd37aaa1's bots were sent 103.9 by the new edge too.

**TLS misses its aim of 0.75 on the held-out matches,** whose players are slower than the others. Of its 104 bytes, 74 are the headers of IP, TCP and TLS on each turn, and about 16 the stream.
Most of the rest is taken to be TCP's bare acknowledgements of inputs. Only fewer packets would help. Over UDP, 37 of the 57 bytes are headers and the tag.

Hosts send each other about 300 bytes for a match's turn, with 40 matches on three hosts. That is as much as the players now get, though a byte between zones costs less, and much of it is
heartbeats at this size: 15 matches took 590 each. We did not cut it. A follower would have to decompress each turn on the replica's thread, which is a host's limit, and the bytes would be a new format.

With real processes, a third of the players ran fd37aaa1's bots while two hosts were killed in turn. Over UDP and over TLS, each of the 6,700 turns that both builds recorded
was the same, and each of the 5,950 inputs was acknowledged.
