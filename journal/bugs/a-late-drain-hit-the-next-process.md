# A late copy of an operator's command could drain a node that had restarted

**State:** fixed. **Found by:** a review of every call between nodes, after an independent review (A2).

## How it showed

A gateway sent `drain` to a host whose path had stalled, repeated it at another, and answered 200. The operator restarted the
node. The first copy then arrived, and drained it again.

## Cause

As for [an official's order](an-answered-order-ran-again.md). A command that was refused, such as to remove a running node or
to retire a running cell, could likewise take effect later, and one `init` could reach two hosts.

## Fix

A node first finds a host that answers, and then sends the command to that host alone. `drain` and `remove` also name the process
that they are meant for. These are the other calls that change something:

| Call | Why a late copy does no harm |
|---|---|
| `Create`, `Preload`, `Claim`, `ClaimAtHome` | They name the match's id, the turns' numbers or the key, and the group remembers those. |
| `End` | Nothing can undo an end. One that is too early is refused before it is sent. |
| `Allocate`, `Reserve` | What they set aside lapses by itself. |
| `Gossip`, and `add` | Entries have versions. |
| The archive's `Put` | An object is written once. |
| `give-up`, `accept-loss`, `accept-damage` | They name a version of what has been decided. |
| `close-cell`, `retire-cell`, `accept-archive`, `init` | [They name the state](a-late-order-reopened-a-cell.md) that they were given in. |
| `Release` | It names its request. |

## Test

`a_command_is_sent_once_and_a_late_drain_spares_the_nodes_next_process`.

## Cost

A command at a gateway or at another cell takes two more round trips. If its host fails meanwhile, it gets a 503 and must be given
again.
