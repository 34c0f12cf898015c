# Sharing out file descriptors

**Problem.** The edge left a fixed reserve of descriptors for everything else, and the HTTP API and
the trunk port each had a limit of their own. Each looked sound alone, but the two limits came to
2,560 and the reserve was at most 768.

**How we knew.** A test with real processes (`crates/server/cli/tests/cluster/limits.rs`) gives each
host 400 descriptors, fills the leader's edge with spectators, and then opens connections to every
port that never say a word. The host reported its disk as failing: it could not open a file. Callers
with no key could have done the same to every host of a cell.

**Decision.** `net::Descriptors` divides the process's limit once, and each listener keeps to its
share. The API and the trunk port push out their oldest stranger, so a full share locks nobody out.
At a limit of 20,000 that leaves 18,707 for clients, about 500 fewer than before.

Keeping a few spare descriptors for the store to close and reuse was not built: a listener on another
thread can take the freed one first.
