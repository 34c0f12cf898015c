# Five cures that we have not made

Several [known issues](../docs/known-issues.md) lose or stop something that an obvious change seems to save. A design review argued against five such changes from the code.
We then played each of its counter-examples in [the model](model-checking.md), where `cargo test` keeps them.

## Three that change a turn

Each is a `Shortcut` that a scenario may take. `each_shortcut_splits_a_scenario_that_is_safe_without_it` searches the scenario both ways.

| Known issue | The change | The split |
|---|---|---|
| `reboot-beside-dead-host` | Two hosts go on without the third if their high-water marks vouch for their disks | Hosts 0 and 1 commit a turn while host 2 lags. Host 0 is partitioned with one player. Host 1 reboots without its last second, which no mark shows. Hosts 1 and 2 go on, the other player confirms their log, and the turn changes |
| `liar-in-a-hold` | A claim to later turns counts only with a proof from the server | Backups are restored. The one player who has later turns has restarted, and lacks its proof. Its true claim is ignored, the other seat confirms the log, and a turn changes |
| `snapshots-confirm-nothing` | With marks that pass, a match resumes though no player confirms its last turn | The disks lose their last moments, which the absent player had. The one who returns is behind, and objects to nothing |

The first takes one bad disk, where a changed turn takes two today. The marks have since been made safe against late writes and older builds, but that does not help: a mark trails its disk by 2 s, and by two minutes in an outage of the store.
The second would trade a fork, which is all that a liar costs, for a changed turn.

## Two that cure nothing

**Announcing commits, for `seal-drops-the-last-turns`.** In `a_seal_lacks_a_turn_whose_commit_was_announced`, the leader and one follower commit a turn, and the follower hears of that before a player gets it. Both disks are lost, and the third, which never had the turn, is force-closed without it.
Announcing would help only where the survivor has the entry, and heartbeats announce it there within their interval. Waiting for all three disks would let one dead host stop every match.

**A fence in the store, for `lost-hosts-run-on`.** In `two_hosts_that_were_given_up_are_as_they_would_be_beside_a_dead_host`, two hosts play on in just the same state whether the third is dead or has given them up. Only the store could tell them, and in this issue they cannot reach it.
If they stopped whenever they could not, one dead host in an outage of the store would stop its matches. If they stopped only on reading a fence, that would turn true results into aborts, and promise nothing.

## What we did not find

We looked for a safe form of each, and found none. Every one needs knowledge of the last moments before a fault that only a write to a third place before each turn would give.
