# Every replay got a 404 after a move to a prefix with `ñ` or `~`

**State:** fixed. **Found by:** an independent review.

## How it showed

The archive was copied to such a prefix and accepted. `health` passed, and no replay was found.

## Cause

`object_store`'s `Path::from` percent-encodes those letters in the object's name. So the cell used another prefix than the operator's tools did. It also dropped empty parts.

## Fix

The prefix is taken letter for letter, and one that no request can name is refused at the start. It is the only text of an operator's that is in an object's name: `archive import` takes only names that it could have made itself.

An earlier release may have kept a whole archive under the encoded spelling. That is still used if the literal one is unused, since what a release stored must open.

## Test

`a_prefix_is_taken_letter_for_letter`, `an_archive_whose_prefix_an_earlier_release_encoded_is_still_found` and `a_prefix_that_no_request_can_name_is_refused`.

## Cost

With such a prefix, one or two listings at the start, and before each request while the archive is empty. A cell that had this bug has objects under both spellings. It stops using its store until the two are merged.
