# Forged snapshots: name bytes by their digest, and ask who the winner is now

## The problem

A bad snapshot that reaches a crowd is one of the failures that Ironfield exists to prevent, and an independent review
found four ways to one. We reproduced each on three real hosts before changing anything.

| Attack | What joiners got |
|---|---|
| Two cheats win a vote, and six honest seats overturn it 3.6 s later | One edge still gave the forgery to 20 of 20, half a minute later |
| Two seats upload the true state in two packings of one length, together | Two edges gave everyone a splice of the two |
| The cheats are removed or replaced, or one player is moved to a second seat | The forgery, to the substitute and 20 of 20 spectators |
| The true state is too large, so six honest seats only report its hash | Two cheats' bytes under that hash, to 20 of 20 |

The first two had one cause. Hosts and edges held a snapshot under its *turn*, and a turn is no name for bytes: its winner
can change, and one state has many packings. Three guards had grown up around that, and each covered one case. The last two
were mistakes about whose word counts.

## Naming the bytes

The options were compared by reasoning, and only the chosen ones were built.

| Option | Verdict |
|---|---|
| Compare the claims at the edge, and keep the first packing at the host | It mends the two cases. An eviction between two parts still splices. |
| Name bytes by the claim's digest, and unpack them at the edge to check | Packings share that name, and unpacking megabytes would delay turns. |
| **Name bytes by the digest of the packed form** | Chosen. An edge hashes each part as it comes. |

The edge's cache now knows nothing of matches, turns or leaders, and the three guards are gone.

## Asking who the winner is

| Option | Verdict |
|---|---|
| Go on reusing the leader's answer for 2 s | A crowd can arrive in that time. |
| Ask for every joiner | A crowd's queries all land on the replica thread, and each may wait 900 ms for an upload. |
| **Reuse answers, and have the leader withdraw one that stops being true** | Chosen. The 2 s remain for an edge that is cut off. |

A withdrawal first went out at the next tick. A substitute can connect sooner than that, so it now goes out as the order is
applied, ahead of the substitute's `Welcome` on the same connection.

## Whose word counts

Our first thought was to erase a revoked seat's vote. But an official may replace an *honest* player, and two cheats against two
would then be two against one. So a revocation takes away only a seat's backing, and its dissent stays. The price is that a
substitute in a duel plays from the seed. A report with no vouch now disputes every claim, since a hash says nothing of bytes.

A spectator who loaded a forgery before it was overturned can be saved only by its SDK. That used to need a majority against
it, within 128 turns. Now any dispute about the snapshot's own turn is enough, unless its hash has the majority.

## Measured

**500 spectators for each attack, on three real hosts.** For three of the attacks they run the Rust SDK and the reference game
(`IRONFIELD_CROWD=500 cargo test -p ironfield --test control forgeries`). Half join while the cheats have their way, and half
after the honest seats have voted. The test was run three times, with the same result.

| Attack | Loaded the forgery, and gave it up during the match | Got it after the honest votes | Reached the players' final hash |
|---|---|---|---|
| Overturned | 250 | 0 | 500 |
| Cheats removed and replaced | 250 | 0 | 500 |
| Too large | 0 | 0 | 500 |

The splice needs seats that pack their own bytes, so a script played both sides, and its 500 joiners checked the digest of the
state instead of playing on. In one run each, all 500 got a splice before the change, and all 500 got the true state after it.

In the second attack it is the substitute's own vouch that raises the flag which saves the early spectators. If no honest seat
says anything new about the snapshot's turn, they are saved only by `Ended`.

**The simulator** has these moves under `--snapshots`, amid each seed's faults. Each kind of attack has 500 of the first 3,000 seeds.

| Attack | Seeds that failed before | After |
|---|---|---|
| Overturned | 112 | 0 |
| Tied by late votes | 0 | 0 |
| Cheats removed and replaced | 143 | 0 |
| One player in two seats | 392 | 0 |
| Too large | 353 | 0 |
| Two packings | 6 | 0 |

Two of those six were splices. In the other four a spectator never got a snapshot or a turn, and we did not look into why.

Of 21,000 seeds after the change, **one failed**: 15774. Two forgers and the first of three late honest seats were flagged
together, so the forgers were a majority of that flag, and a spectator with a true state started again, as the protocol says
it should. The check that every client is up to date came 0.4 s later, while it was catching up. No wrong state was served.
The check was wrong, and now gives a spectator that starts again the 10 s of any late joiner.
