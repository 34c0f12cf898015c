# Cheating through backfills and forks

An independent review read the code for open seats, assignments, signals, suspensions and forks, and wrote a test for each way that it saw to gain.
Each of these failed before its fix. None changed a turn. Most came from one mistake: a rule about *a seat* was still applied after the seat had become several players.

| What could be done | The fix |
|---|---|
| Both players of a duel vouch for a false world, and one leaves. The newcomer loads it, and the ruling had it forfeit and called the other honest | The remarks show who vouched, and nothing said after a forgery counts as a lie |
| A quitter sends any outcome first. The backfill then needs a removal, which excused it | It keeps its exit |
| Quit first, and have the last player's seat backfilled by one who never comes. The two forfeits were swapped | Former occupants count for who went last |
| Leave a lobby at its last moment, so that the next player is a no-show | An assignment begins the wait again |
| Be ready first, and leave as soon as the backend starts the match. The others were no-shows | Not while they had time left |
| Lie, leave, and be forgiven by a later occupant's reissue | Each occupant has its own |
| In a fork, a newcomer passed for its forerunner. It answered for those hashes, and could withdraw that backing | A recorded `Assigned` divides the seat too |
| A game that takes a requested `Ending` for its whistle was decided, and `agreed`, by a suspension | That `Ending` decides nothing |
| From its 63rd revocation, one input closed a seat for good | An assigned seat earns its numbers turn by turn |
| A fork's `players` gave a seat that had left to somebody new, and a lobby's fork let a removed player back | A 400, and the removal is kept |
| With one holder down and the other on a backup, the list of forks was short | It needs the hosts that the feed's end needs |

For the forgery, sending each newcomer to the seed would have been simpler, but would cost every honest one minutes. Noting only the snapshots that were served
would lose some in a failover. So the remarks list every win that some present occupant did not vouch for, and are empty in most matches.

The first test of the list of forks passed, because the third host had seen the backup's successor. It must be down when the backup is made.

## What held

- On real hosts, twelve backends sent inputs and assignments to four matches, each request twice, and a third of them through another cell. Each host was killed in turn, and then all lost power. Every one was in the turn that its answer named, and in no other.
- A match took exactly 16,384 inputs and 2,000 assignments, and the one with the assignments was then suspended and forked. A read-only key got a 403 from all six calls. Of 29 bad requests none changed anything, but those for a bad seat did not name it.
- A revoked pass and a spectator, at the newcomer's own edge, neither sent nor got a signal.
- A newcomer inherits its seat's count of late reports. That allowance grows by one a turn, and the newcomer may speak only of its own turns, so its late lie is still flagged.

These were judged by reading alone.

- A match ends if its last player leaves while a newcomer loads. Neither forfeits, and the ruling says to resume it.
- A deposed leader may pass signals to a revoked pass, from teammates who have not left that leader either. Only a round trip to a quorum for each signal could rule that out. It stays a stated limit.
- Only a matchmaker can fork. But once a fork has ended, a read-only key can fetch turns of its live parent, and the manual now says so.

## The simulator's excuses

That a seat which left a recorded log need not play is exact. The other two were wider than their reasons. An official stood down at any 503 beside a lost host, even once
the upgrade was final. And a match could be "over" after its last player quit, even if the same turn had assigned a seat. Both are now narrow.

No sweep had mixed drop-ins with forks, and 13 of 80 such seeds failed, all through the simulator's own fault. It signed a fork's tickets by its status before loading, where the API
uses the one after. And its oracle took an assignment to end a player's backing in a fork, though not in the parent.
