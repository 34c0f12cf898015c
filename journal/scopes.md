# API keys with scopes

**The problem.** An independent review ended a match with the key that our example gave to Prometheus. The same key
opened `accept-loss`, and no line in the log named that match.

| Option | Why not, or why |
|---|---|
| Derive the narrower keys from the operator's | Old folders would have them at once, but a leaked Prometheus key could be replaced only by replacing all three. |
| Signed tokens that carry a name and a scope | Any number of named keys, but revoking one needs a list that every node agrees on. |
| **A file for each scope, rotated as `api.keys` always was** | Nothing new to learn or to send between nodes. An old folder is one that has only the operator's file. |

The price is that the holders of one scope share a key, so an audit line tells them apart only by address. A key's
name is its scope and four bytes of a hash of its secret. That needs no bookkeeping, and differs between the old key
and the new during a rotation.

- **A route cannot be added without a scope.** The table of routes is a type whose only method takes one, and the
  same method attaches the audit. The test states the policy a second time, and tries five methods with five keys on
  every described path.
- **The audit line is written by a destructor.** The HTTP server drops a request's future when its caller hangs up,
  which may be after the change is made. A line written after the handler returned could be avoided that way.
- **A 403 has the code `unauthorized`.** Error codes travel between nodes in a frozen format, and existing clients
  parse them as a closed list.
- **`ironfield dev` forwarded every request with the operator's key,** after checking that the caller had some key.
  With scopes, that would have made any key an operator's. It now forwards the caller's own.
- **Audit lines go to the ordinary log,** which drops lines rather than stall a turn. A replicated audit trail would
  lose none, but would put a write of its own in front of every change.
