# Tests that can fail

An independent review planted 14 bugs, and the tests missed eight, among them "`fdatasync` is never
called" and "a replica votes twice in a term". It also took out the fixes of nine regression scripts,
and two scripts still passed. This file is about making the tests notice bugs that nobody has thought of yet.

## Coverage marks

A script aims at a moment in time, and the moment moves as the code changes. Now the rare branch says
`cov_mark::hit!(name)` and the script says `cov_mark::check!(name)`.

| Option | Verdict |
|---|---|
| The `cov-mark` crate, always compiled in | **Chosen.** A hit is one relaxed load, in a branch that is rare anyway. |
| The same, enabled only for tests | No: with the feature off, every `check!` passes. One forgotten line in a manifest would silence a crate's checks. |
| Counters in `Stats` | No: each would be a public field and a metric. |

The marks showed at once that one of the two scripts never reached its branch. It killed the leader
behind a cut link, and a killed process's kernel still delivered the news of the commit when the link
healed. It now cuts the leader's power.

**A mark is not enough.** The other script did reach its branch, and passed without the fix all the
same, because the edge resent the report that the SDK had dropped. It has a second half now, in which the
only edge dies. Both fixes are in the planted bugs, so that taking them out stays a failure.

## Invariants, and not only outcomes

The simulator used to check only what clients see, on the grounds that a check inside a core would share
its mistakes. That was a wrong guess for consensus. A second vote in a term forks a match only if two
candidates, a restart and a delayed request all coincide, and 4,300 seeds never arranged that. But every
restart of a follower shows whether it is *free* to vote again. `oracle/raft.rs` reads the messages
between hosts and each replica's log after every pass, and checks:

- one vote a term for each host, across restarts, and one leader a term;
- that replicas agree on committed entries, and that a new leader has them all;
- that a replica comes back with every vote and every committed entry that it acknowledged.

The host's driver also checks that no checkpoint names a segment that is still being written. Together
these took 2,000 seeds from 37 to 44 CPU-seconds, in one pair of runs on a busy machine.

## Real syncs

The imitated power cut keeps a list of what the store *says* that it synced, so it cannot notice a sync
that is never made. `crates/server/storage/tests/syncs.rs` defines `fsync` and `fdatasync` itself, which the
linker then gives to the standard library. Each call records what the file or directory holds, and the
test reopens a copy made of those records alone. It also makes each sync in turn fail. `strace` would show
the calls too, but needs a tool and the right to trace, and says nothing of what each sync covered.

## Second defences

Three planted bugs do harm only once something else has gone wrong: believing a heartbeat's commit,
grafting a log without comparing terms, and counting an answer to an old survey. Whole cells reach them
rarely or never. `consensus/rig.rs` plays one replica's peers, disk and clock by hand, and each rule has
a test there of a few lines.

## The planted bugs

    crates/testing/sim/planted/run             # all of them
    crates/testing/sim/planted/run fdatasync   # by a part of the name

They were patches, which break whenever a line near them changes. Each is now five lines of `bugs.toml`: a
piece of text, what replaces it, and the tests that must then fail. `scripts/test` checks that every piece is
still there, which takes about a second. The runner first runs the tests with no bug planted, since a test that fails
anyway would seem to catch everything.

| The review's bug | Caught by |
|---|---|
| 1. A recovered replica may vote twice | the fixed seeds |
| 2. A checkpoint is saved before its segment | the fixed seeds |
| 3. A leader keeps a restarted follower's progress | the fixed seeds |
| 4. A heartbeat's commit is believed | `a_heartbeat_commits_only_entries_that_are_sure_to_match_the_leaders` |
| 5. A graft ignores the term | `a_lent_log_is_grafted_only_onto_entries_that_lead_to_its_checkpoint` |
| 6. Recovery takes the longest log | `the_log_with_the_newest_term_is_copied_though_another_is_longer` |
| 7. Answers to an old survey count | `an_answer_to_an_earlier_survey_does_not_count` |
| 8. A failed archive job counts as done | `a_match_stays_on_its_hosts_for_as_long_as_the_archive_is_down` |
| 10. The log thread reports a batch early | `nothing_is_reported_saved_until_a_full_disk_has_room_again` |
| 11. `fdatasync` is never called | `crates/server/storage/tests/syncs.rs` |

`bugs.toml` names the tests for the others.

## The second review's survivors

A second independent review planted new bugs, and six passed every test. One was in goodbyes. The other five
were each in a guard that nothing else backs up, and each now has a test that fails with the bug in place.

| Bug | What now catches it, and its siblings |
|---|---|
| A revoked pass gives an outcome | The old pass sends every kind of action while a substitute holds the seat. |
| An archived file is never synced | The archive's tests share the store's power cut, which trusts only system calls. |
| A challenge ignores the address | An echo from another address moves nothing. Every input of every token is varied too. |
| Every host admits alone | A full cell may admit only after an answer slow enough for the coordinator to have timed out. |
| The TypeScript SDK resends no report | Reports and outcomes must be sent on each new connection. The Rust SDK's outcome is checked too. |

Two more tests did not do what their names say. The leader behind a slow network lost an election and never
handed over, so its network now slows by degrees and elections are counted. The replayed connection now
checks that no challenge is drawn. `Tally::get` fails on a key that nothing recorded. All the bugs in Rust
are in `crates/testing/sim/planted/bugs.toml`.

## `cargo mutants`

    cargo mutants -p ironfield-server-storage
    cargo mutants -p ironfield-core-host -f consensus.rs -f election.rs -f sealing.rs

Each ran against its own crate's tests alone, without the simulator. A mutant that hangs counts as caught.

| | Mutants that compile | Survived the first run |
|---|---|---|
| The store | 164 | 31 |
| Consensus, elections and sealing, with the first tests on the rig | 212 | 32 |

The store's survivors showed that nothing tested batches of more than a page, the salt that tells one
file's frames from another's, the limit on spare files, padding, or an error other than "not found".
`crates/server/storage/tests/files.rs` does. Those of consensus led to tests of probing, of a leader that has
stood still, of slow peers, and of acknowledgements in separate batches.

A second run over those functions of consensus caught 33 of 34. The store has not been run again.

These were left on purpose:

- Mutants of a condition that only guards a coverage mark, such as all eight of `is_in_overtime`.
- `<` for `<=` on a time or on `NUMBER_MAX`, and when a replica next looks at its timer.
- The length check behind a segment's checksum, and a failed rename of a spare file, which costs only space.
- Cooling a sealed block one seal later, which costs only memory, and which counter an election is added to.
