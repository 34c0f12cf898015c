# A confirming seat revived a match that the archive had

**State:** fixed. **Found by:** an independent review.

## How it showed

A match ended and was archived, and its hosts then rebooted on backups from before its end. One player had lost contact as those were made, and returned.
Half a minute later the match played on with other turns, though the archive could be read by then.

## Cause

A held room stopped asking the archive once a seat had confirmed its log. The first answer after a boot is often that the archive cannot be read yet.

## Fix

A held room asks until the archive has answered. A confirmed one still does not wait for that, so an archive that is down stops no match after a true power cut.

## Test

`a_seat_that_confirms_a_backup_does_not_revive_a_match_that_the_archive_has`.
