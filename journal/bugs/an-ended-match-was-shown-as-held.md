# A match that had ended was shown as held, after unnoticed backups

**State:** fixed. **Found by:** an independent review.

Every host booted on a backup from before the match's end. Until its held room had heard from the archive, which took up to 1.5 s, its
status said `playing`, with fewer turns than its result. No turn or result changed.

The status of a held match now asks the archive first, as that of a cut-off did. That costs a 503 while the archive is out of reach.
A request for its replay got a final 409, "has not ended", for the same reason, and now gets a 503.
`a_match_that_ended_after_the_backups_is_never_shown_as_live` depends on a race, and failed in one run of three before the fix.
