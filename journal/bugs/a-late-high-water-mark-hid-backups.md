# A late write of each high-water mark hid backups

**State:** fixed. **Found by:** an independent test of the store.

## How it showed

The store held one write of each host's mark back for 30 s, and carried it out while the hosts were down. Backups that lacked 15 s then passed, and a turn reached two players with different contents.

## Cause

Each mark replaced one object with no condition, so a request that its host had given up on could undo later ones.

## Fix

Each version of a mark has a random name of its own, and is deleted once a later one is stored. A host reads all that there are, and its core takes the latest by their contents.
The plain object is still written and read, because 0.3 and 0.4 know no other, and a host or its machine may go back to them.

| Option | Verdict |
|---|---|
| `If-Match` | It needs no more requests, but no host has ever probed it. A store that ignores it gives no protection, and one that refuses it would stop taking marks |
| A new name only after a failed write | The client resends a stuck write by itself, and a killed process leaves writes on their way. So a host cannot know that none is outstanding |
| A ring of a few names | Enough late writes undo them all |
| Rising numbers as names | An older build may have written the plain object since, so the contents must be compared anyway |

## Test

`late_writes_of_a_high_water_mark_hide_no_later_one_and_are_cleared_by_the_next_run`, `a_high_water_mark_that_an_older_build_has_written_since_is_read_too` and `a_record_that_lands_late_hides_no_later_one`.

## Cost

A busy host makes two writes and a delete every 2 s, where it made one write, which is 43,200 more of each in a day. A start makes two listings and a read more. Hosts need to list and delete under `witness/`. No format.
A host that runs 0.3 or 0.4 is still open to a late write.
