# The control plane: any node answers

**The problem.** A matchmaker should need one address and a retry loop. But only a group's leader can
act on a match, leaders move, and a dead host is usually silent: its socket accepts and then says
nothing.

**Options.** Only the chosen one was built, so there are no figures for the others.

| Option | Why not, or why |
|---|---|
| Redirect the caller to the leader | Every matchmaker would have to follow a failover by itself, and reach every host. |
| Carry API calls on the trunks | Replays of many megabytes would queue in front of turns, and trunks stay inside a cell. |
| Forward over HTTP/1.1 with a short timeout | One connection for each request in flight; and ending a match rightly takes 2 s, longer than we want to wait for a frozen host. |
| **Forward over HTTP/2, with pings** | One connection for each pair of nodes. A ping after 0.4 s of silence, unanswered for 1.1 s, tells a dead host from a slow answer. |

Each question between nodes is a type with one `answer` function, which runs in place when a node asks
itself. A cell of one's own and a foreign cell therefore take the same code, and a gateway got the
whole API at no cost.

Servers prove themselves to each other with a key derived from the ticket key, inside TLS, and not with
client certificates: the API's port also serves matchmakers, and one listener is easier to run than
two. The matchmaker's key does not open those routes. Trunks do use mutual TLS.

**What went wrong**

- `/metrics` answered 200 with an empty body. The exporter and the workspace used different versions of
  the `metrics` crate, so they had different global recorders, and `promtool check metrics` is happy
  with nothing at all. The test that caught it asks that every name used by an alert or a dashboard
  panel is really served.
- The test that replaces a host and then restarts another failed in 5 runs of 8. The fault was in
  recovery: in a quiet group the restarted replica's log equalled its peers', but its disk did not yet
  know that the old host's removal was committed, so it waited for that host for ever. Among equal logs
  it now believes the one that knows most. The same test then passed 9 runs of 9.

**Left open.** One API key serves matchmakers and operators alike. An idempotency key lasts an hour.
