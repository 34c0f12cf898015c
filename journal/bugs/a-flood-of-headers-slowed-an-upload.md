# A flood of headers from the read-only key slowed another key's upload

**State:** fixed. **Found by:** an independent review (G3).

## How it showed

Beside 70 connections of the read-only key that sent costly headers, a replay of 8 MB took 40 s to upload. With our own flood it took 3.0 s, against 0.06 s at a quiet node.

## Cause

Each connection had a ration in every round of the API's one thread. So a key with 70 of them made each round 70 rations long, and an upload needed 256 rounds.

## Fix

The time that a key's connections take is added up. Once that is over a slice, those that have read a ration wait in line, and four go on in each round. One that follows a costly turn waits a round for each slice of it.
Beside our flood the upload then took 0.1 s.

A first version left out connections beyond the key's share, and those with an upload open. A tester shut new callers out with 600 of the former.
Beside either flood 8 MB now take about 2 s on a busy machine, where they took 11 s or more. An upload's ration fell from 32 to 12 KiB, since one turn cannot be cut short.

Beside four open uploads that flood headers, 8 MB later took 2.6 to 4.2 s on an overloaded machine, against 0.5 s with no flood, and small calls took 0.2 s at most. We tried letting an upload read
on for 0.5 ms in each round, and also writing it to disk in larger pieces. It then took 2.1 to 4.9 s, so neither was kept. It takes a key that may upload, and costs only time.

## Test

`many_connections_of_one_key_leave_short_rounds_for_the_others`, `so_do_those_beyond_its_share`, `so_do_those_that_keep_an_upload_open`.

## Cost

A key that keeps the thread busy has its own connections wait for a round after each KiB, and they read less in each round.
