# The tests run side by side, under nextest

**Problem.** `cargo test` ran one test program at a time, and most have too few tests to fill a large machine. The checks ran one after
another before it, and `.ci/run` ended with a release build and a burst whose result was not judged. It all took 22 minutes.

**Choice.** nextest runs all tests in one pool, the longest first. The load tester's tests judge real time, so they still run alone. The
lints and the history checker's tests run while the tests are built, and clippy has a target folder of its own for that. The known issues
use the tests' binary, and the burst is left to `scripts/acceptance`. Every seed and check is kept.

**Measured,** on 32 virtual cores that other work kept at a load of 60 to 120: the 1,787 tests took 386 and 388 s. The longest two are
`the_fixed_seeds_keep_every_promise` and the overload seeds, at over 240 s each, so splitting those is the next gain. From a fresh clone the
build and the lints took about ten minutes under that load. A quiet run has not been timed. The tests of `--quick` took 106 s at a load over 100.

**Wrong guess.** One lock guarded all tools, so the lints waited for minutes while the S3 server was compiled. Each tool now has its own.

## Tests that failed by chance

Two runs of `.ci/run` in a row failed by chance. The tests on real time were then looped on 32 cores that other work kept at a load of 100 to 600.

| Test | How often | Cause | Change |
|---|---|---|---|
| The archive's `expiry` tests | Once in CI | The store removes a folder just after its last object. `plant` saw the object go, and lost the folder between making it and renaming into it | An empty subfolder keeps that folder |
| `a_store_that_is_put_right_again_needs_no_order` | 2 of 310 | A host found the backup and voided its mark. The test swapped the stores back while that write was under way, so the sound store's mark was voided | The hosts rest during the first swap, and the second waits for the host's verdict |
| `searches_do_not_count_as_the_cost_of_live_matches` | 12 of 16 | The host was shunned and lost the lead, so its searches had nothing to read, and cost less than the calls | It searches at whichever host leads |
| `nginx_does_not_hide_origins_that_hang_…` | 1 of 6 | A round of requests that straddles the head's expiry takes over a minute, and has one old answer. The wait ended with it | `until` always makes one attempt that begins after its limit |
| `a_lost_cells_matches_are_cut_off_once_…` | 1 of 11 | The lead had just moved. A new leader stores its list with the first missing segment, and the test took the list's count for turns that the store had | It also waits for the list's segments |
| `a_batch_from_after_a_bucket_was_emptied_…` | 1 of 7 | A host read the mark just before the test deleted it, found its check-in gone, and voided the store with a random mark | A mark may be there only if it is a new one, and a host has logged that |
| The same test, after that | Once | A new mark appeared, and no host had voided one. All three hosts' first claims had timed out in SeaweedFS, so one of those probably landed after the deletion. We did not see that request | It judges the requests that the hosts send after the deletion, and that the old mark is not back |
| `hosts_that_died_one_after_the_other_…` | Once | It slept until the hosts had parted from the dead one, which took from 0.3 to 5.8 s | It waits for `ironfield_hosts_parted` |

**Wrong guesses.** The searches' test was thought to fail because searches rest, and the rooms' own cost was subtracted. That cost is a fortieth of the whole, and the
test went on failing. The nginx test was given 300 viewers for 260, but 260 reach the limit within 10 s, in 12 runs of 12. Both are as strict as at first again.

**Starved APIs.** At a load of over 250, about one test in a hundred failed because a node did not answer for 3 to 10 s, and a command was rightly refused. The API's threads have a low priority,
so they starve first. The tests still insist on the first answer. Each test on real servers now counts as two of nextest's threads, so that the suite does not fill the machine by itself.
