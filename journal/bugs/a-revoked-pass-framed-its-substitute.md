# A revoked pass got its substitute flagged as a liar

**State:** fixed. **Found by:** an independent review (K6, M9).

## How it showed

A thief sent false hashes for turns that did not exist yet. They were recorded after the reissue, and the honest substitute
forfeited. The thief's lies about earlier turns cost the substitute the match too.

## Cause

A reissue left the seat's early reports in place, and the referees judged a seat by all of its hashes.

## Fix

A reissue or a removal drops those reports. The room saves the turn of each seat's last reissue, and both referees ignore the
seat's hashes of earlier turns.

## Test

`what_a_revoked_pass_reported_about_later_turns_is_not_held_against_its_substitute`,
`a_substitute_answers_only_for_the_hashes_of_its_own_turns`, and `web/test/result.test.ts`.

## Cost

The status and a replay of version 2 have `reissued_at`, in their remarks.
