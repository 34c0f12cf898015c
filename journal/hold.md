# After a power cut, a room hears its players before it closes a turn

## The problem

Three hosts that reboot on backups hold exactly what they would after a power cut at the time of those backups.
They must resume after a power cut, so they resumed from the backups too, and wrote other turns under numbers
that players already had. Two known issues said that no fix was possible.

An independent review ran both cases on real processes. After a power cut the players stood at turn 80 and the log at 81.
After the backups the log stood at 31, fifty turns changed, and `health` passed. The hosts cannot tell the two apart,
but every player can, and already says so: a `Hello` names the turn that it needs next.

## The decision

A survey that no current majority vouches for makes the next leader log a *hold* before it serves anything. Each live room
then closes no turn until one of these is true.

| What the room has heard | What it does |
|---|---|
| A seat or an edge has had more turns than the log, or other turns | It is cut off |
| Every seat in play that is not done has attached | It plays on |
| 30 s have passed since a seat *confirmed* the log, by coming at its end or up to 3 s before | It plays on |
| Ten minutes have passed, and its players may rightly all have gone. [At first that was 30 s](bugs/a-hold-gave-its-players-half-a-minute.md) | It plays on |
| Ten minutes have passed | It is cut off |

A held room also asks the archive, since nobody returns to a match that has ended. It waits for the answer unless a seat has confirmed it.
A match that is cut off never closes another turn. Its players are told, and the league can resume it under a new id.

## The options

| Option | Why not |
|---|---|
| Cut every match off after a power cut | It is the only policy that can never fork, but a power cut would end every match of a cell. |
| Wait for every seat, and cut off if one stays away | With five players, of whom 5%, 10% or 20% do not return, it cuts off 23%, 41% or 67% of matches. A loser need only stay away. |
| Play on at the first confirming seat | A player who lost contact when the backups were made confirms them. The others need time to object. |
| Cut off if the checkpoint is over ten minutes old | It trusts clocks just after a power cut, and a new group's checkpoint is dated zero. |
| Heed claims at any time | Anyone can claim turn 9,999, so a loser could void any match. Now it takes a power cut, and the cut-off names the claimant. |
| Have edges sign each turn, so that a claim can be proved | Every SDK and every turn would change, to stop a cheat who must first wait for a power cut. |
| Trigger the hold by a logged roll of incarnations | A search found forks: a leader that hears one restored voter at a time logs a roll that the second then matches. |
| Count holds, so that edges know when to drop cached turns | The count repeats when the same backups are restored twice. The id is random. |

## Wrong guesses

**That the log's own turns were safe to serve.** A leader that is cut off keeps up to half a second of turns which nobody else
saved, and the others put their own in those places. If the others then come back on backups, the old leader's log is the best, and the
hold's own entry commits that tail. The room was rightly cut off, but its prefix held turns that no player had.
The model confirmed it. So the entry says how many turns each room had at the last entry known to be committed, and a held room serves, and
is cut off, only up to there. For the same reason a room whose `Ended` is in that tail is held too, and has no result meanwhile.

A bound from the leader's limit on unsaved turns would have needed no list in the entry. But it would drop turns from paused
rooms that were committed long ago, and could not say which endings are in doubt.

**That numbers were enough.** If that tail reaches as far as every returning seat, no seat is ahead. The SDKs therefore send the link of their last turn beside
the `Hello`, and an edge adds it for the players that stayed connected. The held room keeps the links of its last turns, because those
turns may have gone to a segment by the time that a player returns.

**That claims could live in the leader's memory.** A held room serves its log, as in a pause. A player who restarted from the seed
is soon at its end, and would confirm it to the next leader. So the claims are logged, and only a seat's first can confirm.
So is [the time that has passed](bugs/a-new-leader-began-a-hold-again.md).

**That a room should be cut off at the first claim that is ahead.** The cut-off then names one seat, whether four others would have agreed
with it or not. The room now listens for 2 s more, so that a league can tell a loss from a lie.

**That only players can notice.** A gateway that stayed up knows how many turns the hosts gave it, if only for spectators.
Unlike a spectator it does not lie, so its count is heeded too.

**That an ending which the API had reported was known to be committed.** A replica saves its commit index with the next entry, and an idle
group has none. So a power cut just after `POST /end` held the match, and its replay got "has not ended" for 30 s. An existing test on real processes found it.
That call is now answered one entry later, and a held match whose ending is in doubt gets a 503.

**That a hold need think only of the rooms in its log.** The simulator found that a match which was created after the backups got "no such match". Its id
has the mark of the time before the hold, so the leader now asks the archive, and then says that it was cut off with no turns. That lasts two hours, because
later the same id could be of a replay that was deleted. A retried create of such a match is held, since its players may have had its turns.

## What the later rules cost

Seeds 0 to 119 of each mix, on a02fbb64 and after the longer waits, late claims and the wait for format 2. No seed waited longer than P8 allows.

| Mix | Holds | Matches resumed after a cut-off | Runs with backups that nobody noticed |
|---|---|---|---|
| `plain,backups` | 661, 649 | 77, 72 | 0, 0 |
| `plain,backups,officials` | 632, 644 | 63, 63 | 0, 0 |
| `plain,backups,drop-in` | 632, 633 | 66, 67 | 1, 0 |
| `upgrade,backups` | 697, 937 | 69, 65 | 10, 6 |

The same seeds, before and after surveys showed what a majority had saved, seals heard their players, and lobbies waited for the archive. The simulator's clients all send links,
and its archive never lacks just one host, so only the stories show what those two rules cost. Seed 60 of the second mix fails in both builds, for an input of a revoked pass.

| Mix | Holds | Matches resumed after a cut-off | Runs with backups that nobody noticed |
|---|---|---|---|
| `plain,backups` | 626, 623 | 77, 74 | 0, 0 |
| `plain,backups,officials` | 644, 645 | 65, 67 | 0, 0 |
| `upgrade,backups` | 893, 848 | 72, 72 | 4, 5 |

## What is left

A turn can still change if the backups go unnoticed and nobody who has had a later turn returns during the hold. The hosts and every
returning player then see just what they would after a power cut. [The known issues](../docs/known-issues.md) name its test.

A match is lost to a true power cut if no seat confirms it and some seat never returns, or if a player lies.
