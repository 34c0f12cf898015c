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
