# In format 3, backups passed beside a missing or stale mark

**State:** fixed. **Found by:** an independent test of the operator's tools.

## How it showed

A cell that `format_max = 3` kept open to a rollback lost its disks and its store. It got backups, a new store and one `accept-archive`. `health` passed, and the match played on from turn 109 with other bytes, though players had 180 turns.

## Cause

The due age is a field of format 4, so such a cell logged none, and no mark was ever overdue.

## Fix

In format 3 the due age follows each host note in the log, as a tablet of a name that no checkpoint has. Older builds read such a record and pass over it.
Hosts also exchange their reports in the newest format that their builds speak, or `health` and `accept-archive` would not have heard that another host's mark is overdue.

| Option | Verdict |
|---|---|
| With no due age, take the disk's own age as due | A mark always trails its disk, so every true power cut would stop |
| Append the field to the note | 0.3 refuses a record with bytes left over |
| A file beside the log | It needs its own syncs, checksum and place in every driver and simulator, and a backup could pair it with a log of another moment |

## Test

`in_format_3_backups_serve_nothing_beside_a_store_that_is_older_or_has_lost_their_records`, `in_format_3_a_power_cut_needs_an_order_only_long_into_an_outage`, and on real processes `in_format_3_every_host_knows_of_overdue_records_and_accept_archive_excuses_them`.

## Cost

In format 3 too, a power cut over two minutes into an outage of the store now needs `accept-archive`. The log gains about 80 bytes for each host note. No layout changes.
A disk that 0.3 wrote last, or 0.4 in format 3, has no due age until this build has run on it for two minutes.
