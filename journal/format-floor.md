# A build runs only format 3 and later

Four known issues, and checks in about a hundred files, existed only so that a cell could run in formats 1 and 2. Two more came from
the first release's clients. A build now reads every format, and runs only those from its floor on.

## The markers

| Option | Outcome |
|---|---|
| Keep `Needs<2>` and `Needs<3>`, and make them free to construct | It keeps a meaningless field in about 60 variants |
| Delete them | Chosen. They take no bytes. The layout test compares frozen records without them, and now also reads every recorded value back |

## The format as an argument

Nineteen decisions read serde's thread-local. They now take the command's format. That exposed a hazard: a sequencer applies a note
at once and encodes it later, so a change of format in between would give it one meaning on the leader and another on the replicas.
A leader now logs its unwritten notes in the former format first. To have every leader resign instead would stall every match.

Snapshot votes would have needed the argument in six more functions. They drop what an old format lacked after each note instead.

## A new build in an old cell

A node stops when it hears that its cell uses a format that it lacks. So one host that was upgraded by mistake would have stopped a
whole cell of format 2. An opening hello and a gossip reply therefore never name the floor.

## Old clients

The plan was to refuse every undated `Leave` and outcome. That was a wrong guess about the SDKs: those of fd37aaa1 give no date while
the game is catching up. So a player that has sent `Login` and not yet `Ready` may leave it out, and today's SDKs always send one. A
released game whose player leaves during a reload is still refused, and its seat is dropped.

The plan also deleted claims without links. To ignore one lets a hold play on with a deposed leader's turn in place of one that the seat
had. To refuse every resume without a link breaks fd37aaa1's own Python example at each failover. So the protocol requires `Link`, and a
match whose turn in doubt has none is still cut off.

## Fixtures

The older fixtures have no restart markers, so the test makes them from each log's last batch. The retry of a fork of format 3 gets a 503
while both the fork and its parent are held, because its first passes are worked out from their turns.
