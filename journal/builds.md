# Games get patches

## The problem

Two honest players agreed on every hash, and one quit. The league's referee then got a balance patch, and `adjudicate` ruled the player who had stayed dishonest.
Nothing recorded which build had played a match. An unpatched game could also join a patched match, desync, and forfeit.

## Where the build is kept

| Option | Verdict |
|---|---|
| In `setup`, by convention | Nothing would check it. |
| Beside the players and the policy, copied into the result | Every path must copy it: forks, replays of both versions, broadcasts. An older referee ignores the end of a result, and would rule as before. |
| **In the spec, and in the genesis link** | Chosen. The spec already goes wherever turns go, and turns of one build cannot be loaded into a match of another. |

Released clients read a spec of exactly thirteen fields. So a spec with no build keeps its bytes, and one with a build begins with 0 seats, which no match has.
An older referee then cannot read the replay, which is the safe answer.

## Who checks a game

| Option | Verdict |
|---|---|
| Only the SDK, on `Welcome` | The wrong game has displaced the right one by then, and older SDKs check nothing. |
| An extension message after `Hello` | The network can part the two, spectators may send none, and a broadcast has no connection. An edge also seats a player before it knows the spec. |
| **The ticket names the build, and the client appends its own** | Chosen. One stateless check serves edges, standbys and origins. The SDK makes it too, before it dials. |

A game that names no build is refused in a match that names one. To admit it would leave out just the games that most need the check: those from before the patch.
A cheat can claim any build. That gains it nothing, since it could send false hashes anyway.

## A patch that nobody named

The first idea was an error if the referee matches no hash in the whole replay. That misses a patch whose effect begins after an early flag.
So each accusation needs support: a seat that gave the referee's hash at that turn or later. One proven lie is enough for a player, or a known liar's false final hash would block the ruling.

At first any true snapshot supported a charge of false bytes, and another seat's true outcome a charge of a false one. So a patch whose effect began after the first snapshot still made
every honest player forfeit. Those now count only where the referee's hash is borne out too, or the player gave no other.

The cost is that a cheat can cause the error when no honest player stays for the final hash. `adjudicate_regardless` is for the official who has then checked the build.
Recording each seat's last hash would make that rarer, but would change the replay of every match.

Without a named build one case stays undetectable: a replay with no hash at all, in which a patched referee finds the game decided.
