# Answers that fail closed

## The problem

An independent review found `admin health` saying "All is well" while a match forked, while a segment
was damaged on every host, and for some seconds after a wiped host started. Its heading said "0 matches"
for 24 stalled ones. The same review got a final 404 for a live match, and a 200 for the loss of a node
that never existed. These have one cause: each answer was drawn from an absence of bad news.

## Health

| Option | Verdict |
|---|---|
| Add a complaint for each case found | Rejected. The next case would pass again, and so would a host that has not looked yet. |
| Let each host keep a "healthy" flag | Rejected. A flag can be old, and no one host sees whether a group has three current replicas. |
| **Ask every member anew, and require evidence for each part** | Chosen. It costs one round of calls, which the old answer made too. |

The checks are pure functions in `crates/core/control/src/health`, and their tests take one piece of evidence at a
time from a sound cell. A replica is current only if both it and its leader say so. A group in an
election loop has a leader most of the time, so replicas count the elections of the last 30 s; three are
a loop. Health therefore stays red for up to 30 s after a loop ends, and after a start until the host
has read its segments, at 16 MiB/s.

## "There is no such match"

A host used to deny a group that it had not heard of, if at most one host was given up. That host could be
alive behind one broken link (seed 940029261). Our first idea was to forgive no host. That is not
enough: for 450 ms after a link breaks, a host still counts as heard. So a host now asks every other after
the call has arrived (`host/lookup.rs`). The price is a 503 for a made-up id while any host is silent.

Two siblings turned up. A node denied a cell that it had not heard of, and now asks etcd first. A list
left out the matches of leaderless groups without a word, and now counts those groups.

## Other guards

A leader with 16,384 waiters welcomed a player without confirming that it led. It now closes the feed, and
the edge tries again. The scrub took an unreadable segment, or folder, for a sound one; such a pass no
longer counts.
