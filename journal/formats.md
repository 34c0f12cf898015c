# Formats and upgrades

## The problem

Log records, checkpoints, commands, peer messages and the API's own questions were bare postcard, which
does not describe itself. An independent review showed what that meant.

- With one field added to a room's checkpoint, no test failed. The hosts could not read their
  checkpoints, dropped every group, said that all was well, and ten minutes later deleted the segments.
- A committed entry that would not decode was skipped, so two versions would have diverged in silence.
- A real commit had added `#[serde(default)]` fields to postcard messages, where that does nothing. Each
  side of the upgrade then said that the other did not answer.

The last is the lesson: the rule was written in a comment beside the type, and was broken all the same.

## How a type grows

| Option | Why not, or why |
|---|---|
| Protobuf, CBOR or another tagged encoding | An old replica would ignore an unknown field and diverge, so a gate on the cell's version is needed anyway. It also adds bytes to every message. |
| A copy of each type for each version | One new field in `Life` would copy `Room`, `Hosted` and `State` too. |
| **One set of types, each addition marked with its format** | Chosen. An earlier format comes out byte for byte as it was, for one byte of tag on a record or a peer message and none on an edge's trunk. |

The first two were weighed and not built. The price of the third is a thread-local, because serde cannot pass
an argument down to a field. Outside any scope it says format 1, and a `Since` field that is set refuses to be
written in a format that has no place for it. So a forgotten scope fails loudly and loses nothing.

A checkpoint takes the format of its `Seal`, not the host's. Replicas move on at slightly different moments,
and would otherwise write different checkpoints at one position.

## When a cell moves on

The simple rule is to use a format once every host says that it speaks it. It has a race: a host says so and is
then rolled back, while another acts on the old news. The cell is then split in two. So there are two steps, as
in CockroachDB's cluster versions: each host first *adopts* the format, which bars older builds from its disk,
and the format is *used* only when all have. The same race now leaves one host that cannot be rolled back, in a
cell that still works.

It is automatic, where Kafka asks for a command, because a step that can be forgotten will be. `--format-max`
holds it back for an operator who wants longer to decide.

A host that knows fewer than three hosts never moves on. Otherwise a new host that had yet to hear of its
peers would agree with itself, and its first message would stop all the others.

## What stops a node

Bytes that fail a checksum are damage, and are repaired. Bytes that pass it and cannot be read are a version's
doing, so every copy is likely to be the same, and "repair" would destroy them all. Those stop the node.

There are three exceptions. A peer's message that does not decode counts as lost, which the protocol allows for
anyway. A bad record in etcd stops only the following of etcd, since it would otherwise stop every node of
every cell. One in the archive fails the request that needs it.

## The tests

Golden samples written by hand miss the variant that someone forgets to add. So `crates/testing/layout` derives them,
with a deserializer that makes up whatever a type asks for and tries every variant. `serde-reflection` does much
the same, but needs each nested enum listed by hand and each type's name to be unique, and we have two `Ballot`s.

A simulator with one binary cannot run two builds. `Format::REHEARSAL` gives it a real difference: a command and
a checkpoint field that the newest real format can neither read nor write.

At 6855884, 3,000 new seeds with `--upgrade` (from 5,000,000) all passed. They held 2,247 moves to the newer
format and 482 refusals of an old build.

## Real upgrades

`scripts/upgrade --profile dev`, with 200 matches and 740 players over `udp`. The machine's 32 cores were shared
with builds, at a load of 80 to 150, so the times say little.

**From 4a2f314 to a trial format 2**, made by the recipe in `docs/upgrades.md`: a command, a checkpoint field, a
field on the edge's trunk and one in a node's report. Each of the eight restarts was healthy again, at all four
nodes, within 1.9 s. The cell used format 2 3.3 s after its last host started, and then refused the old build. All
221,402 inputs arrived, no client was dropped, and the longest gap in a restart was 241 ms.

The script failed that run all the same, for P10 (late turns), with 72 violations. In the recorded matches every
gap over 250 ms came after the 120th second, 80 s after the last restart, and the longest was 426 ms. The machine's
disk filled at about that time, which is the likely cause; that was not proven.

**From 73ad6bb to 3fa40b3**, both of format 1. Each restart was healthy again within 3.4 s, all 221,404 inputs
arrived, and no client was dropped. This run failed P10 too, with 156 violations and a longest gap of 1,225 ms.
The first came before any node had been restarted, at a load of about 140.

Both runs held P2 to P9, P13 to P15 and P18. **No run has yet shown P10 through an upgrade on real processes;**
that needs a quiet machine. The simulator holds it, in simulated time.

## What went wrong

- A tag on peer messages silently blinded two readers that had been written in the meantime, because each
  ignored what it could not decode. One was the simulator's check of Raft. Clippy now forbids an untagged
  `frame::decode` in the replica crate.
- The first run from the stored disks never became healthy. The hosts had new ports, and each believed its saved
  copy of the registry over its `--peer` flags, so no API ever found another. A cell restored on new machines
  would have done the same. A greeting now tries the configured address too.

## Limits

- A gateway holds a cell back only while it is connected. One that was down is refused when it returns.
- One host's word that the cell uses a newer format stops an older node. With `--plaintext` anyone can say it.
- No format can be retired yet: every build reads them all.

## Starting again from one format

For a while there were two formats, although nothing had been released. Every new cell began in the first
and moved on once all its hosts had met, so a cell that was founded with a host absent stayed there, with no
outcomes, officials or fast failure detection. We deleted the first format and gave its number to the second.
The formats 1 and 2 that this entry mentions above are those two. The upgrade machinery stays, and
`Format::REHEARSAL` keeps it tested. Code also used to ask a thread-local for the format, which answered
"the first" outside any scope, so a record could silently lose a note. Now only the serde markers can read
it, and code that decides something is given its format.
