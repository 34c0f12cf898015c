# One failed write lost a large match's timeline

**State:** fixed. **Found by:** an independent test of the archive.

## How it showed

A match of 200 seats ended during 25 s of a bucket's silence. Its replay was archived, and its timeline then got a 404.

## Cause

The error of storing a timeline was turned into an empty set of attachments. We looked for the same in every other ignored error of the archive and the API, and found three:

- A founding that could not be written counted as recorded until the next start.
- A status that a folder's index could not read on arrival was left out for up to an hour.
- A comparison of the index took the listing of a bare mount point, or one without a damaged status, for a whole one.

## Fix

The job fails, so the replicas keep the match. A founding is tried again in each round. The index counts as incomplete in the other cases.

## Test

`a_match_stays_on_its_replicas_until_its_large_timeline_is_stored`, `a_founding_that_could_not_be_recorded_at_first_is_recorded_later`. The index's two have no test.

## Cost

None.
